//! Gets evacuations to those who have just come back in reach, without waiting for a comparison. The way may last only for seconds.
//!
//! Each unit on the way does so as it hears that a side has grown. The answers need nothing of the kind, as they are in custody.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, Entry, IdSet, Receipts};
use echelon_incident::NodeId;

use crate::peer::Class;
use crate::replica::Interest;
use crate::sync::Replicating;
use crate::wire::Section;

impl Replicating<'_> {
    /// Queues each evacuation or its cancellation that the side did not need `before`, unless a newcomer has confirmed it. With
    /// it go the issuer's earlier commands, which it would wait for.
    pub(in crate::sync) fn rush_evacuations(&mut self, peer: NodeId, before: &Interest) {
        let (replica, may_answer) = (&*self.replica, self.progress.readiness.can_answer(Section::Orders));
        let Some(exchange) = self.peers.exchange_mut(peer).filter(|_| may_answer && !self.is_device) else { return };
        let newcomers = IdSet::union(exchange.interest.served()).minus(&IdSet::union(before.served()));
        let newcomers = newcomers.minus(replica.amendments.shut_out());
        if newcomers.is_empty() {
            return;
        }
        let side = exchange.interest.clone();
        let lacked = |id: CommandId, entry: &Entry| {
            let rung = if entry.cancel.is_some() { Receipts::ENDED } else { Receipts::APPLIED };
            let is_confirmed =
                replica.receipts.get(&id).and_then(|all| all.rung(rung)).is_some_and(|it| it.meets(&newcomers));
            side.fullest_part(replica, id, entry)
                .filter(|&part| !is_confirmed && !before.wants_part(replica, id, entry, part))
        };
        let urgent = replica.evacuations().filter(|(_, entry)| !entry.expired);
        let last_of_issuers: BTreeMap<NodeId, CommandId> =
            urgent.filter(|&(id, entry)| lacked(id, entry).is_some()).map(|(id, _)| (id.issuer(), id)).collect();
        for (issuer, last) in last_of_issuers {
            for (&id, entry) in replica.commands().range(*CommandId::all_of(issuer).start()..=last) {
                lacked(id, entry).into_iter().for_each(|part| exchange.queue_order(replica, id, part));
            }
            for stream in replica.streams_of(issuer) {
                exchange.owe_gap(replica, Class::Orders, stream, &side.gap_in(replica, stream));
            }
        }
        self.peers.get_mut(&peer).into_iter().for_each(|peer| peer.wake());
    }
}
