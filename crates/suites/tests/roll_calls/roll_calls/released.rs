//! A target that is revoked stays on the roll call, with what it had confirmed.

use echelon_api::{Answer, NewCommand, Released};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

fn released(device: &str, had_order: bool, reply: Option<Answer>) -> Released {
    Released { device: device.to_owned(), had_order, reply, had_cancellation: false, was_outside: false }
}

/// Of three targets, `DEVICE` is unable and `MATE` is missing.
fn with_one_unable_and_one_missing(issuer: &str, target: &str) -> (Cluster, String) {
    let mut cluster = Cluster::ready("1x1x1x3", 1);
    cluster.kill(MATE);
    let id = cluster.at(issuer).evacuate(target);
    cluster.expect_delivery(DEVICE, &id);
    cluster.at(DEVICE).call(answer(&id, Answer::Unable)).unwrap();
    cluster.run_for(20 * SECOND);
    (cluster, id)
}

#[test]
fn revoking_targets_changes_no_count_through_restarts_and_lost_disks() {
    for (issuer, target) in [("ic", "ic"), ("ic", CREW), (STRIKE, STRIKE)] {
        let (mut cluster, id) = with_one_unable_and_one_missing(issuer, target);
        [DEVICE, MATE].into_iter().for_each(|device| revoke(&mut cluster, device));
        // The first comes before anything else could be saved.
        for (node, disk) in [("ic", StartDisk::Kept), ("ic", StartDisk::Empty), (issuer, StartDisk::Empty)] {
            cluster.restart(node, disk);
            cluster.run_for(2 * MINUTE);
            for node in ["ic", issuer, target] {
                let roll = cluster.at(node).roll_call(&id);
                let both = [released(DEVICE, true, Some(Answer::Unable)), released(MATE, false, None)];
                assert_eq!(roll.released, both, "{issuer} to {target}, on {node}");
                assert_eq!((roll.targets, roll.applied, roll.pending.len()), (3, 2, 0));
                assert_eq!([roll.unable, roll.left], [[DEVICE], [MATE]]);
            }
        }
    }
}

#[test]
fn a_radio_that_was_revoked_before_an_order_is_never_named() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let backup = cluster.snapshot("ic");
    revoke(&mut cluster, MATE);
    cluster.run_for(MINUTE);
    let mut ids = Vec::from(["ic", STRIKE].map(|unit| cluster.at(unit).evacuate(unit)));
    cluster.run_for(MINUTE);
    revoke(&mut cluster, MATE);
    for disk in [backup, StartDisk::Empty] {
        cluster.restart("ic", disk);
        ids.push(cluster.at("ic").evacuate("ic"));
        cluster.run_for(2 * MINUTE);
        for roll in ids.iter().map(|id| cluster.at("ic").roll_call(id)) {
            assert_eq!((roll.targets, roll.released), (1, Vec::new()));
        }
    }
}

#[test]
fn an_order_to_one_device_and_one_that_has_expired_keep_a_revoked_name() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.kill(MATE);
    let orders = [evacuation(MATE), reassignment(MATE, CREW), NewCommand { expires_s: Some(5), ..evacuation("ic") }];
    let ids = orders.map(|order| cluster.at("ic").issue(order));
    cluster.run_for(MINUTE);
    enrol(&mut cluster, newcomer("late", CREW));
    enrol(&mut cluster, replacement(MATE));
    ["late", MATE].into_iter().for_each(|device| revoke(&mut cluster, device));
    for roll in ids.map(|id| cluster.at("ic").roll_call(&id)) {
        assert_eq!((roll.released, roll.left), (vec![released(MATE, false, None)], vec![MATE.to_owned()]));
    }
}

#[test]
fn a_released_name_is_awaited_again_once_it_has_a_new_radio() {
    let (mut cluster, id) = with_one_unable_and_one_missing("ic", "ic");
    revoke(&mut cluster, MATE);
    enrol(&mut cluster, replacement(MATE));
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!((roll.targets, roll.pending, roll.released), (3, vec![MATE.to_owned()], Vec::new()));
}

#[test]
fn a_cancelled_order_says_whether_a_revoked_radio_had_the_cancellation() {
    let (mut cluster, id) = with_one_unable_and_one_missing("ic", "ic");
    cluster.at("ic").call(cancel(&id)).unwrap();
    cluster.expect("the live ones confirm", |cluster| cluster.at("ic").roll_call(&id).pending == [MATE]);
    [DEVICE, MATE].into_iter().for_each(|device| revoke(&mut cluster, device));
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!((roll.targets, roll.pending.len()), (3, 0));
    assert_eq!(Vec::from_iter(roll.released.iter().map(|it| it.had_cancellation)), [true, false]);
}

#[test]
fn a_radio_that_ic_revokes_before_it_has_a_lost_order_back_is_named() {
    let (mut cluster, id) = with_one_unable_and_one_missing("ic", "ic");
    cluster.cut("d1");
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    revoke(&mut cluster, MATE);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).released, [released(MATE, false, None)]);
}

/// The deputy gets each new radio's enrolment and revocation together, in either order.
#[test]
fn a_name_stays_if_its_new_radios_revocation_overtakes_the_enrolment() {
    for seed in 1..=4 {
        let mut cluster = Cluster::changing("1x1x1x3", true, &[], seed);
        cluster.run_for(15 * SECOND);
        cluster.partition([&["ic2"], &["ic", "d1"]]);
        for device in [DEVICE, MATE] {
            cluster.kill(device);
            enrol(&mut cluster, replacement(device));
            revoke(&mut cluster, device);
        }
        cluster.run_for(2 * MINUTE);
        let id = cluster.at("ic2").evacuate("ic");
        assert_eq!(cluster.at("ic2").roll_call(&id).pending.len(), 3);
        cluster.heal();
        cluster.run_for(2 * MINUTE);
        for post in ["ic2", "ic"] {
            let roll = cluster.at(post).roll_call(&id);
            assert_eq!(roll.released, [DEVICE, MATE].map(|device| released(device, false, None)), "{seed}: {post}");
            assert_eq!((roll.targets, roll.applied), (3, 1));
        }
    }
}
