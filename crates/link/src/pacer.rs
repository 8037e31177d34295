//! Keeps the radio's own queue empty, so that an urgent frame waits for one frame at most.

use echelon_incident::{Duplex, Radio};

use crate::packet::HEADER_BYTES;
use crate::{MILLISECOND, SECOND, Time};

/// Waiting this much longer than the quickest round trip means a queue. A frame the other way explains less.
const QUEUE_DELAY: Time = 400 * MILLISECOND;

const DELAYED_TRIPS: u32 = 4;
const SLOWDOWN_MAX: f64 = 16.0;

pub struct Pacer {
    micros_per_byte: f64,
    /// The share of the configured rate that we may use: a half-duplex radio must also listen.
    share: f64,
    /// Above 1 while the link is slower than configured. Loss says nothing of that; only delay does.
    slowdown: f64,
    slowed_at: Time,
    /// The trips in a row that have met a queue, and the least that any of them waited.
    delayed: (u32, Time),
    pub free_at: Time,
}

impl Pacer {
    pub fn new(radio: Radio) -> Self {
        let share = if radio.duplex == Duplex::Half { 0.6 } else { 0.98 };
        Self {
            micros_per_byte: 8_000.0 / radio.kbps,
            share,
            slowdown: 1.0,
            slowed_at: Time::MIN,
            delayed: (0, Time::MAX),
            free_at: Time::MIN,
        }
    }

    pub fn air_time(&self, payload_bytes: usize) -> Time {
        ((payload_bytes + HEADER_BYTES) as f64 * self.micros_per_byte) as Time
    }

    pub fn sent(&mut self, now: Time, payload_bytes: usize) {
        // Timers fire a little late. Making up for that keeps a saturated link full.
        let start = if now <= self.free_at.saturating_add(3 * MILLISECOND) { self.free_at } else { now };
        self.free_at = start + (self.air_time(payload_bytes) as f64 * self.slowdown / self.share) as Time;
    }

    /// Takes a round trip's excess over the quickest, for a frame sent at `sent_at`.
    pub fn observe(&mut self, now: Time, sent_at: Time, excess: Time) {
        if excess < QUEUE_DELAY.max(2 * self.air_time(256)) {
            (self.slowdown, self.delayed) = ((self.slowdown * 0.98).max(1.0), (0, Time::MAX));
        } else if sent_at > self.slowed_at {
            self.delayed = (self.delayed.0 + 1, self.delayed.1.min(excess));
            // Jitter delays some trips; a queue delays them all.
            if self.delayed.0 >= DELAYED_TRIPS || excess > 2 * SECOND {
                let queue = std::mem::replace(&mut self.delayed, (0, Time::MAX)).1;
                self.slowdown = (self.slowdown * (1.0 + queue as f64 / SECOND as f64).min(3.0)).min(SLOWDOWN_MAX);
                self.free_at = self.free_at.max(now + (queue / 2).min(2 * SECOND));
                self.slowed_at = now;
            }
        }
    }
}
