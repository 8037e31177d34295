//! Reads that wait until they have something new.

use std::collections::BTreeMap;

use echelon_api::{ApiError, ErrorCode, EventClass, Reply, Request, Revisions, WAIT_S_MAX};
use echelon_crdt::{SECOND, Time};

use super::Serving;
use super::View;
use super::alerts::place_and_alerts;
use super::listing::{Listings, Read};
use crate::RequestId;
use crate::client::{Outcome, bad_request};
use crate::coding::hex;

const HELD_MAX: usize = 4_096;

struct Held {
    request: Request,
    until: Time,
    /// Its trigger when it was last tried.
    tried: u64,
}

#[derive(Default)]
pub struct HeldReads {
    reads: BTreeMap<RequestId, Held>,
    due: Option<Time>,
    /// The sum of the revisions that can wake them, when all were last looked at.
    seen: u64,
    /// Whether any [`watches_all`].
    has_watchers: bool,
    /// Those that wait only for their rows.
    pub(super) listings: Listings,
}

impl HeldReads {
    pub fn forget(&mut self, id: RequestId) {
        self.reads.remove(&id);
        self.listings.forget(id);
    }

    pub fn due(&self) -> Option<Time> {
        if self.listings.has_work() { Some(Time::MIN) } else { self.due }
    }
}

fn wait_of(request: &Request) -> Option<f64> {
    match request {
        Request::Events(query) => query.wait,
        Request::Inbox(query) | Request::Messages(query) | Request::Revisions(query) => query.wait,
        Request::RollCall { query, .. } => query.wait,
        Request::Maydays(query) => query.wait,
        _ => None,
    }
}

/// Whether any revision can wake this read. The others are looked at only when `status`, `roll_calls`, `events`,
/// `maydays`, `messages` or `inbox` has risen, whatever their triggers say, as readings change all the time.
fn watches_all(request: &Request) -> bool {
    matches!(request, Request::Revisions(_) | Request::Positions(_) | Request::Nearest(_))
}

impl Serving<'_> {
    pub(super) fn serve_or_hold(&mut self, id: RequestId, mut request: Request) {
        let for_mates = self.view.awaits_mates(&request).map(|span| span as f64 / SECOND as f64);
        let wait = wait_of(&request).or(for_mates).unwrap_or(0.0);
        if !(0.0..=WAIT_S_MAX).contains(&wait) {
            return self.reply(id, Err(bad_request(format!("wait is {wait}; give 0 to {WAIT_S_MAX} seconds"))));
        }
        let outcome = match self.view.try_read(&mut request, wait > 0.0).transpose() {
            Some(outcome) => outcome,
            None if self.held_reads.reads.len() >= HELD_MAX => Err(ApiError::new(
                ErrorCode::Busy,
                format!("{HELD_MAX} reads are waiting already; try again without `wait`"),
            )),
            None => {
                let held = Held {
                    until: self.view.now + (wait * SECOND as f64) as Time,
                    tried: self.view.trigger(&request),
                    request,
                };
                let reads = &mut self.held_reads;
                reads.due = Some(reads.due.map_or(held.until, |due| due.min(held.until)));
                reads.has_watchers |= watches_all(&held.request);
                reads.reads.insert(id, held);
                return;
            }
        };
        self.finish_read(id, outcome);
    }

    pub(super) fn poll(&mut self) {
        self.poll_listings();
        let Revisions { status, roll_calls, events, inbox, maydays, messages, .. } = *self.view.revisions;
        let seen = if self.held_reads.has_watchers {
            self.view.revision()
        } else {
            status + roll_calls + events + inbox + maydays + messages
        };
        if std::mem::replace(&mut self.held_reads.seen, seen) == seen
            && self.held_reads.due.is_none_or(|due| due > self.view.now)
        {
            return;
        }
        let mut reads = std::mem::take(&mut self.held_reads.reads);
        reads.retain(|&id, held| {
            let (trigger, may_wait) = (self.view.trigger(&held.request), held.until > self.view.now);
            if std::mem::replace(&mut held.tried, trigger) == trigger && may_wait {
                return true;
            }
            self.view.try_read(&mut held.request, may_wait).transpose().map(|read| self.finish_read(id, read)).is_none()
        });
        self.held_reads.due = reads.values().map(|held| held.until).min();
        self.held_reads.has_watchers = reads.values().any(|held| watches_all(&held.request));
        self.held_reads.reads = reads;
    }
}

impl View<'_> {
    fn revision(&self) -> u64 {
        let Revisions { status, roster, readings, commands, roll_calls, events, inbox, maydays, messages, .. } =
            *self.revisions;
        status + roster + readings + commands + roll_calls + events + inbox + maydays + messages
    }

    fn awaits_mates(&self, request: &Request) -> Option<Time> {
        self.replicator
            .telemetry
            .mates
            .awaited_for(self.now)
            .filter(|_| self.progress.ready && self.shows_mates(request))
    }

    /// Changes whenever the read may have something new. See also [`watches_all`].
    fn trigger(&self, request: &Request) -> u64 {
        match request {
            Request::Events(query) if query.class == Some(EventClass::Critical) => {
                // Those that waited for a name are let go as commands are.
                self.saver.criticals_shown() + self.revisions.commands
            }
            Request::Events(_) => self.revisions.events,
            Request::Messages(_) => self.revisions.messages,
            Request::Inbox(_) => self.revisions.inbox,
            Request::RollCall { id, .. } => self.roll_call_trigger(id),
            Request::Maydays(_) => self.revisions.maydays,
            _ => self.revision(),
        }
    }

    /// With `may_wait`, gives `None` while there is nothing new, and moves the request's cursor up to the present.
    fn try_read(&self, request: &mut Request, may_wait: bool) -> Outcome<Option<Read>> {
        if may_wait && self.awaits_mates(request).is_some() {
            return Ok(None);
        }
        let reply = match request {
            Request::Positions(query) => return self.positions(query).map(Some),
            Request::Nearest(query) => Some(Reply::Nearest(self.nearest(query)?)),
            Request::Events(query) => {
                let page = self.events(query)?;
                query.after = Some(page.next.clone());
                (!may_wait || page.more || page.rewound || !page.events.is_empty()).then_some(Reply::Events(page))
            }
            Request::Inbox(query) => {
                let page = self.inbox(query)?;
                let before = query.after.replace(page.next.clone()).unwrap_or_default();
                let has_other_alerts = place_and_alerts(&before).1 != place_and_alerts(&page.next).1;
                (!may_wait || page.rewound || has_other_alerts || !page.entries.is_empty())
                    .then_some(Reply::Inbox(page))
            }
            Request::Messages(query) => {
                let page = self.messages(query)?;
                query.after = Some(page.next.clone());
                (!may_wait || page.more || page.rewound || !page.messages.is_empty()).then_some(Reply::Messages(page))
            }
            Request::RollCall { id, query } => return self.roll_call(id, query, may_wait),
            Request::Maydays(query) => self.maydays(query, may_wait)?.map(Reply::Maydays),
            Request::Revisions(query) => {
                let boot = hex(self.incarnation);
                let next = format!("{boot}.{}", self.revision());
                let is_new = query.after.as_ref() != Some(&next);
                (!may_wait || is_new).then(|| Reply::Revisions(Revisions { boot, next, ..self.revisions.clone() }))
            }
            _ => unreachable!("no other read waits"),
        };
        Ok(reply.map(Read::from))
    }
}
