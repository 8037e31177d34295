//! Who is whose parent, standby and ancestor. This is all that a node knows of the incident's shape.
//!
//! Three questions that have the same answer in most incidents are kept apart. The *top* is the unit that contains all others.
//! A *post* is a unit that may command all others. The *root* is the highest unit that a node reaches just now, which only its
//! router knows. Likewise `contains` says where a node is, and `may_command` who has authority over it.
//!
//! An id is only a name: it says nothing of a node's tier, place or rank. Sets of ids are short on the air because
//! `init` numbers neighbours consecutively, but nothing else may depend on that.

use std::sync::Arc;

use crate::{IdSet, Listing, NodeId, Tier, Tree};

#[derive(Debug, Clone)]
pub struct Topology(Arc<Tree>);

/// The lower comes first in the chain of command. No two nodes have the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(Tier, NodeId);

const UNIT_TIERS: [Tier; 4] = [Tier::Ic, Tier::Division, Tier::Strike, Tier::Crew];

impl From<Arc<Tree>> for Topology {
    fn from(founding: Arc<Tree>) -> Self {
        Self(founding)
    }
}

// What a node is.
impl Topology {
    /// The unit that contains all others.
    pub fn top(&self) -> NodeId {
        NodeId::IC
    }

    pub fn is_top(&self, node: NodeId) -> bool {
        node == self.top()
    }

    /// The command posts, which may order anyone and change the roster.
    pub fn posts(&self) -> IdSet {
        IdSet::of(self.top().0)
    }

    pub fn is_post(&self, node: NodeId) -> bool {
        self.is_top(node)
    }

    pub fn is_unit(&self, node: NodeId) -> bool {
        self.0.is_unit(node)
    }

    pub fn is_crew(&self, node: NodeId) -> bool {
        self.0.is_crew(node)
    }

    /// Whether a device has that id, or may be enrolled under it.
    pub fn is_device(&self, node: NodeId) -> bool {
        self.0.is_device(node)
    }

    /// Whether it has been in the incident from the first, and so needs no enrolment.
    pub fn is_listed(&self, node: NodeId) -> bool {
        node.0 < self.0.node_count()
    }

    /// Whether the id is kept for a device that is enrolled later.
    pub fn is_spare(&self, node: NodeId) -> bool {
        self.0.is_spare(node)
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.0.has(node)
    }

    pub fn tier(&self, node: NodeId) -> Tier {
        self.0.tier(node)
    }

    pub fn rank(&self, node: NodeId) -> Rank {
        Rank(self.tier(node), node)
    }
}

// What is above and beside it.
impl Topology {
    /// A unit's parent, or a device's home crew.
    pub fn parent(&self, node: NodeId) -> Option<NodeId> {
        self.0.parent(node)
    }

    /// The node itself, then each unit above it. For a device, from its home crew.
    pub fn lineage(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        self.0.lineage(node)
    }

    /// The node of `tier` in this node's lineage.
    pub fn ancestor(&self, node: NodeId, tier: Tier) -> Option<NodeId> {
        self.0.ancestor(node, tier)
    }

    /// The strike team that a unit is in, or else the unit itself.
    pub fn team_of(&self, unit: NodeId) -> NodeId {
        self.ancestor(unit, Tier::Strike).unwrap_or(unit)
    }

    /// The division that a unit is in, or else the unit itself.
    pub fn division_of(&self, unit: NodeId) -> NodeId {
        self.ancestor(unit, Tier::Division).unwrap_or(unit)
    }

    /// Whether `node` is `unit` or below it. For a device, by its home crew.
    pub fn contains(&self, unit: NodeId, node: NodeId) -> bool {
        self.0.contains(unit, node)
    }

    /// Whether `unit` may give orders to `node`, and cancel those that `node` gave.
    pub fn may_command(&self, unit: NodeId, node: NodeId) -> bool {
        self.is_post(unit) || self.contains(unit, node)
    }

    /// The next unit under the same parent, round the ring. An only child has none.
    pub fn ring_next(&self, unit: NodeId) -> Option<NodeId> {
        self.0.ring_next(unit)
    }

