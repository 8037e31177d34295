//! What one device senses as it moves about.

use std::f64::consts::TAU;

use echelon_api::{Capabilities, Position, Readings};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::StandardNormal;

use crate::Micros;

/// Where the middle of the fire is.
const ORIGIN: Position = Position { lat: 39.75, lon: -121.5 };
const METRES_PER_DEGREE: f64 = 111_320.0;
/// The standard deviation along each axis.
const GPS_NOISE_M: f64 = 3.0;
/// The time over which a reading's drift forgets where it was.
const DRIFT_S: f64 = 1800.0;
/// How long a device takes to cross its patch, roughly.
const LEG_S: f64 = 200.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Handheld,
    Engine,
    WeatherSensor,
    Drone,
}

/// A reading's name, the range in which it drifts, and the standard deviation of its noise. The last digit is 0.1.
struct Gauge(&'static str, f64, f64, f64);

const BATTERY: Gauge = Gauge("battery_pct", 20.0, 97.0, 0.3);

impl Kind {
    /// Takes a share from 0 to 1.
    pub(super) fn at_quantile(share: f64) -> Self {
        match share {
            ..0.70 => Self::Handheld,
            ..0.85 => Self::Engine,
            ..0.95 => Self::WeatherSensor,
            _ => Self::Drone,
        }
    }

    fn metres_per_s(self) -> f64 {
        match self {
            Self::Handheld => 1.0,
            Self::Engine => 10.0,
            Self::WeatherSensor => 0.0,
            Self::Drone => 20.0,
        }
    }

    fn gauges(self) -> &'static [Gauge] {
        match self {
            Self::Handheld => &[BATTERY],
            Self::Engine => &[Gauge("water_l", 200.0, 2800.0, 0.5)],
            Self::WeatherSensor => &[
                Gauge("temperature_c", 18.0, 42.0, 0.3),
                Gauge("humidity_pct", 6.0, 40.0, 0.3),
                Gauge("wind_kph", 8.0, 55.0, 1.0),
                Gauge("wind_deg", 180.0, 340.0, 2.0),
            ],
            Self::Drone => &[Gauge("altitude_m", 40.0, 400.0, 0.5), BATTERY],
        }
    }

    /// Each capability that the kind may have, and the values that it takes with equal chance. Zero is none.
    fn skills(self) -> &'static [(&'static str, &'static [i64])] {
        match self {
            Self::Handheld => &[("medic", &[1, 0, 0, 0]), ("sawyer", &[1, 0, 0])],
            Self::Engine => &[("pump_lpm", &[190, 380, 570, 950, 1900]), ("medic", &[1, 0, 0])],
            Self::WeatherSensor => &[("thermal_camera", &[1, 0, 0])],
            Self::Drone => &[("thermal_camera", &[1, 1, 2])],
        }
    }
}

/// Metres east and north of the origin.
pub(super) type Spot = [f64; 2];

pub(super) fn position(spot: Spot) -> Position {
    let [east, north] = spot.map(|metres| metres / METRES_PER_DEGREE);
    Position { lat: round(ORIGIN.lat + north, 1e5), lon: round(ORIGIN.lon + east / ORIGIN.lat.to_radians().cos(), 1e5) }
}

/// A point drawn evenly from a disc.
pub(super) fn near(rng: &mut impl Rng, centre: Spot, radius_m: f64) -> Spot {
    let (distance, (north, east)) = (radius_m * rng.random::<f64>().sqrt(), (TAU * rng.random::<f64>()).sin_cos());
    [centre[0] + distance * east, centre[1] + distance * north]
}

/// It goes in straight lines between random points of its patch. It is brought up to date only when it is asked.
#[derive(Debug, Clone)]
pub(super) struct Device {
    kind: Kind,
    patch: Spot,
    pub(super) spot: Spot,
    waypoint: Spot,
    /// Each gauge's drift, as a standard normal variable.
    drifts: [f64; 4],
    as_of: Micros,
    pub(super) capabilities: Capabilities,
}

impl Device {
    pub(super) fn new(rng: &mut impl Rng, kind: Kind, patch: Spot) -> Self {
        let spot = near(rng, patch, 200.0);
        let drifts = [(); 4].map(|()| rng.sample(StandardNormal));
        Self { kind, patch, spot, waypoint: spot, drifts, as_of: 0, capabilities: draw_capabilities(rng, kind) }
    }

    pub(super) fn change_capabilities(&mut self, rng: &mut impl Rng) {
        let mut draws = std::iter::repeat_with(|| draw_capabilities(rng, self.kind));
        self.capabilities = draws.find(|drawn| *drawn != self.capabilities).expect("the draws never end");
    }

    pub(super) fn sense(&mut self, rng: &mut impl Rng, at: Micros) -> (Position, Readings) {
        let elapsed_s = at.saturating_sub(self.as_of) as f64 / 1e6;
        self.as_of = self.as_of.max(at);
        self.travel(rng, elapsed_s);
        let mut normal = || rng.sample::<f64, _>(StandardNormal);
        let position = position(self.spot.map(|metres| metres + GPS_NOISE_M * normal()));
        // An Ornstein-Uhlenbeck step, which is exact over any gap, squeezed into the gauge's range.
        let kept = (-elapsed_s / DRIFT_S).exp();
        let readings =
            self.kind.gauges().iter().zip(&mut self.drifts).map(|(&Gauge(name, low, high, noise), drift)| {
                *drift = *drift * kept + (1.0 - kept * kept).sqrt() * normal();
                let value = low + (high - low) / (1.0 + (-*drift).exp());
                (name.to_owned(), round(value + noise * normal(), 10.0))
            });
        (position, readings.collect())
    }

    fn travel(&mut self, rng: &mut impl Rng, elapsed_s: f64) {
        let speed = self.kind.metres_per_s();
        // After a hundred legs it could be anywhere in its patch, so a longer gap needs no more of them.
        let mut left_m = speed * elapsed_s.min(100.0 * LEG_S);
        while left_m > 0.0 {
            let way = [0, 1].map(|axis| self.waypoint[axis] - self.spot[axis]);
            let leg_m = way[0].hypot(way[1]);
            if leg_m > left_m {
                self.spot = [0, 1].map(|axis| self.spot[axis] + way[axis] * left_m / leg_m);
            } else {
                (self.spot, self.waypoint) = (self.waypoint, near(rng, self.patch, speed * LEG_S));
            }
            left_m -= leg_m;
        }
    }
}

fn draw_capabilities(rng: &mut impl Rng, kind: Kind) -> Capabilities {
    let drawn = kind.skills().iter().map(|(name, values)| (*name, *values.choose(rng).expect("there are values")));
    drawn.filter(|&(_, value)| value != 0).map(|(name, value)| (name.to_owned(), value)).collect()
}

fn round(value: f64, steps_per_unit: f64) -> f64 {
    (value * steps_per_unit).round() / steps_per_unit
}
