//! What goes in a caller's burst.

use echelon_crdt::{MILLISECOND, Receipts, SECOND, Time};
use echelon_incident::{NodeId, Role};
use echelon_turns::Slot;

use super::Sending;
use super::broadcasts::Scope;
use super::letters::{AWAITED_MAX, Takes};
use crate::frames::Framing;
use crate::peer::{Class, Exchange, Key};

/// The copies of a fresh order that is for one station, in its first burst and in later ones.
const FIRST_COPIES: usize = 4;
const LATER_COPIES: usize = 2;
/// A station that misses the net key misses the broadcast behind it too.
const KEY_COPIES: usize = 3;
/// Longer than a child can have been without a way up, if its head has just died.
const RECENT_FOR: Time = 90 * SECOND;
/// How long after an order its stations are asked for receipts in every round, in the net's periods.
const ROLL_CALL_PERIODS: Time = 3;
const ROLL_CALL_MIN: Time = 4 * SECOND;
/// How long roll calls may keep all else off the bursts, and one period more. They earn that again in twice the time.
const HASTE_MAX: Time = 2_500 * MILLISECOND;
/// The frames for letters, beside a broadcast.
const LETTER_FRAMES: usize = 6;
const BACKLOG_FRAMES: usize = 3;
/// News of who is present rides on acknowledgments until they take this much of the air.
const ACKNOWLEDGMENTS_BYTES: usize = 500;

