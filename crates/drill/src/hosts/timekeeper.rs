//! Keeps this host's clock with another's, by the round trips of beacons.

use echelon_scenario::{MILLISECOND, Micros, SECOND};

use crate::Stopwatch;

/// The quickest round trip of each window is the one that counts, as it has waited least in queues.
const WINDOW: Micros = 2 * SECOND;
/// At ten ticks a second, this outruns any quartz clock's drift.
const NUDGE_MAX_US: i64 = 100;

/// One round trip. The true offset is within half of it of the estimate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reading {
    /// How far the other clock is ahead.
    pub offset_us: i64,
    pub round_trip_us: Micros,
}

impl Reading {
    /// `sent` and `back` are by this host's clock, and the two between by the other's. `None` if the other's jumped between
    /// them, as it does when that host rejoins.
    pub fn new(sent: Micros, arrived: Micros, answered: Micros, back: Micros) -> Option<Self> {
        let (out, home) = (arrived as i64 - sent as i64, back as i64 - answered as i64);
        (out + home >= -2 * NUDGE_MAX_US)
            .then_some(Self { offset_us: (out - home) / 2, round_trip_us: (out + home).max(0) as Micros })
    }
}

#[derive(Default)]
pub struct Timekeeper {
    /// When the window's first reading came, and its best one.
    window: Option<(Micros, Reading)>,
    quickest: Option<Micros>,
    owed_us: i64,
}

impl Timekeeper {
    pub fn take(&mut self, now: Micros, reading: Reading) {
        let (_, best) = self.window.get_or_insert((now, reading));
        if reading.round_trip_us < best.round_trip_us {
            *best = reading;
        }
    }

    /// The best reading of a window that has ended.
    pub fn close_window(&mut self, now: Micros) -> Option<Reading> {
        self.window.take_if(|(began, _)| *began + WINDOW <= now).map(|(_, best)| best)
    }

    /// Aims the clock by a window's reading, unless the network was so slow that it would do more harm than drift.
    /// Says whether it did.
    pub fn aim(&mut self, reading: Reading) -> bool {
        let quickest = self.quickest.unwrap_or(Micros::MAX).min(reading.round_trip_us);
        self.quickest = Some(quickest);
        let is_quick = reading.round_trip_us <= 2 * quickest + MILLISECOND;
        if is_quick {
            self.owed_us = reading.offset_us;
        }
        is_quick
    }

    pub fn steer(&mut self, clock: &Stopwatch) {
        let nudge = self.owed_us.clamp(-NUDGE_MAX_US, NUDGE_MAX_US);
        self.owed_us -= nudge;
        clock.nudge(nudge);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quickest_round_trip_of_a_window_gives_the_offset() {
        // The other clock is 5 ms ahead, and takes 70 µs to answer.
        let trip =
            |sent, out, home| Reading::new(sent, sent + out + 5000, sent + out + 5070, sent + out + 70 + home).unwrap();
        let mut keeper = Timekeeper::default();
        for (sent, out, home) in [(0, 9000, 200), (100_000, 200, 200), (200_000, 200, 40_000)] {
            keeper.take(sent, trip(sent, out, home));
        }
        assert_eq!(keeper.close_window(WINDOW - 1), None);
        let best = keeper.close_window(WINDOW).unwrap();
        assert_eq!(best, Reading { offset_us: 5000, round_trip_us: 400 });
        keeper.aim(best);
        keeper.aim(trip(0, 200, 40_000));
        assert_eq!(keeper.owed_us, 5000);
    }

    #[test]
    fn an_answer_from_a_clock_that_has_just_jumped_is_no_reading() {
        assert_eq!(Reading::new(187 * SECOND, 2 * SECOND, 187 * SECOND + 500, 187 * SECOND + 1000), None);
    }
}
