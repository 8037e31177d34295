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
#[ignore = "slow"]
fn no_whole_roll_call_lacks_a_radio_when_a_division_crowds_onto_one_net() {
    let text = on_nets(96_000_010, &scenario_text(96_000_010));
    for seed in 1..=6 {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        let examples = &report.promises[&Promise::TrueAcknowledgments].examples;
        assert_eq!(examples.iter().find(|it| it.contains("but left out")), None, "bug 2560, seed {seed}");
    }
}

/// Bug 3006. Most of these radios can't hear each other, so the knocks of one can all collide for minutes.
#[test]
#[ignore = "slow"]
fn no_whole_roll_call_lacks_a_newcomer_whose_knocks_all_collide() {
    let few = "shape = '2x2x2x10'
        net = { tiers = ['crew'], kbps = 14.4, loss = 0.3, key_up_ms = 120, hidden = 0.9 }
        load = { events_per_s = 0.5, critical_share = 0, moves_per_h = 0, commands_per_min = 0 }
        step = [
            { at_s = 5, do = 'command', nodes = 'd1-s1-c1' },
            { at_s = 20, every_s = 9, times = 5, do = 'move', nodes = { tier = 'device', count = 3, under = 'd2' }, to = 'd1-s1-c1' },
        ]";
    let many = "shape = '2x2x2x12'
        net = { tiers = ['crew'], kbps = 16, loss = 0.25, key_up_ms = 100, hidden = 0.5 }
        load = { events_per_s = 1, critical_share = 0, moves_per_h = 0, commands_per_min = 0 }
        step = [
            { at_s = 5, do = 'command', nodes = 'd1-s1-c1' },
            { at_s = 20, every_s = 9, times = 4, do = 'move', nodes = { tier = 'device', count = 12, under = 'd2' }, to = 'd1-s1-c1' },
            { at_s = 15, every_s = 9, times = 11, do = 'command', nodes = 'ic' },
        ]";
    for (crowd, seed) in [few, many].into_iter().flat_map(|crowd| (1..=3).map(move |seed| (crowd, seed))) {
        let text = format!("duration_s = 120\nstartup_s = 240\nseed = {seed}\n{crowd}");
        let report = run(&text.parse().unwrap(), &Options::default()).unwrap();
        let examples = &report.promises[&Promise::TrueAcknowledgments].examples;
        assert_eq!(examples.iter().find(|it| it.contains("but left out")), None, "{text}");
    }
}

#[test]
#[ignore = "slow"]
fn a_crew_hears_some_of_a_hundred_radios_that_come_at_once() {
    let text = "shape = '2x2x4x12'
        duration_s = 100
        startup_s = 240
        net = { tiers = ['crew'], kbps = 16, loss = 0.25, key_up_ms = 100, hidden = 1 }
        load = { events_per_s = 0, critical_share = 0, moves_per_h = 0, commands_per_min = 0 }
        step = [
            { at_s = 5, do = 'command', nodes = 'd1-s1-c1' },
            { at_s = 10, do = 'move', nodes = { tier = 'device', count = 96, under = 'd2' }, to = 'd1-s1-c1' },
        ]";
    for seed in 1..=3 {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        let examples = &report.promises[&Promise::TrueAcknowledgments].examples;
        assert_eq!(examples.iter().find(|it| it.contains("but left out")), None, "bug 3200, seed {seed}");
    }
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

#[test]
#[ignore = "slow"]
fn no_reply_is_partial_after_a_quiet_minute_on_nets() {
    let radios = "nodes = ['d2-s1-c1-u1', 'd2-s1-c2-u1', 'd2-s1-c3-u1']";
    let text = format!(
        "shape = '2x1x3x5'
        duration_s = 130
        load = {{ commands_per_min = 10, cancel_share = 0, moves_per_h = 0 }}
        net = {{ tiers = ['crew', 'strike'] }}
        step = [
            {{ at_s = 1, do = 'command', kind = 'notice', nodes = 'd1-s1', cancel_after_s = 5 }},
            {{ at_s = 8, do = 'kill', {radios}, for_s = 1 }},
            {{ at_s = 128, do = 'move', {radios}, to = 'd1-s1-c1' }},
        ]"
    );
    let judge = |seed| {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        let examples = &report.promises[&Promise::Converged].examples;
        assert_eq!(examples.iter().find(|it| it.contains("still partial")), None, "bug 2320, seed {seed}");
    };
    std::thread::scope(|scope| {
        for first in 7..15 {
            scope.spawn(move || (first..=80).step_by(8).for_each(judge));
        }
    });
}

/// About one seed in 30 shows it, and the first that does ends the test.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 2320")]
fn open_no_reply_is_partial_after_a_quiet_minute_on_nets_that_fade() {
    let text = "shape = '2x1x3x5'
        duration_s = 10
        link = { fade_ms = 1000 }
        net = { tiers = ['crew', 'strike'] }";
    for seed in 1..=400 {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        let examples = &report.promises[&Promise::Converged].examples;
        assert_eq!(examples.iter().find(|it| it.contains("still partial")), None, "bug 2320, seed {seed}");
    }
}

/// A crew may not hear a mover's knock for over a minute. The checker then takes a true roll call to have left it out.
#[test]
#[should_panic(expected = "bug 6404")]
fn open_movers_among_crowded_narrowband_nets_have_each_order_within_a_minute() {
    let text = "shape = '1x1x3x18'
        duration_s = 90
        startup_s = 180
        net = { tiers = ['crew', 'strike'], kbps = 12, loss = 0.25, key_up_ms = 120, hidden = 0.6 }
        load = { skew = 1.0, commands_per_min = 1, moves_per_h = 0 }
        step = [
            { at_s = 10, every_s = 7, times = 11, do = 'move', nodes = { tier = 'device', count = 6 }, to = 'any' },
            { at_s = 11, every_s = 14, times = 4, do = 'command', nodes = 'ic' },
        ]";
    for seed in 1..=3 {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        assert_eq!(report.promises[&Promise::Delivered].examples.first(), None, "bug 6404, seed {seed}");
    }
}
