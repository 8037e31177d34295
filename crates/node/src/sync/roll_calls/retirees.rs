//! A radio's report that it has saved its retirement ends every wait for it. So it holds that report back until it has answered the
//! evacuations that were waiting for it, and each issuer lists it meanwhile, so that the report takes its name off no roll call.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts};
use echelon_incident::NodeId;

use crate::signing::is_genuine;
use crate::sync::Replicating;

impl Replicating<'_> {
    /// Whether a standing command is for a radio that has yet to show it, or to say that it is outside its area.
    fn awaits_radio(&self, id: CommandId, entry: &Entry, radio: NodeId) -> bool {
        let replica = &*self.replica;
        let answers = [Receipts::APPLIED, Receipts::SHOWN, Receipts::OUTSIDE];
        replica.binds(id, entry, radio)
            && !answers.iter().any(|&rung| replica.has_receipt(id, rung, radio))
            // No radio that has heard of a theft takes the thief's.
            && is_genuine(&replica.incident, id, entry, None)
    }

    /// On a radio. After an outage, the retirement can come down each link ahead of the orders.
    pub(in crate::sync) fn has_answered_evacuations(&self) -> bool {
        let (replica, caught_up) = (&*self.replica, &self.progress.caught_up);
        let mut issuers = replica.tree().chain_of_command(replica.crew_of(self.me));
        let is_void = |id: CommandId| replica.twins_of_cancelled(id.issuer()).contains(&id);
        self.progress.ready
            && self.peers.is_level_with_upstream()
            && issuers.all(|unit| caught_up.contains(unit.0) || !replica.reach().contains(unit.0))
            && replica.standing_evacuations().all(|(id, entry)| !self.awaits_radio(id, entry, self.me) || is_void(id))
    }

    /// At every tick. An issuer on an old disk may get a retirement back only after it has given an order. The radios may have saved
    /// that long ago, unless a unit above them has been heard and does not know so.
    pub(in crate::sync) fn list_untold_retirees(&mut self) {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let is_heard = |&radio: &u32| {
            let mut units = tree.lineage(replica.crew_of(NodeId(radio)));
            units.any(|unit| unit != self.me && self.progress.heard.has(unit))
        };
        let own = replica.own_commands().take_while(|_| !tree.leaving().is_empty());
        let untold = |(&id, entry): (&CommandId, &Entry)| {
            let unlisted = replica.leaving_under(id, entry).minus(&replica.rung_of(id, Receipts::LISTED));
            (id, IdSet::from_iter(unlisted.intersection(tree.leaving()).iter().filter(is_heard)))
        };
        for (id, radios) in Vec::from_iter(own.filter(|(_, entry)| entry.standing().is_some()).map(untold)) {
            self.merge_receipts(id, Receipts::LISTED, &radios, None);
        }
    }
}
