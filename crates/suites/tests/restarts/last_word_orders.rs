//! The later of two reassignments wins, wherever the earlier leads and whatever their versions.

use echelon_api::Answer;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const OTHER_TEAM: &str = "d1-s2-c1";
const LAST: &str = "d1-s1-c3";

#[track_caller]
fn assert_obeys(cluster: &mut Cluster, issuer: &str, id: &str, crew: &str) {
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, crew);
    let roll = cluster.at(issuer).roll_call(id);
    assert_eq!((roll.applied, roll.left), (1, Vec::new()));
}

#[test]
fn a_correction_that_waits_behind_an_order_to_leave_is_obeyed() {
    for (seed, issuer) in (1..=24).zip([STRIKE, CREW].into_iter().cycle()) {
        let mut cluster = Cluster::ready("1x2x3x1", seed);
        cluster.cut(DEVICE);
        cluster.at(issuer).issue(reassignment(DEVICE, OTHER_TEAM));
        cluster.run_for((2 + seed) * SECOND);
        let id = cluster.at(issuer).issue(reassignment(DEVICE, LAST));
        cluster.run_for(2 * SECOND);
        cluster.heal();
        assert_obeys(&mut cluster, issuer, &id, LAST);
    }
}

#[test]
fn a_lower_units_later_order_is_obeyed_though_a_higher_ones_leads_out_of_it() {
    let mut cluster = Cluster::ready("1x2x3x1", 1);
    cluster.kill(DEVICE);
    cluster.at("ic").issue(reassignment(DEVICE, OTHER_TEAM));
    cluster.run_for(15 * SECOND);
    let id = cluster.at(STRIKE).issue(reassignment(DEVICE, LAST));
    cluster.run_for(5 * SECOND);
    cluster.start(DEVICE, StartDisk::Kept);
    assert_obeys(&mut cluster, STRIKE, &id, LAST);
}

#[test]
fn a_units_order_follows_a_device_that_two_earlier_ones_have_moved() {
    let mut cluster = Cluster::ready("1x2x3x1", 2);
    cluster.cut(STRIKE);
    for to in ["d1-s1-c2", LAST] {
        cluster.at(STRIKE).issue(reassignment(DEVICE, to));
        cluster.run_for(15 * SECOND);
    }
    let id = cluster.at("ic").issue(reassignment(CREW, OTHER_TEAM));
    cluster.heal();
    assert_obeys(&mut cluster, "ic", &id, OTHER_TEAM);
}

#[test]
fn a_device_still_moves_after_a_season_of_placements() {
    let mut cluster = Cluster::ready("1x2x3x1", 3);
    for _ in 0..66_000 / 1_000 {
        let calls: Vec<_> = (0..1_000).map(|_| cluster.begin_call(DEVICE, place(CREW))).collect();
        cluster.run_for(5 * SECOND);
        assert!(calls.into_iter().all(|call| cluster.take_outcome(call).is_some()));
    }
    cluster.restart(DEVICE, StartDisk::Kept);
    for crew in ["d1-s1-c2", CREW, LAST] {
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.expect("the move", |cluster| cluster.at("ic").member(DEVICE).crew == crew);
    }
    let id = cluster.at("ic").issue(reassignment(DEVICE, OTHER_TEAM));
    assert_obeys(&mut cluster, "ic", &id, OTHER_TEAM);
}

#[test]
fn a_thousand_reassignments_do_not_pass_for_a_move_of_its_own() {
    let mut cluster = Cluster::ready("1x1x3x1", 4);
    cluster.at(DEVICE).call(place(LAST)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.cut(DEVICE);
    for _ in 0..1_030 {
        let id = cluster.at(STRIKE).issue(reassignment(DEVICE, LAST));
        cluster.at(STRIKE).call(cancel(&id)).unwrap();
    }
    let id = cluster.at(STRIKE).issue(reassignment(DEVICE, CREW));
    cluster.restart(STRIKE, StartDisk::Kept);
    cluster.heal();
    // Their bodies and cancellations are some 700 kB.
    assert!(cluster.run_until(20 * MINUTE, |cluster| cluster.at(STRIKE).is_ready()));
    assert_obeys(&mut cluster, STRIKE, &id, CREW);
}

/// `ic`'s order is the later, but no node can prove that, so the device stays and asks its holder.
fn in_doubt() -> (Cluster, String) {
    let mut cluster = Cluster::ready("1x1x3x1", 5);
    cluster.cut("d1");
    cluster.at(STRIKE).issue(reassignment(DEVICE, "d1-s1-c2"));
    cluster.run_for(30 * SECOND);
    let id = cluster.at("ic").issue(reassignment(DEVICE, LAST));
    cluster.restart("ic", StartDisk::Kept);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).status().maybe_crew.as_deref(), Some(LAST));
    (cluster, id)
}

