//! To know less of a fix, or to hear it again with less detail, spares no radio and lowers no age.

use echelon_crdt::{Area, Course, GivenFix, Ground, MILLISECOND, Point, SECOND, SourceId, Time};
use proptest::prelude::*;
use proptest::sample::Index;

const HANDSET: SourceId = [1; 4];

fn ground() -> Ground {
    let corners = [(0, 0), (0, 1_000), (-1_000, 1_000), (-1_000, 0)];
    Area::new(&[corners.map(|(lat, lon)| Point { lat, lon }).into()]).on_ground()
}

/// An exact fix of the radio's own, about so many metres north of the area.
fn fix(metres: i32, second: Time) -> GivenFix {
    let (point, at) = (Point { lat: metres * 9 / 10, lon: 500 }, second * SECOND);
    GivenFix { source: None, point, error_m: None, is_measured: true, earliest: Some(at), latest: at }
}

fn course(fixes: &[GivenFix]) -> Course {
    let mut course = Course::default();
    fixes.iter().for_each(|&fix| course.add(fix));
    course
}

fn spares(fixes: &[GivenFix], now: Time) -> bool {
    course(fixes).is_outside(&ground(), now)
}

/// The time from which the age of each fix is shown.
fn shown(fixes: &[GivenFix]) -> Vec<Option<Time>> {
    (0..fixes.len()).map(|count| course(&fixes[..count]).complete(fixes[count]).earliest).collect()
}

/// Many are zero or short, so that times coincide and overlap.
fn span() -> impl Strategy<Value = Time> {
    prop_oneof![3 => Just(0), 3 => 0..1_200i64, 2 => 0..10_000i64, 1 => 0..70_000i64].prop_map(|ms| ms * MILLISECOND)
}

/// Fixes in the order of their arrival, and a time after the last. There are few places, so that points repeat.
fn history() -> impl Strategy<Value = (Vec<GivenFix>, Time)> {
    let metres = prop::sample::select(vec![-50, 150, 400, 430, 460, 460, 1_500, 1_520, 6_000]);
    let source = prop::option::of(Just(HANDSET));
    let error_m = prop::option::weighted(0.3, 0.0..600.0);
    let times = (span(), span(), prop::option::weighted(0.9, span()));
    let step = (metres, source, error_m, prop::bool::weighted(0.8), times);
    (prop::collection::vec(step, 1..7), span()).prop_map(|(steps, wait)| {
        let mut now = 0;
        let fixes = steps.into_iter().map(|(metres, source, error_m, is_measured, (pause, delay, width))| {
            now += pause;
            let (earliest, latest) = (width.map(|width| now - delay - width), now - delay);
            GivenFix { source, error_m, is_measured, earliest, latest, ..fix(metres, 0) }
        });
        (fixes.collect(), now + wait)
    })
}

/// By how much each bound on the time is widened. `None` makes the earliest unknown.
fn widening() -> impl Strategy<Value = (Option<Time>, Time)> {
    (prop::option::weighted(0.8, span()), span())
}

