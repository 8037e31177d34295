//! Fills the air that a net's scheduler grants. As on a private link, nothing is queued: each letter is made from the present state.
//!
//! Turns also say what was lost. A caller acknowledges a station's letters no later than the call that gives it its next turn, and
//! a station acknowledges the caller's in every turn. Whatever is unacknowledged by then goes again.

mod answers;
mod broadcasts;
mod bulletin;
mod bursts;
mod letters;
mod needs;
mod newcomers;
mod roll_calls;
mod transfers;
mod turns;

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Role};
use echelon_link::{Address, Transmit};
use echelon_turns::{Grant, Need, Reply, Slot};

use super::Framing;
use crate::Output;
use crate::peer::{Class, DEAD_AFTER, Key, Net, Part, Peer, share_net};
use crate::sync::FRESH_FOR;
use crate::wire::Remark;

/// How often a head looks for children that have dropped out of its rounds.
const SEEKING_PERIOD: Time = 2 * SECOND;
/// A standby spends no more of its turns on a child that has not answered for this long.
const GONE_AFTER: Time = 15 * SECOND;

/// One transmission that is being filled.
struct Sending<'a> {
    net: &'a mut Net,
    grant: Grant,
    /// The neighbours that it can reach, those that have gone longest without a letter first.
    peers: Vec<NodeId>,
    /// Those that have a letter in two of its frames.
    told_twice: Vec<NodeId>,
    /// Those that have a hello in it.
    dialled: Vec<NodeId>,
    /// The bytes of its letters that held nothing but readings and the like.
    routine_bytes: usize,
    /// Whether it takes summaries and callers' positions.
    has_news: bool,
    /// This node's other radios.
    others: [&'a [Net]; 2],
}

