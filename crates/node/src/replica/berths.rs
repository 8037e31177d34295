//! Which radios may be unable to reach a crew unless it calls them.

use echelon_incident::NodeId;

use super::Replica;

impl Replica {
    /// Whether a crew has a key or an address that a radio's folder may lack.
    pub fn may_be_unknown(&self, crew: NodeId) -> bool {
        let tree = self.tree();
        tree.up_to_host(crew).flat_map(|unit| tree.changes_of(unit)).any(|change| !change.is_move())
    }

    /// The repeaters that a radio can't dial from its folder alone.
    pub fn new_repeaters(&self) -> impl Iterator<Item = NodeId> {
        let (tree, first) = (self.tree(), &self.incident.first_repeaters);
        let is_new = move |&unit: &NodeId| tree.changes_of(unit).any(|change| !first.contains(change));
        Vec::from_iter(tree.repeaters().iter().map(NodeId)).into_iter().filter(is_new)
    }

    /// The radios of its team that may have no other way up than this crew.
    pub fn dependants_of(&self, crew: NodeId) -> Vec<NodeId> {
        let depends = |&radio: &NodeId| {
            let own = self.crew_of(radio);
            own == crew || !(self.reach().contains(own.0) && self.is_present(radio))
        };
        self.members(self.tree().team_of(crew)).iter().map(NodeId).filter(depends).collect()
    }
}
