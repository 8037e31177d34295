//! A caller who is out of contact may have left a crew before that was moved.

use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::{clear, critical, list};
use echelon_suites::*;

/// The caller's crew, or its team, is moved to the other division just after the caller has gone behind a ridge.
fn moved_without_the_caller(unit: &str, parent: &str, joins: Option<&str>) -> (Cluster, String) {
    let mut cluster = Cluster::changing("2x2x2x2", false, &[], 1);
    cluster.run_until_ready();
    let id = cluster.at(DEVICE).emit(critical("mayday", "Broken leg"));
    cluster.expect("it is listed", |cluster| list(cluster, "ic").total == 1);
    joins.into_iter().for_each(|crew| cluster.walk(DEVICE, crew));
    cluster.cut(DEVICE);
    joins.into_iter().for_each(|crew| _ = cluster.at(DEVICE).call(place(crew)).unwrap());
    cluster.run_for(2 * SECOND);
    cluster.relink(unit, parent);
    cluster.call("ic", transfer(unit, parent)).unwrap();
    cluster.expect("d1 has the move", |cluster| parent_at(cluster, "d1", unit).as_deref() == Some(parent));
    for _ in 0..90 {
        let list = list(&mut cluster, "d1");
        assert!(list.total == 1 && list.stale, "bug 1748, when {unit} is moved: {list:?}");
        cluster.run_for(SECOND);
    }
    (cluster, id)
}

fn expect_lists(cluster: &mut Cluster, totals: [u64; 2]) {
    cluster.expect("the lists are settled", |cluster| {
        ["d1", "d2"].map(|node| list(cluster, node)).map(|it| (it.total, it.stale)) == totals.map(|it| (it, false))
    });
}

#[test]
fn a_division_keeps_a_silent_callers_mayday_until_it_knows_where_the_caller_is() {
    for (unit, parent) in [(CREW, "d2-s1"), (STRIKE, "d2")] {
        for (joins, totals) in [(Some("d1-s2-c1"), [1, 0]), (None, [0, 1])] {
            let (mut cluster, _) = moved_without_the_caller(unit, parent, joins);
            cluster.heal();
            let is_dropped = cluster.run_until(30 * SECOND, |cluster| list(cluster, "d1").total == 0);
            assert!(joins.is_none() || !is_dropped, "the word of {unit} overtook the caller's card");
            expect_lists(&mut cluster, totals);
        }
    }
}

#[test]
fn a_silent_caller_does_not_keep_its_crew_under_the_old_division() {
    for (unit, parent) in [(CREW, "d2-s1"), (STRIKE, "d2")] {
        let (mut cluster, _) = moved_without_the_caller(unit, parent, None);
        let id = cluster.at("d1").evacuate("d1");
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.at(MATE).entries_for(&id), [], "when {unit} is moved");
        cluster.restart("d1", StartDisk::Kept);
        cluster.run_for(30 * SECOND);
        assert_eq!(list(&mut cluster, "d1").total, 1);
    }
}

#[test]
fn a_caller_who_leaves_while_the_move_waits_for_the_new_parent_stays_listed() {
    let mut cluster = Cluster::changing("2x2x2x2", false, &[], 1);
    cluster.run_until_ready();
    cluster.at(DEVICE).emit(critical("mayday", "Broken leg"));
    cluster.kill("d2-s1");
    cluster.relink(CREW, "d2-s1");
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.run_for(30 * SECOND);
    cluster.cut(DEVICE);
    cluster.at(DEVICE).call(place("d1-s1-c2")).unwrap();
    cluster.start("d2-s1", StartDisk::Kept);
    assert!(!cluster.run_until(90 * SECOND, |cluster| list(cluster, "d1").total == 0), "bug 1748");
}

#[test]
fn a_clearing_ends_the_doubt_though_the_moved_crew_is_cut_off() {
    let (mut cluster, id) = moved_without_the_caller(CREW, "d2-s1", None);
    cluster.cut(CREW);
    clear(&mut cluster, "ic", &id);
    expect_lists(&mut cluster, [0, 0]);
}

/// Bug 2385. No card of the caller concerns the old division any more, so none goes there unasked.
#[test]
fn the_old_division_learns_that_a_silent_caller_has_joined_another_crew_elsewhere() {
    for (unit, parent) in [(CREW, "d2-s1"), (STRIKE, "d2")] {
        let (mut cluster, _) = moved_without_the_caller(unit, parent, Some("d2-s2-c1"));
        cluster.heal();
        expect_lists(&mut cluster, [0, 1]);
        assert!(!cluster.run_until(15 * MINUTE, |cluster| list(cluster, "d1").total == 1), "it is listed again");
        let left_behind = if unit == CREW { "d1-s1-c2-u1" } else { "d1" };
        assert_eq!(list(&mut cluster, left_behind).total, 0);
    }
}

#[test]
fn asking_after_a_silent_caller_is_not_taken_for_a_mayday_that_is_held_back() {
    let (mut cluster, _) = moved_without_the_caller(CREW, "d2-s1", None);
    let is_behind = |cluster: &mut Cluster| list(cluster, "ic").partial.is_some_and(|it| !it.behind.is_empty());
    assert!(!cluster.run_until(MINUTE, is_behind), "bug 2345");
}

