//! Presence rests on proof of a whole path, however the faults along it fall.

use crate::support::*;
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
