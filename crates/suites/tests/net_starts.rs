//! Nodes that start on nets: a whole division at once, a unit's new relay, and a crew that arrives.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::LazyLock;

use echelon_incident::Tier;
use echelon_scenario::{Promise, Report, Scenario};
use echelon_sim::{Options, run};
use rayon::prelude::*;

fn play(shape: &str, seed: u64, steps: &str) -> Report {
    let text = format!("shape = '{shape}'\nduration_s = 90\nnet = {{ tiers = ['crew', 'strike'] }}\nstep = [{steps}]");
    play_text(&text, seed)
}

fn play_text(text: &str, seed: u64) -> Report {
    let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
    assert!(report.ok, "seed {seed}:\n{report}");
    report
}

/// How long a whole division takes to be ready, and the report of that run.
static DIVISION_START: LazyLock<(f64, Report)> = LazyLock::new(|| {
    let text = "shape = '1x40x5x10'\nstartup_s = 150\nduration_s = 1\nnet = { tiers = ['crew', 'strike'] }";
    let file = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("division-starts.jsonl");
    let report = run(&text.parse().unwrap(), &Options { history: Some(file.clone()), ..Options::default() }).unwrap();
    let lines = BufReader::new(File::open(&file).unwrap()).lines();
    let mut lines = lines.map(|line| serde_json::from_str::<serde_json::Value>(&line.unwrap()).unwrap());
    let ready_s = lines.find(|line| line["phase"] == "load").unwrap()["at_us"].as_f64().unwrap() / 1e6;
    std::fs::remove_file(file).unwrap();
    (ready_s, report)
});

/// Bug 1130.
#[test]
#[ignore = "slow"]
fn a_whole_division_that_starts_at_once_is_ready_in_a_minute() {
    let (ready_s, report) = &*DIVISION_START;
    assert!(*ready_s < 60.0 && report.ok, "ready after {ready_s} s\n{report}");
}

#[test]
fn a_teams_new_relay_catches_up_while_the_stolen_one_calls_its_crews() {
    (1..=3).for_each(|seed| _ = play("1x2x3x3", seed, "{ at_s = 10, do = 'replace_relay', nodes = 'd1-s1' }"));
}

fn new_relay_on_a_slow_net(duration_s: u32) -> String {
    format!(
        "shape = '1x6x5x20'
        duration_s = {duration_s}
        net = {{ tiers = ['strike'], kbps = 9.6 }}
        load = {{ events_per_s = 0.1 }}
        step = [{{ at_s = 5, do = 'command', nodes = 'ic' }}, {{ at_s = 10, do = 'replace_relay', nodes = 'd1-s2' }}]"
    )
}

/// Seed 1 must keep every promise. The other seeds must too, so that one lucky draw can't pass for a fix.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 3342")]
fn open_a_teams_new_relay_in_a_large_division_catches_up_in_a_minute_on_a_slow_net() {
    for seed in 1..=8 {
        let scenario = Scenario { seed, ..new_relay_on_a_slow_net(15).parse().unwrap() };
        let report = run(&scenario, &Options::default()).unwrap();
        assert!(!report.has_lasting_wrong(), "seed {seed}: {report}");
        assert!(report.ok, "bug 3342, seed {seed}:\n{report}");
    }
}

/// It keeps bug 3342 from growing.
#[test]
#[ignore = "slow"]
fn that_relay_catches_up_within_half_a_minute_more() {
    play_text(&new_relay_on_a_slow_net(45), 1);
}

#[test]
fn a_crews_new_relay_catches_up_while_the_stolen_one_is_on_both_its_nets() {
    (1..=3).for_each(|seed| _ = play("1x2x3x3", seed, "{ at_s = 10, do = 'replace_relay', nodes = 'd1-s1-c1' }"));
}

#[test]
fn a_new_relay_spends_no_air_on_summoning_crews_that_are_not_on_its_net() {
    let kill = "{ at_s = 0, do = 'kill', nodes = { tier = 'crew', count = 5 } }";
    let replace = "{ at_s = 1, every_s = 4, times = 3, do = 'replace_relay', nodes = 'd1-s1', stolen = false }";
    let [first, new] = [kill, &format!("{replace}, {kill}")].map(|it| play("1x1x5x1", 1, it).nets[&Tier::Strike].busy);
    assert!(
        new < 1.6 * first,
        "the net is busy for {first} of the time under its first relay, and {new} under a new one"
    );
}

