//! Hands the frames of a shared net to its scheduler, and the letters in them to the link layer.

use echelon_crdt::{MILLISECOND, SECOND, Time};
use echelon_incident::{Duplex, NodeId, Radio, Role};
use echelon_link::{Address, Frame, Incoming};
use echelon_turns::{Access, Heard, Letter};
use rand::Rng;

use super::Node;
use crate::Micros;
use crate::peer::{Net, Nets};
use crate::wire::Answer;

/// How often a station that has asked for nothing has a turn. A device's turn costs as much air as eight of its readings.
const ROUTINE_OF_DEVICES: Time = 3 * SECOND;
const ROUTINE_OF_CREWS: Time = 1_200 * MILLISECOND;
/// A child that has just come to a net gives its head this much longer to serve it, as many may have come at once.
const JOINING_FOR: Time = 10 * SECOND;

impl Node {
    /// Says that the node has a radio in this role, whether or not it is plugged in just now. One for which the incident has no use
    /// is ignored. The radio must key up as soon as the channel is clear, and not by chance.
    pub fn attach_radio(&mut self, role: Role) {
        let (tree, settings, me, now) = (&self.incident.tree, &self.incident.settings, self.me, self.now);
        let Some(told) = settings.net.as_ref().filter(|_| settings.allows_radio_on(tree, me, role)) else { return };
        let nets = self.peers.nets.get_or_insert_with(|| {
            let radio = self.endpoint.add_radio(Radio { kbps: told.kbps, mtu: told.mtu, duplex: Duplex::Full });
            Box::new(Nets { radio, all: Vec::new(), hearing: role, is_stirred: true })
        });
        let routine = if tree.is_crew(me) || tree.is_repeater(me) { ROUTINE_OF_DEVICES } else { ROUTINE_OF_CREWS };
        let home = if role == Role::Child { self.replica.parent() } else { settings.net_of(tree, me, role) };
        let mut access = Access::new(told, me, role, home.unwrap_or(me), routine, self.random.random(), now);
        let [high, low, ..] = self.incident.fingerprint();
        access.set_mark(u16::from_be_bytes([high, low]));
        access.set_initial(self.endpoint.initial());
        access.set_repeater_ids(tree.repeater_ids());
        if tree.is_device(me) {
            access.join_crew_mates();
        }
        self.endpoint.set_period(nets.radio, access.period());
        nets.all.retain(|net| net.role != role);
        nets.all.reserve_exact(1);
        let mut net = Net::new(role, access, now + JOINING_FOR);
        if tree.is_repeater(me) {
            net.roll_call.set_on_repeater();
        }
        nets.all.push(net);
        nets.all
            .last_mut()
            .filter(|_| role == Role::Head)
            .into_iter()
            .for_each(|net| net.invite_children(&self.replica));
    }

    /// Says whether the modem in this role keys up for each frame, as one that holds only one frame does.
    pub fn set_key_ups(&mut self, role: Role, for_each_frame: bool) {
        if let Some(net) = self.peers.nets.as_mut().and_then(|nets| nets.get_mut(role)) {
            net.access.set_key_ups(for_each_frame);
        }
    }

    /// For whatever the radio in this role has heard.
    pub fn handle_frame(&mut self, now: Micros, role: Role, bytes: &[u8]) {
        self.advance(now);
        let (tree, now) = (&self.incident.tree, self.now);
        let Some(nets) = &mut self.peers.nets else { return };
        nets.hearing = role;
        let radio = nets.radio;
        let Some(net) = nets.get_mut(role) else { return };
        let (before, repeater) = (net.access.net(), net.access.repeater());
        let may_serve = |head| tree.is_unit(head) && tree.tier(head) == tree.tier(before);
        let is_replaced = |unit, initial| tree.is_unit(unit) && self.endpoint.is_replaced(unit, initial);
        let Some(Heard { from, letters, is_from_child, has_restarted }) =
            net.access.hear(now, bytes, may_serve, is_replaced)
        else {
            self.counters.net_frames_foreign += 1;
            return;
        };
        if net.access.net() != before {
            net.served_at = now + JOINING_FOR;
            self.router().join_net();
        } else if net.access.repeater() != repeater {
            self.router().choose_neighbours();
        }
        if has_restarted {
            self.framer().seek_new_session(from);
        }
        for Letter { to, bytes } in letters {
            if is_from_child && role == Role::Child {
                self.receive_from_mate(from, Letter { to, bytes });
                continue;
            }
            if to.is_none() && is_from_child {
                self.receive_answer(role, from, &bytes);
                continue;
            }
            let mut incoming = match to {
                Some(_) => self.endpoint.receive_letter(now, Address::on_net(radio, from), &bytes),
                None => self.endpoint.receive_broadcast(now, from, &bytes),
            };
            if let (None, Incoming::Frame { frame, .. }) = (to, &mut incoming) {
                frame.payload = self.framer().share_of_broadcast(&frame.payload);
                let began_at = self.peers.net_mut(role).and_then(|net| net.access.began_at(from, &bytes));
                began_at.into_iter().for_each(|at| frame.note_begun(at));
            }
            let peer =
                if let Incoming::Frame { peer, .. } | Incoming::Opened(peer) = incoming { Some(peer) } else { None };
            if matches!(incoming, Incoming::Answer(_) | Incoming::Frame { opened: true, .. }) {
                self.peers.net_mut(role).into_iter().for_each(|net| net.roll_call.begin_afresh(from));
            }
            self.take_incoming(incoming);
            peer.into_iter().for_each(|peer| self.framer().note_letter(role, peer));
            self.pass_on_changes();
        }
        if role == Role::Head {
            self.peers.note_station(now, from, self.me, &self.replica);
        }
    }

    /// For what a station may have said in this node's roll call.
    fn receive_answer(&mut self, role: Role, station: NodeId, bytes: &[u8]) {
        let (now, Some(net)) = (self.now, self.peers.net_mut(role)) else { return };
        let open = |question: &_| self.endpoint.open_answer(now, station, question, bytes);
        let Some((round, frame)) = net.roll_call.hear(station, bytes.len(), open) else { return };
        let (question, awaited) = (round.question.clone(), round.stations[&station].clone());
        let Some(answer) = Answer::parse(&frame.payload, &question, station) else {
            self.counters.items_malformed += 1;
            return self.endpoint.session_mut(station).into_iter().for_each(|session| session.disown(frame.number));
        };
        if answer.is_calling {
            net.roll_call.await_more(station);
        }
        let items = answer.items(&question).flat_map(|item| postcard::to_stdvec(&item).expect("an item serialises"));
        self.receive_frame(station, Frame { payload: items.collect(), ..frame });
        // The question may name orders that are for other stations.
        let lacks = answer.lacks.minus(&question.numbers.minus(&awaited));
        if !lacks.is_empty() {
            self.replicator().receive_missing(station, question.stream, &lacks);
        }
        awaited
            .iter()
            .next_back()
            .into_iter()
            .for_each(|last| self.framer().send_orders_again(station, question.stream.command(last)));
        self.pass_on_changes();
    }
}
