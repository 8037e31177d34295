//! A roll call never says "everyone" past a unit that it can't reach, and an order says how many it is for.

use echelon_api::{CommandsQuery, NewCommand, Partial, Reply, Request, RollCallQuery};
use echelon_crdt::fingerprint;
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};

use crate::last_word_roll_calls::move_to;
use echelon_suites::*;

const RIDGE: &str = "d1-s1-c2";
const NEWCOMER: &str = "d1-s2-c1-u1";

fn out_of_reach(unit: &str) -> Option<Partial> {
    Some(Partial { out_of_reach: vec![unit.to_owned()], ..Partial::default() })
}

/// Only the relay and its newcomer are behind the ridge, so no device is known to be missing.
fn as_a_newcomer_goes_behind_a_ridge() -> Cluster {
    let mut cluster = Cluster::ready("1x2x2x1", 1);
    cluster.walk("d1-s1-c2-u1", CREW);
    move_to(&mut cluster, "d1-s1-c2-u1", CREW);
    cluster.cut(RIDGE);
    cluster.walk(NEWCOMER, RIDGE);
    cluster.at(NEWCOMER).call(place(RIDGE)).unwrap();
    cluster
}

fn with_a_newcomer_behind_a_ridge() -> Cluster {
    let mut cluster = as_a_newcomer_goes_behind_a_ridge();
    cluster.run_for(80 * SECOND);
    cluster
}

#[test]
fn no_roll_call_is_whole_before_a_ridge_has_been_noticed() {
    let mut cluster = as_a_newcomer_goes_behind_a_ridge();
    let id = cluster.at("ic").evacuate(STRIKE);
    for _ in 0..80 {
        cluster.run_for(SECOND);
        let roll = cluster.at("ic").roll_call(&id);
        assert!(roll.stale || roll.partial.is_some() || !roll.pending.is_empty(), "bug 701");
    }
}

/// The crew behind the ridge has answered the order, and then gained a newcomer who obeys it.
fn as_a_newcomer_joins_a_crew_that_has_answered(issuer: &str) -> (Cluster, String) {
    let mut cluster = Cluster::ready("1x2x2x1", 1);
    move_to(&mut cluster, "d1-s1-c2-u1", CREW);
    let id = cluster.at(issuer).evacuate(if issuer == RIDGE { RIDGE } else { STRIKE });
    cluster.run_for(2 * MINUTE);
    cluster.cut(RIDGE);
    cluster.walk(NEWCOMER, RIDGE);
    cluster.at(NEWCOMER).call(place(RIDGE)).unwrap();
    cluster.expect_delivery(NEWCOMER, &id);
    (cluster, id)
}

#[test]
fn no_cancellation_s_roll_call_is_whole_before_a_ridge_has_been_noticed() {
    for issuer in ["ic", RIDGE] {
        let (mut cluster, id) = as_a_newcomer_joins_a_crew_that_has_answered(issuer);
        cluster.at("ic").call(cancel(&id)).unwrap();
        let is_all_clear = |cluster: &mut Cluster| {
            let roll = cluster.at("ic").roll_call(&id);
            !roll.stale && roll.partial.is_none() && roll.pending.is_empty()
        };
        assert!(!cluster.run_until(80 * SECOND, is_all_clear), "bug 701, from {issuer}");
        cluster.heal();
        cluster.expect("all have the cancellation", is_all_clear);
        assert_eq!(cluster.at(NEWCOMER).standing(), [""; 0]);
    }
}

#[test]
fn a_whole_roll_call_that_lacks_a_newcomer_is_dated_before_it_joined() {
    let (mut cluster, id) = as_a_newcomer_joins_a_crew_that_has_answered("ic");
    let (joined_by, mut ages) = (cluster.now(), Vec::new());
    for step in 0..900 {
        if step == 50 {
            cluster.heal();
        }
        let roll = cluster.at("ic").roll_call(&id);
        assert_eq!(roll.targets_age_ms.is_some(), roll.partial.is_none());
        if let Some(age) = roll.targets_age_ms.filter(|_| roll.targets == 2) {
            assert!(cluster.now() - age * MILLISECOND < joined_by, "bug 701");
            ages.push(age);
        }
        cluster.run_for(SECOND / 10);
    }
    assert!(ages[0] < 60_000, "the order is two minutes old, and the date has moved on since");
    assert_eq!(cluster.at("ic").roll_call(&id).targets, 3);
}

