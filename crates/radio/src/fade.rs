//! Fades as a pure function of time, so that both directions agree on them in whatever order they ask.

use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

use crate::{LinkConditions, Micros};

/// Whether the link with this seed is in a fade at `at`.
///
/// The weather is drawn afresh at the points of a Poisson process, as a fade with probability `loss`. That is the
/// two-state Markov chain, and a fade spans 1 / (1 - `loss`) gaps between points on average. Time is split into cells
/// of one mean gap, each with its own generator, so the last point before `at` is found without replaying the past.
pub(crate) fn is_faded(seed: u64, conditions: &LinkConditions, at: Micros) -> bool {
    let gap_us = (conditions.fade_ms * 1e3 * (1.0 - conditions.loss)).max(1.0);
    let gaps = at as f64 / gap_us;
    let (mut cell, mut until) = (gaps as u64, gaps.fract());
    loop {
        let mut rng = SplitMix64::seed_from_u64(seed ^ SplitMix64::seed_from_u64(cell).random::<u64>());
        let (mut point, mut faded) = (0.0, None);
        loop {
            point -= (1.0 - rng.random::<f64>()).ln();
            if point > until {
                break;
            }
            faded = Some(rng.random_bool(conditions.loss));
        }
        match faded {
            Some(faded) => return faded,
            None => (cell, until) = (cell.wrapping_sub(1), 1.0),
        }
    }
}
