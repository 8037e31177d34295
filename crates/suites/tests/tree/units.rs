//! Units are added, moved and retired while the incident runs.

mod conflicts;
mod departures;
mod former_issuers;
mod hosted;
mod last_holder;
mod lost_radios;
mod moves;
mod namesakes;
mod open;
mod overtaking;
mod prerequisites;
mod rates;
mod retirements;
mod settling;

use echelon_api::{ErrorCode, Reply, Request, UnitChange};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

/// A device that no change in the first division concerns.
const FAR: &str = "d2-s1-c1-u1";

fn names_in(cluster: &mut Cluster, node: &str, unit: &str) -> Vec<String> {
    cluster.at(node).roster(unit).members.into_iter().map(|member| member.device).collect()
}

/// The names of a doubt in a node's status.
fn alarm(cluster: &mut Cluster, node: &str, code: &str) -> Vec<String> {
    cluster
        .at(node)
        .status()
        .doubts
        .into_iter()
        .filter(|doubt| doubt.code == code)
        .flat_map(|doubt| doubt.names)
        .collect()
}

#[test]
fn an_added_division_is_served_and_outlives_any_lost_disk() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[("ic", "1x1x1")], 1);
    let backup = cluster.snapshot("ic");
    let standing = cluster.at("ic").evacuate("ic");
    let nodes @ [.., device] = ["d3", "d3-s1", "d3-s1-c1", "d3-s1-c1-u1"];
    bring_in(&mut cluster, &nodes);
    cluster.expect_delivery(device, &standing);
    let own = cluster.at("d3-s1").evacuate("d3-s1");
    cluster.expect_delivery(device, &own);
    let losses = ["ic", "d3", "d3-s1-c1", FAR].map(|node| (node, StartDisk::Empty));
    for (node, disk) in [("ic", backup)].into_iter().chain(losses) {
        cluster.restart(node, disk);
        cluster.run_for(MINUTE);
        let units = units_at(&mut cluster, node);
        assert_eq!((units.units.len(), units.stale), (10, false), "{node}");
        assert_eq!(cluster.at("ic").summary("ic").devices, 3);
        assert_eq!(cluster.at("ic").roll_call(&own).applied_names.unwrap(), [device]);
        cluster.expect_service(device);
    }
}

#[test]
fn a_device_that_loses_its_disk_in_an_added_crew_is_told_how_to_dial_it() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[("d1", "1x1")], 1);
    bring_in(&mut cluster, &["d1-s2", "d1-s2-c1", "d1-s2-c1-u1"]);
    cluster.run_for(20 * SECOND);
    cluster.at(FAR).call(place("d1-s2-c1")).unwrap();
    cluster.walk(FAR, "d1-s2-c1");
    cluster.run_for(MINUTE);
    cluster.restart(FAR, StartDisk::Empty);
    cluster.expect_service(FAR);
}

#[test]
fn a_device_is_not_sent_to_an_added_crew_before_it_can_dial_that() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[("d1", "1x1")], 1);
    cluster.kill(FAR);
    for number in 0..200 {
        cluster.call("ic", addition(&format!("Team {number}"), "d1")).unwrap();
    }
    bring_in(&mut cluster, &["d1-s2", "d1-s2-c1", "d1-s2-c1-u1"]);
    cluster.run_for(2 * MINUTE);
    let id = cluster.at("ic").issue(reassignment(FAR, "d1-s2-c1"));
    cluster.start(FAR, StartDisk::Kept);
    cluster.expect_delivery(FAR, &id);
    cluster.walk(FAR, "d1-s2-c1");
    cluster.expect_service(FAR);
}

