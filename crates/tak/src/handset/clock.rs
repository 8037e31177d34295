//! A handset's own time. It judges what is stale by that, and a radio may have booted in 1970.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};

use crate::cot::write::later;
use crate::moment::Moment;

/// Smaller differences are delays, and following them would make times go back and forth.
pub const SLACK: SignedDuration = SignedDuration::from_secs(2);
/// Events that arrive closer together than this may be a backlog, and say nothing of how a clock runs.
const TICK: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct Clock(Timestamp, Moment);

impl Default for Clock {
    fn default() -> Self {
        Self::reading(Timestamp::now())
    }
}

impl Clock {
    pub fn reading(time: Timestamp) -> Self {
        Self(time, Moment::now())
    }

    pub fn now(&self) -> Timestamp {
        later(self.0, self.1.least_age())
    }

    pub fn agrees(&self, time: Timestamp) -> bool {
        self.now().duration_since(time).abs() <= SLACK
    }

    /// Whether `time` is further on than any clock could have run, as in a backlog.
    pub fn is_outrun_by(&self, time: Timestamp) -> bool {
        time > later(self.now(), TICK)
    }

    pub fn has_run_for(&self, duration: Duration) -> bool {
        self.1.least_age() >= duration
    }

    /// Whether `time`, which agrees with it, shows a clock that has run since this one was read.
    pub fn has_run_to(&self, time: Timestamp) -> bool {
        time > self.0 && self.1.least_age() >= TICK
    }

    pub fn follow(&mut self, time: Timestamp) {
        if !self.agrees(time) {
            *self = Self::reading(time);
        }
    }
}