/// Each newcomer's card and the crew's watermark take their chances on the same links.
#[test]
fn no_roll_call_s_date_overtakes_a_newcomer_s_card() {
    let mut cluster = Cluster::ready("1x2x1x60", 1);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.run_for(MINUTE);
    cluster.change_uplink("d1", LinkOverride { kbps: Some(2.4), ..LinkOverride::default() });
    (1..=60).for_each(|n| _ = cluster.at(&format!("d1-s2-c1-u{n}")).call(place(CREW)).unwrap());
    let (mut counts, mut judged) = (vec![(0, 60)], 0);
    for _ in 0..900 {
        cluster.run_for(SECOND / 10);
        counts.push((cluster.now(), cluster.at(CREW).summary(CREW).devices));
        let roll = cluster.at("ic").roll_call(&id);
        let Some(age) = roll.targets_age_ms else { continue };
        let &(_, then) = counts.iter().rfind(|(at, _)| at + age * MILLISECOND <= cluster.now()).unwrap();
        assert!(roll.targets >= then, "{} targets as of {age} ms ago, when the crew had {then}", roll.targets);
        judged += u32::from(then > 60);
    }
    assert!(judged > 0);
}

#[test]
fn no_roll_call_is_whole_until_it_names_the_newcomer_of_a_crew_that_was_cut_off() {
    for (issuer, target) in [("ic", STRIKE), ("ic", RIDGE), (STRIKE, STRIKE)] {
        let mut cluster = with_a_newcomer_behind_a_ridge();
        let id = cluster.at(issuer).evacuate(target);
        cluster.run_for(20 * SECOND);
        for node in ["ic", STRIKE] {
            let roll = cluster.at(node).roll_call(&id);
            assert_eq!((roll.pending.len(), roll.partial), (0, out_of_reach(RIDGE)), "{target} on {node}");
            let Ok(Reply::Tallies(all)) = cluster.call(node, Request::Tallies(CommandsQuery::default())) else {
                panic!()
            };
            assert_eq!(all.tallies[0].partial, out_of_reach(RIDGE));
        }
        let known = cluster.at(issuer).roll_call(&id).targets;
        cluster.heal();
        cluster.expect("it is whole", |cluster| cluster.at(issuer).roll_call(&id).partial.is_none());
        assert_eq!(cluster.at(issuer).roll_call(&id).targets, known + 1);
    }
}

/// The ridge lasts too short a time to be noticed, so the order and the newcomer's card set out together.
#[test]
fn no_crew_s_receipt_overtakes_its_newcomer_s_card() {
    for seed in 1..=12 {
        let mut cluster = Cluster::ready("1x2x2x1", seed);
        cluster.walk("d1-s1-c2-u1", CREW);
        move_to(&mut cluster, "d1-s1-c2-u1", CREW);
        cluster.cut(RIDGE);
        cluster.walk(NEWCOMER, RIDGE);
        cluster.at(NEWCOMER).call(place(RIDGE)).unwrap();
        cluster.run_for(5 * SECOND);
        let id = cluster.at("ic").evacuate(STRIKE);
        cluster.run_for(SECOND);
        cluster.heal();
        cluster.expect("it is whole", |cluster| cluster.at("ic").roll_call(&id).partial.is_none());
        assert_eq!(cluster.at("ic").roll_call(&id).targets, 3, "seed {seed}");
    }
}

#[test]
fn a_roll_call_becomes_whole_again_whoever_loses_a_disk() {
    let mut cluster = Cluster::ready("1x2x2x1", 1);
    let brief = NewCommand { expires_s: Some(5), ..evacuation(STRIKE) };
    let ridge = cluster.cut(RIDGE);
    let ids = [("ic", evacuation("ic")), ("ic", brief), (STRIKE, notice(STRIKE))]
        .map(|(issuer, order)| cluster.at(issuer).issue(order));
    cluster.run_for(MINUTE);
    cluster.mend(ridge);
    for lost in [&[][..], &["ic"], &[STRIKE, CREW], &[CREW, RIDGE]] {
        lost.iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        cluster.run_until_ready();
        cluster.run_for(MINUTE);
        for id in &ids {
            assert_eq!(cluster.at("ic").roll_call(id).partial, None, "{id} after {lost:?}");
        }
    }
}

#[test]
fn a_calm_roll_call_is_whole_about_when_its_last_receipt_comes() {
    let mut cluster = Cluster::ready("1x8x5x4", 1);
    let (mut confirmed, mut whole) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let id = cluster.at("ic").evacuate("ic");
        let rolls = Vec::from_iter((0..100).map(|_| {
            cluster.run_for(SECOND / 10);
            cluster.at("ic").roll_call(&id)
        }));
        confirmed.push(rolls.iter().position(|roll| roll.pending.is_empty()).unwrap());
        whole.push(rolls.iter().position(|roll| roll.pending.is_empty() && roll.partial.is_none()).unwrap());
    }
    println!("in tenths of a second, confirmed {confirmed:?} and whole {whole:?}");
    assert!(whole.iter().sum::<usize>() <= confirmed.iter().sum::<usize>() + 5 * whole.len());
}

