//! A child on a net has one radio, and is not told where its knob stands. So it seeks no one. It dials the head of the net that it
//! hears, and that head's standby.

use echelon_incident::{NodeId, Role};

use super::Routing;
use crate::peer::{Class, Key, share_net};

impl Routing<'_> {
    pub(super) fn is_child_on_net(&self) -> bool {
        self.incident.settings.allows_radio(self.incident.tree.tier(self.me), Role::Child)
    }

    /// The units that this child's radio reaches.
    pub(super) fn units_on_net(&self) -> impl Iterator<Item = NodeId> + use<> {
        let head = self.peers.nets.as_ref().and_then(|nets| nets.get(Role::Child)).map(|net| net.access.net());
        let standby = head.and_then(|head| self.incident.tree.ring_next(head));
        head.into_iter().chain(standby.filter(|_| self.incident.settings.neighbours)).chain(self.repeater_on_net())
    }

    /// For a child whose radio has come to another net. A head that was its standby waits for a letter there, so it is given one.
    pub fn join_net(&mut self) {
        self.choose_neighbours();
        let head = self.units_on_net().next().filter(|_| self.is_device);
        if let Some(exchange) = head.and_then(|head| self.peers.exchange_mut(head)).filter(|with| with.ours.0 > 0) {
            exchange.ours.0 += 1;
            exchange.outbox.mark(Class::Roster, Key::Advert);
        }
    }

    /// Whether it is the head of this child's net, and only its standby calls there now, or it is on a net that the radio has left.
    pub(super) fn has_gone_from_net(&self, id: NodeId) -> bool {
        let net = self.peers.nets.as_ref().and_then(|nets| nets.get(Role::Child));
        let tree = &self.incident.tree;
        let is_left = || {
            tree.tier(id) < tree.tier(self.me)
                && share_net(self.incident, self.me, id)
                && self.units_on_net().all(|it| it != id)
        };
        net.is_some_and(|net| {
            if net.access.net() == id { net.access.is_head_gone() } else { id != net.access.caller() && is_left() }
        })
    }

    pub(super) fn is_head_returning(&self) -> bool {
        self.peers.nets.iter().filter_map(|nets| nets.get(Role::Child)).any(|net| net.is_head_returning(self.now))
    }

    /// Whether this device has just opened a session with its head. Waiting for the head's advert before attaching would cost a turn.
    pub(super) fn is_returning_to(&self, head: NodeId) -> bool {
        let peer = &self.peers[&head];
        self.is_device && self.is_child_on_net() && peer.is_alive && peer.advert().is_none()
    }

    pub(super) fn is_only_crowded(&self, id: NodeId) -> bool {
        self.peers.nets.iter().flat_map(|nets| &nets.all).any(|net| net.is_only_crowded_for(self.now, id))
    }

    /// Tells each radio which net the tree puts it on.
    pub(super) fn review_nets(&mut self) {
        for net in self.peers.nets.iter_mut().flat_map(|nets| &mut nets.all) {
            let home = match net.role {
                Role::Child => self.replica.parent(),
                role => self.incident.settings.net_of(&self.incident.tree, self.me, role),
            };
            net.access.set_home(home.unwrap_or(self.me));
        }
    }
}
