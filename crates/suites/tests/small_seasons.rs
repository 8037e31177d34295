//! The two scenarios of an incident that changes, with fewer nodes.

use std::path::Path;

use echelon_scenario::{Report, Scenario};
use echelon_sim::{Options, run};

fn play(file: &str, shape: &str) -> Report {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(file);
    let text = std::fs::read_to_string(path).unwrap().replace("5x10\"", "1x1\"");
    let scenario = Scenario { shape: shape.parse().unwrap(), ..text.parse().unwrap() };
    let report = run(&scenario, &Options::default()).unwrap();
    assert!(report.ok, "{report}");
    report
}

#[test]
#[ignore = "slow"]
fn the_deputy_orders_everyone_out_each_time_that_ic_dies() {
    let report = play("season-post-dies.toml", "3x2x2x2");
    assert_eq!(report.orders["deputy"].confirmed_ms.n, 10 * 24);
}

#[test]
#[ignore = "slow"]
fn every_promise_holds_through_a_shift_change() {
    let report = play("season-shift-change.toml", "3x4x2x1");
    assert!(report.orders["everyone"].confirmed_ms.n > 31 * 24);
}
