//! The links that a device's telemetry takes. This runs for every event, so it doesn't look at every neighbour.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Tier};
use smallvec::SmallVec;

use crate::peer::Source;
use crate::peer::{Exchange, Peer};
use crate::period::Timer;
use crate::sync::Replicating;
use crate::telemetry::Sender;

/// By then those who went round a unit because it was down have gone back to it, and bring it their own events.
const RETURNED_WITHIN: Timer = Timer::new(20 * SECOND, 8);

pub type Links = SmallVec<[NodeId; 2]>;

impl Replicating<'_> {
    /// Those towards its ancestors: the way up, and any link down with one of them, or the device, on its side.
    ///
    /// A division also sends straight to the deputy. A link needs half a minute to introduce a division's devices, and longer to learn
    /// their courses, so one that began at the death of `ic` would give old positions when they matter most.
    pub(super) fn links_for_telemetry(&self, device: NodeId, source: Source) -> Links {
        let from_above = self.is_from_above(source);
        let goes = |id: &NodeId| match self.peers.get(id).filter(|_| Some(*id) != source) {
            Some(Peer { is_upstream: true, exchange: Some(exchange), .. }) => {
                !from_above && (!exchange.telemetry.is_confined || self.has_ancestor_beyond(device))
            }
            Some(peer @ Peer { exchange: Some(exchange), .. }) => {
                (peer.is_attached() && exchange.interest.serves(device))
                    || (!from_above && self.incident.tree.is_deputy(*id))
            }
            _ => false,
        };
        if self.route.is_stale {
            return self.peers.keys().copied().filter(goes).collect();
        }
        let chain = self.incident.tree.chain_of_command(self.replica.crew_of(device)).chain([device]);
        let carriers = &self.route.carriers;
        chain.filter(|id| !carriers.contains(id)).chain(carriers.iter().copied()).filter(goes).collect()
    }

    pub(super) fn each_sender(&mut self, links: &Links, mut visit: impl FnMut(&mut Sender)) {
        for id in links {
            let Some(peer) = self.peers.get_mut(id) else { continue };
            peer.wake();
            peer.exchange.iter_mut().for_each(|exchange| visit(&mut exchange.telemetry));
        }
    }

    /// Whether a unit above the device, `ic` aside, is not on our side of the upstream link.
    fn has_ancestor_beyond(&self, device: NodeId) -> bool {
        let mut above = self.incident.tree.lineage(self.replica.crew_of(device));
        above.any(|unit| !self.incident.tree.is_post(unit) && !self.route.below.contains(unit.0))
    }

    /// A unit that has attached gets the recent events of those of its devices that still go round it.
    pub(super) fn fill_in_bypassed_units(&mut self) {
        let (replica, now) = (&self.replica, self.now);
        for (_, peer) in self.peers.iter_mut().filter(|(id, peer)| replica.tree().is_unit(**id) && peer.is_attached()) {
            let Some(Exchange { telemetry, interest, presence, .. }) = peer.exchange.as_deref_mut() else { continue };
            if now < *telemetry.fill_in_at.get_or_insert(now + RETURNED_WITHIN.at(replica.path_period))
                || !presence.has_reported
            {
                continue;
            }
            telemetry.fill_in_at = Some(Time::MAX);
            let goes_round = |device: NodeId| {
                interest.members().contains(device.0) && replica.is_present(device) && !presence.lists(device)
            };
            for (id, number) in self.state.telemetry.recent.all() {
                if goes_round(id.device) && replica.tracks().contains_key(&id) {
                    telemetry.mark(now, id);
                    telemetry.owe_whole(id, number..number + 1);
                }
            }
            peer.wake();
        }
    }

    /// Without `ic`, the divisions' ways up all lead to the first of them, which has no use for the others' telemetry.
    /// So it stays in its division until `ic` is back.
    pub(super) fn confine_telemetry(&mut self) {
        let tree = &self.incident.tree;
        let mut freed = Links::new();
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_upstream) {
            let Some(exchange) = &mut peer.exchange else { continue };
            let is_confined =
                tree.tier(self.me) == Tier::Division && exchange.root().is_some_and(|root| !tree.is_post(root));
            if std::mem::replace(&mut exchange.telemetry.is_confined, is_confined) && !is_confined {
                freed.push(id);
            }
        }
        freed.into_iter().for_each(|id| self.introduce_to(id));
    }
}
