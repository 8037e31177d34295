//! The slots of repeaters, which come after those of the tree's nodes.

use echelon_incident::NodeId;

use super::Chart;

impl Chart {
    #[must_use]
    pub fn with_repeaters(self, repeaters: u32) -> Self {
        Self { repeaters, ..self }
    }

    pub fn repeaters(&self) -> impl Iterator<Item = NodeId> + use<> {
        (self.node_count()..self.station_count()).map(NodeId)
    }

    pub fn is_repeater(&self, slot: NodeId) -> bool {
        (self.node_count()..self.station_count()).contains(&slot.0)
    }

    pub(super) fn repeater_name(&self, slot: NodeId) -> Option<String> {
        self.is_repeater(slot).then(|| format!("r{}", slot.0 - self.node_count() + 1))
    }

    pub fn station_count(&self) -> u32 {
        self.node_count() + self.repeaters
    }

    /// The nodes, and then the repeaters.
    pub fn stations(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.station_count()).map(NodeId)
    }

    /// The units, and then the repeaters.
    pub fn relays(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.units().chain(self.repeaters())
    }

    /// Among the [`relays`](Self::relays).
    pub fn relay_place(&self, relay: NodeId) -> usize {
        (if self.is_unit(relay) { relay.0 } else { relay.0 - self.node_count() + self.unit_count() }) as usize
    }
}
