//! Who came into a command's target only after its expiry. That needs proof, as to name one too many is the lesser mistake.
//! One of which neither can be proved may have been a target. The times that give it are in memory alone, so it is recorded with the receipts.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts, SECOND, Time, Visit};
use echelon_incident::NodeId;

use crate::sync::Replicating;

impl Replicating<'_> {
    /// A card has moved the device from a crew, by way of these stays.
    pub(in crate::sync) fn note_late_arrival(&mut self, device: NodeId, from: NodeId, visits: &[Visit]) {
        let replica = &*self.replica;
        // Otherwise the time is that of a later placement in the same crew.
        let is_arrival = visits.first().is_some_and(|visit| visit.version == replica.card(device).crew.version);
        let Some(earliest) = replica.last_move(device).earliest().filter(|_| is_arrival) else { return };
        let is_late = |&(&id, entry): &(&CommandId, &Entry)| {
            let mut crews = visits.iter().map(|visit| visit.crew).chain([from]);
            entry.expired
                && !replica.has_receipt(id, Receipts::MAYBE, device)
                && self.expired_by(id, entry).is_some_and(|by| by < earliest)
                && replica.binds(id, entry, device)
                && !crews.any(|crew| replica.binds_in(id, entry, device, crew))
        };
        let ids = replica.own_commands().filter(is_late).map(|(&id, _)| id).collect();
        self.record_as_late(device, ids);
    }

    /// Before their unit is moved. For each expired command of our own, those of these devices that it does not bind.
    pub(in crate::sync) fn outside_expired_commands(&self, devices: &IdSet) -> Vec<(CommandId, IdSet)> {
        let expired = self.replica.own_commands().filter(|(_, entry)| entry.expired && !devices.is_empty());
        expired.map(|(&id, entry)| (id, devices.minus(&self.replica.bound_by(id, entry)))).collect()
    }

    /// After that move, which was made no earlier than `made_since`.
    pub(in crate::sync) fn note_late_units(&mut self, outside: Vec<(CommandId, IdSet)>, made_since: Option<Time>) {
        for (id, devices) in outside {
            let entry = &self.replica.commands()[&id];
            let is_late = self.expired_by(id, entry).is_some_and(|by| Some(by) < made_since);
            let new = devices.intersection(&self.replica.bound_by(id, entry));
            self.merge_receipts(id, if is_late { Receipts::LATE } else { Receipts::MAYBE }, &new, None);
        }
    }

    /// On `ic`, which has just saved the enrolment.
    pub(in crate::sync) fn note_late_enrolment(&mut self, device: NodeId) {
        self.replica.amendments.enrolled_here.push((self.now, device));
        // A command's time may have run out since the last tick.
        self.expire_commands();
        let is_late = |&(&id, entry): &(&CommandId, &Entry)| entry.expired && self.replica.binds(id, entry, device);
        let ids = self.replica.commands().iter().filter(is_late).map(|(&id, _)| id).collect();
        self.record_as_late(device, ids);
    }

    /// Part of a command has come. `ic` may have enrolled radios while it had yet to hear of it, or of its expiry.
    pub(in crate::sync) fn note_enrolments_since_expiry(&mut self, id: CommandId) {
        let replica = &*self.replica;
        let Some(entry) = replica.commands().get(&id).filter(|entry| entry.expired) else { return };
        let Some(by) = self.expired_by(id, entry) else { return };
        let since = replica.amendments.enrolled_here.iter().rev().take_while(|&&(at, _)| at > by);
        let late = since.filter(|&&(_, radio)| replica.binds_where_left(id, entry, radio)).map(|(_, radio)| radio.0);
        self.merge_receipts(id, Receipts::LATE, &late.collect(), None);
    }

    /// Whether the device had surely come into the target by the expiry. One that was never outside it needs no times for that.
    pub(super) fn came_before_expiry(&self, id: CommandId, entry: &Entry, device: NodeId) -> bool {
        let replica = &*self.replica;
        let life = Time::from(entry.header.expires_s.unwrap_or(0)) * SECOND;
        let stood_until = id.earliest(replica.commands(), self.now).map(|issued| issued + life);
        let (tree, card) = (&self.incident.tree, replica.card(device));
        // A card forgets old stays, so it may not have the one in the home crew.
        let mut crews = card.past.visits.0.iter().map(|visit| visit.crew).chain(tree.parent(device));
        let was_always_there = tree.is_listed(device)
            && !tree.has_moved(device)
            && crews.all(|crew| replica.binds_in(id, entry, device, crew));
        was_always_there || (card.crew.version > 0 && Some(replica.last_move(device).by) < stood_until)
    }

    pub(super) fn expired_by(&self, id: CommandId, entry: &Entry) -> Option<Time> {
        let by_its_age = self.replica.span_of(id, self.now).latest + Time::from(entry.header.expires_s?) * SECOND;
        // A time of issue that is not known is the latest that it can be.
        Some(entry.expires_at().filter(|_| entry.issued.known().is_none()).map_or(by_its_age, |at| at.min(by_its_age)))
    }

    fn record_as_late(&mut self, device: NodeId, ids: Vec<CommandId>) {
        ids.into_iter().for_each(|id| self.merge_receipts(id, Receipts::LATE, &IdSet::of(device.0), None));
    }
}
