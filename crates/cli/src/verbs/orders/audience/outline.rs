//! Turns a published zone or perimeter into an area that an order can carry.
//!
//! Such a file has hundreds of points, often in several parts, and an order has room for one polygon of 64. So the shape is grown by
//! a margin, its parts are joined by strips, and it is simplified by less than that margin. The least margin that fits is used, and
//! the result is checked to cover the whole shape, as leaving anyone out is the one thing that it must not do.

mod ground;

use anyhow::{Context, Result, ensure};
use echelon_api::Area;
use geo::{
    Area as _, BooleanOps, BoundingRect, Buffer, Coord, CoordsIter, Densify, Distance, Euclidean, Length, Line,
    LineString, MapCoords, MultiPolygon, Point, Polygon, Simplify, Validation, unary_union,
};

const POINTS_MAX: usize = 64;
const METRES_PER_DEGREE: f64 = 111_320.0;
/// A node keeps a point to this many steps for each degree.
const STEPS_PER_DEGREE: f64 = 100_000.0;
/// A few times that step.
const MARGIN_MIN_M: f64 = 4.0;
/// Each margin that is tried is this many times the one before.
const WIDENING: f64 = 1.15;
/// The shares of the margin that simplifying may use up, while the shape is grown and at the end.
const SLACK: [f64; 2] = [0.2, 0.75];

/// One polygon that covers all the parts of a file.
pub struct Outline {
    pub area: Area,
    /// For a person, how it differs from the file, if it does.
    pub note: Option<String>,
}

fn count_points(area: &Area) -> usize {
    area.coordinates.iter().map(|ring| ring.len() - usize::from(ring.len() > 1 && ring.first() == ring.last())).sum()
}

/// Metres east and north of a point.
#[derive(Clone, Copy)]
struct Plane {
    origin: Coord,
    scale: Coord,
}

impl Plane {
    fn around(origin: Coord) -> Self {
        Self { origin, scale: Coord { x: origin.y.to_radians().cos(), y: 1.0 } * METRES_PER_DEGREE }
    }

    fn flatten(self, degrees: Coord) -> Coord {
        let Coord { x, y } = degrees - self.origin;
        Coord { x: x * self.scale.x, y: y * self.scale.y }
    }

    /// As a node will keep it.
    fn degrees(self, Coord { x, y }: Coord) -> Coord {
        let kept = |degrees: f64| (degrees * STEPS_PER_DEGREE).round() / STEPS_PER_DEGREE;
        Coord { x: kept(self.origin.x + x / self.scale.x), y: kept(self.origin.y + y / self.scale.y) }
    }
}

/// The shortest lines that make one piece of all the parts.
fn joins(parts: &[Polygon]) -> Vec<Line> {
    let corners = |part: &Polygon| Vec::from_iter(part.coords_iter());
    let mut apart = Vec::from_iter(parts.iter().map(corners));
    let (mut joined, mut lines) = (apart.pop().unwrap_or_default(), Vec::new());
    loop {
        let ends = apart.iter().enumerate().flat_map(|(place, part)| part.iter().map(move |&end| (place, end)));
        let ways = ends.flat_map(|(place, end)| joined.iter().map(move |&start| (place, Line::new(start, end))));
        let shortest = ways.min_by(|(_, one), (_, other)| Euclidean.length(one).total_cmp(&Euclidean.length(other)));
        let Some((place, line)) = shortest else { return lines };
        joined.extend(apart.swap_remove(place));
        lines.push(line);
    }
}

/// The shape with ever wider margins. Each is made from the last, as a wide margin round fine detail takes seconds.
fn growths(shape: MultiPolygon, widest: f64) -> impl Iterator<Item = (MultiPolygon, f64)> {
    let next = move |(shape, margin): &(MultiPolygon, f64)| {
        let wider = (margin * WIDENING).max(MARGIN_MIN_M);
        let step = wider - margin;
        (*margin < widest).then(|| (shape.simplify(SLACK[0] * step).buffer(step), wider))
    };
    std::iter::successors(Some((shape, 0.0)), next).skip(1)
}

/// With the strips that join its parts. `None` if it is far from fitting.
fn simplified((grown, margin): (MultiPolygon, f64)) -> Option<(MultiPolygon, Vec<Line>)> {
    let rough = grown.simplify(SLACK[1] * margin);
    let strips = (rough.coords_count() <= 2 * POINTS_MAX).then(|| joins(&rough.0))?;
    let whole = strips.iter().fold(grown, |whole, strip| whole.union(&strip.buffer(margin)));
    Some((whole.simplify(SLACK[1] * margin), strips))
}

fn length_in_words(metres: f64) -> String {
    if metres < 1_000.0 { format!("{:.0} m", metres.ceil()) } else { format!("{:.1} km", metres / 1_000.0) }
}