/// The applied, the pending and those who have left, which must be the same on the units below `ic`.
#[track_caller]
fn places(cluster: &mut Cluster, id: &str) -> [usize; 3] {
    let all = ["ic", "d1", STRIKE].map(|node| {
        let roll = cluster.at(node).roll_call(id);
        assert_eq!(roll.targets, 1);
        [roll.applied as usize, roll.pending.len(), roll.left.len()]
    });
    assert_eq!(all, [all[0]; 3]);
    all[0]
}

#[test]
fn a_reassignment_that_is_in_doubt_is_pending_until_the_holder_has_decided() {
    for (crew, outcome) in [(LAST, [1, 0, 0]), ("d1-s1-c2", [0, 0, 1])] {
        let (mut cluster, id) = in_doubt();
        assert_eq!(places(&mut cluster, &id), [0, 1, 0]);
        cluster.at(DEVICE).call(answer(&id, Answer::Unable)).unwrap();
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE);
        assert_eq!(places(&mut cluster, &id), [0, 1, 0]);
        assert_eq!(cluster.at("ic").roll_call(&id).unable, [DEVICE]);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.run_for(MINUTE);
        assert_eq!(places(&mut cluster, &id), outcome);
    }
}

#[test]
fn a_reassignment_that_has_lost_is_at_no_moment_reported_as_applied() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x1x3x1", seed);
        cluster.cut(STRIKE);
        cluster.at(DEVICE).call(place("d1-s1-c2")).unwrap();
        cluster.run_for(30 * SECOND);
        let id = cluster.at("ic").issue(reassignment(DEVICE, LAST));
        cluster.heal();
        assert!(!cluster.run_until(MINUTE, |cluster| cluster.at("ic").roll_call(&id).applied > 0));
        assert_eq!(places(&mut cluster, &id), [0, 0, 1]);
    }
}

#[test]
fn a_move_that_was_made_stays_applied_on_any_later_disk_or_radio() {
    let mut cluster = Cluster::ready("1x1x3x1", 6);
    let id = cluster.at("ic").issue(reassignment(DEVICE, LAST));
    assert_obeys(&mut cluster, "ic", &id, LAST);
    cluster.at(DEVICE).call(place(CREW)).unwrap();
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(places(&mut cluster, &id), [1, 0, 0]);
    cluster.kill(DEVICE);
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    switch_on(&cluster, credentials).run_for(&mut cluster, MINUTE);
    assert_eq!(places(&mut cluster, &id), [1, 0, 0]);
}

#[test]
fn a_holder_s_answer_reaches_the_roll_call_though_no_one_has_vouched_for_the_order_since_a_start() {
    for (crew, outcome) in [(OTHER_TEAM, [1, 0, 0]), ("d1-s2-c2", [0, 0, 1])] {
        let mut cluster = Cluster::ready("1x2x2x1", 7);
        cluster.cut("d1");
        cluster.at(STRIKE).issue(reassignment(DEVICE, "d1-s1-c2"));
        cluster.run_for(30 * SECOND);
        let id = cluster.at("ic").issue(reassignment(CREW, OTHER_TEAM));
        cluster.restart("ic", StartDisk::Kept);
        cluster.heal();
        cluster.run_for(2 * MINUTE);
        assert_eq!(cluster.at(DEVICE).status().maybe_crew.as_deref(), Some(OTHER_TEAM));
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(places(&mut cluster, &id), outcome);
    }
}
