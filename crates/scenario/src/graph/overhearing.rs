//! Which units a node can hear on its net's channel, beside the net's head and standby.
//!
//! A step can put other nets on that channel. A standby's radio also stays there when its ring changes, until it has another net.

use echelon_incident::NodeId;
use echelon_radio::{RadioId, Role};

use super::LinkGraph;

impl LinkGraph {
    /// Each node for which that has changed since the last call, with the units that it now hears.
    pub fn overhearings(&mut self) -> Vec<(NodeId, Vec<NodeId>)> {
        std::mem::take(&mut self.newly_overheard)
    }

    pub(super) fn listen(&mut self, node: NodeId) {
        let tuning = self.tunings.get(&RadioId { station: node.0, role: Role::Child });
        let Some((head, own)) = self.net_of(node).zip(tuning) else { return };
        let is_overheard = |radio: &&RadioId| {
            let (unit, other) = (NodeId(radio.station), self.tunings[*radio]);
            let has_link = other.net == head.0 && (unit == head || self.standby_of(head) == Some(unit));
            let serves = radio.role != Role::Child && !other.is_repeater;
            serves && !has_link && !own.is_apart_from(&other) && self.tree().tier(unit) == self.tree().tier(head)
        };
        let radios = self.tuned_radios.get(&own.channel).into_iter().flatten();
        let mut units = Vec::from_iter(radios.filter(is_overheard).map(|radio| NodeId(radio.station)));
        units.dedup();
        if self.overheard.insert(node, units.clone()).unwrap_or_default() != units {
            self.newly_overheard.push((node, units));
        }
    }
}
