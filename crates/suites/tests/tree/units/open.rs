//! Bugs of a tree that changes. Each test plays the scenario that found its bug, and is expected to fail while that is open.

use echelon_scenario::{Promise, Scenario};
use echelon_sim::{Options, run};

#[track_caller]
fn assert_kept(bug: &str, promise: Promise, words: &str, text: &str) {
    let report = run(&text.parse::<Scenario>().unwrap(), &Options::default()).unwrap();
    let missed = report.promises[&promise].examples.iter().find(|example| example.contains(words));
    assert_eq!(missed, None, "bug {bug}");
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 1261")]
fn open_an_emptied_division_on_overloaded_links_is_ready_in_a_minute() {
    for seed in [12_149].into_iter().chain(1..=30) {
        let text = include_str!("../../../../../journal/bugs/1261-12149.toml").replace("12149", &seed.to_string());
        assert_kept("1261", Promise::CaughtUp, "was still catching up", &text);
    }
}

#[test]
fn the_checker_accepts_two_radios_that_a_lost_disk_has_given_one_name() {
    let scenario = include_str!("../../../../../journal/bugs/1583-1582256.toml").parse().unwrap();
    let report = run(&scenario, &Options::default()).unwrap();
    assert!(!report.has_wrong(), "bug 1583: {report}");
}

#[test]
fn the_checker_accepts_a_retirement_that_is_lost_after_its_unit_has_gone() {
    assert_kept(
        "1583",
        Promise::Converged,
        "where the truth is no",
        include_str!("../../../../../journal/bugs/1583-1742682.toml"),
    );
}

#[test]
#[ignore = "slow"]
fn the_checker_accepts_a_mayday_that_is_reopened_beside_its_stolen_notice() {
    for seed in [94_001_974].into_iter().chain(1..=10) {
        let text =
            include_str!("../../../../../journal/bugs/2117-94001974.toml").replace("94001974", &seed.to_string());
        assert_kept("2117", Promise::Critical, "after its clearing", &text);
    }
}

/// Both relays must claim the unit, which goes by the losses.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 4060")]
fn open_the_later_of_two_running_rival_relays_is_served() {
    for redraw in 0..12 {
        let text = format!("redraw = {redraw}\n{}", include_str!("../../../../../journal/bugs/4060-700029.toml"));
        assert_kept("4060", Promise::CaughtUp, "was still catching up", &text);
    }
}
