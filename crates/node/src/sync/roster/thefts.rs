//! What a stolen relay did where the news had yet to come.
//!
//! Its clearings are undone wherever they are. Its orders and cancellations can't be, as people have acted on them, and the unit may
//! have meant them before the theft. They stay with those who took them, who offer them in each comparison. The first unit to refuse
//! one passes it to the posts, where it is an alarm until a post has cancelled that order. No disk keeps it, as it keeps coming.
//!
//! A relay that a stolen post has made counts as stolen too. Only the void change shows that, and a neighbour may lack it. So those who
//! took that relay's orders pass them to the posts themselves, with that change.

mod arrivals;
mod evidence;
mod posts;
mod rivals;
mod void_radios;

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Clearing, CommandId, Entry, EventId, SECOND, Time};
use echelon_incident::{NodeId, TreeChange};

use crate::change::Change;
use crate::disk::Row;
use crate::peer::{Class, Cue, Source};
use crate::replica::{Call, is_mayday};
use crate::signing::{Statement, is_cancelled_by_thief};
use crate::sync::Replicating;
use crate::wire::{Evidence, Forgery, Remark, Signed};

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
    held: BTreeMap<Subject, (Time, Evidence)>,
    /// What is passed on, the latest last.
    evidence: Vec<evidence::Passing>,
    /// On a relay that has a rival, since when it has been the one that is served.
    served_since: Option<Time>,
    /// On a post, the orders and cancellations of a relay that it doubts, each with when that was last so.
    withheld: BTreeMap<(CommandId, bool), (Time, Entry)>,
    /// On a post.
    arrivals: Option<Box<arrivals::Arrivals>>,
}

impl Forgeries {
    pub fn all(&self) -> impl Iterator<Item = &Evidence> {
        self.held.values().map(|(_, evidence)| evidence)
    }

    pub fn withheld_issuers(&self) -> BTreeSet<NodeId> {
        self.withheld.keys().map(|(id, _)| id.issuer()).collect()
    }

    pub fn of(&self, id: CommandId) -> Option<&Evidence> {
        self.held.get(&Subject::Command(id)).map(|(_, evidence)| evidence)
    }
}

