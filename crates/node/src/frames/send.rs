//! Sends what each link has due, and learns what became of it.

use echelon_crdt::{MILLISECOND, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::{Fate, Transmit};

use super::Framing;
use super::Sent;
use super::fill::Filled;
use crate::Output;
use crate::peer::Peer;
use crate::peer::{Class, Key};
use std::sync::Arc;

/// A unit that has acknowledged nothing for this long is sought wherever it may be. Its last packet may have been passed on by a
/// stranger, or have come from an address that takes nothing in.
const ADDRESS_KEPT_FOR: Time = 5 * SECOND;
/// Enough that one will nearly always cross a link that loses 95%, and 40 s of a very slow radio.
const HURRIED_HELLOS: u32 = 64;

impl Framing<'_> {
    pub(crate) fn transmit(&mut self, packet: Transmit) {
        if let Some(Transmit { peer, heard_at, bytes }) = self.answer_on_net(packet) {
            self.outputs.push_back(Output::Send { peer, heard_at, bytes });
        }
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
        self.peers.exchange_mut(id).into_iter().for_each(|exchange| exchange.sift_orders(self.replica, self.now));
        let (hello_at, frame_at) = if self.is_on_net(id) {
            self.peers.nets.iter_mut().for_each(|nets| nets.is_stirred = true);
            (None, None)
        } else {
            (self.send_hello(id), self.send_frame(id))
        };
        let fate_at = self.endpoint.session(id).and_then(|session| session.fate_due());
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.wake_at = [hello_at, frame_at, fate_at].into_iter().flatten().min().unwrap_or(Time::MAX);
        }
    }

    /// Returns when the next is due.
    fn send_hello(&mut self, id: NodeId) -> Option<Time> {
        let peer = self.peers.get_mut(&id)?;
        let (due, sent) = peer.hello?;
        if self.replica.keeps_silent(self.now) {
            self.endpoint.forget(id);
            return Some(self.now + SECOND);
        }
        if due > self.now {
            return Some(due);
        }
        let (hello, air_time) = self.endpoint.dial(self.now, id)?;
        let period = match (peer.is_watched, sent) {
            // Someone may have just joined this crew, and an order may be out.
            (true, ..4) => 0,
            (true, ..12) if self.replicator.orders.is_arriving() => 250 * MILLISECOND,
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
        self.endpoint.prove_new_key(self.now, id).into_iter().for_each(|proof| self.transmit(proof));
        self.transmit(hello);
        self.endpoint.ask_terms(self.now, id).into_iter().for_each(|question| self.transmit(question));
        Some(next)
    }

    pub fn settle_frames(&mut self, id: NodeId) {
        let is_in_use = self.peers.get(&id).is_some_and(|peer| peer.is_upstream || peer.is_attached());
        let Some(Peer { exchange: Some(exchange), .. }) = self.peers.get_mut(&id) else { return };
        let Some(session) = self.endpoint.session_mut(id) else { return };
        while let Some(Fate { number, delivered, token }) = session.poll_fate(self.now) {
            self.counters.frames_lost += u64::from(!delivered);
            for sent in Arc::unwrap_or_clone(token) {
                match sent {
                    Sent::Key(class, key) => {
                        exchange.outbox.settle(class, key, number, delivered);
                        exchange.scheduler.deadlines.answered(class, key);
                        if delivered {
                            exchange.note_given(self.now, key);
                        }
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
                    Sent::Presence(at, report) => {
                        exchange.presence.settle(self.now, at, &report, delivered);
                        // On a net they are so far apart that a few losses in a row would make everyone seem absent.
                        exchange.on_net.iter_mut().filter(|_| !delivered).for_each(|it| it.presence_at = self.now);
                    }
                    Sent::Backfill(..) if delivered => {}
                    Sent::Backfill(track, numbers) => exchange.telemetry.give_back(track, numbers),
                }
            }
        }
        if !is_in_use {
            // Their cards go by another link, whose comparison brings them too.
            exchange.scheduler.behind_cards = Default::default();
        }
        exchange.scheduler.behind_cards.release(self.replica, &mut exchange.outbox);
        if !exchange.readings_in_pieces.is_empty() && exchange.outbox.queued(Class::Readings).next().is_none() {
            exchange.readings_in_pieces.drain(..).for_each(|device| exchange.telemetry.settle(self.now, device, true));
        }
    }

    /// A private link's scheduler: it sends a frame as soon as one is wanted and the radio is free. Returns when to look again.
    fn send_frame(&mut self, id: NodeId) -> Option<Time> {
        let (now, grant) = (self.now, self.endpoint.grant(id)?);
        let turn = match self.wants(id, grant) {
            Ok(turn) => turn,
            Err(later) => return later,
        };
        let Some(Filled { payload, ask, token }) = self.compose(id, turn, grant.room_bytes) else {
            return Some(now + MILLISECOND);
        };
        let mut frame = self.endpoint.seal(now, id, &payload, ask, token)?;
        let is_lost = self.endpoint.session(id)?.unconfirmed_for(now) > ADDRESS_KEPT_FOR;
        frame.heard_at.take_if(|_| is_lost && self.peers.get(&id).is_some_and(|peer| peer.is_dialled));
        self.counters.frames_sent += 1;
        self.transmit(frame);
        let grant = self.endpoint.grant(id)?;
        let later = if grant.urgent_free_at > now { self.wants(id, grant).err() } else { None };
        later.unwrap_or(Some(grant.urgent_free_at))
    }
}
