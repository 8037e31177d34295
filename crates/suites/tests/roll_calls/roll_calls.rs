//! No target vanishes from a roll call, and none is added that was not one.

mod departures;
mod every_order;
mod gone_crews;
mod lasting;
mod new_orders;
mod newcomers;
mod on_the_ground;
mod released;
mod reshaped;
mod retired_meanwhile;
mod retirees;
mod sight;
mod unheard;
mod unreadable;
mod visitors;

use echelon_api::NewCommand;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const AWAY: &str = "d2-s1-c1";

fn leave(cluster: &mut Cluster, device: &str) {
    cluster.walk(device, AWAY);
    cluster.at(device).call(place(AWAY)).unwrap();
}

/// One of the crew's three left long ago.
fn cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("2x1x1x3", seed);
    leave(&mut cluster, MATE);
    cluster.run_for(HOUR / 2);
    cluster
}

#[track_caller]
fn assert_left(cluster: &mut Cluster, id: &str, nodes: &[&str]) {
    cluster.run_for(MINUTE);
    for node in nodes {
        let roll = cluster.at(node).roll_call(id);
        assert_eq!((roll.targets, roll.applied, roll.left), (2, 1, vec![DEVICE.to_owned()]), "on {node}");
    }
}

#[test]
fn who_has_left_is_the_same_everywhere_and_outlives_any_disk() {
    for (seed, issuer) in (1..).zip(["ic", "d1", CREW]) {
        let mut cluster = cluster(seed);
        cluster.cut(DEVICE);
        let id = cluster.at(issuer).evacuate(CREW);
        cluster.run_for(10 * SECOND);
        leave(&mut cluster, DEVICE);
        cluster.heal();
        let holders = ["ic", "d1", STRIKE, CREW];
        assert_left(&mut cluster, &id, &holders);
        for node in holders {
            cluster.restart(node, StartDisk::Empty);
            assert_left(&mut cluster, &id, &holders);
        }
    }
}

#[test]
fn a_device_that_leaves_while_the_issuer_has_no_disk_is_named() {
    let mut cluster = cluster(4);
    cluster.cut(DEVICE);
    let id = cluster.at("ic").evacuate("d1");
    cluster.run_for(10 * SECOND);
    cluster.kill("ic");
    leave(&mut cluster, DEVICE);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.start("ic", StartDisk::Empty);
    assert_left(&mut cluster, &id, &["ic", "d1"]);
}

#[test]
fn an_emptied_issuer_that_has_heard_no_one_names_those_who_leave_after_its_order_and_no_others() {
    let mut cluster = cluster(5);
    ["d1", "d2"].iter().for_each(|division| _ = cluster.cut(division));
    cluster.restart("ic", StartDisk::Empty);
    let id = cluster.at("ic").evacuate("d1");
    cluster.run_for(10 * SECOND);
    leave(&mut cluster, DEVICE);
    cluster.run_for(10 * SECOND);
    cluster.heal();
    assert_left(&mut cluster, &id, &["ic", "d1"]);
}

#[test]
fn a_cancellation_is_pending_until_each_target_has_saved_it() {
    for (seed, (issuer, target)) in (1..).zip([("ic", "ic"), ("ic", "d1"), ("d1", CREW), (STRIKE, DEVICE)]) {
        let mut cluster = Cluster::ready("2x1x1x2", seed);
        let id = cluster.at(issuer).evacuate(target);
        cluster.expect("all have it", |cluster| cluster.at(issuer).roll_call(&id).pending.is_empty());
        cluster.set_disk_full(DEVICE, true);
        cluster.at(issuer).call(cancel(&id)).unwrap();
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(issuer).roll_call(&id).pending, [DEVICE]);
        cluster.set_disk_full(DEVICE, false);
        cluster.expect("it confirms the end", |cluster| cluster.at(issuer).roll_call(&id).pending.is_empty());
        assert_eq!(cluster.at(DEVICE).entries_for(&id).len(), 2);
    }
}

