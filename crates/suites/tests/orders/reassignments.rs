//! A reassignment is one act, and nothing else but its holder moves a device.

mod unsaved;

use echelon_api::{NewCommand, Reply};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const SECOND_CREW: &str = "d1-s1-c2";
const THIRD_CREW: &str = "d1-s1-c3";
const OTHER_TEAM: &str = "d1-s2-c1";

#[track_caller]
fn assert_settles_in(cluster: &mut Cluster, crew: &str) {
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).status().parent.as_deref(), Some(crew));
    assert_eq!(cluster.at("ic").member(DEVICE).crew, crew);
}

#[test]
fn it_does_not_move_those_who_join_its_target_later() {
    let mut cluster = Cluster::ready("1x1x3x1", 1);
    let id = cluster.at("ic").issue(reassignment(SECOND_CREW, THIRD_CREW));
    cluster.run_for(10 * SECOND);
    cluster.at(DEVICE).call(place(SECOND_CREW)).unwrap();
    assert_settles_in(&mut cluster, SECOND_CREW);
    assert_eq!(cluster.at(DEVICE).inbox(), []);
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!((roll.targets, roll.applied), (1, 1));
}

#[test]
fn it_moves_no_one_twice_on_any_disk_or_radio() {
    let mut cluster = Cluster::ready("1x1x2x1", 2);
    let old = cluster.snapshot(DEVICE);
    for (target, to) in [(CREW, SECOND_CREW), (DEVICE, CREW)] {
        cluster.at("ic").issue(reassignment(target, to));
        assert_settles_in(&mut cluster, to);
    }
    for disk in [old, StartDisk::Empty] {
        cluster.restart(DEVICE, disk);
        assert!(!cluster.run_until(MINUTE, |cluster| cluster.at(DEVICE).status().parent.unwrap() != CREW));
    }
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials);
    radio.run_for(&mut cluster, MINUTE);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, CREW);
}

#[test]
fn a_replacement_makes_the_move_that_the_last_radio_had_not() {
    let mut cluster = Cluster::ready("1x1x2x1", 3);
    cluster.kill(DEVICE);
    cluster.at("ic").issue(reassignment(CREW, SECOND_CREW));
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials);
    radio.expect(&mut cluster, "the move", |_, cluster| cluster.at("ic").member(DEVICE).crew == SECOND_CREW);
}

#[test]
fn a_repeat_moves_the_device_too() {
    let mut cluster = Cluster::ready("1x1x3x1", 4);
    cluster.kill(DEVICE);
    for to in [THIRD_CREW, SECOND_CREW] {
        cluster.at("ic").issue(reassignment(DEVICE, to));
    }
    cluster.run_for(10 * SECOND);
    cluster.start(DEVICE, StartDisk::Empty);
    assert_settles_in(&mut cluster, SECOND_CREW);
}

#[test]
fn the_later_of_two_issuers_wins_whichever_arrives_first() {
    for (is_ics_later, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut cluster = Cluster::ready("1x1x3x1", 5);
        cluster.cut(STRIKE);
        let mut orders = [("ic", THIRD_CREW), (STRIKE, SECOND_CREW)];
        orders.rotate_left(is_ics_later.into());
        for (issuer, to) in orders {
            cluster.at(issuer).issue(reassignment(DEVICE, to));
            cluster.run_for(30 * SECOND);
        }
        if restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        cluster.heal();
        assert_settles_in(&mut cluster, orders[1].1);
    }
}

#[test]
fn a_move_of_its_own_wins_unless_the_issuer_had_heard_of_it() {
    let mut cluster = Cluster::ready("1x1x3x1", 6);
    cluster.cut(STRIKE);
    cluster.at(DEVICE).call(place(SECOND_CREW)).unwrap();
    cluster.run_for(30 * SECOND);
    cluster.at("ic").issue(reassignment(DEVICE, THIRD_CREW));
    cluster.heal();
    assert_settles_in(&mut cluster, SECOND_CREW);
    cluster.at("ic").issue(reassignment(DEVICE, THIRD_CREW));
    assert_settles_in(&mut cluster, THIRD_CREW);
}

