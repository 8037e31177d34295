//! More fixes at one moment than a course has room for.

use echelon_crdt::{Area, Course, GivenFix, Point, SECOND, Time};

const FAR: Point = Point { lat: 5_000, lon: 500 };
const INSIDE: Point = Point { lat: -500, lon: 500 };
/// One that has room, and one that has not.
const BURSTS: [usize; 2] = [100, 200];

fn fix(point: Point, at_s: Time) -> GivenFix {
    let at = at_s * SECOND;
    GivenFix { source: None, point, error_m: None, is_measured: true, earliest: Some(at), latest: at }
}

/// All the fixes of the burst are far outside, but perhaps its second.
fn after_a_burst(count: usize, second: GivenFix) -> Course {
    let mut course = Course::default();
    (0..count).for_each(|place| course.add(if place == 1 { second } else { fix(FAR, 100) }));
    course
}

fn is_outside(course: &Course, at_s: Time) -> bool {
    let corners = [(0, 0), (0, 1_000), (-1_000, 1_000), (-1_000, 0)];
    course.is_outside(&Area::new(&[corners.map(|(lat, lon)| Point { lat, lon }).into()]).on_ground(), at_s * SECOND)
}

#[test]
fn a_burst_that_is_all_far_outside_binds_no_one() {
    for count in BURSTS {
        let course = after_a_burst(count, fix(Point { lat: 5_010, ..FAR }, 100));
        assert!(is_outside(&course, 100) && is_outside(&course, 110), "bug 3601, with {count} fixes");
    }
}

#[test]
fn a_fix_that_there_was_no_room_for_binds_by_its_point_and_its_error() {
    let vague = GivenFix { error_m: Some(10_000.0), ..fix(Point { lat: 5_010, ..FAR }, 100) };
    for (count, second) in BURSTS.into_iter().flat_map(|count| [(count, fix(INSIDE, 100)), (count, vague)]) {
        assert!(!is_outside(&after_a_burst(count, second), 100), "{second:?} among {count}");
    }
}

#[test]
fn only_a_later_measured_fix_of_its_source_replaces_it() {
    let later = fix(FAR, 110);
    let others = [
        GivenFix { source: Some([1; 4]), ..later },
        GivenFix { is_measured: false, ..later },
        GivenFix { earliest: Some(100 * SECOND), ..later },
    ];
    for count in BURSTS {
        let is_spared_by = |next| {
            let mut course = after_a_burst(count, fix(INSIDE, 100));
            course.add(next);
            is_outside(&course, 111)
        };
        assert!(is_spared_by(later), "bug 3247, with {count} fixes");
        assert!(!others.into_iter().any(is_spared_by), "with {count} fixes");
    }
}
