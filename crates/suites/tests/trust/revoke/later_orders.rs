//! Bug 2370: no order that follows a revocation overtakes it.

use std::sync::Arc;

use echelon_incident::{IdSet, NodeId};
use echelon_node::wire::{Item, RadioList, Signed, Statement};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

fn assert_reaches_only_the_mate(mut cluster: Cluster, issuer: &str, seed: u64) {
    let order = cluster.at(issuer).evacuate(if issuer == "ic2" { "ic" } else { issuer });
    cluster.expect_delivery(MATE, &order);
    cluster.expect("the radio is told", |cluster| cluster.at(DEVICE).status().revoked);
    cluster.run_for(20 * SECOND);
    assert!(cluster.at(DEVICE).entries_for(&order).is_empty(), "bug 2370, seed {seed}");
}

#[test]
fn no_order_that_follows_a_revocation_or_a_replacement_overtakes_it() {
    for (seed, request) in
        (1..=20).flat_map(|seed| [(seed, revocation(DEVICE)), (seed, enrolment(replacement(DEVICE)))])
    {
        let mut cluster = Cluster::ready("2x2x2x2", seed);
        cluster.run_for(20 * SECOND);
        cluster.call("ic", request).unwrap();
        assert_reaches_only_the_mate(cluster, "ic", seed);
    }
}

#[test]
fn nor_does_one_from_a_post_that_has_restarted_in_between() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready("1x2x2x2", seed);
        cluster.pause("d1");
        revoke(&mut cluster, DEVICE);
        cluster.restart("ic", StartDisk::Kept);
        cluster.restart("d1", StartDisk::Kept);
        assert_reaches_only_the_mate(cluster, "ic", seed);
    }
}

#[test]
fn nor_does_one_from_the_other_post_once_that_has_the_news() {
    for seed in 1..=10 {
        let mut cluster = Cluster::changing("1x2x2x2", true, &[], seed);
        cluster.run_for(20 * SECOND);
        revoke(&mut cluster, DEVICE);
        cluster.expect("the deputy knows", |cluster| cluster.at("ic2").counter("held_amendments") == 1);
        assert_reaches_only_the_mate(cluster, "ic2", seed);
    }
}

/// Bug 2802.
#[test]
fn a_radio_that_an_order_has_shut_out_gets_no_session_while_its_revocation_is_held_up() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.cut(STRIKE);
        revoke(&mut cluster, DEVICE);
        let order = cluster.at("ic").evacuate("ic");
        cluster.run_for(20 * SECOND);
        cluster.heal();
        cluster.expect("the crew has it", |cluster| cluster.at(CREW).standing().contains(&order));
        cluster.cut(CREW);
        cluster.run_for(50 * SECOND);
        assert!(cluster.at(DEVICE).entries_for(&order).is_empty(), "seed {seed}");
    }
}

/// Bug 2802.
#[test]
fn an_order_does_not_keep_out_a_radio_whose_revocation_was_voided() {
    for seed in 1..=10 {
        let mut cluster = Cluster::changing("1x1x1x2", true, &[], seed);
        cluster.run_for(20 * SECOND);
        cluster.cut(STRIKE);
        revoke(&mut cluster, DEVICE);
        cluster.expect("the deputy knows", |cluster| cluster.at("ic2").counter("held_amendments") == 1);
        let order = cluster.at("ic2").evacuate("ic");
        for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
            cluster.call("ic2", warrant(&part)).unwrap();
        }
        cluster.run_for(20 * SECOND);
        cluster.heal();
        assert!(cluster.run_until(45 * SECOND, |cluster| !cluster.at(DEVICE).entries_for(&order).is_empty()), "{seed}");
    }
}

/// Bug 2802.
#[test]
fn an_old_theft_of_a_post_does_not_let_a_later_order_overtake_a_revocation() {
    for seed in 1..=20 {
        let mut cluster = Cluster::changing("1x1x1x2", true, &[], seed);
        cluster.kill("ic2");
        for part in cluster.authority().revoke_post(cluster.id("ic2"), 0, &[]) {
            cluster.call("ic", warrant(&part)).unwrap();
        }
        cluster.run_for(2 * MINUTE);
        cluster.restart(CREW, StartDisk::Kept);
        cluster.run_for(20 * SECOND);
        revoke(&mut cluster, DEVICE);
        assert_reaches_only_the_mate(cluster, "ic", seed);
    }
}

