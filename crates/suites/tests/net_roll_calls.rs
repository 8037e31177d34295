//! A net's roll call, and the maydays that go beside it. Waits are judged by their medians, which no one draw of losses moves much.

use echelon_checker::Spread;
use echelon_scenario::{Promise, Report, Scenario};
use echelon_sim::{Options, run};

const NETS: &str = "tiers = ['crew', 'strike']";
const QUIET: &str = "load = { moves_per_h = 0, commands_per_min = 0, events_per_s = 0.1 }";

fn play(text: &str, seed: u64) -> Report {
    run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap()
}

#[track_caller]
fn assert_median_under(ms: f64, spread: &Spread, report: &Report) {
    assert!(spread.never == 0 && spread.p50.is_some_and(|median| median < ms), "{spread:?}\n{report}");
}

#[test]
fn a_hand_crew_on_fm_confirms_an_evacuation_in_little_more_than_a_slot_each() {
    let text = format!(
        "shape = '1x1x1x20'\nduration_s = 150\nstartup_s = 240\nload = {{ moves_per_h = 0, commands_per_min = 0 }}
        net = {{ {NETS}, kbps = 9.6, key_up_ms = 100, hidden = 0.5 }}
        step = [{{ at_s = 10, every_s = 30, times = 5, do = 'command', nodes = 'ic', label = 'everyone' }}]"
    );
    let report = play(&text, 1);
    assert_eq!(report.promises[&Promise::TrueAcknowledgments].violations, 0, "{report}");
    assert_median_under(10_000.0, &report.orders["everyone"].last_confirmed_ms, &report);
}

#[test]
fn an_order_does_not_wait_for_the_sessions_of_a_relay_that_has_just_come_back() {
    let text = format!(
        "shape = '1x1x2x10'\nduration_s = 200\nnet = {{ {NETS} }}\n{QUIET}
        step = [
            {{ at_s = 10, every_s = 40, times = 5, do = 'kill', nodes = 'd1-s1-c1', for_s = 6 }},
            {{ at_s = 18, every_s = 40, times = 5, do = 'command', nodes = 'd1-s1-c1', label = 'crew' }},
        ]"
    );
    let report = play(&text, 1);
    assert!(report.ok, "{report}");
    assert_median_under(1_500.0, &report.orders["crew"].applied_ms, &report);
}

#[test]
fn three_crews_on_one_channel_all_have_an_order_before_any_is_asked_for_receipts() {
    let text = format!(
        "shape = '1x1x3x10'\nduration_s = 150\nstartup_s = 240\nnet = {{ {NETS} }}\n{QUIET}
        step = [
            {{ at_s = 0, do = 'share_channel', nodes = ['d1-s1-c1', 'd1-s1-c2', 'd1-s1-c3'] }},
            {{ at_s = 30, every_s = 15, times = 8, do = 'command', nodes = 'ic', label = 'everyone' }},
        ]"
    );
    let report = play(&text, 1);
    assert!(report.ok, "{report}");
    assert_median_under(1_600.0, &report.orders["everyone"].applied_ms, &report);
}

#[test]
fn a_mayday_crosses_both_nets_without_waiting_for_a_turn() {
    let text = format!(
        "shape = '1x1x5x10'\nduration_s = 150\nnet = {{ {NETS} }}
        step = [{{ at_s = 5, every_s = 9, times = 16, do = 'burst', kind = 'mayday', nodes = {{ tier = 'device', count = 1 }}, label = 'call' }}]"
    );
    let report = play(&text, 1);
    assert!(report.ok, "{report}");
    assert_median_under(1_500.0, &report.labelled_critical_ms["call"], &report);
}

/// The checker knows when each disk took each order.
#[test]
fn no_answer_confirms_an_order_that_a_full_disk_or_a_lost_one_does_not_hold() {
    let text = format!(
        "shape = '1x1x2x4'\nduration_s = 100\nnet = {{ {NETS} }}\n{QUIET}
        step = [
            {{ at_s = 8, do = 'disk_full', nodes = ['d1-s1-c1-u1', 'd1-s1-c2-u2'], for_s = 40 }},
            {{ at_s = 10, every_s = 7, times = 10, do = 'command', nodes = 'ic', label = 'everyone' }},
            {{ at_s = 17.3, do = 'kill', nodes = ['d1-s1-c1-u2', 'd1-s1-c2'], disk = 'empty', for_s = 1 }},
            {{ at_s = 38.4, do = 'kill', nodes = ['d1-s1-c1-u1', 'd1-s1'], disk = 'empty', for_s = 1 }},
        ]"
    );
    for seed in 1..=4 {
        let report = play(&text, seed);
        let judged = &report.promises[&Promise::TrueAcknowledgments];
        assert!(judged.checked > 0 && judged.violations == 0, "seed {seed}:\n{report}");
        assert_eq!(report.promises[&Promise::Delivered].violations, 0, "seed {seed}:\n{report}");
    }
}
