//! A radio may obey a reassignment out of its issuer's unit, and then lose the order with a restart. The order does not follow it
//! there, so no receipt will come. Its card proves that it showed the order, which is recorded once the receipt has had its chance.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts, SECOND, Time};
use echelon_incident::NodeId;

use crate::sync::Replicating;

/// A later receipt still counts.
const RECEIPT_TAKES: Time = 30 * SECOND;

impl Replicating<'_> {
    /// At every tick. Only a post hears whether a radio in another division is present.
    pub(in crate::sync) fn list_unconfirmed_movers(&mut self) {
        let (replica, tree) = (&*self.replica, &self.incident.tree);
        let is_ours = |&(&id, entry): &(&CommandId, &Entry)| {
            entry.is_reassignment() && !tree.is_post(id.issuer()) && self.speaks_for_heirs(id)
        };
        let unconfirmed = |(&id, _): (&CommandId, _)| {
            let has_obeyed_unheard = |radio| {
                !Receipts::HAVE_SHOWN.iter().any(|&rung| replica.has_receipt(id, rung, radio))
                    && !tree.contains(id.issuer(), replica.crew_of(radio))
                    && replica.card(radio).past.order == Some(id.mark())
            };
            let listed = replica.receipts.get(&id)?.rung(Receipts::LISTED)?;
            Some((id, IdSet::from_iter(listed.iter().filter(|&radio| has_obeyed_unheard(NodeId(radio))))))
        };
        let movers = Vec::from_iter(replica.commands().iter().filter(is_ours).filter_map(unconfirmed));
        let all = IdSet::union(movers.iter().map(|(_, radios)| radios));
        let settled = self.state.roll_calls.mover_contacts.review(&all, RECEIPT_TAKES, replica, self.now);
        for (id, radios) in movers.into_iter().filter(|(_, radios)| radios.meets(&settled)) {
            self.merge_receipts(id, Receipts::SHOWN, &radios.intersection(&settled), None);
        }
    }
}
