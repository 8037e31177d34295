//! A node may have a device's move without its crew's, or its crew's without the device's. `MOVER` leaves `d2-s1-c1` at 70 s.

use echelon_api::{CommandKind, EntryType, InboxEntry, Placement, Reply, Request};
use echelon_checker::Promise::{CountedOnce, Critical, OnceInOrder, TrueAcknowledgments};
use echelon_checker::chart::{Addition, TreeChange};
use echelon_checker::history::{Micros, Outcome};

use crate::model::{CHECK, HIDDEN, MOVER, Plot, WITNESS, entry, inbox_page, maydays, s, write};
use crate::reshaping::{moving, with_moved_team};
use crate::roll_calls::roll_call;
use crate::{History, alter};

fn with_move(at: Micros, crew: &str, team: &str) -> History {
    History::of(Plot { changes: vec![(at, moving(crew, team))], ..Plot::default() })
}

impl History {
    fn counting(mut self, node: &str, at: Micros, unit: &str, devices: u64) -> Self {
        self.read_again(node, at, |reply| matches!(reply, Reply::Summary(_)));
        alter!(self, node, at..=at, Summary(summary) => {
            summary.unit = unit.into();
            summary.capabilities.clear();
            summary.readings.clear();
            (summary.devices, summary.present, summary.events, summary.age_ms) = (devices, 0, 0, None);
        });
        self
    }
}

#[test]
fn a_device_may_seem_to_leave_with_its_former_crew_only_until_its_own_move_is_known() {
    let moved_out = || with_move(s(80), "d2-s1-c1", "d1-s2");
    moved_out().counting("ic", s(90), "d2", 6).passes();
    moved_out().counting("ic", s(90), "d2", 5).breaks(&[CountedOnce], "counted 5 devices");
    // By then `ic` has shown it in its new crew.
    moved_out().counting("ic", s(95), "d2", 6).breaks(&[CountedOnce], "counted 6 devices");
    moved_out().counting("d2-s2", s(95), "d2", 6).passes();
    moved_out().counting("d2-s2", s(210), "d2", 6).breaks(&[CountedOnce], "counted 6 devices");
}

#[test]
fn a_device_may_seem_to_come_along_with_its_former_crew() {
    let moved_in = || with_move(s(80), "d2-s1-c1", "d1-s2");
    moved_in().counting("ic", s(90), "d1", 10).passes();
    moved_in().counting("ic", s(90), "d1", 11).breaks(&[CountedOnce], "counted 11 devices");
}

#[test]
fn a_device_that_joins_a_moved_crew_may_count_in_its_old_team_only_until_the_move_is_known() {
    let counted_after_move_at = |at| with_move(at, "d2-s2-c1", "d2-s1").counting("d2", s(75), "d2-s2", 5);
    counted_after_move_at(s(60)).passes();
    counted_after_move_at(s(5)).breaks(&[CountedOnce], "counted 5 devices");
}

#[test]
fn a_crew_that_joins_a_moved_team_may_count_in_its_old_division_only_until_the_move_is_known() {
    let counted_after_move_at = |at| {
        let changes = vec![(at, moving("d2-s2", "d1")), (s(140), TreeChange::AddUnit { unit: "d2-s2-c3".into() })];
        let additions = vec![Addition { parent: "d2-s2".into(), shape: vec![9] }];
        let report =
            History::of(Plot { changes, additions, ..Plot::default() }).counting("ic", s(141), "d2", 12).report();
        !report.promises[&CountedOnce].examples.iter().any(|it| it.contains("counted 12 devices"))
    };
    assert_eq!([s(130), s(75)].map(counted_after_move_at), [true, false]);
}

#[test]
fn an_order_that_is_on_its_way_as_a_unit_saves_its_move_may_be_taken_in_that_unit_alone() {
    let taken_by = |device| {
        let mut history = with_moved_team();
        let order = InboxEntry { issuer: "d1".into(), ..entry(EntryType::Applied, "later") };
        history.issue(s(200) + 300_001, &order, "d1", 5);
        history.deliver(device, s(204), order);
        history
    };
    taken_by(HIDDEN).passes();
    taken_by(WITNESS).breaks(&[OnceInOrder], "which did not bind it then");
}

#[test]
fn a_radio_is_owed_its_new_teams_maydays_once_it_has_heard_of_the_move_and_its_own_always() {
    let listing_none = |(crew, team), node, at| {
        let mut history = with_move(s(10), crew, team);
        history.add([maydays(s(35), node, &[WITNESS]), maydays(at, node, &[""; 0])]);
        history
    };
    let (callers, others) = (("d2-s1-c1", "d2-s2"), ("d2-s2-c2", "d2-s1"));
    listing_none(callers, MOVER, s(40)).passes();
    listing_none(callers, WITNESS, s(40)).breaks(&[Critical], "hid the mayday");
    listing_none(others, "d2-s2-c2-u1", s(125)).passes();
    listing_none(others, "d2-s2-c2-u1", s(135)).is_late(Critical, "which was due by 130");
}

