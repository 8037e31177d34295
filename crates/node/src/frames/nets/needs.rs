//! How much a node wants a net's air.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, Entry, IdSet, LONG_AGO, Receipts, SECOND, StreamId, Time};
use echelon_incident::{NodeId, Role};
use echelon_turns::Need;

use super::broadcasts::{is_news, owes_many_cards};
use crate::frames::Framing;
use crate::peer::{Class, Exchange, Key, Net, Order, Part};
use crate::replica::Replica;

/// An older order is part of a backlog, and takes its turn.
const PRESSING_FOR: Time = 10 * SECOND;
/// How long a child's hello to the standby may be put off on a crowded net.
const STANDBY_DIALLED_WITHIN: Time = 60 * SECOND;
const HEAD_FINDS_WAY_WITHIN: Time = 10 * SECOND;
const HASTY_ORDERS_MAX: usize = 3;
/// A station asks its caller for an acknowledgment once it has had none for this long. That also proves it present.
const CONFIRMED_FOR: Time = 2 * SECOND;

pub(super) fn targets_among(replica: &Replica, entry: &Entry, devices: &IdSet) -> IdSet {
    let target = entry.header.target;
    let all = if replica.tree().is_unit(target) { replica.members_of_targets(entry) } else { IdSet::of(target.0) };
    all.intersection(devices)
}

impl Exchange {
    /// Those on this side that an order is for. A side also holds its strike team's other orders.
    pub(super) fn targets_of(&self, replica: &Replica, entry: &Entry) -> IdSet {
        // A child that has yet to choose its standby has told it nothing of its side.
        let is_untold = self.interest.members().is_empty();
        let of_tops = self.interest.tops().iter().filter(|_| is_untold).map(|&top| replica.members(top));
        targets_among(replica, entry, &IdSet::union(of_tops.chain([self.interest.members().clone()])))
    }

    /// Those that have yet to go, and that someone on this side is waiting for.
    pub(super) fn fresh_orders(&self, replica: &Replica, now: Time) -> impl Iterator<Item = Order> {
        self.outbox.waiting(Class::Orders).filter_map(move |key| {
            let Key::Command(id, part @ (Part::Body | Part::Cancel)) = key else { return None };
            let entry = replica.commands().get(&id)?;
            let is_fresh =
                entry.issued.time() > now - PRESSING_FOR || (part == Part::Cancel && !self.resync.is_answering());
            let (is_cancellation, is_evacuation) = (part == Part::Cancel, part == Part::Body && entry.is_evacuation());
            (is_fresh && !self.targets_of(replica, entry).is_empty()).then_some(Order {
                id,
                is_cancellation,
                is_evacuation,
            })
        })
    }

    /// For each stream of which an order is queued, the last evacuation that can't be shown on that side until it has crossed. That
    /// evacuation itself may have crossed already.
    pub(super) fn held_up_evacuations(&self, replica: &Replica) -> BTreeMap<StreamId, CommandId> {
        let mut firsts = BTreeMap::new();
        for key in self.outbox.owed(Class::Orders) {
            if let Key::Command(id, _) = key {
                firsts.entry(id.stream).or_insert(id);
            }
        }
        let is_awaited = |&(id, entry): &(&CommandId, &Entry)| {
            entry.is_evacuation()
                && (self.outbox.is_pending(Key::Command(*id, Part::Body)) || self.awaits_receipts(replica, *id, entry))
        };
        let last = |(stream, first): (StreamId, CommandId)| {
            Some((stream, *replica.commands().range(first..=*stream.commands().end()).rev().find(is_awaited)?.0))
        };
        firsts.into_iter().filter_map(last).collect()
    }

    /// Whether anyone on this side who is likely to confirm an order has yet to.
    fn awaits_receipts(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        let answers = [Receipts::APPLIED, Receipts::OUTSIDE].map(|rung| replica.receipts.get(&id)?.rung(rung));
        let is_awaited =
            |device| answers.iter().flatten().all(|all| !all.contains(device)) && replica.is_present(NodeId(device));
        !entry.is_dead() && self.targets_of(replica, entry).iter().any(is_awaited)
    }

