//! Texts that take room on the air.

use rand::distr::Alphanumeric;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Text that the radio can't pack.
pub fn garble(bytes: usize, seed: u64) -> String {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    (0..bytes).map(|_| random.random_range('#'..='Z')).collect()
}

/// It takes at least half as many bytes on the air.
pub fn long_text(seed: u64, length: usize) -> String {
    ChaCha8Rng::seed_from_u64(seed).sample_iter(Alphanumeric).take(length).map(char::from).collect()
}
