//! Writes a crew's departures, and merges and spreads those of others.

use std::sync::Arc;

use echelon_crdt::IdSet;
use echelon_incident::{Cause, Departure, NodeId, Topology, TreeChange, TreeChangeId};

use super::class_for;
use crate::change::Change;
use crate::disk::Row;
use crate::peer::{Class, Key, Source};
use crate::sync::Replicating;
use crate::sync::spread::Way;

impl Replicating<'_> {
    pub(in crate::sync) fn receive_departure(&mut self, departure: Arc<Departure>, from: NodeId) {
        if self.replica.tree().departure(departure.key()).is_some() {
            return self.answer_source(Some(from), Key::Departure(departure.key()), false);
        }
        if departure.is_genuine(self.replica.tree(), &self.incident.keys) {
            self.merge_departure(departure, Some(from));
        } else {
            self.counters.signatures_refused += 1;
        }
    }

    /// On a crew that has saved this move.
    pub(super) fn depart(&mut self, moved: TreeChangeId) {
        let tree = self.replica.tree();
        let Some(held) = tree.change(moved) else { return };
        let [saved, converted] =
            [Cause::Saved, Cause::Converted].map(|it| tree.departure_by(self.me, &held.change, it));
        // It may have saved earlier moves under a release that has kept no record of them.
        let left = IdSet::union(tree.departures_of(self.me).iter().map(|it| &it.left).chain([&saved.left]));
        if std::mem::take(&mut self.replica.predates_departures) {
            self.saver.mark(self.now, Row::PredatesDepartures);
            if !converted.left.minus(&left).is_empty() {
                self.sign_with_radios(converted);
            }
        }
        self.sign_with_radios(saved);
    }

    /// On a crew that has saved the retirement to which a move has lost. The retired chain then stops listing its maydays, so it first
    /// hears each caller, who might have joined another crew there.
    pub(super) fn give_up_lost_moves(&mut self) {
        let tree = self.replica.tree().clone();
        for held in tree.moves_to_give_up(self.me).filter_map(|moved| tree.change(moved)) {
            let has_heard_callers = self.replica.placed_in(self.me) == self.radios_taken_along();
            let mut retirements = held.change.parents().take(1).flat_map(|parent| tree.retirements_of(parent));
            if has_heard_callers && retirements.all(|it| self.saver.has_saved_row(Row::TreeChange(it.id()))) {
                self.sign_with_radios(tree.departure_by(self.me, &held.change, Cause::Lost));
            }
        }
    }

    /// A void move takes a crew out of a unit at once, so a post does not wait for the crew to write this.
    pub(super) fn depart_by_warrant(&mut self, warrant: &TreeChange, before: &Topology) {
        let (after, me) = (self.replica.tree().clone(), self.me);
        let ours = before.departures_by_warrant(warrant, &after).filter(|it| it.crew == me || after.is_post(me));
        ours.for_each(|departure| self.sign_with_radios(departure));
    }

    /// For a move that is new here. One post may have put a crew in a team while the other moved that team. The team adds such crews
    /// as it saves the move, but it may not have heard of one that was added.
    pub(super) fn add_crews_unknown_to(&mut self, moved: &TreeChange) {
        let tree = self.replica.tree();
        let is_by_us = |&crew: &u32| {
            tree.changes_of(NodeId(crew)).any(|it| it.by == self.me && it.parents().next() == Some(moved.unit))
        };
        if self.progress.ready && tree.is_post(self.me) && moved.by != self.me {
            let crews = tree.crews_missed_by(moved).iter().filter(is_by_us).collect();
            self.merge_tree_saved(moved.id(), &crews, None);
        }
    }

    fn sign_with_radios(&mut self, departure: Departure) {
        let present = IdSet::union([self.replica.members(departure.crew), self.replica.leaving_in(departure.crew)]);
        let radios = IdSet::union([self.replica.amendments.predecessors_of(&present), present]);
        self.sign_departure(Departure { radios, ..departure });
    }

    /// An earlier release left out the mayday callers that it did not hear.
    pub(super) fn sign_converted_departures(&mut self) {
        let unsigned = self.replica.tree().departures_of(self.me).iter().filter(|it| it.signature.is_none());
        for converted in Vec::from_iter(unsigned.map(|it| Departure::clone(it))) {
            let callers = self.replica.maydays.callers().filter(|&caller| self.replica.crew_of(caller) == self.me);
            let radios = IdSet::union([converted.radios.clone(), callers.map(|caller| caller.0).collect()]);
            self.sign_departure(Departure { radios, ..converted });
        }
    }

    /// A post or the crew adds to its departures the radios that those leave out (`replica/unheard.rs`). Until that has come, any other
    /// unit follows them for the orders and messages that it holds.
    pub(in crate::sync) fn add_unheard_newcomers(&mut self, crew: NodeId) {
        let known = self.replica.unheard.radios();
        self.replica.review_unheard_in(crew);
        if self.progress.ready && (crew == self.me || self.incident.tree.is_post(self.me)) {
            for addition in self.replica.additions_due_to(crew) {
                self.merge_departure(Arc::new(addition.signed_with(self.signing_key)), None);
            }
            return self.replica.review_unheard_in(crew);
        }
        if self.replica.unheard.crews().contains(crew.0) && !self.is_device {
            self.offer_cards_of(&self.replica.unheard.radios().minus(&known));
            let orders = Vec::from_iter(self.replica.evacuations().map(|(id, _)| id));
            orders.into_iter().for_each(|id| self.weigh_departures_from(id));
            Vec::from_iter(self.replica.messages.open.keys().copied())
                .into_iter()
                .for_each(|id| self.follow_unheard(id));
        }
    }

    /// No comparison covers the cards of a crew that has left the division, and ours may be the last copies.
    pub(in crate::sync) fn offer_cards_of(&mut self, radios: &IdSet) {
        for radio in radios.iter().map(NodeId).filter(|_| !self.is_device).collect::<Vec<_>>() {
            self.spread_card(radio, &[], false, None);
        }
    }

    fn sign_departure(&mut self, departure: Departure) {
        let enrolled = self.replica.tree().spares_in(departure.crew).intersection(self.replica.amendments.enrolled());
        let departure = Departure { elsewhere: enrolled.minus(&departure.radios), ..departure };
        self.merge_departure(Arc::new(departure.signed_with(self.signing_key)), None);
        self.saver.save_soon(self.now);
    }

    fn merge_departure(&mut self, departure: Arc<Departure>, source: Source) {
        let (before, key) = (self.replica.tree().clone(), departure.key());
        let after = before.with_departures([departure.clone()]);
        // It may take the place of one that this node has converted from its old disk.
        for same in before.departures_of(departure.crew).iter().filter(|it| it.id() == departure.id()) {
            self.saver.mark(self.now, Row::Departure(same.key()));
        }
        self.saver.mark(self.now, Row::Departure(key));
        self.replica.departures_came_at.entry(departure.id()).or_insert(self.now);
        match before.change(departure.moved).filter(|held| held.change.is_move()) {
            Some(held) => self.reshape(held.change.clone(), after, None),
            None => self.replica.set_tree(after),
        }
        let is_history = self.is_history(Key::Departure(key), &self.route.interest);
        self.each_onward(source, |replica, _, way, exchange| {
            let nearness = |tree| exchange.interest.surroundings(tree).nearness_of_departure(&departure);
            let class = match way {
                _ if is_history => return false,
                Way::Up => Class::Roster,
                Way::Down => class_for(nearness(&before)).min(class_for(nearness(replica.tree()))),
                Way::Spare => return false,
            };
            // It must not overtake its move, nor the receipts of the orders that had been waiting for its radios.
            exchange.outbox.hurry_receipts();
            let is_behind = exchange.outbox.is_queued(Class::Repair, Key::TreeChange(departure.moved));
            exchange.outbox.mark(if is_behind { Class::Repair } else { class }, Key::Departure(key));
            true
        });
        self.changes.push_back(Change::Departure(departure));
    }
}
