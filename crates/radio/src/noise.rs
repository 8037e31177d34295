//! What the air does to a packet between one sender and one receiver, on a link and on a net alike.

use std::ops::Range;

use rand::Rng;

use crate::fade::Spells;
use crate::{HEADER_BYTES, LinkConditions, Micros};

/// Why a packet never arrives.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    /// Over the MTU. It used no air time.
    TooLarge,
    /// It used no air time.
    QueueFull,
    /// It used its air time.
    Cut,
    /// Lost by chance or in a fade. It used its air time.
    Noise,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Arrival {
    pub at: Micros,
    pub bytes: Vec<u8>,
}

/// With its headers.
pub(crate) fn size(conditions: &LinkConditions, payload: &[u8]) -> Result<u32, Loss> {
    let size = u16::try_from(payload.len() + HEADER_BYTES).ok().filter(|&size| size <= conditions.mtu);
    size.map(u32::from).ok_or(Loss::TooLarge)
}

pub(crate) fn air_time(conditions: &LinkConditions, bytes: u32) -> Micros {
    (f64::from(bytes) * 8e3 / conditions.kbps).ceil() as Micros
}

/// A packet that is on the air for that time arrives once or twice, or is lost.
pub(crate) fn cross<R: Rng>(
    conditions: &LinkConditions,
    rng: &mut R,
    fade_seed: u64,
    on_air: Range<Micros>,
    mut bytes: Vec<u8>,
) -> Result<impl Iterator<Item = Arrival> + use<R>, Loss> {
    // One instant decides, so that the share lost is `loss` for packets of any size.
    let lost = if conditions.fade_ms > 0.0 {
        Spells::new(fade_seed, conditions.loss, conditions.fade_ms).is_on(on_air.start.midpoint(on_air.end))
    } else {
        rng.random_bool(conditions.loss)
    };
    if lost {
        return Err(Loss::Noise);
    }
    if rng.random_bool(conditions.corrupt) {
        flip_bits(rng, &mut bytes);
    }
    let copy = rng.random_bool(conditions.duplicate).then(|| bytes.clone());
    let mut arrive = |bytes| {
        let delay_ms = conditions.delay_ms + conditions.jitter_ms * rng.random::<f64>();
        Arrival { at: on_air.end + (delay_ms * 1e3) as Micros, bytes }
    };
    Ok(std::iter::once(arrive(bytes)).chain(copy.map(arrive)))
}

/// Flips one bit or three. An odd number can't cancel out.
fn flip_bits(rng: &mut impl Rng, bytes: &mut [u8]) {
    if bytes.is_empty() {
        return;
    }
    for _ in 0..if rng.random() { 1 } else { 3 } {
        bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
    }
}
