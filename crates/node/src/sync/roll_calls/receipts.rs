//! Joins receipts into the replica, and passes on and saves what was new.

use echelon_crdt::{CommandId, IdSet, Receipts};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::change::Forgotten;
use crate::disk::Row;
use crate::peer::{Outbox, Part, Source};
use crate::sync::Replicating;

impl Replicating<'_> {
    pub(crate) fn merge_receipts(&mut self, id: CommandId, rung: u8, devices: &IdSet, source: Source) {
        if let Some(from) = source.filter(|_| rung == Outbox::CREW_PROOFS) {
            return self.receive_crew_proofs(id, devices.clone(), from);
        }
        if let Some(exchange) = source.and_then(|id| self.peers.exchange_mut(id)) {
            exchange.outbox.receipts_delivered(id, rung, devices);
        }
        if self.refuses_receipts_as_swept(id, source) {
            return;
        }
        let held = self.replica.receipts.get(&id).and_then(|receipts| receipts.rung(rung));
        let mut new = held.map_or_else(|| devices.clone(), |held| devices.minus(held));
        if !self.replica.commands().contains_key(&id) {
            let offered = new.len();
            new = self.state.roll_calls.unfounded.admit(&new);
            self.counters.receipts_deferred += offered - new.len();
        }
        if new.is_empty() {
            return;
        }
        // An answer can overtake its receipt, and stands for it.
        if matches!(rung, Receipts::ACCEPTED | Receipts::SAFE) {
            self.merge_receipts(id, Receipts::APPLIED, &new, source);
        }
        self.replica.receipts.entry(id).or_default().add(rung, &new);
        self.changes.push_back(Change::Receipts { rung });
        let kept = self.route.interest.keeps_for_ic(self.replica, &new);
        let hidden = kept.iter().filter(|&radio| self.replica.has_only_witnessed(NodeId(radio))).collect();
        self.saver.note_receipts(self.now, self.replica, id, rung, &new.minus(&hidden));
        self.saver.mark(self.now, Row::Receipts(id));
        self.spread_receipts(id, rung, &new, source);
        if let Some(recorder) = self.saver.units_recorder().filter(|_| rung == Receipts::FINDINGS) {
            recorder.review_accounts(self.now, self.replica, None);
        }
        if !Receipts::is_of_devices(rung) {
            return;
        }
        self.pass_outcome_to_heirs(id, rung, &new);
        if rung == Receipts::SAFE {
            self.send_maydays_of_those_out(&new);
        }
        if rung == Receipts::CARRIED_OFF {
            let others = new.minus(&self.replica.taken_along(id));
            others.iter().for_each(|device| self.send_after(NodeId(device), id, Part::Body));
        }
        new.minus(&self.replica.on_roster(&new)).iter().for_each(|device| self.ask_name(NodeId(device), source));
        if source.is_some() && (rung < Receipts::LADDER || rung == Receipts::SAFE) && new.contains(self.me.0) {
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
}
