//! No change to the tree leaves a roll call partial for good.

use echelon_api::Answer;
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

fn move_unit(cluster: &mut Cluster, unit: &str, parent: &str) {
    cluster.call("ic", transfer(unit, parent)).unwrap();
    cluster.relink(unit, parent);
    cluster.run_for(30 * SECOND);
}

#[track_caller]
fn expect_whole(cluster: &mut Cluster, nodes: &[&str], id: &str) {
    for node in nodes {
        let is_whole = cluster.run_until(MINUTE, |cluster| cluster.at(node).roll_call(id).partial.is_none());
        assert!(is_whole, "on {node}: {:?}", cluster.at(node).roll_call(id));
    }
}

#[test]
fn a_team_that_goes_to_another_division_and_back_and_gains_crews_has_whole_roll_calls() {
    let mut cluster = Cluster::changing("2x2x3x1", false, &[], 1);
    let mut orders = Vec::new();
    for (division, next, gained) in [("d1", "d2", "d2-s1-c3"), ("d2", "d1", "d1-s2-c3")] {
        for issuer in ["ic", division, STRIKE] {
            orders.extend([evacuation(STRIKE), notice(STRIKE)].map(|order| (issuer, cluster.at(issuer).issue(order))));
        }
        cluster.run_for(10 * SECOND);
        move_unit(&mut cluster, STRIKE, next);
        move_unit(&mut cluster, gained, STRIKE);
        orders.iter().for_each(|(issuer, id)| expect_whole(&mut cluster, &["ic", issuer], id));
    }
    for (issuer, id) in &orders {
        cluster.call(issuer, cancel(id)).unwrap();
        cluster.run_for(10 * SECOND);
        expect_whole(&mut cluster, &["ic", issuer], id);
        cluster.expect("all have the cancellation", |cluster| cluster.at(issuer).roll_call(id).pending.is_empty());
    }
}

#[test]
fn a_team_that_has_yet_to_hear_of_its_move_keeps_its_old_division_s_roll_call_partial() {
    let mut cluster = Cluster::changing("2x2x1x1", false, &[], 1);
    let id = cluster.at("d1").evacuate(STRIKE);
    cluster.run_for(10 * SECOND);
    cluster.cut(CREW);
    move_unit(&mut cluster, STRIKE, "d2");
    cluster.run_for(MINUTE);
    for node in ["ic", "d1"] {
        assert!(cluster.at(node).roll_call(&id).partial.is_some(), "{node}");
    }
    cluster.heal();
    expect_whole(&mut cluster, &["ic", "d1"], &id);
}

#[test]
fn a_target_that_has_gone_home_is_not_out_of_reach() {
    for unit in [CREW, STRIKE] {
        let mut cluster = Cluster::changing("1x2x2x1", false, &[], 1);
        let id = cluster.at("d1").evacuate(unit);
        cluster.run_for(10 * SECOND);
        let ridge = cluster.cut(unit);
        cluster.call("ic", retirement(unit, false)).unwrap();
        cluster.run_for(2 * MINUTE);
        assert!(cluster.at("ic").roll_call(&id).partial.is_some(), "it has not heard that it is retired");
        cluster.mend(ridge);
        cluster.run_for(MINUTE);
        cluster.switch_off(unit);
        cluster.run_for(2 * MINUTE);
        expect_whole(&mut cluster, &["ic", "d1"], &id);
    }
}

/// The restart makes the old division offer `ic` the answers of those who have left it.
#[test]
fn a_division_does_not_call_the_roll_calls_of_a_team_that_has_come_back_late() {
    let mut cluster = Cluster::changing("2x2x1x1", false, &[], 1);
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.expect_delivery(DEVICE, &id);
    for reply in [Answer::Accepted, Answer::Unable, Answer::Accepted] {
        cluster.call(DEVICE, answer(&id, reply)).unwrap();
    }
    cluster.run_for(10 * SECOND);
    let backup = cluster.snapshot("d1");
    move_unit(&mut cluster, STRIKE, "d2");
    cluster.restart("d1", backup);
    cluster.run_for(20 * SECOND);
    move_unit(&mut cluster, STRIKE, "d1");
    expect_whole(&mut cluster, &["ic"], &id);
}
