//! Clients' reads, and those that wait for news. No read changes what the node knows.

mod alerts;
mod bans;
mod deeds;
mod given;
mod health;
mod held;
mod history;
mod holders;
mod link_rates;
mod listing;
mod maydays;
mod members;
mod messages;
mod nearest;
mod nets;
mod orders;
mod overview;
mod page;
mod picture;
mod posts;
mod preview;
mod record;
mod revisions;
mod roll_reply;
mod safety;
mod sight;
mod status;
mod thefts;
mod vias;

use std::ops::Deref;

use echelon_api::{Reply, Request, Revisions};
use echelon_crdt::Time;
use held::HeldReads;
use link_rates::LinkRates;
use listing::Read;
pub use page::page_bytes;
use revisions::Revising;

use crate::RequestId;
use crate::change::Change;
use crate::client::{Lookup, Outcome, Replies};
use crate::counters::Counters;
use crate::leading::Asking;
use crate::peer::{Peers, Sessions};
use crate::presence::Presence;
use crate::router::Route;
use crate::sync::Replicator;
use crate::writer::Own;

pub struct Views {
    held_reads: HeldReads,
    link_rates: LinkRates,
    revisions: Revising,
}

/// What reads may see of the other parts.
pub struct Sources<'a> {
    pub lookup: Lookup<'a>,
    pub own: &'a Own,
    pub asking: &'a Asking,
    pub replicator: &'a Replicator,
    pub route: &'a Route,
    pub peers: &'a Peers,
    pub presence: &'a Presence,
    pub endpoint: &'a Sessions,
    pub counters: &'a Counters,
}

impl<'a> Deref for Sources<'a> {
    type Target = Lookup<'a>;

    fn deref(&self) -> &Self::Target {
        &self.lookup
    }
}

/// All that a read is made from.
struct View<'a> {
    sources: Sources<'a>,
    link_rates: &'a LinkRates,
    revisions: &'a Revisions,
}

impl<'a> Deref for View<'a> {
    type Target = Sources<'a>;

    fn deref(&self) -> &Self::Target {
        &self.sources
    }
}

/// Answers reads, or holds them.
struct Serving<'a> {
    view: View<'a>,
    held_reads: &'a mut HeldReads,
    replies: Replies,
}

impl Views {
    pub fn new(now: Time) -> Self {
        Self { held_reads: HeldReads::default(), link_rates: LinkRates::new(now), revisions: Revising::default() }
    }

    pub fn read(&mut self, sources: Sources, id: RequestId, request: Request) -> Replies {
        // What this reply shows may be over by the next review that is due, which would then find no change.
        self.revisions.review(&sources);
        let mut serving = self.serving(sources);
        serving.read(id, request);
        serving.replies
    }

    /// Answers the held reads that have news, or have waited long enough.
    pub fn poll(&mut self, sources: Sources) -> Replies {
        self.revisions.review_if_due(&sources);
        let mut serving = self.serving(sources);
        serving.poll();
        serving.replies
    }

    pub fn forget(&mut self, id: RequestId) {
        self.held_reads.forget(id);
    }

    pub fn due(&self) -> Option<Time> {
        self.held_reads.due()
    }

    pub fn tick(&mut self, now: Time, peers: &Peers, endpoint: &Sessions) {
        self.link_rates.measure(now, peers, endpoint);
    }

    pub fn note(&mut self, change: &Change) {
        self.revisions.note(change);
    }

    fn serving<'a>(&'a mut self, sources: Sources<'a>) -> Serving<'a> {
        let Self { held_reads, link_rates, revisions } = self;
        Serving {
            view: View { sources, link_rates, revisions: &revisions.counts },
            held_reads,
            replies: Replies::new(),
        }
    }
}

impl Serving<'_> {
    fn read(&mut self, id: RequestId, request: Request) {
        let read = match &request {
            Request::Status => Ok(Reply::Status(self.view.status()).into()),
            Request::Bans => Ok(Reply::Bans(self.view.bans()).into()),
            Request::Units => Ok(Reply::Units(self.view.units()).into()),
            Request::Record(query) => self.view.record(query).map(Reply::Record).map(Read::from),
            Request::Deeds { name, query } => self.view.deeds(name, query).map(Reply::Deeds).map(Read::from),
            Request::Roster(query) => self.view.roster(query),
            Request::Summary(query) => self.view.summary(query).map(Reply::Summary).map(Read::from),
            Request::Commands(query) => self.view.list_commands(query).map(Reply::Commands).map(Read::from),
            Request::Summaries(query) => self.view.summaries(query).map(Reply::Summaries).map(Read::from),
            Request::Message { id } => self.view.message(id).map(Reply::Message).map(Read::from),
            Request::Preview(command) => self.view.preview(command),
            Request::Health(query) => self.view.health(query),
            Request::Whereabouts(query) => self.view.whereabouts(query),
            Request::Tallies(query) => self.view.tallies(query).map(Reply::Tallies).map(Read::from),
            Request::Maydays(_)
            | Request::Events(_)
            | Request::Inbox(_)
            | Request::Positions(_)
            | Request::Nearest(_)
            | Request::Messages(_)
            | Request::RollCall { .. }
            | Request::Revisions(_) => {
                return self.serve_or_hold(id, request);
            }
            _ => unreachable!("writes go to the writer"),
        };
        self.finish_read(id, read);
    }

    fn reply(&mut self, id: RequestId, outcome: Outcome<Reply>) {
        self.replies.push((id, outcome));
    }
}
