//! No crew leaves a unit without a departure, and every node comes to hold the same ones.

use echelon_sim::{Cluster, SECOND, StartDisk};

use super::{FAR, bring_in};
use echelon_suites::*;

fn settled(has_deputy: bool, additions: &[(&str, &str)]) -> Cluster {
    let mut cluster = Cluster::changing("2x2x1x1", has_deputy, additions, 1);
    cluster.run_for(20 * SECOND);
    cluster
}

fn move_unit(cluster: &mut Cluster, post: &str, unit: &str, parent: &str) {
    cluster.call(post, transfer(unit, parent)).unwrap();
    cluster.relink(unit, parent);
    cluster.run_for(30 * SECOND);
}

/// The radio is off, and stays pending until it is on and has the order.
fn assert_follows(cluster: &mut Cluster, issuer: &str, id: &str, radio: &str) {
    for _ in 0..120 {
        cluster.run_for(SECOND / 2);
        assert_eq!(cluster.at(issuer).roll_call(id).pending, [radio]);
    }
    cluster.start(radio, StartDisk::Kept);
    cluster.expect_delivery(radio, id);
    cluster.expect("it has confirmed", |cluster| cluster.at(issuer).roll_call(id).pending.is_empty());
}

#[test]
fn a_crew_that_loses_its_disk_gets_its_departure_back_and_writes_no_other() {
    let mut cluster = settled(false, &[]);
    let backup = cluster.snapshot(CREW);
    move_unit(&mut cluster, "ic", CREW, "d2-s1");
    for disk in [backup, StartDisk::Empty] {
        cluster.restart(CREW, disk);
        cluster.run_for(MINUTE);
        assert_eq!(["ic", STRIKE, CREW, DEVICE, FAR].map(|node| cluster.at(node).counter("held_departures")), [1; 5]);
    }
}

#[test]
fn an_evacuation_follows_a_crew_that_one_post_moved_into_a_team_as_the_other_moved_that_team() {
    const JOINER: &str = "d1-s2-c1-u1";
    let mut cluster = settled(true, &[]);
    cluster.kill(JOINER);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(10 * SECOND);
    let outage = cluster.cut("ic2");
    move_unit(&mut cluster, "ic", "d1-s2-c1", STRIKE);
    move_unit(&mut cluster, "ic2", STRIKE, "d2");
    cluster.mend(outage);
    assert_follows(&mut cluster, "d1", &id, JOINER);
}

#[test]
fn an_evacuation_follows_a_crew_that_one_post_added_to_a_team_as_the_other_moved_that_team() {
    let added @ [_, radio] = ["d1-s1-c2", "d1-s1-c2-u1"];
    let mut cluster = settled(true, &[(STRIKE, "1")]);
    let outage = cluster.cut("ic2");
    bring_in(&mut cluster, &added);
    cluster.run_for(30 * SECOND);
    cluster.kill(radio);
    let id = cluster.at("d1").evacuate("d1");
    move_unit(&mut cluster, "ic2", STRIKE, "d2");
    cluster.mend(outage);
    assert_follows(&mut cluster, "d1", &id, radio);
}

#[test]
fn an_evacuation_follows_a_crew_back_when_its_move_turns_out_to_be_a_thiefs() {
    for (unit, parent) in [(CREW, "d2-s1"), (STRIKE, "d2")] {
        let mut cluster = settled(true, &[]);
        let home = parent_at(&mut cluster, "ic", unit).unwrap();
        move_unit(&mut cluster, "ic2", unit, parent);
        cluster.kill(DEVICE);
        let id = cluster.at(parent).evacuate(parent);
        cluster.run_for(10 * SECOND);
        cluster.kill("ic2");
        for part in cluster.authority().revoke_post(cluster.id("ic2"), 0, &[]) {
            cluster.call("ic", warrant(&part)).unwrap();
        }
        cluster.relink(unit, &home);
        cluster.run_for(10 * SECOND);
        assert_eq!(parent_at(&mut cluster, parent, unit), Some(home));
        assert_follows(&mut cluster, parent, &id, DEVICE);
    }
}

