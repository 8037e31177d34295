//! The roll call of an order that is given just after a start waits only for the roster, and is never current without it.

use echelon_api::{Answer, Reply, Request, RollCall, RollCallQuery};
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};

use echelon_suites::*;

fn settled(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("2x2x2x2", seed);
    cluster.run_for(15 * SECOND);
    cluster
}

/// A start must take these in before it is ready.
fn give_many_orders(cluster: &mut Cluster) {
    for unit in [CREW, "d1-s2-c1", "d2-s1-c1"] {
        (0..30).for_each(|_| _ = cluster.at(unit).issue(notice(unit)));
    }
    cluster.run_for(8 * SECOND);
}

fn first_roll_call(cluster: &mut Cluster, node: &str, id: &str, that: impl Fn(&RollCall) -> bool) -> RollCall {
    let query = RollCallQuery { names: Some(true), ..RollCallQuery::default() };
    for _ in 0..6_000 {
        match cluster.call(node, Request::RollCall { id: id.to_owned(), query: query.clone() }) {
            Ok(Reply::RollCall(roll)) if !roll.stale && that(&roll) => return roll,
            _ => cluster.run_for(10 * MILLISECOND),
        }
    }
    panic!("{node} never gave such a roll call as current");
}

/// Those who are to obey.
fn named(roll: &RollCall) -> Vec<&str> {
    let mut names = Vec::from_iter(roll.applied_names.iter().flatten().chain(&roll.pending).map(String::as_str));
    names.sort_unstable();
    names
}

fn go(cluster: &mut Cluster, device: &str, crew: &str) {
    cluster.walk(device, crew);
    cluster.at(device).call(place(crew)).unwrap();
}

#[test]
fn a_new_order_is_confirmed_in_full_while_the_rest_of_the_picture_is_still_on_its_way() {
    for (seed, (node, targets)) in (1..).zip([("ic", 16), ("d1", 8), (STRIKE, 4)]) {
        let mut cluster = settled(seed);
        cluster.kill(node);
        give_many_orders(&mut cluster);
        cluster.start(node, StartDisk::Kept);
        let id = cluster.at(node).evacuate(node);
        let roll = first_roll_call(&mut cluster, node, &id, |roll| roll.pending.is_empty() && roll.partial.is_none());
        assert_eq!((roll.targets, roll.applied), (targets, targets));
        assert!(!cluster.at(node).is_ready(), "{node}'s roll call waited until it was ready");
    }
}

#[test]
fn the_roll_call_of_an_earlier_start_s_order_waits_for_its_receipts() {
    let mut cluster = settled(1);
    let earlier = cluster.at("ic").evacuate("ic");
    let disk = cluster.snapshot("ic");
    give_many_orders(&mut cluster);
    cluster.at(DEVICE).call(answer(&earlier, Answer::Unable)).unwrap();
    cluster.run_for(5 * SECOND);
    cluster.restart("ic", disk);
    let id = cluster.at("ic").evacuate("ic");
    first_roll_call(&mut cluster, "ic", &id, |_| true);
    let read = Request::RollCall { id: earlier.clone(), query: RollCallQuery::default() };
    assert_eq!(cluster.at("ic").refusal(read), echelon_api::ErrorCode::CatchingUp);
    assert_eq!(first_roll_call(&mut cluster, "ic", &earlier, |_| true).unable, [DEVICE]);
}

/// The issuer's disk is from before a change to who is in `d1`, or is empty.
#[track_caller]
fn assert_first_current_roll_call_knows_of(change: impl Fn(&mut Cluster)) {
    for (seed, (node, is_empty)) in (1..).zip([("ic", false), ("ic", true), ("d1", false), ("d1", true)]) {
        let mut cluster = settled(seed);
        let disk = if is_empty { StartDisk::Empty } else { cluster.snapshot(node) };
        let on_roster = |cluster: &mut Cluster| {
            let mut names = Vec::from_iter(cluster.at("ic").roster("d1").members.into_iter().map(|row| row.device));
            names.sort_unstable();
            names
        };
        let before = on_roster(&mut cluster);
        change(&mut cluster);
        cluster.run_for(30 * SECOND);
        let after = on_roster(&mut cluster);
        assert_ne!(before, after);
        cluster.restart(node, disk);
        let id = cluster.at(node).evacuate("d1");
        let roll = first_roll_call(&mut cluster, node, &id, |_| true);
        assert_eq!(named(&roll), after, "{node}, emptied: {is_empty}");
    }
}

#[test]
fn no_new_roll_call_is_current_without_a_newcomer() {
    assert_first_current_roll_call_knows_of(|cluster| {
        go(cluster, "d2-s1-c1-u1", CREW);
        cluster.run_for(20 * SECOND);
        cluster.kill("d2-s1-c1-u1");
    });
}

#[test]
fn no_new_roll_call_is_current_with_one_who_has_left() {
    assert_first_current_roll_call_knows_of(|cluster| go(cluster, DEVICE, "d2-s1-c1"));
}

#[test]
fn no_new_roll_call_is_current_without_an_enrolment() {
    assert_first_current_roll_call_knows_of(|cluster| _ = enrol(cluster, newcomer("scout", CREW)));
}

#[test]
fn no_new_roll_call_is_current_without_a_revocation() {
    assert_first_current_roll_call_knows_of(|cluster| revoke(cluster, DEVICE));
}

#[test]
fn no_new_roll_call_is_current_without_a_change_to_the_tree() {
    assert_first_current_roll_call_knows_of(|cluster| _ = cluster.call("ic", transfer("d2-s1", "d1")).unwrap());
}

#[test]
fn a_later_try_s_roll_call_is_not_current_without_the_answers_to_the_first() {
    let give = |cluster: &mut Cluster| match cluster
        .call("ic", Request::Issue { command: evacuation("ic"), key: Some("out".to_owned()) })
    {
        Ok(Reply::Issued(issued)) => issued.id,
        other => panic!("{other:?}"),
    };
    for seed in 1..=4 {
        let mut cluster = settled(seed);
        let disk = cluster.snapshot("ic");
        let first = give(&mut cluster);
        give_many_orders(&mut cluster);
        cluster.at(DEVICE).call(answer(&first, Answer::Unable)).unwrap();
        cluster.run_for(5 * SECOND);
        cluster.restart("ic", disk);
        let second = give(&mut cluster);
        assert_ne!(first, second);
        assert_eq!(first_roll_call(&mut cluster, "ic", &second, |_| true).unable, [DEVICE], "seed {seed}");
    }
}

#[test]
fn a_reassignment_names_a_newcomer_of_whom_its_issuer_had_yet_to_hear() {
    let (mut cluster, [before, after]) = (settled(1), ["d2-s1-c1-u1", "d2-s1-c1-u2"]);
    cluster.kill("ic");
    go(&mut cluster, before, CREW);
    cluster.run_for(10 * SECOND);
    cluster.start("ic", StartDisk::Kept);
    let id = cluster.at("ic").issue(reassignment(CREW, "d1-s2-c1"));
    cluster.run_for(10 * SECOND);
    go(&mut cluster, after, CREW);
    cluster.run_for(20 * SECOND);
    let doubts = cluster.at("ic").roll_call(&id).command.doubts;
    let named = doubts.into_iter().filter(|doubt| doubt.code == "left_behind").flat_map(|doubt| doubt.names);
    assert_eq!(Vec::from_iter(named), [before]);
}
