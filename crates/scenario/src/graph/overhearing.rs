//! Which other crews a device can hear, because a step has put their nets on its channel.

use echelon_incident::NodeId;

use super::LinkGraph;

impl LinkGraph {
    /// Each device for which that has changed since the last call, with the crews that it now hears.
    pub(crate) fn overhearings(&mut self) -> Vec<(NodeId, Vec<NodeId>)> {
        std::mem::take(&mut self.newly_overheard)
    }

    pub(super) fn listen(&mut self, node: NodeId) {
        let Some(own) = self.net_of(node).filter(|_| self.tree().is_device(node)) else { return };
        let others = self.sharers(own).into_iter().filter(|&head| head != own);
        let crews = others.flat_map(|head| self.standby_of(head).into_iter().chain([head]));
        let crews = Vec::from_iter(crews.filter(|&crew| !self.ground_of(node).is_apart_from(self.ground_of(crew))));
        if self.overheard.insert(node, crews.clone()).unwrap_or_default() != crews {
            self.newly_overheard.push((node, crews));
        }
    }
}
