//! Joins deltas of the roster and of commands into the replica, and passes on and saves what was new.

use echelon_crdt::{Card, CommandId, Entry, IdSet, Receipts, TrackId};
use echelon_incident::NodeId;

use super::Replicating;
use super::spread::Way;
use crate::change::Change;
use crate::change::Forgotten;
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::{Class, Cue, Key, Part, Source};
use crate::replica::{LastMove, Published, Replica, clearing_in};

impl Replicating<'_> {
    /// Keeps the link to `source` from sending a record that it has just brought, or has it answer an older copy.
    pub(super) fn answer_source(&mut self, source: Source, key: Key, ours_is_newer: bool) {
        let Some(exchange) = source.and_then(|id| self.peers.exchange_mut(id)) else { return };
        if ours_is_newer { exchange.outbox.mark(Class::Roster, key) } else { exchange.outbox.forget(key) }
    }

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
            && card.past.duty <= held.past.duty
            && card.past.later_tries <= held.past.later_tries;
        self.spread_card(device, &about, is_unmoved, source);
        if moves {
            self.send_amendments_after(device, from);
            self.send_maydays_after(device, from);
            self.changes.push_back(Change::Placed(device));
            if device == self.me {
                self.changes.push_back(Change::OwnMove { from, bound_before });
            }
        }
        if device == self.me && source.is_some() {
            self.changes.push_back(Change::DiskWasOld(Forgotten::Card));
        }
    }

    pub(super) fn follow_move(&mut self, device: NodeId) {
        self.compare_maydays_of(device);
        if self.route.interest.members().contains(device.0) && self.replica.tracks_in_order(device).is_empty() {
            self.unfold_tracks(device);
        }
        self.follow_in_roll_calls(device);
        let bodies = self.replica.following(device).map(|id| (id, Part::Body));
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

    /// Sends part of a command towards where a device now is. No comparison may have covered it while it was elsewhere,
    /// so a command to the device goes up too.
    pub(super) fn send_after(&mut self, device: NodeId, id: CommandId, part: Part) {
        let is_ours = !self.is_device && self.route.interest.members().contains(device.0);
        self.each_onward(None, |replica, _, way, exchange| {
            let Some(entry) = replica.commands().get(&id) else { return false };
            let interest = &exchange.interest;
            let is_there = interest.serves(device)
                || (replica.amendments.current_radio(entry.header.target) == device
                    && interest.touches(replica.tree(), replica.tree().team_of(replica.crew_of(device))));
            // Units hold the commands to the units around them, whoever is in those.
            let (tree, target) = (replica.tree(), entry.header.target);
            let is_held = !interest.is_device() && tree.is_unit(target) && interest.holds_commands_of(tree, target);
            let goes = match way {
                Way::Down => is_there && !is_held && interest.wants_part(replica, id, entry, part),
                Way::Up => part == Part::Body && is_ours,
                Way::Spare => false,
            };
            if goes {
                exchange.queue_command(way == Way::Up, id, part);
            }
            goes
        });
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

    pub(crate) fn merge_summary(&mut self, unit: NodeId, summary: Published) {
        // One that is given in a unit's place is dated by that unit's last word, however its rows have changed since.
        let is_news = |known: &Published| {
            known.at < summary.at || (self.replica.has_stopped_publishing(unit) && known.totals != summary.totals)
        };
        if unit != self.me && self.replica.summaries.get(&unit).is_none_or(is_news) {
            let adrift = |replica: &Replica| replica.tree().is_top(unit) && replica.has_radios_in_void_units();
            let before = adrift(self.replica);
            self.replica.summaries.insert(unit, summary);
            self.changes.extend((adrift(self.replica) != before).then_some(Change::Heard));
            self.changes.push_back(Change::Readings);
            if self.replica.units_above().any(|above| above == unit) {
                self.saver.mark(self.now, Row::Summary(unit));
                self.pass_on_summaries();
            }
        }
    }

    /// The entry's signatures have been checked.
    pub(crate) fn merge_entry(&mut self, id: CommandId, entry: &Entry, source: Source) {
        self.make_way_for_cancel(id, entry);
        let parts = |entry: &Entry| [(Part::Cancel, entry.cancel.is_some()), (Part::Body, entry.body.is_some())];
        let before = self.replica.commands().get(&id).cloned();
        for (part, _) in parts(entry).into_iter().filter(|&(_, is_there)| is_there) {
            self.answer_source(source, Key::Command(id, part), false);
        }
        // A copy that a device has carried has no age, and may have taken the place of ours on that link.
        let lacks_age =
            entry.issued.known().is_none() && before.as_ref().is_some_and(|ours| ours.issued.known().is_some());
        if lacks_age && source.and_then(|id| self.peers.get(&id)).is_some_and(|peer| peer.is_attached()) {
            self.answer_source(source, Key::Command(id, Part::Header), true);
        }
        if !self.replica.join_entry(id, entry, self.now) {
            return;
        }
        self.command_changed(id);
        self.saver.note_command(self.now, self.replica, id, before.as_ref());
        self.weigh_departures_from(id);
        if let Some(body) = &entry.body {
            self.ask_name(entry.header.target, source);
            body.action.destination().into_iter().for_each(|crew| self.ask_for_unit(crew, source));
        }
        if let Some((mayday, clearing)) = clearing_in(id, entry) {
            self.receive_clearing(mayday, clearing, source);
        }
        if before.is_none() {
            let own = self.saver.units_recorder().filter(|_| id.issuer() == self.me && source.is_some());
            own.into_iter().for_each(|recorder| recorder.note_old_disk(self.now));
            self.spread_as_gap(id, source);
            self.spread_roll_call(id);
        }
        let after = self.replica.commands()[&id].clone();
        let header_state = |entry: &Entry| (entry.header.clone(), entry.expired, entry.issued.known().is_some());
        if before.as_ref().map(header_state) != Some(header_state(&after)) {
            self.spread_command(id, Part::Header, source);
        }
        for (index, (part, is_there)) in parts(&after).into_iter().enumerate() {
            if is_there && before.as_ref().is_none_or(|before| !parts(before)[index].1) {
                if part == Part::Cancel || self.incident.tree.is_post(id.issuer()) {
                    self.note_arrival_of(Key::Command(id, part));
                }
                self.spread_command(id, part, source);
                self.send_void_enrolments_after(id, source);
            }
        }
        self.answer_as_crew(id);
    }

    pub(super) fn command_changed(&mut self, id: CommandId) {
        self.changes.push_back(Change::Command);
        self.saver.mark(self.now, Row::Command(id));
    }

    pub(crate) fn expire_commands(&mut self) {
        while let Some(id) = self.replica.expire_next(self.now) {
            self.command_changed(id);
            self.weigh_departures_from(id);
            // Nodes that know when it was issued all expire it together. The others must be told.
            if self.replica.commands()[&id].issued.known().is_none() && !self.is_device {
                self.spread_command(id, Part::Header, None);
            } else {
                self.send_expiry_after_leavers(id);
            }
        }
    }

    /// No comparison brings a side the age of a command that it holds only because a target has come there.
    fn send_expiry_after_leavers(&mut self, id: CommandId) {
        self.each_onward(None, |replica, _, way, exchange| {
            let (side, entry) = (&exchange.interest, &replica.commands()[&id]);
            let goes = way == Way::Down && side.has_target_of(replica, id) && !side.wants_body(replica, id, entry);
            if goes {
                exchange.queue_command_in(Class::Roster, id, Part::Header);
            }
            goes
        });
    }

    pub(crate) fn merge_receipts(&mut self, id: CommandId, rung: u8, devices: &IdSet, source: Source) {
        if let Some(exchange) = source.and_then(|id| self.peers.exchange_mut(id)) {
            exchange.outbox.receipts_delivered(id, rung, devices);
        }
        if self.refuses_as_swept(id, source) {
            return;
        }
        let held = self.replica.receipts.get(&id).and_then(|receipts| receipts.rung(rung));
        let mut new = held.map_or_else(|| devices.clone(), |held| devices.minus(held));
        if !self.replica.commands().contains_key(&id) {
            let offered = new.len();
            new = self.state.unfounded.admit(&new);
            self.counters.receipts_deferred += offered - new.len();
        }
        if new.is_empty() {
            return;
        }
        self.replica.receipts.entry(id).or_default().add(rung, &new);
        self.changes.push_back(Change::Receipts { rung });
        self.saver.note_receipts(self.now, self.replica, id, rung, &new);
        self.saver.mark(self.now, Row::Receipts(id));
        self.spread_receipts(id, rung, &new, source);
        if !Receipts::is_of_devices(rung) {
            return;
        }
        self.pass_outcome_to_heirs(id, rung, &new);
        if rung == Receipts::CARRIED_OFF {
            let others = new.minus(&self.replica.taken_along(id));
            others.iter().for_each(|device| self.send_after(NodeId(device), id, Part::Body));
        }
        new.minus(&self.replica.on_roster(&new)).iter().for_each(|device| self.ask_name(NodeId(device), source));
        if source.is_some() && rung < Receipts::LADDER && new.contains(self.me.0) {
            self.changes.push_back(Change::DiskWasOld(Forgotten::Receipt(id)));
        }
        if let Some(entry) = self
            .replica
            .commands()
            .get(&id)
            .filter(|entry| entry.cancel.is_some() && Receipts::MAY_HAVE.contains(&rung))
        {
            let is_owed = |device: &NodeId| !self.replica.plainly_binds(id, entry, *device);
            for device in new.iter().map(NodeId).filter(is_owed).collect::<Vec<_>>() {
                self.send_after(device, id, Part::Cancel);
            }
        }
    }

    /// Adds a line about a device to this node's record.
    pub(super) fn note_of(&mut self, device: NodeId, fact: impl FnOnce() -> Fact) {
        if !self.replica.has_only_witnessed(device) {
            self.saver.note(self.now, device, fact);
        }
    }
}
