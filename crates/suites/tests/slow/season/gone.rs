//! Catching up does not wait for the records of units that have gone home, and every answer is the same without them.

use echelon_api::{Request, Roster, body_of};
use echelon_incident::NodeId;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

/// Each team has two crews of ten radios.
fn come_and_go(cluster: &mut Cluster, post: &str, teams: std::ops::Range<u32>) {
    for team in teams.map(|number| format!("Team {number}")) {
        cluster.call(post, addition(&team, "d1")).unwrap();
        for crew in ["a", "b"].map(|letter| format!("{team}{letter}")) {
            cluster.call(post, addition(&crew, &team)).unwrap();
            for seat in 0..10 {
                cluster.call(post, enrolment(newcomer(&format!("{crew}-{seat}"), &crew))).unwrap();
            }
        }
        cluster.call(post, retirement(&team, true)).unwrap();
    }
}

fn after_a_season(teams: u32) -> Cluster {
    let mut cluster = Cluster::changing("2x2x1x1", true, &[], 1);
    cluster.run_for(20 * SECOND);
    come_and_go(&mut cluster, "ic", 0..teams);
    cluster.run_for(25 * MINUTE);
    cluster
}

fn held(cluster: &mut Cluster, node: &str) -> [u64; 2] {
    ["held_tree_changes", "held_amendments"].map(|name| cluster.at(node).counter(name))
}

fn current_roster(cluster: &mut Cluster, node: &str) -> Option<Roster> {
    let reply = cluster.call(node, Request::Roster(Default::default())).ok();
    reply.map(body_of!(Roster)).filter(|roster| !roster.stale)
}

/// Without the lists, these 2,400 records take over two minutes to cross a link.
#[test]
#[ignore = "slow"]
fn an_emptied_node_is_soon_current_and_stays_so_while_its_history_comes() {
    let mut cluster = after_a_season(100);
    for node in ["ic", "ic2", "d1", STRIKE, CREW, DEVICE] {
        let (roster, [changes, _]) = (current_roster(&mut cluster, node).unwrap().members, held(&mut cluster, node));
        cluster.restart(node, StartDisk::Empty);
        let is_current = |cluster: &mut Cluster| current_roster(cluster, node).is_some_and(|it| it.members == roster);
        let started = cluster.now();
        cluster.expect(&format!("bug 2100: {node} is current"), is_current);
        println!("{node} was current after {} ms", (cluster.now() - started) / 1_000);
        let order = cluster.at("ic").evacuate("ic");
        cluster.run_for(15 * SECOND);
        for second in 0..600 {
            cluster.run_for(SECOND);
            assert!(is_current(&mut cluster), "{node}, {second} s later");
            let roll = cluster.at("ic").roll_call(&order);
            assert_eq!((roll.targets, roll.applied, roll.partial), (4, 4, None), "{node}, {second} s later");
        }
        assert!(node == DEVICE || held(&mut cluster, node)[0] == changes, "{node} has its history back");
        cluster.call("ic", cancel(&order)).unwrap();
    }
}

#[test]
fn a_device_and_another_division_hold_little_of_that_history() {
    let mut cluster = after_a_season(60);
    let [post, device, far] = ["ic", DEVICE, "d2"].map(|node| held(&mut cluster, node)[0]);
    assert_eq!((post, device, far), (250, 10, 0));
}

#[test]
fn a_radio_that_turns_up_in_a_listed_crew_is_awaited_by_an_emptied_post() {
    let mut cluster = Cluster::changing("2x2x1x1", false, &[], 1);
    cluster.call("ic", addition("Late team", "d1")).unwrap();
    cluster.call("ic", addition("Late crew", "Late team")).unwrap();
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.call(DEVICE, place("Late crew")).unwrap();
    cluster.call("ic", retirement("Late team", true)).unwrap();
    come_and_go(&mut cluster, "ic", 0..60);
    cluster.run_for(25 * MINUTE);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    cluster.kill(DEVICE);
    let pending = |cluster: &mut Cluster| {
        let order = cluster.at("ic").evacuate("d1");
        cluster.run_for(5 * SECOND);
        cluster.at("ic").roll_call(&order).pending
    };
    assert_eq!(pending(&mut cluster), [DEVICE]);
    cluster.restart("ic", StartDisk::Empty);
    cluster.expect("it is current", |cluster| current_roster(cluster, "ic").is_some());
    assert!(held(&mut cluster, "ic")[0] < 200, "its history has yet to come");
    assert_eq!(pending(&mut cluster), [DEVICE]);
}

#[test]
fn a_revocation_undoes_the_lists_with_the_retirements() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster.call("ic2", addition("Engine", STRIKE)).unwrap();
    for seat in 0..127 {
        cluster.call("ic2", enrolment(newcomer(&format!("Seat {seat}"), "Engine"))).unwrap();
    }
    cluster.run_for(2 * MINUTE);
    cluster.call("ic", retirement("Engine", true)).unwrap();
    cluster.run_for(25 * MINUTE);
    assert_eq!([held(&mut cluster, "d1")[0], held(&mut cluster, DEVICE)[0]], [3, 1]);
    cluster.kill("ic");
    for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
        cluster.call("ic2", warrant(&part)).unwrap();
    }
    cluster.run_for(3 * MINUTE);
    for node in ["ic2", "d1", CREW, DEVICE] {
        assert_eq!(cluster.at(node).roster("d1").members.len(), 128, "{node}");
    }
}

/// The other division has had the additions, and the deputy gets the list ahead of the retirements.
#[test]
fn units_that_a_cut_off_post_has_retired_stay_retired_everywhere() {
    let mut cluster = Cluster::changing("2x1x1x1", true, &[], 1);
    cluster.run_for(20 * SECOND);
    let crews = Vec::from_iter((0..130).map(|number| format!("Crew {number}")));
    crews.iter().for_each(|crew| _ = cluster.call("ic", addition(crew, STRIKE)).unwrap());
    cluster.run_for(5 * MINUTE);
    cluster.partition([&["ic"], &["ic2", "d1", "d2"]]);
    crews.iter().for_each(|crew| _ = cluster.call("ic", retirement(crew, true)).unwrap());
    cluster.run_for(MINUTE);
    cluster.heal();
    for minute in 1..=40 {
        cluster.run_for(MINUTE);
        for node in ["ic2", "d1", DEVICE, "d2", "d2-s1-c1", "d2-s1-c1-u1"] {
            let units = units_at(&mut cluster, node).units;
            assert_eq!(units.iter().filter(|unit| crews.contains(&unit.name)).count(), 0, "{node}, minute {minute}");
        }
    }
    assert_eq!(held(&mut cluster, "d2-s1-c1-u1")[0], 0);
}
