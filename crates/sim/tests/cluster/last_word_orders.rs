//! The later of two reassignments wins, wherever the earlier leads and whatever their versions.

use crate::support::*;
use echelon_sim::{Cluster, SECOND, StartDisk};

const OTHER_TEAM: &str = "d1-s2-c1";
const LAST: &str = "d1-s1-c3";

#[track_caller]
fn assert_obeys(cluster: &mut Cluster, issuer: &str, id: &str, crew: &str) {
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, crew);
    let roll = cluster.at(issuer).roll_call(id);
    assert_eq!((roll.applied, roll.left), (1, Vec::new()));
}

#[test]
fn a_correction_that_waits_behind_an_order_to_leave_is_obeyed() {
    for (seed, issuer) in (1..=24).zip([STRIKE, CREW].into_iter().cycle()) {
        let mut cluster = Cluster::ready("1x2x3x1", seed);
        cluster.cut(DEVICE);
        cluster.at(issuer).issue(reassignment(DEVICE, OTHER_TEAM));
        cluster.run_for((2 + seed) * SECOND);
        let id = cluster.at(issuer).issue(reassignment(DEVICE, LAST));
        cluster.run_for(2 * SECOND);
        cluster.heal();
        assert_obeys(&mut cluster, issuer, &id, LAST);
    }
}

#[test]
fn a_lower_units_later_order_is_obeyed_though_a_higher_ones_leads_out_of_it() {
    let mut cluster = Cluster::ready("1x2x3x1", 1);
    cluster.kill(DEVICE);
    cluster.at("ic").issue(reassignment(DEVICE, OTHER_TEAM));
    cluster.run_for(15 * SECOND);
    let id = cluster.at(STRIKE).issue(reassignment(DEVICE, LAST));
    cluster.run_for(5 * SECOND);
    cluster.start(DEVICE, StartDisk::Kept);
    assert_obeys(&mut cluster, STRIKE, &id, LAST);
}

#[test]
fn a_units_order_follows_a_device_that_two_earlier_ones_have_moved() {
    let mut cluster = Cluster::ready("1x2x3x1", 2);
    cluster.cut(STRIKE);
    for to in ["d1-s1-c2", LAST] {
        cluster.at(STRIKE).issue(reassignment(DEVICE, to));
        cluster.run_for(15 * SECOND);
    }
    let id = cluster.at("ic").issue(reassignment(CREW, OTHER_TEAM));
    cluster.heal();
    assert_obeys(&mut cluster, "ic", &id, OTHER_TEAM);
}
