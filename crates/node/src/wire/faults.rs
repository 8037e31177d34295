//! The faults of equipment on one side of a link, which only the machines there can see.

use std::collections::BTreeMap;

use echelon_api::FaultKind;
use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Topology};
use serde::{Deserialize, Serialize};

/// For each kind of fault, the nodes that have it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Faults(BTreeMap<FaultKind, IdSet>);

impl Faults {
    /// Room for about a hundred nodes that are far apart. A run of neighbours takes no more than one.
    const BYTES_MAX: usize = 200;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, kind: FaultKind, node: NodeId) {
        self.0.entry(kind).or_default().insert(node.0);
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(&kind, nodes)| _ = self.0.entry(kind).or_default().insert_all(nodes));
    }

    pub fn of(&self, node: NodeId) -> impl Iterator<Item = FaultKind> {
        self.0.iter().filter(move |(_, nodes)| nodes.contains(node.0)).map(|(&kind, _)| kind)
    }

    pub fn runs(&self) -> usize {
        self.0.values().map(|nodes| nodes.runs().len()).sum()
    }

    /// What `sender` passes up. A device speaks only for itself, and a unit that has to leave some out says so.
    pub fn as_told_by(&self, tree: &Topology, sender: NodeId) -> Self {
        let (mut told, mut room) = (Self::default(), Self::BYTES_MAX);
        if tree.is_device(sender) {
            self.of(sender).for_each(|kind| told.add(kind, sender));
            return told;
        }
        let fitting = self.0.iter().map(|(&kind, nodes)| (kind, nodes.fitting(&mut room)));
        told.0.extend(fitting.filter(|(_, nodes)| !nodes.is_empty()));
        if told != *self {
            told.add(FaultKind::Unlisted, sender);
        }
        told
    }

    pub fn fits(&self, tree: &Topology) -> bool {
        self.runs() <= Self::BYTES_MAX && self.0.values().all(|nodes| tree.are_nodes(nodes))
    }

    pub fn are_all_of(&self, node: NodeId) -> bool {
        self.0.values().all(|nodes| *nodes == IdSet::of(node.0))
    }
}

impl FromIterator<(FaultKind, NodeId)> for Faults {
    fn from_iter<I: IntoIterator<Item = (FaultKind, NodeId)>>(all: I) -> Self {
        let mut faults = Self::default();
        all.into_iter().for_each(|(kind, node)| faults.add(kind, node));
        faults
    }
}

#[cfg(test)]
mod tests {
    use echelon_incident::Tree;

    use super::*;

    #[test]
    fn a_device_tells_only_its_own_and_a_unit_says_when_it_leaves_some_out() {
        let tree = Topology::from(std::sync::Arc::new(Tree::from_shape("1x10x10x20".parse().unwrap())));
        let devices = Vec::from_iter((0..2_000).map(NodeId).filter(|&node| tree.is_device(node)));
        let (device, unit) = (devices[0], tree.top());
        let scattered = Faults::from_iter(devices.iter().step_by(2).map(|&it| (FaultKind::Alarm, it)));
        assert!(!scattered.fits(&tree) && !scattered.are_all_of(device));
        assert_eq!(scattered.as_told_by(&tree, device), Faults::from_iter([(FaultKind::Alarm, device)]));

        let told = scattered.as_told_by(&tree, unit);
        assert!(told.fits(&tree) && told.runs() > 90);
        assert!(told.of(unit).eq([FaultKind::Unlisted]));
        let neighbours = Faults::from_iter(devices.iter().map(|&it| (FaultKind::Alarm, it)));
        assert_eq!(neighbours.as_told_by(&tree, unit), neighbours);
    }
}
