//! Revocations and thefts that keep an order from an honest radio, or let a stolen one be served.

use echelon_incident::{IdSet, NodeId};
use echelon_node::wire::{Item, RadioList};

use super::*;

fn void_all_of_ic(cluster: &mut Cluster) {
    cluster.kill("ic");
    for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
        cluster.call("ic2", warrant(&part)).unwrap();
    }
}

#[test]
#[should_panic(expected = "bug 5020")]
fn open_a_captured_relays_false_list_of_revoked_radios_keeps_an_evacuation_from_no_one() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    cluster.run_for(20 * SECOND);
    let mut liar = Captured::take(&mut cluster, "d2");
    liar.link(&mut cluster, "d1");
    let post = Captured::with(&cluster, cluster.authority().credentials(NodeId::IC));
    let mut order = post.evacuation(NodeId::IC, NodeId::IC);
    let Item::Command { signed, .. } = &mut order else { unreachable!() };
    *signed = signed.clone().kept_from(RadioList::of(&IdSet::of(cluster.id(DEVICE).0)));
    liar.say(&mut cluster, "d1", &[order]);
    cluster.expect("its mate has the order", |it| it.at(MATE).inbox().len() == 1);
    cluster.cut("d1");
    cluster.run_for(3 * MINUTE);
    assert_eq!(cluster.at(DEVICE).inbox().len(), 1, "bug 5020");
}

#[test]
#[should_panic(expected = "bug 6511")]
fn open_a_radio_that_a_thief_revoked_comes_back_through_another_teams_relay() {
    let mut cluster = Cluster::changing("1x2x1x1", true, &[], 1);
    revoke(&mut cluster, DEVICE);
    cluster.expect("the radio is told", |it| it.at(DEVICE).status().revoked);
    void_all_of_ic(&mut cluster);
    cluster.run_for(MINUTE);
    cluster.kill(CREW);
    cluster.bring_in_range(DEVICE, "d1-s2-c1");
    let order = cluster.at("ic2").evacuate("ic");
    cluster.run_for(12 * MINUTE);
    assert!(has_order(&mut cluster, "d1-s2-c1-u1", &order), "the other team is served");
    assert!(has_order(&mut cluster, DEVICE, &order), "bug 6511");
}

#[test]
#[should_panic(expected = "bug 6512")]
fn open_the_revocation_of_a_radio_that_has_gone_home_reaches_every_crew_at_once() {
    let mut cluster = Cluster::changing("1x1x1x1", false, &[], 1);
    key_from(&mut cluster, "ic", addition("Oak", STRIKE));
    (0..128).for_each(|number| _ = enrol(&mut cluster, newcomer(&format!("r{number}"), "Oak")));
    cluster.run_for(MINUTE);
    cluster.call("ic", retirement("Oak", true)).unwrap();
    cluster.run_for(2 * MINUTE);
    for number in 0..10 {
        let held = cluster.at(CREW).counter("held_amendments");
        revoke(&mut cluster, &format!("r{number}"));
        cluster.run_for(15 * SECOND);
        assert!(cluster.at(CREW).counter("held_amendments") > held, "bug 6512, radio {number}");
    }
}

#[test]
#[should_panic(expected = "bug 5021")]
fn open_no_mate_gives_a_revoked_radio_an_order_that_follows_its_revocation() {
    for seed in SEEDS {
        let mut cluster = lone_crew(3, "", seed);
        let cuts = [DEVICE, MATE].map(|radio| cluster.cut(radio));
        revoke(&mut cluster, DEVICE);
        cluster.run_for(3 * MINUTE);
        let order = cluster.at("ic").evacuate(CREW);
        cluster.expect_delivery(THIRD, &order);
        [DEVICE, MATE, THIRD].into_iter().for_each(|radio| _ = cluster.stray(radio));
        cuts.into_iter().for_each(|cut| cluster.mend(cut));
        cluster.expect_delivery(MATE, &order);
        assert!(!holds_within_a_minute(&mut cluster, |it| has_order(it, DEVICE, &order)), "bug 5021, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 6533")]
fn open_a_radio_that_a_thief_enrolled_is_not_listed_as_a_leader_once_that_is_void() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    let leaders = |cluster: &mut Cluster| {
        units_at(cluster, "ic2").units.into_iter().find(|unit| unit.name == CREW).unwrap().leaders
    };
    enrol(&mut cluster, newcomer("spy", CREW));
    cluster.run_for(MINUTE);
    let change = UnitChange { leaders: Some(vec!["spy".to_owned(), DEVICE.to_owned()]), ..UnitChange::default() };
    cluster.call("ic2", Request::ChangeUnit { name: CREW.to_owned(), change, key: None }).unwrap();
    assert_eq!(leaders(&mut cluster).len(), 2);
    void_all_of_ic(&mut cluster);
    cluster.run_for(MINUTE);
    assert_eq!(leaders(&mut cluster), [DEVICE], "bug 6533");
}