pub fn covering(mut parts: Vec<Area>) -> Result<Outline> {
    let (pieces, points) = (parts.len(), parts.iter().map(count_points).sum::<usize>());
    if pieces == 1 && points <= POINTS_MAX {
        return Ok(Outline { area: parts.remove(0), note: None });
    }
    let polygon = |part: Area| {
        let mut rings = part.coordinates.into_iter().map(LineString::from);
        Polygon::new(rings.next().unwrap_or_else(LineString::empty), rings.collect())
    };
    let given = MultiPolygon::from_iter(parts.into_iter().map(polygon));
    ensure!(
        given.coords_iter().all(|Coord { x, y }| x.abs() <= 180.0 && y.abs() <= 90.0),
        "it has a point that is not on Earth; give degrees of WGS 84, with the longitude first"
    );
    // A polygon's own bounds are those of its first ring.
    let bounds = LineString::from_iter(given.coords_iter()).bounding_rect().context("it is empty")?;
    ensure!(bounds.width() < 180.0, "it crosses the 180th meridian; give an order for each side of it");
    let plane = Plane::around(bounds.center());
    let shape = unary_union(&Vec::from_iter(given.map_coords(|at| plane.flatten(at)).iter().map(ground::of)));
    ensure!(shape.unsigned_area() >= 1.0, "it is empty; give at least three points that are not in one line");

    let widest = (bounds.width().hypot(bounds.height()) * METRES_PER_DEGREE).max(MARGIN_MIN_M);
    let as_kept = |(outline, strips): (MultiPolygon, Vec<Line>)| {
        let [outline] = <[Polygon; 1]>::try_from(outline.map_coords(|at| plane.degrees(at)).0).ok()?;
        let rings = [outline.exterior()].into_iter().chain(outline.interiors());
        let area = Area { coordinates: rings.map(|ring| ring.coords().map(|at| [at.x, at.y]).collect()).collect() };
        let flat = outline.map_coords(|at| plane.flatten(at));
        (count_points(&area) <= POINTS_MAX && flat.is_valid()).then_some((area, flat, strips))
    };
    let mut fitting = growths(shape.clone(), widest).filter_map(simplified).filter_map(as_kept);
    let covers = |(_, flat, _): &(Area, Polygon, Vec<Line>)| shape.difference(flat).unsigned_area() < 0.01;
    let (area, flat, strips) =
        fitting.find(covers).context("no outline of 64 points covers it; draw it more simply")?;

    let edge = MultiPolygon::from(Euclidean.densify(&flat, Euclidean.length(flat.exterior()) / 500.0));
    let beyond =
        |at: Point| strips.iter().map(|it| Euclidean.distance(&at, it)).fold(Euclidean.distance(&at, &shape), f64::min);
    let reach = edge.coords_iter().map(|at| beyond(at.into())).fold(0.0, f64::max);
    let mut note = format!(
        "The file has {points} points{}, so the area is an outline of {} that covers all of it. That is {:.0}% larger, and reaches about {} \
         beyond it at most.",
        if pieces > 1 { format!(" in {pieces} parts") } else { String::new() },
        count_points(&area),
        (100.0 * (flat.unsigned_area() / shape.unsigned_area() - 1.0)).ceil(),
        length_in_words(reach),
    );
    if !strips.is_empty() {
        let length = length_in_words(strips.iter().map(|strip| Euclidean.length(strip)).sum());
        note += &format!(" It also takes in {length} of strips that join the parts.");
    }
    Ok(Outline { area, note: Some(note) })
}

#[cfg(test)]
mod tests {
    use geo::Contains;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A ragged ring, of about this radius in degrees.
    fn blob(rng: &mut impl Rng, [lon, lat]: [f64; 2], radius: f64, points: usize) -> Vec<[f64; 2]> {
        let waves =
            Vec::from_iter((1..40).map(|n| (f64::from(n), rng.random_range(0.0..6.3), rng.random_range(0.0..0.2))));
        let point = |place: usize| {
            let turn = std::f64::consts::TAU * (place % points) as f64 / points as f64;
            let reach = radius
                * waves.iter().map(|(n, phase, size)| size / n.sqrt() * (n * turn + phase).sin()).sum::<f64>().exp();
            [lon + reach * turn.cos(), lat + reach * turn.sin()]
        };
        (0..=points).map(point).collect()
    }

    fn polygon(area: &Area) -> Polygon {
        let mut rings = area.coordinates.iter().cloned().map(LineString::from);
        Polygon::new(rings.next().unwrap(), rings.collect())
    }

