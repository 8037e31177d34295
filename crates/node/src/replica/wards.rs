//! A device that works directly for `ic` is a *ward*. Every unit above it is on the disk of `ic`, so the units on the next machines down
//! keep a second copy of its card, critical events, maydays and messages. They are its *witnesses*.

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Topology};

use super::{Interest, Replica};

impl Interest {
    /// Whether that side has a witness, or is on the way to one.
    pub fn is_witness(&self, tree: &Topology) -> bool {
        let is_next_to_ic = |&top: &NodeId| tree.named_parent(top).is_none_or(|parent| tree.is_top(parent));
        !self.is_device() && self.tops().iter().any(is_next_to_ic)
    }

    /// Whether it is a witness of this crew's devices.
    pub fn is_witness_for(&self, tree: &Topology, crew: NodeId) -> bool {
        tree.share_a_machine(crew, tree.top()) && self.is_witness(tree)
    }

    /// Whether the device's critical events belong on that side.
    pub fn keeps_events_of(&self, replica: &Replica, device: NodeId) -> bool {
        self.serves(device) || self.is_witness_for(replica.tree(), replica.crew_of(device))
    }

    /// The devices that it is a witness of, the revoked and the retired too.
    pub fn wards(&self, replica: &Replica) -> IdSet {
        let tree = replica.tree();
        let units = if self.is_witness(tree) { tree.hosted_by(tree.top()) } else { Vec::new() };
        IdSet::union(units.into_iter().filter(|&unit| tree.is_crew(unit)).map(|crew| replica.placed_in(crew)))
    }
}

impl Replica {
    /// Whether this unit can have had the device's records only as a witness. Its clients are then not shown them.
    pub fn has_only_witnessed(&self, device: NodeId) -> bool {
        let tree = self.tree();
        let visits = self.cards().get(&device).map(|card| card.past.visits.0).unwrap_or_default();
        let crews = || visits.iter().map(|visit| visit.crew).chain(tree.parent(device)).chain([self.crew_of(device)]);
        !self.is_of_device()
            && !tree.is_post(self.me)
            && crews().any(|crew| tree.share_a_machine(crew, tree.top()))
            && !crews().any(|crew| tree.contains(self.me, crew))
    }
}