/// Bug 1745. `MOVER` joins `d2-s2-c1` at 70 s.
#[test]
fn a_newcomer_may_take_the_old_divisions_order_to_its_crew_only_until_that_must_know_of_its_teams_move() {
    let is_wrong = |moved_at, target| {
        let mut history = with_move(moved_at, "d2-s2", "d1");
        let order = InboxEntry { issuer: "d2".into(), kind: CommandKind::Notice, ..entry(EntryType::Applied, "old") };
        history.issue(s(2), &order, target, 100);
        history.deliver(MOVER, s(71), order);
        history.report().promises[&OnceInOrder].examples.iter().any(|it| it.contains("which did not bind it then"))
    };
    let verdicts = [is_wrong(s(65), "d2-s2-c1"), is_wrong(s(65), "d2-s2-c2"), is_wrong(s(4), "d2-s2-c1")];
    assert_eq!(verdicts, [false, true, true]);
}

/// Bug 1745.
#[test]
fn a_newcomer_may_take_the_old_divisions_evacuation_until_it_must_know_that_its_crew_has_saved_the_move() {
    let is_wrong = |target, crew_saved| {
        let mut history = with_move(s(5), "d2-s2", "d1").with_units("d2-s2-c1", crew_saved, CHECK, &[]);
        let order = InboxEntry { issuer: "d2".into(), ..entry(EntryType::Applied, "old") };
        history.issue(s(2), &order, target, 150);
        history.deliver(MOVER, s(71), order);
        history.report().promises[&OnceInOrder].examples.iter().any(|it| it.contains("which did not bind it then"))
    };
    for target in ["d2-s2", "d2-s2-c1"] {
        assert_eq!([is_wrong(target, s(40)), is_wrong(target, s(7))], [false, true], "{target}");
    }
}

/// Bug 3601. The crew's status names its new team 30 s before `MOVER` joins it.
#[test]
fn an_evacuation_may_follow_a_newcomer_to_a_moved_crew_only_until_that_has_departed() {
    let is_wrong = |moved_at, shown_at| {
        let mut history = with_move(moved_at, "d2-s2-c1", "d1-s2").with_units("ic", shown_at, CHECK, &[]);
        let order = entry(EntryType::Applied, "old");
        history.issue(s(2), &order, "d2-s2", 3600);
        history.deliver(MOVER, s(245), order);
        history.add([inbox_page(s(244), MOVER, false, Vec::new())]);
        history.report().promises[&OnceInOrder].examples.iter().any(|it| it.contains("which did not bind it then"))
    };
    assert_eq!([is_wrong(s(40), s(80)), is_wrong(s(40), s(45)), is_wrong(s(5), s(80))], [false, true, true]);
}

/// Bug 1748.
#[test]
fn a_mayday_never_leaves_with_its_callers_former_crew() {
    let is_wrong = |crew, at| {
        let mut history = with_move(s(80), crew, "d1-s2");
        let placement = Placement { crew: "d2-s2-c1".into() };
        let outcome = history.write_at(s(70)).1.clone();
        history.add(write(s(71) + 1, WITNESS, Request::Place(placement), outcome));
        history.add([maydays(s(35), "d2", &[WITNESS]), maydays(at, "d2", &[""; 0])]);
        history.report().promises[&Critical].examples.iter().any(|it| it.contains(&format!("{}.000 s hid", at / s(1))))
    };
    let verdicts = [is_wrong("d2-s1-c1", s(85)), is_wrong("d2-s1-c2", s(85)), is_wrong("d2-s1-c1", s(140))];
    assert_eq!(verdicts, [true; 3]);
}

/// Bug 2004.
#[test]
fn an_evacuation_may_follow_one_who_had_left_a_moved_crew_only_until_that_must_know() {
    let is_wrong = |moved_at| {
        let mut history = with_move(moved_at, "d2-s1-c1", "d1-s2");
        let order = InboxEntry { issuer: "d2-s1".into(), ..entry(EntryType::Applied, "old") };
        history.issue(s(71), &order, "d2-s1", 3600);
        history.deliver(MOVER, s(250), order);
        history.report().promises[&OnceInOrder].examples.iter().any(|it| it.contains("which did not bind it then"))
    };
    assert_eq!([s(80), s(140)].map(is_wrong), [false, true]);
}

