//! A radio raises its card's version to beat a lost disk's. That is no move, and overrules no reassignment.

use echelon_api::NewDevice;
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::CREWS;
use echelon_suites::*;

fn crew_at_ic(cluster: &mut Cluster) -> String {
    cluster.at("ic").roster("ic").members.into_iter().find(|member| member.device == DEVICE).unwrap().crew
}

/// An emptied radio goes out of range as soon as its card has left it, and raises that at its next tick.
fn raised_out_of_range(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("1x1x4x1", seed);
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.run_for(MINUTE + seed * SECOND / 8);
    cluster.at(DEVICE).call(place(CREWS[0])).unwrap();
    for _ in 0..6_000 {
        if cluster.at(STRIKE).member(DEVICE).crew != CREWS[0] {
            cluster.run_for(SECOND / 100);
        }
    }
    cluster.cut(DEVICE);
    cluster.expect("ic has heard of the move", |cluster| crew_at_ic(cluster) == CREWS[0]);
    cluster.run_for(10 * SECOND);
    cluster
}

#[track_caller]
fn assert_obeys(cluster: &mut Cluster, id: &str, crew: &str) {
    cluster.run_for(MINUTE);
    let status = cluster.at(DEVICE).status();
    assert_eq!((status.parent.as_deref(), status.maybe_crew), (Some(crew), None));
    assert_eq!((crew_at_ic(cluster).as_str(), cluster.at("ic").roll_call(id).applied), (crew, 1));
}

#[test]
fn an_emptied_radio_obeys_a_reassignment_whose_issuer_had_heard_of_its_last_move() {
    for (seed, restarts) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cluster = raised_out_of_range(seed);
        let id = cluster.at("ic").issue(reassignment(DEVICE, CREWS[1]));
        if restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        cluster.heal();
        assert_obeys(&mut cluster, &id, CREWS[1]);
        cluster.restart(DEVICE, StartDisk::Empty);
        assert_obeys(&mut cluster, &id, CREWS[1]);
    }
}

#[test]
fn so_does_its_replacement() {
    for seed in 0..8 {
        let mut cluster = raised_out_of_range(seed);
        cluster.cut(STRIKE);
        cluster.at("ic").issue(reassignment(DEVICE, CREWS[1]));
        cluster.heal();
        cluster.cut(STRIKE);
        cluster.run_for(MINUTE);
        cluster.kill(DEVICE);
        if seed % 2 == 0 {
            cluster.heal();
            cluster.run_for(MINUTE);
        }
        let credentials = enrol(&mut cluster, NewDevice { crew: None, ..replacement(DEVICE) });
        cluster.heal();
        let mut radio = switch_on(&cluster, credentials);
        radio.run_for(&mut cluster, MINUTE);
        let status = radio.status();
        assert_eq!((status.parent.as_deref(), status.maybe_crew), (Some(CREWS[1]), None), "{seed}");
    }
}

#[test]
fn a_real_move_after_the_raise_still_overrules_it() {
    for (seed, last) in (0..8).flat_map(|seed| [(seed, CREWS[0]), (seed, CREWS[2])]) {
        let mut cluster = raised_out_of_range(seed);
        let id = cluster.at("ic").issue(reassignment(DEVICE, CREWS[1]));
        cluster.at(DEVICE).call(place(last)).unwrap();
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(crew_at_ic(&mut cluster), last);
        assert_eq!(cluster.at("ic").roll_call(&id).left, [DEVICE]);
    }
}

/// The lost disk's last moves, with far higher versions, are behind a ridge when the holder moves the emptied radio.
fn with_a_lost_card_behind_a_ridge() -> Cluster {
    const AWAY: &str = "d1-s2-c1";
    let mut cluster = Cluster::ready("1x2x4x1", 3);
    cluster.cut("d1-s2");
    cluster.walk(DEVICE, AWAY);
    for _ in 0..4 {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.at(DEVICE).call(place(AWAY)).unwrap();
    }
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.walk(DEVICE, CREW);
    cluster.start(DEVICE, StartDisk::Empty);
    cluster.run_for(MINUTE);
    cluster.at(DEVICE).call(place(CREWS[0])).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(crew_at_ic(&mut cluster), CREWS[0]);
    cluster
}

#[test]
fn a_radio_that_overrules_a_lost_card_obeys_what_was_ordered_since_its_real_move() {
    let mut cluster = with_a_lost_card_behind_a_ridge();
    cluster.heal();
    cluster.cut("d1");
    let id = cluster.at("ic").issue(reassignment(DEVICE, CREWS[1]));
    cluster.run_for(MINUTE);
    cluster.heal();
    assert_obeys(&mut cluster, &id, CREWS[1]);
}

#[test]
fn overruling_a_lost_card_brings_back_no_reassignment_that_a_later_one_has_ended() {
    let mut cluster = with_a_lost_card_behind_a_ridge();
    let [_, last] = [CREWS[1], CREWS[2]].map(|crew| {
        let id = cluster.at("ic").issue(reassignment(DEVICE, crew));
        cluster.run_for(MINUTE);
        id
    });
    cluster.call("ic", cancel(&last)).unwrap();
    cluster.run_for(MINUTE);
    cluster.heal();
    for disk in [StartDisk::Kept, StartDisk::Kept] {
        cluster.run_for(2 * MINUTE);
        assert_eq!(crew_at_ic(&mut cluster), CREWS[2]);
        cluster.restart(DEVICE, disk);
    }
}
