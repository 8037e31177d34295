//! Nothing that happens later changes what the record says, or hides that it lacks lines.

use super::*;

#[test]
fn an_order_whose_first_lines_are_lost_has_the_gap() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.kill(MATE);
    let backups = ["ic", "d1"].map(|node| (node, cluster.snapshot(node)));
    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    assert_eq!(whats(&read(&mut cluster, "ic", json!({"id": id})))[0], Order);
    for (node, backup) in backups {
        cluster.restart(node, backup);
        cluster.run_for(MINUTE);
        let lines = read(&mut cluster, node, json!({"id": id}));
        assert!(lines.iter().any(|line| line.kind.as_deref() == Some("restart")), "{node}: {lines:?}");
    }
}

#[test]
fn a_unit_that_has_come_back_has_the_lines_of_both_its_tours() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    cluster.at("ic").evacuate(CREW);
    cluster.run_for(20 * SECOND);
    cluster.call("ic", retirement(CREW, true)).unwrap();
    let first = read(&mut cluster, "ic", json!({"unit": CREW}));
    cluster.call("ic", addition(CREW, STRIKE)).unwrap();
    let both = read(&mut cluster, "ic", json!({"unit": CREW}));
    assert!(whats(&first).contains(&Received) && both.starts_with(&first) && whats(&both).contains(&UnitAdded));
}

#[test]
fn the_silence_of_a_replaced_radio_is_not_told_of_its_holder() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(20 * SECOND);
    cluster.kill(DEVICE);
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    switch_on(&cluster, credentials).run_for(&mut cluster, 2 * MINUTE);
    assert_eq!(whats(&read(&mut cluster, "ic", json!({"device": DEVICE}))).last(), Some(&Contact));
}

#[test]
fn those_whom_a_revoked_post_had_added_keep_their_names() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    for request in [enrolment(newcomer("Engine 9", CREW)), addition("Visitors", STRIKE)] {
        cluster.call("ic", request).unwrap();
    }
    cluster.run_for(20 * SECOND);
    let filters = [json!({}), json!({"device": "engine 9"}), json!({"unit": "Visitors"}), json!({"unit": STRIKE})];
    let before = filters.clone().map(|filter| read(&mut cluster, "ic2", filter));
    for part in cluster.authority().revoke_post(cluster.id("ic"), 0, &[]) {
        cluster.call("ic2", warrant(&part)).unwrap();
    }
    for _start in 0..2 {
        for (filter, before) in filters.iter().zip(&before) {
            assert!(read(&mut cluster, "ic2", filter.clone()).starts_with(before), "{filter}");
        }
        cluster.run_for(10 * SECOND);
        cluster.restart("ic2", StartDisk::Kept);
    }
}

/// Bug 2243.
#[test]
fn a_radio_that_is_enrolled_under_a_standing_order_and_never_heard_is_its_target() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at("ic").evacuate("ic");
    cluster.run_for(20 * SECOND);
    enrol(&mut cluster, newcomer("Engine 9", CREW));
    cluster.run_for(20 * SECOND);
    for node in ["ic", "d1"] {
        assert_eq!(whats(&read(&mut cluster, node, json!({"device": "Engine 9"}))), [Gap, Enrolled, Targeted]);
    }
}
