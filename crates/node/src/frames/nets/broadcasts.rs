//! What a caller says once to several of its stations.
//!
//! Each station keeps its own outbox, and has its own frame composed. Frames that come out the same are then sent as one. So no
//! station is given a record, or a form of one, that a private link would not have given it.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::broadcast_overhead_bytes;
use echelon_turns::{Letter, PARTS_MAX};

use super::Sending;
use super::letters::{AWAITED_MAX, Takes, reply_to};
use crate::frames::Framing;
use crate::frames::compose::evacuating_issuers;
use crate::frames::fill::Filled;
use crate::frames::turn::{Carries, Turn};
use crate::peer::{Class, Key, Outbox};

/// At 30% loss, one station in 400 misses all the copies of an order's first burst.
const FIRST_COPIES: usize = 5;
const LATER_COPIES: usize = 2;
/// How many cards make a long broadcast worth while, and about how many it holds.
const BULK_CARDS_MIN: usize = 30;
const BULK_CARDS_MAX: usize = 320;
/// How many frames of different orders go in one burst.
const ORDER_FRAMES_MAX: usize = 3;
/// How long after an order its stations are asked for receipts in every round, in the net's periods.
const ROLL_CALL_PERIODS: Time = 3;
const ROLL_CALL_MIN: Time = 4 * SECOND;
/// More than any frame takes.
pub(super) const KEYS_MAX: usize = 48;
/// A longer record would seldom arrive whole. It goes to each station in pieces, which are acknowledged one by one.
const RECORD_FRAMES_MAX: usize = 4;

/// Whether its item is likely to be the same for every station.
pub(super) fn is_shareable(key: Key) -> bool {
    !matches!(key, Key::Advert | Key::Message(_) | Key::Gap(_) | Key::Watermark | Key::Confirmation(_))
}

fn is_card(key: &Key) -> bool {
    matches!(key, Key::Card(_))
}

pub(super) fn owes_many_cards(outbox: &Outbox) -> bool {
    outbox.waiting(Class::Roster).filter(is_card).nth(BULK_CARDS_MIN).is_some()
}

