//! Presence rests on proof that a device has lately answered, however the faults on the way fall.

use echelon_api::Request;
use echelon_radio::LinkOverride;
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, Micros, SECOND};
use echelon_suites::*;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// From a minute after the last frame can have reached the device, the node never shows it as present.
#[track_caller]
fn assert_gone(cluster: &mut Cluster, node: &str, last_reached: Micros) {
    cluster.run_for(last_reached + MINUTE - cluster.now());
    assert!(!cluster.run_until(MINUTE, |cluster| cluster.at(node).member(DEVICE).present));
}

/// Returns when.
fn kill_device(cluster: &mut Cluster) -> Micros {
    cluster.kill(DEVICE);
    cluster.now()
}

#[test]
fn relays_that_die_one_after_another_do_not_keep_a_dead_device_present() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.run_for(MINUTE);
    assert!(cluster.at("ic").member(DEVICE).present);
    for node in [DEVICE, CREW, STRIKE, "d1"] {
        cluster.kill(node);
        cluster.run_for(9 * SECOND);
    }
    cluster.run_for(24 * SECOND);
    assert!(!cluster.at("ic").member(DEVICE).present);
}

#[test]
fn an_answer_that_waits_behind_a_cut_counts_from_when_it_was_given() {
    for (unit, waits) in [(STRIKE, 0), (STRIKE, 30 * SECOND), ("d1", SECOND), ("d1", 50 * SECOND)] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        cluster.cut(unit);
        cluster.run_for(2 * MINUTE);
        let died = kill_device(&mut cluster);
        cluster.run_for(waits);
        cluster.heal();
        assert_gone(&mut cluster, "ic", died);
        assert!(cluster.at("ic").member(MATE).present);
    }
}

#[test]
fn an_answer_that_waits_for_a_paused_node_counts_from_when_it_was_given() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.run_for(20 * SECOND);
        cluster.pause("ic");
        cluster.run_for(15 * SECOND);
        let died = kill_device(&mut cluster);
        cluster.run_for(seed * 9 * SECOND);
        cluster.resume("ic");
        assert_gone(&mut cluster, "ic", died);
    }
}

#[test]
fn a_device_that_is_heard_but_hears_nothing_is_not_present() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut_uplink(DEVICE, CutDirection::Down);
    let deafened = cluster.now();
    assert_gone(&mut cluster, CREW, deafened);
}

#[test]
fn a_device_that_answered_while_its_division_was_cut_off_is_present_after_the_heal() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut("d1");
    cluster.run_for(2 * MINUTE);
    kill_device(&mut cluster);
    cluster.run_for(5 * SECOND);
    cluster.heal();
    cluster.expect("ic has its last answer", |cluster| cluster.at("ic").member(DEVICE).present);
}

#[test]
fn a_link_that_passes_one_packet_in_ten_carries_presence_and_orders_after_a_restart() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.change_uplink(STRIKE, LinkOverride { loss: Some(0.9), ..LinkOverride::default() });
    cluster.restart("d1", echelon_sim::StartDisk::Kept);
    let order = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&order).applied, 2);
    assert!(!cluster.run_until(3 * MINUTE, |cluster| !cluster.at("ic").member(DEVICE).present));
}

#[test]
fn a_crew_that_was_off_does_not_freshen_a_device_that_died_as_it_joined() {
    const OTHER: &str = "d1-s1-c2";
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    cluster.kill(OTHER);
    cluster.run_for(2 * MINUTE);
    cluster.at(DEVICE).call(place(OTHER)).unwrap();
    cluster.run_for(20 * SECOND);
    let died = kill_device(&mut cluster);
    cluster.run_for(SECOND);
    cluster.start(OTHER, echelon_sim::StartDisk::Kept);
    cluster.expect("the crew has learned of the move", |cluster| {
        cluster.call(OTHER, Request::Summary(unit(OTHER))).is_ok() && cluster.at(OTHER).member(DEVICE).crew == OTHER
    });
    assert_gone(&mut cluster, OTHER, died);
}

/// Moves have shuffled the division, and all its teams but one then reach it round their ring.
#[test]
#[ignore = "slow"]
fn devices_on_a_long_detour_show_as_present_after_a_minute() {
    for seed in 1..=5 {
        let (mut cluster, mut random) = (Cluster::ready("1x40x1x2", seed), ChaCha8Rng::seed_from_u64(seed));
        let names = cluster.names();
        let with_parts = |parts| names.iter().filter(|name| name.split('-').count() == parts).collect::<Vec<_>>();
        let crews = with_parts(3);
        for device in with_parts(4) {
            let crew = crews.choose(&mut random).unwrap();
            cluster.walk(device, crew);
            cluster.at(device).call(place(crew)).unwrap();
        }
        let absent =
            |cluster: &mut Cluster| cluster.at("ic").roster("d1").members.iter().filter(|one| !one.present).count();
        cluster.run_for(MINUTE);
        cluster.expect("all are present", |cluster| absent(cluster) == 0);
        with_parts(2)[1..].iter().for_each(|team| _ = cluster.cut_uplink(team, CutDirection::Both));
        cluster.run_for(MINUTE);
        for _ in 0..12 {
            assert_eq!(absent(&mut cluster), 0, "seed {seed}");
            cluster.run_for(5 * SECOND);
        }
    }
}
