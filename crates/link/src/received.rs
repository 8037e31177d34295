//! The frames that have come: which of them are new, and what the next acknowledgment says.

use std::collections::VecDeque;

use crate::Time;
use crate::estimate::QUICK;
use crate::outgoing::TIMED_FOR;
use crate::packet::{Ack, Ask, Stamp};

/// Even on a quick link, one frame in so many says when the highest arrived, so that the peer knows our clock in advance.
const STAMPED_EVERY: u64 = 16;

pub struct Received {
    /// One more than the highest number received, and when that one came.
    pub expected: u64,
    pub highest_at: Time,
    /// The same two for the highest that we own up to, and for the one that was before the last frame came.
    owned: (u64, Time),
    owned_before: (u64, Time),
    /// Bit n is for the frame n below the highest: whether it came, and whether we own up to it.
    seen: u64,
    accepted: u64,
    /// Frames of which the peer may never have been told, the latest first, each with the first of ours that could tell it.
    untold: VecDeque<(u64, u64)>,
    pub ack_due: Option<Time>,
    /// What `expected` was in our last acknowledgment.
    acknowledged: u64,
    /// The round trip that the last frame ended.
    pub trip: Time,
}

impl Received {
    pub fn new(now: Time) -> Self {
        let untold = VecDeque::new();
        Self {
            expected: 0,
            highest_at: now,
            owned: (0, now),
            owned_before: (0, now),
            seen: 0,
            accepted: 0,
            untold,
            ack_due: None,
            acknowledged: 0,
            trip: 0,
        }
    }

    /// Returns false for a frame that has come before, or is too old to tell.
    pub fn admit(&mut self, now: Time, number: u64, ask: Ask) -> bool {
        if let Some(skipped) = number.checked_sub(self.expected) {
            let shift = (skipped + 1).min(u64::from(u64::BITS)) as u32;
            (self.seen, self.accepted) = (self.seen.unbounded_shl(shift), self.accepted.unbounded_shl(shift));
            (self.expected, self.highest_at) = (number + 1, now);
        }
        let bit = self.bit(number);
        if bit == 0 || self.seen & bit != 0 {
            return false;
        }
        self.seen |= bit;
        self.accepted |= bit;
        self.owned_before = self.owned;
        if number >= self.owned.0 {
            self.owned = (number + 1, now);
        }
        if let Some(delay) = ask.delay() {
            self.ack_due = Some(self.ack_due.map_or(now + delay, |due| due.min(now + delay)));
        }
        // An acknowledgment tells of only so many frames, and it too may be lost.
        if self.ack_due.is_some() && self.expected - self.acknowledged >= Ack::EARLIER_BITS / 2 {
            self.ack_due = Some(now);
        }
        true
    }

    /// 0 for a frame too old to remember.
    fn bit(&self, number: u64) -> u64 {
        u32::try_from(self.expected - 1 - number).map_or(0, |below| 1u64.unbounded_shl(below))
    }

    /// Every acknowledgment from our frame `from` on names this frame, until the peer has heard one.
    pub fn keep_telling(&mut self, number: u64, from: u64) {
        self.untold.truncate(Ack::OLDER_MAX);
        self.untold.insert(self.untold.partition_point(|&(other, _)| other > number), (number, from));
    }

    /// The peer has heard our frame before `confirmed`.
    pub fn told(&mut self, confirmed: u64) {
        self.untold.retain(|&(_, from)| from >= confirmed);
        if self.untold.is_empty() {
            self.untold.shrink_to_fit();
        }
    }

    /// Treats the frame that has just come as lost after all.
    pub fn disown(&mut self, number: u64) {
        self.accepted &= !self.bit(number);
        self.untold.retain(|&(other, _)| other != number);
        self.owned = self.owned_before;
    }

    /// For our frame with this number.
    pub fn acknowledge(&mut self, now: Time, number: u64, ask: Ask) -> Ack {
        (self.ack_due, self.acknowledged) = (None, self.expected);
        self.ack(now, number, ask)
    }

    pub fn ack(&self, now: Time, number: u64, ask: Ask) -> Ack {
        let (expected, highest_at) = self.owned;
        let earlier = u32::try_from(self.expected - expected + 1).map_or(0, |shift| self.accepted.unbounded_shr(shift));
        let held = now - highest_at;
        let is_stamped = (self.trip >= QUICK || number % STAMPED_EVERY == 1) && held < TIMED_FOR;
        let arrived = is_stamped.then(|| Stamp::new(highest_at));
        Ack::new(ask, expected, earlier as u8, held, arrived).with_older(self.untold.iter().map(|&(number, _)| number))
    }
}