impl Framing<'_> {
    /// Returns whether any was new.
    pub(super) fn add_orders(&mut self, sending: &mut Sending) -> bool {
        let (mut owed, mut copies) = (Vec::new(), LATER_COPIES);
        let until = self.now + ROLL_CALL_MIN.max(ROLL_CALL_PERIODS * sending.net.access.period());
        for &id in &sending.peers {
            let is_reserve = self.is_held_in_reserve(sending.net, id);
            let Some(exchange) = self.peers.exchange_mut(id) else { continue };
            if is_reserve || !exchange.outbox.has_waiting(Class::Orders) {
                continue;
            }
            owed.push(id);
            let Some(order) = exchange.pressing_order(self.replica, self.now) else { continue };
            let on_net = exchange.on_net.get_or_insert_default();
            if on_net.is_new(order) {
                copies = FIRST_COPIES;
                sending.net.access.watch(id, until);
            }
            (on_net.order_bursts, on_net.last_order) = (on_net.order_bursts.saturating_add(1), Some(order));
        }
        let floor = sending.grant.load.frames_left().saturating_sub(ORDER_FRAMES_MAX);
        while sending.grant.load.frames_left() > floor
            && self.add_broadcast(sending, Class::Orders, copies) == Some(true)
        {}
        for &id in &owed {
            let is_owed = |framing: &Self| {
                framing.peers[&id].exchange.as_ref().is_some_and(|it| it.outbox.has_waiting(Class::Orders))
            };
            while sending.grant.load.frames_left() > floor
                && is_owed(self)
                && self.try_letter(sending, id, Takes::Urgent, false, Some(copies.min(LATER_COPIES + 1))).is_some()
            {
            }
        }
        copies == FIRST_COPIES
    }

    /// Each station's summaries fall due at times of its own. When one's do, the others get theirs early.
    pub(super) fn align_summaries(&mut self, sending: &Sending) {
        let mut due = BTreeMap::new();
        let children: Vec<NodeId> = sending.peers.iter().copied().filter(|&id| self.can_share(sending, id)).collect();
        for exchange in children.iter().filter_map(|id| self.peers[id].exchange.as_ref()) {
            let is_new = |&(&unit, &(at, _)): &(&NodeId, &(Time, u64))| {
                self.now - at < SECOND + sending.net.access.period()
                    && exchange.outbox.is_waiting(Class::Roster, Key::Summary(unit))
            };
            due.extend(exchange.summaries_sent.iter().filter(is_new).map(|(&unit, &sent)| (unit, sent)));
        }
        for id in children {
            let Some(exchange) = self.peers.exchange_mut(id) else { continue };
            for unit in Vec::from_iter(exchange.summaries_needed(&self.incident.tree)) {
                if let Some((sent, due)) = exchange.summaries_sent.get_mut(&unit).zip(due.get(&unit))
                    && sent.0 < due.0
                {
                    *sent = *due;
                    exchange.outbox.mark(Class::Roster, Key::Summary(unit));
                }
            }
        }
    }

    /// Returns whether some had to be left for the next burst.
    pub(super) fn add_broadcasts(&mut self, sending: &mut Sending, class: Class, frames_kept: usize) -> bool {
        // Each class has at least one, so that none starves.
        loop {
            match self.add_broadcast(sending, class, 1) {
                None => return false,
                Some(true) if sending.grant.load.frames_left() > frames_kept => {}
                Some(_) => return self.audience(sending, class).is_some(),
            }
        }
    }

    pub(super) fn can_share(&self, sending: &Sending, id: NodeId) -> bool {
        sending.net.access.misses(id).is_some() && self.endpoint.can_broadcast_to(self.now, id)
    }

    /// Of the records that are next for some station, the one that most are waiting for, and those stations.
    fn audience(&mut self, sending: &Sending, class: Class) -> Option<(Key, Vec<NodeId>)> {
        let has_window =
            |id| self.endpoint.session(id).is_some_and(|it| class == Class::Orders || it.awaited() < AWAITED_MAX);
        let mut able: Vec<NodeId> =
            sending.peers.iter().copied().filter(|&id| self.can_share(sending, id) && has_window(id)).collect();
        able.sort_unstable();
        // Each outbox makes keys of its maydays one at a time, and in an order of its own.
        let next = able.iter().filter_map(|&id| self.peers.exchange_mut(id)?.outbox.next_waiting(class)?.event());
        for mayday in Vec::from_iter(next.filter(|_| class == Class::Maydays)) {
            for &id in &able {
                self.peers.exchange_mut(id).into_iter().for_each(|exchange| exchange.outbox.call_up(mayday));
            }
        }
        let outboxes = || able.iter().filter_map(|&id| Some((id, &self.peers[&id].exchange.as_ref()?.outbox)));
        // An evacuation goes first, with its issuer's earlier orders.
        let first = |outbox: &Outbox| {
            let evacuating = evacuating_issuers(self.replica, outbox);
            let leads = |key: &Key| matches!(key, Key::Command(id, _) if evacuating.contains(&id.issuer()));
            let leading = outbox.waiting(class).take_while(|_| class == Class::Orders).find(leads);
            Some((leading.is_some(), leading.or_else(|| outbox.waiting(class).find(|&key| is_shareable(key)))?))
        };
        let firsts: BTreeSet<(bool, Key)> = outboxes().filter_map(|(_, outbox)| first(outbox)).collect();
        let audience = |key| Vec::from_iter(outboxes().filter(|(_, it)| it.is_waiting(class, key)).map(|(id, _)| id));
        let (_, key) = firsts.into_iter().rev().max_by_key(|&(leads, key)| (leads, audience(key).len()))?;
        Some((key, audience(key))).filter(|(_, all)| all.len() > 1)
    }

    /// `None` if no record is worth one. Otherwise says whether it found room.
    fn add_broadcast(&mut self, sending: &mut Sending, class: Class, copies: usize) -> Option<bool> {
        let (first, audience) = self.audience(sending, class)?;
        let overhead = broadcast_overhead_bytes(&audience.iter().map(|id| id.0).collect::<IdSet>());
        let (load, item_bytes) = (&sending.grant.load, sending.net.item_bytes());
        // One byte is for the mark that maydays are held back.
        let least =
            1 + Some(self.item_bytes(audience[0], first)).filter(|&bytes| bytes <= RECORD_FRAMES_MAX * item_bytes)?;
        if least + overhead > load.room_in_parts(None) {
            return Some(false);
        }
        let is_cut = least + overhead > load.room(None);
        let fill_bytes = load.room(None).saturating_sub(overhead).max(least);
        let keys = self.keys_for_all(&audience, class, first);
        self.say_once(
            sending,
            &audience,
            keys,
            fill_bytes,
            if is_cut { LATER_COPIES + usize::from(class == Class::Orders) } else { copies },
        )
        .then_some(true)
    }

    /// From `first` on.
    fn keys_for_all(&self, audience: &[NodeId], class: Class, first: Key) -> Vec<(Class, Key)> {
        let outboxes: Vec<_> =
            audience.iter().filter_map(|id| self.peers[id].exchange.as_ref()).map(|with| &with.outbox).collect();
        let is_for_all = |&key: &Key| is_shareable(key) && outboxes.iter().all(|outbox| outbox.is_waiting(class, key));
        let keys = outboxes.iter().take(1).flat_map(|outbox| outbox.waiting(class)).skip_while(|&key| key < first);
        keys.filter(is_for_all).take(KEYS_MAX).map(|key| (class, key)).collect()
    }

    /// The stations that are each owed many records of the roster.
    fn owed_bulk(&self, sending: &Sending) -> Vec<NodeId> {
        let is_owed_many =
            |id: &NodeId| self.peers[id].exchange.as_ref().is_some_and(|with| owes_many_cards(&with.outbox));
        let able = sending.peers.iter().copied().filter(|&id| self.can_share(sending, id));
        Vec::from_iter(able.filter(is_owed_many).collect::<BTreeSet<_>>())
    }

    pub(super) fn has_bulk(&self, sending: &Sending) -> bool {
        self.owed_bulk(sending).len() > 1
    }

    /// Frame by frame, ten stations would need each card sent three times over, and a stub each time. So cards go in one long
    /// broadcast, of which any half of the frames will do. It has those that most stations lack.
    pub(super) fn add_bulk(&mut self, sending: &mut Sending) {
        // No station has a turn while one is on the air, so each first has two tries at saying what it has.
        let is_awaited = |&id: &NodeId| {
            let cards = self.peers[&id].exchange.iter().flat_map(|with| with.outbox.in_flight(Class::Roster));
            matches!(sending.net.access.misses(id), Some(..=1)) && cards.filter(is_card).count() > BULK_CARDS_MIN
        };
        if sending.peers.iter().any(is_awaited) {
            return;
        }
        let (mut audience, mut lacked) = (self.owed_bulk(sending), BTreeMap::<Key, usize>::new());
        for exchange in audience.iter().filter_map(|id| self.peers[id].exchange.as_ref()) {
            exchange.outbox.waiting(Class::Roster).filter(is_card).for_each(|key| *lacked.entry(key).or_default() += 1);
        }
        let mut cards = Vec::from_iter(lacked);
        cards.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        let cards: BTreeSet<Key> = cards.into_iter().take(BULK_CARDS_MAX).map(|(key, _)| key).collect();
        // A station is given again what it has, so that its frame is like the others'. It is never given what it should not hold.
        let mut padding = Vec::new();
        for &id in &audience {
            let Some(exchange) = self.peers.exchange_mut(id) else { continue };
            for &key in &cards {
                if matches!(key, Key::Card(device) if exchange.interest.wants_card(self.replica, device, self.replica.crew_of(device)))
                {
                    padding.extend((!exchange.outbox.is_pending(key)).then_some((id, key)));
                    exchange.outbox.mark(Class::Roster, key);
                }
            }
        }
        let may_have = |id: &NodeId, key: Key| {
            self.peers[id].exchange.as_ref().is_some_and(|it| it.outbox.is_waiting(Class::Roster, key))
        };
        let counts: Vec<usize> =
            audience.iter().map(|id| cards.iter().filter(|&&key| may_have(id, key)).count()).collect();
        let (most, mut counts) = (counts.iter().copied().max().unwrap_or(0), counts.into_iter());
        audience.retain(|_| counts.next().is_some_and(|count| 10 * count >= 9 * most));
        let keys = cards.into_iter().filter(|&key| audience.iter().all(|id| may_have(id, key)));
        let keys = keys.map(|key| (Class::Roster, key)).collect();
        let overhead = broadcast_overhead_bytes(&audience.iter().map(|id| id.0).collect::<IdSet>());
        let fill_bytes = (PARTS_MAX * sending.grant.load.part_bytes()).saturating_sub(overhead).max(1);
        self.say_once(sending, &audience, keys, fill_bytes, 2);
        for (id, key) in padding {
            self.peers.exchange_mut(id).into_iter().for_each(|exchange| exchange.outbox.forget(key));
        }
    }

    /// Returns whether anything went.
    fn say_once(
        &mut self,
        sending: &mut Sending,
        audience: &[NodeId],
        keys: Vec<(Class, Key)>,
        fill_bytes: usize,
        copies: usize,
    ) -> bool {
        let mut alike: BTreeMap<Vec<u8>, Vec<_>> = BTreeMap::new();
        for &id in audience {
            let carries = Carries::Keys(keys.clone());
            let turn = Turn { carries, is_bulk: true, fill_bytes: Some(fill_bytes), ..Turn::default() };
            if let Some(Filled { payload, ask, token }) = self.compose(id, turn, sending.net.item_bytes()) {
                sending.net.access.expect(id, reply_to(&token));
                alike.entry(payload).or_default().push((id, ask, token));
            }
        }
        let has_sent = !alike.is_empty();
        for (payload, frames) in alike {
            let bytes = self.endpoint.seal_broadcast(self.now, &payload, frames);
            sending.grant.load.add(Letter { to: None, bytes }, copies);
        }
        has_sent
    }
}
