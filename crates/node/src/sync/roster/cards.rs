//! Joins devices' cards into the replica, and sends after a device all that goes with it when it moves.

use echelon_crdt::{Card, CommandId, TrackId};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::change::Forgotten;
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::{Class, Cue, Key, Part, Source};
use crate::replica::LastMove;
use crate::sync::Replicating;
use crate::sync::spread::Way;

impl Replicating<'_> {
    pub(crate) fn merge_card(&mut self, device: NodeId, card: &Card, moved: LastMove, source: Source) {
        if self.holds_back_card(device, card, moved, source) {
            return;
        }
        let held = self.replica.card(device);
        let (from, is_later) = (held.crew.value, card.crew_rank() > held.crew_rank());
        let moves = is_later && card.crew.value != from;
        // It may have been to other crews and back, unknown to this node.
        let visits = if is_later { card.visits_beyond(&held) } else { Vec::new() };
        let bound_before: Vec<CommandId> =
            if moves && device == self.me { self.replica.standing_over(device).collect() } else { Vec::new() };
        if moves {
            self.list_leaver(device, moved.by);
        }
        if is_later {
            self.replica.note_move(device, moved);
        }
        let was_known = self.replica.cards().get(&device).is_some();
        let changed = self.replica.join_card(device, card);
        if is_later {
            self.replica.prove_later_arrival(device);
        }
        let may_answer = !self.is_device || device == self.me;
        let is_ours_newer = self.replica.card(device) != *card;
        self.answer_source(source, Key::Card(device), may_answer && is_ours_newer);
        // A device drops a card that is ahead of its crew's, but not in a comparison during which that card has changed.
        if let Some(exchange) =
            source.filter(|_| changed && is_ours_newer && !may_answer).and_then(|id| self.peers.exchange_mut(id))
        {
            exchange.resync.note(self.now, Cue::MayDiffer);
        }
        if !changed {
            return;
        }
        self.changes.push_back(Change::Card);
        self.changes.extend((card.past.duty > held.past.duty).then_some(Change::Duty));
        self.saver.mark(self.now, Row::Card(device));
        let stays = visits.iter().rev().map(|visit| visit.crew).chain([self.replica.crew_of(device)]);
        stays.skip_while(|&crew| crew == from).for_each(|to| self.note_of(device, || Fact::Moved { to }));
        if let Some(recorder) = self.saver.units_recorder() {
            recorder.review_accounts(self.now, self.replica, Some(device));
        }
        self.list_visits(device, &visits);
        if moves {
            self.note_late_arrival(device, from, &visits);
            self.list_if_left_behind(device);
        }
        // The old crews' divisions must hear that the device has left, and its home division where it is.
        let left = visits.iter().map(|visit| visit.crew);
        if let Some(peer) = self.peers.get_mut(&device).filter(|_| is_later) {
            peer.note_crews_left(left.clone().chain([from]));
        }
        let heir = self.replica.amendments.current_radio(device);
        let about: Vec<NodeId> = left.chain([self.replica.crew_of(device), from, device, heir]).collect();
        let is_unmoved = was_known
            && !is_later
            && card.past.came_after.is_subset(&held.past.came_after)
            && card.past.duty <= held.past.duty
            && card.past.later_tries <= held.past.later_tries;
        if moves || !self.is_history(Key::Card(device), &self.route.interest) {
            self.spread_card(device, &about, is_unmoved, source);
        }
        if moves {
            self.send_amendments_after(device, from);
            self.send_maydays_after(device, from);
            self.changes.push_back(Change::Placed(device));
            if device == self.me {
                self.changes.push_back(Change::OwnMove { from, bound_before });
            }
        } else if !is_unmoved {
            self.review_departures_of_crew_of(device);
        }
        let is_own_word = |mut joined: Card| {
            joined.past.came_after.clone_from(&held.past.came_after);
            joined != held
        };
        if device == self.me && source.is_some() && is_own_word(self.replica.card(device)) {
            self.changes.push_back(Change::DiskWasOld(Forgotten::Card));
        }
    }

    pub(in crate::sync) fn follow_move(&mut self, device: NodeId) {
        self.compare_maydays_of(device);
        if self.route.interest.members().contains(device.0) && self.replica.tracks_in_order(device).is_empty() {
            self.unfold_tracks(device);
        }
        self.follow_in_roll_calls(device);
        let bodies =
            self.replica.following(device).chain(self.replica.areas_to_keep_out_of(device)).map(|id| (id, Part::Body));
        for (id, part) in
            bodies.chain(self.replica.cancelled_for(device).map(|id| (id, Part::Cancel))).collect::<Vec<_>>()
        {
            self.send_after(device, id, part);
        }
        // The device brings its own tracks and critical events, unless it has lost its disk.
        if !self.is_device {
            let now = self.now;
            self.each_onward(None, |replica, _, way, exchange| {
                let goes = way == Way::Down && exchange.interest.members().contains(device.0);
                for (&id, track) in replica.tracks().range(TrackId::all_of(device)).filter(|_| goes) {
                    exchange.telemetry.mark(now, id);
                    if !track.criticals.is_empty() {
                        exchange.outbox.mark(Class::Roster, Key::Holdings(id, false));
                    }
                }
                goes
            });
        }
    }

    /// Drops a card that does not belong here.
    pub(crate) fn disown(&mut self, device: NodeId) {
        self.replica.drop_card(device);
        // It counts as at home again. Our own side has neither crew, but a neighbour's that is not part of ours may.
        for side in self.peers.values_mut().filter(|peer| peer.is_attached()).flat_map(|peer| &mut peer.exchange) {
            side.interest.follow_move(self.replica, device);
        }
        self.compare_maydays_of(device);
        self.saver.mark(self.now, Row::Card(device));
        self.changes.push_back(Change::Card);
    }
}
