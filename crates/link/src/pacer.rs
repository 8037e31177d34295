//! Keeps the radio's own queue empty, so that an urgent frame waits for one frame at most.
//!
//! Loss says nothing of congestion; only delay does. But a long trip may also be a long link, so when trips grow the
//! pacer stops for long enough to empty any queue. If the next trip is quick there was one, and it slows down.

use echelon_incident::{Duplex, Radio};

use crate::packet::HEADER_BYTES;
use crate::{MILLISECOND, SECOND, Time};

/// Waiting this much longer than the quickest round trip may be a queue. A frame the other way explains less.
const QUEUE_DELAY: Time = 400 * MILLISECOND;
/// Jitter delays some trips, and a pause a burst of them. A queue delays all, for a while.
const SUSPECT_TRIPS: u32 = 3;
const SUSPECT_FOR: Time = 500 * MILLISECOND;
const DRAIN_MAX: Time = 12 * SECOND;
const SLOWDOWN_MAX: f64 = 16.0;
/// Without a queue, the slowdown halves in this time.
const RECOVERY_HALF_LIFE: Time = 20 * SECOND;

#[derive(Clone, Copy)]
enum Queue {
    /// As of the last trip.
    Empty(Time),
    Suspected {
        since: Time,
        trips: u32,
        least: Time,
    },
    Draining {
        until: Time,
        delay: Time,
    },
}

pub struct Pacer {
    micros_per_byte: f64,
    /// The share of the configured rate that we may use: a half-duplex radio must also listen.
    share: f64,
    /// Above 1 while the link is slower than configured.
    slowdown: f64,
    quickest: Time,
    queue: Queue,
    pub free_at: Time,
    /// When the radio is free if a drain is disregarded.
    pub urgent_free_at: Time,
    pub drains: u64,
}

impl Pacer {
    pub fn new(radio: Radio) -> Self {
        let share = if radio.duplex == Duplex::Half { 0.6 } else { 0.98 };
        Self {
            micros_per_byte: 8_000.0 / radio.kbps,
            share,
            slowdown: 1.0,
            quickest: 0,
            queue: Queue::Empty(0),
            free_at: Time::MIN,
            urgent_free_at: Time::MIN,
            drains: 0,
        }
    }

    pub fn air_time(&self, payload_bytes: usize) -> Time {
        ((payload_bytes + HEADER_BYTES) as f64 * self.micros_per_byte) as Time
    }

    pub fn sent(&mut self, now: Time, payload_bytes: usize) {
        // Timers fire a little late. Making up for that keeps a saturated link full.
        let start = if now <= self.free_at.saturating_add(3 * MILLISECOND) { self.free_at } else { now };
        // The trip that tells whether there was a queue must not meet a new one.
        let slowdown = if matches!(self.queue, Queue::Draining { .. }) { SLOWDOWN_MAX } else { self.slowdown };
        let span = |slowdown: f64| (self.air_time(payload_bytes) as f64 * slowdown / self.share) as Time;
        if now < self.free_at && matches!(self.queue, Queue::Draining { .. }) {
            self.urgent_free_at = now + span(self.slowdown);
            self.free_at = self.free_at.max(self.urgent_free_at);
        } else {
            (self.free_at, self.urgent_free_at) = (start + span(slowdown), start + span(self.slowdown));
        }
    }

    /// Takes the round trip of a frame sent at `sent_at`, without its air time or the peer's holding.
    pub fn observe(&mut self, now: Time, sent_at: Time, trip: Time) {
        self.quickest = self.quickest.min(trip);
        let excess = trip - self.quickest;
        let is_long = excess >= QUEUE_DELAY.max(2 * self.air_time(256));
        self.queue = match self.queue {
            Queue::Draining { until, .. } if sent_at < until => self.queue,
            Queue::Draining { delay, .. } => {
                if excess < delay * 2 / 3 {
                    let factor = (1.0 + delay as f64 / SECOND as f64).min(4.0);
                    self.slowdown = (self.slowdown * factor).min(SLOWDOWN_MAX);
                } else {
                    self.quickest = trip;
                }
                Queue::Empty(now)
            }
            Queue::Empty(since) if !is_long => {
                self.slowdown =
                    (self.slowdown / ((now - since).max(0) as f64 / RECOVERY_HALF_LIFE as f64).exp2()).max(1.0);
                Queue::Empty(now)
            }
            Queue::Empty(_) => Queue::Suspected { since: now, trips: 1, least: excess },
            Queue::Suspected { .. } if !is_long => Queue::Empty(now),
            Queue::Suspected { since, trips, least } if trips + 1 < SUSPECT_TRIPS || now - since < SUSPECT_FOR => {
                Queue::Suspected { since, trips: trips + 1, least: least.min(excess) }
            }
            Queue::Suspected { least, .. } => {
                self.drains += 1;
                self.free_at = self.free_at.max(now + trip.min(DRAIN_MAX));
                Queue::Draining { until: self.free_at, delay: least.min(excess) }
            }
        };
    }
}
