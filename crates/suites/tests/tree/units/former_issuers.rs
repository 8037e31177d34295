//! A cancellation follows a radio, whatever has become of the unit that gave the order.

use echelon_api::{EntryType, Request};
use echelon_incident::{NodeId, TreeChange};
use echelon_node::wire::Item;
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::bring_in;
use echelon_suites::*;

const NODES: [&str; 3] = ["d1-s2", "d1-s2-c1", "d1-s2-c1-u1"];
const NEW_CREW: &str = "d2-s1-c1";

/// Bug 2024.
fn assert_cancellations_follow(change: Request, emptied: &[&str]) {
    let mut cluster = Cluster::changing("3x1x1x1", false, &[("d1", "1x1")], 1);
    let [team, crew, device] = NODES;
    bring_in(&mut cluster, &NODES);
    cluster.run_for(30 * SECOND);
    let orders = [(crew, crew), (crew, device), (team, crew), ("d1", team), ("ic", crew)];
    let orders = orders.map(|(issuer, target)| cluster.at(issuer).evacuate(target));
    orders.iter().for_each(|id| cluster.expect_delivery(device, id));
    cluster.at(device).call(place(NEW_CREW)).unwrap();
    cluster.walk(device, NEW_CREW);
    cluster.run_for(MINUTE);
    cluster.call("ic", change).unwrap();
    cluster.run_for(MINUTE);
    emptied.iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    for (id, pause) in orders.iter().zip([0, 0, 0, 25 * MINUTE, 0]) {
        cluster.run_for(pause);
        cluster.call("ic", cancel(id)).unwrap();
        cluster.expect(id, |cluster| cluster.at(device).entries_for(id).contains(&EntryType::Cancelled));
    }
}

#[test]
#[ignore = "slow"]
fn it_follows_the_leaver_of_a_retired_unit_through_emptied_relays() {
    for emptied in [&[][..], &[NEW_CREW], &[NEW_CREW, "d2-s1", "d2"]] {
        for unit in &NODES[..2] {
            println!("{unit} is retired, and {emptied:?} are emptied");
            assert_cancellations_follow(retirement(unit, false), emptied);
        }
    }
}

/// The rest of bug 1390. A radio misses each run of the changes in turn.
#[test]
#[ignore = "slow"]
fn nodes_at_rest_agree_on_the_history_of_a_team_that_has_gone_home() {
    for (device, first, end) in [DEVICE, "d2-s1-c1-u1", "d3-s1-c1-u1"]
        .into_iter()
        .flat_map(|device| [(0, 1), (0, 3), (1, 3), (2, 3)].map(|(first, end)| (device, first, end)))
    {
        let mut cluster = Cluster::changing("3x1x1x1", false, &[("d1", "1x1")], 1);
        bring_in(&mut cluster, &NODES);
        for (step, change) in
            [addition("Oak", NODES[0]), transfer(NODES[0], "d2"), retirement(NODES[0], true)].into_iter().enumerate()
        {
            cluster.run_for(30 * SECOND);
            let outage = (first..end).contains(&step).then(|| cluster.cut(device));
            if outage.is_none() {
                cluster.heal();
            }
            cluster.call("ic", change).unwrap();
        }
        cluster.switch_off(NODES[0]);
        cluster.run_for(12 * MINUTE);
        cluster.heal();
        let repairs = [(); 2].map(|()| {
            cluster.run_for(25 * MINUTE);
            Vec::from_iter(cluster.names().iter().map(|node| cluster.at(node).counter("resync_records")))
        });
        assert_eq!(repairs[0], repairs[1], "{device} missed {first}..{end}");
        assert_eq!(units_at(&mut cluster, device).units, units_at(&mut cluster, "ic").units);
    }
}

/// Whether a division answers a move that it holds already with another, when a neighbour in its ring sends it.
fn answers_a_move_with_a_move(division: &str, neighbour: &str) -> bool {
    let mut cluster = Cluster::changing("3x2x2x1", false, &[], 1);
    let (mut tree, post) = (cluster.incident().tree.clone(), cluster.authority().credentials(NodeId::IC));
    let moves = [("d3-s1-c1", "d3-s2"), ("d3-s2", "d1")].map(|(unit, parent)| {
        let act = tree.act_to_move(cluster.id(unit), cluster.id(parent));
        let change = std::sync::Arc::new(TreeChange::sign(&tree, cluster.id(unit), act, &post, &[]));
        tree = tree.with_changes([change.clone()]);
        Item::TreeChange { change, age: Some(Default::default()) }
    });
    let mut sender = Captured::take(&mut cluster, neighbour);
    sender.link(&mut cluster, division);
    for item in moves.chunks(1).cycle().take(20) {
        sender.say(&mut cluster, division, item);
    }
    assert_eq!(parent_at(&mut cluster, division, "d3-s2").as_deref(), Some("d1"));
    sender.heard.iter().any(|(from, item)| *from == cluster.id(division) && matches!(item, Item::TreeChange { .. }))
}

/// Bug 2343.
#[test]
fn the_ends_of_a_spare_link_do_not_both_answer_a_change_with_another() {
    assert!(!(answers_a_move_with_a_move("d1", "d2") && answers_a_move_with_a_move("d2", "d1")));
}

/// It holds the notice from its time in that crew's old team, and has yet to hear of the move.
#[test]
fn a_newcomer_to_a_moved_crew_takes_no_notice_of_its_old_chain() {
    let (mut cluster, newcomer) = (Cluster::changing("2x1x2x1", false, &[], 1), "d1-s1-c2-u1");
    let id = cluster.at("d1").issue(notice(CREW));
    cluster.run_for(30 * SECOND);
    cluster.cut(newcomer);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(MINUTE);
    cluster.at(newcomer).call(place(CREW)).unwrap();
    cluster.walk(newcomer, CREW);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(newcomer).entries_for(&id), [], "bug 2099");
}