#[test]
fn a_repeat_does_not_undo_a_placement_that_was_made_on_an_empty_disk() {
    let mut cluster = Cluster::ready("1x1x3x1", 17);
    cluster.at(DEVICE).call(place(SECOND_CREW)).unwrap();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let id = cluster.at("ic").issue(reassignment(DEVICE, THIRD_CREW));
    cluster.run_for(10 * SECOND);
    cluster.start(DEVICE, StartDisk::Empty);
    cluster.at(DEVICE).call(place(SECOND_CREW)).unwrap();
    assert_settles_in(&mut cluster, SECOND_CREW);
    assert!(cluster.at(DEVICE).doubt_of(&id).is_some());
}

#[test]
fn cancelling_it_moves_no_one_back_and_says_so() {
    let mut cluster = Cluster::ready("1x1x2x1", 7);
    let id = cluster.at("ic").issue(reassignment(DEVICE, SECOND_CREW));
    assert_settles_in(&mut cluster, SECOND_CREW);
    assert_eq!(cluster.at("ic").roll_call(&id).command.note, None);
    let Ok(Reply::Cancelled(command)) = cluster.call("ic", cancel(&id)) else { panic!() };
    assert!(command.note.unwrap().contains("moves no one back"));
    assert_settles_in(&mut cluster, SECOND_CREW);
}

#[test]
fn a_device_that_hears_only_strangers_is_served_through_them_and_stays_in_its_crew() {
    for (seed, crew) in (1..).zip([OTHER_TEAM, "d2-s1-c1", "d2-s2-c1"]) {
        let mut cluster = Cluster::ready("2x2x1x1", seed);
        let old = cluster.snapshot(DEVICE);
        cluster.at("ic").issue(reassignment(DEVICE, crew));
        cluster.run_for(5 * SECOND);
        cluster.walk(DEVICE, crew);
        cluster.run_for(MINUTE);
        cluster.kill(DEVICE);
        cluster.walk(DEVICE, CREW);
        cluster.start(DEVICE, old);
        cluster.run_for(2 * MINUTE);
        let status = cluster.at(DEVICE).status();
        assert_eq!((status.parent.as_deref(), status.stranger.as_deref()), (Some(crew), Some(CREW)));
        assert_eq!(cluster.at("ic").summary(crew).present, 2);
        cluster.expect_service(DEVICE);
        for issuer in ["ic", crew] {
            let id = cluster.at(issuer).issue(NewCommand { text: issuer.to_owned(), ..evacuation(crew) });
            cluster.expect("both have it", |cluster| cluster.at(issuer).roll_call(&id).applied == 2);
            assert_eq!(cluster.at(DEVICE).doubt_of(&id), None);
        }
        cluster.at(DEVICE).call(place(CREW)).unwrap();
        assert_settles_in(&mut cluster, CREW);
        assert_eq!(cluster.at(DEVICE).status().stranger, None);
    }
}

#[test]
fn a_units_second_reassignment_follows_those_whom_the_first_has_taken_away() {
    for (seed, first) in (1..).zip([SECOND_CREW, OTHER_TEAM, "d2-s1-c1"]) {
        let mut cluster = Cluster::ready("2x2x3x1", seed);
        cluster.cut(DEVICE);
        cluster.at("ic").issue(reassignment(CREW, first));
        cluster.run_for(10 * SECOND);
        cluster.heal();
        cluster.cut(STRIKE);
        let id = cluster.at("ic").issue(reassignment(CREW, THIRD_CREW));
        cluster.expect("the first move", |cluster| cluster.at(DEVICE).status().parent.unwrap() == first);
        cluster.heal();
        cluster.walk(DEVICE, first);
        cluster.expect("the second", |cluster| cluster.at(DEVICE).status().parent.unwrap() == THIRD_CREW);
        cluster.walk(DEVICE, THIRD_CREW);
        assert_settles_in(&mut cluster, THIRD_CREW);
        assert_eq!(cluster.at("ic").roll_call(&id).applied, 1);
    }
}

