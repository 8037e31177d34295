//! Separate streams of random numbers from one seed, so that a change to one part of a run leaves the others alone.

use rand::{Rng, SeedableRng};

pub type Generator = rand_xoshiro::Xoshiro256PlusPlus;

/// The stream for one `purpose`, and within that for one `index`, such as a node or a step.
pub fn generator(seed: u64, purpose: &str, index: u64) -> Generator {
    let parts = purpose.bytes().map(u64::from).chain([index]);
    parts.fold(Generator::seed_from_u64(seed), |mut rng, part| Generator::seed_from_u64(rng.random::<u64>() ^ part))
}
