//! Whole scenarios in which a bridge, a repeater or a crew-mate is the only way to someone, under the checker.

use echelon_scenario::{Report, Scenario};
use echelon_sim::{Options, run};

/// Each way lasts for over 60 s, so the checker's deadlines fall within it.
fn judged(text: &str) -> Report {
    let report = run(&text.parse::<Scenario>().unwrap(), &Options::default()).unwrap();
    assert!(report.ok, "{report}");
    report
}

#[track_caller]
fn assert_all_reached(report: &Report, label: &str, count: u64) {
    let confirmed = report.orders[label].via.confirmed_ms;
    assert_eq!((confirmed.n, confirmed.never), (count, 0), "{label} in {report}");
}

#[test]
fn a_stray_a_team_behind_a_ridge_and_a_crew_with_no_relay_are_each_confirmed() {
    let report = judged(include_str!("../../../../scenarios/reach-small.toml"));
    for (label, count) in [("stray", 1), ("ridge", 14), ("crew", 7)] {
        assert_all_reached(&report, label, count);
    }
}

#[test]
fn a_team_behind_a_ridge_is_reached_through_another_divisions_crew() {
    let scenario = r#"
        shape = "2x2x2x2"
        duration_s = 110
        load = { moves_per_h = 0 }
        step = [
            { at_s = 1, do = "cut", nodes = "d1-s1" },
            { at_s = 10, do = "command", nodes = "ic", label = "waiting" },
            { at_s = 20, do = "bridge", nodes = "d1-s1-c2", to = "d2-s2-c1" },
        ]"#;
    assert_all_reached(&judged(scenario), "waiting", 4);
}

#[test]
fn bridges_that_come_and_go_count_no_one_twice() {
    let report = judged(&include_str!("../../../../scenarios/reach-flapping.toml").replace("2x3x5x10", "2x2x5x2"));
    // The ridge stays for over 140 s after the first order.
    assert!(report.orders["everyone"].via.confirmed_ms.max.is_some_and(|wait_ms| wait_ms < 60_000.0), "{report}");
}

/// Each of thirty crews has a stray and one mate, which is more than one item can tell of.
#[test]
fn a_roll_call_gives_the_via_of_thirty_strays() {
    let scenario = r#"
        shape = "1x6x5x2"
        duration_s = 100
        net = { tiers = ["crew"], hidden = 0, loss = 0 }
        load = { events_per_s = 0, moves_per_h = 0, commands_per_min = 0 }
        step = [
            { at_s = 1, do = "stray", nodes = { tier = "device", in_each = "crew" } },
            { at_s = 20, do = "command", nodes = "ic" },
        ]"#;
    let report = run(&scenario.parse().unwrap(), &Options::default()).unwrap();
    assert!(!report.has_wrong(), "{report}");
    let mut examples = report.promises.values().flat_map(|verdict| &verdict.examples);
    let left_out = examples.find(|example| example.starts_with("late: ic at") && example.contains("gave no via"));
    assert!(left_out.is_none(), "ic leaves out a stray's via: {left_out:?}");
}

/// Stops at the first seed that is late.
fn assert_in_time(bug: &str, text: &str) {
    let scenario: Scenario = text.parse().unwrap();
    for seed in 1..=16 {
        let report = run(&Scenario { seed, ..scenario.clone() }, &Options::default()).unwrap();
        assert!(!report.has_lasting_wrong(), "seed {seed}: {report}");
        assert!(report.ok, "{bug}, seed {seed}: {report}");
    }
}

/// Each of eight seeds was late.
#[test]
#[should_panic(expected = "bug 3800")]
fn open_one_mate_serves_nine_strays_in_time_on_a_slow_net() {
    let scenario = r#"
        shape = "1x1x1x10"
        duration_s = 100
        net = { tiers = ["crew"], mtu = 200, delay_ms = 100, hidden = 0 }
        load = { events_per_s = 3, moves_per_h = 0 }
        step = [
            { at_s = 1, do = "stray", nodes = { tier = "device", count = 9 } },
            { at_s = 10, every_s = 5, times = 5, do = "command", nodes = "ic" },
        ]"#;
    assert_in_time("bug 3800", scenario);
}

/// Six of eight seeds were late.
#[test]
#[should_panic(expected = "bug 3780")]
fn open_a_repeater_beside_a_hidden_head_brings_back_critical_events_in_time() {
    let scenario = r#"
        shape = "1x1x1x10"
        duration_s = 100
        repeaters = 1
        net = { tiers = ["crew"] }
        load = { moves_per_h = 0 }
        step = [
            { at_s = 1, do = "cut", nodes = "d1-s1-c1" },
            { at_s = 5, every_s = 2, times = 5, do = "burst", nodes = "d1-s1-c1" },
            { at_s = 30, do = "bridge", nodes = { tier = "device", count = 10 }, to = "r1" },
        ]"#;
    assert_in_time("bug 3780", scenario);
}

#[test]
#[should_panic(expected = "bug 3901")]
fn open_a_crew_on_a_teams_net_finds_another_teams_relay_in_range() {
    let scenario = r#"
        shape = "1x3x1x1"
        duration_s = 90
        net = { tiers = ["strike"] }
        load = { moves_per_h = 0 }
        step = [
            { at_s = 1, do = "cut", nodes = "d1-s1-c1" },
            { at_s = 5, do = "command", nodes = "ic" },
            { at_s = 10, do = "bridge", nodes = "d1-s1-c1", to = "d1-s3" },
        ]"#;
    assert_in_time("bug 3901", scenario);
}
