//! Through whom a roll call's targets are reached.

use std::collections::BTreeMap;

use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use super::View;
use crate::wire::{Advert, Vias};

/// Each device that is reached through a mate, a repeater or another unit's relay, with that one.
pub(super) type Carried = BTreeMap<NodeId, NodeId>;

impl View<'_> {
    /// Those of these that are present, and below this node.
    pub(super) fn carried_among(&self, devices: &IdSet) -> Carried {
        let (vias, replica, tree) = (self.peers.vias(self.now), self.replica, &self.incident.tree);
        let nodes = vias.nodes();
        let units = nodes.minus(&tree.devices());
        let candidates = IdSet::union(units.iter().map(|unit| replica.members(NodeId(unit))).chain([nodes]));
        let candidates = candidates.intersection(devices).minus(&replica.amendments.contested());
        let reached = candidates.iter().map(NodeId).filter(|&it| replica.is_present(it) && self.is_below(it));
        let carriers = vias.carriers(tree);
        reached.filter_map(|device| Some((device, self.carrier_to_name(&carriers, device)?))).collect()
    }

    /// On the way from a device to this node.
    fn carrier_to_name(&self, carriers: &BTreeMap<NodeId, NodeId>, device: NodeId) -> Option<NodeId> {
        let (tree, mut on_way, mut node) = (&self.incident.tree, Vec::new(), device);
        for _ in 0..Advert::PATH_MAX {
            if tree.is_post(node) || tree.share_a_machine(node, self.me) {
                break;
            }
            let carrier = carriers.get(&node).copied();
            on_way.extend(carrier);
            node = carrier.or(if tree.is_device(node) {
                Some(self.replica.crew_of(device))
            } else {
                tree.parent(node)
            })?;
        }
        Vias::foremost(tree, on_way)
    }

    /// The names of those that each carries.
    pub(super) fn by_carrier(&self, carried: &Carried) -> BTreeMap<String, Vec<String>> {
        let mut all = BTreeMap::<NodeId, IdSet>::new();
        carried.iter().for_each(|(device, &carrier)| _ = all.entry(carrier).or_default().insert(device.0));
        let mut named = BTreeMap::<String, IdSet>::new();
        all.into_iter()
            .for_each(|(carrier, devices)| _ = named.entry(self.name(carrier)).or_default().insert_all(&devices));
        named.into_iter().map(|(carrier, devices)| (carrier, self.sorted_names(&devices))).collect()
    }
}
