//! A post's word on the roster neither undoes the other's later one, nor leans on one that may be a thief's.

use echelon_incident::NodeId;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

/// Bug 2201.
#[test]
fn a_revocation_that_was_cut_off_spares_the_radio_that_the_other_post_has_given_out() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    cluster.partition([&["ic"], &["ic2", "d1"]]);
    revoke(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    let key = key_from(&mut cluster, "ic2", enrolment(replacement(DEVICE)));
    cluster.start_new(DEVICE, &key);
    cluster.heal();
    cluster.run_for(MINUTE);
    for post in ["ic", "ic2"] {
        assert!(cluster.at(post).status().doubts.iter().any(|doubt| doubt.code == "maybe_revoked"), "{post}");
    }
    cluster.expect_service(DEVICE);
    revoke(&mut cluster, DEVICE);
    cluster.expect("it is shut out", |cluster| cluster.at(DEVICE).status().revoked);
}

/// Bug 2205.
#[test]
fn what_the_deputy_has_ended_stays_so_when_the_same_deed_of_a_thief_is_voided() {
    for (misdeed, deed) in
        [(enrolment(replacement(DEVICE)), revocation(DEVICE)), (retirement(CREW, true), retirement(CREW, true))]
    {
        let mut cluster = Cluster::changing("1x1x2x1", true, &[], 1);
        cluster.kill(DEVICE);
        cluster.call("ic", misdeed).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.call("ic2", deed.clone()).unwrap();
        for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
            cluster.call("ic2", warrant(&part)).unwrap();
        }
        cluster.run_for(MINUTE);
        let order = cluster.at("ic2").evacuate("d1");
        assert_eq!(cluster.at("ic2").roll_call(&order).targets, 1, "{deed:?}");
    }
}

/// Bug 2801.
#[test]
fn a_thiefs_revocation_of_an_enrolled_radio_leaves_no_doubt_once_it_is_voided() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    key_from(&mut cluster, "ic2", enrolment(newcomer("Engine 9", CREW)));
    cluster.run_for(20 * SECOND);
    revoke(&mut cluster, "Engine 9");
    cluster.run_for(20 * SECOND);
    for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
        cluster.call("ic2", warrant(&part)).unwrap();
    }
    cluster.run_for(MINUTE);
    for node in ["ic2", "d1", CREW] {
        assert_eq!(cluster.at(node).summary(CREW).devices, 3, "{node}");
        assert!(cluster.at(node).status().doubts.iter().all(|doubt| doubt.code != "maybe_revoked"), "{node}");
    }
}

/// Bug 2216.
#[test]
fn a_second_revocation_is_not_overruled_by_an_enrolment_that_knew_only_of_the_first() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    revoke(&mut cluster, DEVICE);
    cluster.run_for(20 * SECOND);
    cluster.partition([&["ic"], &["ic2", "d1"]]);
    key_from(&mut cluster, "ic2", enrolment(replacement(DEVICE)));
    cluster.run_for(3 * SECOND);
    assert!(cluster.call("ic", revocation(DEVICE)).map(echelon_api::body_of!(Revoked)).unwrap().only_here);
    cluster.heal();
    cluster.run_for(30 * SECOND);
    for post in ["ic", "ic2"] {
        assert_eq!((cluster.at(post).summary("ic").devices, cluster.at(post).status().doubts), (1, vec![]), "{post}");
    }
}

/// Bug 2035.
#[test]
fn an_honest_radio_in_a_crew_that_the_thief_added_is_not_dropped_in_silence() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    cluster.call("ic", addition("Ghosts", STRIKE)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.at(DEVICE).call(place("Ghosts")).unwrap();
    cluster.expect("the deputy hears of the move", |cluster| cluster.at("ic2").member(DEVICE).crew == "Ghosts");
    for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
        cluster.call("ic2", warrant(&part)).unwrap();
    }
    cluster.run_for(MINUTE);
    let order = cluster.at("ic2").evacuate("d1");
    cluster.run_for(MINUTE);
    for node in ["ic2", "d1"] {
        assert!(cluster.at(node).roll_call(&order).stale, "{node}");
    }
    for node in ["ic2", DEVICE] {
        assert!(
            cluster.at(node).status().doubts.iter().any(|it| it.code == "needs_crew" && it.names == [DEVICE]),
            "{node}"
        );
    }
    cluster.at("ic2").issue(reassignment(DEVICE, CREW));
    cluster.expect_delivery(DEVICE, &order);
    for node in ["ic2", "d1"] {
        cluster.expect(
            node,
            |cluster| matches!(cluster.at(node).roll_call(&order), roll if roll.applied == 2 && !roll.stale),
        );
    }
}

