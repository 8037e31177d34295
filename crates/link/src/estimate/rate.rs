//! How fast a link really is, from when our frames arrive.
//!
//! Loss says nothing of that. A frame arrives only after all that went before it has been sent, so each arrival sets a bound
//! on how slow the radio can be, however few answers come. If frames take ever longer they are in a queue, and the bound is
//! the rate. If they take just as long after a rest, that is the link's length.

use echelon_incident::Radio;

use crate::channel::Departure;
use crate::{MILLISECOND, SECOND, Time};

/// Jitter, or a frame the other way, explains less than this.
const MARGIN: Time = 250 * MILLISECOND;
/// A longer wait is taken for a queue, until the slowest pace has failed to shorten it.
const LENGTH_MAX: Time = 2_500 * MILLISECOND;
/// How long a wait must stay the same to be worth a rest.
const STEADY_FOR: Time = SECOND;
const HEADROOM: f64 = 1.05;
/// Without a queue, the slowdown halves in this time, or in half of it while trips are quick.
const RECOVERY: Time = 15 * SECOND;
const SLOWEST_KBPS: f64 = 1.2;
/// A lossy link is tried this many times faster than it has shown itself to be. With no answer that halves in this time,
/// and then ever sooner.
const DARING: f64 = 2.5;
const DARED_FOR: Time = 10 * SECOND;

/// A frame that the peer has acknowledged. Air times are at the configured rate.
#[derive(Clone, Copy, Default)]
pub struct Crossing {
    pub frame: Departure,
    /// From when the radio was given it until it arrived.
    pub took: Time,
    /// If not, `took` is only known to be short.
    pub is_timed: bool,
    /// The rest of the round trip. Some of that may belong to `took`, as the peer's clock is known only so well.
    pub way_back: Time,
    /// All the air time that others on the channel had taken when its answer came.
    pub others_air: Time,
}

/// The quickest crossing, by which others are timed.
#[derive(Clone, Copy, Default)]
struct Base {
    took: Time,
    air_time: Time,
}

#[derive(Clone)]
pub struct Rate {
    /// How many times slower than configured the link is.
    pub slowdown: f64,
    slowdown_max: f64,
    /// The slowdown at which frames may go with no answer, and as of when.
    dared: (f64, Time),
    base: Option<Base>,
    /// The crossing that later ones are compared with.
    anchor: Crossing,
}

impl Crossing {
    fn as_base(self) -> Base {
        Base { took: self.took, air_time: self.frame.air_time }
    }

    /// The longest wait that may be the link's length. The peer's clock may have been judged by a trip that was long only on
    /// its way back, and then a quarter of each later trip is put down to the wrong way.
    fn length_max(self) -> Time {
        LENGTH_MAX + self.way_back.min(LENGTH_MAX - self.way_back).max(0)
    }

    /// The slowest that a link of this length can be, if the radio dropped none of `frames`, which end with this one.
    fn slowest(self, length: Time, frames: &[Departure]) -> f64 {
        let bounds = frames.iter().map(|first| {
            let air = self.frame.air_so_far - first.air_so_far + first.air_time;
            (self.frame.at + self.took - length - first.at) as f64 / air.max(1) as f64
        });
        bounds.fold(f64::INFINITY, f64::min)
    }
}

impl Rate {
    pub fn new(radio: Radio) -> Self {
        let slowdown_max = (radio.kbps / SLOWEST_KBPS).max(4.0);
        Self { slowdown: 1.0, slowdown_max, dared: (f64::INFINITY, 0), base: None, anchor: Crossing::default() }
    }

    /// Whether frames are meeting no queue.
    pub fn is_clear(&self) -> bool {
        self.queued(self.anchor) < MARGIN
    }

    /// The part of a crossing that neither the link's length nor the frame's own sending explains.
    fn queued(&self, crossing: Crossing) -> Time {
        let Some(base) = self.base.filter(|_| crossing.is_timed) else { return 0 };
        let longer_by = crossing.frame.air_time - base.air_time;
        crossing.took - base.took - longer_by.max((self.slowdown * longer_by as f64) as Time)
    }

    /// The slowdown that is worth the risk of a queue while no answer comes. It is infinite if nothing has been shown.
    pub fn dared(&self, now: Time) -> f64 {
        let (slowdown, at) = self.dared;
        slowdown * ((now - at) as f64 / DARED_FOR as f64).powi(2).exp2()
    }

    /// A lossy link has just shown that it is no slower than this, or with `None` has given reason for care.
    pub fn dare(&mut self, now: Time, slowest: Option<f64>) {
        let dared = |slowest: f64| (slowest.clamp(1.0, self.slowdown_max) / DARING).min(self.dared(now));
        self.dared = (slowest.map_or(f64::INFINITY, dared), now);
    }

    /// The peer's frames on a lossy link have come at this slowdown, the last after a round trip of `trip`. The link is
    /// taken to be as fast both ways.
    pub fn heard(&mut self, now: Time, pace: f64, trip: Time) {
        if trip > 2 * LENGTH_MAX {
            self.dare(now, None);
        } else if self.is_clear() {
            self.dare(now, Some(pace * DARING));
        }
    }

