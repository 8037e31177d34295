//! Draws an area around some of the devices.

use std::f64::consts::{FRAC_PI_8, TAU};

use echelon_api::Area;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::device::{Spot, position};

const SIDES: u32 = 8;
/// From its middle to a side, so that it is not empty.
const REACH_MIN_M: f64 = 10.0;

/// A regular octagon at any angle, with one of the spots in the middle, that is just large enough for `share` of them.
pub(super) fn around(rng: &mut impl Rng, spots: &[Spot], share: f64) -> Area {
    let (middle, turn) = (spots.choose(rng).copied().unwrap_or_default(), rng.random_range(0.0..TAU));
    let way = |side: u32, past: f64| (turn + TAU * f64::from(side % SIDES) / f64::from(SIDES) + past).sin_cos();
    let reach_to = |spot: &Spot| {
        let along = |(north, east)| (spot[0] - middle[0]) * east + (spot[1] - middle[1]) * north;
        (0..SIDES).map(|side| way(side, 0.0)).map(along).fold(0.0, f64::max)
    };
    let mut reaches = Vec::from_iter(spots.iter().map(reach_to));
    reaches.sort_by(f64::total_cmp);
    let inside = &reaches[..(share * spots.len() as f64).ceil() as usize];
    let radius = (inside.last().unwrap_or(&0.0) + REACH_MIN_M) / FRAC_PI_8.cos();
    let corner = |side| {
        let (north, east) = way(side, FRAC_PI_8);
        let at = position([middle[0] + radius * east, middle[1] + radius * north]);
        [at.lon, at.lat]
    };
    Area { coordinates: vec![(0..=SIDES).map(corner).collect()] }
}
