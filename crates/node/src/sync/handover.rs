//! Presses a revocation on every neighbour until one has it, for a client that waits to hear so.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use super::Replicating;
use crate::peer::{Class, Exchange, Key};

/// Several round trips of a bad link.
const PATIENCE: Time = 5 * SECOND;

pub struct Handover {
    records: Vec<Key>,
    until: Time,
    /// How many sessions had opened when the records were last queued. A later session has never had them to deliver.
    queued_after: Option<u64>,
}

impl Replicating<'_> {
    /// For the revocations of every radio that has had this name.
    pub fn hand_over_revocations(&self, name: &str) -> Handover {
        let amendments = self.replica.namesakes(name).into_iter().flat_map(|radio| self.replica.amendments.of(radio));
        let records = amendments.filter(|each| each.newcomer().is_none()).map(|each| Key::Amendment(each.id()));
        Handover { records: records.collect(), until: self.now + PATIENCE, queued_after: None }
    }

    /// Once it is worth waiting no longer, returns whether any neighbour has them.
    pub fn press(&mut self, Handover { records, until, queued_after }: &mut Handover) -> Option<bool> {
        let linked = self.peers.iter().filter(|(_, peer)| peer.exchange.is_some());
        let linked: Vec<NodeId> = linked.map(|(&id, _)| id).collect();
        if queued_after.replace(self.counters.sessions_opened) != Some(self.counters.sessions_opened) {
            for &id in &linked {
                records.iter().for_each(|&key| self.peers.queue(id, Class::Urgent, key));
            }
        }
        let has_all = |exchange: &mut Exchange| !records.iter().any(|&key| exchange.is_pending(key));
        let is_passed_on = self.peers.exchanges_mut().any(has_all);
        let may_be = self.now < *until && linked.iter().any(|id| self.peers[id].is_alive);
        (is_passed_on || !may_be).then_some(is_passed_on)
    }
}
