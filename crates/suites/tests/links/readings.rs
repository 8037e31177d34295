//! Readings and summaries, as they reach the nodes above.

mod bases;
mod long_items;

use std::collections::BTreeSet;

use echelon_api::{EventClass, Reply, Request};
use echelon_radio::LinkOverride;
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

#[test]
fn a_start_on_a_new_disk_is_later_than_a_lost_one_that_it_never_heard_of() {
    // Starts have random names, so a tie would go the right way for some seeds.
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.at(DEVICE).emit(fix(34.0));
        cluster.expect("ic has the first", |cluster| cluster.at("ic").position(DEVICE).is_some());
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, StartDisk::Empty);
        cluster.at(DEVICE).emit(fix(35.0));
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.heal();
        cluster.run_for(40 * SECOND);
        for node in [DEVICE, CREW, "ic"] {
            assert_eq!(cluster.at(node).position(DEVICE).unwrap().geometry.coordinates[1], 35.0, "{node}, seed {seed}");
        }
    }
}

#[test]
fn a_move_between_divisions_never_counts_a_reading_twice() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    cluster.at(DEVICE).emit(reading("water_l", 500.0));
    cluster.expect("ic has it", |cluster| cluster.at("ic").summary("ic").events == 1);
    for crew in ["d2-s1-c1", CREW, "d2-s1-c1"] {
        cluster.walk(DEVICE, crew);
        cluster.call(DEVICE, place(crew)).unwrap();
        let is_miscounted = |cluster: &mut Cluster| {
            let all = cluster.at("ic").summary("ic");
            (all.events, all.readings.get("water_l").map(|water| (water.count, water.sum))) != (1, Some((1, 500.0)))
        };
        assert!(!cluster.run_until(20 * SECOND, is_miscounted), "on the way to {crew}");
        assert_eq!(cluster.at("ic").summary(&crew[..2]).events, 1);
    }
}

/// In steps.
fn latitudes(cluster: &mut Cluster, node: &str) -> Vec<i32> {
    let Ok(Reply::Positions(positions)) = cluster.call(node, Request::Positions(unit(node))) else { return Vec::new() };
    positions.features.iter().map(|feature| (feature.geometry.coordinates[1] * 1e5).round() as i32).collect()
}

#[test]
#[ignore = "slow"]
fn a_crowded_uplink_comes_to_rest_though_each_device_has_two_tracks() {
    let mut cluster = Cluster::ready("1x8x7x10", 1);
    let devices: Vec<String> = cluster.names().into_iter().filter(|name| name.contains("-u")).collect();
    cluster.kill("ic");
    for lat in [34.00001, 35.00001] {
        devices.iter().for_each(|device| cluster.restart(device, StartDisk::Kept));
        devices.iter().chain(&devices).for_each(|device| _ = cluster.begin_call(device, emit(fix(lat))));
        cluster.run_for(15 * SECOND);
    }
    cluster.start("ic", StartDisk::Empty);
    cluster.run_for(30 * SECOND);
    cluster.expect("every position is exact", |cluster| latitudes(cluster, "ic") == vec![3_500_001; devices.len()]);
}

#[test]
#[ignore = "slow"]
fn a_crowded_uplink_rounds_positions_and_makes_them_exact_once_quiet() {
    let mut cluster = Cluster::ready("1x8x7x10", 1);
    let devices: Vec<String> = cluster.names().into_iter().filter(|name| name.contains("-u")).collect();
    let ridge = cluster.cut("d1");
    for lat in [34.0, 34.00001, 34.00003] {
        devices.iter().for_each(|device| _ = cluster.begin_call(device, emit(fix(lat))));
        cluster.run_for(3 * SECOND);
    }
    let newest = vec![3_400_003; devices.len()];
    cluster.expect("the division has them all", |cluster| latitudes(cluster, "d1") == newest);
    cluster.mend(ridge);

    let mut shown = BTreeSet::new();
    cluster.expect("every position is exact", |cluster| {
        let at_ic = latitudes(cluster, "ic");
        shown.extend(at_ic.clone());
        at_ic == newest
    });
    assert_eq!(shown, BTreeSet::from([3_400_003, 3_400_008]));
}

#[test]
fn long_events_arrive_whole_while_the_links_have_room() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    // Text that doesn't compress, at 1,080 B/s of a goodput of 1,750.
    let text = |second: usize, length: usize| -> String {
        (0..length / 2)
            .map(|index| char::from_u32(0x100 + ((second + index * index) % 0x600) as u32).unwrap())
            .collect()
    };
    for second in 0..60 {
        for (device, length) in [(DEVICE, 480), (MATE, 600)] {
            cluster.begin_call(device, emit(event(EventClass::Telemetry, Some(&text(second, length)))));
        }
        cluster.run_for(SECOND);
    }
    cluster.run_for(20 * SECOND);
    let events = cluster.at("ic").page(EventClass::Telemetry, None).events;
    assert_eq!(events.iter().filter(|event| event.whole).count(), 120);
}

