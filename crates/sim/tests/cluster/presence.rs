//! Presence rests on proof of a whole path, however the faults along it fall.

use crate::support::*;
use echelon_api::Request;
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, SECOND};

#[test]
fn relays_that_die_one_after_another_do_not_keep_a_dead_device_present() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.run_for(MINUTE);
    assert!(cluster.at("ic").member(DEVICE).present);
    for node in [DEVICE, CREW, STRIKE, "d1"] {
        cluster.kill(node);
        cluster.run_for(9 * SECOND);
    }
    cluster.run_for(24 * SECOND);
    assert!(!cluster.at("ic").member(DEVICE).present);
}

#[test]
fn a_device_that_dies_as_its_team_returns_is_never_shown_as_present() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut(STRIKE);
    cluster.run_for(2 * MINUTE);
    cluster.kill(DEVICE);
    cluster.heal();
    assert!(!cluster.run_until(MINUTE, |cluster| cluster.at("ic").member(DEVICE).present));
    assert!(cluster.at("ic").member(MATE).present);
}

#[test]
fn a_link_that_passes_one_packet_in_ten_carries_presence_and_orders_after_a_restart() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.change_uplink(STRIKE, LinkOverride { loss: Some(0.9), ..LinkOverride::default() });
    cluster.restart("d1", echelon_sim::StartDisk::Kept);
    let order = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&order).applied, 2);
    assert!(!cluster.run_until(3 * MINUTE, |cluster| !cluster.at("ic").member(DEVICE).present));
}

#[test]
fn a_crew_that_was_off_does_not_claim_a_path_to_a_device_that_died_as_it_joined() {
    const OTHER: &str = "d1-s1-c2";
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    cluster.kill(OTHER);
    cluster.run_for(2 * MINUTE);
    cluster.at(DEVICE).call(place(OTHER)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.kill(DEVICE);
    cluster.run_for(SECOND);
    cluster.start(OTHER, echelon_sim::StartDisk::Kept);
    cluster.expect("the crew has learned of the move", |cluster| {
        cluster.call(OTHER, Request::Summary(unit(OTHER))).is_ok() && cluster.at(OTHER).member(DEVICE).crew == OTHER
    });
    assert!(!cluster.run_until(MINUTE, |cluster| cluster.at(OTHER).member(DEVICE).present));
}
