//! A retirement takes only those whom it lists, and only once they know of it.

use echelon_api::{EventClass, MaydaysQuery, NewEvent, Reply, Request};
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::{alarm, names_in};
use echelon_suites::*;

const NEIGHBOUR: &str = "d1-s1-c2-u1";

fn released(cluster: &mut Cluster, node: &str, id: &str) -> Vec<(String, bool)> {
    cluster.at(node).roll_call(id).released.into_iter().map(|row| (row.device, row.had_order)).collect()
}

#[test]
fn a_retired_crew_leaves_the_roster_and_its_mayday_and_receipts_stay() {
    let mut cluster = Cluster::changing("1x1x2x1", false, &[], 1);
    let earlier = cluster.at("ic").evacuate("ic");
    cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".into()), ..event(EventClass::Critical, None) });
    cluster.run_for(20 * SECOND);
    let Ok(Reply::UnitRetired(taken)) = cluster.call("ic", retirement(CREW, false)) else { panic!() };
    assert_eq!([taken.units, taken.devices], [[CREW], [DEVICE]]);
    cluster.run_for(20 * SECOND);
    let later = cluster.at("ic").evacuate("ic");
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&later), []);
    cluster.switch_off(CREW);
    for (node, disk) in [("ic", StartDisk::Kept), ("ic", StartDisk::Empty), (STRIKE, StartDisk::Empty)] {
        cluster.restart(node, disk);
        cluster.run_for(MINUTE);
        assert_eq!(
            (names_in(&mut cluster, node, STRIKE), parent_at(&mut cluster, node, CREW)),
            (vec![NEIGHBOUR.into()], None)
        );
        let Ok(Reply::Maydays(list)) = cluster.call(node, Request::Maydays(MaydaysQuery::default())) else { panic!() };
        assert_eq!((list.maydays.len(), list.stale, list.partial), (1, false, None));
        assert_eq!(released(&mut cluster, "ic", &earlier), [(DEVICE.into(), true)]);
        assert_eq!(cluster.at("ic").roll_call(&later).targets, 1);
    }
}

#[test]
fn a_radio_that_is_retired_behind_a_ridge_is_awaited_and_gets_the_evacuation() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let ridge = cluster.cut(CREW);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.run_for(20 * SECOND);
    let orders = ["ic", STRIKE].map(|unit| (unit, cluster.at(unit).evacuate(unit)));
    let critical = cluster.at(DEVICE).emit_critical("trapped");
    cluster.run_for(20 * SECOND);
    for (unit, id) in &orders {
        assert_eq!(
            (cluster.at(unit).roll_call(id).pending, released(&mut cluster, unit, id)),
            (vec![DEVICE.into()], vec![])
        );
    }
    assert_eq!(alarm(&mut cluster, "ic", "may_not_know_retired"), [DEVICE]);
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    for (unit, id) in &orders {
        assert_eq!(
            (cluster.at(unit).roll_call(id).pending, released(&mut cluster, unit, id)),
            (vec![], vec![(DEVICE.into(), true)])
        );
    }
    assert!(cluster.at("ic").has_critical(&critical) && cluster.at("ic").status().doubts.is_empty());
}

#[test]
fn saying_that_a_crew_has_gone_ends_the_wait_at_once() {
    let mut cluster = Cluster::changing("1x1x2x1", false, &[], 1);
    cluster.switch_off(CREW);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
    cluster.call("ic", retirement(CREW, true)).unwrap();
    assert_eq!(
        (cluster.at("ic").roll_call(&id).pending, released(&mut cluster, "ic", &id)),
        (vec![], vec![(DEVICE.into(), false)])
    );
}

#[test]
fn a_device_that_had_moved_in_unknown_to_the_post_stays_and_needs_a_crew() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let ridge = cluster.cut(STRIKE);
    cluster.at(NEIGHBOUR).call(place(CREW)).unwrap();
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    cluster.kill(CREW);
    assert_eq!(names_in(&mut cluster, "ic", "ic"), [NEIGHBOUR]);
    assert_eq!(["ic", NEIGHBOUR].map(|node| alarm(&mut cluster, node, "needs_crew")), [[NEIGHBOUR]; 2]);
    cluster.expect_service(NEIGHBOUR);
    cluster.at("ic").issue(reassignment(NEIGHBOUR, "d1-s1-c2"));
    cluster.expect("the alarm ends", |cluster| cluster.at("ic").status().doubts.is_empty());
}

#[test]
fn a_device_that_had_moved_out_unknown_to_the_post_is_still_evacuated_and_is_an_alarm() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let ridge = cluster.cut(STRIKE);
    cluster.at(DEVICE).call(place("d1-s1-c2")).unwrap();
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    assert_eq!(["ic", DEVICE].map(|node| alarm(&mut cluster, node, "retired_in_serving_crew")), [[DEVICE]; 2]);
    assert_eq!(alarm(&mut cluster, MATE, "retired"), [MATE]);
    let id = cluster.at("ic").evacuate("ic");
    assert!(cluster.at("ic").roll_call(&id).pending.contains(&DEVICE.into()));
    cluster.expect_delivery(DEVICE, &id);
    revoke(&mut cluster, DEVICE);
    assert_eq!(cluster.at("ic").status().doubts, []);
}

#[test]
fn the_names_of_those_who_have_gone_home_can_be_given_again() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    for request in [retirement(CREW, true), addition(CREW, STRIKE), enrolment(newcomer(DEVICE, CREW))] {
        cluster.call("ic", request).unwrap();
    }
    cluster.run_for(30 * SECOND);
    for node in ["ic", NEIGHBOUR] {
        assert_eq!(names_in(&mut cluster, node, CREW), [DEVICE]);
        assert_eq!(cluster.at(node).roster(STRIKE).members.len(), 2);
    }
}

/// Bug 2625.
#[test]
fn a_radio_that_is_left_in_a_retired_unit_has_its_true_summary() {
    for (unit, host) in [(CREW, "d1-s1-c2"), (STRIKE, "d1-s2-c1")] {
        let mut cluster = Cluster::ready("1x2x2x1", 1);
        let newcomer = "d1-s2-c2-u1";
        cluster.cut_uplink("d1", echelon_scenario::CutDirection::Both);
        cluster.at(newcomer).call(place(CREW)).unwrap();
        cluster.walk(newcomer, CREW);
        cluster.run_for(MINUTE);
        cluster.call("ic", retirement(unit, false)).unwrap();
        cluster.heal();
        cluster.run_for(MINUTE);
        cluster.walk(newcomer, host);
        cluster.switch_off(unit);
        cluster.run_for(MINUTE);
        cluster.at(newcomer).call(Request::SetCapabilities([("medic".to_owned(), 7)].into())).unwrap();
        cluster.run_for(MINUTE);
        for unit in [CREW, STRIKE] {
            let [ours, true_one] = [newcomer, "d1"].map(|node| cluster.at(node).summary(unit));
            assert_eq!((ours.capabilities, ours.roster_digest), (true_one.capabilities, true_one.roster_digest));
        }
    }
}
