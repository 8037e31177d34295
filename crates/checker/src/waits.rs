//! Waits, collected into a [`Spread`].

use crate::history::Micros;
use crate::report::Spread;
use crate::spans::NEVER;
use crate::time::MILLISECOND;

#[derive(Debug, Default)]
pub struct Waits(Vec<Micros>);

/// The wait between two times, the second of which may be [`NEVER`].
pub fn wait(from: Micros, until: Micros) -> Micros {
    if until == NEVER { NEVER } else { until.saturating_sub(from) }
}

impl Waits {
    pub fn push(&mut self, wait: Micros) {
        self.0.push(wait);
    }

    /// Quantiles are by nearest rank.
    pub fn spread(mut self) -> Spread {
        self.0.sort_unstable();
        let percentile = |percent: usize| {
            let wait = *self.0.get((self.0.len() * percent).div_ceil(100).checked_sub(1)?)?;
            (wait != NEVER).then(|| wait as f64 / MILLISECOND as f64)
        };
        let never = self.0.iter().rev().take_while(|&&wait| wait == NEVER).count() as u64;
        Spread { n: self.0.len() as u64, p50: percentile(50), p99: percentile(99), max: percentile(100), never }
    }
}

impl FromIterator<Micros> for Waits {
    fn from_iter<I: IntoIterator<Item = Micros>>(waits: I) -> Self {
        Self(waits.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_never_happened_voids_only_the_quantiles_that_it_reaches() {
        let spread = |never: u64| {
            (1..=100 - never).map(|ms| ms * 1000).chain((0..never).map(|_| NEVER)).collect::<Waits>().spread()
        };
        assert_eq!(spread(1), Spread { n: 100, p50: Some(50.0), p99: Some(99.0), max: None, never: 1 });
        assert_eq!(spread(2).p99, None);
        assert_eq!(Waits::default().spread(), Spread::default());
    }
}
