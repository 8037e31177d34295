//! Which shard runs each node.
//!
//! A strike team stays together with its crews and devices, as nine packets in ten never leave it. The nodes above
//! have a shard each, and come first, so that the longest jobs of a window start first.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::Chart;

/// Below this, a window holds less work than it costs to share out.
const PARALLEL_NODES_MIN: u32 = 500;
/// About how many shards the strike teams are dealt into: enough to keep many threads evenly busy.
const TEAM_SHARDS: u32 = 256;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Seat {
    pub(crate) shard: u32,
    /// Among the shard's stations.
    pub(crate) place: u32,
}

/// It depends on the slots alone. A unit that moves keeps its seat, and its packets then cross shards.
pub(crate) struct Seating {
    seats: Vec<Seat>,
    /// For each shard, its nodes by place.
    pub(crate) shards: Vec<Vec<NodeId>>,
}

impl Seating {
    pub(crate) fn new(tree: &Chart) -> Self {
        let teams = tree.ids(Tier::Strike);
        let teams_per_shard = (teams.len() as u32).div_ceil(TEAM_SHARDS);
        let mut seating = Self { seats: Vec::new(), shards: Vec::new() };
        for node in tree.stations() {
            let shard = match tree.ancestor(node, Tier::Strike) {
                _ if tree.node_count() < PARALLEL_NODES_MIN || tree.is_repeater(node) => 0,
                Some(team) => teams.start + (team.0 - teams.start) / teams_per_shard,
                None => node.0,
            };
            if shard as usize == seating.shards.len() {
                seating.shards.push(Vec::new());
            }
            let nodes = &mut seating.shards[shard as usize];
            seating.seats.push(Seat { shard, place: nodes.len() as u32 });
            nodes.push(node);
        }
        seating
    }

    pub(crate) fn seat(&self, node: NodeId) -> Seat {
        self.seats[node.0 as usize]
    }

    /// The shard that has both nodes, if one does. A node may send to one that the tree doesn't have.
    pub(crate) fn common_shard(&self, one: NodeId, other: NodeId) -> Option<usize> {
        let [one, other] = [one, other].map(|node| self.seats.get(node.0 as usize).map(|seat| seat.shard as usize));
        one.filter(|_| one == other)
    }
}
