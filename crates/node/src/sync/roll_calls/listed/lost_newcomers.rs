//! A radio may name a crew as its own, and fall silent before its card has come. The crew's answer does not wait for it for long
//! (`peer/unplaced.rs`), so the crew lists it as one that may be a target.

use echelon_crdt::{CommandId, IdSet, Receipts};

use crate::replica::PRESENCE_LAG;
use crate::sync::Replicating;

impl Replicating<'_> {
    /// At every tick, and before each answer.
    pub(in crate::sync) fn list_lost_newcomers(&mut self) {
        let (replica, me, lost) = (&*self.replica, self.me, &mut self.state.roll_calls.lost_newcomers);
        let version = |radio| replica.card(radio).crew.version;
        for (&id, peer) in self.peers.iter() {
            if peer.is_alive {
                lost.remove(&id);
            } else if peer.named_crew() == Some(me) && peer.is_unplaced(id, me, replica) {
                lost.entry(id).or_insert((self.now, version(id)));
            }
        }
        // Until there is other news of it. None would come from another division.
        let absent = || replica.absent_in(replica.tree().division_of(me));
        lost.retain(|&id, &mut (since, held)| {
            version(id) == held && (self.now < since + PRESENCE_LAG || absent().contains(id.0))
        });
        let radios: IdSet =
            lost.keys().filter(|&&id| !self.peers.hears(self.now, id, self.endpoint)).map(|id| id.0).collect();
        let is_for_us = |id: &CommandId| replica.is_crew_of(&replica.ground_of(*id, &replica.commands()[id]));
        for id in Vec::from_iter(replica.standing().take_while(|_| !radios.is_empty()).filter(is_for_us)) {
            self.merge_receipts(id, Receipts::MAYBE, &self.replica.on_roster(&radios), None);
        }
    }
}