impl Framing<'_> {
    pub(super) fn is_on_net(&self, id: NodeId) -> bool {
        share_net(self.incident, self.me, id)
    }

    /// Keeps a packet that belongs to no session for the next turn. Gives it back if it is for a private link.
    pub(super) fn answer_on_net(&mut self, packet: Transmit) -> Option<Transmit> {
        let station = packet.heard_at.and_then(Address::station);
        if station.is_none() && (packet.heard_at.is_some() || !self.is_on_net(packet.peer)) {
            return Some(packet);
        }
        let nets = self.peers.nets.as_mut()?;
        nets.is_stirred = true;
        let role = if station.is_some() { nets.hearing } else { Role::Head };
        nets.get_mut(role)?.answer(station.unwrap_or(packet.peer), packet.bytes);
        None
    }

    /// After each letter that is proved to be a neighbour's.
    pub fn note_letter(&mut self, role: Role, id: NodeId) {
        let is_crowded = self.peers.nets.iter().filter_map(|nets| nets.get(role)).any(|net| net.access.is_crowded());
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        exchange.on_net.get_or_insert_default().note_letter(self.now, role, is_crowded, exchange.period.time());
        exchange.telemetry.is_on_crowded_net = is_crowded;
        let Some(net) = self.peers.nets.as_mut().and_then(|nets| nets.get_mut(role)) else { return };
        if id == net.access.net() {
            net.served_at = self.now;
        }
        if net.access.has_answered(id) {
            // A turn that brings no proof of presence is not followed by a rest.
            if self.endpoint.session(id).is_some_and(|it| self.now - it.confirmed_at() > 3 * net.access.period()) {
                net.access.expect(id, Reply::InTime);
            }
            self.give_up(id);
        }
    }

    /// Sends whatever the nets' schedulers have air for now.
    pub fn poll_nets(&mut self) {
        let now = self.now;
        let is_due = |nets: &mut Box<crate::peer::Nets>| nets.is_stirred || nets.due().is_some_and(|due| due <= now);
        let Some(mut nets) = self.peers.nets.take_if(is_due) else { return };
        nets.is_stirred = false;
        // A radio that has just been revoked could read the rest of a long broadcast.
        nets.all.iter_mut().filter(|_| !self.endpoint.has_net_key()).for_each(|net| net.access.drop_sequel());
        for place in 0..nets.all.len() {
            let (before, [net, after @ ..]) = nets.all.split_at_mut(place) else { unreachable!("it is one of them") };
            self.review_net(net);
            let repeats = net.access.carry(now);
            self.put_on_air(net.role, repeats);
            if let Some(grant) = net.access.grant(now) {
                let peers = self.peers_on(net, Some(grant.caller));
                self.fill_grant(Sending {
                    net,
                    grant,
                    peers,
                    told_twice: Vec::new(),
                    dialled: Vec::new(),
                    routine_bytes: 0,
                    has_news: false,
                    others: [before, after],
                });
                self.review_net(net);
            }
        }
        self.endpoint.set_period(nets.radio, nets.all.iter().map(|net| net.access.period()).max().unwrap_or(0));
        self.peers.nets = Some(nets);
    }

    pub(super) fn put_on_air(&mut self, role: Role, frames: Vec<Vec<u8>>) {
        self.counters.frames_sent += frames.len() as u64;
        self.outputs.extend(frames.into_iter().map(|bytes| Output::Frame { role, bytes }));
    }

    fn review_net(&mut self, net: &mut Net) {
        self.review_transfers(net);
        if net.role == Role::Standby {
            let has_order = |id: NodeId| self.peers[&id].exchange.as_ref()?.fresh_orders(self.replica, self.now).next();
            net.access
                .set_order_in_reserve(self.now, self.peers_on(net, None).into_iter().any(|id| has_order(id).is_some()));
        }
        if net.access.may_cover(self.now) && !net.stands_in {
            self.cover_for_head(net);
        }
        if net.role == Role::Head && self.now >= net.seeks_at {
            net.seeks_at = self.now + SEEKING_PERIOD;
            net.children(self.replica).for_each(|child| net.access.seek(child));
        }
        let stood_in = std::mem::replace(&mut net.stands_in, net.access.stands_in(self.now));
        if net.stands_in && !stood_in {
            net.invite_children(self.replica);
            let is_child = |&id: &NodeId| id != net.access.net();
            let children: Vec<NodeId> = self.peers_on(net, None).into_iter().filter(is_child).collect();
            for child in children {
                net.access.invite(child);
                self.drop_leftovers(child);
            }
        }
        if net.role == Role::Child {
            net.access.set_lost(self.needs_standby(net));
        }
        let head = net.access.net();
        let lacks_acknowledgment = !net.access.is_crowded() && self.lacks_acknowledgment(net, head);
        let wakes = net.role == Role::Child
            && net.access.is_resting()
            && self.peers.contains_key(&head)
            && self.has_fresh(head, Class::Readings);
        let need = self.need_of_net(net, true).max(if lacks_acknowledgment || wakes { Need::Soon } else { Need::None });
        net.access.set_need(need);
    }

    /// The standby has the same channel as the head. If the trouble is only that this is crowded, turning to it would double the load.
    fn needs_standby(&self, net: &Net) -> bool {
        let (tree, head) = (&self.incident.tree, net.access.net());
        let is_only_crowded = net.is_only_crowded_for(self.now, head);
        let root = |id| Some(tree.rank(self.peers.get(&id)?.exchange.as_ref()?.root()?));
        let is_better = |id| self.replica.parent() == Some(id) || root(head).is_some_and(|it| root(id) < Some(it));
        let is_chosen =
            |id| self.peers.get(&id).is_some_and(|peer| peer.is_upstream) && (!is_only_crowded || is_better(id));
        !net.is_head_returning(self.now) && (!net.is_served(self.now) || tree.ring_next(head).is_some_and(is_chosen))
    }

    /// The radio that reaches a neighbour, if any does.
    fn role_towards(&self, id: NodeId, peer: &Peer) -> Option<Role> {
        let tree = &self.incident.tree;
        match peer.is_dialled && self.is_on_net(id) {
            true if tree.tier(id) < tree.tier(self.me) => Some(Role::Child),
            true => Some(Role::Head),
            false => peer.exchange.as_ref()?.on_net.as_ref()?.heard_on,
        }
    }

    fn peers_on(&self, net: &Net, caller: Option<NodeId>) -> Vec<NodeId> {
        let head = net.access.net();
        let standby = (net.role == Role::Child && self.incident.settings.neighbours)
            .then(|| self.incident.tree.ring_next(head))
            .flatten();
        let is_there = |id: NodeId| match net.role {
            // No one else reads what is said in a repeater's rounds, and it reads nothing else.
            Role::Child if [Some(id), caller].into_iter().flatten().any(|it| net.access.is_repeater(it)) => {
                net.access.repeater() == Some(id) && caller.is_none_or(|caller| caller == id)
            }
            // A head that is there has rounds of its own.
            Role::Child
                if id == head && (net.access.is_head_silent() || caller.is_some_and(|caller| caller != head)) =>
            {
                false
            }
            // A mate carries only what the caller says.
            Role::Child if net.access.is_astray() && id != head => id == net.access.caller(),
            Role::Child if Some(id) == standby && caller != standby && self.peers[&id].is_upstream => {
                net.access.is_lost() || net.access.is_head_silent()
            }
            Role::Child => [Some(head), standby, caller].contains(&Some(id)),
            Role::Head => net.access.misses(id).is_some(),
            Role::Standby => {
                id == head
                    || net.access.misses(id).is_some()
                    || caller.is_none() && net.stands_in
                    || self.endpoint.session(id).is_some_and(|session| session.overdue(self.now) < GONE_AFTER)
            }
        };
        let letter_at = |peer: &Peer| Some(peer.exchange.as_ref()?.on_net.as_ref()?.letter_at);
        let ours =
            self.peers.iter().filter(|&(&id, peer)| is_there(id) && self.role_towards(id, peer) == Some(net.role));
        let mut peers: Vec<_> = ours.map(|(&id, peer)| (Some(id) != caller, letter_at(peer), id)).collect();
        peers.sort_unstable();
        peers.into_iter().map(|(.., id)| id).collect()
    }

    /// Takes all that a neighbour has not acknowledged for lost.
    fn give_up(&mut self, id: NodeId) {
        self.endpoint.session_mut(id).into_iter().for_each(|session| session.give_up());
        self.settle_frames(id);
    }

    /// A link that neither end uses gets so little air that its queue would only grow, and hold up an order when it is needed.
    fn drop_leftovers(&mut self, id: NodeId) {
        self.drop_lapsed_offers(id);
        let unused = self.peers.get_mut(&id).filter(|peer| !(peer.is_upstream || peer.is_attached()));
        let Some(exchange) = unused.and_then(|peer| peer.exchange.as_deref_mut()) else { return };
        let since = exchange.spare_until.map(|_| self.now - FRESH_FOR.at(exchange.period));
        let is_left_over = |key: &Key| match *key {
            Key::Command(id, Part::Body | Part::Header) => {
                self.replica.commands().get(&id).is_some_and(|entry| Some(entry.issued.time()) < since)
            }
            Key::Remark(serial) => matches!(exchange.outbox.remark(self.now, serial), Some(Remark::Probe { .. })),
            _ => false,
        };
        let waiting = [Class::Orders, Class::Roster].into_iter().flat_map(|class| exchange.outbox.waiting(class));
        Vec::from_iter(waiting.filter(is_left_over)).into_iter().for_each(|key| exchange.outbox.forget(key));
        if exchange.has_fresh(Class::Readings, false) {
            exchange.telemetry.clear();
        }
    }

    /// Whether a station would take its link for dead if it waited for a routine turn, and that went wrong too.
    fn lacks_acknowledgment(&self, net: &Net, caller: NodeId) -> bool {
        let link = self.peers.get(&caller).filter(|peer| peer.is_upstream).zip(self.endpoint.session(caller));
        link.is_some_and(|(peer, session)| {
            let unconfirmed = self.now - session.confirmed_at() - net.access.rested(caller, session.confirmed_at());
            unconfirmed > DEAD_AFTER.at(peer.period()) * 3 / 5
        })
    }

    fn fill_grant(&mut self, mut sending: Sending) {
        // While the head is silent, what was offered to the standby is the only copy.
        if !sending.net.stands_in
            && (sending.net.role != Role::Child || sending.grant.caller == sending.net.access.net())
        {
            // A head's children are on their way to it.
            let is_coming = |id: NodeId| {
                sending.net.role == Role::Head && self.incident.tree.tier(id) > self.incident.tree.tier(self.me)
            };
            let others = Vec::from_iter(sending.peers.iter().copied().filter(|&id| !is_coming(id)));
            others.into_iter().for_each(|id| self.drop_leftovers(id));
        }
        let slot = sending.grant.slot;
        self.add_answer(&mut sending);
        if slot == Slot::Alarm {
            self.add_alarm(&mut sending);
        }
        let has_rest = slot == Slot::Turn && self.fill_turn(&mut sending);
        if matches!(slot, Slot::Burst | Slot::Sequel) {
            self.fill_burst(&mut sending);
        } else {
            let bytes = self.backlog_bytes(&sending);
            sending.net.access.set_backlog(bytes);
            let is_idle = self.is_idle(&sending, bytes);
            sending.net.access.set_idle(is_idle);
        }
        let Sending { net, grant, peers, .. } = sending;
        let lacks_acknowledgment = slot == Slot::Turn && self.lacks_acknowledgment(net, grant.caller);
        // A slot brings no acknowledgment, so a mayday that has gone may still need a turn.
        let need =
            self.need_of_net(net, slot == Slot::Answer).max(if lacks_acknowledgment { Need::Soon } else { Need::None });
        net.access.set_need(need);
        let frames = net.access.send(self.now, grant, has_rest);
        self.put_on_air(net.role, frames);
        for id in peers {
            let due = self.endpoint.session(id).and_then(|session| session.fate_due());
            self.peers.get_mut(&id).zip(due).into_iter().for_each(|(peer, due)| peer.wake_at = peer.wake_at.min(due));
        }
    }
}
