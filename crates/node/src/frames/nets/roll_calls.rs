//! A caller's part in its net's roll call: whom it awaits, and what goes in a round that asks them.
//!
//! Such a round holds only the order, the question, short answers, and whole turns for hellos and maydays. The order goes from each
//! station's own outbox, as a frame of its session. So whatever the roll call leaves undone, the sessions do afterwards.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{CommandId, Entry, Receipts, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::ANSWER_OVERHEAD_BYTES;
use echelon_turns::{Letter, Reply, Seat};

use super::Sending;
use super::bulletin::Bulletin;
use super::letters::Takes;
use crate::frames::Framing;
use crate::peer::schedule::turn::{Carries, Turn};
use crate::peer::{Awaited, Class, Exchange, Key, Net, Order, Round};

/// The share of stations that may miss a fresh order, and one that goes again.
const FIRST_RISK: f64 = 0.007;
const LATER_RISK: f64 = 0.05;
/// The measured loss is pulled halfway to this, as its noise would otherwise often cost a copy, or add one.
const USUAL_LOSS: f64 = 0.33;
/// The copies of an order that is for one station, likewise.
const FIRST_COPIES: usize = 4;
const LATER_COPIES: usize = 3;
/// The stations that get theirs by letter in one round.
const LETTERS_MAX: usize = 3;
/// Enough for a crew's welcomes, without their copies.
const WELCOME_FRAMES: usize = 4;
/// More orders than this for one station are a backlog, which is too long for a roll call.
const ORDERS_MAX: usize = 4;
/// The frames that a round's orders may fill, without their copies.
const ORDERS_FRAMES_MAX: usize = 5;
/// Longer than a child can have been without a way up, if its head has just died.
const RECENT_FOR: Time = 90 * SECOND;
/// What a crew usually says.
const CREW_SAYS_BYTES: usize = 6;

impl Exchange {
    /// What it must be sent before it can show this order, and the order itself.
    fn leading_to(&self, id: CommandId) -> impl Iterator<Item = Key> {
        self.outbox.queued(Class::Orders).filter(move |key| match *key {
            Key::Command(other, _) => other.issuer() == id.issuer() && other <= id,
            Key::Gap(stream) => stream.issuer == id.issuer(),
            // The pieces of a long order.
            _ => true,
        })
    }

    fn is_behind_with(&self, id: CommandId) -> bool {
        self.leading_to(id).nth(ORDERS_MAX).is_some()
    }
}

