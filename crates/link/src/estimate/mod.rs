//! What is known of the link to one peer: its rate, its chance of delivering a frame, and its round trip. Every judgment
//! of a link follows from these three.
//!
//! A link is *lossy* while that chance is under a quarter. It is *poor* if that has lasted, or if it runs at under a
//! third of its rate, and any other way is then preferred.

mod delivery;
mod rate;
mod round_trip;

pub use delivery::Delivery;
use echelon_incident::Radio;
pub use rate::{Crossing, Rate};
pub use round_trip::{QUICK, RoundTrip};

use crate::Time;
use crate::channel::Departure;

/// A link is bad if it delivers less than this share of its frames, or is this many times slower than configured.
const LOSSY_BELOW: f64 = 0.25;
const SLOW_ABOVE: f64 = 3.0;
/// A bad link is waited for longer in proportion, up to this many times.
const PATIENCE_MAX: f64 = 5.0;

#[derive(Clone)]
pub struct Estimate {
    pub(crate) rate: Rate,
    /// Towards the peer, and from it.
    pub(crate) outward: Delivery,
    pub(crate) inward: Delivery,
    pub(crate) trips: RoundTrip,
    pub(crate) period: Time,
    /// A net's rate is shared out in turns, so no delay there says anything of it.
    pub(crate) is_on_net: bool,
}

impl Estimate {
    pub(crate) fn new(radio: Radio) -> Self {
        Self {
            rate: Rate::new(radio),
            outward: Delivery::new(),
            inward: Delivery::new(),
            trips: RoundTrip::default(),
            period: 0,
            is_on_net: false,
        }
    }

    /// The link is what it was under the session before. The peer's clock may be a new one.
    pub(crate) fn continue_from(&mut self, earlier: &Self) {
        (self.rate.slowdown, self.outward, self.inward) = (earlier.rate.slowdown, earlier.outward, earlier.inward);
    }

    /// Takes our frames since the last crossing, up to this one. Returns the wait in a queue that should now drain.
    pub(crate) fn crossed(&mut self, now: Time, crossing: Crossing, frames: &[Departure]) -> Option<Time> {
        let (queued, slowest) = self.rate.observe(crossing, frames, self.is_lossy());
        // Unless those before it were lost, it may have crossed before the link went bad.
        self.rate.dare(now, slowest.filter(|_| self.outward.chance() < LOSSY_BELOW));
        queued
    }

    /// A period that suits the configured rate, made to suit the true one.
    pub fn stretch(&self, period: Time) -> Time {
        (period as f64 * self.rate.slowdown) as Time
    }

    /// A wait for an answer that suits an ordinary link, made to suit this one.
    pub fn allow(&self, wait: Time) -> Time {
        (wait as f64 * (LOSSY_BELOW * self.rate.slowdown / self.chance()).clamp(1.0, PATIENCE_MAX)) as Time
    }

    /// The chance that a frame crosses just now, in the worse direction.
    pub fn chance(&self) -> f64 {
        self.outward.chance().min(self.inward.chance())
    }

    /// Without our frame's air time or the peer's holding.
    pub fn round_trip(&self) -> Option<Time> {
        self.trips.usual()
    }

    /// How long a station may wait for its turn on this link's radio. It is zero on a private link. The round trip leaves out
    /// the time that the peer held a frame, and so can't show this.
    pub fn period(&self) -> Time {
        self.period
    }

    /// For people: the shares of frames lost towards the peer, and from it.
    pub fn loss(&self) -> (f64, f64) {
        (self.outward.observed_loss(), self.inward.observed_loss())
    }

    /// Whether only the odd frame gets through just now. After a short outage it seems so for a moment.
    pub fn is_lossy(&self) -> bool {
        self.chance() < LOSSY_BELOW
    }

    /// Whether it has long been lossy, or is slow, so that any other way is better.
    pub fn is_poor(&self) -> bool {
        self.outward.lasting().min(self.inward.lasting()) < LOSSY_BELOW || self.rate.slowdown > SLOW_ABOVE
    }
}
