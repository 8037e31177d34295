//! What is urgent does not wait for routes to be found again.

mod addresses;
mod apart;
mod behind;
mod detours;
mod weak;

use echelon_api::{EntryType, NodeState};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};

/// A link is given up only after 10 s.
const BEFORE_ANY_DETOUR: u64 = 8 * SECOND;

#[test]
fn an_order_its_receipt_and_a_critical_event_pass_a_relay_that_has_just_died() {
    for (seed, relay) in (1..).zip(["d1", STRIKE, CREW]) {
        let mut cluster = Cluster::ready("2x2x2x2", seed);
        cluster.run_for(MINUTE);
        cluster.kill(relay);
        let order = cluster.at("ic").evacuate(DEVICE);
        let critical = cluster.at(DEVICE).emit_critical("trapped");
        cluster.run_for(BEFORE_ANY_DETOUR);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Applied], "without {relay}");
        assert_eq!(cluster.at("ic").roll_call(&order).applied, 1, "without {relay}");
        assert!(cluster.at("ic").has_critical(&critical), "without {relay}");
    }
}

/// A relay that stands by is told of commands as being for others, which to those that it stands by for they are not.
#[test]
fn so_does_an_order_that_follows_many_for_the_units_around_it() {
    let mut cluster = Cluster::ready("3x3x3x1", 1);
    let relays = [("d1", DEVICE), ("d2-s1", "d2-s1-c1-u1"), ("d1-s2-c1", "d1-s2-c1-u1"), ("d2-s3-c2", "d2-s3-c2-u1")];
    for round in 0..8 {
        for (relay, device) in relays {
            cluster.kill(relay);
            let order = cluster.at("ic").evacuate(relay);
            cluster.run_for(BEFORE_ANY_DETOUR);
            assert_eq!(cluster.at(device).entries_for(&order), [EntryType::Applied], "without {relay}, round {round}");
            cluster.start(relay, StartDisk::Kept);
            for target in [CREW, "d1-s2-c2", "d2-s3-c1", "d3"] {
                cluster.at("ic").issue(notice(target));
                cluster.run_for(4 * SECOND);
            }
        }
    }
}

#[test]
fn a_link_comes_back_although_its_last_packet_came_by_way_of_a_stranger() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let ends = (cluster.id("ic"), cluster.id("d1"));
    let fault = cluster.cut("d1");
    let lost = cluster.capture(|cluster| cluster.run_for(10 * SECOND));
    let last = lost.iter().rfind(|lost| (lost.from, lost.to) == ends).expect("ic has called");
    cluster.inject(ELSEWHERE, last.to, last.bytes.clone());
    cluster.restart("ic", StartDisk::Kept);
    cluster.mend(fault);
    let critical = cluster.at(DEVICE).emit_critical("trapped");
    assert!(cluster.run_until(MINUTE, |cluster| cluster.at("ic").has_critical(&critical)));
}

#[test]
fn an_order_passes_a_relay_that_is_starting_before_that_has_caught_up() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready("1x2x1x2", seed);
        // With every child in reach, the relay can catch up in the second that the order takes.
        ["d1", "d1-s2"].into_iter().for_each(|unit| cluster.kill(unit));
        cluster.run_for(20 * SECOND);
        let order = cluster.at("ic").evacuate("ic");
        cluster.start("d1", StartDisk::Empty);
        assert!(cluster.run_until(3 * SECOND, |cluster| !cluster.at(DEVICE).entries_for(&order).is_empty()));
        assert_eq!(cluster.at("d1").status().state, NodeState::CatchingUp, "seed {seed}");
    }
}

#[test]
fn a_spare_link_that_was_found_dead_stays_down_until_it_is_heard() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    let is_up =
        |cluster: &mut Cluster| cluster.at(CREW).status().links.iter().any(|link| link.peer == "d1-s2" && link.up);
    cluster.run_for(MINUTE);
    cluster.expect("the spare link is up", is_up);
    cluster.kill("d1-s2");
    cluster.kill(STRIKE);
    cluster.run_for(15 * SECOND);
    cluster.start(STRIKE, StartDisk::Kept);
    assert!(!cluster.run_until(2 * MINUTE, is_up));
}

