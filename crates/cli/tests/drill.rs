//! `echelon drill`, on real processes.

mod common;
mod hosts;
mod supervised;

use std::fs;

use common::{Incident, eventually};
use rustix::process::Signal;
use serde_json::Value;
use supervised::{Background, processes};

const DRILL: &str = "drill scenario.toml --dir scratch";

const STEPS: &str = r#"
    shape = "1x2x2x3"
    duration_s = 30
    step = [
        { at_s = 1, every_s = 5, times = 6, do = "command", nodes = "ic", label = "everyone" },
        { at_s = 2, do = "cut", nodes = "d1-s1", for_s = 15 },
        { at_s = 4, do = "burst", nodes = "d1-s1-c1", class = "critical", count = 2 },
        { at_s = 5, do = "kill", nodes = ["d1-s2-c1", "d1-s2-c2-u1"], for_s = 5 },
        { at_s = 8, do = "move", nodes = "d1-s1-c2-u1", to = "d1-s2-c2" },
        { at_s = 20, do = "pause", nodes = "d1-s2", for_s = 5 },
    ]"#;

const SHIFT_CHANGE: &str = r#"
    shape = "2x2x2x1"
    duration_s = 20
    deputy = true
    step = [
        { at_s = 0, do = "retire", nodes = "d2-s2-c2" },
        { at_s = 1, every_s = 6, times = 4, do = "command", issuer = "ic2", nodes = "ic", label = "everyone" },
        { at_s = 2, do = "add_unit", nodes = "ic", shape = "1x1x2" },
        { at_s = 5, do = "move_unit", issuer = "ic2", nodes = "d1-s1", to = "d2" },
        { at_s = 9, do = "replace_relay", nodes = "d2-s1" },
        { at_s = 15, do = "command", issuer = "d2-s1@old", nodes = "d2-s1" },
    ]"#;

/// Six nodes, one of them paused, for longer than any test waits.
const LONG_PAUSE: &str = r#"
    shape = "1x1x1x2"
    duration_s = 3600
    step = [{ at_s = 0, do = "pause", nodes = "d1" }]"#;

fn with_scenario(text: &str) -> Incident {
    let home = Incident::empty();
    fs::write(home.path("scenario.toml"), text).unwrap();
    home
}

#[track_caller]
fn assert_left(home: &Incident, scratch_folders: usize) {
    assert_eq!(processes(home), []);
    assert_eq!(fs::read_dir(home.path("scratch")).unwrap().count(), scratch_folders);
}

fn start_and_wait_for_the_pause(home: &Incident) -> Background {
    let mut drill = Background::start(home, &format!("{DRILL} --history history.jsonl"));
    drill.until("a node is paused", |_| processes(home).contains(&'T'));
    assert_eq!(processes(home).len(), 7);
    drill
}

#[test]
fn every_promise_holds_through_a_cut_a_kill_a_pause_a_move_and_a_burst() {
    let home = with_scenario(STEPS);
    home.ok(&format!("{DRILL} --report report.json --history history.jsonl"));
    assert_left(&home, 0);

    let report: Value = serde_json::from_slice(&fs::read(home.path("report.json")).unwrap()).unwrap();
    assert_eq!(report["ok"], true);
    for figure in ["/orders/everyone/applied_ms/n", "/events/saved", "/air_bytes_per_s/crew/up", "/memory_kib/device"] {
        assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure} in {report:#}");
    }
    home.ok("check history.jsonl");
    let history = fs::read_to_string(home.path("history.jsonl")).unwrap();
    for fault in ["killed", "started", "paused", "resumed", "link"] {
        assert!(history.contains(&format!(r#""{fault}":{{"#)), "no {fault} in the history");
    }
}

#[test]
fn ctrl_c_leaves_the_history_but_no_process_and_no_folder() {
    let home = with_scenario(LONG_PAUSE);
    let mut drill = start_and_wait_for_the_pause(&home);
    assert_eq!(drill.stop(Signal::INT).code(), Some(1));
    assert!(drill.output().contains("interrupted"), "{}", drill.output());
    assert_left(&home, 0);
    let history = fs::read_to_string(home.path("history.jsonl")).unwrap();
    assert!(history.contains(r#""paused":{"#) && history.ends_with("}\n"), "{history}");
}

#[test]
fn killing_the_drill_leaves_no_process() {
    let home = with_scenario(LONG_PAUSE);
    start_and_wait_for_the_pause(&home).stop(Signal::KILL);
    eventually(|| processes(&home).is_empty().then_some(()));
}

#[test]
fn a_node_that_stops_fails_the_drill_and_its_folder_can_be_kept() {
    let home = with_scenario(LONG_PAUSE);
    home.refused(&format!("{DRILL} --executable /bin/echo"), "its log ends:\n    node ");
    assert_left(&home, 0);
    home.refused(&format!("{DRILL} --executable missing"), "can't start missing: No such file");
    home.refused(&format!("{DRILL} --executable /bin/false --keep"), "stopped by itself (exit status: 1)");
    assert_left(&home, 1);
}

#[test]
fn what_this_machine_cannot_run_is_refused_before_anything_starts() {
    let clock = LONG_PAUSE.replace(r#""pause""#, r#""clock", offset_s = 60"#);
    let huge = LONG_PAUSE.replace("1x1x1x2", "200x40x5x10");
    for (scenario, cause) in [(clock, "needs libfaketime"), (huge, "echelon sim")] {
        let home = with_scenario(&scenario);
        home.refused(&format!("{DRILL} --libfaketime missing.so"), cause);
        assert!(!home.path("scratch").exists());
    }
}

#[test]
fn every_promise_holds_while_both_posts_change_the_tree() {
    let home = with_scenario(SHIFT_CHANGE);
    home.ok(&format!("{DRILL} --history history.jsonl"));
    assert_left(&home, 0);
    let history = fs::read_to_string(home.path("history.jsonl")).unwrap();
    for deed in ["\"arrived\"", "\"moved\"", "\"gone\"", "d2-s1@old"] {
        assert!(history.contains(deed), "{deed}");
    }
}
