//! Scenarios on nets, from the file to the report.

use echelon_incident::Tier;
use echelon_scenario::{Report, Scenario};
use echelon_sim::{Options, run};

const ORDER: &str = "{ at_s = 30, do = 'command', nodes = 'ic', label = 'everyone' }";

fn play(net: &str, steps: &[&str]) -> Report {
    play_with(net, steps, &Options::default())
}

fn play_with(net: &str, steps: &[&str], options: &Options) -> Report {
    let (top, steps) = ("shape = '1x2x2x3'\nduration_s = 100\nload = { moves_per_h = 0 }", steps.join(", "));
    let text = format!("{top}\nstep = [{ORDER}, {steps}]\nnet = {{ tiers = ['crew', 'strike'], {net} }}");
    let report = run(&text.parse::<Scenario>().unwrap(), options).unwrap();
    assert!(report.ok, "{report}");
    report
}

#[track_caller]
fn under_four_seeds(text: &str, holds: impl Fn(&Report) -> bool) {
    for seed in 1..=4 {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        assert!(holds(&report), "seed {seed}:\n{report}");
    }
}

/// How many devices had the order at once, and how many only when a path came back.
fn reached(report: &Report) -> (u64, u64) {
    let order = &report.orders["everyone"];
    (order.applied_ms.n, order.late_applied_ms.n)
}

#[test]
fn an_order_crosses_both_nets_and_nothing_goes_by_the_links_that_they_replace() {
    let report = play("hidden = 1", &[]);
    assert_eq!(reached(&report), (12, 0));
    for tier in [Tier::Device, Tier::Crew] {
        let air = report.air_bytes_per_s[&tier];
        assert!(air.up + air.down == 0.0 && air.sent.unwrap() > 0.0, "{report}");
    }
    assert!(report.air_bytes_per_s[&Tier::Strike].up > 0.0 && report.air_bytes_per_s[&Tier::Division].sent.is_none());
    assert_eq!(Vec::from_iter(report.nets.keys().copied()), [Tier::Strike, Tier::Crew]);
    assert!(report.nets.values().all(|net| net.collided < net.busy && net.busy < 1.0), "{report}");
}

#[test]
fn a_leaders_order_crosses_both_nets_to_its_relay_and_back() {
    let report =
        play("", &["{ at_s = 40, do = 'command', issuer = 'd1', nodes = 'd1', by = 'd1-s2-c1-u1', label = 'led' }"]);
    assert_eq!(report.orders["led"].applied_ms.n, 12, "{report}");
}

#[test]
fn long_orders_cross_modems_that_hold_one_frame() {
    let text = "shape = '1x1x2x10'\nduration_s = 60\nnet = { tiers = ['crew', 'strike'], modem = 'meshcore' }
        step = [{ at_s = 5, every_s = 20, times = 3, do = 'command', nodes = 'ic', text_bytes = 300, label = 'everyone' }]";
    under_four_seeds(text, |report| report.ok && report.nets.values().all(|net| net.collided < 0.03));
}

#[test]
fn hidden_stations_that_all_knock_at_once_are_reported_to_collide() {
    // Two crews often never meet at a door, but six do.
    let everyone = "{ at_s = 5, every_s = 9, times = 10, do = 'burst', nodes = 'd1', over_s = 0 }";
    let text = format!(
        "shape = '1x1x6x3'\nduration_s = 100\nload = {{ moves_per_h = 0 }}\nstep = [{ORDER}, {everyone}]
        net = {{ tiers = ['crew', 'strike'], hidden = 1 }}"
    );
    under_four_seeds(&text, |report| {
        report.ok && report.nets.values().all(|net| 0.0 < net.collided && net.collided < net.busy && net.busy < 1.0)
    });
}

#[test]
fn a_dead_heads_children_have_a_path_only_if_they_hear_its_standby() {
    let kill = "{ at_s = 5, do = 'kill', nodes = 'd1-s1-c1' }";
    assert_eq!(reached(&play("standby_hidden = 0", &[kill])), (12, 0));
    assert_eq!(reached(&play("standby_hidden = 1", &[kill])), (9, 3));
}

#[test]
fn a_mover_is_served_on_its_new_net_and_one_that_stays_on_its_old() {
    let ridge = "{ at_s = 20, do = 'cut', nodes = 'd1-s1' }";
    let walk = "{ at_s = 5, do = 'move', nodes = 'd1-s1-c1-u1', to = 'd1-s2-c2' }";
    assert_eq!(reached(&play("hidden = 0.3", &[walk, ridge])), (7, 5));
    assert_eq!(
        reached(&play("hidden = 0.3", &["{ at_s = 1, do = 'stay', nodes = 'd1-s1-c1-u1' }", walk, ridge])),
        (6, 6)
    );
}

#[test]
fn crews_that_share_a_channel_find_it_busier() {
    let shared = "{ at_s = 0, do = 'share_channel', nodes = { tier = 'crew', count = 4 } }";
    // Nets that take turns send less when they share. So this is the channel's use over what one crew's net itself sends.
    let [(busy_apart, apart), (busy_together, together)] = [&[][..], &[shared]].map(|steps| {
        let report = play("kbps = 1000, key_up_ms = 1", steps);
        let air_of = |(tier, nodes): (Tier, f64)| nodes * report.air_bytes_per_s[&tier].sent.unwrap() * 8.0 / 1e6;
        let all: f64 = [(Tier::Device, 12.0), (Tier::Crew, 4.0), (Tier::Strike, 2.0)].into_iter().map(air_of).sum();
        let own = (all - 2.0 * report.nets[&Tier::Strike].busy) / 4.0;
        let busy = report.nets[&Tier::Crew].busy;
        (busy, busy / own)
    });
    assert!(busy_together > 2.0 * busy_apart, "busy for {busy_apart} apart, and {busy_together} together");
    assert!((0.9..1.1).contains(&apart), "a net by itself is busy for {apart} times what it sends");
    assert!(together > 3.0 * apart, "{apart} apart, and {together} together");
}