#[test]
fn units_whose_relays_have_yet_to_start_keep_no_one_stale_and_block_no_enrolment() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    cluster.run_for(20 * SECOND);
    let units =
        [("North", "ic"), ("Engines", "d1"), ("Hotshots", "Engines")].map(|(unit, parent)| addition(unit, parent));
    let radios = (1..=22).map(|number| enrolment(newcomer(&format!("Hotshot {number}"), "Hotshots")));
    for request in units.into_iter().chain(radios) {
        cluster.call("ic", request).unwrap();
        cluster.run_for(SECOND / 2);
        for node in ["ic", "d1", DEVICE, FAR] {
            assert_eq!(cluster.at(node).status().unheard, [""; 0], "{node}");
        }
    }
    cluster.expect("a neighbour has their names", |cluster| names_in(cluster, DEVICE, "Hotshots").len() == 22);
    cluster.restart("ic", StartDisk::Kept);
    cluster.expect("ic does not wait for the empty division", |cluster| !units_at(cluster, "ic").stale);
}

#[test]
fn tomorrows_units_do_not_hold_up_an_all_clear() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for (unit, parent) in [("Engines", "d1"), ("Hotshots", STRIKE)] {
        cluster.call("ic", addition(unit, parent)).unwrap();
    }
    let [everyone, division] = ["ic", "d1"].map(|target| cluster.at("ic").evacuate(target));
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&everyone).partial, None);
    // Its relay may be running out of reach, with a newcomer from another division.
    assert_eq!(cluster.at("ic").roll_call(&division).partial.unwrap().out_of_reach, ["Hotshots"]);
}

#[test]
fn a_change_that_is_made_again_is_answered_and_is_in_no_conflict() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    for request in [transfer(STRIKE, "d2"), retirement(CREW, true)] {
        let first = cluster.call("ic", request.clone());
        assert!(first.is_ok() && cluster.call("ic", request).is_ok());
    }
    assert_eq!(cluster.at("ic").counter("held_tree_changes"), 3, "the second move supersedes the first");
    assert_eq!(alarm(&mut cluster, "ic", "change_lost"), [""; 0]);
}

#[test]
fn a_retirement_spares_a_radio_whose_receipt_of_a_reassignment_has_overtaken_its_move() {
    let mut overtaken = 0;
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x2x2", seed);
        let id = cluster.at("ic").issue(reassignment(DEVICE, "d1-s1-c2"));
        assert!(cluster.run_until(MINUTE, |cluster| cluster.at("ic").roll_call(&id).pending.is_empty()));
        overtaken += u32::from(names_in(&mut cluster, "ic", CREW).len() == 2);
        let Ok(Reply::UnitRetired(taken)) = cluster.call("ic", retirement(CREW, false)) else { panic!() };
        assert_eq!(taken.devices, [MATE], "seed {seed}");
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.at("ic").status().doubts, []);
        cluster.expect_service(DEVICE);
    }
    assert!(overtaken > 0);
}

#[test]
fn a_change_that_can_not_be_made_is_refused_with_its_cause() {
    let mut cluster = Cluster::ready("2x1x2x1", 1);
    cluster.call("ic", retirement("d2-s1", true)).unwrap();
    let before = units_at(&mut cluster, "ic").units;
    let half_bad = UnitChange { parent: Some("d2".into()), address: Some("10.0.0.1".into()), ..UnitChange::default() };
    let cases = [
        (addition("D1-S1", "d2"), ErrorCode::Conflict, "name of a strike team already"),
        (addition(DEVICE, "d2"), ErrorCode::Conflict, "name of a device already"),
        (addition(" ", "d2"), ErrorCode::BadRequest, "name is empty"),
        (addition("New", "d9"), ErrorCode::NotFound, "d9"),
        (addition("New", CREW), ErrorCode::BadRequest, "only devices are below a crew"),
        (addition("New", "d2-s1"), ErrorCode::NotFound, "has been retired"),
        (transfer(CREW, "d2"), ErrorCode::BadRequest, "must be under a strike team"),
        (transfer(DEVICE, CREW), ErrorCode::BadRequest, "is a device"),
        (transfer("ic", "d1"), ErrorCode::BadRequest, "is a command post"),
        (transfer("d2-s1", "d1"), ErrorCode::NotFound, "has been retired"),
        (Request::ChangeUnit { name: STRIKE.into(), change: half_bad, key: None }, ErrorCode::BadRequest, "and port"),
        (retirement("ic", false), ErrorCode::BadRequest, "can't be retired"),
        (enrolment(newcomer("New", "d2-s1-c1")), ErrorCode::NotFound, "has been retired"),
    ];
    for (request, code, cause) in cases {
        let error = cluster.call("ic", request).unwrap_err();
        assert!(error.code == code && error.message.contains(cause), "{error:?}");
    }
    assert_eq!(cluster.at("d1").refusal(addition("New", "d1")), ErrorCode::WrongTier);
    assert_eq!(units_at(&mut cluster, "ic").units, before);
}