/// Bug 2450. A new session does not remember which maydays have crossed its link.
#[test]
fn a_clearing_reaches_the_team_that_its_callers_crew_has_left() {
    let relays = ["d1", STRIKE, "d1-s1-c2"];
    for (joins, restarts) in [None, Some("d2-s2-c1")].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::changing("2x2x2x2", false, &[], 1);
        let id = cluster.at(DEVICE).emit(critical("mayday", "Broken leg"));
        cluster.run_for(30 * SECOND);
        cluster.relink(CREW, "d2-s1");
        cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
        cluster.run_for(20 * SECOND);
        if let Some(crew) = joins {
            cluster.walk(DEVICE, crew);
            cluster.at(DEVICE).call(place(crew)).unwrap();
        }
        relays.iter().filter(|_| restarts).for_each(|relay| cluster.restart(relay, StartDisk::Kept));
        cluster.run_for(20 * SECOND);
        clear(&mut cluster, "ic", &id);
        cluster.run_for(MINUTE);
        for node in relays.into_iter().chain(["d1-s1-c2-u1"]) {
            assert_eq!(cluster.at(node).counter("held_maydays"), 0, "{node}, {joins:?}, {restarts}");
        }
    }
}

/// Bug 2627. The team that the caller has left keeps them, and asks after them every ten minutes.
#[test]
fn asking_after_many_maydays_of_a_leaver_keeps_no_list_partial() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    (0..100).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "Broken leg")));
    cluster.run_for(MINUTE);
    cluster.walk(DEVICE, "d1-s2-c1");
    cluster.at(DEVICE).call(place("d1-s2-c1")).unwrap();
    cluster.run_for(5 * MINUTE);
    assert_eq!(list(&mut cluster, STRIKE).partial, None);
    let is_behind = |cluster: &mut Cluster| list(cluster, STRIKE).partial.is_some_and(|it| !it.behind.is_empty());
    assert!(!cluster.run_until(20 * MINUTE, is_behind), "bug 2627");
}

/// Bug 2450. A link drops a mayday that is cleared, though it may have arrived and only its acknowledgment be lost. The caller has
/// a card, unlike a radio that has never moved.
#[test]
fn a_clearing_reaches_an_old_team_mate_that_has_yet_to_acknowledge_the_mayday() {
    let (caller, mate) = ("d2-s1-c2-u1", "d1-s1-c2-u1");
    for (seed, unheard) in (1..=8).zip([mate, "d1-s1-c2"].into_iter().cycle()) {
        let mut cluster = Cluster::changing("2x1x2x2", false, &[], seed);
        cluster.walk(caller, CREW);
        cluster.at(caller).call(place(CREW)).unwrap();
        cluster.run_for(15 * SECOND);
        cluster.cut_uplink(unheard, CutDirection::Up);
        let id = cluster.at(caller).emit(critical("mayday", "Broken leg"));
        cluster.expect("the mate has it", |cluster| list(cluster, mate).total == 1);
        cluster.relink(CREW, "d2-s1");
        cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
        cluster.run_for(SECOND);
        clear(&mut cluster, caller, &id);
        cluster.run_for(SECOND);
        cluster.heal();
        cluster.run_for(40 * SECOND);
        assert_eq!(cluster.at(mate).counter("held_maydays"), 0, "seed {seed}");
    }
}

/// Bug 4063. The units can tell by their clocks that the caller joined the crew after its move, and so ask nothing. A radio can't.
#[test]
fn an_old_team_mate_learns_where_a_caller_went_who_joined_a_crew_during_its_move() {
    let (caller, mate) = ("d2-s2-c1-u1", "d1-s1-c2-u1");
    let mut cluster = Cluster::changing("2x2x2x2", false, &[], 1);
    cluster.run_until_ready();
    cluster.walk(caller, "d1-s1-c2");
    cluster.at(caller).call(place("d1-s1-c2")).unwrap();
    cluster.at(caller).emit(critical("mayday", "Broken leg"));
    cluster.expect("the mate has it", |cluster| list(cluster, mate).total == 1);
    cluster.kill("d2-s1");
    cluster.relink(CREW, "d2-s1");
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.run_for(30 * SECOND);
    cluster.walk(caller, CREW);
    cluster.at(caller).call(place(CREW)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.walk(caller, "d2-s2-c2");
    cluster.cut(caller);
    cluster.at(caller).call(place("d2-s2-c2")).unwrap();
    cluster.start("d2-s1", StartDisk::Kept);
    cluster.run_for(90 * SECOND);
    let shown = |cluster: &mut Cluster, node| {
        let maydays = list(cluster, node);
        (maydays.total, maydays.stale)
    };
    assert_eq!([STRIKE, mate].map(|node| shown(&mut cluster, node)), [(0, false), (1, true)]);

    cluster.heal();
    cluster.expect("the mate's list is settled", |cluster| shown(cluster, mate) == (0, false));
}

/// No word of either can come, so the doubt is right.
#[test]
fn a_caller_whose_moved_crew_went_home_unheard_is_in_doubt_until_that_is_retired_as_gone() {
    let (mut cluster, _) = moved_without_the_caller(CREW, "d2-s1", None);
    cluster.switch_off(CREW);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.run_for(2 * MINUTE);
    assert!(list(&mut cluster, "d1").stale);
    cluster.call("ic", retirement(CREW, true)).unwrap();
    expect_lists(&mut cluster, [0, 1]);
}
