//! A unit whose part of the incident has no post searches too, and dials the relays that answer. Such a link is a *found way*.
//!
//! It is an ordinary detour, with two differences. The part's root takes it at once, as a pass may be short and no other way is left
//! to wait for. And any way along the tree's own links is better, so it is given up once one of those leads as high.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::Peer;
use crate::period::Timer;
use crate::router::Routing;

/// How many of those that have answered are dialled at once.
const AT_ONCE: usize = 2;
/// How long a link is kept while it is of no use. That is time for a handshake, and for the far end to hear that we have left.
const KEPT_FOR: Timer = Timer::new(12 * SECOND, 8);

/// Each with until when it is dialled.
#[derive(Default)]
pub struct FoundWays(Vec<(NodeId, Time)>);

impl FoundWays {
    pub(in crate::router) fn iter(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.iter().map(|&(unit, _)| unit)
    }

    pub(in crate::router) fn has(&self, unit: NodeId) -> bool {
        self.iter().any(|found| found == unit)
    }
}

impl Routing<'_> {
    /// Whether the tree gives two units a link, whichever of them dials it.
    pub(in crate::router) fn is_usual_link(&self, one: NodeId, other: NodeId) -> bool {
        let tree = &self.incident.tree;
        let dials = |from, to| tree.parent(from) == Some(to) || tree.spare_neighbours(from).any(|spare| spare == to);
        !(tree.is_repeater(one) || tree.is_repeater(other)) && (dials(one, other) || dials(other, one))
    }

    /// Whether a neighbour's path takes a found way. Only a unit that has one of its own looks for any but a repeater's, as
    /// a moved unit's old links look the same.
    pub(in crate::router) fn is_makeshift(&self, path: &[NodeId]) -> bool {
        let tree = &self.incident.tree;
        let mut hops = path.iter().zip(path.iter().skip(1).chain([&self.me]));
        path.iter().any(|&unit| tree.is_repeater(unit))
            || (!self.route.found.0.is_empty() && hops.any(|(&upper, &lower)| !self.is_usual_link(upper, lower)))
    }

    /// Whether a neighbour may be heard only in passing, and so may lack orders of any age.
    pub(in crate::router) fn is_passer_by(&self, id: NodeId) -> bool {
        let tree = &self.incident.tree;
        if tree.is_device(id) { !tree.is_crew(self.me) } else { !self.is_usual_link(self.me, id) }
    }

    /// For a unit that has answered a hail. Anyone may have sent that in its name, so a likely one need not wait for room.
    pub(in crate::router) fn dial_found_way(&mut self, unit: NodeId) {
        let room = if self.likeliest_ways().contains(unit.0) { 2 * AT_ONCE } else { AT_ONCE };
        if self.route.found.0.len() >= room {
            return;
        }
        self.route.found.0.push((unit, self.now + KEPT_FOR.at(self.replica.path_period)));
        self.choose_neighbours();
        self.peers.get_mut(&unit).into_iter().for_each(|peer| peer.watch(self.now));
    }

    /// At every tick.
    pub(in crate::router) fn review_found_ways(&mut self) {
        let (tree, now, root) = (&self.incident.tree, self.now, self.present_root());
        let is_of_use = |peer: &Peer| {
            let leads_higher =
                peer.exchange.as_ref().and_then(|it| it.root()).is_some_and(|it| tree.rank(it) < tree.rank(root));
            peer.is_alive && (peer.is_upstream || peer.is_attached() || leads_higher)
        };
        let count = self.route.found.0.len();
        self.route.found.0.retain_mut(|(unit, until)| {
            if self.peers.get(unit).is_some_and(is_of_use) {
                *until = now + KEPT_FOR.at(self.replica.path_period);
            }
            now < *until && self.peers.contains_key(unit)
        });
        if self.route.found.0.len() != count {
            self.choose_neighbours();
        }
    }
}