#[test]
fn a_cancellation_follows_a_target_that_left_without_the_order() {
    for (seed, (issuer, target)) in (1..).zip([("ic", "d1"), ("d1", CREW), (STRIKE, DEVICE)]) {
        let mut cluster = Cluster::ready("2x1x1x2", seed);
        cluster.cut(DEVICE);
        let id = cluster.at(issuer).evacuate(target);
        cluster.run_for(10 * SECOND);
        cluster.at(issuer).call(cancel(&id)).unwrap();
        leave(&mut cluster, DEVICE);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(issuer).roll_call(&id).pending, [DEVICE]);
        cluster.heal();
        cluster.expect("it confirms the end", |cluster| cluster.at(issuer).roll_call(&id).pending.is_empty());
        assert_eq!(cluster.at(DEVICE).inbox(), []);
    }
}

#[test]
fn the_targets_are_saved_with_the_order() {
    let mut cluster = Cluster::ready("1x1x1x1", 6);
    cluster.at("d1").evacuate("d1");
    cluster.kill("d1");
    let rows = |table| cluster.disk("d1").keys().filter(|key| key[0] == table).count();
    assert_eq!([b'O', b'R'].map(rows), [1, 1]);
}

#[test]
fn a_device_that_passes_through_the_target_of_a_cancelled_order_stays_in_its_roll_call() {
    let mut cluster = Cluster::ready("2x1x1x1", 7);
    let id = cluster.at("d2").evacuate(AWAY);
    cluster.at("d2").call(cancel(&id)).unwrap();
    leave(&mut cluster, DEVICE);
    cluster.expect("it is a target", |cluster| cluster.at("d2").roll_call(&id).targets == 2);
    cluster.walk(DEVICE, CREW);
    cluster.at(DEVICE).call(place(CREW)).unwrap();
    cluster.run_for(MINUTE);
    let roll = cluster.at("d2").roll_call(&id);
    assert_eq!((roll.targets, roll.pending.len()), (2, 0));
}

fn return_home(cluster: &mut Cluster) {
    cluster.walk(DEVICE, CREW);
    cluster.at(DEVICE).call(place(CREW)).unwrap();
}