#[test]
fn no_evacuation_follows_a_radio_for_a_move_within_its_reach() {
    let is_wrong = |crew| {
        let mut history = with_move(s(80), crew, "d2-s2");
        let order = InboxEntry { issuer: "d2".into(), ..entry(EntryType::Applied, "old") };
        history.issue(s(71), &order, "d2", 3600);
        let placement = Placement { crew: "d1-s2-c1".into() };
        history.add(write(s(90), MOVER, Request::Place(placement.clone()), Outcome::Reply(Reply::Placed(placement))));
        history.deliver(MOVER, s(250), order);
        history.report().promises[&OnceInOrder].examples.iter().any(|it| it.contains("which did not bind it then"))
    };
    assert_eq!(["d2-s1-c1", "d2-s1-c2"].map(is_wrong), [true, true]);
}

/// Bug 3244. `d1-s2-c1` saves its move to `d2-s1` at 10 s. The newcomer comes at 140 s, and joins it at 141 s.
#[test]
fn a_newcomer_that_may_take_an_order_of_its_crews_old_team_may_be_named_only_as_applied() {
    const NEWCOMER: &str = "d2-s2-c3-u1";
    let is_wrong = |taken_at: Option<Micros>, lists: [&[&str]; 3]| {
        let changes =
            vec![(s(10), moving("d1-s2-c1", "d2-s1")), (s(140), TreeChange::AddUnit { unit: "d2-s2-c3".into() })];
        let additions = vec![Addition { parent: "d2-s2".into(), shape: vec![1] }];
        let mut history = History::of(Plot { changes, additions, ..Plot::default() });
        let command = history.issue(s(5), &entry(EntryType::Applied, "x"), "d1-s2", 3600);
        let placement = Placement { crew: "d1-s2-c1".into() };
        history.add(write(
            s(141),
            NEWCOMER,
            Request::Place(placement.clone()),
            Outcome::Reply(Reply::Placed(placement)),
        ));
        taken_at.into_iter().for_each(|at| history.deliver(NEWCOMER, at, entry(EntryType::Applied, "x")));
        history.add(taken_at.map(|at| crate::model::inbox_page(at - s(1) / 2, NEWCOMER, false, Vec::new())));
        history.add([crate::roll_calls::roll_call(s(250), "d1", &command, lists)]);
        let examples = &history.report().promises[&echelon_checker::Promise::TrueAcknowledgments].examples;
        examples.iter().any(|it| it.starts_with("d1 at 250.") && it.contains(&format!("wrongly had {NEWCOMER}")))
    };
    let [applied, pending]: [[&[&str]; 3]; 2] = [[&[NEWCOMER], &[], &[]], [&[], &[NEWCOMER], &[]]];
    assert!(!is_wrong(Some(s(142)), applied));
    assert!(is_wrong(Some(s(142)), pending) && is_wrong(Some(s(240)), applied) && is_wrong(None, applied));
}

/// Bug 3420.
#[test]
fn an_evacuation_may_await_a_crew_by_its_old_teams_new_division_only_until_its_move_is_known() {
    let is_wrong = |team_moved_at, kind, awaited: &str| {
        let changes = vec![(s(5), moving("d2-s2-c2", "d2-s1")), (team_moved_at, moving("d2-s2", "d1"))];
        let mut history = History::of(Plot { changes, ..Plot::default() }).with_units("ic", s(7), s(7), &[]);
        let command =
            history.issue(team_moved_at + s(1), &InboxEntry { kind, ..entry(EntryType::Applied, "x") }, "d1", 3600);
        history.add([roll_call(team_moved_at + s(2), "ic", &command, [&[], &[awaited], &[]])]);
        let examples = &history.report().promises[&TrueAcknowledgments].examples;
        examples.iter().any(|example| example.contains(&format!("wrongly had {awaited} [0, 1, 0]")))
    };
    assert!(!is_wrong(s(21), CommandKind::Evacuate, "d2-s2-c2-u1"));
    assert!(is_wrong(s(81), CommandKind::Evacuate, "d2-s2-c2-u1"));
    assert!(is_wrong(s(21), CommandKind::Notice, "d2-s2-c2-u1"));
    assert!(is_wrong(s(21), CommandKind::Evacuate, "d2-s1-c2-u1"));
}

/// Bug 3420. `MOVER` joins that crew at 70 s.
#[test]
fn a_newcomer_may_take_such_an_evacuation_only_until_it_must_know_of_the_crews_move() {
    let is_wrong = |taken_at| {
        let changes = vec![(s(45), moving("d2-s2-c1", "d2-s1")), (s(61), moving("d2-s2", "d1"))];
        let mut history = History::of(Plot { changes, ..Plot::default() }).with_units("ic", s(47), s(47), &[]);
        let order = entry(EntryType::Applied, "x");
        history.issue(s(62), &order, "d1", 3600);
        history.deliver(MOVER, taken_at, order);
        history.add([inbox_page(taken_at - s(1), MOVER, false, Vec::new())]);
        history.report().promises[&OnceInOrder].examples.iter().any(|it| it.contains("which did not bind it then"))
    };
    assert_eq!([s(73), s(245)].map(is_wrong), [false, true]);
}
