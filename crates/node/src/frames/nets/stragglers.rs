//! A division's roster takes a net about a minute, in broadcasts of four seconds each. A station that is left out of one, or whose
//! acknowledgment is not heard, is sent the same cards again by itself. It needs several turns to join, and has only one or two
//! between broadcasts. So each waits a little for such *stragglers*, and rounds are short meanwhile.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use super::Sending;
use crate::frames::Framing;

/// A station that never catches up can thus halve the others' pace, and no more.
const AWAITED_FOR: Time = 5 * SECOND;
/// How long the first of a group waits for the rest.
const GROUP_AWAITED_FOR: Time = 9 * SECOND;
const GROUP_AWAITED_PERIODS: Time = 6;
const GROUP_AWAITED_MAX: Time = 15 * SECOND;
const MISSES_MAX: u8 = 1;

impl Framing<'_> {
    /// Takes out of a burst those who have just opened their sessions, while others are about to. One backlog then serves them all.
    pub(super) fn take_early_arrivals(&self, Sending { net, peers, .. }: &mut Sending) -> Vec<NodeId> {
        let tree = &self.incident.tree;
        let is_joining = |id| {
            tree.tier(id) > tree.tier(self.me) && self.endpoint.session(id).is_none_or(|session| session.is_in_doubt())
        };
        net.joining_since = net.access.stations().any(is_joining).then(|| net.joining_since.unwrap_or(self.now));
        let wait = (GROUP_AWAITED_PERIODS * net.access.period()).clamp(GROUP_AWAITED_FOR, GROUP_AWAITED_MAX);
        let Some(since) = net.joining_since.filter(|since| self.now - since < wait) else { return Vec::new() };
        let opened_at = |id: &NodeId| self.peers[id].exchange.as_ref()?.on_net.as_ref()?.opened_at;
        peers.extract_if(.., |id| opened_at(id) > Some(since)).collect()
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
        let waits = self.now - since < AWAITED_FOR && net.children(self.replica).any(straggles);
        net.stragglers_awaited_since = waits.then_some(since);
        waits
    }
}
