//! The tree as it stands on the ground, with each device in the crew that it has walked to.

use echelon_incident::{NodeId, Tier, Tree};

#[derive(Debug, Clone)]
pub struct Whereabouts {
    tree: Tree,
    /// By node id. `ic` has none.
    parents: Vec<Option<NodeId>>,
}

impl Whereabouts {
    pub(crate) fn new(tree: Tree) -> Self {
        Self { parents: tree.nodes().map(|node| tree.parent(node)).collect(), tree }
    }

    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// A unit's parent, or the crew that a device is with now.
    pub fn parent(&self, node: NodeId) -> Option<NodeId> {
        self.parents[node.0 as usize]
    }

    pub(crate) fn relocate(&mut self, device: NodeId, crew: NodeId) {
        assert!(self.tree.is_device(device) && self.tree.is_crew(crew), "only devices move, and only to crews");
        self.parents[device.0 as usize] = Some(crew);
    }

    /// The node itself, then each unit above it.
    pub fn lineage(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::successors(Some(node), |&node| self.parent(node))
    }

    /// The node itself, or a device's crew.
    pub fn unit(&self, node: NodeId) -> NodeId {
        self.parent(node).filter(|_| self.tree.is_device(node)).unwrap_or(node)
    }

    pub fn ancestor(&self, node: NodeId, tier: Tier) -> Option<NodeId> {
        self.lineage(node).find(|&above| self.tree.tier(above) == tier)
    }

    /// All nodes of `tier` in `node`, itself included.
    pub fn below(&self, node: NodeId, tier: Tier) -> Vec<NodeId> {
        if tier != Tier::Device || self.tree.is_device(node) {
            return self.tree.below(node, tier).collect();
        }
        let crews = self.tree.ids_below(node, Tier::Crew);
        self.tree.below(NodeId::IC, tier).filter(|&device| crews.contains(&self.unit(device).0)).collect()
    }
}