    /// Cutting in and calling the roll take several times an order's own air. Only an evacuation is worth that in a backlog, or
    /// on a crowded net.
    pub(super) fn orders_to_call(&self, replica: &Replica, net: &Net, now: Time) -> impl Iterator<Item = Order> {
        let is_busy = net.access.is_crowded() || self.has_many_orders();
        self.fresh_orders(replica, now).filter(move |order| order.is_evacuation || !is_busy)
    }

    /// Whether it has yet to acknowledge a backlog of them.
    pub(super) fn has_many_orders(&self) -> bool {
        self.outbox.queued(Class::Orders).nth(HASTY_ORDERS_MAX).is_some()
    }

    /// Whether a class has anything that is not yet on its way.
    pub(super) fn has_fresh(&self, class: Class, is_upstream: bool) -> bool {
        self.outbox.has_waiting(class)
            || match class {
                Class::Readings => self.readings_in_pieces.is_empty() && self.telemetry.ready(1) > 0,
                Class::Backfill => {
                    self.may_backfill(is_upstream)
                        && self.telemetry.has_backfill()
                        && self.outbox.has_room_for_backfill()
                }
                _ => false,
            }
    }
}

impl Framing<'_> {
    /// A station learns of a loss only in its next turn, so between turns what is urgent counts while it is `unacknowledged`.
    pub(super) fn need_of_net(&self, net: &Net, unacknowledged: bool) -> Need {
        let of_peer = |id| self.need_towards(net, id, unacknowledged && id == net.access.net());
        let answers = (!net.answers.is_empty()).then_some(Need::Soon);
        self.peers_on(net, None).into_iter().map(of_peer).chain(answers).max().unwrap_or_default()
    }

    pub(super) fn need_towards(&self, net: &Net, id: NodeId, unacknowledged: bool) -> Need {
        let need = self.need_of_peer(net, id, unacknowledged);
        let need = need.max(if self.is_hello_due(net, id) { Need::Soon } else { Need::None });
        if need == Need::Soon && self.is_held_in_reserve(net, id) && !self.must_evacuate(net, id) {
            Need::Spare
        } else {
            need
        }
    }

    /// A spare link spends air of its own on second copies of orders and receipts. A net has none to spare until its head fails.
    pub(super) fn is_held_in_reserve(&self, net: &Net, id: NodeId) -> bool {
        let is_called =
            net.access.misses(id).is_some() && self.incident.tree.tier(id) > self.incident.tree.tier(self.me);
        let peer = &self.peers[&id];
        let is_served = net.role == Role::Child && !(net.access.is_lost() || net.access.is_head_silent());
        let is_only_watched = is_served && id != net.access.net() && !(peer.is_upstream || peer.is_attached());
        // A child that still wanted the standby would say so, and be called.
        let is_with_head = net.role == Role::Standby && id != net.access.net() && !net.stands_in;
        (peer.is_spare() || is_only_watched || is_with_head)
            && !is_called
            && !(net.role == Role::Child && id == net.access.caller())
    }

    /// Whether this standby has an evacuation for a child that has yet to go back to its head, which can take long.
    fn must_evacuate(&self, net: &Net, id: NodeId) -> bool {
        let peer = &self.peers[&id];
        net.role == Role::Standby && peer.is_attached() && peer.is_alive && self.owes_evacuation(&[id])
    }

    /// For a link that is held in reserve. On a crowded net, a standby leaves all records to the head once a child is on its way back.
    pub(super) fn waits_in_reserve(&self, net: &Net, id: NodeId, key: Key) -> bool {
        let has_served =
            || self.peers[&id].exchange.as_ref().is_some_and(|with| with.resync.is_peer_filled().is_some());
        match key {
            Key::Command(..) | Key::Gap(_) => !self.must_evacuate(net, id),
            Key::Receipts(..) => true,
            Key::Remark(_) | Key::Confirmation(_) => false,
            _ => net.role == Role::Standby && id != net.access.net() && net.access.is_crowded() && has_served(),
        }
    }

    pub(super) fn need_of_peer(&self, net: &Net, id: NodeId, unacknowledged: bool) -> Need {
        let peer = &self.peers[&id];
        let Some(exchange) = peer.exchange.as_ref().filter(|_| self.endpoint.session(id).is_some()) else {
            return Need::None;
        };
        let (outbox, is_reserve) = (&exchange.outbox, self.is_held_in_reserve(net, id));
        let has = |class: Class, that: &dyn Fn(Key) -> bool| {
            let counts = |key| that(key) && !(is_reserve && self.waits_in_reserve(net, id, key));
            // A roll call asks again for receipts that were lost.
            let is_in_doubt = |key| counts(key) && !matches!(key, Key::Receipts(..));
            outbox.owes_criticals(class)
                || outbox.waiting(class).any(counts)
                || (unacknowledged && class <= Class::Urgent && outbox.has_any(class, is_in_doubt))
        };
        let is_in_hurry = peer.is_upstream || exchange.resync.is_answering() || owes_many_cards(outbox);
        let can_wait = |key: Key| key.is_periodic() || (is_news(key) && !(is_in_hurry && matches!(key, Key::Card(_))));
        if !is_reserve && exchange.orders_to_call(self.replica, net, self.now).any(|it| net.roll_call.cuts_in(it)) {
            Need::Order
        } else if has(Class::Maydays, &|_| true)
            // On a crowded net, so many would knock with those that no mayday's knock was heard.
            || (!net.access.is_crowded() && has(Class::Urgent, &|key| !matches!(key, Key::Receipts(..))))
        {
            Need::Urgent
        } else if Class::ALL.into_iter().any(|class| class < Class::Archive && has(class, &|key| !can_wait(key))) {
            Need::Soon
        } else if has(Class::Archive, &|_| true) || self.has_fresh(id, Class::Backfill) {
            Need::Spare
        } else {
            Need::None
        }
    }

    /// The standby is dialled once the head has failed to answer, or has brought this child level and has air to spare.
    pub(super) fn is_hello_due(&self, net: &Net, id: NodeId) -> bool {
        let Some((due, sent)) = self.peers[&id].hello else { return false };
        let can_wait = || {
            let head = self.peers.get(&net.access.net()).and_then(|peer| peer.exchange.as_ref());
            let is_busy = net.access.is_crowded() || head.is_none_or(|with| !with.resync.is_level());
            // The standby may be the only way up. But a head that has just started needs a little time to find its own.
            let is_cut_off = head.and_then(|with| with.root()).is_some_and(|root| !self.incident.tree.is_post(root));
            let patience = if is_cut_off { HEAD_FINDS_WAY_WITHIN } else { STANDBY_DIALLED_WITHIN };
            // A crew's hellos would take the turns in which it is catching up.
            let is_catching_up = !is_cut_off && head.is_some_and(|with| !with.resync.is_level());
            sent == 0 && is_busy && !net.access.is_lost() && (self.now - due < patience || is_catching_up)
        };
        let has_turn = net.role != Role::Child
            || [net.access.net(), net.access.caller()].contains(&id)
            || (self.now >= net.served_at && self.incident.settings.neighbours && !can_wait());
        has_turn && (due <= self.now || id == net.access.caller()) && !self.replica.keeps_silent(self.now)
    }

    pub(super) fn has_fresh(&self, id: NodeId, class: Class) -> bool {
        let peer = &self.peers[&id];
        peer.exchange.as_ref().is_some_and(|with| with.has_fresh(class, peer.is_upstream))
    }

    pub(super) fn letter_at(&self, id: NodeId) -> Time {
        self.peers[&id].exchange.as_ref().and_then(|with| with.on_net.as_ref()).map_or(LONG_AGO, |it| it.letter_at)
    }

    /// Whether the next letter should ask for an acknowledgment, whatever is in it.
    pub(super) fn is_probe_due(&self, id: NodeId, is_caller: bool) -> bool {
        let Some(session) = self.endpoint.session(id).filter(|session| session.awaited() == 0) else { return false };
        let vigilance = self.peers[&id].vigilance(self.now - session.heard_at());
        let quiet = if is_caller { Some(CONFIRMED_FOR) } else { vigilance.map(|(quiet, _)| quiet + 2 * CONFIRMED_FOR) };
        quiet.is_some_and(|quiet| self.now - session.confirmed_at() > quiet)
    }
}
