//! No order waits for what happens on links that it does not cross.

use echelon_api::{CommandsQuery, EntryType, NewCommand, RepeatReason, Reply, Request};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

#[test]
fn a_crew_s_order_does_not_wait_for_its_division_to_catch_up() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    let division: Vec<String> = cluster.names().into_iter().filter(|name| name != "ic").collect();
    division.iter().for_each(|node| cluster.kill(node));
    (0..700).for_each(|seed| _ = cluster.at("ic").issue(NewCommand { text: long_text(seed, 200), ..notice("d1-s2") }));
    cluster.run_for(15 * SECOND);
    division.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(5 * SECOND);

    let id = cluster.at(CREW).evacuate(CREW);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).doubt_of(&id), None);
    let list = cluster.call(CREW, Request::Commands(CommandsQuery::default()));
    assert!(!matches!(list, Ok(Reply::Commands(list)) if !list.stale), "the backlog is still crossing");
}

/// For 50 s, behind a ridge.
fn keep_rebooting(cluster: &mut Cluster, node: &str) {
    for _ in 0..5 {
        cluster.restart(node, StartDisk::Kept);
        cluster.run_for(10 * SECOND);
    }
}

#[test]
fn nor_for_a_strike_team_that_keeps_rebooting_though_the_device_was_off_at_the_issue() {
    let mut cluster = Cluster::ready("1x1x1x1", 2);
    cluster.cut(STRIKE);
    cluster.kill(DEVICE);
    cluster.restart(STRIKE, StartDisk::Kept);
    cluster.restart(CREW, StartDisk::Kept);
    let id = cluster.at(CREW).evacuate(CREW);
    keep_rebooting(&mut cluster, STRIKE);
    cluster.start(DEVICE, StartDisk::Kept);
    keep_rebooting(&mut cluster, STRIKE);
    assert_eq!(cluster.at(DEVICE).doubt_of(&id), Some(RepeatReason::BeforeStart));
}

#[test]
fn a_device_whose_own_crew_keeps_rebooting_shows_the_order_that_it_holds_as_a_repeat() {
    let mut cluster = Cluster::ready("1x1x2x1", 3);
    cluster.cut(CREW);
    [CREW, DEVICE].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(5 * SECOND);
    let moves = cluster.at(CREW).issue(reassignment(DEVICE, "d1-s1-c2"));
    let id = cluster.at(CREW).evacuate(CREW);
    cluster.run_for(5 * SECOND);
    keep_rebooting(&mut cluster, CREW);
    assert_eq!(cluster.at(DEVICE).doubt_of(&id), Some(RepeatReason::OrderUnknown));
    assert_eq!(cluster.at(DEVICE).entries_for(&moves), [], "only a comparison can show that it is the later move");
}

#[test]
fn a_division_s_order_does_not_wait_for_the_commands_of_the_one_that_it_stands_by_for() {
    for are_cancelled in [false, true] {
        let mut cluster = Cluster::ready("2x1x1x1", 4);
        let ids: Vec<String> = (0..2_000).map(|_| cluster.at("ic").issue(notice("d2"))).collect();
        ids.iter().filter(|_| are_cancelled).for_each(|id| _ = cluster.call("ic", cancel(id)).unwrap());
        let id = cluster.at("ic").evacuate("d1");
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.at(DEVICE).doubt_of(&id), None);
    }
}

/// A radio that was off is reassigned, and its division starts with so much to fetch that its units stop waiting.
fn obeys_after_a_mass_cancellation(is_cancelled_too: bool) -> bool {
    let mut cluster = Cluster::ready("1x2x2x1", 5);
    let division: Vec<String> = cluster.names().into_iter().filter(|name| name != "ic").collect();
    let (other_team, rest): (Vec<_>, Vec<_>) = division.iter().partition(|name| name.starts_with("d1-s2"));
    other_team.iter().for_each(|node| cluster.kill(node));
    cluster.kill(DEVICE);
    let mut ids: Vec<String> = (0..1_000).map(|_| cluster.at("ic").issue(notice("d1-s2"))).collect();
    let moves = cluster.at("ic").issue(reassignment(DEVICE, "d1-s1-c2"));
    cluster.run_for(200 * SECOND);
    assert!(cluster.at(CREW).standing().contains(&moves));
    rest.iter().filter(|node| **node != DEVICE).for_each(|node| cluster.kill(node));
    ids.extend(is_cancelled_too.then(|| moves.clone()));
    ids.iter().for_each(|id| _ = cluster.call("ic", cancel(id)).unwrap());
    cluster.run_for(10 * SECOND);
    rest.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(170 * SECOND);
    let is_shown = cluster.at(DEVICE).entries_for(&moves).iter().any(|&entry| entry != EntryType::Cancelled);
    assert_eq!(cluster.at(DEVICE).status().parent.as_deref() != Some(CREW), is_shown);
    is_shown
}

#[test]
fn a_radio_does_not_obey_a_cancelled_reassignment_from_its_crew_s_old_disk() {
    assert!(obeys_after_a_mass_cancellation(false));
    assert!(!obeys_after_a_mass_cancellation(true), "bug 127");
}