#[test]
fn an_issuer_lists_the_targets_of_an_order_that_it_has_lost_and_got_back() {
    const KEEPER: &str = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x1x1", 8);
    let old = cluster.snapshot(AWAY);
    cluster.cut(AWAY);
    let id = cluster.at(AWAY).evacuate(AWAY);
    cluster.expect_delivery(KEEPER, &id);
    cluster.run_for(MINUTE);
    cluster.kill(KEEPER);
    cluster.restart(AWAY, old);
    cluster.heal();
    leave(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.start(KEEPER, StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(AWAY).roll_call(&id).pending, [DEVICE]);
    return_home(&mut cluster);
    // It then can't say which crew it has left.
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.heal();
    assert_left(&mut cluster, &id, &["ic", "d2", AWAY]);
}

#[test]
fn a_device_that_was_in_the_target_unknown_to_the_issuer_is_named_only_if_it_left_after_the_order() {
    for (seed, (is_old, leaves_first)) in (1..).zip([(false, false), (true, false), (false, true), (true, true)]) {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        let old = cluster.snapshot("ic");
        let [home, _] = ["d1", "d2"].map(|division| cluster.cut(division));
        if is_old {
            cluster.restart("ic", old);
        }
        leave(&mut cluster, DEVICE);
        cluster.run_for(MINUTE);
        if leaves_first {
            return_home(&mut cluster);
            cluster.run_for(10 * SECOND);
        }
        let id = cluster.at("ic").evacuate(AWAY);
        cluster.run_for(10 * SECOND);
        if !leaves_first {
            return_home(&mut cluster);
        }
        cluster.mend(home);
        cluster.run_for(MINUTE);
        cluster.heal();
        cluster.run_for(MINUTE);
        for node in ["ic", "d2", AWAY] {
            let left = Vec::from_iter((!leaves_first).then_some(DEVICE));
            assert_eq!(cluster.at(node).roll_call(&id).left, left, "on {node}, seed {seed}");
        }
    }
}

#[test]
fn an_emptied_target_names_a_visitor_that_was_enrolled_in_another_division() {
    let mut cluster = Cluster::ready("2x1x1x1", 9);
    let credentials = enrol(&mut cluster, newcomer("Ada", CREW));
    let mut radio = switch_on(&cluster, credentials);
    radio.call(place(AWAY)).unwrap();
    radio.run_for(&mut cluster, MINUTE);
    let id = cluster.at("ic").evacuate(AWAY);
    cluster.run_for(10 * SECOND);
    radio.call(place(CREW)).unwrap();
    radio.run_for(&mut cluster, MINUTE);
    let holders = ["d2", "d2-s1", AWAY];
    holders.iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    radio.run_for(&mut cluster, MINUTE);
    for node in holders {
        assert_eq!(cluster.at(node).roll_call(&id).left, ["Ada"], "on {node}");
    }
}

#[test]
fn an_emptied_target_knows_that_a_visitor_left_before_its_reassignment_came() {
    let mut cluster = Cluster::ready("2x1x2x1", 10);
    cluster.at("ic").issue(reassignment(DEVICE, AWAY));
    cluster.run_for(10 * SECOND);
    cluster.walk(DEVICE, AWAY);
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    let id = cluster.at("ic").issue(reassignment(AWAY, "d2-s1-c2"));
    cluster.run_for(10 * SECOND);
    return_home(&mut cluster);
    cluster.heal();
    assert_left(&mut cluster, &id, &["ic", AWAY]);
    cluster.restart(AWAY, StartDisk::Empty);
    assert_left(&mut cluster, &id, &["ic", AWAY]);
}

#[test]
fn a_cancellation_reaches_the_new_radio_of_a_target_that_had_left() {
    let mut cluster = Cluster::ready("2x1x1x1", 11);
    cluster.cut(DEVICE);
    let id = cluster.at(STRIKE).evacuate(DEVICE);
    leave(&mut cluster, DEVICE);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials);
    radio.run_for(&mut cluster, MINUTE);
    cluster.at(STRIKE).call(cancel(&id)).unwrap();
    assert_eq!(cluster.at(STRIKE).roll_call(&id).pending, [DEVICE]);
    radio
        .expect(&mut cluster, "it confirms the end", |_, cluster| cluster.at(STRIKE).roll_call(&id).pending.is_empty());
}

#[test]
fn an_issuer_on_a_disk_from_before_a_move_and_an_order_does_not_list_the_mover() {
    let mut cluster = Cluster::ready("2x1x2x1", 12);
    let old = cluster.snapshot(STRIKE);
    leave(&mut cluster, DEVICE);
    cluster.run_for(2 * MINUTE);
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(10 * SECOND);
    cluster.at(DEVICE).call(place("d2-s1-c2")).unwrap();
    cluster.run_for(10 * SECOND);
    // It then hears of the move before it has heard that crew.
    cluster.kill(CREW);
    cluster.kill("d1-s1-c2");
    cluster.restart(STRIKE, old);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(STRIKE).roll_call(&id).left, [""; 0]);
}

#[test]
fn an_order_that_expires_before_its_emptied_issuer_has_heard_anyone_keeps_its_targets() {
    for (seed, leaves_unheard) in [(13, true), (14, false)] {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        ["d1", "d2"].iter().for_each(|division| _ = cluster.cut(division));
        cluster.restart("ic", StartDisk::Empty);
        let id = cluster.at("ic").issue(NewCommand { expires_s: Some(5), ..evacuation("d1") });
        cluster.run_for(MINUTE);
        if !leaves_unheard {
            cluster.heal();
            cluster.run_for(MINUTE);
        }
        leave(&mut cluster, DEVICE);
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("ic").roll_call(&id).left, [DEVICE], "seed {seed}");
    }
}

