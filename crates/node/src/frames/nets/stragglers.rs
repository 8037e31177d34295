//! A division's roster takes a net about a minute, in broadcasts of four seconds each. A station that is left out of one, or whose
//! acknowledgment is not heard, is sent the same cards again by itself. It needs several turns to join, and has only one or two
//! between broadcasts. So each waits a little for such *stragglers*, and rounds are short meanwhile.

use std::collections::BTreeMap;

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Role};

use super::Sending;
use crate::frames::Framing;
use crate::peer::{Exchange, Net, Peer};

/// A station that never catches up can thus halve the others' pace, and no more.
const AWAITED_FOR: Time = 5 * SECOND;
/// How long the first of a group waits for the rest.
const GROUP_AWAITED_FOR: Time = 9 * SECOND;
const GROUP_AWAITED_PERIODS: Time = 6;
const GROUP_AWAITED_MAX: Time = 15 * SECOND;
const MISSES_MAX: u8 = 1;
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

    /// Takes out of a burst those who have just opened their sessions, while others are about to. One backlog then serves them all.
    pub(super) fn take_early_arrivals(&self, Sending { net, peers, .. }: &mut Sending) -> Vec<NodeId> {
        let tree = &self.incident.tree;
        let is_joining = |id| {
            tree.tier(id) > tree.tier(self.me) && self.endpoint.session(id).is_none_or(|session| session.is_in_doubt())
        };
        let has_joiners = net.access.stations().any(is_joining) || net.access.openings().next().is_some();
        net.joining_since = has_joiners.then(|| net.joining_since.unwrap_or(self.now));
        let wait = (GROUP_AWAITED_PERIODS * net.access.period()).clamp(GROUP_AWAITED_FOR, GROUP_AWAITED_MAX);
        let since = net.joining_since.filter(|since| self.now - since < wait);
        // Its first probes may show that it has most of what is queued for it.
        let has_yet_to_ask = |id: &NodeId| {
            let with = self.peers[id].exchange.as_ref();
            net.access.openings().any(|it| it == *id) && with.is_some_and(|it| it.resync.is_peer_filled().is_none())
        };
        let opened_at = |id: &NodeId| self.peers[id].exchange.as_ref()?.on_net.as_ref()?.opened_at;
        peers.extract_if(.., |id| (since.is_some() && opened_at(id) > since) || has_yet_to_ask(id)).collect()
    }

    /// Whether a broadcast of many cards to these listeners is to wait.
    pub(super) fn awaits_stragglers(&self, Sending { net, .. }: &mut Sending, listeners: &[NodeId]) -> bool {
        let has_asked = |id| self.peers[&id].exchange.as_ref().is_some_and(|it| it.resync.is_peer_filled().is_some());
        let straggles = |id| {
            net.access
                .misses(id)
                .is_some_and(|misses| misses > MISSES_MAX || !(listeners.contains(&id) && has_asked(id)))
        };
        let since = net.stragglers_awaited_since.unwrap_or(self.now);
        let waits = self.now - since < AWAITED_FOR
            && (net.joining_since.is_some() || net.children(self.replica).any(straggles));
        net.stragglers_awaited_since = waits.then_some(since);
        waits
    }
}
