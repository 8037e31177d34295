//! Open bugs of a tree that changes. Each test is expected to fail.

use echelon_scenario::{Promise, Scenario};
use echelon_sim::{Cluster, Options, SECOND, run};

use crate::support::*;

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

#[test]
#[should_panic(expected = "bug 1581")]
fn open_a_team_that_is_moved_away_and_back_has_whole_roll_calls_at_the_post() {
    for (away, back, stay_s) in [("ic", "ic", 120), ("ic2", "ic", 120), ("ic", "ic2", 20), ("ic", "ic", 3)] {
        let mut cluster = Cluster::changing("2x2x2x1", true, &[], 1);
        let before = cluster.at(STRIKE).evacuate(STRIKE);
        cluster.call(away, transfer(STRIKE, "d2")).unwrap();
        cluster.run_for(stay_s * SECOND);
        let between = cluster.at(STRIKE).evacuate(STRIKE);
        cluster.call(back, transfer(STRIKE, "d1")).unwrap();
        cluster.run_for(2 * MINUTE);
        for id in [before, between] {
            assert_eq!(cluster.at("ic").roll_call(&id).partial, None, "bug 1581");
        }
    }
}

#[test]
#[should_panic(expected = "bug 1582")]
fn open_a_post_that_replaces_a_relay_twice_unheard_lists_its_rivals_orders() {
    assert_caught_up("1582", "lacked command", include_str!("../../../../../journal/bugs/1582-1580430.toml"));
}