#[test]
fn an_issuer_that_has_lost_its_list_names_a_leaver_whose_card_returns_before_the_order() {
    let mut cluster = Cluster::ready("2x2x1x1", 15);
    cluster.cut(STRIKE);
    cluster.kill("ic");
    let id = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery("d1-s2-c1-u1", &id);
    cluster.run_for(10 * SECOND);
    cluster.cut("d1-s2");
    cluster.kill("d1");
    cluster.restart("d2", StartDisk::Empty);
    cluster.start("ic", StartDisk::Empty);
    leave(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    cluster.start("d1", StartDisk::Empty);
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    for node in ["ic", "d1"] {
        assert_eq!(cluster.at(node).roll_call(&id).left, [DEVICE], "on {node}");
    }
}

#[test]
fn an_old_move_takes_no_one_off_the_roll_call_of_an_issuer_that_is_catching_up() {
    let mut cluster = Cluster::ready("2x1x1x1", 16);
    leave(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    let behind = cluster.cut("d2");
    return_home(&mut cluster);
    cluster.run_for(MINUTE);
    cluster.cut("d1");
    cluster.restart("ic", StartDisk::Empty);
    let id = cluster.at("ic").evacuate("d1");
    cluster.mend(behind);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roster(AWAY).members.len(), 2, "the old move has come");
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!((roll.stale, roll.pending), (true, vec![DEVICE.to_owned()]));
}

/// The crew counts as heard once everyone is known to have left it.
#[test]
fn an_old_move_takes_no_name_off_the_roll_call_while_the_device_may_have_come_back() {
    for has_come_back in [true, false] {
        let mut cluster = Cluster::ready("2x1x1x1", 18);
        cluster.cut(CREW);
        leave(&mut cluster, DEVICE);
        cluster.run_for(MINUTE);
        if has_come_back {
            return_home(&mut cluster);
        }
        let ridges = ["d1", "d2"].map(|division| cluster.cut(division));
        cluster.restart("ic", StartDisk::Empty);
        let id = cluster.at("ic").evacuate("d1");
        ridges.into_iter().for_each(|ridge| cluster.mend(ridge));
        cluster.run_for(2 * MINUTE);
        let roll = cluster.at("ic").roll_call(&id);
        assert_eq!((roll.stale, roll.targets, roll.maybe_left), (false, 0, vec![DEVICE.to_owned()]));
        cluster.heal();
        cluster.run_for(MINUTE);
        let roll = cluster.at("ic").roll_call(&id);
        assert_eq!((roll.applied, roll.maybe_left.len()), (u64::from(has_come_back), 0));
    }
}

const YONDER: &str = "d3-s1-c1";

fn go_to(cluster: &mut Cluster, crew: &str) {
    cluster.walk(DEVICE, crew);
    cluster.at(DEVICE).call(place(crew)).unwrap();
    cluster.run_for(10 * SECOND);
}

#[test]
fn a_stay_that_the_issuer_never_knew_of_is_named_whatever_the_device_does_next() {
    let cases = ["ic", "d2"]
        .into_iter()
        .flat_map(|issuer| [(issuer, false, true), (issuer, true, true), (issuer, false, false)]);
    for (seed, (issuer, restarts, stays_for_it)) in (1..).zip(cases) {
        let mut cluster = Cluster::ready("3x1x1x1", seed);
        cluster.cut(DEVICE);
        let mut crews = [AWAY, YONDER, CREW].into_iter();
        crews.by_ref().take(if stays_for_it { 1 } else { 2 }).for_each(|crew| {
            cluster.at(DEVICE).call(place(crew)).unwrap();
            cluster.run_for(10 * SECOND);
        });
        let id = cluster.at(issuer).evacuate(AWAY);
        for crew in crews {
            cluster.run_for(10 * SECOND);
            cluster.at(DEVICE).call(place(crew)).unwrap();
        }
        if restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        cluster.heal();
        cluster.run_for(MINUTE);
        for node in ["ic", "d2", AWAY] {
            let left = Vec::from_iter(stays_for_it.then_some(DEVICE));
            assert_eq!(cluster.at(node).roll_call(&id).left, left, "on {node}, seed {seed}");
        }
    }
}

#[test]
fn ic_names_a_visitor_for_an_issuer_that_was_off_when_word_of_it_came() {
    let mut cluster = Cluster::ready("3x1x1x1", 17);
    cluster.cut(DEVICE);
    cluster.at(DEVICE).call(place(AWAY)).unwrap();
    let id = cluster.at("d2").evacuate(AWAY);
    cluster.run_for(10 * SECOND);
    let division = ["d2", "d2-s1", AWAY];
    division.iter().for_each(|node| cluster.kill(node));
    cluster.heal();
    go_to(&mut cluster, CREW);
    cluster.run_for(MINUTE);
    division.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("d2").roll_call(&id).left, [DEVICE]);
}

