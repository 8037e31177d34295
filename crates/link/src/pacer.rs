//! Keeps the radio's own queue empty, so that an urgent frame waits for one frame at most.
//!
//! Loss says nothing of congestion; only delay does. But a long trip may also be a long link, so when trips grow the
//! pacer stops for long enough to empty any queue. If the next trip is quick there was one, and it slows down. Until
//! any trip has told it so, it sends only so much that is unconfirmed, and then a trickle.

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
/// Without a queue, the slowdown halves in this time, and then ever faster.
const RECOVERY: Time = 20 * SECOND;
/// How much we send at full pace with no answer, beyond what two trips take. A faint link's answers are rare.
const BLIND_FRAMES: u64 = 12;
const BLIND_BYTES: usize = 4_500;
const BLIND_BYTES_IF_FAINT: usize = 20_000;
/// The slowdown after that.
const TRICKLE: f64 = 10.0;
const TRICKLE_WAIT_MAX: Time = SECOND;
/// On a half-duplex radio, how much of the peer's air time counts against ours. With the share below, two busy ends
/// take just under half each.
const YIELD: f64 = 0.65;

/// A frame's round trip, without its air time or the peer's holding.
#[derive(Clone, Copy)]
pub struct Trip {
    pub sent_at: Time,
    pub air_time: Time,
    /// The air time of all frames up to this one, at the configured rate.
    pub air_so_far: Time,
    pub took: Time,
}

#[derive(Clone, Copy)]
enum Queue {
    Empty,
    Suspected {
        since: Time,
        first: Trip,
        trips: u32,
        least: Time,
    },
    /// `slowdown` is what the link's pace seemed to be while the trips were long.
    Draining {
        until: Time,
        delay: Time,
        slowdown: f64,
    },
}

pub struct Pacer {
    micros_per_byte: f64,
    /// The share of the configured rate that we may use: a half-duplex radio must also listen.
    share: f64,
    is_shared: bool,
    /// Above 1 while the link is slower than configured.
    slowdown: f64,
    /// When a queue was last found, and the slowdown set then.
    slowed: (Time, f64),
    quickest: Time,
    queue: Queue,
    /// When the radio is free for an acknowledgment, which holds up the peer if it waits.
    pub ack_free_at: Time,
    /// When it is free if the peer's share of a half-duplex radio is counted.
    shared_free_at: Time,
    /// When the radio is free at a trickle.
    trickle_at: Time,
    /// When the radio is free if all but our own last frame is disregarded.
    pub urgent_free_at: Time,
    pub drains: u64,
}

impl Pacer {
    pub fn new(radio: Radio) -> Self {
        let is_shared = radio.duplex == Duplex::Half;
        Self {
            micros_per_byte: 8_000.0 / radio.kbps,
            share: if is_shared { 0.8 } else { 0.98 },
            is_shared,
            slowdown: 1.0,
            slowed: (0, 1.0),
            quickest: 0,
            queue: Queue::Empty,
            ack_free_at: Time::MIN,
            shared_free_at: Time::MIN,
            trickle_at: Time::MIN,
            urgent_free_at: Time::MIN,
            drains: 0,
        }
    }

    pub fn air_time(&self, payload_bytes: usize) -> Time {
        ((payload_bytes + HEADER_BYTES) as f64 * self.micros_per_byte) as Time
    }

    fn span(&self, payload_bytes: usize, slowdown: f64) -> Time {
        (self.air_time(payload_bytes) as f64 * slowdown / self.share) as Time
    }

    pub fn is_slowed(&self) -> bool {
        self.slowdown > 2.0
    }

    pub fn suspects_queue(&self) -> bool {
        !matches!(self.queue, Queue::Empty)
    }

    /// Takes how many frames may still be in the radio's queue, and their air time.
    pub fn free_at(&self, (frames, air): (u64, Time), is_faint: bool) -> Time {
        let allowed = 2 * self.quickest + self.air_time(if is_faint { BLIND_BYTES_IF_FAINT } else { BLIND_BYTES });
        let is_blind = frames > BLIND_FRAMES && air > allowed;
        self.ack_free_at.max(self.shared_free_at).max(if is_blind { self.trickle_at } else { Time::MIN })
    }

