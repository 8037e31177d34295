//! Those who are safe or accounted for, and then leave the unit that gave the order.

use super::accounts::{asking, by_voice};
use super::*;

const AWAY: &str = "d2-s1-c1";

/// `DEVICE` has the order of a unit in `d1`, and has then joined a crew of `d2`.
fn left(issuer: &str, is_safe: bool) -> (Cluster, String) {
    let mut cluster = Cluster::changing("2x1x1x1", true, &[], 1);
    cluster.run_for(20 * SECOND);
    let id = cluster.at(issuer).evacuate(issuer);
    cluster.expect_delivery(DEVICE, &id);
    is_safe.then(|| cluster.call(DEVICE, safe_at(&id, "Zone 3", None)).unwrap());
    cluster.walk(DEVICE, AWAY);
    cluster.call(DEVICE, place(AWAY)).unwrap();
    cluster.run_for(MINUTE);
    (cluster, id)
}

#[track_caller]
fn expect_on(cluster: &mut Cluster, node: &str, id: &str, expected: &[(&str, WhyNotSafe)]) {
    let is_so = |cluster: &mut Cluster| read(cluster, node, id).is_some_and(|call| not_safe(&call) == expected);
    assert!(cluster.run_until(MINUTE, is_so), "{node} has {:?}", read(cluster, node, id).map(|it| it.not_safe));
}

#[test]
fn safe_ends_with_its_radio_even_if_the_order_is_not_for_the_new_one() {
    let (mut cluster, id) = left("d1", true);
    expect_on(&mut cluster, "d1", &id, &[]);
    enrol(&mut cluster, replacement(DEVICE));
    for node in ["d1", "ic", "ic2"] {
        expect_on(&mut cluster, node, &id, &[(DEVICE, if node == "d1" { OnTheWay } else { Silent })]);
        assert_eq!(read(&mut cluster, node, &id).unwrap().reasons, Default::default());
    }
    cluster.call("d1", asking(&id, by_voice(&[DEVICE]))).unwrap();
    expect_on(&mut cluster, "d1", &id, &[]);
}

#[test]
fn the_issuer_gets_the_mayday_of_someone_accounted_for_whichever_came_first_and_after_a_lost_disk() {
    for (issuer, is_called_first) in [("d1", false), ("d1", true), (CREW, false), (CREW, true)] {
        let (mut cluster, id) = left(issuer, false);
        let account = |cluster: &mut Cluster| _ = cluster.call(issuer, asking(&id, by_voice(&[DEVICE]))).unwrap();
        (!is_called_first).then(|| account(&mut cluster));
        cluster.run_for(10 * SECOND);
        let mayday = cluster.at(DEVICE).emit(critical("mayday", "burned"));
        cluster.run_for(10 * SECOND);
        is_called_first.then(|| account(&mut cluster));
        cluster.run_for(10 * SECOND);
        assert_eq!(not_safe(&read(&mut cluster, issuer, &id).unwrap()), [(DEVICE, Mayday)], "{issuer}");
        assert_eq!(list(&mut cluster, issuer).maydays, [], "its own list is of its own people");

        cluster.restart(issuer, StartDisk::Empty);
        for _ in 0..600 {
            cluster.run_for(SECOND / 10);
            let call = read(&mut cluster, issuer, &id).filter(|call| !call.stale);
            assert!(call.as_ref().is_none_or(|call| call.accounted == Some(Vec::new())), "{call:?}");
        }
        expect_on(&mut cluster, issuer, &id, &[(DEVICE, Mayday)]);
        clear(&mut cluster, "ic", &mayday);
        expect_on(&mut cluster, issuer, &id, &[]);
    }
}

#[test]
fn the_issuer_gets_the_mayday_of_a_new_radio_of_someone_accounted_for() {
    let (mut cluster, id) = left("d1", false);
    cluster.call("d1", asking(&id, by_voice(&[DEVICE]))).unwrap();
    cluster.kill(DEVICE);
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials);
    radio.emit(critical("mayday", "burned"));
    radio.run_for(&mut cluster, MINUTE);
    expect_on(&mut cluster, "d1", &id, &[(DEVICE, Mayday)]);
}

#[test]
fn the_issuer_gets_the_mayday_of_a_safe_radio_that_has_lost_its_answer_and_then_dies() {
    let (mut cluster, id) = left("d1", true);
    cluster.partition([&["ic", "ic2", "d1", STRIKE, CREW, "d2", "d2-s1"], &[AWAY, DEVICE]]);
    [AWAY, DEVICE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.call(DEVICE, place(AWAY)).unwrap();
    cluster.at(DEVICE).emit(critical("mayday", "burned"));
    cluster.run_for(30 * SECOND);
    cluster.kill(DEVICE);
    cluster.heal();
    expect_on(&mut cluster, "d1", &id, &[(DEVICE, Mayday)]);
}

#[test]
fn a_former_crews_account_and_its_removal_both_outlast_a_change_of_radio() {
    for remove in [false, true] {
        let (mut cluster, id) = ordered("2x1x1x1", evacuation("ic"));
        cluster.call("d2-s1-c1-u1", answer(&id, Answer::Safe)).unwrap();
        cluster.call(if remove { "ic" } else { CREW }, asking(&id, by_voice(&[DEVICE]))).unwrap();
        cluster.run_for(10 * SECOND);
        let removal = echelon_api::NewAccount { remove, ..by_voice(&[DEVICE]) };
        remove.then(|| cluster.call(CREW, asking(&id, removal)).unwrap());
        cluster.walk(DEVICE, AWAY);
        cluster.call(DEVICE, place(AWAY)).unwrap();
        cluster.run_for(MINUTE);
        enrol(&mut cluster, replacement(DEVICE));
        cluster.run_for(20 * SECOND);
        expect_not_safe(&mut cluster, &id, if remove { &[(DEVICE, LacksOrder)] } else { &[] });
    }
}
