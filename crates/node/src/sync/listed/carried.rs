//! A move on paper takes no one off the ground. So a radio that its unit's move takes out of an evacuation, before it has had that, is
//! recorded as *carried off*. The order then binds it wherever it is, and the roll call awaits it.
//!
//! Its crew records that as it gives its word on the move. The issuer does so too, for an order that may not have reached that crew.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts, Time};
use echelon_incident::NodeId;

use crate::sync::Replicating;

impl Replicating<'_> {
    /// Before the tree takes word of a move. For each evacuation that this node answers for, those of the `movers` that it binds.
    pub(in crate::sync) fn evacuees_among(&self, movers: &IdSet) -> Vec<(CommandId, IdSet)> {
        let (replica, is_crew) = (&*self.replica, self.incident.tree.is_crew(self.me));
        let movers = if is_crew { movers.intersection(&replica.placed_in(self.me)) } else { movers.clone() };
        let bound = |(id, entry): (CommandId, &Entry)| {
            let all = replica.addressed_by(id, entry).intersection(&movers);
            let is_sure = |radio| is_crew || replica.has_receipt(id, Receipts::LISTED, radio);
            let all = all.iter().map(NodeId).filter(|&radio| is_sure(radio) && !replica.has_outgrown(id, entry, radio));
            (id, all.map(|radio| radio.0).collect())
        };
        let ids = replica.standing().filter(|&id| !movers.is_empty() && (is_crew || id.issuer() == self.me));
        ids.map(|id| (id, &replica.commands()[&id])).filter(|(_, entry)| entry.is_evacuation()).map(bound).collect()
    }

    /// Whether an order is proved to be from after a time, if that is known.
    pub(super) fn is_from_after(&self, id: CommandId, time: Option<Time>) -> bool {
        time.is_some() && id.earliest(self.replica.commands(), self.now) > time
    }

    /// After the tree has taken that word.
    pub(in crate::sync) fn list_carried_off(&mut self, evacuees: Vec<(CommandId, IdSet)>) {
        for (id, radios) in evacuees {
            let gone = radios.minus(&self.replica.addressed_by(id, &self.replica.commands()[&id]));
            let is_in_touch = |radio| match self.incident.tree.is_crew(self.me) {
                true => self.peers.get(&radio).is_some_and(|peer| peer.is_alive),
                false => self.replica.is_present(radio),
            };
            let is_settled = |radio| {
                let has = |rung| self.replica.has_receipt(id, rung, radio);
                has(Receipts::APPLIED) || (has(Receipts::OUTSIDE) && is_in_touch(radio))
            };
            let left_by = |crew| self.replica.departure_from(id, &self.replica.commands()[&id], crew);
            let is_lacking =
                |radio| !is_settled(radio) && !self.is_from_after(id, left_by(self.replica.crew_of(radio)));
            // An issuer that hears of a move late may first list those who have come since.
            let is_late = |radio| !self.incident.tree.is_crew(self.me) && self.is_latecomer_to_gone_crew(id, radio);
            let lacking = gone.iter().filter(|&radio| is_lacking(NodeId(radio)) && !is_late(NodeId(radio))).collect();
            self.merge_receipts(id, Receipts::CARRIED_OFF, &lacking, None);
        }
    }
}