/// The issuer loses the only copy of its list. The device leaves before the order or after it, and then moves again.
fn lose_the_list(seed: u64, leaves_first: bool, restarts: bool) -> (Vec<String>, Vec<String>) {
    let mut cluster = Cluster::ready("3x2x1x1", seed);
    if leaves_first {
        go_to(&mut cluster, AWAY);
    }
    cluster.cut(STRIKE);
    cluster.kill("ic");
    let id = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery("d1-s2-c1-u1", &id);
    cluster.run_for(10 * SECOND);
    cluster.cut("d1-s2");
    cluster.kill("d1");
    ["d2", "d3"].iter().for_each(|division| cluster.restart(division, StartDisk::Empty));
    cluster.start("ic", StartDisk::Empty);
    if !leaves_first {
        go_to(&mut cluster, AWAY);
    }
    if restarts {
        cluster.restart(DEVICE, StartDisk::Kept);
    }
    go_to(&mut cluster, YONDER);
    cluster.start("d1", StartDisk::Empty);
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    let roll = cluster.at("d1").roll_call(&id);
    (roll.left, roll.maybe_left)
}

#[test]
fn an_issuer_that_has_lost_its_list_names_a_leaver_that_has_moved_again() {
    assert_eq!(lose_the_list(18, false, false), (vec![DEVICE.to_owned()], vec![]));
    assert_eq!(lose_the_list(18, true, false), (vec![], vec![]));
}

#[test]
fn if_a_restart_has_also_lost_the_time_of_the_move_it_says_that_it_cannot_tell() {
    for leaves_first in [false, true] {
        assert_eq!(lose_the_list(19, leaves_first, true), (vec![], vec![DEVICE.to_owned()]));
    }
}

#[test]
fn a_device_that_left_long_ago_is_not_named_for_placing_itself_on_an_empty_disk() {
    let mut cluster = cluster(20);
    let id = cluster.at("d1").evacuate(CREW);
    cluster.run_for(10 * SECOND);
    cluster.restart(MATE, StartDisk::Empty);
    cluster.at(MATE).call(place(AWAY)).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("d1").roll_call(&id).left, [""; 0]);
}

/// Out of everyone's reach, `DEVICE` is in a crew when that is evacuated, and then goes home through so many others.
fn leavers_after_unheard_moves(others: usize) -> Vec<String> {
    let mut cluster = Cluster::ready("3x1x9x1", 1);
    cluster.cut(DEVICE);
    cluster.at(DEVICE).call(place(AWAY)).unwrap();
    cluster.run_for(10 * SECOND);
    let id = cluster.at("ic").evacuate(AWAY);
    for crew in (1..=others).map(|number| format!("d3-s1-c{number}")).chain([CREW.to_owned()]) {
        cluster.run_for(10 * SECOND);
        cluster.at(DEVICE).call(place(&crew)).unwrap();
    }
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.at("ic").roll_call(&id).left
}