#[test]
fn a_move_on_an_empty_disk_is_not_taken_for_the_one_that_the_issuer_has_heard_of() {
    for [lost, next] in [[SECOND_CREW, THIRD_CREW], [THIRD_CREW, SECOND_CREW]] {
        let mut cluster = Cluster::ready("1x1x3x1", 8);
        cluster.at(DEVICE).call(place(lost)).unwrap();
        cluster.run_for(MINUTE);
        cluster.cut(STRIKE);
        [STRIKE, CREW, SECOND_CREW, THIRD_CREW, DEVICE].iter().for_each(|node| cluster.kill(node));
        [STRIKE, CREW, SECOND_CREW, THIRD_CREW, DEVICE].iter().for_each(|node| cluster.start(node, StartDisk::Empty));
        cluster.at(DEVICE).call(place(next)).unwrap();
        cluster.run_for(MINUTE);
        cluster.at("ic").issue(reassignment(DEVICE, CREW));
        cluster.heal();
        assert_settles_in(&mut cluster, next);
    }
}

#[test]
fn a_long_one_that_an_outage_held_up_does_not_undo_a_later_one() {
    let mut cluster = Cluster::ready("1x1x3x1", 9);
    cluster.cut(STRIKE);
    let text = (0..250).map(|word| format!("{:03x} ", word * 2_731 % 4_096)).collect();
    cluster.at("ic").issue(NewCommand { text, ..reassignment(DEVICE, THIRD_CREW) });
    cluster.run_for(12 * SECOND);
    cluster.at(STRIKE).issue(reassignment(DEVICE, SECOND_CREW));
    cluster.run_for(10 * SECOND);
    cluster.heal();
    assert_settles_in(&mut cluster, SECOND_CREW);
}

#[test]
fn one_that_a_paused_relay_held_up_does_not_undo_a_later_one() {
    let mut cluster = Cluster::ready("1x1x3x1", 10);
    cluster.pause("d1");
    cluster.at("ic").issue(reassignment(DEVICE, THIRD_CREW));
    cluster.run_for(2 * SECOND);
    // No later copy then waits with a closer age.
    cluster.cut("d1");
    cluster.run_for(10 * SECOND);
    cluster.at(STRIKE).issue(reassignment(DEVICE, SECOND_CREW));
    cluster.run_for(30 * SECOND);
    cluster.heal();
    cluster.resume("d1");
    assert_settles_in(&mut cluster, SECOND_CREW);
}

/// Starts the device out of reach, and moves it before it can catch up.
fn move_unheard(cluster: &mut Cluster, disk: StartDisk, crew: &str) {
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, disk);
    cluster.at(DEVICE).call(place(crew)).unwrap();
}

#[test]
fn a_move_on_an_empty_disk_outlives_a_restart_before_catching_up() {
    let mut cluster = Cluster::ready("1x1x3x1", 12);
    for crew in [THIRD_CREW, CREW, THIRD_CREW] {
        cluster.at(DEVICE).call(place(crew)).unwrap();
    }
    assert_settles_in(&mut cluster, THIRD_CREW);
    move_unheard(&mut cluster, StartDisk::Empty, SECOND_CREW);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.heal();
    assert_settles_in(&mut cluster, SECOND_CREW);
}

#[test]
fn one_that_a_device_has_carried_in_without_its_age_wins_only_if_it_proves_the_later() {
    for (seed, is_ics_later) in [(13, false), (14, true)] {
        let mut cluster = Cluster::ready("1x2x3x1", seed);
        cluster.cut(STRIKE);
        let mut orders = [("ic", "d1", THIRD_CREW), (STRIKE, DEVICE, SECOND_CREW)];
        orders.rotate_left(is_ics_later.into());
        let mut ids = orders.map(|(issuer, target, to)| {
            cluster.run_for(30 * SECOND);
            cluster.at(issuer).issue(reassignment(target, to))
        });
        ids.rotate_left(is_ics_later.into());
        cluster.run_for(30 * SECOND);
        cluster.walk("d1-s2-c1-u1", THIRD_CREW);
        cluster.expect_delivery(DEVICE, &ids[0]);
        assert_eq!(cluster.at(DEVICE).status().maybe_crew.as_deref(), Some(THIRD_CREW));
        cluster.heal();
        assert_settles_in(&mut cluster, orders[1].2);
        assert_eq!(cluster.at(DEVICE).status().maybe_crew, None);
    }
}

