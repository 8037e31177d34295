//! Open bugs of a tree that changes. Each test is expected to fail, and plays the scenario that found its bug.

use echelon_scenario::{Promise, Scenario};
use echelon_sim::{Options, run};

#[track_caller]
fn assert_caught_up(bug: &str, words: &str, text: &str) {
    let report = run(&text.parse::<Scenario>().unwrap(), &Options::default()).unwrap();
    let missed = report.promises[&Promise::CaughtUp].examples.iter().find(|example| example.contains(words));
    assert_eq!(missed, None, "bug {bug}");
}

#[test]
#[should_panic(expected = "bug 1261")]
fn open_an_emptied_division_on_overloaded_links_is_ready_in_a_minute() {
    assert_caught_up("1261", "was still catching up", include_str!("../../../../../journal/bugs/1261-12149.toml"));
}
