//! Faults that the swarm once found, each set up without a draw, and the scenarios that once showed one.

use std::ops::RangeInclusive;
use std::path::Path;

use echelon_api::{EntryType, EventClass, NewEvent, Request};
use echelon_incident::{Settings, Tree};
use echelon_radio::{LinkConditions, LinkOverride};
use echelon_scenario::{CutDirection, Scenario};
use echelon_sim::{Cluster, Options, SECOND, StartDisk, run};

use echelon_suites::*;

/// These decide only which packets are lost.
const SEEDS: RangeInclusive<u64> = 1..=8;

fn on_links(shape: &str, link: LinkConditions, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(Tree::from_shape(shape.parse().unwrap()), Settings::default(), link, seed);
    cluster.run_until_ready();
    cluster.run_for(20 * SECOND);
    cluster
}

fn long() -> LinkConditions {
    LinkConditions { delay_ms: 600.0, ..LinkConditions::default() }
}

#[test]
fn fades_do_not_excuse_a_cut_of_one_direction() {
    for (seed, direction) in SEEDS.flat_map(|seed| [(seed, CutDirection::Up), (seed, CutDirection::Down)]) {
        let mut cluster = on_links("1x1x1x2", LinkConditions { fade_ms: 1_000.0, ..LinkConditions::default() }, seed);
        cluster.cut_uplink(DEVICE, direction);
        cluster.run_for(MINUTE + SECOND);
        let is_shown = cluster.run_until(30 * SECOND, |cluster| cluster.at("ic").member(DEVICE).present);
        assert!(!is_shown, "seed {seed}, {direction:?}");
    }
}

#[test]
fn a_device_that_wakes_to_frames_from_over_a_minute_ago_is_not_present_for_answering_them() {
    for seed in SEEDS {
        let mut cluster = on_links("1x1x1x2", LinkConditions::default(), seed);
        cluster.pause(DEVICE);
        cluster.run_for(5 * SECOND);
        cluster.cut_uplink(DEVICE, CutDirection::Down);
        cluster.run_for(MINUTE + SECOND);
        cluster.resume(DEVICE);
        assert!(!cluster.run_until(30 * SECOND, |cluster| cluster.at("ic").member(DEVICE).present), "seed {seed}");
    }
}

#[test]
fn a_division_with_long_links_and_many_standing_commands_is_soon_ready_after_a_restart() {
    for seed in SEEDS {
        let mut cluster = on_links("1x2x1x3", long(), seed);
        for issuer in ["ic", "d1", STRIKE].repeat(20) {
            cluster.at(issuer).evacuate(STRIKE);
        }
        cluster.run_for(MINUTE);
        cluster.restart("d1", StartDisk::Kept);
        assert!(cluster.run_until(MINUTE, |cluster| cluster.at("d1").is_ready()), "seed {seed}");
    }
}

#[test]
fn a_crew_whose_long_uplink_was_slow_gets_its_parents_summary_again() {
    for seed in SEEDS {
        let mut cluster = on_links("1x2x2x1", long(), seed);
        cluster.change_uplink(CREW, LinkOverride { kbps: Some(2.4), ..LinkOverride::default() });
        for second in 0..75 {
            for device in [DEVICE, "d1-s1-c2-u1"] {
                cluster.at(device).emit(fix(40.0 + f64::from(second) / 1e3));
            }
            cluster.run_for(SECOND);
        }
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(CREW).summary(STRIKE).events, 150, "seed {seed}");
    }
}

#[test]
fn a_device_drops_a_card_that_all_others_have_lost_although_the_next_one_has_changed() {
    const WITNESS: &str = "d1-s1-c1-u3";
    let equip = |cluster: &mut Cluster, device| {
        cluster.call(device, Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
    };
    for seed in SEEDS {
        let mut cluster = on_links("1x1x1x3", LinkConditions::default(), seed);
        let disks = ["ic", "d1", STRIKE, CREW, DEVICE, MATE].map(|node| (node, cluster.snapshot(node)));
        equip(&mut cluster, DEVICE);
        cluster.expect("it has the card", |cluster| !cluster.at(WITNESS).member(DEVICE).capabilities.is_empty());
        cluster.cut(WITNESS);
        disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
        equip(&mut cluster, MATE);
        cluster.run_for(10 * SECOND);
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(WITNESS).roster("d1").digest, cluster.at("ic").roster("d1").digest, "seed {seed}");
    }
}

#[test]
fn a_crew_on_an_old_disk_gets_its_devices_events_back_without_waiting_for_a_routine_comparison() {
    for seed in SEEDS {
        let mut cluster = on_links("1x1x1x2", LinkConditions::default(), seed);
        cluster.at(DEVICE).emit(fix(40.0));
        cluster.run_for(5 * SECOND);
        let old = cluster.snapshot(CREW);
        for step in 1..10 {
            cluster.at(DEVICE).emit(fix(40.0 + f64::from(step) / 1e3));
            cluster.run_for(SECOND);
        }
        cluster.restart(CREW, old);
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.at(CREW).summary(CREW).events, 10, "seed {seed}");
    }
}

#[test]
fn an_order_is_a_repeat_after_a_rollback_that_leaves_no_trace_of_its_first_time() {
    for seed in SEEDS {
        let mut cluster = on_links("1x1x1x2", LinkConditions::default(), seed);
        let disks = [DEVICE, CREW].map(|node| (node, cluster.snapshot(node)));
        cluster.cut_uplink(DEVICE, CutDirection::Up);
        let order = cluster.at("ic").evacuate("ic");
        cluster.expect_delivery(DEVICE, &order);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Applied], "seed {seed}");
        disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
        cluster.heal();
        cluster.expect_delivery(DEVICE, &order);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Repeat], "seed {seed}");
    }
}

#[track_caller]
fn assert_keeps_every_promise(file: &str) {
    let scenario = Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(file)).unwrap();
    let report = run(&scenario, &Options::default()).unwrap();
    assert!(report.ok, "{report}");
}

#[test]
#[ignore = "slow"]
fn maydays_pass_relays_that_die_as_they_cross_them() {
    let scenario =
        Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/relay-dies.toml")).unwrap();
    let report = run(&scenario, &Options::default()).unwrap();
    assert!(report.ok && report.labelled_critical_ms["mayday"].p99.is_some_and(|ms| ms <= 3_000.0), "{report}");
}

#[test]
#[ignore = "slow"]
fn a_flood_from_one_device_starves_no_ones_critical_events() {
    assert_keeps_every_promise("flood.toml");
}

#[test]
#[ignore = "slow"]
fn notices_to_one_division_hold_up_no_others_evacuation() {
    assert_keeps_every_promise("others-notices.toml");
}

#[test]
#[ignore = "slow"]
fn a_division_that_reboots_delivers_the_orders_that_it_missed() {
    assert_keeps_every_promise("division-reboots.toml");
}

/// Bug 1740.
#[test]
fn readings_of_unknown_age_come_whole_after_a_restart() {
    for seed in SEEDS {
        let mut cluster = on_links("1x1x1x1", LinkConditions::default(), seed);
        cluster.cut(DEVICE);
        let ids = [Some(0), None, Some(1)]
            .map(|uptime_ms| cluster.at(DEVICE).emit(NewEvent { uptime_ms, ..reading("wind_kph", 30.0) }));
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.heal();
        cluster.expect("all are whole", |cluster| {
            let events = cluster.at("ic").page(EventClass::Telemetry, None).events;
            ids.iter().all(|id| events.iter().any(|event| event.id == *id && event.whole))
        });
    }
}