#[test]
fn devices_whose_receipts_die_with_their_head_dial_its_next_start() {
    let kill = "{ at_s = 30.7, do = 'kill', nodes = { tier = 'crew', count = 4 }, for_s = 0.1 }";
    let file = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("receipts-that-die.jsonl");
    let report = play_with("hidden = 0.3", &[kill], &Options { history: Some(file.clone()), ..Options::default() });
    assert_eq!(report.orders["everyone"].confirmed_ms.never, 0);
    // No wait is measured for a device whose path broke on the way, so the roll call itself is read too.
    let history = std::fs::read_to_string(file).unwrap();
    let lines = history.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let calls = lines.filter(|line| line["roll_call"]["node"] == "ic").map(|line| line["roll_call"].clone());
    let last =
        calls.rev().find(|call| call["command"]["kind"] == "evacuate" && call["command"]["target"] == "ic").unwrap();
    assert_eq!(last["applied"], 12, "{last}");
}

#[test]
fn devices_of_four_crews_on_one_slow_channel_show_as_present() {
    let shared = "{ at_s = 0, do = 'share_channel', nodes = { tier = 'crew', count = 4 } }";
    for key_up_ms in [1, 10, 30, 60, 100, 150] {
        play(&format!("key_up_ms = {key_up_ms}"), &[shared]);
    }
}

#[test]
#[ignore = "slow"]
fn a_full_crew_that_returns_to_thirty_evacuations_has_them_all_in_time() {
    let text = r#"
        shape = "1x1x2x10"
        duration_s = 330
        net = { tiers = ["crew", "strike"] }
        load = { moves_per_h = 0 }
        step = [
            { at_s = 5, do = "cut", nodes = "d1-s1-c1", for_s = 240 },
            { at_s = 10, every_s = 8, times = 38, do = "command", nodes = "ic" },
        ]
    "#;
    under_four_seeds(text, |report| report.ok);
}

#[test]
#[ignore = "slow"]
fn a_crew_whose_head_returns_to_a_busy_net_keeps_every_promise() {
    let others: String = (1..=11).map(|device| format!(", 'd1-s1-c1-u{device}'")).collect();
    let text = format!(
        r#"
        shape = "1x1x2x11"
        duration_s = 200
        net = {{ tiers = ["crew", "strike"] }}
        load = {{ moves_per_h = 0, commands_per_min = 10 }}
        step = [
            {{ at_s = 30, do = "partition", sides = [["d1-s1-c1"], ["ic"{others}]], for_s = 59 }},
            {{ at_s = 10, every_s = 30, times = 6, do = "command", nodes = "ic", label = "everyone" }},
        ]
        "#
    );
    under_four_seeds(&text, |report| report.ok);
}

#[test]
#[ignore = "slow"]
fn an_overloaded_net_carries_evacuations_their_receipts_and_single_maydays_first() {
    let text = r#"
        shape = "1x1x2x10"
        duration_s = 200
        quiet_s = 300
        net = { tiers = ["crew", "strike"], kbps = 9.6 }
        load = { moves_per_h = 0 }
        step = [
            { at_s = 5, do = "burst", kind = "mayday", nodes = "d1-s1-c1-u1", count = 400, over_s = 0 },
            { at_s = 5, do = "burst", kind = "injury", nodes = "d1-s1-c1", count = 60, over_s = 150 },
            { at_s = 5, every_s = 1, times = 150, do = "command", kind = "notice", issuer = "d1-s1", nodes = "d1-s1" },
            { at_s = 30, every_s = 30, times = 5, do = "command", nodes = "ic", label = "everyone" },
            { at_s = 25, every_s = 25, times = 6, do = "burst", kind = "mayday", nodes = "d1-s1-c1-u5", label = "call" },
        ]
    "#;
    under_four_seeds(text, |report| {
        let (order, call) = (&report.orders["everyone"], &report.labelled_critical_ms["call"]);
        let first = [(&order.applied_ms, 100), (&order.confirmed_ms, 100), (call, 6)];
        let is_overloaded = report.critical_ms.p50 > Some(60_000.0);
        is_overloaded && first.iter().all(|&(wait, n)| (wait.n, wait.never) == (n, 0) && wait.max < Some(60_000.0))
    });
}

#[test]
#[ignore = "slow"]
fn an_evacuation_does_not_wait_for_notices_to_lists_of_another_division() {
    let text = r#"
        shape = "2x1x2x5"
        duration_s = 60
        quiet_s = 120
        net = { tiers = ["crew", "strike"] }
        load = { moves_per_h = 0 }
        step = [
            { at_s = 2, do = "command", nodes = "ic" },
            { at_s = 10, every_s = 0.01, times = 45, do = "command", kind = "notice", together = true, text_bytes = 1000, nodes = { tier = "device", count = 5, under = "d2" } },
            { at_s = 11, every_s = 15, times = 3, do = "command", nodes = "d1-s1-c1", label = "crew" },
        ]
    "#;
    under_four_seeds(text, |report| {
        let applied = &report.orders["crew"].applied_ms;
        let is_right = report.promises.values().all(|promise| promise.violations == promise.late);
        is_right && (applied.n, applied.never) == (15, 0) && applied.max < Some(15_000.0)
    });
}
