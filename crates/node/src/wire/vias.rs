//! Who is reached through whom, where that is not the node above it.

use std::collections::BTreeMap;

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Topology};
use serde::{Deserialize, Serialize};

use super::Advert;

/// For each carrier, the nodes whose next hop up it is. Those who are below them go unnamed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vias(BTreeMap<NodeId, IdSet>);

impl Vias {
    /// Room for about thirty carriers.
    const BYTES_MAX: usize = 180;
    /// Its id, and its count of runs.
    const CARRIER_BYTES: usize = 5;
    /// No one carries more, and each is looked at in turn.
    const NODES_MAX: u64 = 2_000;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, carrier: NodeId, node: NodeId) {
        self.0.entry(carrier).or_default().insert(node.0);
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(&carrier, nodes)| _ = self.0.entry(carrier).or_default().insert_all(nodes));
    }

    /// All that have a carrier.
    pub fn nodes(&self) -> IdSet {
        IdSet::union(self.0.values())
    }

    pub fn runs(&self) -> usize {
        self.0.values().map(|nodes| nodes.runs().len()).sum()
    }

    /// As many of those that are wanted as one report takes. Repeaters have the highest ids, and then mates, so they go first.
    pub fn select(&self, is_wanted: impl Fn(NodeId) -> bool) -> Self {
        let mut room = Self::BYTES_MAX;
        let fitting = self.0.iter().rev().filter_map(|(&carrier, nodes)| {
            let mut left = room.checked_sub(Self::CARRIER_BYTES)?;
            let nodes = nodes.iter().filter(|&node| is_wanted(NodeId(node))).take(Self::NODES_MAX as usize);
            let nodes = IdSet::from_iter(nodes).fitting(&mut left);
            room = if nodes.is_empty() { room } else { left };
            (!nodes.is_empty()).then_some((carrier, nodes))
        });
        Self(fitting.collect())
    }

    /// A stray's mate is nearer than the relay that hears that mate.
    pub fn carrier_of(&self, tree: &Topology, node: NodeId) -> Option<NodeId> {
        let carriers = self.0.iter().filter(|(_, nodes)| nodes.contains(node.0)).map(|(&carrier, _)| carrier);
        carriers.max_by_key(|&carrier| tree.is_device(carrier))
    }

    /// The one to name for a device of this crew, on the way from it to `viewer`.
    pub fn between(&self, tree: &Topology, viewer: NodeId, (device, crew): (NodeId, NodeId)) -> Option<NodeId> {
        let (mut carriers, mut node) = (Vec::new(), device);
        for _ in 0..Advert::PATH_MAX {
            if tree.is_post(node) || tree.share_a_machine(node, viewer) {
                break;
            }
            let carrier = self.carrier_of(tree, node);
            carriers.extend(carrier);
            node = carrier.or(if tree.is_device(node) { Some(crew) } else { tree.parent(node) })?;
        }
        Self::foremost(tree, carriers)
    }

    /// Of the carriers on one way up, from the nearest: a mate, or else a repeater, or else the nearest.
    pub fn foremost(tree: &Topology, carriers: impl IntoIterator<Item = NodeId>) -> Option<NodeId> {
        carriers.into_iter().min_by_key(|&carrier| (!tree.is_device(carrier), !tree.is_repeater(carrier)))
    }

    pub fn fits(&self, tree: &Topology) -> bool {
        self.0.len() + self.runs() <= Self::BYTES_MAX
            && self
                .0
                .iter()
                .all(|(&carrier, nodes)| tree.has(carrier) && tree.are_nodes(nodes) && nodes.len() <= Self::NODES_MAX)
    }
}