impl Framing<'_> {
    /// Returns whether this burst begins a round of the roll call.
    pub(super) fn call_roll(&mut self, sending: &mut Sending) -> bool {
        self.take_up_fresh_orders(sending);
        let awaited = self.awaited(sending.net);
        let Net { roll_call, access, .. } = sending.net;
        let Some(mut round) = roll_call.plan(self.now, access.callers(), &awaited) else { return false };
        for (&id, numbers) in round.stations.iter().filter(|&(&id, _)| roll_call.is_unasked(id)) {
            numbers.iter().next_back().into_iter().for_each(|last| self.offer(id, round.question.stream.command(last)));
        }

        let mut listeners = Vec::from_iter(sending.peers.iter().copied().filter(|&id| self.can_ask(sending, id)));
        listeners.sort_unstable();
        let seat = |&id: &NodeId| {
            let answering = sending.net.roll_call.answering(id);
            let usual = ANSWER_OVERHEAD_BYTES + if self.incident.tree.is_unit(id) { CREW_SAYS_BYTES } else { 0 };
            let can_answer = listeners.contains(&id) && !answering.is_unreadable;
            (id, if can_answer { Seat::Answer(answering.bytes.unwrap_or(0).max(usual)) } else { Seat::Whole })
        };
        let mut seats = Vec::from_iter(round.stations.keys().map(seat));
        let before = sending.grant.load.air_bytes();
        self.add_orders(sending, &round, &listeners);
        // The other nets on the channel have the order before anyone is asked for a receipt.
        if round.is_first && sending.net.access.shares_channel() && sending.grant.load.air_bytes() > before {
            seats.clear();
        }
        sending.grant.load.make_room(WELCOME_FRAMES);
        self.add_handshakes(sending);

        let (question, bytes) = self.endpoint.ask(self.now, &round.question.to_bytes());
        let (seated, took) = sending.net.access.call_roll(&sending.grant, bytes, seats);
        round.stations.retain(|id, _| seated.contains(id));
        sending.net.roll_call.note_round(self.now, round, question, took);
        true
    }

    /// A head that has just started has yet to open its sessions. So its standby, which has its own, calls the roll of a fresh evacuation.
    pub(super) fn cover_for_head(&self, net: &mut Net) {
        let is_fresh = |order: Order| order.is_evacuation && net.roll_call.cuts_in(order);
        let is_waiting = |id: &NodeId| {
            let with = self.peers[id].exchange.as_ref().filter(|_| *id != net.access.net());
            with.is_some_and(|with| with.fresh_orders(self.replica, self.now).any(is_fresh))
        };
        let children = Vec::from_iter(self.peers_on(net, None).into_iter().filter(is_waiting));
        if !children.is_empty() {
            net.access.cover(children.into_iter());
        }
    }

    fn take_up_fresh_orders(&self, Sending { net, peers, .. }: &mut Sending) {
        for &id in peers.iter() {
            let with = self.peers[&id].exchange.as_deref().filter(|_| !self.is_held_in_reserve(net, id));
            let orders = with.into_iter().flat_map(|with| with.orders_to_call(self.replica, net, self.now));
            Vec::from_iter(orders).into_iter().for_each(|order| net.roll_call.take_up(self.now, order));
        }
    }

    /// The net's children, and any other station that sends up through this caller.
    fn awaited(&mut self, net: &Net) -> Vec<Awaited> {
        let (replica, tree) = (self.replica, &self.incident.tree);
        let evacuation = |(id, _)| Order { id, is_cancellation: false, is_evacuation: true };
        let mut orders =
            Vec::from_iter(replica.standing_evacuations().map(evacuation).chain(net.roll_call.others(self.now)));
        orders.sort_unstable();
        let is_below =
            |id: &NodeId| tree.tier(*id) > tree.tier(self.me) || self.peers.get(id).is_some_and(|it| it.is_attached());
        let mut all = Vec::new();
        for station in Vec::from_iter(net.access.present().filter(is_below)) {
            let awaited = |&order: &Order| {
                let unconfirmed = self.unconfirmed(net, station, order, replica.commands().get(&order.id)?);
                (unconfirmed > 0).then_some(Awaited { order, station, unconfirmed })
            };
            let mut own = Vec::from_iter(orders.iter().filter_map(awaited));
            if let Some(with) = self.peers.exchange_mut(station) {
                with.leave_backlog_out(&mut own);
            }
            all.extend(own);
        }
        all
    }

    /// How many on a station's side have yet to confirm an order. Those that seem absent count only if all do, as after a start.
    fn unconfirmed(&self, net: &Net, station: NodeId, order: Order, entry: &Entry) -> u64 {
        let (replica, id) = (self.replica, order.id);
        let rungs: &[u8] =
            if order.is_cancellation { &[Receipts::ENDED] } else { &[Receipts::APPLIED, Receipts::OUTSIDE] };
        let has_confirmed = |device| rungs.iter().any(|&rung| replica.has_receipt(id, rung, NodeId(device)));
        let with = self.peers.get(&station).and_then(|peer| peer.exchange.as_deref());
        if !order.is_cancellation && entry.is_dead() {
            return 0;
        }
        if replica.tree().is_device(station) {
            let named = with.filter(|it| it.advert().is_some()).and_then(|it| it.interest.tops().first().copied());
            return u64::from(
                !has_confirmed(station.0) && replica.binds_in(id, entry, station, named.unwrap_or(net.access.net())),
            );
        }
        let side = with.map(|it| it.interest.members().clone()).filter(|side| !side.is_empty());
        let side = side.unwrap_or_else(|| replica.members(station));
        // The order has come from there, and no one here is waiting for its receipts.
        let is_its_own = replica.tree().contains(station, id.issuer())
            || with.is_some_and(|it| it.interest.has_over(replica.tree(), id.issuer()));
        if is_its_own || side.iter().all(has_confirmed) {
            return 0;
        }
        let targets = super::needs::targets_among(replica, entry, &side);
        let has_any_present = targets.iter().any(|device| replica.is_present(NodeId(device)));
        let counts = |&device: &u32| !has_confirmed(device) && (!has_any_present || replica.is_present(NodeId(device)));
        targets.iter().filter(counts).count() as u64
    }

    /// A child's comparison is several turns off when its session opens. So it is sent the last order that it is awaited for, if
    /// that is recent. It says in its answer what else it lacks.
    fn offer(&mut self, child: NodeId, id: CommandId) {
        let entry = self.replica.commands().get(&id).filter(|entry| entry.issued.time() > self.now - RECENT_FOR);
        let with = self.peers.exchange_mut(child).filter(|with| with.resync.is_peer_filled().is_none());
        let Some((entry, with)) = entry.zip(with) else { return };
        with.interest
            .fullest_part(self.replica, id, entry)
            .into_iter()
            .for_each(|part| with.queue_command(false, id, part));
    }

    /// For each of the round's stations, what waits in its outbox of the orders that it is asked about, and of those that they follow.
    fn add_orders(&mut self, sending: &mut Sending, round: &Round, listeners: &[NodeId]) {
        let mut wanted = BTreeMap::<Key, BTreeSet<NodeId>>::new();
        for (&id, numbers) in &round.stations {
            let with = self.peers.get(&id).and_then(|peer| peer.exchange.as_deref());
            let Some((with, last)) = with.zip(numbers.iter().next_back()) else { continue };
            let keys = with.leading_to(round.question.stream.command(last)).take(ORDERS_MAX + 1);
            keys.filter(|&key| with.outbox.is_waiting(Class::Orders, key))
                .for_each(|key| _ = wanted.entry(key).or_default().insert(id));
        }
        // Others who wait for the same order take it too.
        let audience = |(&key, stations): (&Key, &BTreeSet<NodeId>)| match key {
            Key::Gap(_) => (key, Vec::from_iter(listeners.iter().copied().filter(|id| stations.contains(id)))),
            _ => (key, self.audience(sending, listeners, Class::Orders, key)),
        };
        let shared = Vec::from_iter(wanted.iter().map(audience).filter(|(_, audience)| audience.len() > 1));
        self.add_shared_orders(sending, &shared, if round.is_first { FIRST_RISK } else { LATER_RISK });
        let is_left = |&id: &NodeId| {
            let outbox = self.peers[&id].exchange.as_ref().map(|with| &with.outbox);
            sending.peers.contains(&id)
                && wanted.keys().any(|&key| outbox.is_some_and(|it| it.is_waiting(Class::Orders, key)))
        };
        let left = BTreeSet::from_iter(wanted.values().flatten().copied().filter(is_left));
        let copies = if round.is_first { FIRST_COPIES } else { LATER_COPIES };
        // They would come between the copies that everyone else is waiting for.
        let is_first_for_many = round.is_first && !shared.is_empty();
        for id in left.into_iter().take(if is_first_for_many { 0 } else { LETTERS_MAX }) {
            sending.grant.load.make_room(1);
            self.try_letter(sending, id, Takes::Urgent, false, Some(copies));
        }
    }

    fn add_shared_orders(&mut self, sending: &mut Sending, shared: &[(Key, Vec<NodeId>)], risk: f64) {
        let (mut bulletin, room) = (Bulletin::default(), ORDERS_FRAMES_MAX * sending.grant.load.part_bytes());
        for run in shared.chunk_by(|one, other| one.1 == other.1) {
            let (keys, audience) = (Vec::from_iter(run.iter().map(|&(key, _)| (Class::Orders, key))), &run[0].1);
            let left = room.saturating_sub(bulletin.bytes());
            if left <= self.item_bytes(audience[0], keys[0].1) {
                break;
            }
            let compose = |&id: &NodeId| {
                let turn = Turn {
                    carries: Carries::Keys(keys.clone()),
                    is_bulk: true,
                    fill_bytes: Some(left),
                    ..Turn::default()
                };
                Some((id, self.compose(id, turn, sending.net.item_bytes())?))
            };
            bulletin.add(audience.iter().filter_map(compose).collect());
        }
        let Some((payload, frames)) = bulletin.finish() else { return };
        frames.iter().for_each(|&(id, ..)| sending.net.access.expect(id, Reply::InTime));
        let letter = Letter { to: None, bytes: self.endpoint.seal_broadcast(self.now, &payload, frames) };
        let loss = (sending.net.access.loss() + USUAL_LOSS) / 2.0;
        sending.grant.load.add_surely(letter, loss, risk * loss.powi(sending.grant.spoilt_frames as i32));
    }

    /// For a station's answer, once its acknowledgment has been taken. What is still on its way of these orders was lost.
    pub fn send_orders_again(&mut self, id: NodeId, last: CommandId) {
        let Some(with) = self.peers.exchange_mut(id).filter(|with| !with.is_behind_with(last)) else { return };
        Vec::from_iter(with.leading_to(last)).into_iter().for_each(|key| with.outbox.mark(Class::Orders, key));
    }
}

impl Exchange {
    /// A backlog crosses in other rounds, and can be read only when it is whole. So its first evacuation goes by itself, and the station
    /// is asked about no other until the rest has crossed.
    fn leave_backlog_out(&mut self, awaited: &mut Vec<Awaited>) {
        let behind = BTreeSet::from_iter(
            awaited.iter().map(|it| it.order.id).filter(|&id| self.is_behind_with(id)).map(CommandId::issuer),
        );
        let first = awaited
            .iter()
            .find(|it| it.order.is_evacuation && behind.contains(&it.order.id.issuer()))
            .map(|it| it.order.id);
        let Some(on_net) = &mut self.on_net else { return };
        on_net.head_of_backlog = on_net.head_of_backlog.or(first).filter(|_| !behind.is_empty());
        let head = on_net.head_of_backlog.filter(|&id| !self.is_behind_with(id));
        awaited.retain(|it| !behind.contains(&it.order.id.issuer()) || Some(it.order.id) == head);
    }
}
