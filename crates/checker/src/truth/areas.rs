//! When a device counted as being in an order's area, by the fixes that it saved.

use echelon_api::{Area, Position};
use echelon_incident::NodeId;
use geo::{Distance, Euclidean, LineString, Polygon};

use super::Truth;
use super::orders::Order;
use crate::facts::Fate;
use crate::history::Micros;
use crate::spans::{NEVER, Spans};
use crate::time::SECOND;

pub const FIX_LASTS: Micros = 60 * SECOND;
/// A fix that is nearer to the area than the first binds its device, and one beyond the second does not. The rule says 100 m.
const MARGIN_M: [f64; 2] = [98.0, 103.0];
/// The most that a device takes its own speed to be, in m/s.
const SPEED_MAX: f64 = 70.0;
/// For a tick, and for clocks that drift.
const SLACK: Micros = 2 * SECOND;
/// How long a start may wait for its first fix.
const FIRST_FIX_WITHIN: Micros = 10 * SECOND;
const METRES_PER_DEGREE: f64 = 111_195.0;

pub struct InArea {
    pub surely: Spans,
    pub maybe: Spans,
}

/// On the plane that touches the Earth at the position.
fn distance_m(area: &Area, Position { lat, lon }: Position) -> f64 {
    let flat = |&[x, y]: &[f64; 2]| ((x - lon) * lat.to_radians().cos(), y - lat);
    let mut rings = area.coordinates.iter().map(|ring| LineString::from_iter(ring.iter().map(flat)));
    let polygon = Polygon::new(rings.next().unwrap_or_else(LineString::empty), rings.collect());
    Euclidean.distance(&geo::Point::new(0.0, 0.0), &polygon) * METRES_PER_DEGREE
}

impl Truth<'_> {
    /// From the order's issue on. With no area, that is all the time.
    pub fn in_area(&self, order: &Order, device: NodeId) -> InArea {
        let Some(area) = &order.issue.command.area else {
            return InArea { surely: Spans::of(0, NEVER), maybe: Spans::of(0, NEVER) };
        };
        let faults = self.facts.faults.of(device);
        let next_start = |at| faults.starts.iter().copied().find(|&start| start > at).unwrap_or(NEVER);
        let is_recent =
            |sent: Micros, done: Micros| done.min(next_start(sent)).saturating_add(FIX_LASTS + SLACK) >= order.sent;
        let samples = self.facts.events.of(device).all().filter(|it| is_recent(it.sent, it.done()));

        // When some fix that may be the latest could show it to be outside, or could fail to. Then when it surely had a fix.
        let (mut may_be_out, mut may_be_in, mut has_fix) = (Vec::new(), Vec::new(), Vec::new());
        // The calls that came later and were saved, the first last.
        let mut later: Vec<(Micros, Micros)> = Vec::new();
        for (sample, spot) in samples.rev().filter_map(|sample| Some((sample, sample.spot()?))) {
            let (sent, done, stopped) = (sample.sent, sample.done(), next_start(sample.sent));
            let until = later.iter().rfind(|next| next.0 >= done).map_or(NEVER, |next| next.1).min(stopped);
            let metres = distance_m(area, spot.degrees());
            if metres > MARGIN_M[0] && sample.fate != Fate::Refused {
                may_be_out.push((sent, until.min(done.saturating_add(FIX_LASTS + SLACK))));
            }
            let clear_for = ((metres - MARGIN_M[1]) / SPEED_MAX * 0.98 * SECOND as f64) as Micros;
            // A device that has had to refuse a fix no longer knows that it is outside.
            let clear_for = if sample.fate == Fate::Saved { clear_for } else { 0 };
            may_be_in.push((sent + clear_for.min(FIX_LASTS - SLACK), until));
            if sample.fate == Fate::Saved {
                has_fix.push((done, stopped));
                later.push((sent, done));
            }
        }
        let [may_be_out, may_be_in, has_fix] =
            [may_be_out, may_be_in, has_fix].map(|all| Spans::from_iter(all.into_iter().rev()));
        let starting: Spans = faults.starts.iter().map(|&start| (start, start + FIRST_FIX_WITHIN + SLACK)).collect();
        // One who has left the area by another route is still bound.
        let since_old = self
            .orders
            .replaced_by(order)
            .filter_map(|old| self.in_area(old, device).maybe.within(old.sent, NEVER).first())
            .fold(self.showed_other_route_from(order, device), u64::min);
        InArea {
            surely: may_be_out.or(&starting.minus(&has_fix)).complement(),
            maybe: may_be_in.or(&has_fix.complement()).or(&Spans::of(since_old, NEVER)),
        }
    }
}