    /// Takes the frames sent since the last crossing, up to this one. Returns how long it was in a queue, if the sender should
    /// rest until that is gone, and how slow the link can be, if it has shown that with no queue.
    pub fn observe(&mut self, crossing: Crossing, frames: &[Departure], is_lossy: bool) -> (Option<Time>, Option<f64>) {
        let base = self.lower_base(crossing);
        let alone = HEADROOM * crossing.slowest(-crossing.way_back, &[crossing.frame]);
        self.slowdown = self.slowdown.min(alone).max(1.0);

        let earlier = std::mem::replace(&mut self.anchor, crossing);
        let (queued, was_queued) = (self.queued(crossing), self.queued(earlier));
        let elapsed = crossing.frame.at - earlier.frame.at;
        let air = crossing.frame.air_so_far + crossing.others_air - earlier.frame.air_so_far - earlier.others_air;
        let arriving = elapsed + crossing.took - earlier.took;
        // The link's slowdown, if it was busy throughout and dropped nothing. Otherwise it is no slower.
        let pace = HEADROOM * arriving as f64 / air.max(1) as f64;
        // A wait that has grown from another is a queue. One alone may be a longer link, up to a point.
        let is_growing = was_queued >= MARGIN && queued > was_queued + MARGIN;
        let is_draining = queued < was_queued - MARGIN;
        let length_max = crossing.length_max();
        // A full queue drops frames, and so seems to keep up.
        let has_kept_up = !is_growing && queued.max(was_queued) < length_max;
        let shown = has_kept_up.then(|| crossing.slowest(-crossing.way_back, frames).min(pace));

        // What came so soon after a long wait was not behind a full queue. The peer may only have been paused.
        if is_draining && (was_queued < length_max || arriving < was_queued / 2) {
            self.slowdown = self.slowdown.min(pace).max(1.0);
        }
        if queued < MARGIN {
            let half_life = if crossing.is_timed { RECOVERY } else { RECOVERY / 2 };
            let halvings = elapsed.clamp(0, RECOVERY / 5) as f64 / half_life as f64;
            self.slowdown = (self.slowdown / halvings.exp2()).max(1.0);
            return (None, shown);
        }

        let length = (base.took - (self.slowdown * base.air_time as f64) as Time).max(0)
            + if is_growing { 0 } else { LENGTH_MAX };
        let explains = pace.min(HEADROOM * crossing.slowest(length, frames)).min(self.slowdown_max);
        if was_queued >= MARGIN && !is_growing && !is_draining {
            let has_rested = elapsed - (self.slowdown * air as f64) as Time >= queued.min(LENGTH_MAX) * 3 / 4;
            if has_rested && (queued < length_max || self.slowdown >= explains) {
                self.base = Some(crossing.as_base());
                return (None, shown);
            }
            if elapsed < STEADY_FOR || queued < length_max {
                self.anchor = earlier;
                return ((elapsed >= STEADY_FOR).then_some(queued), shown);
            }
        }
        // One very long wait may be a pause of the peer's, but a lossy link can't wait for another.
        if is_growing || (queued > length_max && (is_lossy || was_queued >= MARGIN)) {
            // So long a queue has likely been full, and the link is then slower than it seems.
            let least = if queued > 2 * LENGTH_MAX { alone.min(self.slowdown_max / 2.0) } else { 1.0 };
            self.slowdown = self.slowdown.max(explains).max(least);
        }
        ((was_queued >= MARGIN || queued > length_max).then(|| self.queued(crossing).max(0)), shown)
    }

    fn lower_base(&mut self, crossing: Crossing) -> Base {
        let delay = |base: Base| base.took - base.air_time;
        if self.base.is_none_or(|base| delay(crossing.as_base()) <= delay(base)) {
            let is_plausible = crossing.is_timed && (self.base.is_some() || crossing.took < LENGTH_MAX);
            self.base = Some(if is_plausible { crossing.as_base() } else { Base::default() });
        }
        self.base.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2347.
    #[test]
    fn a_long_link_is_not_taken_for_a_slow_one_when_the_peers_clock_is_misjudged() {
        let slowdown = |took, way_back| {
            let mut rate = Rate::new(Radio::default());
            for number in 0..5 {
                let air_time = 20 * MILLISECOND;
                let frame = Departure { at: number * 4 * SECOND, air_time, air_so_far: (1 + 10 * number) * air_time };
                let quick = Crossing { frame, took: 2 * air_time, ..Crossing::default() };
                let crossing = if number == 0 { quick } else { Crossing { took, way_back, is_timed: true, ..quick } };
                rate.observe(crossing, &[frame], true);
            }
            rate.slowdown
        };
        assert_eq!(slowdown(3 * SECOND, SECOND), 1.0);
        assert!(slowdown(4 * SECOND, 0) > 4.0, "that is a queue");
    }
}
