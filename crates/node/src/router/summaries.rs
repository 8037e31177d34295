//! A node on a detour gets nothing from the units that it goes round. Where their ways meet at a unit that has no rows of
//! them, that unit asks for their summaries, and the question travels towards each until a unit can give it.

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Tier, Topology};

use super::Routing;
use crate::peer::{Exchange, Peer};

impl Exchange {
    /// The units above its side, if it sends up through us, and those that it has asked for.
    pub fn summaries_needed<'a>(&'a self, tree: &'a Topology) -> impl Iterator<Item = NodeId> + 'a {
        self.advert().into_iter().flat_map(move |advert| {
            let above = self.interest.units_above(tree).filter(|_| advert.attachment.is_some());
            above.chain(advert.summaries.iter().map(NodeId))
        })
    }
}

impl Routing<'_> {
    /// Each unit whose summary is needed here and does not come unasked, with the neighbour that leads to it.
    pub(super) fn summaries_to_ask_for(&self) -> Vec<(NodeId, NodeId)> {
        let (tree, below) = (&self.incident.tree, &self.route.below);
        let live = || self.peers.iter().filter(|(_, peer)| peer.is_alive);
        let needed = live().flat_map(|(_, peer)| &peer.exchange).flat_map(|with| with.summaries_needed(tree));
        let needed = needed.chain(self.replica.units_above());
        let from_above: IdSet = self.route.interest.units_above(tree).map(|unit| unit.0).collect();
        let is_at_hand = |unit: NodeId| {
            from_above.contains(unit.0)
                || (self.replica.has_stopped_publishing(unit) && tree.contains(self.me, unit))
                || (below.contains(unit.0) && (tree.contains(self.me, unit) || tree.tier(unit) <= Tier::Division))
        };
        let way_to = |unit: NodeId| {
            let leads_there = |peer: &Peer| if below.contains(unit.0) { peer.carries(unit) } else { peer.is_upstream };
            let (&id, peer) = live().find(|(_, peer)| leads_there(peer))?;
            (!peer.advert()?.summaries.contains(unit.0)).then_some((unit, id))
        };
        let can_be_had = |unit: NodeId| self.replica.reach().contains(unit.0) || tree.is_retired(unit);
        let lacked = needed.filter(|&unit| !is_at_hand(unit) && can_be_had(unit));
        lacked.filter_map(way_to).collect()
    }
}