impl Replicating<'_> {
    /// For anything whose signature does not count.
    pub(in crate::sync) fn report_forgery(&mut self, forgery: Forgery) {
        self.report(Evidence::new(&self.replica.incident, forgery), None);
    }

    /// A node that holds a void relay's clearing takes the change that explains it.
    pub(in crate::sync) fn receive_evidence(&mut self, evidence: Evidence, from: NodeId) {
        let (incident, tree) = (&self.replica.incident, self.replica.tree());
        if let Evidence { forgery: Forgery::Clearing(id, clearing), relay: Some(void) } = &evidence
            && tree.record(void.id()).is_none()
            && self.saver.clearing(&self.replica.maydays, *id).is_ok_and(|held| held.as_ref() == Some(clearing))
            && void.is_well_formed(tree)
            && evidence.is_by_its_relay(incident)
        {
            self.replica.set_tree(tree.with_changes([void.clone()]));
            self.saver.mark(self.now, Row::TreeChange(void.id()));
            self.state.roster.has_weighed_thefts = false;
            self.undo_stolen_clearings();
        }
        self.report(evidence, Some(from));
    }

    /// A neighbour that offers a void relay's clearing may have dropped that relay's change, as the history of a retired unit.
    pub(in crate::sync) fn answer_refused_clearing(&mut self, id: EventId, clearing: Clearing, source: Source) {
        let evidence = Evidence::new(&self.replica.incident, Forgery::Clearing(id, clearing));
        if let Some(peer) = source.filter(|_| evidence.relay.is_some()) {
            self.peers.post(self.now, peer, Class::Roster, Remark::Forgery(evidence.into()), evidence::has_room);
        }
    }

    /// After each comparison of orders.
    pub(in crate::sync) fn report_orders_of_void_relays(&mut self) {
        let held = self.replica.commands().iter().take_while(|_| !self.replica.tree().void_changes().is_empty());
        let signed = held.filter(|(_, entry)| !entry.expired).filter_map(|(&id, entry)| {
            let signed = entry.cancel.clone().map(Signed::Cancel).or(entry.body.clone().map(Signed::Body))?;
            Some(Evidence::new(&self.replica.incident, Forgery::Command(id, entry.header.clone(), signed)))
        });
        Vec::from_iter(signed.filter(|it| it.relay.is_some())).into_iter().for_each(|it| self.report(it, None));
    }

    fn report(&mut self, evidence: Evidence, source: Source) {
        let subject = match evidence.forgery {
            Forgery::Command(id, ..) => Subject::Command(id),
            Forgery::Clearing(id, _) => Subject::Mayday(id),
        };
        if self.is_settled(subject) || evidence.thief(&self.replica.incident).is_none() {
            return;
        }
        if let Forgery::Command(id, _, signed) = &evidence.forgery {
            signed.body().into_iter().for_each(|body| self.replica.link_refused_route(*id, body));
        }
        self.keep_evidence(&evidence, source);
        let tree = &self.incident.tree;
        let held = &mut self.state.roster.forgeries.held;
        if tree.is_post(self.me) && (held.len() < HELD_MAX || held.contains_key(&subject)) {
            held.insert(subject, (self.now, evidence));
            self.changes.push_back(Change::Link);
        }
    }

    /// A true cancellation takes the place of a thief's, which could not be passed on.
    pub(in crate::sync) fn make_way_for_cancel(&mut self, id: CommandId, new: &Entry) {
        let held = self.replica.commands().get(&id).filter(|held| new.cancel.is_some() && held.cancel != new.cancel);
        if held.is_some_and(|held| held.header == new.header && is_cancelled_by_thief(self.incident, id, held)) {
            self.replica.drop_cancel(id);
        }
    }

    fn is_settled(&self, subject: Subject) -> bool {
        let id = match subject {
            Subject::Command(id) => id,
            Subject::Mayday(id) => return self.replica.maydays.is_cleared(id) == Some(true),
        };
        let has_ended =
            |entry: &Entry| entry.expired || (entry.is_dead() && !is_cancelled_by_thief(self.incident, id, entry));
        self.replica.commands().get(&id).is_some_and(has_ended)
    }

    /// At every tick.
    pub(in crate::sync) fn review_forgeries(&mut self) {
        let mut held = std::mem::take(&mut self.state.roster.forgeries.held);
        let is_open = |subject| matches!(subject, Subject::Mayday(id) if self.replica.maydays.open().contains_key(&id));
        let is_over = |&subject: &Subject, (at, _): &mut (Time, _)| {
            self.is_settled(subject) || (self.now - *at > SHOWN_FOR && !is_open(subject))
        };
        let has_any_ended = held.extract_if(.., is_over).count() > 0;
        self.changes.extend(has_any_ended.then_some(Change::Link));
        self.state.roster.forgeries.held = held;
        self.state.roster.forgeries.served_since = self.review_rivals(self.state.roster.forgeries.served_since);
        self.release_withheld(None);
        self.pass_on_evidence();
        self.undo_stolen_clearings();
    }

    pub(in crate::sync) fn note_theft(&mut self, change: &TreeChange) {
        self.release_withheld(change.claimant().map(|_| change.unit));
        if self.replica.tree().was_robbed(change.unit) {
            self.state.roster.has_weighed_thefts = false;
            self.undo_stolen_clearings();
            // A second revocation may have kept the relay that signed one.
            self.clear_by_notices();
        }
    }

    /// Once in each start and after each theft, or as soon afterwards as the disk can be read.
    fn undo_stolen_clearings(&mut self) {
        if std::mem::replace(&mut self.state.roster.has_weighed_thefts, true) {
            return;
        }
        let tree = self.replica.tree();
        if !tree.changes().iter().any(|it| it.change.tells_of_theft()) {
            return;
        }
        let is_suspect = |clearing: &Clearing| {
            matches!(clearing, Clearing::ByRadio { .. })
                || clearing.by_unit().is_some_and(|(by, _)| tree.has_had_thief(by))
        };
        let clearings = self.saver.clearings_where(&self.replica.maydays, is_suspect);
        self.state.roster.has_weighed_thefts = clearings.is_ok();
        for (id, clearing) in clearings.unwrap_or_default() {
            let is_by_void_radio = self.is_by_void_radio(id, &clearing);
            let evidence = Evidence::new(&self.replica.incident, Forgery::Clearing(id, clearing));
            if is_by_void_radio || evidence.thief(&self.replica.incident).is_some() {
                self.reopen(id);
                self.report(evidence, None);
            }
        }
    }

    /// Its signature held when it came. It no longer does if a thief gave that radio its key.
    fn is_by_void_radio(&self, id: EventId, clearing: &Clearing) -> bool {
        let Clearing::ByRadio { seal, signature, copied_from } = clearing else { return false };
        !Statement::ClearSealed(copied_from.unwrap_or(id), *seal, "").is_by_radio(&self.replica.incident, signature)
    }

    /// A node that lacks the event gets the mayday back from one that has it.
    fn reopen(&mut self, id: EventId) {
        let Ok(event) = self.saver.critical(id) else { return self.state.roster.has_weighed_thefts = false };
        self.void_clearing(id);
        // A node keeps one clearing of a mayday, but another unit's is still in that unit's notice.
        self.clear_by_notices();
        if self.replica.maydays.is_cleared(id) == Some(true) {
            return;
        }
        // One that is open already is saved, and its event may have left memory.
        if let Some(event) = event.filter(is_mayday)
            && self.raise_mayday(id, Call { event, witness: None }, None)
        {
            self.save_mayday_row(Row::Mayday(id));
        }
        self.peers.exchanges_mut().for_each(|exchange| exchange.resync.note(self.now, Cue::SideChanged));
    }
}
