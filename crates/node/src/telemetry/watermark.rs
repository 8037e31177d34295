//! When a link may claim a watermark.

use echelon_crdt::{SECOND, Time};

use crate::period::{Period, Timer};
use crate::replica::Watermark;

/// How often a link claims one, at most.
const PERIOD: Timer = Timer::new(5 * SECOND, 4);

/// A watermark that held for this node at some time holds for its peer once all news up to that time is acknowledged.
#[derive(Default)]
pub struct WatermarkClaim {
    rising: Option<(Time, Watermark)>,
    /// The next starts to rise no sooner, so that it is fresh when it is claimed.
    rests_until: Time,
    pub reached: Option<Watermark>,
}

impl WatermarkClaim {
    /// Returns whether a new one has been reached.
    pub fn advance(
        &mut self,
        now: Time,
        period: Period,
        owes_from: impl Fn(Time) -> bool,
        ours: impl Fn() -> Watermark,
    ) -> bool {
        let reached = self.rising.take_if(|(since, _)| !owes_from(*since));
        if self.rising.is_none() && now >= self.rests_until {
            (self.rising, self.rests_until) = (Some((now, ours())), now + PERIOD.at(period));
        }
        reached.map(|(_, watermark)| self.reached = Some(watermark)).is_some()
    }
}
