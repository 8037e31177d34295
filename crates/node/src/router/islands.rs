//! A device relays for no one, so two parts of the incident that only it can hear stay apart. If the part that it does not
//! send up through may hold a unit above it, it sends there too.
//!
//! It also does so for any part of its strike team, for as long as it or that part has a mayday open. Its comparisons with the two
//! then take each mayday and clearing across, under the signature of the crew that witnessed it.

use std::collections::BTreeMap;

use echelon_crdt::SECOND;
use echelon_incident::{NodeId, Topology};

use super::Routing;
use crate::peer::{Peer, WATCHED_FOR};
use crate::period::Timer;

/// While units find their way round a fault, crews disagree for some seconds on what they reach.
const APART_FOR: Timer = Timer::new(10 * SECOND, 4);

pub(super) fn root(peer: &Peer) -> Option<NodeId> {
    peer.exchange.as_ref()?.root()
}

/// Whether the part with this root may hold one of the units. A root is the highest unit of its part.
pub(super) fn may_hold(tree: &Topology, root: NodeId, mut units: impl Iterator<Item = NodeId>) -> bool {
    units.any(|unit| tree.rank(root) <= tree.rank(unit))
}

impl Routing<'_> {
    /// Those above this node that are out of its reach.
    pub(super) fn units_missed(&self) -> impl Iterator<Item = NodeId> {
        self.replica.superiors().filter(|unit| !self.replica.reach().contains(unit.0))
    }

    /// `false` above the crews.
    pub(super) fn has_maydays(&self) -> bool {
        let is_ours = |caller| self.route.interest.wants_maydays_of(self.replica, caller);
        (self.is_device || self.incident.tree.is_crew(self.me)) && self.replica.maydays.callers().any(is_ours)
    }

    /// A crew in each such part, given the upstreams so far.
    pub(super) fn crews_on_islands(&mut self, upstreams: &[NodeId]) -> Vec<NodeId> {
        let (tree, now) = (&self.incident.tree, self.now);
        let used = || upstreams.iter().map(|id| &self.peers[id]).filter(|peer| peer.is_alive);
        let is_reached = |unit: NodeId| used().filter_map(Peer::advert).any(|advert| advert.reach.contains(unit.0));
        let has_maydays = self.has_maydays();
        let is_of_use = |id: NodeId, crew: &Peer, top: NodeId| {
            let missed = self.units_needed().filter(|&unit| !is_reached(unit));
            let is_calling = has_maydays || crew.advert().is_some_and(|advert| advert.has_maydays);
            may_hold(tree, top, missed) || (is_calling && !self.is_strange(id))
        };
        let is_up = |id: NodeId, peer: &Peer| peer.is_up(now, self.endpoint.session(id).map(|it| it.confirmed_at()));
        let others = self.peers.iter().filter(|&(id, peer)| {
            self.is_device && used().next().is_some() && !upstreams.contains(id) && is_up(*id, peer)
        });
        let is_apart = |&top: &NodeId| used().all(|peer| root(peer) != Some(top));
        let mut apart = Vec::from_iter(others.filter_map(|(&id, peer)| Some((id, root(peer).filter(is_apart)?))));
        // The wait runs for any part of its own team, so that it is over by the time of a mayday.
        let is_team_split = apart.iter().any(|&(id, _)| !self.is_strange(id));
        apart.retain(|&(id, top)| is_of_use(id, &self.peers[&id], top));
        if apart.is_empty() && !is_team_split {
            self.route.apart_since = None;
            return Vec::new();
        }
        self.route.is_unsettled = true;
        let has_waited = now - *self.route.apart_since.get_or_insert(now) >= APART_FOR.at(self.replica.path_period);
        let mut by_root = BTreeMap::new();
        for (id, top) in apart {
            // A new link to a host would lapse before the wait is over, and the wait would begin again.
            let is_needed = has_waited || self.is_strange(id);
            let peer = self.peers.get_mut(&id).expect("it is a neighbour");
            if is_needed && peer.watched_until < now + WATCHED_FOR.at(peer.period()) / 2 {
                peer.watch(now);
            }
            if has_waited && peer.is_alive && (peer.is_upstream || !by_root.contains_key(&top)) {
                by_root.insert(top, id);
            }
        }
        by_root.into_values().collect()
    }
}
