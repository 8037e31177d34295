//! `via` names the mate, repeater or other unit's relay through which someone is reached, for just as long as that is so.

use std::collections::BTreeMap;

use echelon_api::{Answer, Reply, Request, RollCall, RollCallQuery, Stale};
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

const MATE: &str = "d1-s1-c1-u2";

/// `DRAW` in the environment draws other losses.
fn settled(scenario: &str) -> Cluster {
    let mut cluster = Cluster::ready_as(scenario, std::env::var("DRAW").map_or(1, |draw| draw.parse().unwrap()));
    cluster.run_for(20 * SECOND);
    cluster
}

fn roll_call(cluster: &mut Cluster, node: &str, id: &str) -> RollCall {
    let query = RollCallQuery { last_seen: Some(true), stale: Some(Stale::Ok), ..RollCallQuery::default() };
    match cluster.call(node, Request::RollCall { id: id.to_owned(), query }) {
        Ok(Reply::RollCall(call)) => call,
        other => panic!("expected a roll call, got {other:?}"),
    }
}

/// Waits until the roll call on each of `nodes` says so of the first crew's devices, and of no others, and so do their own statuses.
#[track_caller]
fn expect_vias(cluster: &mut Cluster, nodes: &[&str], id: &str, vias: [Option<&str>; 2]) {
    let mut wanted = BTreeMap::<String, Vec<String>>::new();
    for (device, via) in [DEVICE, MATE].into_iter().zip(vias) {
        via.into_iter().for_each(|via| wanted.entry(via.to_owned()).or_default().push(device.to_owned()));
        cluster.expect(&format!("{device} says {via:?}"), |cluster| cluster.at(device).status().via.as_deref() == via);
    }
    for node in nodes {
        cluster.expect(&format!("{node} says {wanted:?}"), |cluster| roll_call(cluster, node, id).via == wanted);
    }
}

fn evacuate_all(cluster: &mut Cluster) -> String {
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect("all have it", |cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
    id
}

#[test]
fn a_radio_that_hears_only_the_next_crew_is_via_that_crew_until_it_is_back() {
    let mut cluster = settled("shape = '1x2x2x2'");
    let id = evacuate_all(&mut cluster);
    cluster.at(DEVICE).call(answer(&id, Answer::Unable)).unwrap();
    cluster.cut_uplink(DEVICE, CutDirection::Both);
    expect_vias(&mut cluster, &["ic", "d1", STRIKE, CREW], &id, [Some("d1-s1-c2"), None]);
    let call = roll_call(&mut cluster, "ic", &id);
    assert_eq!((call.unable, call.last_seen.unwrap().via), (vec![DEVICE.to_owned()], vec![Some("d1-s1-c2".into())]));
    cluster.heal();
    expect_vias(&mut cluster, &["ic", "d1", STRIKE, CREW], &id, [None, None]);
    assert!(roll_call(&mut cluster, "ic", &id).last_seen.unwrap().via.is_empty());
}

#[test]
fn a_crew_on_a_detour_is_via_its_standby_for_those_above_it_and_not_for_itself() {
    let mut cluster = settled("shape = '1x2x1x2'");
    let id = evacuate_all(&mut cluster);
    cluster.cut_uplink(CREW, CutDirection::Both);
    expect_vias(&mut cluster, &["ic", "d1", STRIKE], &id, [Some("d1-s2"); 2]);
    assert_eq!(cluster.at(CREW).status().via.as_deref(), Some("d1-s2"));
    assert!(roll_call(&mut cluster, CREW, &id).via.is_empty());

    // One that is not reached at all is via no one.
    cluster.kill(MATE);
    cluster.expect("it is left out", |cluster| roll_call(cluster, "ic", &id).via["d1-s2"] == [DEVICE]);
    cluster.cut(CREW);
    cluster.expect("no one is via it", |cluster| roll_call(cluster, "ic", &id).via.is_empty());
    cluster.expect("nor by its own word", |cluster| cluster.at(DEVICE).status().via.is_none());
}

#[test]
fn a_division_that_has_turned_to_the_deputy_is_via_no_one() {
    let mut cluster = settled("shape = '1x1x1x2'\ndeputy = true");
    cluster.kill("ic");
    let id = cluster.at("ic2").evacuate("ic");
    cluster.expect("all have it", |cluster| roll_call(cluster, "ic2", &id).applied == 2);
    cluster.run_for(30 * SECOND);
    expect_vias(&mut cluster, &["ic2"], &id, [None, None]);
}

#[test]
fn on_a_net_radios_are_via_the_standby_while_their_head_is_dead() {
    let mut cluster = settled("shape = '1x1x2x2'\nnet = { tiers = ['crew'] }");
    let id = evacuate_all(&mut cluster);
    cluster.kill(CREW);
    expect_vias(&mut cluster, &["ic"], &id, [Some("d1-s1-c2"); 2]);
    cluster.start(CREW, echelon_sim::StartDisk::Kept);
    expect_vias(&mut cluster, &["ic"], &id, [None, None]);
}

#[test]
fn a_team_behind_a_ridge_is_via_the_repeater_whichever_of_its_relays_hears_that() {
    for bridged in [STRIKE, "d1-s1-c2"] {
        let mut cluster = settled("shape = '1x2x2x2'\nrepeaters = 1");
        cluster.cut(STRIKE);
        let id = cluster.at("d1").evacuate(CREW);
        let bridge = cluster.bridge(bridged, "r1");
        for node in ["ic", STRIKE] {
            cluster.expect("it holds the order", |cluster| cluster.at(node).standing().contains(&id));
        }
        cluster.expect("both have it", |cluster| roll_call(cluster, "d1", &id).applied == 2);
        expect_vias(&mut cluster, &["ic", "d1"], &id, [Some("r1"); 2]);
        // The team's relay may reach one crew through the other, but neither through the repeater.
        assert!(!roll_call(&mut cluster, STRIKE, &id).via.contains_key("r1"));
        cluster.mend(bridge);
        expect_vias(&mut cluster, &["ic", "d1"], &id, [None, None]);
    }
}

#[test]
fn a_way_that_a_search_has_found_is_named_without_the_wait_of_an_ordinary_detour() {
    let mut cluster = settled("shape = '1x2x2x2'\nlink = { loss = 0 }");
    let id = cluster.at("ic").evacuate(CREW);
    cluster.cut("d1");
    cluster.run_for(40 * SECOND);
    cluster.bridge("d1-s2", "ic");
    cluster.expect("d1 has a way", |cluster| cluster.at("d1").status().via.is_some());
    assert!(cluster.run_until(8 * SECOND, |cluster| roll_call(cluster, "ic", &id).via.contains_key("d1-s2")));
}

#[test]
fn a_stray_is_via_its_mate() {
    let mut cluster = settled("shape = '1x1x2x2'\nnet = { tiers = ['crew'], hidden = 0 }");
    let id = evacuate_all(&mut cluster);
    cluster.stray(DEVICE);
    expect_vias(&mut cluster, &["ic", CREW], &id, [Some(MATE), None]);
    cluster.heal();
    expect_vias(&mut cluster, &["ic", CREW], &id, [None, None]);
}