#[test]
#[ignore = "slow"]
fn a_spare_link_that_dies_as_its_watch_ends_stays_down() {
    for seed in 0..100 {
        let mut cluster = Cluster::ready("1x2x1x1", seed);
        let is_up =
            |cluster: &mut Cluster| cluster.at(CREW).status().links.iter().any(|link| link.peer == "d1-s2" && link.up);
        cluster.kill(STRIKE);
        cluster.run_for(20 * SECOND);
        cluster.start(STRIKE, StartDisk::Kept);
        cluster.run_for(30 * SECOND + seed % 50 * SECOND / 10);
        // So the link is last heard some time after it is last confirmed.
        cluster.at("ic").evacuate("ic");
        cluster.run_for(SECOND / 5);
        cluster.kill("d1-s2");
        assert!(cluster.run_until(2 * MINUTE, |cluster| !is_up(cluster)), "seed {seed}");
        assert!(!cluster.run_until(MINUTE, is_up), "seed {seed}");
    }
}

#[test]
fn critical_event_after_critical_event_passes_a_dead_division_before_any_detour() {
    let mut cluster = Cluster::ready("2x2x2x2", 1);
    cluster.run_for(MINUTE);
    cluster.kill("d1");
    for _ in 0..4 {
        let critical = cluster.at(DEVICE).emit_critical("trapped");
        cluster.run_for(3 * SECOND);
        assert!(cluster.at("ic").has_critical(&critical));
    }
}

#[test]
fn a_critical_event_that_takes_several_frames_passes_a_dead_relay_too() {
    let text = Alphanumeric.sample_string(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1), 900);
    for (seed, relay) in (1..).zip(["d1", STRIKE, CREW]) {
        let mut cluster = Cluster::ready("2x2x2x2", seed);
        cluster.run_for(MINUTE);
        cluster.kill(relay);
        let critical = cluster.at(DEVICE).emit_critical(&text);
        cluster.run_for(BEFORE_ANY_DETOUR);
        assert!(cluster.at("ic").has_critical(&critical), "without {relay}");
    }
}

#[test]
fn critical_events_that_a_dead_parent_missed_do_not_wait_for_the_comparison() {
    let mut cluster = Cluster::ready("1x4x2x2", 1);
    cluster.kill("ic");
    // Commands are compared before history, and these take 10 s to cross.
    (0..150).for_each(|_| _ = cluster.at("d1").evacuate(STRIKE));
    let critical = cluster.at(DEVICE).emit_critical("trapped");
    cluster.run_for(MINUTE);
    cluster.start("ic", StartDisk::Kept);
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.at("ic").has_critical(&critical)));
}

#[test]
fn a_unit_is_ready_before_it_has_the_long_critical_events_that_went_round_it() {
    let mut cluster = Cluster::ready("1x2x5x6", 1);
    cluster.kill(STRIKE);
    // Random letters, so that each takes several frames.
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut criticals = Vec::new();
    for number in 0..300 {
        let device = format!("{STRIKE}-c{}-u{}", 1 + number % 5, 1 + number % 6);
        criticals.push(cluster.at(&device).emit_critical(&Alphanumeric.sample_string(&mut random, 900)));
        // With these to compare as well, history starts to cross before the unit is level.
        if number % 10 == 0 {
            cluster.at("d1").evacuate(&device);
        }
        cluster.run_for(2 * SECOND);
    }
    cluster.start(STRIKE, StartDisk::Kept);
    assert!(cluster.run_until(MINUTE, |cluster| cluster.at(STRIKE).is_ready()));
    cluster.run_for(3 * MINUTE);
    let held: Vec<_> = cluster.at(STRIKE).criticals().into_iter().map(|event| event.id).collect();
    assert!(criticals.iter().all(|critical| held.contains(critical)));
}