#[test]
fn a_quiet_units_summary_is_recent_until_it_is_cut_off() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.run_for(5 * MINUTE);
    assert!(cluster.at("ic").summary(CREW).age_ms.unwrap() < 45_000);
    cluster.cut(STRIKE);
    for seconds in 1..100 {
        cluster.run_for(SECOND);
        assert!(cluster.at("ic").summary(CREW).age_ms.unwrap() >= seconds * 1_000);
    }
}

#[test]
fn telemetry_stays_in_its_division_while_ic_is_dead_and_goes_on_when_it_is_back() {
    let mut cluster = Cluster::ready("3x1x1x1", 1);
    cluster.kill("ic");
    cluster.run_for(MINUTE);
    cluster.at("d3-s1-c1-u1").emit(fix(34.0));
    cluster.run_for(20 * SECOND);
    let shows = |cluster: &mut Cluster, node| cluster.at(node).page(EventClass::Telemetry, None).events.len() == 1;
    assert_eq!(["d1", "d2", "d3"].map(|node| shows(&mut cluster, node)), [false, false, true]);

    // It keeps the upstream that it had, which now leads further.
    cluster.cut_uplink("d3", CutDirection::Both);
    cluster.start("ic", StartDisk::Kept);
    cluster.run_until_ready();
    cluster.expect("ic has it", |cluster| shows(cluster, "ic"));
}

#[test]
fn a_busy_start_does_not_hold_back_the_last_events_of_the_one_before() {
    // Starts have random names, and a link tries them in that order.
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.cut(DEVICE);
        let Ok(Reply::Emitted(last)) = cluster.call(DEVICE, emit(fix(34.0))) else { panic!("it was not saved") };
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.heal();
        for _ in 0..600 {
            cluster.begin_call(DEVICE, emit(fix(35.0)));
            cluster.run_for(SECOND / 10);
        }
        let Ok(Reply::Events(page)) = cluster.call(CREW, Request::Events(Default::default())) else {
            panic!("the crew gave no events")
        };
        assert!(page.events.iter().any(|event| event.id == last.id && event.whole), "seed {seed}");
    }
}

#[test]
fn a_summary_is_no_fresher_than_the_earlier_starts_that_have_yet_to_cross() {
    const STARTS: u64 = 150;
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let cut = cluster.cut_uplink(STRIKE, CutDirection::Both);
    for start in 0..STARTS {
        cluster.at(DEVICE).emit(fix(start as f64 / 10.0));
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(2 * SECOND);
    }
    cluster.expect("the team has them all", |cluster| cluster.at(STRIKE).summary(STRIKE).events == STARTS);
    let complete_at = cluster.now();
    cluster.change_uplink(STRIKE, LinkOverride { kbps: Some(2.4), ..LinkOverride::default() });
    cluster.mend(cut);
    let is_fresh = |cluster: &mut Cluster| {
        let summary = cluster.at("d1").summary(STRIKE);
        let is_fresh = summary.age_ms.is_some_and(|age_ms| age_ms * 1000 < cluster.now() - complete_at);
        assert!(!is_fresh || summary.events == STARTS, "{} events as of {:?} ms ago", summary.events, summary.age_ms);
        is_fresh
    };
    assert!(cluster.run_until(10 * MINUTE, is_fresh));
}

/// The worst wind of each range that `ic` has for the five reports that an outage of the relay folds away.
fn worst_of_an_outage(cluster: &mut Cluster, relay: &str, winds: [f64; 5]) -> Vec<f64> {
    worst_after(cluster, relay, winds, |_| {}).into_iter().map(|[shown, _]| shown).collect()
}

