//! Fades and voices as a pure function of time, so that all who ask agree on them, in whatever order they ask.

use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

use crate::Micros;

/// Spells that take a share of the time, with exponential lengths.
///
/// The state is drawn afresh at the points of a Poisson process, as a spell with probability `share`. That is the
/// two-state Markov chain, and a spell spans 1 / (1 - `share`) gaps between points on average. Time is split into cells
/// of one mean gap, each with its own generator, so the last point before any moment is found without replaying the past.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Spells {
    seed: u64,
    share: f64,
    gap_us: f64,
}

impl Spells {
    pub(crate) fn new(seed: u64, share: f64, mean_ms: f64) -> Self {
        Self { seed, share, gap_us: (mean_ms * 1e3 * (1.0 - share)).max(1.0) }
    }

    pub(crate) fn is_on(&self, at: Micros) -> bool {
        let gaps = at as f64 / self.gap_us;
        let (mut cell, mut until) = (gaps as u64, gaps.fract());
        loop {
            match self.points(cell).take_while(|&(point, _)| point <= until).last() {
                Some((_, is_on)) => return is_on,
                None => (cell, until) = (cell.wrapping_sub(1), 1.0),
            }
        }
    }

    /// The first moment from `from` and before `until` at which a spell is on, or is not.
    pub(crate) fn first(&self, is_on: bool, from: Micros, until: Micros) -> Option<Micros> {
        if self.is_on(from) == is_on {
            return Some(from);
        }
        let moment = |cell: u64, point: f64| ((cell as f64 + point) * self.gap_us).ceil() as Micros;
        let cells = (from as f64 / self.gap_us) as u64..;
        let points = cells.flat_map(|cell| self.points(cell).map(move |(point, state)| (moment(cell, point), state)));
        let mut later = points.skip_while(|&(at, _)| at <= from).take_while(|&(at, _)| at < until);
        later.find(|&(_, state)| state == is_on).map(|(at, _)| at)
    }

    /// How far into the cell each is, and the state that it draws.
    fn points(&self, cell: u64) -> impl Iterator<Item = (f64, bool)> + use<> {
        let mut rng = SplitMix64::seed_from_u64(mix(self.seed, cell));
        let (mut point, share) = (0.0, self.share);
        std::iter::from_fn(move || {
            point -= (1.0 - rng.random::<f64>()).ln();
            (point <= 1.0).then(|| (point, rng.random_bool(share)))
        })
    }
}

/// A seed for one of many things.
pub(crate) fn mix(seed: u64, which: u64) -> u64 {
    seed ^ SplitMix64::seed_from_u64(which).random::<u64>()
}
