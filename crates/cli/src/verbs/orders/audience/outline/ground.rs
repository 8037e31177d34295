//! The ground that a published polygon stands for. Its rings may wind either way, cross themselves and overlap, and any of them may
//! be a part of its own, as some agencies write a fire with its spot fires.

use geo::bool_ops::FillRule;
use geo::{
    Area as _, BooleanOps, BoundingRect, Buffer, Contains, Intersects, LineString, MultiPolygon, OpType, Polygon, Rect,
    unary_union,
};

/// It makes one piece of those that only touch.
const SEAM_M: f64 = 0.01;
/// How many of a ring's points show that it lies in another.
const SAMPLES: usize = 32;

/// All that a ring goes round, however often and in whichever direction.
fn enclosed(ring: &LineString) -> MultiPolygon {
    let drawn = Polygon::new(ring.clone(), Vec::new());
    let wound = drawn.boolean_op_with_fill_rule(&MultiPolygon::empty(), OpType::Union, FillRule::NonZero);
    let joined = if wound.0.len() > 1 { wound.buffer(SEAM_M) } else { wound };
    unary_union(&Vec::from_iter(joined.into_iter().map(|piece| Polygon::new(piece.into_inner().0, Vec::new()))))
}

struct Ring<'a> {
    line: &'a LineString,
    inside: MultiPolygon,
    bounds: Rect,
    is_first: bool,
    /// For a hole, the place of the ring that it is cut from.
    hole_of: Option<usize>,
}

impl Ring<'_> {
    fn holds(&self, other: &Self) -> bool {
        let mut samples = other.line.coords().step_by(other.line.0.len().div_ceil(SAMPLES));
        self.bounds.contains(&other.bounds) && samples.all(|at| self.inside.intersects(at))
    }
}

/// `polygon` is in metres. A ring is a hole only if it lies in a part, and is not the first.
pub fn of(polygon: &Polygon) -> MultiPolygon {
    let lines = [polygon.exterior()].into_iter().chain(polygon.interiors()).enumerate();
    let mut rings = Vec::from_iter(lines.filter_map(|(place, line)| {
        Some(Ring { line, inside: enclosed(line), bounds: line.bounding_rect()?, is_first: place == 0, hole_of: None })
    }));
    rings.sort_by_cached_key(|ring| std::cmp::Reverse(ring.inside.unsigned_area() as u64));
    for place in 0..rings.len() {
        let around = rings[..place].iter().rposition(|larger| larger.holds(&rings[place]));
        rings[place].hole_of = around.filter(|&around| rings[around].hole_of.is_none() && !rings[place].is_first);
    }
    let parts = rings.iter().enumerate().filter(|(_, ring)| ring.hole_of.is_none()).map(|(place, part)| {
        let holes = rings.iter().filter(|ring| ring.hole_of == Some(place)).map(|hole| &hole.inside);
        // Whatever of a hole sticks out between its samples is ground too.
        part.inside.xor(&unary_union(holes))
    });
    unary_union(&Vec::from_iter(parts))
}
