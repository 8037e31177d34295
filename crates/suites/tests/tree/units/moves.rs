//! A move on paper takes no one off the ground.

use echelon_api::{EntryType, NewCommand};
use echelon_crdt::fingerprint;
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::{FAR, bring_in, names_in};
use echelon_suites::*;

fn two_divisions() -> Cluster {
    let mut cluster = Cluster::changing("2x2x1x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster
}

fn await_saved_move(cluster: &mut Cluster, unit: &str, parent: &str) {
    cluster.expect("it has saved its move", |cluster| cluster.at(unit).status().parent.as_deref() == Some(parent));
}

#[test]
fn a_moved_team_is_counted_once_and_changes_its_chain_of_command() {
    let mut cluster = two_divisions();
    let (own, waiting) = (cluster.at(STRIKE).evacuate(STRIKE), cluster.at("d2").evacuate("d2"));
    let critical = cluster.at(DEVICE).emit_critical("spot fire");
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    await_saved_move(&mut cluster, STRIKE, "d2");
    cluster.relink(STRIKE, "d2");
    cluster.settle(STRIKE);
    for _ in 0..120 {
        cluster.run_for(SECOND / 2);
        assert_eq!(["ic", "d1", "d2"].map(|unit| cluster.at("ic").summary(unit).devices), [4, 1, 3]);
    }
    assert_eq!(cluster.at("d2").roll_call(&waiting).applied, 3);
    assert!(cluster.at("d2").has_critical(&critical) && cluster.at(DEVICE).standing().contains(&own));
    for node in ["d2", FAR, DEVICE] {
        assert_eq!(names_in(&mut cluster, node, "d2").len(), 3);
        assert!(!cluster.at(node).roster("d2").stale, "{node}");
    }
    let old = cluster.at("d1").evacuate("d1");
    cluster.at("d2").call(cancel(&own)).unwrap();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at("d1").roll_call(&old).targets, 1);
    assert_eq!(cluster.at(DEVICE).entries_for(&old), []);
    assert_eq!(cluster.at(DEVICE).entries_for(&own).last(), Some(&EntryType::Cancelled));
}

#[test]
fn a_team_that_is_moved_behind_a_ridge_is_awaited_by_both_chains() {
    let mut cluster = two_divisions();
    let ridge = cluster.cut(STRIKE);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.run_for(30 * SECOND);
    let [old, new] = ["d1", "d2"].map(|division| cluster.at(division).evacuate(division));
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.at(STRIKE).status().parent.unwrap(), "d1");
    for (node, id) in [("d1", &old), ("d2", &new), ("ic", &old)] {
        assert_eq!(cluster.at(node).roll_call(id).pending, [DEVICE], "{node}");
        assert_eq!(cluster.at(node).status().unheard, [""; 0], "{node}");
    }
    cluster.mend(ridge);
    cluster.expect_delivery(DEVICE, &new);
    cluster.expect("the old chain waits no longer", |cluster| cluster.at("d1").roll_call(&old).pending.is_empty());
    assert_eq!(cluster.at("d1").roll_call(&old).targets, 2);
}

#[test]
fn a_crew_that_is_cut_off_as_its_team_saves_a_move_is_still_evacuated_by_the_old_chain() {
    for (seed, divisions) in [(1, &["d2"][..]), (2, &["d2", "d3"])] {
        let mut cluster = Cluster::changing("3x2x2x1", false, &[], seed);
        cluster.run_for(20 * SECOND);
        let ridge = cluster.cut(CREW);
        let mut orders = Vec::from(["d1", STRIKE, DEVICE].map(|target| cluster.at("d1").evacuate(target)));
        for division in divisions {
            cluster.call("ic", transfer(STRIKE, division)).unwrap();
            await_saved_move(&mut cluster, STRIKE, division);
            cluster.relink(STRIKE, division);
            cluster.settle(STRIKE);
            cluster.run_for(MINUTE);
        }
        let later = ["d1", "ic"].map(|issuer| cluster.at(issuer).evacuate("d1"));
        orders.extend(later.clone());
        cluster.run_for(30 * SECOND);
        for id in &orders {
            assert_eq!(["d1", "ic"].map(|node| cluster.at(node).roll_call(id).pending), [[DEVICE]; 2], "{id}");
        }
        cluster.restart(CREW, StartDisk::Kept);
        cluster.mend(ridge);
        for id in &orders {
            cluster.expect_delivery(DEVICE, id);
            cluster.expect("all have confirmed", |cluster| cluster.at("d1").roll_call(id).pending.is_empty());
        }
        cluster
            .expect("it has saved the move", |it| units_at(it, "d1").units.iter().all(|it| it.also_under.is_empty()));
        let last = cluster.at("ic").evacuate("d1");
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.at(DEVICE).entries_for(&last), []);
        assert_eq!(later.map(|id| cluster.at("d1-s1-c2-u1").entries_for(&id)), [[]; 2], "that crew had saved it");
    }
}

#[test]
fn a_crew_that_has_left_a_team_is_not_held_by_that_teams_move() {
    let mut cluster = Cluster::changing("3x2x1x1", false, &[], 1);
    cluster.set_disk_stalled(STRIKE, true);
    for (unit, parent) in [(STRIKE, "d2"), (CREW, "d3-s1")] {
        cluster.call("ic", transfer(unit, parent)).unwrap();
    }
    await_saved_move(&mut cluster, CREW, "d3-s1");
    cluster.run_for(20 * SECOND);
    cluster.kill(CREW);
    cluster.set_disk_stalled(STRIKE, false);
    cluster.run_for(20 * SECOND);
    let id = cluster.at("d1").evacuate("d1");
    assert_eq!(cluster.at("d1").roll_call(&id).targets, 1);
}

