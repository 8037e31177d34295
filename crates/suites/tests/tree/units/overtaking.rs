//! No name and no mayday is dropped, in whatever order a node hears of changes to the tree and to the roster.

use echelon_api::EntryType;
use echelon_crdt::Card;
use echelon_incident::{NodeId, Tier};
use echelon_node::wire::Item;
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::bring_in;
use echelon_suites::*;

fn released(cluster: &mut Cluster, node: &str, id: &str) -> Vec<String> {
    cluster.at(node).roll_call(id).released.into_iter().map(|it| it.device).collect()
}

/// `DEVICE` sends its card alone, and is left switched off.
fn join_unknown_crew(cluster: &mut Cluster) {
    let unknown = cluster.incident().tree.free_unit_id(NodeId::IC, Tier::Crew, 0).unwrap();
    let mut card = Card::at_home(unknown, Default::default());
    card.crew.version = 1;
    let mut radio = Captured::take(cluster, DEVICE);
    radio.link(cluster, CREW);
    radio.say(cluster, CREW, &[Item::Card { device: radio.id(), card, stay: None }]);
}

#[test]
fn a_mayday_stays_listed_while_its_callers_card_is_ahead_of_the_new_crew() {
    let mut cluster = Cluster::changing("1x1x1x1", false, &[], 1);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.run_for(10 * SECOND);
    join_unknown_crew(&mut cluster);
    cluster.run_for(MINUTE);
    for node in [CREW, STRIKE, "d1"] {
        let list = list(&mut cluster, node);
        assert!(list.maydays.iter().any(|it| it.id == id) && list.stale, "{node}");
    }
}

#[test]
fn a_crew_that_is_moved_in_and_out_before_it_is_heard_stays_on_the_roll_call() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[], 1);
    let (id, ridge) = (cluster.at("d2").evacuate("d2"), cluster.cut(CREW));
    cluster.kill(DEVICE);
    cluster.kill(STRIKE);
    let outage = cluster.cut("d2");
    for team in ["d2-s1", STRIKE] {
        cluster.call("ic", transfer(CREW, team)).unwrap();
    }
    cluster.run_for(SECOND);
    cluster.mend(outage);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at("d2").roll_call(&id).pending, [DEVICE]);
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("d2").roll_call(&id).pending, [DEVICE]);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
}

#[test]
fn an_order_that_its_issuer_had_lost_keeps_those_who_are_retired_or_revoked_afterwards() {
    for request in [retirement(CREW, true), revocation(DEVICE)] {
        let mut cluster = Cluster::changing("1x1x2x1", true, &[], 1);
        cluster.kill(DEVICE);
        let (backup, id) = (cluster.snapshot("ic2"), cluster.at("ic2").evacuate("ic"));
        cluster.run_for(10 * SECOND);
        cluster.restart("ic2", backup);
        cluster.run_for(MINUTE);
        cluster.call("ic", request).unwrap();
        cluster.run_for(20 * SECOND);
        assert_eq!(released(&mut cluster, "ic2", &id), [DEVICE]);
    }
}

