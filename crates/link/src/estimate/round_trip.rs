//! How long a frame and its answer take, and how much of that is the way there.

use crate::packet::Stamp;
use crate::{MILLISECOND, SECOND, Time};

/// A trip this short has met no queue worth knowing of, so its answer need not say when the frame arrived.
pub const QUICK: Time = 250 * MILLISECOND;

/// A trip that is longer than this is no likelier to be the link's than a pause's.
const PLAUSIBLE_MAX: Time = 5 * SECOND;

#[derive(Clone, Default)]
pub struct RoundTrip {
    usual: Option<Time>,
    variation: Time,
    latest: Time,
    /// When the first of the odd trips that have come since the last usual one ended.
    odd_since: Option<Time>,
    /// How far the peer's clock is ahead of ours. It is no further out than the shortest recent trip is long.
    offset: Option<Time>,
}

impl RoundTrip {
    pub fn usual(&self) -> Option<Time> {
        self.usual
    }

    pub fn variation(&self) -> Time {
        self.variation
    }

    /// For a trip that has just ended.
    pub fn record(&mut self, now: Time, trip: Time) {
        let usual = self.usual.unwrap_or(trip);
        self.latest = trip;
        let is_odd =
            trip.max(usual) > 2 * trip.min(usual) + 500 * MILLISECOND || (self.usual.is_none() && trip > PLAUSIBLE_MAX);
        // A pause at either end lengthens every trip that is under way. If a later one is odd too, the link has changed.
        if is_odd {
            match self.odd_since {
                Some(since) if trip <= PLAUSIBLE_MAX || now - trip >= since => {
                    (self.usual, self.variation, self.odd_since) = (Some(trip), trip / 16, None);
                }
                _ => _ = self.odd_since.get_or_insert(now),
            }
            return;
        }
        self.odd_since = None;
        self.variation += ((trip - usual).abs() - self.variation) / 4;
        self.usual = Some(usual + (trip - usual) / 8);
    }

    /// Longer than nearly every trip.
    pub fn longest(&self) -> Time {
        self.usual.map_or(400 * MILLISECOND, |usual| (usual + 4 * self.variation).max(self.latest) + 60 * MILLISECOND)
    }

    /// How much of a trip that began at `left_at` was the way there.
    pub fn way_there(&mut self, left_at: Time, arrived: Stamp, trip: Time) -> Time {
        let offset = self.offset.get_or_insert(arrived.since(left_at) - trip / 2);
        let shown = arrived.since(left_at + *offset);
        // Whatever lies outside the trip is an error in the offset, as the two clocks drift apart.
        let way = shown.clamp(0, trip);
        *offset += shown - way;
        way
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_trips_that_one_pause_has_lengthened_are_not_taken_for_the_link_s() {
        for before in [None, Some(100 * MILLISECOND)] {
            let mut trips = RoundTrip::default();
            before.into_iter().for_each(|trip| trips.record(SECOND, trip));
            (0..5).for_each(|frame| trips.record(50 * SECOND, (40 - frame) * SECOND));
            assert_eq!(trips.usual(), before);
            trips.record(60 * SECOND, 8 * SECOND);
            assert_eq!(trips.usual(), Some(8 * SECOND), "that frame left after the pause");
        }
    }
}
