//! Where a crew's devices are, at about 6 B for each.

use echelon_crdt::{Fix, Point, Time};
use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use super::Age;

/// For each device, how its id, latitude and longitude differ from the last one's, and its position's age.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MateFixes(Vec<(u32, i32, i32, Option<Age>)>);

impl MateFixes {
    pub fn new(now: Time, fixes: impl Iterator<Item = (NodeId, Fix)>) -> Self {
        let rows = fixes.scan((0, Point::default()), |last, (NodeId(id), Fix { point, at })| {
            let (last_id, from) = std::mem::replace(last, (id, point));
            let age = at.map(|at| Age::at_least(now - at));
            Some((id.wrapping_sub(last_id), point.lat.wrapping_sub(from.lat), point.lon.wrapping_sub(from.lon), age))
        });
        Self(rows.collect())
    }

    /// The ages count from `now`.
    pub fn fixes(&self, now: Time) -> impl Iterator<Item = (NodeId, Fix)> {
        self.0.iter().scan((0u32, Point::default()), move |(id, point), &(step, north, east, age)| {
            *id = id.wrapping_add(step);
            *point = Point { lat: point.lat.wrapping_add(north), lon: point.lon.wrapping_add(east) };
            Some((NodeId(*id), Fix { point: *point, at: age.map(|age| now - age.span()) }))
        })
    }
}
