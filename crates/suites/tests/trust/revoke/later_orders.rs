//! Bug 2370: no order that follows a revocation overtakes it.

use std::sync::Arc;

use echelon_incident::NodeId;
use echelon_node::wire::{Item, Signed, Statement};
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
#[should_panic(expected = "bug 2370")]
fn open_nor_does_one_after_as_many_in_a_crew_that_is_cut_off() {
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