#[test]
fn a_unit_whose_post_restarts_as_it_adds_it_makes_no_one_stale() {
    let mut cluster = Cluster::changing("1x1x1x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster.cut("ic");
    cluster.call("ic", addition("Engines", "d1")).unwrap();
    cluster.call("ic", addition("Engine 1", "Engines")).unwrap();
    enrol(&mut cluster, newcomer("Pump", "Engine 1"));
    cluster.restart("ic", StartDisk::Kept);
    cluster.heal();
    cluster.expect("it has the news", |cluster| parent_at(cluster, "d1", "Engine 1").is_some());
    assert_eq!(cluster.at("d1").status().unheard, [""; 0]);
}

#[test]
fn a_name_stays_if_the_retirement_of_its_new_radio_overtakes_the_enrolment() {
    let mut cluster = Cluster::changing("1x1x2x1", true, &[], 1);
    cluster.kill(DEVICE);
    let id = cluster.at("ic2").evacuate("ic");
    cluster.run_for(10 * SECOND);
    cluster.kill("ic2");
    enrol(&mut cluster, replacement(DEVICE));
    cluster.call("ic", retirement(CREW, true)).unwrap();
    cluster.start("ic2", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(released(&mut cluster, "ic2", &id), [DEVICE]);
}

#[test]
fn an_emptied_issuer_learns_that_an_added_unit_was_retired_in_another_division() {
    let mut cluster = Cluster::changing("2x1x1x1", false, &[("d1", "1x1")], 1);
    let nodes @ [team, _, device] = ["d1-s2", "d1-s2-c1", "d1-s2-c1-u1"];
    bring_in(&mut cluster, &nodes);
    let id = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(device, &id);
    for request in [transfer(team, "d2"), retirement(team, false)] {
        cluster.call("ic", request).unwrap();
        cluster.run_for(30 * SECOND);
    }
    cluster.switch_off(team);
    ["d1", STRIKE, CREW, DEVICE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    cluster.run_for(MINUTE);
    assert_eq!(released(&mut cluster, "d1", &id), [device]);
}

#[test]
fn a_radio_that_joins_a_crew_of_whose_move_it_has_not_heard_applies_nothing_out_of_order() {
    for seed in 1..=6 {
        let mut cluster = Cluster::changing("2x1x1x1", false, &[], seed);
        cluster.run_for(20 * SECOND);
        cluster.cut(STRIKE);
        cluster.call("ic", transfer("d2-s1-c1", STRIKE)).unwrap();
        let ids = [STRIKE, "ic"].map(|target| cluster.at("ic").evacuate(target));
        cluster.run_for(20 * SECOND);
        cluster.at(DEVICE).call(place("d2-s1-c1")).unwrap();
        cluster.walk(DEVICE, "d2-s1-c1");
        ids.iter().for_each(|id| cluster.expect_delivery(DEVICE, id));
        let first = &cluster.at(DEVICE).inbox()[0];
        assert!(first.id == ids[0] || first.entry_type == EntryType::Repeat, "{seed}");
    }
}

#[test]
fn a_cancellation_awaits_one_who_was_named_for_a_crew_that_it_had_left() {
    let mut cluster = Cluster::changing("2x1x2x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster.at(DEVICE).call(place("d1-s1-c2")).unwrap();
    cluster.run_for(MINUTE);
    cluster.cut(STRIKE);
    let id = cluster.at("d2-s1").issue(notice("d2-s1"));
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.run_for(MINUTE);
    cluster.at("d2-s1").call(cancel(&id)).unwrap();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.at("d2-s1").roll_call(&id).pending, [DEVICE]);
}

/// Bug 1204. The team's move concerns `d2`, so it is sent there ahead of the crew's.
#[test]
fn a_crew_that_had_left_a_team_is_in_no_roll_call_of_the_teams_next_division() {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
    let (id, outage) = (cluster.at("d2").evacuate("d2"), cluster.cut("d2"));
    cluster.call("ic", transfer(CREW, "d1-s2")).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.run_for(SECOND);
    cluster.mend(outage);
    for _ in 0..600 {
        cluster.run_for(SECOND / 10);
        let roll = cluster.at("d2").roll_call(&id);
        assert!(![roll.pending, roll.left, roll.maybe_left].concat().contains(&DEVICE.to_owned()));
    }
    assert_eq!(cluster.at("d2").roll_call(&id).applied, 5);
}

#[test]
fn nor_is_a_crew_that_had_joined_the_team_and_left_it_again() {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[], 1);
    cluster.call("ic", transfer("d1-s2-c1", STRIKE)).unwrap();
    cluster.run_for(MINUTE);
    let (id, outage) = (cluster.at("d2").evacuate("d2"), cluster.cut("d2"));
    cluster.call("ic", transfer("d1-s2-c1", "d1-s2")).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.run_for(SECOND);
    cluster.mend(outage);
    for _ in 0..600 {
        cluster.run_for(SECOND / 10);
        let roll = cluster.at("d2").roll_call(&id);
        assert!(![roll.pending, roll.left, roll.maybe_left].concat().contains(&"d1-s2-c1-u1".to_owned()));
    }
    assert_eq!(cluster.at("d2").roll_call(&id).applied, 6);
}

/// Bug 1742.
#[test]
fn a_radio_lists_its_maydays_while_its_own_card_is_ahead_of_the_new_crew() {
    let mut cluster = Cluster::changing("1x1x1x2", false, &[], 1);
    let id = cluster.at(MATE).emit(critical("mayday", "trapped"));
    cluster.run_for(20 * SECOND);
    join_unknown_crew(&mut cluster);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect("it takes the card", |cluster| cluster.at(DEVICE).status().parent.as_deref() != Some(CREW));
    let list = list(&mut cluster, DEVICE);
    assert!(list.maydays.iter().any(|it| it.id == id) && list.stale, "{list:?}");
}

/// Bug 1747. The disk is busy, so the order and the change both wait for the next batch.
#[test]
fn an_order_keeps_those_who_are_retired_or_revoked_before_it_is_saved() {
    for request in [retirement(CREW, true), revocation(DEVICE)] {
        let mut cluster = Cluster::changing("1x1x2x1", false, &[], 1);
        cluster.kill(DEVICE);
        cluster.set_disk_stalled("ic", true);
        for request in [issue(notice("d1-s1-c2")), issue(evacuation("ic")), request] {
            cluster.begin_call("ic", request);
            cluster.run_for(SECOND / 10);
        }
        cluster.set_disk_stalled("ic", false);
        cluster.run_for(20 * SECOND);
        let ids = cluster.at("ic").standing();
        assert_eq!(Vec::from_iter(ids.iter().flat_map(|id| released(&mut cluster, "ic", id))), [DEVICE]);
    }
}
