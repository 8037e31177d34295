//! Units that exist only to fill a tier, as between a division and a dozer that works directly for it.
//!
//! Such a unit is *hosted*: it has an empty name, and runs in the process of the nearest named unit above it, its *host*. It goes by
//! the host's name, is dialled at its address and opens links with its key. So it follows the host through any move, new address or
//! new relay, and no record says so. No one holds a key that signs for it.

use super::Topology;
use crate::{Act, Credentials, NodeId, Tier, Tree};

impl Tree {
    pub fn is_hosted(&self, node: NodeId) -> bool {
        self.is_unit(node) && self.listings().is_some_and(|listings| listings.is_nameless(node))
    }

    /// The node whose process runs this one.
    pub fn host_of(&self, node: NodeId) -> NodeId {
        if self.is_hosted(node) { self.parent(node).map_or(node, |parent| self.host_of(parent)) } else { node }
    }

    /// Its parent as people know it.
    pub fn named_parent(&self, node: NodeId) -> Option<NodeId> {
        self.parent(node).map(|parent| self.host_of(parent))
    }
}

impl Topology {
    pub fn is_hosted(&self, node: NodeId) -> bool {
        match self.is_added(node) {
            true => self.changes_of(node).find_map(|change| change.name()) == Some(""),
            false => self.founding.is_hosted(node),
        }
    }

    /// The node whose process runs this one.
    pub fn host_of(&self, node: NodeId) -> NodeId {
        self.up_to_host(node).last().unwrap_or(node)
    }

    /// Its parent as people know it.
    pub fn named_parent(&self, node: NodeId) -> Option<NodeId> {
        self.parent(node).map(|parent| self.host_of(parent))
    }

    /// Whether both run in one process, on one disk. Neither is then a second copy or a witness for the other.
    pub fn share_a_machine(&self, one: NodeId, other: NodeId) -> bool {
        self.host_of(one) == self.host_of(other)
    }

    /// The node itself, and each unit above it as far as its host.
    pub fn up_to_host(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::successors(Some(node), |&node| self.hosted_under(node))
    }

    /// A hosted unit's parent, or the deputy for the division of its berth, whose parent is the top.
    fn hosted_under(&self, node: NodeId) -> Option<NodeId> {
        let parent = self.is_hosted(node).then(|| self.parent(node))??;
        let signer = self.changes_of(node).find(|change| change.adds_to_berth()).map(|change| change.by);
        signer.filter(|_| self.is_top(parent)).or(Some(parent))
    }

    /// The units that a node's process runs beside its own, from the top down.
    pub fn hosted_by(&self, host: NodeId) -> Vec<NodeId> {
        let below =
            if self.is_deputy(host) { Vec::from_iter(self.berth_ids(host)) } else { self.children(host).collect() };
        let children = below.into_iter().filter(|&child| self.hosted_under(child) == Some(host));
        children.flat_map(|child| [vec![child], self.hosted_by(child)].concat()).collect()
    }

    /// Its children as people know them.
    pub fn named_children(&self, unit: NodeId) -> Vec<NodeId> {
        let named = |child| if self.is_hosted(child) { self.named_children(child) } else { vec![child] };
        self.children(unit).flat_map(named).collect()
    }

    /// Whether a unit had no device when it was made.
    pub fn began_empty(&self, unit: NodeId) -> bool {
        self.is_added(unit) || (self.founding.is_unit(unit) && self.founding.ids_below(unit, Tier::Device).is_empty())
    }
}

impl Act {
    /// No signature holds under its key.
    pub fn add_hosted(parent: NodeId) -> Self {
        Self::Add { parent, name: String::new(), key: [0; 32], address: None }
    }
}

impl Credentials {
    /// On a host, those of one of its hosted units.
    pub fn for_hosted(&self, tree: &Topology, unit: NodeId) -> Self {
        let mut credentials = self.clone();
        credentials.node = unit;
        credentials.to_start_in(tree)
    }
}