#[test]
fn a_device_whose_mayday_waits_in_a_dead_session_still_dials_its_restarted_head() {
    let text = r#"
        shape = "1x4x1x1"
        duration_s = 40
        neighbours = false
        net = { tiers = ["crew"] }
        step = [
            { at_s = 5, do = "burst", kind = "mayday", nodes = "d1", over_s = 0 },
            { at_s = 5.05, do = "kill", nodes = { tier = "crew", count = 4 }, every_s = 7, times = 4, for_s = 0.1, disk = "empty" },
        ]
    "#;
    (1..=8).for_each(|seed| _ = play_text(text, seed));
}

/// The change comes ten seconds before the load ends, while eight evacuations stand and eight maydays are open.
fn change_late(shape: &str, change: &str) {
    let text = format!(
        "shape = '{shape}'
        duration_s = 70
        net = {{ tiers = ['crew', 'strike'] }}
        step = [
            {{ at_s = 2, every_s = 8, times = 8, do = 'command', nodes = 'ic' }},
            {{ at_s = 4, every_s = 8, times = 8, do = 'burst', kind = 'mayday', nodes = {{ tier = 'device', count = 1 }} }},
            {{ at_s = 60, {change} }},
        ]"
    );
    (1..=4).for_each(|seed| _ = play_text(&text, seed));
}

#[test]
#[ignore = "slow"]
fn an_added_crew_is_current_in_a_minute() {
    change_late("1x3x5x10", "do = 'add_unit', nodes = 'd1-s1', shape = '10'");
}

#[test]
#[ignore = "slow"]
fn a_crew_that_joins_one_in_another_division_is_current_in_a_minute() {
    change_late("2x2x4x10", "do = 'command', kind = 'reassign', nodes = 'd1-s1-c1', to = 'd2-s1-c1'");
}

#[track_caller]
fn assert_caught_up(bug: &str, text: &str) {
    (1..=8).into_par_iter().for_each(|seed| {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        assert_eq!(report.promises[&Promise::CaughtUp].examples.first(), None, "bug {bug}, seed {seed}");
    });
}

#[test]
#[ignore = "slow"]
fn a_crew_that_joins_one_in_a_larger_division_during_a_roll_call_is_current_in_a_minute() {
    let text = "shape = '2x4x5x10'
        duration_s = 150
        net = { tiers = ['crew', 'strike'] }
        step = [
            { at_s = 5, every_s = 20, times = 8, do = 'command', nodes = 'ic' },
            { at_s = 8, every_s = 20, times = 8, do = 'burst', kind = 'mayday', nodes = { tier = 'device', count = 1 } },
            { at_s = 140, do = 'command', kind = 'reassign', nodes = 'd1-s1-c1', to = 'd2-s1-c1' },
        ]";
    assert_caught_up("2043", text);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 1550")]
fn open_the_head_of_a_crew_of_twenty_is_current_a_minute_after_it_returns() {
    let text = "shape = '1x1x3x20'
        duration_s = 180
        net = { tiers = ['crew', 'strike'] }
        step = [
            { at_s = 2, every_s = 30, times = 6, do = 'command', nodes = 'ic' },
            { at_s = 4, every_s = 30, times = 6, do = 'burst', kind = 'mayday', nodes = { tier = 'device', count = 1 } },
            { at_s = 40, do = 'kill', nodes = 'd1-s1-c1', for_s = 70 },
        ]";
    assert_caught_up("1550", text);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 1833")]
fn open_nets_are_current_a_minute_after_lost_disks_and_two_moves_in_the_tree() {
    let text = "shape = '2x2x4x10'
        duration_s = 70
        net = { tiers = ['crew', 'strike'] }
        step = [
            { at_s = 2, every_s = 4, times = 16, do = 'command', nodes = 'ic' },
            { at_s = 4, every_s = 8, times = 8, do = 'burst', kind = 'mayday', nodes = { tier = 'device', count = 1 } },
            { at_s = 60, do = 'kill', nodes = ['d1-s1', 'd1-s1-c1'], for_s = 2, disk = 'empty' },
            { at_s = 65, do = 'move_unit', nodes = 'd2-s1-c1', to = 'd1-s1' },
            { at_s = 69, do = 'move_unit', nodes = 'd1-s1', to = 'd2' },
        ]";
    assert_caught_up("1833", text);
}