fn widened(fix: GivenFix, (earlier, later): (Option<Time>, Time), now: Time) -> GivenFix {
    let earliest = fix.earliest.zip(earlier).map(|(at, by)| at - by);
    GivenFix { earliest, latest: now.min(fix.latest + later), ..fix }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100_000))]

    #[test]
    fn wider_bounds_spare_no_radio_and_lower_no_age(
        (fixes, now) in history(), which: Index, by in widening(), more_m in 0.0..300.0,
    ) {
        let mut wide = fixes.clone();
        let changed = which.get_mut(&mut wide);
        *changed = GivenFix { error_m: changed.error_m.map(|error_m| error_m + more_m), ..widened(*changed, by, now) };
        prop_assert!(spares(&wide, now) <= spares(&fixes, now));
        prop_assert!(shown(&wide).into_iter().zip(shown(&fixes)).all(|(wide, narrow)| wide <= narrow));
    }

    #[test]
    fn a_repeat_with_less_detail_spares_no_radio_and_lowers_no_age(
        (fixes, now) in history(), which: Index, after: Index, by in widening(), keeps_error: bool, stays_measured: bool,
    ) {
        let first = which.index(fixes.len());
        let (original, place) = (fixes[first], first + 1 + after.index(fixes.len() - first));
        let (error_m, is_measured) = (original.error_m.filter(|_| keeps_error), original.is_measured && stays_measured);
        let mut repeated = fixes.clone();
        repeated.insert(place, GivenFix { error_m, is_measured, ..widened(original, by, now) });
        prop_assert!(spares(&repeated, now) <= spares(&fixes, now));
        let mut ages = shown(&repeated);
        ages.remove(place);
        prop_assert!(ages.into_iter().zip(shown(&fixes)).all(|(with, without)| with <= without));
    }

    /// As an emergency does, which has the handset's last point, no error, and the time of its own arrival.
    #[test]
    fn a_bare_point_that_repeats_a_source_s_last_fix_spares_no_radio_and_is_no_newer((fixes, now) in history()) {
        if let Some(&last) = course(&fixes).last_of(HANDSET) {
            let bare = GivenFix { error_m: None, is_measured: false, earliest: Some(now), latest: now, ..last };
            let repeated = [&fixes[..], &[bare]].concat();
            prop_assert!(spares(&repeated, now) <= spares(&fixes, now));
            prop_assert!(course(&fixes).complete(bare).earliest <= last.earliest);
        }
    }
}

#[test]
fn only_a_recent_measured_fix_spares() {
    assert!(spares(&[fix(400, 0)], 60 * SECOND));
    assert!(!spares(&[fix(400, 0)], 61 * SECOND));
    assert!(!spares(&[GivenFix { is_measured: false, ..fix(400, 0) }], 0));
    assert!(!spares(&[GivenFix { earliest: None, ..fix(400, 0) }], 0));
}

#[test]
fn another_source_s_fix_binds_for_a_minute_and_its_point_by_hand_until_it_gives_another() {
    let inside = GivenFix { source: Some(HANDSET), ..fix(-50, 0) };
    let by_hand = GivenFix { is_measured: false, ..inside };
    assert!(!spares(&[inside, fix(400, 59)], 59 * SECOND));
    assert!(spares(&[inside, fix(400, 61)], 61 * SECOND));
    assert!(!spares(&[by_hand, fix(400, 3_600)], 3_600 * SECOND));
    let moved = GivenFix { source: Some(HANDSET), is_measured: false, ..fix(400, 9) };
    assert!(spares(&[by_hand, moved, fix(400, 10)], 10 * SECOND));
}

#[test]
fn two_sources_that_stand_apart_give_no_speed() {
    let handset = |second| GivenFix { source: Some(HANDSET), ..fix(700, second) };
    assert!(spares(&[fix(400, 0), handset(1), fix(400, 2), handset(3)], 50 * SECOND));
    assert!(!spares(&[fix(700, 0), fix(400, 1)], 10 * SECOND));
}

#[test]
fn a_fix_that_there_was_no_room_for_still_binds() {
    let undated = |metres| GivenFix { source: Some(HANDSET), earliest: None, ..fix(metres, 0) };
    let fixes = [vec![undated(-50)], vec![undated(9_000); 200]].concat();
    assert!(!spares(&[&fixes[..], &[fix(9_000, 1)]].concat(), SECOND));
    assert!(spares(&[&fixes[..], &[fix(9_000, 61)]].concat(), 61 * SECOND));
}

#[test]
fn no_number_of_another_source_s_fixes_pushes_out_a_point_by_hand() {
    let by_hand = GivenFix { source: Some(HANDSET), is_measured: false, ..fix(-50, 0) };
    let undated = (1..200).map(|second| GivenFix { earliest: None, ..fix(9_000, second) });
    let fixes = Vec::from_iter([by_hand].into_iter().chain(undated).chain([fix(9_000, 300)]));
    assert!(!spares(&fixes, 300 * SECOND));
    assert!(spares(&fixes[1..], 300 * SECOND));
}
