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

/// Bug 2451. No list names the targets of a post's order to everyone, or to one device.
#[test]
fn an_order_that_expired_on_its_way_has_its_targets() {
    for (target, device, what) in
        [("ic", DEVICE, Targeted), (DEVICE, DEVICE, Targeted), ("ic", "Engine 9", MaybeTargeted)]
    {
        let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
        enrol(&mut cluster, newcomer("Engine 9", CREW));
        cluster.run_for(20 * SECOND);
        cluster.cut("ic2");
        let id = cluster.at("ic2").issue(NewCommand { expires_s: Some(10), ..evacuation(target) });
        cluster.run_for(20 * SECOND);
        cluster.heal();
        cluster.run_for(MINUTE);
        assert!(cluster.at("ic").roll_call(&id).pending.contains(&device.to_owned()));
        let mut lines = whats(&read(&mut cluster, "ic", json!({"id": id, "device": device})));
        lines.retain(|&line| line != Order);
        assert_eq!(lines, [Gap, what], "to {target}");
    }
}

/// Bug 2453.
#[test]
fn the_gap_of_an_archive_is_shown_for_the_time_of_each_line_in_it() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut write_and_archive = |clocks: &[(i64, usize)], copied| {
        for &(days, notices) in clocks {
            cluster.set_wall_clock("ic", days * 86_400);
            for number in 0..notices {
                cluster.run_for(SECOND);
                cluster.at("ic").issue(long_notice(DEVICE, number));
            }
        }
        cluster.run_for(10 * MINUTE);
        let archived = cluster.call("ic", Request::Archive(serde_json::from_value(copied).unwrap()));
        assert!(archived.map(body_of!(Archived)).unwrap().through.is_some());
        ["2028-01-01", "2035-01-01", "2036-01-01"].map(|from| {
            let lines = read(&mut cluster, "ic", json!({"from": from, "to": from.replace("01-01", "12-31")}));
            lines.iter().any(|line| line.kind.as_deref() == Some("archived"))
        })
    };
    let first = write_and_archive(&[(3_000, 5), (0, 100), (5, 1)], json!({"to": "2027-08-15", "from": "2027-08-25"}));
    let second = write_and_archive(&[(5, 100), (10, 1)], json!({"to": "2027-08-20", "from": "2027-08-30"}));
    assert_eq!([first, second], [[false, true, false]; 2]);
}

/// Bug 2454. A division that lacks a radio's enrolment has only its code.
#[test]
fn a_radios_code_finds_its_lines() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let radio = enrol(&mut cluster, newcomer("Engine 9", "d2-s1-c1")).node;
    let code = cluster.incident().tree.code(radio);
    cluster.run_for(20 * SECOND);
    assert_eq!(whats(&read(&mut cluster, "d1", json!({"device": code}))), [Gap]);
    assert_eq!(whats(&read(&mut cluster, "d2", json!({"device": code}))), [Gap, Enrolled]);
}
