//! What a stolen relay did where the news had yet to come.
//!
//! Its clearings are undone wherever they are. Its orders and cancellations can't be, as people have acted on them, and the unit may
//! have meant them before the theft. They stay with those who took them, who offer them in each comparison. The first unit to refuse
//! one passes it to the posts, where it is an alarm until a post has cancelled that order. No disk keeps it, as it keeps coming.

mod arrivals;
mod evidence;
mod posts;
mod rivals;

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Clearing, CommandId, Entry, EventId, SECOND, Time};
use echelon_incident::{NodeId, TreeChange};

use super::Replicating;
use crate::change::Change;
use crate::peer::{Cue, Source};
use crate::replica::{Call, is_mayday};
use crate::signing::{Statement, is_cancelled_by_thief};
use crate::wire::Forgery;

/// An alarm outlasts the longest wait between two comparisons.
const SHOWN_FOR: Time = 900 * SECOND;
/// The most that a node keeps. Each that is settled makes room for another.
const HELD_MAX: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Command(CommandId),
    Mayday(EventId),
}

#[derive(Default)]
pub struct Forgeries {
    /// On a post, each with when it last came.
    held: BTreeMap<Subject, (Time, Forgery)>,
    /// What is passed on, the latest last.
    evidence: Vec<evidence::Evidence>,
    /// On a relay that has a rival, since when it has been the one that is served.
    served_since: Option<Time>,
    /// On a post, the orders and cancellations of a relay that it doubts, each with when that was last so.
    withheld: BTreeMap<(CommandId, bool), (Time, Entry)>,
    /// On a post.
    arrivals: Option<Box<arrivals::Arrivals>>,
}

impl Forgeries {
    pub fn all(&self) -> impl Iterator<Item = &Forgery> {
        self.held.values().map(|(_, forgery)| forgery)
    }

    pub fn withheld_issuers(&self) -> BTreeSet<NodeId> {
        self.withheld.keys().map(|(id, _)| id.issuer()).collect()
    }

    pub fn of(&self, id: CommandId) -> Option<&Forgery> {
        self.held.get(&Subject::Command(id)).map(|(_, forgery)| forgery)
    }
}

impl Replicating<'_> {
    /// For anything whose signature does not count.
    pub(super) fn report_forgery(&mut self, forgery: Forgery, source: Source) {
        let subject = match forgery {
            Forgery::Command(id, ..) => Subject::Command(id),
            Forgery::Clearing(id, _) => Subject::Mayday(id),
        };
        if self.is_settled(subject) || forgery.thief(&self.replica.incident).is_none() {
            return;
        }
        self.keep_evidence(&forgery, source);
        let tree = &self.incident.tree;
        let held = &mut self.state.forgeries.held;
        if tree.is_post(self.me) && (held.len() < HELD_MAX || held.contains_key(&subject)) {
            held.insert(subject, (self.now, forgery));
            self.changes.push_back(Change::Link);
        }
    }

    /// A true cancellation takes the place of a thief's, which could not be passed on.
    pub(super) fn make_way_for_cancel(&mut self, id: CommandId, new: &Entry) {
        let held = self.replica.commands().get(&id).filter(|held| new.cancel.is_some() && held.cancel != new.cancel);
        if held.is_some_and(|held| held.header == new.header && is_cancelled_by_thief(self.incident, id, held)) {
            self.replica.drop_cancel(id);
        }
    }

    fn is_settled(&self, subject: Subject) -> bool {
        let Subject::Command(id) = subject else { return false };
        let has_ended =
            |entry: &Entry| entry.expired || (entry.is_dead() && !is_cancelled_by_thief(self.incident, id, entry));
        self.replica.commands().get(&id).is_some_and(has_ended)
    }

    /// At every tick.
    pub(super) fn review_forgeries(&mut self) {
        let mut held = std::mem::take(&mut self.state.forgeries.held);
        let is_open = |subject| matches!(subject, Subject::Mayday(id) if self.replica.maydays.open().contains_key(&id));
        let is_over = |&subject: &Subject, (at, _): &mut (Time, _)| {
            let is_cleared =
                matches!(subject, Subject::Mayday(id) if self.replica.maydays.is_cleared(id) == Some(true));
            self.is_settled(subject) || is_cleared || (self.now - *at > SHOWN_FOR && !is_open(subject))
        };
        let has_any_ended = held.extract_if(.., is_over).count() > 0;
        self.changes.extend(has_any_ended.then_some(Change::Link));
        self.state.forgeries.held = held;
        self.state.forgeries.served_since = self.review_rivals(self.state.forgeries.served_since);
        self.release_withheld(None);
        self.pass_on_evidence();
        self.undo_stolen_clearings();
    }

    pub(super) fn note_theft(&mut self, change: &TreeChange) {
        self.follow_warrant(change);
        self.release_withheld(change.claimant().map(|_| change.unit));
        if self.replica.tree().was_robbed(change.unit) {
            self.state.has_weighed_thefts = false;
            self.undo_stolen_clearings();
        }
    }

    /// Once in each start and after each theft, or as soon afterwards as the disk can be read.
    fn undo_stolen_clearings(&mut self) {
        if std::mem::replace(&mut self.state.has_weighed_thefts, true) {
            return;
        }
        let thefts = self.replica.tree().changes().iter().filter(|it| it.change.tells_of_theft());
        let robbed = BTreeSet::<NodeId>::from_iter(thefts.map(|it| it.change.unit));
        if robbed.is_empty() {
            return;
        }
        let is_suspect = |clearing: &Clearing| {
            matches!(clearing, Clearing::ByRadio { .. })
                || clearing.by_unit().is_some_and(|(by, _)| robbed.contains(&by))
        };
        let clearings = self.saver.clearings_where(&self.replica.maydays, is_suspect);
        self.state.has_weighed_thefts = clearings.is_ok();
        for (id, clearing) in clearings.unwrap_or_default() {
            let is_by_void_radio = self.is_by_void_radio(id, &clearing);
            let forgery = Forgery::Clearing(id, clearing);
            if is_by_void_radio || forgery.thief(&self.replica.incident).is_some() {
                self.reopen(id, forgery);
            }
        }
    }

    /// Its signature held when it came. It no longer does if a thief gave that radio its key.
    fn is_by_void_radio(&self, id: EventId, clearing: &Clearing) -> bool {
        let Clearing::ByRadio { seal, signature, copied_from } = clearing else { return false };
        !Statement::ClearSealed(copied_from.unwrap_or(id), *seal, "").is_by_radio(&self.replica.incident, signature)
    }

    /// A node that lacks the event gets the mayday back from one that has it.
    fn reopen(&mut self, id: EventId, forgery: Forgery) {
        let Ok(event) = self.saver.critical(id) else { return self.state.has_weighed_thefts = false };
        self.void_clearing(id);
        // A node keeps one clearing of a mayday, but another unit's is still in that unit's notice.
        self.clear_by_notices();
        if self.replica.maydays.is_cleared(id) == Some(true) {
            return;
        }
        if let Some(event) = event.filter(is_mayday) {
            self.raise_mayday(id, Call { event, witness: None }, None);
            self.save_mayday_row(crate::disk::Row::Mayday(id));
        }
        self.peers.exchanges_mut().for_each(|exchange| exchange.resync.note(self.now, Cue::SideChanged));
        self.report_forgery(forgery, None);
    }
}
