//! Timers that follow a net's period, which is how long a station may wait for its turn.
//!
//! A wait that suits a private link would end before the peer could speak. So each such timer is at least a number of periods: those
//! of one link, or for what crosses several, those of the whole path. Private links have no period, and leave every timer as it is.

use std::ops::Add;

use echelon_crdt::{MILLISECOND, SECOND, Time};

/// Rounded up to a step.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Period(u8);

impl Period {
    pub const NONE: Self = Self(0);
    const STEP: Time = 250 * MILLISECOND;
    /// What an advert has room for.
    const STEPS_MAX: u8 = 127;

    pub(crate) fn from_steps(steps: u8) -> Self {
        Self(steps.min(Self::STEPS_MAX))
    }

    pub(crate) fn at_least(time: Time) -> Self {
        Self::from_steps(((time + Self::STEP - 1) / Self::STEP).try_into().unwrap_or(u8::MAX))
    }

    pub(crate) fn steps(self) -> u8 {
        self.0
    }

    /// What to tell a device that was last told `told`. A crew's period rises with each newcomer, and each change that it passes on
    /// costs a letter to every device.
    pub(crate) fn roughly(self, told: Self) -> Self {
        if self.0 <= 2 * told.0 && told.0 <= 2 * self.0 { told } else { self }
    }

    pub(crate) fn time(self) -> Time {
        Time::from(self.0) * Self::STEP
    }

    /// Each change costs an advert on every link, so it falls only once the estimate is under half of it. Returns whether it changed.
    pub(crate) fn follow(&mut self, estimate: Time) -> bool {
        let next = Self::at_least(estimate);
        let changes = next > *self || 2 * next.0 < self.0;
        if changes {
            *self = next;
        }
        changes
    }
}

impl Add for Period {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::from_steps(self.0 + other.0)
    }
}

#[derive(Clone, Copy)]
pub struct Timer {
    least: Time,
    periods: Time,
}

impl Timer {
    /// However slow a net is, deadlines are 60 s.
    const MOST: Time = 45 * SECOND;

    pub const fn new(least: Time, periods: Time) -> Self {
        Self { least, periods }
    }

    pub fn times(self, factor: Time) -> Self {
        Self::new((factor * self.least).min(Self::MOST), factor * self.periods)
    }

    pub fn at(self, period: Period) -> Time {
        (self.periods * period.time()).min(Self::MOST).max(self.least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_rises_with_the_period_at_once_and_falls_only_when_that_has_halved() {
        let (timer, mut period) = (Timer::new(10 * SECOND, 8), Period::NONE);
        let waits = [0, 1_000, 2_900, 1_600, 1_200, 9_000_000].map(|ms| {
            period.follow(ms * MILLISECOND);
            timer.at(period) / SECOND
        });
        assert_eq!(waits, [10, 10, 24, 24, 10, 45]);
    }
}
