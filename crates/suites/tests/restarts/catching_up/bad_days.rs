//! The main job when a post or a relay fails at the peak, on incidents that are just large enough to show each delay.

use echelon_scenario::{Report, Scenario};
use echelon_sim::{Options, run};

#[track_caller]
fn play(text: &str) -> Report {
    let scenario: Scenario = text.parse().unwrap();
    let report = run(&scenario, &Options::default()).unwrap();
    assert!(report.ok, "{report}");
    report
}

/// The uplink is full of readings, and the teams' own orders wait there as copies.
#[test]
fn a_restarted_post_does_not_wait_for_copies_in_the_slowest_class() {
    let report = play(
        r#"
        shape = "1x8x1x8"
        duration_s = 120
        link = { kbps = 9.6 }
        load = { events_per_s = 6, critical_share = 0, commands_per_min = 8 }
        step = [{ at_s = 25, do = "kill", nodes = "ic", for_s = 20 }]
        "#,
    );
    assert!(report.rejoin.picture_ms.max.is_some_and(|ms| ms < 35_000.0), "{report}");
}
