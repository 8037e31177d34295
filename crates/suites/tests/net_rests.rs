//! A device that has nothing to report takes few turns, and loses nothing by it.

use echelon_api::{Reply, Request};
use echelon_incident::Tier;
use echelon_scenario::{Promise, Scenario};
use echelon_sim::{Cluster, MILLISECOND, Options, SECOND, run};
use echelon_suites::*;

fn at_rest(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready_on_nets("1x1x2x10", "tiers = ['crew', 'strike']", seed);
    cluster.run_for(90 * SECOND);
    cluster
}

#[test]
fn with_nothing_to_report_a_net_is_mostly_idle_and_every_promise_holds() {
    let text = "shape = '1x1x2x10'
        duration_s = 300
        net = { tiers = ['crew', 'strike'] }
        load = { events_per_s = 0 }";
    let report = run(&text.parse().unwrap(), &Options::default()).unwrap();
    assert!(report.ok && report.nets[&Tier::Crew].busy < 0.3, "{report}");
}

#[test]
fn resting_devices_stay_present_and_stay_with_their_head() {
    let mut cluster = at_rest(1);
    for _ in 0..150 {
        cluster.run_for(2 * SECOND);
        assert!(cluster.at("ic").roster("ic").members.iter().all(|member| member.present));
        assert_eq!(cluster.at(DEVICE).status().doubts, []);
    }
}

#[test]
fn a_resting_device_does_not_wait_for_its_turn_to_report_a_position() {
    for seed in 1..=3 {
        let mut cluster = at_rest(seed);
        for device in 1..=10 {
            cluster.call(&format!("{CREW}-u{device}"), emit(fix(40.0))).unwrap();
            let has_it = |it: &mut Cluster| matches!(it.call(CREW, Request::Positions(unit(CREW))), Ok(Reply::Positions(all)) if all.features.len() == device);
            assert!(cluster.run_until(8 * SECOND, has_it), "seed {seed}, device {device}");
        }
    }
}

/// Bug 3601. Nothing is lost but the one broadcast, and it falls at another moment of the rest each time.
#[test]
fn a_resting_device_that_misses_the_last_summary_does_not_wait_for_its_turn() {
    let mut cluster = Cluster::ready_on_nets("1x1x2x10", "tiers = ['crew', 'strike']\nloss = 0", 1);
    cluster.run_for(90 * SECOND);
    for events in 1..=12 {
        let has_it = |cluster: &mut Cluster, node| cluster.at(node).summary("ic").events == events;
        cluster.call("d1-s1-c1-u9", emit(fix(40.0))).unwrap();
        let limit = cluster.now() + MINUTE;
        while !has_it(&mut cluster, CREW) {
            assert!(cluster.now() < limit, "event {events} has not come back down");
            cluster.run_for(5 * MILLISECOND);
        }
        // The first may go with a routine repeat. Each then puts the next repeat off.
        if events > 1 {
            let fault = cluster.cut(DEVICE);
            cluster.expect("the summary on a crew-mate", |it| has_it(it, MATE));
            cluster.run_for(300 * MILLISECOND);
            cluster.mend(fault);
            assert!(!has_it(&mut cluster, DEVICE), "event {events}");
            assert!(cluster.run_until(5 * SECOND, |it| has_it(it, DEVICE)), "event {events}");
        }
        cluster.run_for((8 + events) * SECOND);
    }
}

/// A timer for the whole path once held each position for up to 45 s, and 7 of these seeds were late. About one in ten still is.
#[test]
#[ignore = "slow"]
fn team_mates_follow_a_caller_in_time_on_long_range_radios() {
    let text = "shape = '1x1x3x10'
        duration_s = 200
        startup_s = 240
        net = { tiers = ['crew', 'strike'], kbps = 3.5, key_up_ms = 30 }
        load = { events_per_s = 0.033, commands_per_min = 0, moves_per_h = 0, capability_changes_per_h = 0 }
        step = [
            { at_s = 10, every_s = 30, times = 7, do = 'command', nodes = 'ic' },
            { at_s = 1, every_s = 5, times = 6, do = 'burst', kind = 'mayday', nodes = { tier = 'device', count = 1 } },
        ]";
    let is_late = |&seed: &u64| {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        assert!(!report.has_lasting_wrong(), "seed {seed}:\n{report}");
        report.promises[&Promise::Critical].violations > 0
    };
    let late = Vec::from_iter((1..=10).filter(is_late));
    assert!(late.len() <= 4, "{late:?}");
}

/// About every other seed shows it, and the first that does ends the test.
#[test]
#[should_panic(expected = "bug 3440")]
fn open_the_picture_keeps_its_minute_on_long_range_radios() {
    for seed in 1..=40 {
        let text = format!(
            "shape = '1x2x3x10'
            duration_s = 400
            startup_s = 240
            seed = {seed}
            net = {{ tiers = ['crew', 'strike'], kbps = 3.5, key_up_ms = 30 }}
            load = {{ events_per_s = 0.033, commands_per_min = 0.2 }}
            step = [
                {{ at_s = 10, every_s = 30, times = 13, do = 'command', nodes = 'ic', expires_s = 120 }},
                {{ at_s = 17, every_s = 23, times = 16, do = 'burst', kind = 'mayday', nodes = {{ tier = 'device', count = 1 }} }},
            ]"
        );
        let report = run(&text.parse().unwrap(), &Options::default()).unwrap();
        assert!(report.ok, "bug 3440, seed {seed}:\n{report}");
    }
}