#[test]
fn a_stay_is_named_after_any_number_of_unheard_moves() {
    assert_eq!(leavers_after_unheard_moves(7), [DEVICE]);
    assert_eq!(leavers_after_unheard_moves(9), [DEVICE]);
}

/// `DEVICE` is in a crew when that is evacuated, leaves it, and moves again a day later. The issuer hears of none of that until then.
fn leavers_after_a_day_behind_a_ridge(ridge: &str, issuer: &str, visited: &str) -> Vec<String> {
    let mut cluster = Cluster::ready(if visited.starts_with("d1") { "1x2x2x1" } else { "2x1x2x1" }, 1);
    cluster.cut(ridge);
    cluster.at(DEVICE).call(place(visited)).unwrap();
    cluster.run_for(10 * SECOND);
    let id = cluster.at(issuer).evacuate(visited);
    cluster.walk(DEVICE, CREW);
    for (wait, crew) in [(SECOND, "d1-s1-c2"), (25 * HOUR, CREW)] {
        cluster.run_for(wait);
        cluster.at(DEVICE).call(place(crew)).unwrap();
    }
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.at(issuer).roll_call(&id).left
}

#[test]
#[ignore = "slow"]
fn a_stay_is_named_however_long_its_device_is_out_of_reach() {
    assert_eq!(leavers_after_a_day_behind_a_ridge(DEVICE, "ic", "d1-s2-c1"), [DEVICE]);
}

#[test]
#[ignore = "slow"]
fn a_stay_is_named_however_long_the_issuer_is_out_of_reach() {
    assert_eq!(leavers_after_a_day_behind_a_ridge("d1-s2", "d1-s2", "d1-s2-c1"), [DEVICE]);
}

#[test]
#[ignore = "slow"]
fn a_stay_in_another_division_is_named_however_long_the_issuer_is_out_of_reach() {
    assert_eq!(leavers_after_a_day_behind_a_ridge("d2", "d2", "d2-s1-c1"), [DEVICE]);
}

#[test]
#[ignore = "slow"]
fn a_card_drops_the_old_stays_that_were_heard_of_in_any_division_and_start() {
    let mut cluster = Cluster::ready("2x1x2x1", 1);
    let key = [b"C", &cluster.id(DEVICE).0.to_be_bytes()[..]].concat();
    let sizes = [(AWAY, MINUTE), ("d2-s1-c2", MINUTE), (CREW, 25 * HOUR), ("d1-s1-c2", 0)].map(|(crew, stay)| {
        cluster.walk(DEVICE, crew);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE + stay);
        cluster.disk(DEVICE)[&key].len()
    });
    // The last names three more starts than the first, and no more stays.
    assert!(sizes[3] <= sizes[0] + 3 * 4 + 4 && sizes[3] < sizes[2], "{sizes:?}");
}

/// Bug 801. The list of targets is lost, and so is the time of the placement.
#[test]
fn a_radio_that_was_never_outside_an_expired_order_s_target_is_not_in_doubt() {
    let rolls = [CREW, "d1-s1-c2"].map(|crew| {
        let mut cluster = Cluster::ready("1x1x2x1", 12);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        let id = cluster.at("ic").issue(NewCommand { expires_s: Some(10), ..evacuation("d1") });
        cluster.run_for(30 * SECOND);
        for node in [STRIKE, crew] {
            cluster.restart(node, StartDisk::Kept);
        }
        for node in ["ic", "d1"] {
            cluster.restart(node, StartDisk::Empty);
        }
        cluster.run_for(2 * MINUTE);
        ["ic", "d1"].map(|node| {
            let roll = cluster.at(node).roll_call(&id);
            (roll.targets, roll.pending, roll.maybe_targets)
        })
    });
    for roll in rolls.as_flattened() {
        assert_eq!(*roll, (2, vec![DEVICE.to_owned()], Vec::new()), "{rolls:?}");
    }
}
