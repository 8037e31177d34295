//! Which other devices a device hears on its net's channel.

use echelon_incident::NodeId;
use echelon_radio::{RadioId, Role};

use super::LinkGraph;

impl LinkGraph {
    /// Each device for which that has changed since the last call, with those that it now hears.
    pub(crate) fn mate_changes(&mut self) -> Vec<(NodeId, Vec<NodeId>)> {
        let Some(nets) = &self.nets else { return Vec::new() };
        let mut changes = Vec::new();
        for channel in std::mem::take(&mut self.stirred_channels) {
            let radios = self.tuned_radios[&channel].iter().filter(|radio| radio.role == Role::Child);
            let radios = Vec::from_iter(radios.filter(|radio| self.tree().is_device(NodeId(radio.station))));
            for &&own in &radios {
                let hears = |&&other: &&RadioId| {
                    other != own
                        && !self.tunings[&own].is_apart_from(&self.tunings[&other])
                        && !nets.conditions.is_hidden(self.seed, own, other)
                };
                let mates = Vec::from_iter(radios.iter().copied().filter(hears).map(|radio| NodeId(radio.station)));
                if self.mates.insert(NodeId(own.station), mates.clone()).unwrap_or_default() != mates {
                    changes.push((NodeId(own.station), mates));
                }
            }
        }
        changes
    }
}