#[test]
fn a_radio_comes_level_with_its_crew_after_a_team_that_left_their_division_has_gone_home() {
    const STAYER: &str = "d1-s2-c1-u1";
    let mut cluster = settled(false, &[]);
    move_unit(&mut cluster, "ic", STRIKE, "d2");
    cluster.call("ic", retirement(STRIKE, false)).unwrap();
    cluster.run_for(MINUTE);
    cluster.restart(STAYER, StartDisk::Kept);
    cluster.run_for(MINUTE);
    let rounds = cluster.at(STAYER).counter("resync_rounds");
    cluster.run_for(30 * SECOND);
    assert!(cluster.at(STAYER).counter("resync_rounds") <= rounds + 1);
    assert_eq!(cluster.at(STAYER).status().unheard, [""; 0]);
    assert!(!cluster.at(STAYER).roster("d1").stale);
}

/// Bug 3005. Two orders that are given at once can't always be put in order, so it takes several tries to get a doubt.
#[test]
fn a_reassignment_that_a_radio_is_in_doubt_about_awaits_it_no_longer_once_its_team_has_left() {
    let in_doubt = (1..=12).filter_map(|seed| {
        let mut cluster = Cluster::changing("2x2x1x1", false, &[], seed);
        cluster.run_for(20 * SECOND);
        let orders = [(STRIKE, CREW), ("d1", "d1-s2-c1")];
        let [_, id] = orders.map(|(issuer, to)| cluster.at(issuer).issue(reassignment(DEVICE, to)));
        cluster.run_for(20 * SECOND);
        (cluster.at(DEVICE).status().maybe_crew.as_deref() == Some("d1-s2-c1")).then_some((cluster, id))
    });
    let (mut cluster, id) = { in_doubt }.next().unwrap();
    assert_eq!(cluster.at("d1").roll_call(&id).pending, [DEVICE]);
    move_unit(&mut cluster, "ic", STRIKE, "d2");
    cluster.expect("it asks its holder no more", |cluster| cluster.at(DEVICE).status().maybe_crew.is_none());
    for node in ["d1", "ic"] {
        let roll = cluster.at(node).roll_call(&id);
        assert_eq!((roll.pending, roll.left), (vec![], vec![DEVICE.to_owned()]), "{node}");
    }
}

/// The team that it joins was once in `d1`. An old disk can't show that the crew was not there with it.
#[test]
fn an_upgraded_crew_leaves_every_unit_that_it_may_have_been_in_though_it_has_restarted_since() {
    let counts = [6, 5].map(|format| {
        let (mut cluster, crew) = (Cluster::changing("2x2x1x1", false, &[], 1), "d2-s1-c1");
        cluster.call("ic", transfer("d1-s2", "d2")).unwrap();
        cluster.relink("d1-s2", "d2");
        cluster.run_for(MINUTE);
        cluster.kill(crew);
        let mut image = cluster.disk(crew);
        image.insert(b"!".into(), vec![format]);
        let mut first = Guest::start(&cluster, crew, cluster.id(crew), image, 0).unwrap();
        first.run_for(&mut cluster, MINUTE);
        let mut second = Guest::start(&cluster, crew, cluster.id(crew), first.image(), SECOND).unwrap();
        let before = cluster.at("ic").counter("held_departures");
        cluster.call("ic", transfer(crew, "d1-s2")).unwrap();
        second.run_for(&mut cluster, 2 * MINUTE);
        cluster.at("ic").counter("held_departures") - before
    });
    assert_eq!(counts, [1, 2], "bug 3280");
}

/// It has heard its second parent, which was its standby, and so has stopped dialling the first.
#[test]
fn a_crew_that_loses_its_second_parent_on_the_way_to_a_third_dials_its_first() {
    let mut cluster = Cluster::changing("2x3x1x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    for parent in ["d1-s2", "d2-s2"] {
        cluster.call("ic", transfer(CREW, parent)).unwrap();
        cluster.run_for(MINUTE);
    }
    cluster.kill("d1-s2");
    cluster.run_for(MINUTE);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
}