impl Framing<'_> {
    pub(super) fn fill_burst(&mut self, sending: &mut Sending) {
        let may_fill = sending.grant.slot == Slot::Burst && sending.grant.load.frames_left() > 0;
        let mut is_fresh = false;
        if may_fill {
            self.review_stations(sending);
            sending.grant.is_tight |= sending.net.access.openings().next().is_some();
            self.give_up_on_stations(sending);
            is_fresh = self.note_fresh_orders(sending);
            self.try_mates_of_newcomers(sending.net);
            self.add_net_keys(sending);
            let waiting = if is_fresh { Vec::new() } else { self.take_early_arrivals(sending) };
            // They will want the news too.
            if !waiting.is_empty() {
                sending.net.news_at = sending.net.news_at.max(self.now + 1);
            }
            if self.is_in_haste(sending, is_fresh) || is_fresh {
                self.add_orders(sending, is_fresh);
            } else if self.owes_evacuation(&sending.peers) {
                // In a longer broadcast it could be read only with all the rest, and letters would come between its copies.
                let before = sending.grant.load.air_bytes();
                self.add_broadcast(sending, Scope::Evacuations);
                sending.grant.is_tight |= sending.grant.load.air_bytes() > before;
            }
            if !(is_fresh && sending.net.is_lean) {
                self.add_handshakes(sending);
            }
            if !sending.net.is_lean {
                let is_tight = sending.grant.is_tight;
                if !(is_tight || is_fresh) {
                    self.add_due_broadcast(sending);
                }
                sending.grant.load.make_room(if is_tight {
                    1
                } else {
                    LETTER_FRAMES.div_ceil(sending.net.access.callers()).max(LETTER_FRAMES / 2)
                });
                // Or each station would be sent the next of a flood by letter.
                self.align_maydays(&self.listeners(sending), 1);
                let peers = sending.peers.clone();
                while peers.iter().filter(|&&id| self.add_due_letter(sending, id)).count() > 0 {}
            }
            if !is_fresh && (sending.net.is_lean || sending.grant.is_tight) {
                self.add_backlogs_of_orders(sending);
            }
            sending.peers.extend(waiting);
        }
        let Some(called) = sending.net.access.plan(self.now, &mut sending.grant) else { return };
        sending.net.note_called(self.now, &called);
        if !is_fresh {
            self.add_acknowledgments(sending, &called);
        }
    }

    /// They go ahead of any broadcast, so that a newcomer shares in it.
    fn add_net_keys(&mut self, sending: &mut Sending) {
        let room = sending.grant.load.frames_left();
        for id in sending.peers.clone() {
            let is_settled = self.endpoint.session(id).is_some_and(|it| it.awaited() == 0 && !it.is_in_doubt());
            if is_settled && sending.net.access.misses(id).is_some() && self.owes_net_key(sending, id) {
                // A head has its children's first probes by now.
                if sending.net.role == Role::Standby {
                    self.offer_recent_evacuations(id);
                }
                self.try_letter(sending, id, Takes::Key, true, Some(KEY_COPIES));
                sending.grant.load.make_room(room);
            }
        }
    }

    /// A child's comparison is several turns off when its session opens. So it is sent any recent evacuation that it is not known to
    /// have, with the recent orders that this must follow.
    fn offer_recent_evacuations(&mut self, child: NodeId) {
        let (replica, since) = (self.replica, self.now - RECENT_FOR);
        let is_new = |with: &&mut Exchange| with.resync.is_peer_filled().is_none();
        let Some(with) = self.peers.exchange_mut(child).filter(is_new) else { return };
        let mut stream = None;
        for (&id, entry) in replica.commands().iter().rev().filter(|(_, entry)| entry.issued.known() > Some(since)) {
            let Some(part) = with.interest.fullest_part(replica, id, entry) else { continue };
            let applied = replica.receipts.get(&id).and_then(|all| all.rung(Receipts::APPLIED));
            if applied.is_some_and(|all| with.targets_of(replica, entry).meets(all)) {
                continue;
            }
            if entry.is_evacuation() || stream == Some(id.stream) {
                stream = Some(id.stream);
                with.queue_command(false, id, part);
            }
        }
    }

    fn give_up_on_stations(&mut self, sending: &Sending) {
        for &id in &sending.peers {
            // An order has so many copies that one unheard turn more likely means that the answer was lost.
            // A backlog is too long to send again on a guess.
            let has_few = |with: &Exchange| with.outbox.has_any(Class::Orders, |_| true) && !with.has_many_orders();
            let is_silent = self.peers[&id].exchange.as_deref().is_some_and(has_few)
                && matches!(sending.net.access.misses(id), Some(2 | 4 | 7));
            if is_silent || sending.grant.has_cut_burst || sending.net.access.has_answered(id) {
                self.give_up(id);
            }
        }
    }

    /// Settles whether this burst is kept for an order or its roll call.
    fn is_in_haste(&self, Sending { net, .. }: &mut Sending, is_fresh: bool) -> bool {
        let elapsed = self.now - std::mem::replace(&mut net.burst_at, self.now);
        let earned = if net.is_lean { -elapsed } else { elapsed / 2 };
        net.haste = (net.haste + earned).clamp(-SECOND, HASTE_MAX + net.access.period());
        net.is_lean = (is_fresh || net.access.is_in_roll_call(self.now)) && net.haste > 0;
        net.is_lean
    }

    /// Begins the roll call of any order that is new. Returns whether there was one.
    fn note_fresh_orders(&mut self, sending: &mut Sending) -> bool {
        let until = self.now + ROLL_CALL_MIN.max(ROLL_CALL_PERIODS * sending.net.access.period());
        let mut is_fresh = false;
        for &id in &sending.peers {
            let is_reserve = self.is_held_in_reserve(sending.net, id);
            let Some(exchange) = self.peers.exchange_mut(id).filter(|_| !is_reserve) else { continue };
            let Some((order, is_evacuation)) = exchange.pressing_order(self.replica, self.now) else { continue };
            let is_worth_haste = exchange.is_worth_haste(self.replica, sending.net, is_evacuation);
            let on_net = exchange.on_net.get_or_insert_default();
            if is_worth_haste && on_net.is_new(order, is_evacuation) {
                on_net.last_order = Some(order);
                on_net.last_evacuation = is_evacuation.then_some(order).or(on_net.last_evacuation);
                is_fresh = true;
                sending.net.access.watch(self.now, id, until);
            }
            on_net.order_bursts = on_net.order_bursts.saturating_add(1);
        }
        is_fresh
    }

    fn add_orders(&mut self, sending: &mut Sending, is_fresh: bool) {
        let scope = match () {
            () if is_fresh => Scope::FreshOrder,
            // A backlog takes less air in a long broadcast.
            () if sending.net.access.is_crowded() => Scope::Evacuations,
            () => Scope::Orders,
        };
        self.add_broadcast(sending, scope);
        sending.grant.load.make_room(1);
        for id in sending.peers.clone() {
            let order = self.peers[&id].exchange.as_ref().and_then(|with| with.pressing_order(self.replica, self.now));
            if order.is_some() && !self.is_held_in_reserve(sending.net, id) && sending.grant.load.frames_left() > 0 {
                let is_alone = is_fresh && sending.grant.load.is_empty();
                self.try_letter(
                    sending,
                    id,
                    Takes::Urgent,
                    false,
                    Some(if is_alone { FIRST_COPIES } else { LATER_COPIES }),
                );
            }
        }
    }

    pub(super) fn owes_evacuation(&self, stations: &[NodeId]) -> bool {
        let mut all = stations.iter().filter_map(|id| self.peers[id].exchange.as_ref());
        all.any(|exchange| !exchange.held_up_evacuations(self.replica).is_empty())
    }

    /// An evacuation is of no use to a station until it has that issuer's earlier orders, or a gap in their place.
    fn add_backlogs_of_orders(&mut self, sending: &mut Sending) {
        sending.grant.load.make_room(BACKLOG_FRAMES);
        let listeners = self.listeners(sending);
        for id in sending.peers.clone() {
            let is_gap = |key| matches!(key, Key::Gap(_));
            if self.peers[&id].exchange.as_ref().is_some_and(|it| it.outbox.waiting(Class::Orders).any(is_gap))
                && self.endpoint.session(id).is_some_and(|session| session.awaited() < AWAITED_MAX)
                && !self.is_held_in_reserve(sending.net, id)
            {
                self.add_letter(sending, id, Takes::Urgent, false);
            }
            let is_its_own = |framing: &Self, sending: &Sending| {
                let next = framing.peers[&id].exchange.as_ref().and_then(|it| it.outbox.waiting(Class::Orders).next());
                next.is_some_and(|key| !framing.audience(sending, &listeners, Class::Orders, key).contains(&id))
            };
            while is_its_own(self, sending) && self.owes_evacuation(&[id]) && self.add_due_letter(sending, id) {}
        }
    }

    /// Each station that is called gets one, as it is about to give up what it has sent. Others do if they asked for haste.
    fn add_acknowledgments(&mut self, sending: &mut Sending, called: &[NodeId]) {
        let before = sending.grant.load.air_bytes();
        for id in sending.peers.clone() {
            let Some(session) = self.endpoint.session(id).filter(|_| !sending.told_twice.contains(&id)) else {
                continue;
            };
            let is_due = match called.contains(&id) {
                // It then says all its receipts again, which costs less.
                true if sending.net.is_lean && sending.net.access.has_only_receipts(self.now, id) => false,
                true => session.ack_due().is_some() || !(sending.net.is_lean || session.is_all_confirmed()),
                false if sending.net.is_lean || sending.grant.is_tight => false,
                false => session.ack_due().is_some_and(|due| due < session.heard_at() + SECOND),
            };
            let has_room = sending.grant.load.air_bytes() - before < ACKNOWLEDGMENTS_BYTES;
            if is_due && (has_room || called.contains(&id)) {
                sending.grant.load.make_room(1);
                let takes = if has_room && !sending.net.is_lean { Takes::Presence } else { Takes::Nothing };
                self.add_letter(sending, id, takes, true);
            }
        }
    }
}
