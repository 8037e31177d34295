//! A stolen relay goes on running, and speaks for its unit to whoever has not heard of the theft.

use echelon_incident::NodeId;

use super::Truth;
use crate::history::Micros;

impl Truth<'_> {
    /// The last moment, by `at`, at which `node` may have taken a thief for `unit`.
    pub fn last_deceived(&self, node: NodeId, unit: NodeId, at: Micros) -> Option<Micros> {
        let thefts = self.facts.thefts().filter(|&(stolen, call)| stolen == unit && call.sent <= at);
        thefts.map(|(_, call)| self.heard_of_until(call, node, at).min(at)).max()
    }

    /// The same for any node that is there at `at`.
    pub(super) fn last_impersonated(&self, unit: NodeId, at: Micros) -> Option<Micros> {
        self.facts.faults.of(unit).stolen.first()?;
        let others = self.tree.nodes().filter(|&node| node != unit && self.tree_at(at).exists(node));
        others.filter_map(|node| self.last_deceived(node, unit, at)).max()
    }
}
