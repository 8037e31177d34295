//! Deadlines hold when the only way up is slow, long or nearly useless.

use echelon_radio::LinkOverride;
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

/// For three minutes, each order and critical event crosses in time and the device stays present.
fn assert_service(link: LinkOverride, restarts: Option<&str>) {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.run_for(20 * SECOND);
        cluster.change_uplink(STRIKE, link);
        restarts.into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        for minute in 0..3 {
            let (order, critical) = (cluster.at("ic").evacuate("ic"), cluster.at(DEVICE).emit_critical("trapped"));
            let was_absent = cluster.run_until(MINUTE, |cluster| !cluster.at("ic").member(DEVICE).present);
            assert!(!was_absent, "seed {seed}, minute {minute}");
            assert_eq!(cluster.at(DEVICE).entries_for(&order).len(), 1, "seed {seed}, minute {minute}");
            assert!(cluster.at("ic").has_critical(&critical), "seed {seed}, minute {minute}");
        }
    }
}

fn slow() -> LinkOverride {
    LinkOverride { kbps: Some(2.4), queue_bytes: Some(30_000), ..LinkOverride::default() }
}

#[test]
fn a_link_at_an_eighth_of_its_rate_with_a_deep_queue_and_a_long_delay() {
    assert_service(LinkOverride { delay_ms: Some(2_000.0), ..slow() }, None);
}

#[test]
fn handshakes_do_not_fill_the_queue_of_a_slow_link() {
    assert_service(slow(), Some(STRIKE));
    assert_service(slow(), Some("d1"));
}

#[test]
fn a_long_link_that_passes_one_packet_in_twenty() {
    assert_service(LinkOverride { loss: Some(0.95), delay_ms: Some(2_000.0), ..LinkOverride::default() }, None);
}

/// The trouble lasts for 75 s, with orders waiting. After it, what it left in the radio's queue must not hold up the next.
fn assert_recovery(trouble: impl Fn(&mut Cluster)) {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.run_for(20 * SECOND);
        trouble(&mut cluster);
        for _ in 0..3 {
            cluster.at("ic").evacuate("ic");
            cluster.run_for(25 * SECOND);
        }
        cluster.heal();
        let order = cluster.at("ic").evacuate("ic");
        let has_come = cluster.run_until(50 * SECOND, |cluster| !cluster.at(DEVICE).entries_for(&order).is_empty());
        assert!(has_come, "seed {seed}");
    }
}

#[test]
fn waiting_orders_do_not_fill_the_queue_of_a_slow_link_that_is_silent() {
    assert_recovery(|cluster| {
        cluster.change_uplink(STRIKE, slow());
        cluster.cut_uplink(STRIKE, CutDirection::Up);
    });
}

#[test]
fn repeats_do_not_fill_the_queue_of_a_slow_link_that_is_lossy() {
    let link = LinkOverride { loss: Some(0.95), delay_ms: Some(2_000.0), ..slow() };
    assert_recovery(|cluster| _ = cluster.change_uplink(STRIKE, link));
}

#[test]
fn a_device_stays_present_behind_a_link_that_works_four_seconds_at_a_time() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.run_for(20 * SECOND);
        for spell in 0..12 {
            let cut = cluster.cut("d1");
            cluster.run_for(9 * SECOND);
            cluster.mend(cut);
            cluster.run_for(4 * SECOND);
            assert!(cluster.at("ic").member(DEVICE).present, "seed {seed}, spell {spell}");
        }
    }
}

#[test]
fn unanswered_hellos_do_not_fill_the_queue_of_a_slow_link() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.change_uplink(STRIKE, slow());
    cluster.kill("d1");
    cluster.restart(STRIKE, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    cluster.heal();
    cluster.start("d1", StartDisk::Kept);
    let critical = cluster.at(DEVICE).emit_critical("trapped");
    assert!(cluster.run_until(50 * SECOND, |cluster| cluster.at("ic").has_critical(&critical)));
}

/// A link that has passed one packet in twenty for long enough that both ends know.
fn with_lossy_link(seed: u64, delay_ms: f64) -> Cluster {
    let mut cluster = Cluster::ready("1x1x1x2", seed);
    cluster.change_uplink(CREW, LinkOverride { loss: Some(0.95), delay_ms: Some(delay_ms), ..LinkOverride::default() });
    cluster.run_for(MINUTE);
    cluster
}

#[test]
fn an_order_that_is_too_long_for_a_frame_crosses_a_lossy_link() {
    for seed in 1..=6 {
        let mut cluster = with_lossy_link(seed, 20.0);
        let text = (0..100).map(|index| format!("{:x} ", index * 7_919)).collect::<String>();
        let mut command = evacuation("ic");
        command.text = text;
        let order = cluster.at("ic").issue(command);
        assert!(cluster.run_until(MINUTE, |cluster| !cluster.at(DEVICE).entries_for(&order).is_empty()), "seed {seed}");
    }
}

#[test]
fn a_backlog_crosses_a_long_lossy_link_without_waiting_for_answers() {
    for seed in 1..=6 {
        let mut cluster = with_lossy_link(seed, 2_000.0);
        let issuers = ["ic", "d1", STRIKE].repeat(4);
        let orders: Vec<_> = issuers.into_iter().map(|issuer| cluster.at(issuer).evacuate(CREW)).collect();
        cluster.run_for(MINUTE);
        assert!(orders.iter().all(|order| cluster.at(DEVICE).entries_for(order).len() == 1), "seed {seed}");
    }
}

/// At a trickle, a probe that carried this critical event could go only about once a second.
#[test]
fn a_waiting_critical_event_does_not_slow_the_first_order_after_an_outage() {
    let wait = |seed| {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.cut(STRIKE);
        cluster.at(DEVICE).emit_critical(&"Q7 zx#K ".repeat(20));
        let order = cluster.at("ic").evacuate("ic");
        cluster.run_for(2 * MINUTE + seed * SECOND / 20);
        cluster.heal();
        let back = cluster.now();
        assert!(cluster.run_until(MINUTE, |cluster| !cluster.at(DEVICE).entries_for(&order).is_empty()), "seed {seed}");
        cluster.now() - back
    };
    let mean = (1..=60).map(wait).sum::<u64>() / 60;
    assert!(mean < 560_000, "{mean} µs");
}
