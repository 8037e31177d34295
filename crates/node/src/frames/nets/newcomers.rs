//! How a caller takes in the stations that have just come to its net.

use std::collections::BTreeMap;

use echelon_incident::{NodeId, Role};

use super::Sending;
use crate::frames::Framing;
use crate::peer::{Exchange, Net, Peer};

/// For a station whose card has come from another crew.
const LEFT_AFTER_MISSES: u8 = 3;

impl Framing<'_> {
    /// Tells the scheduler who has yet to say where it belongs, and who has gone to another crew.
    pub(super) fn review_stations(&self, Sending { net, peers, .. }: &mut Sending) {
        let tree = &self.incident.tree;
        let advert = |id| self.peers.get(&id).and_then(Peer::advert);
        let is_misplaced = |id| advert(id).and_then(|it| it.crew).is_some_and(|crew| crew != self.replica.crew_of(id));
        let has_left = |id: &mut NodeId| is_misplaced(*id) && net.access.misses(*id) >= Some(LEFT_AFTER_MISSES);
        Vec::from_iter(peers.extract_if(.., has_left)).into_iter().for_each(|id| net.access.dismiss(id));
        let is_head = net.role == Role::Head;
        net.access.note_strangers(|id| {
            let is_open = self.endpoint.session(id).is_some_and(|it| !it.is_in_doubt()) && advert(id).is_some();
            let has_asked = |with: &Exchange| with.resync.has_been_asked_for_roster();
            let is_about_to_ask =
                |peer: &Peer| (is_head || peer.is_attached()) && !peer.exchange.as_deref().is_some_and(has_asked);
            tree.tier(id) > tree.tier(self.me)
                && (!is_open || is_misplaced(id) || (tree.is_device(id) && is_about_to_ask(&self.peers[&id])))
        });
    }

    /// Two strangers of one crew are likely to be the first of it, and turns let the rest in far sooner than doors do.
    pub(super) fn try_mates_of_newcomers(&self, net: &mut Net) {
        let (tree, head) = (&self.incident.tree, net.access.net());
        let devices = net.access.openings().filter(|&id| tree.is_device(id));
        let all = BTreeMap::from_iter(devices.map(|id| (id, self.replica.crew_of(id))).chain(net.arrivals()));
        let mut crews = Vec::from_iter(all.into_values());
        crews.sort_unstable();
        for together in crews.chunk_by(NodeId::eq).filter(|all| all.len() > 1 && all[0] != head) {
            self.replica.members(together[0]).iter().for_each(|mate| net.access.try_briefly(NodeId(mate)));
        }
    }

    /// Takes out of a burst those whose first probes are about to come. They may show that a station has most of what is queued for it.
    pub(super) fn take_early_arrivals(&self, Sending { net, peers, .. }: &mut Sending) -> Vec<NodeId> {
        let has_yet_to_ask = |id: &mut NodeId| {
            let with = self.peers[id].exchange.as_ref();
            net.access.openings().any(|it| it == *id) && with.is_some_and(|it| it.resync.is_peer_filled().is_none())
        };
        peers.extract_if(.., has_yet_to_ask).collect()
    }
}