/// Bug 2037.
#[test]
fn a_disk_that_is_put_back_spares_the_radio_that_its_post_gave_out_meanwhile() {
    for all_restart in [false, true] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        let copy = cluster.snapshot("ic");
        let restart = |cluster: &mut Cluster, node| {
            if all_restart {
                cluster.restart(node, StartDisk::Kept);
                cluster.run_for(20 * SECOND);
            }
        };
        restart(&mut cluster, "ic");
        cluster.cut("d1");
        revoke(&mut cluster, DEVICE);
        let first_disk = cluster.snapshot("ic");
        cluster.restart("ic", copy);
        restart(&mut cluster, "d1");
        cluster.heal();
        cluster.run_for(MINUTE);
        let key = key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
        cluster.start_new(DEVICE, &key);
        cluster.expect_service(DEVICE);
        cluster.restart("ic", first_disk);
        cluster.run_for(MINUTE);
        assert!(!cluster.at(DEVICE).status().revoked, "bug 2037");

        cluster.restart("d1", StartDisk::Empty);
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(MINUTE);
        assert!(!cluster.at(DEVICE).status().revoked, "the post has saved the answer");
        revoke(&mut cluster, DEVICE);
        cluster.expect("a new revocation holds", |cluster| cluster.at(DEVICE).status().revoked);
    }
}

/// The division that heard both starts is out of reach only when the first disk comes back.
#[test]
fn a_disk_that_is_put_back_spares_that_radio_while_the_witness_is_out_of_reach() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    let copy = cluster.snapshot("ic");
    cluster.cut("d1");
    cluster.kill("d1");
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(MINUTE);
    cluster.kill("d2");
    revoke(&mut cluster, DEVICE);
    let first_disk = cluster.snapshot("ic");
    cluster.restart("ic", copy);
    cluster.heal();
    ["d1", "d2"].iter().for_each(|division| cluster.start(division, StartDisk::Kept));
    cluster.run_for(MINUTE);
    let key = key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
    cluster.start_new(DEVICE, &key);
    cluster.expect_service(DEVICE);

    cluster.kill("d2");
    cluster.restart("ic", first_disk);
    cluster.run_for(MINUTE);
    assert!(cluster.at("ic").status().doubts.iter().any(|doubt| doubt.code == "maybe_revoked"), "bug 2037");
    cluster.start("d2", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert!(!cluster.at(DEVICE).status().revoked, "bug 2037");
}

/// The same two disks, in the other order.
#[test]
fn a_revocation_shuts_out_the_radio_of_an_earlier_start_that_the_units_have_heard() {
    shut_out_the_radio_of_an_earlier_start(Cluster::ready("2x1x1x2", 1));
}

#[test]
fn one_unit_that_has_heard_both_starts_is_enough_for_that_while_another_is_dead() {
    let mut cluster = Cluster::ready("3x1x1x2", 1);
    cluster.kill("d3");
    shut_out_the_radio_of_an_earlier_start(cluster);
}

fn shut_out_the_radio_of_an_earlier_start(mut cluster: Cluster) {
    let copy = cluster.snapshot("ic");
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(MINUTE);
    cluster.cut("d2");
    let key = key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
    cluster.start_new(DEVICE, &key);
    cluster.expect_service(DEVICE);
    cluster.heal();
    cluster.cut("d1");
    cluster.restart("ic", copy);
    cluster.run_for(MINUTE);
    revoke(&mut cluster, DEVICE);
    cluster.restart("ic", StartDisk::Kept);
    cluster.heal();
    cluster.expect("it is shut out", |cluster| cluster.at(DEVICE).status().revoked);
}

/// Bug 2035.
#[test]
fn a_divisions_own_roll_call_minds_an_honest_radio_that_was_enrolled_in_the_thiefs_crew() {
    let mut cluster = Cluster::changing("1x1x1x2", true, &[], 1);
    cluster.call("ic", addition("Ghosts", STRIKE)).unwrap();
    cluster.run_for(20 * SECOND);
    key_from(&mut cluster, "ic2", enrolment(newcomer("Sawyer", "Ghosts")));
    cluster.run_for(20 * SECOND);
    for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
        cluster.call("ic2", warrant(&part)).unwrap();
    }
    cluster.run_for(MINUTE);
    let order = cluster.at("d1").evacuate("d1");
    cluster.run_for(MINUTE);
    let roll = cluster.at("d1").roll_call(&order);
    assert_eq!(roll.applied, 2);
    assert!(roll.stale || roll.partial.is_some() || !roll.pending.is_empty(), "bug 2035");

    cluster.restart("d1", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert!(cluster.at("d1").roll_call(&order).stale);
    assert!(cluster.at("d1").status().doubts.iter().any(|it| it.code == "needs_crew"));
    cluster.call("ic2", revocation("Sawyer")).unwrap();
    cluster.expect("the doubt ends", |cluster| !cluster.at("d1").roll_call(&order).stale);
}