#[test]
fn a_captured_relays_order_shuts_no_one_out() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let mut relay = Captured::take(&mut cluster, STRIKE);
    relay.expect(&mut cluster, "a session", |relay, cluster| relay.peers.contains(&cluster.id(CREW)));
    let mut order = relay.evacuation(cluster.id(STRIKE), cluster.id(CREW));
    let Item::Command { id, header, signed: Signed::Body(body), .. } = &mut order else { unreachable!() };
    let body = Arc::make_mut(body);
    body.shuts_out = [cluster.id(DEVICE)].into();
    body.signature = Statement::of_command(*id, header, body).sign(&relay.credentials.signing_key());
    relay.say(&mut cluster, CREW, &[order]);
    let report = cluster.at(DEVICE).emit_critical("Spot fire");
    cluster.run_for(10 * SECOND);
    assert!(cluster.at(CREW).has_critical(&report));
}

#[test]
#[ignore = "slow"]
fn nor_does_a_lower_units_order() {
    for (seed, issuer) in (1..=20).flat_map(|seed| ["d1", STRIKE, CREW].map(|issuer| (seed, issuer))) {
        let mut cluster = Cluster::ready("2x2x2x2", seed);
        cluster.run_for(20 * SECOND);
        revoke(&mut cluster, DEVICE);
        assert_reaches_only_the_mate(cluster, issuer, seed);
    }
}

/// No reply can wait for a crew that is cut off, so the order and the revocation come to it together.
#[test]
fn nor_does_an_order_that_waits_with_the_revocation_for_a_crew_that_is_cut_off() {
    for (seed, issuer) in (1..=10).flat_map(|seed| ["ic", "d1", STRIKE].map(|issuer| (seed, issuer))) {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.cut(CREW);
        cluster.run_for(2 * MINUTE);
        revoke(&mut cluster, DEVICE);
        cluster.run_for(5 * MINUTE);
        let order = cluster.at(issuer).evacuate(issuer);
        cluster.run_for(20 * SECOND);
        cluster.heal();
        cluster.expect_delivery(MATE, &order);
        cluster.expect("the radio is told", |cluster| cluster.at(DEVICE).status().revoked);
        assert!(cluster.at(DEVICE).entries_for(&order).is_empty(), "{issuer}, seed {seed}");
    }
}

#[test]
fn nor_does_one_that_follows_more_revocations_than_an_order_can_name() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready("1x1x5x9", seed);
        cluster.run_for(20 * SECOND);
        let others = (2..=5).flat_map(|crew| (1..=9).map(move |radio| format!("d1-s1-c{crew}-u{radio}")));
        let names = [DEVICE.to_owned()].into_iter().chain(others);
        for call in Vec::from_iter(names.map(|name| cluster.begin_call("ic", revocation(&name)))) {
            cluster.expect("it has a reply", |cluster| cluster.take_outcome(call).is_some());
        }
        assert_reaches_only_the_mate(cluster, "ic", seed);
    }
}

#[test]
fn a_lower_units_order_reaches_a_radio_whose_revocation_was_voided() {
    for seed in 1..=10 {
        let mut cluster = Cluster::changing("1x1x1x2", true, &[], seed);
        cluster.cut(CREW);
        revoke(&mut cluster, DEVICE);
        cluster.run_for(20 * SECOND);
        let order = cluster.at("d1").evacuate("d1");
        for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
            cluster.call("ic2", warrant(&part)).unwrap();
        }
        cluster.run_for(20 * SECOND);
        cluster.heal();
        assert!(cluster.run_until(45 * SECOND, |cluster| !cluster.at(DEVICE).entries_for(&order).is_empty()), "{seed}");
    }
}