#[test]
fn a_repeated_addition_gives_the_same_key_even_after_a_lost_disk() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let Request::AddUnit { unit, .. } = addition("Engines", "d1") else { unreachable!() };
    let request = Request::AddUnit { unit, key: Some("k".into()) };
    let key = key_from(&mut cluster, "ic", request.clone());
    assert!(cluster.disk("ic").iter().all(|(_, row)| !String::from_utf8_lossy(row).contains(&key)));
    for disk in [StartDisk::Kept, StartDisk::Empty] {
        cluster.run_for(10 * SECOND);
        cluster.restart("ic", disk);
        cluster.run_until_ready();
        assert_eq!(key_from(&mut cluster, "ic", request.clone()), key);
    }
}

#[test]
fn an_order_does_not_wait_for_the_changes_of_other_divisions() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    cluster.kill(FAR);
    for number in 0..400 {
        cluster.call("ic", addition(&format!("Crew {number}"), STRIKE)).unwrap();
    }
    cluster.run_for(2 * MINUTE);
    let id = cluster.at("d2").evacuate("d2");
    cluster.start(FAR, StartDisk::Empty);
    cluster.expect_delivery(FAR, &id);
    cluster.expect("it is ready", |cluster| cluster.at(FAR).is_ready());
    let early = units_at(&mut cluster, FAR);
    assert!(early.stale && early.units.len() < 200, "{}", early.units.len());
    assert!(cluster.run_until(2 * MINUTE, |cluster| !units_at(cluster, FAR).stale));
    assert_eq!(units_at(&mut cluster, FAR).units.len(), 407);
}

#[test]
fn a_new_node_gets_the_present_tree_and_not_its_history() {
    let mut cluster = Cluster::ready("2x2x1x1", 1);
    cluster.call("ic", addition("Visitors", STRIKE)).unwrap();
    cluster.run_for(2 * MINUTE);
    let backup = cluster.snapshot(FAR);
    for parent in ["d1-s2", STRIKE].repeat(10) {
        cluster.call("ic", transfer(CREW, parent)).unwrap();
    }
    cluster.call("ic", retirement("Visitors", true)).unwrap();
    // One that knew of the visitors must be told that they have gone.
    for (disk, held) in [(StartDisk::Empty, 1), (backup, 3)] {
        cluster.run_for(MINUTE);
        cluster.restart(FAR, disk);
        cluster.run_for(MINUTE);
        assert_eq!(units_at(&mut cluster, FAR).units, units_at(&mut cluster, "ic").units);
        assert_eq!(cluster.at(FAR).counter("held_tree_changes"), held);
        cluster.run_for(11 * MINUTE);
        assert_eq!([FAR, "d2-s1", "d2"].map(|node| cluster.at(node).counter("held_tree_changes")), [1, 1, 1]);
    }
}

#[test]
fn a_post_on_an_old_disk_never_takes_a_cut_off_division_for_empty() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[("ic", "1x1x1")], 1);
    let backup = cluster.snapshot("ic");
    bring_in(&mut cluster, &["d3", "d3-s1", "d3-s1-c1", "d3-s1-c1-u1"]);
    cluster.run_for(MINUTE);
    cluster.cut("d3");
    cluster.restart("ic", backup);
    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(3 * MINUTE);
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!(roll.partial.map(|partial| partial.out_of_reach).unwrap_or(roll.unheard), ["d3"]);
}
