//! Deadlines that are still missed. Each `open_` test is expected to fail, and none rests on one draw of the losses.

mod bad_days;

use echelon_incident::{Tier, Tree};
use echelon_scenario::{Promise, Scenario};
use echelon_sim::{Options, run};

/// A fault that shows in one run of five gets past them all once in five billion times.
const SEEDS: u64 = 100;

/// Plays the scenario with one seed after another, until a run breaks `promise` in these words. Most do so at once, and
/// the bug counts as fixed only when all the seeds hold.
#[track_caller]
fn assert_in_time(bug: &str, promise: Promise, words: &str, text: &str) {
    for seed in 1..=SEEDS {
        let scenario = Scenario { seed, ..text.parse().unwrap() };
        let report = run(&scenario, &Options::default()).unwrap();
        assert!(!report.has_lasting_wrong(), "seed {seed} is wrong, and not only late:\n{report}");
        let missed = report.promises[&promise].examples.iter().find(|example| example.contains(words));
        assert_eq!(missed, None, "bug {bug}, with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug K24")]
fn open_an_order_crosses_a_nearly_useless_link_in_a_minute() {
    let scenario = r#"
        shape = "1x1x1x2"
        duration_s = 120
        load = { events_per_s = 0.1, critical_share = 0, moves_per_h = 0, commands_per_min = 0 }
        step = [
            { at_s = 0, do = "link", nodes = "d1", kbps = 2.4, loss = 0.95, delay_ms = 2000 },
            { at_s = 10, do = "kill", nodes = "d1", for_s = 1 },
            { at_s = 12, do = "command", nodes = "ic" },
        ]
    "#;
    assert_in_time("K24", Promise::Delivered, "was due in the inbox", scenario);
}

#[test]
#[ignore = "slow"]
fn a_restarted_unit_whose_long_uplink_keeps_failing_is_current_in_a_minute() {
    let scenario = r#"
        shape = "2x2x1x2"
        duration_s = 150
        link = { kbps = 9.6, loss = 0.4, duplex = "half", delay_ms = 600 }
        load = { events_per_s = 0.1, critical_share = 0, moves_per_h = 0, commands_per_min = 10 }
        step = [
            { at_s = 30, do = "kill", nodes = "d1", for_s = 5 },
            { at_s = 38, every_s = 25, times = 5, do = "cut_uplink", nodes = "d1", for_s = 18 },
        ]
    "#;
    assert_in_time("K25", Promise::CaughtUp, "as stale, after 60 s", scenario);
}

#[test]
#[should_panic(expected = "bug K25")]
fn open_a_whole_incident_on_long_links_settles_in_a_minute_after_a_restart() {
    let scenario = r#"
        shape = "2x2x1x2"
        duration_s = 20
        link = { delay_ms = 2000 }
        load = { events_per_s = 0.1, critical_share = 0, moves_per_h = 0, commands_per_min = 10 }
        step = [
            { at_s = 15, do = "kill", nodes = ["ic", "d1", "d2"] },
            { at_s = 15, do = "kill", nodes = { tier = "strike", count = 4 } },
            { at_s = 15, do = "kill", nodes = { tier = "crew", count = 4 } },
            { at_s = 15, do = "kill", nodes = { tier = "device", count = 8 } },
        ]
    "#;
    assert_in_time("K25", Promise::CaughtUp, "still catching up", scenario);
}

/// By the promises' count the 400 maydays are 24 kB, which earns no extension.
#[test]
#[should_panic(expected = "bug K26")]
fn open_an_emptied_crew_and_its_device_have_their_team_s_maydays_in_a_minute() {
    let scenario = r#"
        shape = "1x1x2x1"
        duration_s = 240
        link = { kbps = 9.6, duplex = "half" }
        load = { events_per_s = 0.1, critical_share = 0, moves_per_h = 0, commands_per_min = 0 }
        step = [
            { at_s = 1, do = "burst", kind = "mayday", nodes = "d1-s1-c2", count = 400, over_s = 150, text_bytes = 0 },
            { at_s = 239, do = "kill", nodes = ["d1-s1-c1", "d1-s1-c1-u1"], disk = "empty" },
        ]
    "#;
    assert_in_time("K26", Promise::Critical, "ended without the mayday", scenario);
}

#[test]
#[should_panic(expected = "bug K28")]
fn open_a_flood_from_a_device_that_keeps_moving_crosses_slow_links_in_time() {
    let scenario = r#"
        shape = "1x2x1x2"
        duration_s = 70
        link = { kbps = 9.6, duplex = "half" }
        load = { events_per_s = 3, critical_share = 0, moves_per_h = 0, commands_per_min = 10 }
        step = [
            { at_s = 5, do = "burst", nodes = "d1-s1-c1-u1", count = 250 },
            { at_s = 10, every_s = 5, times = 10, do = "move", nodes = "d1-s1-c1-u1", to = "any" },
        ]
    "#;
    assert_in_time("K28", Promise::Critical, "was due at ic", scenario);
}

#[test]
#[should_panic(expected = "bug K29")]
fn open_ic_has_the_lower_units_roll_calls_in_time_across_a_nearly_full_uplink() {
    let scenario = r#"
        shape = "1x4x2x2"
        duration_s = 120
        neighbours = false
        link = { kbps = 4.8, duplex = "half" }
        load = { events_per_s = 1, critical_share = 0, moves_per_h = 0, commands_per_min = 15 }
        step = [{ at_s = 5, do = "cut", nodes = "d1", for_s = 25 }]
    "#;
    assert_in_time("K29", Promise::Converged, "times as applied, pending, left, in doubt", scenario);
}

/// One crew has lost its way down, and the crew that its devices have turned to loses its own just before an order.
#[test]
#[should_panic(expected = "bug K32")]
fn open_an_order_whose_age_is_held_up_is_no_repeat() {
    let scenario = r#"
        shape = "1x1x3x4"
        duration_s = 60
        neighbours = false
        load = { moves_per_h = 0, commands_per_min = 0 }
        step = [
            { at_s = 4, do = "kill", nodes = "d1-s1-c3", for_s = 3 },
            { at_s = 5, do = "cut_uplink", nodes = "d1-s1-c3", direction = "down" },
            { at_s = 35, do = "cut_uplink", nodes = "d1-s1-c1", direction = "down" },
            { at_s = 35.2, do = "command", kind = "notice", nodes = "d1" },
        ]
    "#;
    assert_in_time("K32", Promise::OnceInOrder, "needlessly", scenario);
}

/// This deadline is met, with a quarter of it to spare. A run takes minutes, so it has one seed.
#[test]
#[ignore = "slow"]
fn a_full_division_that_loses_a_fifth_of_its_disks_is_current_in_a_minute() {
    let tree = Tree::from_shape("2x40x5x10".parse().unwrap());
    let teams = (1..=8).map(|team| tree.find(&format!("d2-s{team}")).unwrap());
    let tiers = [Tier::Strike, Tier::Crew, Tier::Device];
    let below = teams.flat_map(|team| tiers.into_iter().flat_map(|tier| tree.below(team, tier)).collect::<Vec<_>>());
    let lost: Vec<String> = below.map(|node| tree.name(node)).chain(["d2".to_owned()]).collect();
    let scenario = format!(
        r#"
        shape = "2x40x5x10"
        duration_s = 125
        step = [
            {{ at_s = 10, every_s = 20, times = 6, do = "command", kind = "evacuate", nodes = "ic" }},
            {{ at_s = 20, do = "kill", nodes = {lost:?}, for_s = 40, disk = "empty" }},
        ]
        "#
    );
    let report = run(&Scenario { seed: 1, ..scenario.parse().unwrap() }, &Options::default()).unwrap();
    assert!(!report.has_lasting_wrong() && report.promises[&Promise::CaughtUp].violations == 0, "{report}");
}

#[test]
#[should_panic(expected = "bug 1160")]
fn open_a_crowded_net_keeps_its_teams_maydays_current() {
    let flood = r#"
        shape = "1x1x2x4"
        duration_s = 20
        net = { tiers = ["crew", "strike"], kbps = 9.6 }
        step = [{ at_s = 5, do = "burst", kind = "mayday", nodes = "d1-s1-c1-u1", count = 130, over_s = 0 }]
    "#;
    assert_in_time("1160", Promise::Critical, "the mayday", flood);
    let scenario = r#"
        shape = "1x1x2x30"
        duration_s = 100
        net = { tiers = ["crew", "strike"] }
        load = { moves_per_h = 0 }
        step = [
            { at_s = 10, every_s = 15, times = 6, do = "command", nodes = "ic" },
            { at_s = 12, every_s = 7, times = 12, do = "burst", kind = "mayday", nodes = { tier = "device" } },
        ]
    "#;
    assert_in_time("1160", Promise::Critical, "the mayday", scenario);
}