#[test]
fn nor_does_one_after_as_many_in_a_crew_that_is_cut_off() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready("1x1x1x35", seed);
        cluster.cut(CREW);
        cluster.run_for(2 * MINUTE);
        (1..=35).filter(|&radio| radio != 2).for_each(|radio| revoke(&mut cluster, &format!("{CREW}-u{radio}")));
        let order = cluster.at("ic").evacuate("ic");
        cluster.run_for(20 * SECOND);
        cluster.heal();
        cluster.expect_delivery(MATE, &order);
        assert!(cluster.at(DEVICE).entries_for(&order).is_empty(), "bug 2370, seed {seed}");
    }
}

/// Every other radio of four crews, from the first of `DEVICE`'s on.
fn revoke_scattered(cluster: &mut Cluster) {
    let names = (1..=4).flat_map(|crew| (1..=20).step_by(2).map(move |radio| format!("d1-s1-c{crew}-u{radio}")));
    for call in Vec::from_iter(names.map(|name| cluster.begin_call("ic", revocation(&name)))) {
        cluster.expect("it has a reply", |cluster| cluster.take_outcome(call).is_some());
    }
}

#[test]
fn nor_does_any_of_a_backlog_that_crosses_several_relays_which_have_missed_many_revocations() {
    let on_nets = || Cluster::ready_on_nets("1x1x4x20", "tiers = ['crew', 'strike']", 1);
    for mut cluster in [Cluster::ready("1x1x4x20", 1), on_nets()] {
        cluster.cut("d1");
        revoke_scattered(&mut cluster);
        let mut orders = Vec::from_iter((0..20).map(|_| cluster.at("ic").issue(notice("ic"))));
        orders.push(cluster.at("ic").evacuate("ic"));
        cluster.heal();
        orders.iter().for_each(|order| cluster.expect_delivery(MATE, order));
        cluster.expect("the radio is told", |cluster| cluster.at(DEVICE).status().revoked);
        assert!(orders.iter().all(|order| cluster.at(DEVICE).entries_for(order).is_empty()));
    }
}

/// `d2` is captured, and is the first to give `d1` an evacuation of `ic`'s. Its copy says that an honest radio is revoked.
/// Returns `ic`, and its true copy.
fn race_with_a_false_list(cluster: &mut Cluster) -> (Captured, Item) {
    let mut liar = Captured::take(cluster, "d2");
    liar.link(cluster, "d1");
    let post = Captured::with(cluster, cluster.authority().credentials(NodeId::IC));
    let order = post.evacuation(NodeId::IC, NodeId::IC);
    let mut lie = order.clone();
    let Item::Command { signed, .. } = &mut lie else { unreachable!() };
    *signed = signed.clone().kept_from(RadioList::of(&IdSet::of(cluster.id(DEVICE).0)));
    liar.say(cluster, "d1", &[lie]);
    cluster.expect("its mate has it", |cluster| has_orders(cluster, MATE) == 1);
    assert_eq!(has_orders(cluster, DEVICE), 0);
    (post, order)
}

fn has_orders(cluster: &mut Cluster, radio: &str) -> usize {
    cluster.at(radio).inbox().len()
}

#[test]
fn a_false_list_holds_up_only_its_own_order_and_only_for_a_minute() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    cluster.run_for(20 * SECOND);
    race_with_a_false_list(&mut cluster);
    let other = cluster.at("d1").evacuate("d1");
    assert!(cluster.run_until(5 * SECOND, |cluster| !cluster.at(DEVICE).entries_for(&other).is_empty()));
    assert!(cluster.run_until(65 * SECOND, |cluster| has_orders(cluster, DEVICE) == 2));
}

#[test]
fn a_false_list_ends_when_the_true_copy_comes_from_above() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    cluster.run_for(20 * SECOND);
    let (mut post, order) = race_with_a_false_list(&mut cluster);
    cluster.kill("ic");
    post.link(&mut cluster, "d1");
    post.say(&mut cluster, "d1", &[order]);
    assert!(cluster.run_until(5 * SECOND, |cluster| has_orders(cluster, DEVICE) == 1));
}