/// For each range, that and the true worst of its reports. `meanwhile` comes just before the relay's return.
fn worst_after(cluster: &mut Cluster, relay: &str, winds: [f64; 5], meanwhile: impl Fn(&mut Cluster)) -> Vec<[f64; 2]> {
    let report = |cluster: &mut Cluster, winds: &[f64]| {
        for &wind in winds {
            cluster.at(DEVICE).emit(reading("wind_kph", wind));
            cluster.run_for(SECOND);
        }
    };
    report(cluster, &[10.0, 120.0, 10.0, 60.0, 10.0, 10.0]);
    cluster.run_for(MINUTE);
    cluster.kill(relay);
    report(cluster, &winds);
    meanwhile(cluster);
    cluster.start(relay, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    let events = cluster.at("ic").page(EventClass::Telemetry, None).events;
    let (whole, ranges): (Vec<_>, Vec<_>) =
        events.into_iter().filter(|event| event.origin == DEVICE && event.first > 6).partition(|event| event.whole);
    assert!(!ranges.is_empty() || whole.len() == winds.len(), "{relay}: {whole:?}");
    assert!(ranges.iter().all(|range| range.doubts.is_empty()), "{relay}: {ranges:?}");
    let truth = |first, last| winds[first as usize - 7..=last as usize - 7].iter().copied().fold(0.0, f64::max);
    ranges.into_iter().map(|event| [event.worst["wind_kph"], truth(event.first, event.last)]).collect()
}

#[test]
fn a_range_has_the_worst_of_its_own_events() {
    for relay in [CREW, STRIKE, "d1", "ic"] {
        let run =
            |seed| worst_of_an_outage(&mut Cluster::ready("1x1x1x1", seed), relay, [10.0, 30.0, 10.0, 20.0, 10.0]);
        // In some runs the reports all come whole, and leave no range.
        let runs: Vec<Vec<f64>> = (1..=8).map(run).filter(|worst| !worst.is_empty()).collect();
        assert!(!runs.is_empty() && runs.iter().all(|worst| *worst == [30.0]), "{relay}: {runs:?}");
    }
}

#[test]
#[ignore = "slow"]
fn a_range_has_the_worst_of_its_own_events_on_a_crowded_link() {
    let mut cluster = Cluster::ready("1x3x4x50", 1);
    let worst = worst_after(&mut cluster, "ic", [10.0, 30.0, 10.0, 20.0, 10.0], |_| {});
    assert!(!worst.is_empty() && worst.iter().all(|[shown, truth]| shown == truth), "{worst:?}");
}

#[test]
fn a_range_has_the_worst_of_its_own_events_from_before_its_sender_s_restart() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let worst = worst_after(&mut cluster, STRIKE, [10.0, 30.0, 10.0, 20.0, 10.0], |cluster| {
        cluster.run_for(10 * SECOND);
        cluster.kill(DEVICE);
        cluster.restart(CREW, StartDisk::Kept);
    });
    assert!(!worst.is_empty() && worst.iter().all(|[shown, truth]| shown == truth), "{worst:?}");
}

#[test]
fn a_range_has_the_worst_of_its_own_events_from_before_its_device_s_restart() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let worst = worst_after(&mut cluster, CREW, [10.0, 30.0, 10.0, 20.0, 10.0], |cluster| {
        cluster.run_for(10 * MINUTE);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.at(DEVICE).emit(reading("wind_kph", 5.0));
    });
    assert!(!worst.is_empty() && worst.iter().all(|[shown, truth]| shown == truth), "{worst:?}");
}

/// A track has room for eight peaks of one reading.
#[test]
fn a_range_says_that_its_worst_is_only_a_bound_after_many_falling_gusts() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for wind in (50..=60).rev() {
        cluster.at(DEVICE).emit(reading("wind_kph", 2.0 * f64::from(wind)));
    }
    cluster.run_for(MINUTE);
    cluster.kill(CREW);
    cluster.at(DEVICE).emit(reading("wind_kph", 99.0));
    cluster.run_for(10 * MINUTE);
    cluster.start(CREW, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    let last = cluster.at("ic").page(EventClass::Telemetry, None).events.pop().unwrap();
    assert_eq!((last.first, last.last, last.whole), (12, 12, false));
    assert!(last.worst["wind_kph"] > 99.0 && last.is_worst_a_bound(), "{last:?}");
}

/// Bug 1583. Backfill waits for the radio's comparison, and that for its mate's maydays.
#[test]
fn an_outage_is_filled_in_though_a_flood_draws_out_the_comparison_that_follows() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.change_uplink(DEVICE, LinkOverride { kbps: Some(4.0), ..LinkOverride::default() });
    for call in 0..500u32 {
        let text: String = (0..200).map(|place| char::from(b'!' + ((call + place * place) % 90) as u8)).collect();
        cluster.at(MATE).emit(critical("mayday", &text));
    }
    cluster.run_for(150 * SECOND);
    cluster.kill(CREW);
    (0..9).for_each(|gust| _ = cluster.at(DEVICE).emit(reading("wind_kph", gust.into())));
    cluster.run_for(45 * SECOND);
    cluster.start(CREW, StartDisk::Kept);
    let whole =
        |cluster: &mut Cluster| ["telemetry_whole", "telemetry_filled_in"].map(|it| cluster.at(CREW).counter(it));
    let began = cluster.now();
    assert!(cluster.run_until(20 * MINUTE, |cluster| whole(cluster).iter().sum::<u64>() == 9));
    assert!(cluster.now() - began > 3 * MINUTE, "the comparison was too short to show anything");
}
