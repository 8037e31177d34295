//! A burst of fixes that are all far outside an area.

use echelon_crdt::{Area, Course, GivenFix, Point, SECOND, Time};

fn is_outside_after_a_burst_of(count: usize, next: impl Fn(GivenFix) -> GivenFix) -> bool {
    let corners = [(0, 0), (0, 1_000), (-1_000, 1_000), (-1_000, 0)];
    let ground = Area::new(&[corners.map(|(lat, lon)| Point { lat, lon }).into()]).on_ground();
    let (mut course, point) = (Course::default(), Point { lat: 5_000, lon: 500 });
    let fix =
        |at: Time| GivenFix { source: None, point, error_m: None, is_measured: true, earliest: Some(at), latest: at };
    (0..count).for_each(|_| course.add(fix(100 * SECOND)));
    course.add(next(fix(110 * SECOND)));
    course.is_outside(&ground, 111 * SECOND)
}

#[test]
fn a_later_fix_replaces_those_of_its_source_that_there_was_no_room_for() {
    assert!(is_outside_after_a_burst_of(100, |fix| fix));
    assert!(is_outside_after_a_burst_of(200, |fix| fix), "bug 3247");
}

#[test]
fn a_fix_that_would_not_replace_them_does_not() {
    let others: [fn(GivenFix) -> GivenFix; 3] = [
        |fix| GivenFix { source: Some([1; 4]), ..fix },
        |fix| GivenFix { is_measured: false, ..fix },
        |fix| GivenFix { earliest: Some(100 * SECOND), ..fix },
    ];
    for other in others {
        assert!(is_outside_after_a_burst_of(100, other));
        assert!(!is_outside_after_a_burst_of(200, other));
    }
}