    pub fn sent(&mut self, now: Time, payload_bytes: usize) {
        let slowdown = match self.queue {
            // The trip that tells whether there was a queue must not meet a new one.
            Queue::Draining { slowdown, .. } => TRICKLE.max(1.5 * slowdown),
            _ => self.slowdown,
        };
        // Timers fire a little late. Making up for that keeps a saturated link full.
        let start =
            if (0..=3 * MILLISECOND).contains(&now.saturating_sub(self.ack_free_at)) { self.ack_free_at } else { now };
        if self.is_shared {
            self.shared_free_at = self.shared_free_at.max(start) + self.span(payload_bytes, self.slowdown);
        }
        self.trickle_at =
            now + self.span(payload_bytes, if self.is_shared { 2.0 * TRICKLE } else { TRICKLE }).min(TRICKLE_WAIT_MAX);
        self.urgent_free_at = start + self.span(payload_bytes, self.slowdown);
        self.ack_free_at = self.ack_free_at.max(start + self.span(payload_bytes, slowdown));
    }

    /// A frame has come, after `skipped` that did not.
    pub fn heard(&mut self, now: Time, payload_bytes: usize, skipped: u64) {
        if self.is_shared {
            let busy = self.span(payload_bytes, self.slowdown) * (1 + skipped.min(3) as Time);
            let free_at = self.shared_free_at.max(now - busy) + (busy as f64 * YIELD) as Time;
            // After a pause, many frames are read at once whose air time is long past.
            self.shared_free_at = free_at.min(now + 2 * self.span(256, self.slowdown));
        }
    }

    fn drain(&mut self, now: Time, delay: Time, slowdown: f64) -> Queue {
        self.drains += 1;
        self.ack_free_at = self.ack_free_at.max(now + (delay * 3 / 2).min(DRAIN_MAX));
        Queue::Draining { until: self.ack_free_at, delay, slowdown }
    }

    pub fn observe(&mut self, now: Time, trip: Trip) {
        self.quickest = self.quickest.min(trip.took);
        let excess = trip.took - self.quickest;
        let is_long = excess >= QUEUE_DELAY.max(self.span(256, self.slowdown.max(2.0)));
        self.queue = match self.queue {
            Queue::Draining { until, .. } if trip.sent_at < until => self.queue,
            // A queue would have shrunk, or would still be growing.
            Queue::Draining { delay, .. } if (delay * 3 / 4..delay * 5 / 4).contains(&excess) => {
                (self.quickest, self.slowed) = (trip.took, (now, self.slowdown));
                Queue::Empty
            }
            Queue::Draining { delay, slowdown, .. } if excess > delay => self.drain(now, excess, slowdown.max(TRICKLE)),
            Queue::Draining { slowdown, .. } => {
                (self.slowdown, self.slowed) = (slowdown, (now, slowdown));
                Queue::Empty
            }
            _ if !is_long => {
                let halvings = ((now - self.slowed.0) as f64 / RECOVERY as f64).powi(2).min(8.0);
                // A radio that was still so slow could not have been this quick.
                self.slowed.1 =
                    self.slowed.1.min(halvings.exp2() * 1.25 * (1.0 + trip.took as f64 / trip.air_time as f64));
                self.slowdown = (self.slowed.1 / halvings.exp2()).max(self.slowdown / 1.2).max(1.0);
                Queue::Empty
            }
            Queue::Empty => Queue::Suspected { since: now, first: trip, trips: 1, least: excess },
            Queue::Suspected { since, first, trips, least }
                if trips + 1 < SUSPECT_TRIPS || now - since < SUSPECT_FOR =>
            {
                Queue::Suspected { since, first, trips: trips + 1, least: least.min(excess) }
            }
            Queue::Suspected { first, least, .. } => {
                // Behind a queue, frames arrive at the link's own pace.
                let arriving = (trip.sent_at + trip.took) - (first.sent_at + first.took);
                let pace = arriving as f64 / (trip.air_so_far - first.air_so_far).max(1) as f64;
                let delay = least.midpoint(excess);
                let most = self.slowdown * (1.0 + delay as f64 / SECOND as f64 * 2.0);
                let slowdown = (1.25 * pace.min(most).max(self.slowdown)).min(SLOWDOWN_MAX);
                self.drain(now, excess, slowdown)
            }
        };
    }
}