#[test]
fn a_second_move_does_not_bring_back_the_orders_of_a_division_that_a_radio_has_left() {
    let mut cluster = Cluster::changing("3x1x1x1", false, &[], 1);
    cluster.set_disk_stalled(STRIKE, true);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.cut(STRIKE);
    cluster.set_disk_stalled(STRIKE, false);
    cluster.run_for(MINUTE);
    let [old, new] = ["d1", "d2"].map(|division| cluster.at(division).evacuate(division));
    cluster.call("ic", transfer(STRIKE, "d3")).unwrap();
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!([old, new].map(|id| cluster.at(DEVICE).entries_for(&id).len()), [0, 1]);
    assert!(units_at(&mut cluster, "ic").units.iter().all(|unit| unit.also_under.is_empty()));
}

#[test]
fn both_chains_evacuate_a_team_whose_relay_can_not_save_the_move() {
    for is_dead in [true, false] {
        let mut cluster = two_divisions();
        if is_dead {
            cluster.kill(STRIKE)
        } else {
            cluster.set_disk_stalled(STRIKE, true)
        }
        cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
        cluster.expect("its device has the news", |cluster| parent_at(cluster, DEVICE, STRIKE).unwrap() == "d2");
        let unbinding = cluster.at("d1").issue(notice("d1"));
        for (issuer, target) in [("d1", "d1"), ("d2", "d2"), ("ic", "d1"), ("d1", STRIKE), ("d1", DEVICE)] {
            let id = cluster.at(issuer).evacuate(target);
            cluster.expect_delivery(DEVICE, &id);
            cluster.expect("all have confirmed", |cluster| cluster.at(issuer).roll_call(&id).pending.is_empty());
        }
        assert_eq!(cluster.at(DEVICE).entries_for(&unbinding), []);
    }
}

#[test]
fn a_moved_crew_keeps_its_old_way_until_it_hears_its_new_parent() {
    let mut cluster = two_divisions();
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    await_saved_move(&mut cluster, CREW, "d2-s1");
    for disk in [None, Some(StartDisk::Kept), Some(StartDisk::Empty)] {
        disk.into_iter().for_each(|disk| cluster.restart(CREW, disk));
        cluster.run_for(MINUTE);
        let id = cluster.at("d2-s1").evacuate("d2-s1");
        cluster.expect("both have confirmed", |cluster| cluster.at("d2-s1").roll_call(&id).applied == 2);
    }
}

#[test]
fn a_moved_crew_that_loses_its_new_ways_turns_back_to_the_old() {
    let mut cluster = two_divisions();
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    await_saved_move(&mut cluster, CREW, "d2-s1");
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(30 * SECOND);
    cluster.sever(|lower, upper| {
        [lower, upper].iter().any(|it| it.starts_with(CREW)) && [lower, upper].iter().any(|it| it.starts_with("d2"))
    });
    cluster.expect_service(DEVICE);
}

#[test]
fn an_added_team_is_found_by_the_crews_of_a_dead_one_that_it_stands_by_for() {
    let mut cluster = Cluster::changing("1x1x1x1", false, &[("d1", "1x1")], 1);
    cluster.kill(STRIKE);
    bring_in(&mut cluster, &["d1-s2", "d1-s2-c1", "d1-s2-c1-u1"]);
    cluster.expect_service(DEVICE);
}

#[test]
fn a_moved_crew_that_loses_its_disk_is_found_by_its_new_parent() {
    let mut cluster = two_divisions();
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    await_saved_move(&mut cluster, CREW, "d2-s1");
    cluster.relink(CREW, "d2-s1");
    cluster.sever(|lower, upper| lower == CREW && upper.starts_with("d1"));
    cluster.run_for(MINUTE);
    [CREW, DEVICE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    await_saved_move(&mut cluster, CREW, "d2-s1");
    cluster.expect_service(DEVICE);
}

#[test]
fn a_former_superiors_cancellation_holds_on_a_node_that_never_knew_the_old_tree() {
    let mut cluster = two_divisions();
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.expect("d1 has it", |cluster| cluster.at("d1").standing().contains(&id));
    cluster.at("d1").call(cancel(&id)).unwrap();
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.run_for(MINUTE);
    for node in ["d2", CREW] {
        cluster.restart(node, StartDisk::Empty);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(node).roll_call(&id).command.state, echelon_api::CommandState::Cancelled);
    }
}

#[test]
fn a_team_that_arrives_after_an_order_has_expired_is_not_its_target() {
    let mut cluster = two_divisions();
    let id = cluster.at("d2").issue(echelon_api::NewCommand { expires_s: Some(20), ..evacuation("d2") });
    cluster.run_for(MINUTE);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(["d2", "ic"].map(|node| cluster.at(node).roll_call(&id).targets), [2, 2]);
}

/// Bug 1581. The team's last advert to its old division says that its copies of receipts are late.
#[test]
fn a_team_that_leaves_its_division_with_a_backlog_keeps_no_roll_call_partial() {
    let mut cluster = Cluster::changing("3x2x1x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    let text = |n| (0..60).map(|part| format!("{:016x}", fingerprint(&(n, part)))).collect();
    let ids = Vec::from_iter((0..60).map(|n| cluster.at(STRIKE).issue(NewCommand { text: text(n), ..notice(CREW) })));
    cluster.run_for(30 * SECOND);
    assert!(cluster.at("ic").roll_call(&ids[0]).partial.unwrap().behind.contains(&STRIKE.to_owned()));
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.relink(STRIKE, "d2");
    cluster.settle(STRIKE);
    cluster.run_for(2 * MINUTE);
    for id in &ids {
        let roll = cluster.at("ic").roll_call(id);
        assert_eq!((roll.applied, roll.partial), (1, None));
    }
}
