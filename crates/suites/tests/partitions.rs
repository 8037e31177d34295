//! The steps in which two units act on one order, or on two sides of a partition.

use echelon_scenario::{Report, Scenario};
use echelon_sim::{Options, run};

fn play(steps: &str) -> Report {
    let text = format!("shape = '2x2x2x2'\nduration_s = 120\nload = {{ moves_per_h = 0 }}\nstep = [{steps}]");
    let report = run(&text.parse::<Scenario>().unwrap(), &Options::default()).unwrap();
    assert!(report.ok, "{report}");
    report
}

/// How many devices had the order at once, and how many only when a path came back.
fn reached(report: &Report, label: &str) -> (u64, u64) {
    (report.orders[label].applied_ms.n, report.orders[label].late_applied_ms.n)
}

#[test]
fn each_side_of_a_partition_gives_orders_to_its_own() {
    let report = play(
        "{ at_s = 5, do = 'partition', sides = [['ic', 'd2-s2'], ['d2']], for_s = 90 },
         { at_s = 30, do = 'command', nodes = 'ic', label = 'post' },
         { at_s = 30, do = 'command', issuer = 'd2', nodes = 'd2', label = 'division' }",
    );
    assert_eq!([reached(&report, "post"), reached(&report, "division")], [(12, 4), (4, 4)]);
}

#[test]
fn a_higher_unit_cancels_an_order_while_its_issuer_is_dead() {
    let late = |canceller: &str| {
        let report = play(&format!(
            "{{ at_s = 5, do = 'cut', nodes = 'd1-s1-c1-u1', for_s = 100 }},
             {{ at_s = 20, do = 'command', issuer = 'd1-s1', nodes = 'd1-s1', label = 'team', cancel_after_s = 20, {canceller} }},
             {{ at_s = 35, do = 'kill', nodes = 'd1-s1', for_s = 20 }}"
        ));
        reached(&report, "team").1
    };
    assert_eq!([late("cancel_by = 'd1-s1'"), late("cancel_by = 'd1'")], [1, 0]);
}
