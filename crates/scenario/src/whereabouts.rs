//! The tree as it stands on the ground, with each device in the crew that it has walked to.

use echelon_checker::chart::{Chart, Groundwork};
use echelon_incident::{NodeId, Tier};

#[derive(Debug, Clone)]
pub struct Whereabouts {
    tree: Chart,
    /// By node id. A unit has none.
    crews: Vec<Option<NodeId>>,
}

impl Whereabouts {
    pub(crate) fn new(tree: Chart) -> Self {
        Self { crews: tree.stations().map(|node| tree.home(node).filter(|_| tree.is_device(node))).collect(), tree }
    }

    pub fn tree(&self) -> &Chart {
        &self.tree
    }

    /// A unit's parent, or the crew that a device is with now.
    pub fn parent(&self, node: NodeId) -> Option<NodeId> {
        self.crews[node.0 as usize].or_else(|| self.tree.parent(node))
    }

    pub(crate) fn relocate(&mut self, device: NodeId, crew: NodeId) {
        assert!(self.tree.is_device(device) && self.tree.is_crew(crew), "only devices walk, and only to crews");
        self.crews[device.0 as usize] = Some(crew);
    }

    pub(crate) fn apply(&mut self, work: &Groundwork) -> Result<(), String> {
        self.tree.apply(work)
    }

    /// The node itself, then each unit above it.
    pub fn lineage(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::successors(Some(node), |&node| self.parent(node))
    }

    /// The node itself, then each unit on whose ground it stands. A moved unit stands where it was until it has settled.
    pub(crate) fn surroundings(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::successors(Some(node), |&node| self.tree.old_parents(node).first().copied().or(self.parent(node)))
    }

    /// The node itself, or a device's crew.
    pub fn unit(&self, node: NodeId) -> NodeId {
        self.crews[node.0 as usize].unwrap_or(node)
    }

    pub fn ancestor(&self, node: NodeId, tier: Tier) -> Option<NodeId> {
        self.lineage(node).find(|&above| self.tree.tier(above) == tier)
    }

    /// As [`Chart::below`], but devices go by where they are.
    pub fn below(&self, node: NodeId, tier: Tier) -> Vec<NodeId> {
        let tree = &self.tree;
        if tier != Tier::Device || tree.is_device(node) {
            return tree.below(node, tier);
        }
        let is_inside: Vec<_> = tree.units().map(|unit| tree.commands(node, unit)).collect();
        tree.devices().filter(|&device| is_inside[self.unit(device).0 as usize] && tree.exists(device)).collect()
    }
}
