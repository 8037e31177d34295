//! Joins commands into the replica, and passes on and saves what was new.

use echelon_crdt::{CommandId, Entry};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::peer::{Class, Key, Part, Source};
use crate::replica::clearing_in;
use crate::sync::Replicating;
use crate::sync::spread::Way;

impl Replicating<'_> {
    /// Sends part of a command towards where a device now is. No comparison may have covered it while it was elsewhere,
    /// so a command to the device goes up too.
    pub(in crate::sync) fn send_after(&mut self, device: NodeId, id: CommandId, part: Part) {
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

    /// The entry's signatures have been checked.
    pub(crate) fn merge_entry(&mut self, id: CommandId, entry: &Entry, source: Source) {
        self.make_way_for_cancel(id, entry);
        let parts = |entry: &Entry| [(Part::Cancel, entry.cancel.is_some()), (Part::Body, entry.body.is_some())];
        let before = self.replica.commands().get(&id).cloned();
        for (part, _) in parts(entry).into_iter().filter(|&(_, is_there)| is_there) {
            self.answer_source(source, Key::Command(id, part), false);
        }
        self.note_way_of(id, entry, before.as_ref(), source);
        // A copy that a device has carried has no age, and may have taken the place of ours on that link.
        let lacks_age =
            entry.issued.known().is_none() && before.as_ref().is_some_and(|ours| ours.issued.known().is_some());
        if lacks_age && source.and_then(|id| self.peers.get(&id)).is_some_and(|peer| peer.is_attached()) {
            self.answer_source(source, Key::Command(id, Part::Header), true);
        }
        let is_news = self.replica.join_entry(id, entry, self.now);
        if entry.cancel.is_some() && entry.rivals_left() != self.replica.commands()[&id].rivals_left() {
            self.answer_source(source, Key::Command(id, Part::Cancel), true);
        }
        if !is_news {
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
            let is_new = |before: &Entry| {
                !parts(before)[index].1 || (part == Part::Cancel && before.rivals_left() != after.rivals_left())
            };
            if is_there && before.as_ref().is_none_or(is_new) {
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
}
