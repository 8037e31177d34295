//! Sends what each link has due, and learns what became of it.

use echelon_crdt::{MILLISECOND, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::{Ask, Fate, Transmit};

use super::Framing;
use super::compose::{Composer, Sent};
use super::records::Records;
use super::turn::{Carries, Role, Turn};
use crate::Output;
use crate::peer::Peer;
use crate::peer::{Class, Key};
use crate::presence::Audience;
use std::sync::Arc;

/// After this much silence, a unit is sought where it was dialled. Its last packet may have been passed on by a stranger.
const ADDRESS_KEPT_FOR: Time = 5 * SECOND;
/// Enough that one will nearly always cross a link that loses 95%, and 40 s of a very slow radio.
const HURRIED_HELLOS: u32 = 64;
/// Readings gather for this long, as a frame's overhead is five times a reading.
const DEVICE_READINGS_PERIOD: Time = 700 * MILLISECOND;
const UNIT_READINGS_PERIOD: Time = 300 * MILLISECOND;
use crate::wire::Item;

impl Framing<'_> {
    pub(crate) fn transmit(&mut self, Transmit { peer, heard_at, bytes }: Transmit) {
        self.outputs.push_back(Output::Send { peer, heard_at, bytes });
    }

    /// The neighbours whose links have something to do, after any answers to hellos that are due again.
    pub fn poll_due(&mut self) -> Vec<NodeId> {
        while let Some(answer) = self.endpoint.poll_retry(self.now) {
            self.transmit(answer);
        }
        self.peers.iter().filter(|(_, peer)| peer.wake_at <= self.now).map(|(&id, _)| id).collect()
    }

    /// Sends what is due on one link, and sets when to look at it again.
    pub fn send(&mut self, id: NodeId) {
        let hello_at = self.send_hello(id);
        let frame_at = self.send_frame(id);
        let fate_at = self.endpoint.session(id).and_then(|session| session.fate_due());
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.wake_at = [hello_at, frame_at, fate_at].into_iter().flatten().min().unwrap_or(Time::MAX);
        }
    }

    /// Returns when the next is due.
    fn send_hello(&mut self, id: NodeId) -> Option<Time> {
        let peer = self.peers.get_mut(&id)?;
        let (due, sent) = peer.hello?;
        // A radio that knows that it has been retired would only be told so again.
        if self.replica.amendments.retired().contains(self.me.0) {
            self.endpoint.forget(id);
            return None;
        }
        if due > self.now {
            return Some(due);
        }
        let (hello, air_time) = self.endpoint.dial(self.now, id)?;
        let period = match (peer.is_watched, sent) {
            // Someone may have just joined this crew, and an order may be out.
            (true, ..4) => 0,
            (true, ..12) if self.replicator.is_arriving() => 250 * MILLISECOND,
            (true, ..6) => 400 * MILLISECOND,
            // The link may be slow, and each unanswered hello makes it likelier that it passes only the odd packet.
            (true, ..HURRIED_HELLOS) => (100 * SECOND / Time::from(sent * sent)).clamp(150 * MILLISECOND, SECOND),
            (true, _) | (false, ..10) => SECOND,
            (false, _) => 4 * SECOND,
        };
        let known = self.endpoint.session(id);
        let period = if peer.is_watched && sent < HURRIED_HELLOS && known.is_some_and(|old| old.estimate().is_lossy()) {
            0
        } else {
            period
        };
        let air_time = known.map_or(air_time, |old| old.estimate().stretch(air_time));
        let next = self.now + period.max(2 * air_time);
        peer.hello = Some((next, sent.saturating_add(1)));
        self.transmit(hello);
        self.endpoint.ask_terms(self.now, id).into_iter().for_each(|question| self.transmit(question));
        Some(next)
    }

    pub fn settle_frames(&mut self, id: NodeId) {
        let Some(Peer { exchange: Some(exchange), .. }) = self.peers.get_mut(&id) else { return };
        let Some(session) = self.endpoint.session_mut(id) else { return };
        while let Some(Fate { number, delivered, token }) = session.poll_fate(self.now) {
            self.counters.frames_lost += u64::from(!delivered);
            for sent in Arc::unwrap_or_clone(token) {
                match sent {
                    Sent::Key(class, key) => {
                        exchange.outbox.settle(class, key, number, delivered);
                        exchange.scheduler.deadlines.answered(class, key);
                    }
                    Sent::Receipts(_, id, rung, devices) if delivered => {
                        exchange.outbox.receipts_delivered(id, rung, &devices)
                    }
                    Sent::Receipts(class, id, rung, _) => {
                        exchange.outbox.settle(class, Key::Receipts(id, rung), number, false)
                    }
                    Sent::Readings(devices) => {
                        devices.into_iter().for_each(|device| exchange.telemetry.settle(self.now, device, delivered));
                    }
                    Sent::Presence(at, report) => exchange.presence.settle(self.now, at, &report, delivered),
                    Sent::Backfill(..) if delivered => {}
                    Sent::Backfill(track, numbers) => exchange.telemetry.give_back(track, numbers),
                }
            }
        }
        if !exchange.readings_in_pieces.is_empty() && exchange.outbox.queued(Class::Readings).next().is_none() {
            exchange.readings_in_pieces.drain(..).for_each(|device| exchange.telemetry.settle(self.now, device, true));
        }
    }

    /// Sends a frame if one is due, and returns when to look again.
    fn send_frame(&mut self, id: NodeId) -> Option<Time> {
        let (now, is_device) = (self.now, self.is_device);
        // A link that is only watched takes no maydays, so it gets no news of presence that could overtake them.
        let tells_watched = self.peers.get(&id)?.is_watched
            && !self
                .peers
                .live_upstreams()
                .any(|(up, _)| up != id && self.peers.holds_back_from(up, self.replica, self.me, now));
        let peer = self.peers.get_mut(&id)?;
        let (leads_up, is_dialled) = (!peer.is_attached(), peer.is_dialled);
        let role = Role {
            is_upstream: peer.is_upstream,
            is_in_tree: peer.is_upstream || peer.is_attached() || (peer.advert().is_none() && !peer.is_dialled),
            tells_presence: !is_device && (peer.is_upstream || peer.is_attached() || tells_watched),
            is_alive: peer.is_alive,
            vigilance: peer.vigilance(now - self.endpoint.session(id)?.heard_at()),
            // Three are back to back on a short link. A device's battery counts for more, and its frames are short.
            copies: if is_device { 2 } else { 3 },
            readings_period: if is_device { DEVICE_READINGS_PERIOD } else { UNIT_READINGS_PERIOD },
        };
        let (exchange, session) = (peer.exchange.as_mut()?, self.endpoint.session_mut(id)?);
        if exchange.spare_until.take_if(|until| *until <= now).is_some() && !role.is_upstream {
            exchange.outbox.drop_records();
        }
        let turn = match Turn::take(now, role, exchange, session) {
            Ok(turn) => turn,
            Err(later) => return later,
        };

        let mark = self.peers.holds_back_from(id, self.replica, self.me, now).then_some(Item::HeldBack);
        let mark = mark.map(|item| postcard::to_stdvec(&item).expect("an item serialises")).unwrap_or_default();
        let exchange = self.peers.exchange_mut(id)?;
        let audience = if leads_up { Audience::Above } else { Audience::Below };
        let report =
            turn.has_presence.then(|| self.presence.report(self.replica, now, exchange, audience, turn.is_lossy));
        let (replica, recent, saver) = (self.replica, self.replicator.recent(), self.saver);
        let room_bytes = usize::from(self.incident.settings.radio.mtu) - session.overhead_bytes() - mark.len();
        let records = Records {
            replica,
            recent,
            custody: self.replicator.custody(),
            saver,
            hearsay: self.replicator.hearsay(),
            now,
            is_upstream: role.is_upstream,
            room_bytes,
        };
        let mut composer = Composer::new(records, exchange, session.next_number(), turn.may_repeat);
        report.flatten().into_iter().for_each(|report| composer.add_presence(report));
        match turn.carries {
            Carries::Nothing => {}
            Carries::Deadlines => composer.add_by_deadline(),
            Carries::Probe => composer.probe(role.is_alive),
            Carries::Records(lead) => composer.fill(lead, turn.repeats_criticals, turn.is_lossy),
        }
        let (mut payload, ask, token) = composer.finish(turn.is_bulk);
        self.counters.items_too_long += u64::from(exchange.outbox.take_too_long());
        if payload.is_empty() && !turn.goes_empty {
            // What was due turned out to be no longer worth sending.
            return Some(now + MILLISECOND);
        }
        payload.splice(..0, mark);
        let ask = if turn.is_probe { Ask::Now } else { ask };
        let carried = |class: Class| token.iter().any(|sent| sent.class() == Some(class));
        exchange.scheduler.sent(now, ask, Class::ALL.map(carried));
        // Copies share one list, so a run of losses takes no more memory.
        let token = exchange.last_sent.upgrade().filter(|last| **last == token).unwrap_or_else(|| Arc::new(token));
        exchange.last_sent = Arc::downgrade(&token);
        let bytes = session.seal(now, &payload, ask, token);
        let (free_at, is_lost) = (session.urgent_free_at(), now - session.heard_at() > ADDRESS_KEPT_FOR);
        let wake_at = if free_at > now { Turn::take(now, role, exchange, session).err() } else { None };
        self.counters.frames_sent += 1;
        let mut frame = self.endpoint.transmit(id, bytes);
        frame.heard_at.take_if(|_| is_dialled && is_lost);
        self.transmit(frame);
        wake_at.unwrap_or(Some(free_at))
    }
}
