//! A device on a net that has no way to a post says so in its frames, and takes any repeater that then calls it as one more upstream.
//! It gives the repeater up as soon as its head or the standby leads to a post again. In an incident with no repeater it says nothing.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Role};

use super::Routing;
use crate::period::Timer;

/// A head that has lost its uplink has found any spare one by then.
const CUT_OFF_AFTER: Time = 5 * SECOND;
/// A whole net that starts together has opened its sessions by then.
const CUT_OFF_AFTER_START: Timer = Timer::new(15 * SECOND, 8);

impl Routing<'_> {
    /// The one in whose rounds this device takes turns.
    pub(super) fn repeater_on_net(&self) -> Option<NodeId> {
        let repeater = self.peers.nets.as_ref()?.get(Role::Child)?.access.repeater()?;
        self.incident.tree.repeaters().contains(repeater.0).then_some(repeater)
    }

    /// It is taken as soon as there is a session, as to wait for its advert would cost a turn of a pass that may be short.
    pub(super) fn way_through_repeater(&self) -> Option<NodeId> {
        self.repeater_on_net().filter(|id| self.peers.get(id).is_some_and(|peer| peer.is_alive))
    }

    /// At every tick.
    pub(super) fn review_repeaters(&mut self) {
        let (tree, now) = (&self.incident.tree, self.now);
        if tree.is_repeater(self.me) {
            let is_alone = self.present_root() == self.me;
            return self.peers.net_mut(Role::Head).into_iter().for_each(|net| net.access.set_cut_off(now, is_alone));
        }
        let Some(net) = self.peers.nets.as_ref().filter(|_| self.is_device).and_then(|nets| nets.get(Role::Child))
        else {
            return;
        };
        let is_linked = self.peers.values().any(|peer| peer.is_alive);
        let confirmed_at = self.peers.keys().filter_map(|&id| Some(self.endpoint.session(id)?.confirmed_at())).max();
        let mut usual = self.peers.iter().filter(|&(&id, peer)| peer.is_alive && !tree.is_repeater(id));
        let is_lacking = !tree.repeaters().is_empty()
            && now - self.started_at >= CUT_OFF_AFTER_START.at(self.replica.path_period)
            && !usual.any(|(_, peer)| peer.leads_to_post(tree));
        // To lose a link has taken long enough.
        let wait = if net.is_served(now) { CUT_OFF_AFTER } else { 0 };
        let since = is_lacking.then(|| net.cut_off_since.unwrap_or(now));
        let (had, is_cut_off) = (self.repeater_on_net(), since.is_some_and(|since| now - since >= wait));
        let is_cut_off = is_cut_off || (is_lacking && had.is_some());
        if let Some(net) = self.peers.net_mut(Role::Child) {
            net.cut_off_since = since;
            net.access.set_linked(now, is_linked, confirmed_at);
            net.access.set_cut_off(now, is_cut_off);
        }
        if self.repeater_on_net() != had {
            self.choose_neighbours();
        }
    }
}
