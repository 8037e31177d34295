use echelon_checker::Spread;
use echelon_checker::history::{Entry, Usage};
use echelon_checker::report::{AirRate, Arrived};
use echelon_incident::Tier;

use crate::model::{CHECK, HIDDEN, MOVER, WITNESS, s};
use crate::{History, alter, coarsen, unconfirm};

fn all(n: u64, ms: f64) -> Spread {
    Spread { n, p50: Some(ms), p99: Some(ms), max: Some(ms), never: 0 }
}

#[test]
fn waits_are_the_models_own() {
    let report = History::new().report();
    let orders = &report.orders["orders"];
    assert_eq!(orders, &report.orders["all"]);
    // Sixteen devices twice, the eight of one division, and the twelve outside the ridge.
    assert_eq!((orders.applied_ms, orders.confirmed_ms), (all(52, 300.0), all(52, 600.0)));
    assert_eq!((orders.last_confirmed_ms, orders.late_applied_ms), (all(4, 600.0), all(4, 300.0)));
    assert_eq!(orders.late_confirmed_ms, all(4, 600.0));
    assert_eq!((report.critical_ms, report.rejoin.critical_ms), (all(1, 300.0), all(1, 300.0)));
    assert_eq!((report.rejoin.first_order_ms, report.rejoin.picture_ms), (all(4, 300.0), all(4, 3000.0)));
    assert_eq!(report.summary_age_ms, all(3, 301.0));
    assert_eq!((report.position_age_ms.n, report.position_age_ms.max), (16 + 12 + 12, Some(2850.0)));
}

#[test]
fn a_confirmation_that_never_comes_voids_the_tail() {
    let mut history = History::new();
    alter!(history, "ic", .., RollCall(roll) => unconfirm(roll, "o2", MOVER));
    let orders = &history.report().orders["all"];
    assert_eq!(orders.confirmed_ms, Spread { n: 52, p50: Some(600.0), p99: None, max: None, never: 1 });
    assert_eq!(orders.last_confirmed_ms.never, 1);
}

#[test]
fn events_are_counted_by_tier_and_only_reachable_ones_in_the_share() {
    let mut history = History::new();
    alter!(history, "d1", CHECK.., Events(page) => coarsen(&mut page.events, HIDDEN, 20, 40));
    let report = history.report();
    assert_eq!((report.events.saved, report.events.refused), (802, 0));
    assert_eq!(report.events.tiers[&Tier::Division], Arrived { whole: 781, coarsened: 21 });
    assert_eq!(report.events.tiers[&Tier::Ic], Arrived { whole: 802, coarsened: 0 });
    // Four devices saved twenty events each behind the ridge. Event 40 came just after it.
    assert_eq!(report.whole_telemetry, Some(719.0 / 720.0));
}

#[test]
fn usage_is_the_mean_or_the_peak_of_a_tier() {
    let mut history = History::new();
    for (node, scale) in [(WITNESS, 1), (MOVER, 3)] {
        let usage = Usage {
            node: node.into(),
            over_us: s(100),
            air_up_bytes: 10_000 * scale,
            air_down_bytes: 5_000 * scale,
            net: None,
            memory_kib: Some(1000 * scale),
            cpu_us: Some(s(scale)),
            write_bytes: Some(802 * 1024 * scale),
        };
        history.note(CHECK, Entry::Usage(usage));
    }
    let report = history.report();
    assert_eq!(report.air_bytes_per_s, [(Tier::Device, AirRate { up: 200.0, down: 100.0, sent: None })].into());
    assert_eq!((report.memory_kib[&Tier::Device], report.cpu_percent[&Tier::Device]), (3000, 2.0));
    assert_eq!(report.flash_kib_per_event, Some(4.0));
}

#[test]
fn the_report_has_its_public_names() {
    let report = History::new().report();
    let json = serde_json::to_value(&report).unwrap();
    for pointer in [
        "/promises/true_acknowledgments/examples",
        "/promises/once_in_order/checked",
        "/orders/all/late_applied_ms/p99",
        "/rejoin/picture_ms/never",
        "/promises/delivered/late",
        "/repeats/needless",
        "/events/refused",
        "/events/strike/coarsened",
        "/air_bytes_per_s",
        "/memory_kib",
    ] {
        assert!(json.pointer(pointer).is_some(), "{pointer}");
    }
    assert_eq!(serde_json::from_value::<echelon_checker::Report>(json).unwrap(), report);
    let table = report.to_string();
    assert!(table.contains("\ncounted_once          ") && table.ends_with("Every promise held."), "{table}");
}

#[test]
fn an_orders_last_confirmation_leaves_out_a_target_that_had_just_come_back() {
    let last_ms = |back_at| {
        let mut history = History::new();
        alter!(history, "ic", ..s(200), RollCall(roll) => unconfirm(roll, "o4", WITNESS));
        history.cut(&[WITNESS], &["d2-s1-c1", "d2-s1-c2"], s(130)..s(back_at));
        history.report().orders["all"].last_confirmed_ms.max
    };
    assert_eq!((last_ms(140), last_ms(141)), (Some(50_600.0), Some(600.0)));
}