    #[test]
    fn an_outline_fits_covers_every_part_and_is_not_much_larger() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for round in 0..24 {
            let (radius, points) = (rng.random_range(0.002..0.1), rng.random_range(65..3_000));
            let part = |place: u32| {
                let middle = [-120.9 + 5.0 * radius * f64::from(place), 39.1 + radius * rng.random_range(-3.0..3.0)];
                let mut ring = blob(&mut rng, middle, radius, points);
                if rng.random() {
                    ring.reverse();
                }
                Area { coordinates: vec![ring] }
            };
            let parts = Vec::from_iter((0..=round % 4).map(part));
            let Outline { area, note } = covering(parts.clone()).unwrap();
            let outline = polygon(&area);
            assert!(count_points(&area) <= POINTS_MAX && outline.is_valid(), "{round}");
            assert!(
                parts.iter().flat_map(|it| &it.coordinates[0]).all(|&at| outline.contains(&Point::from(at))),
                "{round}"
            );
            let growth = outline.unsigned_area() / parts.iter().map(|it| polygon(it).unsigned_area()).sum::<f64>();
            assert!(growth < if parts.len() == 1 { 1.35 } else { 3.0 }, "{round}: {growth} {note:?}");
        }
    }

    #[test]
    fn a_large_hole_stays_out_and_many_specks_are_taken_in() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(2);
        let rings = [0.2, 0.05].map(|radius| blob(&mut rng, [-120.9, 39.1], radius, 500));
        let outline = polygon(&covering(vec![Area { coordinates: rings.into() }]).unwrap().area);
        assert!(!outline.contains(&Point::new(-120.9, 39.1)));

        let middles =
            Vec::from_iter((0..300).map(|_| [rng.random_range(-121.0..-120.8), rng.random_range(39.0..39.2)]));
        let specks = middles.iter().map(|&middle| Area { coordinates: vec![blob(&mut rng, middle, 0.0001, 5)] });
        let outline = polygon(&covering(specks.collect()).unwrap().area);
        assert!(middles.into_iter().all(|middle| outline.contains(&Point::from(middle))));
    }

    fn covers(rings: Vec<Vec<[f64; 2]>>, points: &[[f64; 2]]) -> Vec<bool> {
        let outline = polygon(&covering(vec![Area { coordinates: rings }]).unwrap().area);
        points.iter().map(|&at| outline.contains(&Point::from(at))).collect()
    }

    #[test]
    fn a_ring_that_laps_itself_in_either_direction_keeps_its_middle() {
        let (mut rng, middle) = (rand::rngs::StdRng::seed_from_u64(3), [-120.9, 39.1]);
        for turns_back in [false, true] {
            let [first, mut second] = [(); 2].map(|()| blob(&mut rng, middle, 0.02, 100));
            if turns_back {
                second.reverse();
            }
            assert_eq!(covers(vec![[first, second].concat()], &[middle]), [true], "{turns_back}");
        }
    }

    #[test]
    fn rings_that_are_parts_are_covered_in_any_order_and_where_they_overlap() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(4);
        let (spot, main, beside, overlap) = ([-120.98, 39.1], [-120.9, 39.1], [-120.85, 39.1], [-120.875, 39.1]);
        let mut rings = Vec::from(
            [(spot, 0.0001, 8), (main, 0.04, 900), (beside, 0.04, 200)]
                .map(|(middle, radius, points)| blob(&mut rng, middle, radius, points)),
        );
        for _ in 0..3 {
            assert_eq!(
                covers(rings.clone(), &[spot, main, beside, overlap, [-120.9, 39.3]]),
                [true, true, true, true, false]
            );
            rings.rotate_left(1);
        }
    }

    #[test]
    fn what_sticks_out_of_a_part_is_covered_though_its_ring_is_mostly_a_hole() {
        let circle = |radius: f64| {
            let turns = (0..400).map(|step| std::f64::consts::TAU * f64::from(step) / 400.0);
            Vec::from_iter(turns.map(|turn| [-120.9 + radius * turn.cos(), 39.1 + radius * turn.sin()]))
        };
        let (mut hole, tip) = (circle(0.03), [-120.862, 39.138]);
        hole.splice(49..51, [[-120.8615, 39.137], [-120.863, 39.1385]]);
        assert_eq!(covers(vec![circle(0.04), hole], &[[tip[0] - 0.001, tip[1] - 0.001]]), [true]);
    }

    #[test]
    fn what_cannot_be_an_area_is_refused_however_many_points_it_has() {
        let refusal = |point: fn(f64) -> [f64; 2]| {
            let ring = (0..100).map(|place| point(f64::from(place))).collect();
            covering(vec![Area { coordinates: vec![ring] }]).err().unwrap().to_string()
        };
        assert!(refusal(|at| [650_000.0 + at.cos(), 4_300_000.0 + at.sin()]).contains("not on Earth"));
        assert!(refusal(|at| [179.9_f64.copysign(at.cos()), at.sin()]).contains("180th meridian"));
        assert!(refusal(|at| [at / 1_000.0, 0.0]).contains("is empty"));
    }
}