#[test]
fn a_ridge_leaves_whole_the_roll_calls_that_can_gain_no_one_behind_it() {
    let mut cluster = with_a_newcomer_behind_a_ridge();
    for order in [evacuation("d1-s1-c2-u1"), reassignment(STRIKE, CREW)] {
        let id = cluster.at("ic").issue(order);
        assert_eq!(cluster.at("ic").roll_call(&id).partial, None);
    }
    let id = cluster.at("ic").evacuate(CREW);
    let unanswered = Partial { behind: vec![CREW.to_owned()], ..Partial::default() };
    assert_eq!(cluster.at("ic").roll_call(&id).partial, Some(unanswered));
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&id).partial, None);
}

#[test]
fn a_unit_that_can_t_reach_the_issuer_may_not_know_who_has_left() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.expect_delivery(DEVICE, &id);
    cluster.cut(CREW);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(CREW).roll_call(&id).partial, out_of_reach("ic"));
}

#[test]
fn a_held_roll_call_wakes_when_a_far_unit_goes_out_of_reach() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    let query =
        RollCallQuery { after: Some(cluster.at("ic").roll_call(&id).next), wait: Some(300.0), ..Default::default() };
    let held = cluster.begin_call("ic", Request::RollCall { id, query });
    cluster.cut(CREW);
    cluster.expect("it wakes", |cluster| cluster.take_outcome(held).is_some());
}

/// The copies for `ic` take minutes, whether or not the link has been down.
#[test]
fn no_copy_of_a_roll_call_passes_for_whole_while_its_receipts_wait_on_a_full_link() {
    for (full, outage) in [("d1", 0), ("d1", 25 * SECOND), (STRIKE, 0)] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        cluster.change_uplink(full, LinkOverride { kbps: Some(4.8), ..LinkOverride::default() });
        let ridge = (outage > 0).then(|| cluster.cut("d1"));
        let text = |n| (0..60).map(|part| format!("{:016x}", fingerprint(&(n, part)))).collect();
        let ids =
            Vec::from_iter((0..100).map(|n| cluster.at(CREW).issue(NewCommand { text: text(n), ..notice(CREW) })));
        cluster.run_for(outage);
        ridge.into_iter().for_each(|ridge| cluster.mend(ridge));
        let mut late = 0;
        for _ in 0..40 {
            let confirmed = Vec::from_iter(ids.iter().filter(|id| cluster.at(CREW).roll_call(id).applied == 1));
            cluster.run_for(20 * SECOND);
            let held = cluster.at("ic").standing();
            for copy in confirmed.into_iter().filter(|id| held.contains(id)).map(|id| cluster.at("ic").roll_call(id)) {
                assert!(copy.applied == 1 || copy.partial.is_some(), "{full}, {outage}: {copy:?}");
                late += 1 - copy.applied;
            }
        }
        assert!(late > 0, "no copy was held up");
        assert_eq!(cluster.at("ic").roll_call(&ids[99]).partial, None, "{full}, {outage}");
    }
}

#[test]
fn an_order_says_how_many_devices_it_is_for() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    move_to(&mut cluster, DEVICE, RIDGE);
    let orders = [evacuation(CREW), evacuation("ic"), notice(DEVICE), reassignment(RIDGE, CREW)];
    let devices = orders.map(|order| match cluster.call("ic", issue(order)) {
        Ok(Reply::Issued(issued)) => issued.devices,
        other => panic!("{other:?}"),
    });
    assert_eq!(devices, [0, 2, 1, 2].map(Some));
}

/// Bug 1580.
#[test]
fn a_roll_call_says_that_a_silent_radio_may_have_left_before_the_order() {
    let mut cluster = with_a_newcomer_behind_a_ridge();
    let doubted = |cluster: &mut Cluster, id: &str| {
        let doubts = cluster.at("ic").roll_call(id).command.doubts.into_iter();
        Vec::from_iter(doubts.filter(|doubt| doubt.code == "maybe_moved").flat_map(|doubt| doubt.names))
    };
    let [to_old_team, to_all, to_radio] = ["d1-s2", "ic", NEWCOMER].map(|target| cluster.at("ic").evacuate(target));
    assert_eq!(doubted(&mut cluster, &to_old_team), [NEWCOMER], "its team-mate is pending too, but present");
    for id in [to_all, to_radio] {
        assert!(doubted(&mut cluster, &id).is_empty(), "no move takes it out of that target");
    }
}
