//! Presses a revocation on every neighbour until one on another machine has saved it, for a client that waits to hear so.
//!
//! A link acknowledges a record before any disk has it, so a neighbour that has acknowledged is then asked.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{AmendmentId, NodeId};

use super::Replicating;
use crate::disk::Row;
use crate::peer::{Class, Key};
use crate::period::Timer;
use crate::wire::Message;

/// Several round trips of a bad link.
const PATIENCE: Timer = Timer::new(5 * SECOND, 4);
const ASK_PERIOD: Timer = Timer::new(SECOND / 2, 2);
/// A peer that asks and acknowledges nothing must not fill our memory with answers.
const QUEUED_MAX: usize = 128;

pub struct Handover {
    records: Vec<AmendmentId>,
    until: Time,
    ask_at: Time,
    /// How many sessions had opened when the records were last queued. A later session has never had them to deliver.
    queued_after: Option<u64>,
}

impl Replicating<'_> {
    /// For the revocations of every radio that has had this name.
    pub fn hand_over_revocations(&self, name: &str) -> Handover {
        let amendments = self.replica.namesakes(name).into_iter().flat_map(|radio| self.replica.amendments.of(radio));
        let records = amendments.filter(|each| each.newcomer().is_none()).map(|each| each.id());
        Handover {
            records: records.collect(),
            until: self.now + PATIENCE.at(self.replica.path_period),
            ask_at: self.now,
            queued_after: None,
        }
    }

    /// Once it is worth waiting no longer, returns whether any neighbour has saved them.
    pub fn press(&mut self, Handover { records, until, ask_at, queued_after }: &mut Handover) -> Option<bool> {
        let is_elsewhere = |id| !self.incident.tree.share_a_machine(id, self.me);
        let linked = self.peers.iter().filter(|&(&id, peer)| peer.exchange.is_some() && is_elsewhere(id));
        let linked: Vec<NodeId> = linked.map(|(&id, _)| id).collect();
        if queued_after.replace(self.counters.sessions_opened) != Some(self.counters.sessions_opened) {
            for &id in &linked {
                records.iter().for_each(|&record| self.peers.queue(id, Class::Urgent, Key::Amendment(record)));
            }
        }
        records.retain(|record| !self.replica.amendments.saved_elsewhere.contains(record));
        if self.now >= *ask_at {
            for exchange in self.peers.exchanges_mut() {
                for &record in records.iter() {
                    if !exchange.is_pending(Key::Amendment(record)) {
                        exchange.outbox.post(self.now, Class::Urgent, Message::IsSaved(record.device, record.tag));
                        *ask_at = self.now + ASK_PERIOD.at(exchange.period);
                    }
                }
            }
        }
        let is_passed_on = records.is_empty();
        let may_be = self.now < *until && linked.iter().any(|id| self.peers[id].is_alive);
        (is_passed_on || !may_be).then_some(is_passed_on)
    }

    pub(super) fn tell_if_saved(&mut self, id: AmendmentId, peer: NodeId) {
        let is_saved =
            self.replica.amendments.records().contains_key(&id) && self.saver.has_saved_row(Row::Amendment(id));
        if let Some(to) = self.peers.exchange_mut(peer).filter(|to| is_saved && to.outbox.message_count() < QUEUED_MAX)
        {
            to.outbox.post(self.now, Class::Urgent, Message::Saved(id.device, id.tag));
        }
    }

    pub(super) fn receive_saved(&mut self, id: AmendmentId, peer: NodeId) {
        let tree = &self.incident.tree;
        if tree.is_unit(peer)
            && !tree.share_a_machine(peer, self.me)
            && self.replica.amendments.records().contains_key(&id)
        {
            self.replica.amendments.saved_elsewhere.insert(id);
        }
    }
}
