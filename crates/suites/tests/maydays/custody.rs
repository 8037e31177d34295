//! A relay's acknowledgment does not end the sender's care for what is urgent.

use echelon_radio::LinkOverride;
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

const RELAYS: [&str; 3] = ["d1", STRIKE, CREW];

fn settled(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("2x2x2x2", seed);
    cluster.run_for(MINUTE);
    cluster
}

/// A link is given up only after 10 s, so no detour brings it this soon.
#[track_caller]
fn expect_soon(cluster: &mut Cluster, id: &str, case: &str) {
    assert!(cluster.run_until(6 * SECOND, |cluster| cluster.at("ic").has_critical(id)), "{case}");
}

/// The relay gets the event and acknowledges it, and can't pass it on.
fn strand(cluster: &mut Cluster, relay: &str, kind: &str) -> String {
    cluster.cut_uplink(relay, CutDirection::Up);
    let id = cluster.at(DEVICE).emit(critical(kind, "trapped"));
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.at(relay).has_critical(&id)));
    cluster.run_for(SECOND / 4);
    id
}

#[test]
fn an_event_that_a_relay_acknowledges_and_dies_with_goes_round_it() {
    for (seed, relay) in (1..=9).zip(RELAYS.into_iter().cycle()) {
        for kind in ["mayday", "spot_fire"] {
            let mut cluster = settled(seed);
            let id = strand(&mut cluster, relay, kind);
            cluster.kill(relay);
            expect_soon(&mut cluster, &id, &format!("a {kind} without {relay}, seed {seed}"));
        }
    }
}

#[test]
fn a_mayday_goes_round_a_relay_that_answers_and_has_no_way_up() {
    for seed in 1..=5 {
        let mut cluster = settled(seed);
        let id = strand(&mut cluster, "d1", "mayday");
        expect_soon(&mut cluster, &id, &format!("seed {seed}"));
    }
}

#[test]
fn a_mayday_that_is_confirmed_takes_no_other_way() {
    let mut cluster = settled(1);
    // A few losses can rightly keep it unconfirmed for long enough to take one.
    for node in [DEVICE, CREW, STRIKE, "d1"] {
        cluster.change_uplink(node, LinkOverride { loss: Some(0.0), ..Default::default() });
    }
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_soon(&mut cluster, &id, "all is well");
    cluster.run_for(SECOND);
    cluster.kill("d1");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.at("d2").counter("held_maydays"), 0);
}

#[test]
fn a_relay_passes_an_event_on_although_it_can_read_nothing_back() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(MINUTE);
    cluster.set_disk_unreadable(STRIKE, 1.0);
    cluster.cut_uplink(STRIKE, CutDirection::Up);
    let id = cluster.at(DEVICE).emit(critical("spot_fire", "behind us"));
    cluster.run_for(3 * SECOND);
    cluster.heal();
    cluster.expect("ic has it", |cluster| cluster.at("ic").has_critical(&id));
}

#[test]
fn a_mayday_waits_for_no_piece_of_another_device_s_flood() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    (0..400).for_each(|seed| _ = cluster.at(MATE).emit(critical("mayday", &garble(1_000, seed))));
    cluster.run_for(20 * SECOND);
    let mut waited = 0;
    for _ in 0..20 {
        let (id, raised_at) = (cluster.at(DEVICE).emit(critical("mayday", "trapped")), cluster.now());
        expect_soon(&mut cluster, &id, "in a flood");
        waited += cluster.now() - raised_at;
        cluster.run_for(5 * SECOND);
    }
    assert!(waited < 20 * SECOND * 3 / 4, "{waited} us in all");
}

#[test]
fn a_frame_that_cannot_be_read_to_its_end_is_not_acknowledged() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.change_uplink(DEVICE, LinkOverride { loss: Some(0.0), ..Default::default() });
    let mut device = Captured::take(&mut cluster, DEVICE);
    device.link(&mut cluster, CREW);
    let event = encode(&critical_item(&cluster, DEVICE, 1, "behind us"));
    let unknown_kind = [0x7f];
    assert!(!device.is_acknowledged(&mut cluster, CREW, &[&unknown_kind[..], &event].concat()));
    assert!(device.is_acknowledged(&mut cluster, CREW, &event));
}