    /// The unit that stands by for this one's parent.
    pub fn standby(&self, unit: NodeId) -> Option<NodeId> {
        self.0.standby(unit)
    }

    /// The units that a unit dials besides its parent.
    pub fn spare_neighbours(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        self.0.spare_neighbours(unit)
    }
}

// What is below it.
impl Topology {
    /// A unit's child units, or a crew's home devices.
    pub fn children(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        self.0.children(unit)
    }

    pub fn child_set(&self, unit: NodeId) -> IdSet {
        self.0.child_ids(unit).into()
    }

    /// The unit and all the units below it.
    pub fn units_in(&self, unit: NodeId) -> IdSet {
        UNIT_TIERS.iter().map(|&tier| self.0.ids_below(unit, tier)).collect()
    }

    /// The units of one tier among those.
    pub fn units_of_tier(&self, unit: NodeId, tier: Tier) -> IdSet {
        self.0.ids_below(unit, tier).into()
    }

    /// The listed devices whose home crews are in the unit.
    pub fn listed_in(&self, unit: NodeId) -> IdSet {
        self.0.ids_below(unit, Tier::Device).into()
    }

    /// The ids that the unit's crews keep for devices that are enrolled later.
    pub fn spares_in(&self, unit: NodeId) -> IdSet {
        self.0.spare_ids(unit).into()
    }

    /// Every id that a device can have.
    pub fn devices(&self) -> IdSet {
        self.0.device_ids().into()
    }

    pub fn are_units(&self, ids: &IdSet) -> bool {
        ids.is_within(0..self.0.unit_count())
    }

    pub fn are_devices(&self, ids: &IdSet) -> bool {
        ids.is_within(self.0.device_ids())
    }

    pub fn are_nodes(&self, ids: &IdSet) -> bool {
        ids.is_within(0..self.0.device_ids().end)
    }
}

// What it is called.
impl Topology {
    pub fn listing(&self, node: NodeId) -> Option<Listing<'_>> {
        self.0.listing(node)
    }

    /// A listed node, by its name.
    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.0.find(name)
    }

    /// A name for ids, such as `d1-s2-c3`, that needs no escaping in a URL or a shell.
    pub fn code(&self, node: NodeId) -> String {
        self.0.code(node)
    }

    pub fn find_code(&self, code: &str) -> Option<NodeId> {
        self.0.find_code(code)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sets are worked out from the numbering, and `parent` is what they must agree with.
    #[test]
    fn every_set_agrees_with_the_parents() {
        let mut sizes = [1, 3, 2].into_iter().cycle();
        let founding = Arc::new(Tree::from_fan_outs(|_| sizes.next().unwrap()));
        let tree = Topology::from(founding.clone());
        let all = || (0..founding.device_ids().end).map(NodeId);
        for unit in founding.units() {
            let inside = |is_wanted: &dyn Fn(NodeId) -> bool| -> IdSet {
                let below = all().filter(|&node| tree.lineage(node).any(|above| above == unit));
                below.filter(|&node| is_wanted(node)).map(|node| node.0).collect()
            };
            assert_eq!(tree.units_in(unit), inside(&|node| tree.is_unit(node)));
            assert_eq!(tree.units_of_tier(unit, Tier::Crew), inside(&|node| tree.is_crew(node)));
            assert_eq!(tree.listed_in(unit), inside(&|node| tree.is_device(node) && tree.is_listed(node)));
            assert_eq!(tree.spares_in(unit), inside(&|node| !tree.is_listed(node)));
            assert_eq!(tree.child_set(unit), inside(&|node| tree.is_listed(node) && tree.parent(node) == Some(unit)));
            assert!(tree.lineage(unit).map(|above| tree.rank(above)).is_sorted_by(|lower, higher| lower > higher));
        }
        let units = tree.units_in(tree.top());
        assert!(tree.are_units(&units) && !tree.are_devices(&units) && !tree.are_units(&tree.devices()));
        assert!(tree.are_nodes(&tree.devices()) && !tree.are_nodes(&IdSet::of(founding.device_ids().end)));
    }
}
