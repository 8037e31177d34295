//! Radios that come to a net together carry the same strays, and each would hand in all that the caller's stock lacks. So the first to
//! ask about a stream is its *courier*. The others are told the stock once that one has fallen quiet, and hand in what is still lacking.

use std::collections::BTreeSet;

use echelon_crdt::{SECOND, StreamId, Time};

use crate::period::{Period, Timer};
use crate::wire::Item;

/// A courier that sends no order for this long has handed in all.
const QUIET_AFTER: Timer = Timer::new(3 * SECOND, 2);
/// No one waits longer for a courier, and there is no second one meanwhile.
const LASTS: Time = 20 * SECOND;
/// More than a radio asks about at once.
const STREAMS_MAX: usize = 64;

/// For one radio on a net.
#[derive(Default)]
pub struct Courier {
    /// The streams that it has asked about, and has yet to be told.
    waits_for: BTreeSet<StreamId>,
    /// When it last asked about one. It does so once it is level.
    asked_at: Option<Time>,
    /// Those of which it is the courier, since when, and when it last sent an order.
    brings: BTreeSet<StreamId>,
    since: Time,
    active_at: Time,
}

impl Courier {
    /// For each item that it sends.
    pub fn note_item(&mut self, now: Time, item: &Item) {
        if matches!(item, Item::Command { .. }) {
            self.active_at = now;
        }
    }

    pub fn note_question(&mut self, now: Time) {
        self.asked_at = Some(now);
    }

    pub fn has_asked(&self) -> bool {
        self.asked_at.is_some()
    }

    /// Whether it may still wait for others to catch up before it begins.
    pub fn has_patience(&self, now: Time) -> bool {
        self.asked_at.is_some_and(|at| now - at < LASTS)
    }

    /// Returns false if the question must be answered at once.
    pub fn wait_for(&mut self, stream: StreamId) -> bool {
        let has_room = self.waits_for.len() + self.brings.len() < STREAMS_MAX;
        self.waits_for.extend(has_room.then_some(stream));
        has_room
    }

    pub fn take_questions(&mut self, now: Time) -> BTreeSet<StreamId> {
        self.brings.retain(|_| now - self.since < LASTS);
        std::mem::take(&mut self.waits_for)
    }

    pub fn appoint(&mut self, now: Time, stream: StreamId) {
        self.brings.insert(stream);
        (self.since, self.active_at) = (now, now);
    }

    /// `None` unless it is this stream's courier.
    pub fn is_busy_with(&self, now: Time, period: Period, stream: StreamId) -> Option<bool> {
        (self.brings.contains(&stream) && now - self.since < LASTS)
            .then(|| now - self.active_at < QUIET_AFTER.at(period))
    }
}