#[test]
fn a_lost_move_of_which_news_comes_late_is_not_taken_for_a_lie() {
    const AWAY: &str = "d2-s1-c1";
    let mut cluster = Cluster::ready("2x1x1x1", 15);
    cluster.cut("d2");
    cluster.walk(DEVICE, AWAY);
    cluster.at(DEVICE).call(place(AWAY)).unwrap();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.walk(DEVICE, CREW);
    cluster.start(DEVICE, StartDisk::Empty);
    ["d2", "d2-s1", AWAY].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).status().parent.unwrap(), AWAY);
    assert_eq!(cluster.at("ic").summary(AWAY).devices, 2);
}

/// `ic` and a strike team that is cut off each reassign the device, and `ic` loses the age of its order. `higher` has given
/// and cancelled another before, which raises its version.
fn rivals_without_an_age(is_ics_later: bool, higher: Option<&str>) -> Cluster {
    let mut cluster = Cluster::ready("1x1x3x1", 18);
    cluster.cut(STRIKE);
    if let Some(issuer) = higher {
        let first = cluster.at(issuer).issue(reassignment(DEVICE, CREW));
        cluster.at(issuer).call(cancel(&first)).unwrap();
    }
    let mut orders = [("ic", THIRD_CREW), (STRIKE, SECOND_CREW)];
    orders.rotate_left(is_ics_later.into());
    for (issuer, to) in orders {
        cluster.at(issuer).issue(reassignment(DEVICE, to));
        cluster.run_for(30 * SECOND);
    }
    ["ic", "d1"].iter().for_each(|node| cluster.kill(node));
    ["ic", "d1"].iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.heal();
    cluster
}

#[test]
fn one_that_cannot_be_dated_moves_no_one_over_a_rival_and_the_holder_is_asked() {
    for (is_ics_later, higher) in
        [None, Some("ic"), Some(STRIKE)].into_iter().flat_map(|higher| [(false, higher), (true, higher)])
    {
        let mut cluster = rivals_without_an_age(is_ics_later, higher);
        assert_settles_in(&mut cluster, SECOND_CREW);
        assert_eq!(cluster.at(DEVICE).status().maybe_crew.as_deref(), Some(THIRD_CREW));
        cluster.restart(DEVICE, StartDisk::Kept);
        assert_settles_in(&mut cluster, SECOND_CREW);
        assert_eq!(cluster.at(DEVICE).status().maybe_crew.as_deref(), Some(THIRD_CREW));
        cluster.at(DEVICE).call(place(SECOND_CREW)).unwrap();
        assert_settles_in(&mut cluster, SECOND_CREW);
        assert_eq!(cluster.at(DEVICE).status().maybe_crew, None);
    }
}

#[test]
fn one_whose_issuer_had_heard_of_the_last_needs_no_age() {
    let mut cluster = Cluster::ready("1x1x3x1", 19);
    cluster.at(STRIKE).issue(reassignment(DEVICE, SECOND_CREW));
    assert_settles_in(&mut cluster, SECOND_CREW);
    cluster.kill(DEVICE);
    cluster.at("ic").issue(reassignment(DEVICE, THIRD_CREW));
    cluster.run_for(10 * SECOND);
    let nodes = cluster.names();
    nodes.iter().filter(|&node| node != DEVICE).for_each(|node| cluster.kill(node));
    nodes.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    assert_settles_in(&mut cluster, THIRD_CREW);
    assert_eq!(cluster.at(DEVICE).status().maybe_crew, None);
}

#[test]
fn an_emptied_radio_asks_about_no_order_that_it_had_obeyed_when_it_restarts() {
    const OTHER: &str = "d1-s1-c2";
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    for (issuer, to) in [("d1", OTHER), (STRIKE, CREW), (CREW, OTHER)] {
        cluster.at(issuer).issue(reassignment(DEVICE, to));
        cluster.run_for(20 * SECOND);
    }
    for disk in [StartDisk::Empty, StartDisk::Kept, StartDisk::Kept] {
        cluster.restart(DEVICE, disk);
        cluster.run_for(MINUTE);
        let status = cluster.at(DEVICE).status();
        assert_eq!((status.parent.as_deref(), status.maybe_crew), (Some(OTHER), None));
    }
}
