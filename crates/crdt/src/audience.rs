//! The part of its target that an order is for. It is in the signed body, as the header's bytes can never change. So the order
//! travels to the whole target, like any other.

use std::fmt;

use echelon_incident::Topology;
use geo::{Coord, Distance, Euclidean, LineString, Polygon};
use serde::{Deserialize, Serialize};

use crate::{IdSet, Point, SECOND, Time};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    /// Units and devices. The header's target is the issuer's own unit, within which each of them may move.
    List(IdSet),
    /// Each device of the target decides by its own fix.
    Area(Area),
}

impl Audience {
    /// Twice the names that a client may give, as a name may have been given to two.
    const LISTED_MAX: u64 = 1_000;

    pub fn fits(&self, tree: &Topology) -> bool {
        match self {
            Self::List(nodes) => nodes.len() <= Self::LISTED_MAX && tree.are_nodes(nodes),
            Self::Area(area) => {
                (1..=Area::POINTS_MAX).contains(&area.0.iter().map(Vec::len).sum())
                    && area.0.iter().all(|ring| ring.len() >= 3)
            }
        }
    }
}

/// An outline, and then any holes. Each point is the steps of latitude and longitude from the one before, which is 4 B for
/// points within 9 km. No ring repeats its first point.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Area(pub(crate) Vec<Vec<(i32, i32)>>);

impl Area {
    pub const POINTS_MAX: usize = 64;
    /// A fix that is this near counts as in it.
    pub const MARGIN_M: f64 = 100.0;
    /// An older fix shows nothing.
    pub const FIX_LASTS: Time = 60 * SECOND;

    /// The points must be on Earth.
    pub fn new(rings: &[Vec<Point>]) -> Self {
        let steps = |ring: &Vec<Point>| {
            let before = [Point::default()].into_iter().chain(ring.iter().copied());
            ring.iter().zip(before).map(|(to, from)| (to.lat - from.lat, to.lon - from.lon)).collect()
        };
        Self(rings.iter().map(steps).collect())
    }

    pub fn rings(&self) -> impl Iterator<Item = impl Iterator<Item = Point> + Clone> {
        self.0.iter().map(|ring| {
            ring.iter().scan(Point::default(), |at, &(north, east)| {
                *at = Point { lat: at.lat.wrapping_add(north), lon: at.lon.wrapping_add(east) };
                Some(*at)
            })
        })
    }

    pub fn on_ground(&self) -> Ground {
        let farthest = self.rings().flatten().map(|point| point.lat.unsigned_abs()).max().unwrap_or(0);
        let narrowing = (f64::from(farthest) / Point::STEPS_PER_DEGREE).to_radians().cos();
        let mut rings = self.rings().map(|ring| LineString::from_iter(ring.map(|point| flatten(point, narrowing))));
        Ground { polygon: Polygon::new(rings.next().unwrap_or_else(LineString::empty), rings.collect()), narrowing }
    }
}

/// As well-known text, which a GIS can load from a column of a table.
impl fmt::Display for Area {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let degrees = |point| geo::Point::from(point).x_y();
        let rings = self.rings().map(|ring| {
            let points = ring.clone().chain(ring.take(1)).map(degrees).map(|(lon, lat)| format!("{lon} {lat}"));
            format!("({})", Vec::from_iter(points).join(", "))
        });
        write!(f, "POLYGON ({})", Vec::from_iter(rings).join(", "))
    }
}

/// An area laid flat, in metres. The scale is that of its edge nearest the pole, so that any error makes a device seem nearer.
/// That is 1 m of the margin for an area that is 70 km tall, at 40° north.
pub struct Ground {
    pub polygon: Polygon,
    /// A degree of longitude, in degrees of latitude.
    narrowing: f64,
}

fn flatten(point: Point, narrowing: f64) -> Coord {
    const METRES_PER_STEP: f64 = 1.106;
    Coord { x: f64::from(point.lon) * narrowing, y: f64::from(point.lat) } * METRES_PER_STEP
}

impl Ground {
    /// Zero for a point that is in it.
    pub fn distance_m(&self, point: Point) -> f64 {
        Euclidean.distance(&geo::Point(flatten(point, self.narrowing)), &self.polygon)
    }

    /// Whether a point is in it, or within the margin.
    pub fn takes_in(&self, point: Point) -> bool {
        self.distance_m(point) <= Area::MARGIN_M
    }
}

impl From<Point> for geo::Point {
    fn from(point: Point) -> Self {
        Self::new(point.lon.into(), point.lat.into()) / Point::STEPS_PER_DEGREE
    }
}

#[cfg(test)]
mod tests {
    use geo::Geodesic;

    use super::*;

    fn square(lat: i32, lon: i32, side: i32) -> Vec<Point> {
        [(0, 0), (0, side), (side, side), (side, 0)]
            .map(|(north, east)| Point { lat: lat + north, lon: lon + east })
            .into()
    }

    #[test]
    fn no_distance_is_longer_than_the_true_one_nor_much_shorter() {
        for lat in [-4_400_000, 0, 3_975_000, 6_500_000] {
            let ground = Area::new(&[square(lat, -12_150_000, 10_000)]).on_ground();
            let at = |north, east| Point { lat: lat + north, lon: -12_150_000 + east };
            assert_eq!(ground.distance_m(at(5_000, 5_000)), 0.0);
            for (point, edge) in [(at(-90, 5_000), at(0, 5_000)), (at(100, 10_150), at(100, 10_000))] {
                let share = ground.distance_m(point) / Geodesic.distance(point.into(), edge.into());
                assert!((0.98..=1.001).contains(&share), "{share} at {point:?}");
            }
        }
    }

    #[test]
    fn the_middle_of_a_hole_is_outside() {
        let ground = Area::new(&[square(0, 0, 3_000), square(1_000, 1_000, 1_000)]).on_ground();
        assert!(ground.takes_in(Point { lat: 1_050, lon: 1_500 }));
        assert!(!ground.takes_in(Point { lat: 1_500, lon: 1_500 }));
    }
}
