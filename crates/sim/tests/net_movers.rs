//! Nets under random troubles, and radios that change crews again and again.

use echelon_scenario::{Promise, Scenario};
use echelon_sim::swarm::{on_nets, scenario_text, try_seeds};
use echelon_sim::{Options, run};

/// Some of these offer a net more than it carries, and are late.
#[test]
fn some_seeds_on_nets_show_nothing_wrong() {
    let tally = try_seeds(
        95_100_005..=95_100_013,
        |seed| on_nets(seed, &scenario_text(seed)),
        None,
        |seed, failure| {
            failure.inspect(|failure| println!("seed {seed}: {failure}"));
        },
    );
    assert_eq!((tally.seeds, tally.wrong), (9, Vec::new()));
}

#[test]
#[should_panic(expected = "bug 1580")]
fn open_no_roll_call_awaits_a_radio_that_keeps_moving_among_slow_nets() {
    let text = "shape = '2x1x3x2'
        duration_s = 200
        net = { tiers = ['crew', 'strike'], kbps = 9.6, key_up_ms = 150, delay_ms = 100 }
        load = { events_per_s = 0, moves_per_h = 300, commands_per_min = 10 }";
    for seed in 1..=3 {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        let examples = &report.promises[&Promise::TrueAcknowledgments].examples;
        assert_eq!(examples.iter().find(|it| it.contains("was no target")), None, "bug 1580, seed {seed}");
    }
}
