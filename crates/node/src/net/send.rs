//! When each link sends, and what leads the frame.

use echelon_crdt::{MILLISECOND, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::{Ask, Fate, Session};

use super::compose::{Composer, Sent};
use super::{Exchange, Peer};
use crate::Node;
use crate::sync::{Class, Key};

/// A link is silent once acknowledgments are this overdue and nothing else comes either. It then sends only probes.
const SILENT_AFTER: Time = 1_500 * MILLISECOND;
/// How often a waiting order probes a silent link, and so how soon it crosses once the link is back.
const URGENT_PROBE_PERIOD: Time = 200 * MILLISECOND;
const PROBE_PERIOD: Time = 500 * MILLISECOND;
/// A link is faint while it goes unconfirmed for the first of these, yet has been heard within the second.
const FAINT_AFTER: Time = 6 * SECOND;
const FAINT_FOR: Time = 20 * SECOND;
/// By then it is one-way, or its ends are overloaded, and more probes would only add to that.
const FAINT_AT_MOST: Time = 60 * SECOND;
const FAINT_PROBE_PERIOD: Time = 150 * MILLISECOND;
/// On a link with a longer round trip than this, roster frames go again this often instead of waiting for a timeout.
const REPEAT_PERIOD: Time = 400 * MILLISECOND;
const PRESSING_FOR: Time = 1_500 * MILLISECOND;
/// How long roster news going down waits for a frame to ride on, unless it would fill one.
const LAZY_FOR: Time = 2 * SECOND;
const FULL_FRAME_ITEMS: usize = 12;
/// Readings gather for this long, as a frame's overhead is five times a reading.
const DEVICE_READINGS_PERIOD: Time = 700 * MILLISECOND;
const UNIT_READINGS_PERIOD: Time = 300 * MILLISECOND;
/// A class gets a frame after it has been passed over by this many urgent frames, or this many of any others.
const STARVED_BY_URGENT: u8 = 12;
const STARVED_BY_BULK: u8 = 3;

/// When each class next has something to send.
type Agenda = [Option<Time>; Class::ALL.len()];

impl Exchange {
    fn agenda(&mut self, now: Time, is_upstream: bool, readings_period: Time) -> Agenda {
        let outbox = &self.outbox;
        // Orders and receipts go again and again without waiting for a timeout, which would cost more than the air.
        let orders = outbox.has_any(Class::Orders, |_| true);
        let urgent =
            outbox.has_waiting(Class::Urgent) || outbox.has_any(Class::Urgent, |key| matches!(key, Key::Receipts(..)));
        let roster = outbox.waiting(Class::Roster).next().map(|_| {
            let is_news = |(index, key)| index < FULL_FRAME_ITEMS && matches!(key, Key::Summary(_) | Key::Card(_));
            let is_lazy =
                !is_upstream && !self.resync.is_answering() && outbox.waiting(Class::Roster).enumerate().all(is_news);
            if is_lazy { self.lazy_since.unwrap_or(now) + LAZY_FOR } else { now }
        });
        self.lazy_since = roster.map(|_| self.lazy_since.unwrap_or(now));
        self.repeat_at = self.repeat_at.filter(|_| outbox.has_any(Class::Roster, |_| true));
        let roster = roster.into_iter().chain(self.repeat_at).min();
        let is_free = self.readings_in_pieces.is_empty();
        let readings = match self.telemetry.ready(2 * FULL_FRAME_ITEMS) {
            _ if outbox.has_waiting(Class::Readings) => Some(now),
            count if count == 0 || !is_free => None,
            count if count < 2 * FULL_FRAME_ITEMS => Some(self.telemetry.sent_at + readings_period),
            _ => Some(now),
        };
        let backfill = outbox.has_waiting(Class::Backfill) || (self.telemetry.has_backfill() && !outbox.has_pieces());
        let at_once = |has_work: bool| has_work.then_some(now);
        [
            at_once(orders),
            at_once(urgent),
            roster,
            at_once(outbox.has_waiting(Class::Repair)),
            readings,
            at_once(backfill),
        ]
    }

    /// Strict priority, but for a floor that keeps any class above backfill from starving.
    fn choose_lead(&mut self, now: Time, agenda: &Agenda) -> Option<Class> {
        let due = || Class::ALL.into_iter().filter(|&class| agenda[class as usize].is_some_and(|at| at <= now));
        let first = due().next()?;
        let limit = if first <= Class::Urgent { STARVED_BY_URGENT } else { STARVED_BY_BULK };
        let is_starved = |class: &Class| *class != Class::Backfill && self.passed_over[*class as usize] >= limit;
        let lead = due().find(is_starved).unwrap_or(first);
        due().for_each(|class| self.passed_over[class as usize] = self.passed_over[class as usize].saturating_add(1));
        Some(lead)
    }
}

impl Node {
    pub(crate) fn poll_peers(&mut self) {
        let now = self.now;
        let due: Vec<NodeId> = self.peers.iter().filter(|(_, peer)| peer.wake_at <= now).map(|(&id, _)| id).collect();
        for id in due {
            self.settle_frames(id);
            self.drive_resync(id);
            let hello_at = self.send_hello(id);
            let frame_at = self.send_frame(id);
            let fate_at = self.endpoint.session(id).and_then(|session| session.fate_due());
            if let Some(peer) = self.peers.get_mut(&id) {
                peer.wake_at = [hello_at, frame_at, fate_at].into_iter().flatten().min().unwrap_or(Time::MAX);
            }
        }
    }

    /// Returns when the next is due.
    fn send_hello(&mut self, id: NodeId) -> Option<Time> {
        let peer = self.peers.get_mut(&id)?;
        let (due, sent) = peer.hello?;
        if due > self.now {
            return Some(due);
        }
        let (hello, air_time) = self.endpoint.dial(self.now, id)?;
        let period = match (peer.is_watched, sent) {
            (true, ..8) => 300 * MILLISECOND,
            (true, _) | (false, ..10) => SECOND,
            (false, _) => 4 * SECOND,
        };
        let next = self.now + period.max(3 * air_time);
        peer.hello = Some((next, sent.saturating_add(1)));
        self.transmit(hello);
        Some(next)
    }

    pub(super) fn settle_frames(&mut self, id: NodeId) {
        let Some(Peer { exchange: Some(exchange), .. }) = self.peers.get_mut(&id) else { return };
        let Some(session) = self.endpoint.session_mut(id) else { return };
        while let Some(Fate { number, delivered, token }) = session.poll_fate(self.now) {
            self.counters.frames_lost += u64::from(!delivered);
            for sent in token {
                match sent {
                    Sent::Key(class, key) => exchange.outbox.settle(class, key, number, delivered),
                    Sent::Receipts(_, id, rung, devices) if delivered => {
                        exchange.outbox.receipts_delivered(id, rung, &devices)
                    }
                    Sent::Receipts(class, id, rung, _) => {
                        exchange.outbox.settle(class, Key::Receipts(id, rung), number, false)
                    }
                    Sent::Readings(devices) => {
                        devices.into_iter().for_each(|device| exchange.telemetry.settle(self.now, device, delivered));
                    }
                    Sent::Presence(at, report) if delivered => exchange.roll.delivered(at, &report),
                    Sent::Presence(..) => {}
                    Sent::Backfill(..) if delivered => {}
                    Sent::Backfill(track, numbers) => exchange.telemetry.give_back(track, numbers),
                }
            }
        }
        if !exchange.readings_in_pieces.is_empty() && !exchange.outbox.has_pieces() {
            exchange.readings_in_pieces.drain(..).for_each(|device| exchange.telemetry.settle(self.now, device, true));
        }
    }

    /// Sends a frame if one is due, and returns when to look again.
    fn send_frame(&mut self, id: NodeId) -> Option<Time> {
        let now = self.now;
        let period = if self.is_device() { DEVICE_READINGS_PERIOD } else { UNIT_READINGS_PERIOD };
        let peer = self.peers.get_mut(&id)?;
        let (vigilance, is_upstream, is_alive, is_spare) =
            (peer.vigilance(), peer.is_upstream, peer.is_alive, peer.is_spare());
        let tells_presence = (is_upstream || peer.is_attached()) && self.incident.tree.is_unit(self.me);
        let (exchange, session) = (peer.exchange.as_mut()?, self.endpoint.session_mut(id)?);
        // A long backlog of orders must wait, or the link would never drain.
        let has_orders = exchange.outbox.has_any(Class::Orders, |_| true);
        exchange.orders_since = has_orders.then(|| exchange.orders_since.unwrap_or(now));
        let is_pressing = exchange.orders_since.is_some_and(|since| now - since < PRESSING_FOR);
        let free_at = |session: &Session<_>| if is_pressing { session.urgent_free_at() } else { session.free_at() };
        if free_at(session) > now {
            return Some(free_at(session));
        }
        if exchange.spare_until.take_if(|until| *until <= now).is_some() && !is_upstream {
            exchange.outbox.drop_records();
        }

        let mut agenda = exchange.agenda(now, is_upstream, period);
        let is_silent = session.overdue(now) > SILENT_AFTER && now - session.heard_at() > SILENT_AFTER;
        // A link that passes only the odd packet is worth many tries, and they soon show when it has mended.
        let unconfirmed = now - session.confirmed_at();
        let is_faint = (session.is_poor() || unconfirmed > FAINT_AFTER) && unconfirmed < FAINT_AT_MOST;
        let is_faint = is_faint && !is_spare && now - session.heard_at() < FAINT_FOR;
        let vigilance = if is_faint { Some((0, FAINT_PROBE_PERIOD)) } else { vigilance };
        let unconfirmed_at = vigilance.map(|(quiet, _)| session.confirmed_at() + quiet);
        let mut probe_at = vigilance.zip(unconfirmed_at).map(|((_, period), at)| at.max(exchange.asked_at + period));
        let has_criticals = exchange.outbox.has_any(Class::Urgent, |_| true);
        if is_silent {
            let has_urgent =
                agenda[Class::Orders as usize].or(agenda[Class::Urgent as usize]).is_some() || has_criticals;
            let period = match () {
                () if has_urgent => Some(URGENT_PROBE_PERIOD),
                () if agenda.iter().any(Option::is_some) => {
                    Some(if is_alive { PROBE_PERIOD } else { 6 * PROBE_PERIOD })
                }
                () => None,
            };
            probe_at = probe_at.into_iter().chain(period.map(|period| exchange.asked_at + period)).min();
            agenda = Agenda::default();
        } else if has_criticals && agenda.iter().flatten().all(|&at| at > now) {
            // With the link otherwise idle, critical events too are repeated without a timeout.
            agenda[Class::Urgent as usize] = Some(now);
        }
        let presence_at = (tells_presence && !is_silent).then_some(exchange.roll.due_at);
        let due = agenda.into_iter().chain([probe_at, presence_at, session.ack_due()]).flatten().min()?;
        if due > now {
            return Some(due);
        }

        let lead = exchange.choose_lead(now, &agenda);
        let is_bulk = agenda[Class::Roster as usize] == Some(now) || exchange.repeat_at.is_some();
        if is_bulk {
            let is_slow = session.round_trip().is_none_or(|trip| trip > REPEAT_PERIOD);
            exchange.repeat_at = is_slow.then_some(now + REPEAT_PERIOD);
        }
        let has_room = lead.is_none_or(|lead| lead > Class::Urgent) || exchange.roll.due_at + 2 * SECOND < now;
        let report = (tells_presence && has_room && (!is_silent || is_faint))
            .then(|| self.presence.report(&self.replica, now, exchange, is_upstream, is_faint))
            .flatten();
        let mut composer =
            Composer::new(&self.replica, &self.recent, &self.saver, exchange, now, session.next_number());
        composer.is_upstream = is_upstream;
        report.into_iter().for_each(|report| composer.add_presence(report));
        if is_silent {
            composer.probe();
        } else {
            composer.fill(lead);
        }
        let (payload, mut ask, token) = composer.finish(is_bulk);
        if unconfirmed_at.is_some_and(|at| at <= now) || probe_at.is_some_and(|at| at <= now) {
            ask = Ask::Now;
        }
        if payload.is_empty() && !probe_at.into_iter().chain(session.ack_due()).any(|at| at <= now) {
            // What was due turned out to be no longer worth sending.
            return Some(now + MILLISECOND);
        }
        if ask >= Ask::Soon {
            exchange.asked_at = now;
        }
        let bytes = session.seal(now, &payload, ask, token);
        let free_at = free_at(session);
        self.counters.frames_sent += 1;
        self.transmit(self.endpoint.transmit(id, bytes));
        Some(free_at)
    }
}
