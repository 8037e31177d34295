//! An evacuation follows the radios of each crew that left its target unknown to its issuer, and no others.

use echelon_api::{NewCommand, Request, RollCall, body_of};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const ADDED: &str = "d1-s1-c3";
const ROOKIE: &str = "d1-s1-c3-u1";

fn settled(shape: &str, has_deputy: bool, seed: u64) -> Cluster {
    let mut cluster = Cluster::changing(shape, has_deputy, &[], seed);
    cluster.run_for(20 * SECOND);
    cluster
}

fn move_unit(cluster: &mut Cluster, post: &str, unit: &str, parent: &str) {
    cluster.call(post, transfer(unit, parent)).unwrap();
    cluster.relink(unit, parent);
    cluster.run_for(30 * SECOND);
}

/// Cuts off `ic` or `d1`, without the units below it.
fn isolate(cluster: &mut Cluster, relay: &str) {
    let others: &[&str] = if relay == "ic" { &["ic2", "d1", "d2"] } else { &["ic", STRIKE, "d1-s2"] };
    cluster.partition([&[relay], others]);
}

fn evacuation_of_list(names: &[&str]) -> NewCommand {
    NewCommand { targets: names.iter().map(|&name| name.into()).collect(), ..evacuation("") }
}

fn with_added_crew(seed: u64) -> Cluster {
    let mut cluster = Cluster::changing("2x2x2x1", false, &[(STRIKE, "1")], seed);
    bring_in(&mut cluster, &[ADDED]);
    cluster.run_for(20 * SECOND);
    cluster
}

/// `ic` enrols a radio that stays off for now, and returns its key.
fn enrol_rookie(cluster: &mut Cluster) -> String {
    let key = key_from(cluster, "ic", enrolment(newcomer(ROOKIE, ADDED)));
    cluster.run_for(20 * SECOND);
    key
}

fn whole_roll_call(cluster: &mut Cluster, node: &str, id: &str) -> Option<RollCall> {
    let reply = cluster.call(node, Request::RollCall { id: id.into(), query: Default::default() });
    reply.ok().map(body_of!(RollCall)).filter(|roll| roll.partial.is_none() && !roll.stale)
}

/// For a minute, no node may have a whole roll call that does not await the radio. Each must then have a whole one.
#[track_caller]
fn assert_awaited(cluster: &mut Cluster, id: &str, radio: &str, nodes: &[&str], bug: &str) {
    for is_last in (0..=3_000).map(|step| step == 3_000) {
        cluster.run_for(SECOND / 50);
        for node in nodes {
            let roll = whole_roll_call(cluster, node, id);
            assert!(roll.as_ref().map_or(!is_last, |it| it.pending.contains(&radio.into())), "{bug}, {node}: {roll:?}");
        }
    }
}

#[test]
fn a_burnt_issuers_evacuation_is_not_whole_without_the_crew_that_was_moved_out() {
    let mut cluster = settled("2x2x2x1", false, 1);
    cluster.partition([&[STRIKE, "d1-s1-c2"], &["ic", CREW]]);
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(20 * SECOND);
    move_unit(&mut cluster, "ic", CREW, "d1-s2");
    cluster.kill(STRIKE);
    cluster.heal();
    cluster.run_for(MINUTE);
    move_unit(&mut cluster, "ic", "d1-s1-c2", "d1-s2");
    cluster.call("ic", retirement(STRIKE, true)).unwrap();
    cluster.run_for(MINUTE);
    let roll = cluster.at("ic").roll_call(&id);
    let is_named = [roll.pending, roll.left, roll.maybe_left].concat().contains(&DEVICE.into());
    assert!(is_named || roll.partial.is_some() || !cluster.at(DEVICE).entries_for(&id).is_empty(), "bug 2840");
}

#[test]
#[ignore = "slow"]
fn a_crew_that_is_moved_on_from_a_moved_team_stays_pending() {
    for seed in 1..=40 {
        let mut cluster = settled("2x3x1x1", true, seed);
        for post in ["ic", "ic2"] {
            cluster.call(post, enrolment(newcomer(&format!("Sent by {post}"), CREW))).unwrap();
        }
        cluster.run_for(30 * SECOND);
        cluster.partition([&["d1", "d1-s2"], &["ic", "ic2", STRIKE, "d1-s3"]]);
        cluster.run_for(3 * SECOND);
        let id = cluster.at("d1").evacuate(STRIKE);
        cluster.run_for(5 * SECOND);
        move_unit(&mut cluster, "ic2", STRIKE, "d2");
        for team in ["d1-s3", "d1-s2"] {
            cluster.call("ic", transfer(CREW, team)).unwrap();
            cluster.relink(CREW, team);
            cluster.run_for(2 * SECOND);
        }
        cluster.run_for(15 * SECOND);
        cluster.heal();
        let is_wrong = |cluster: &mut Cluster| {
            let roll = cluster.at("d1").roll_call(&id);
            roll.partial.is_none() && !roll.stale && !roll.left.is_empty()
        };
        assert!(!cluster.run_until(MINUTE, is_wrong), "bug 2841, seed {seed}");
    }
}

#[test]
fn an_old_evacuation_spares_a_crew_that_had_left_before_it() {
    let mut cluster = settled("2x2x1x1", false, 1);
    move_unit(&mut cluster, "ic", CREW, "d2-s1");
    cluster.run_for(MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(10 * SECOND);
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    cluster.cut("d1");
    ["d2-s2", "d2-s1"].iter().for_each(|team| move_unit(&mut cluster, "ic", CREW, team));
    assert!(cluster.at(DEVICE).entries_for(&id).is_empty());
    cluster.heal();
    cluster.run_for(MINUTE);
    assert!(cluster.at(DEVICE).entries_for(&id).is_empty(), "bug 2842");
}

#[test]
fn an_evacuation_of_a_list_follows_a_newcomer_that_its_issuer_never_knew() {
    for list in [&[STRIKE, "d1-s2"][..], &[STRIKE], &[ADDED, "d1-s2"]] {
        let mut cluster = with_added_crew(1);
        isolate(&mut cluster, "d1");
        let key = enrol_rookie(&mut cluster);
        let id = cluster.at("d1").issue(evacuation_of_list(list));
        move_unit(&mut cluster, "ic", ADDED, "d2-s1");
        cluster.heal();
        assert_awaited(&mut cluster, &id, ROOKIE, &["d1", "ic"], "bug 3001");
        cluster.start_new(ROOKIE, &key);
        cluster.expect("the newcomer has it", |cluster| !cluster.at(ROOKIE).entries_for(&id).is_empty());
    }
}

#[test]
fn an_evacuation_follows_a_newcomer_that_it_names_through_a_restart_of_its_issuer() {
    for seed in 1..=8 {
        let mut cluster = with_added_crew(seed);
        let key = enrol_rookie(&mut cluster);
        isolate(&mut cluster, "d1");
        let id = cluster.at("d1").issue(evacuation_of_list(&[ROOKIE, "d1-s2-c1-u1"]));
        move_unit(&mut cluster, "ic", ADDED, "d2-s1");
        cluster.restart("d1", StartDisk::Kept);
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(20 * SECOND);
        cluster.heal();
        assert_awaited(&mut cluster, &id, ROOKIE, &["d1", "ic"], "bug 3002");
        cluster.start_new(ROOKIE, &key);
        cluster.expect("the newcomer has it", |cluster| !cluster.at(ROOKIE).entries_for(&id).is_empty());
    }
}

#[test]
fn the_deputy_awaits_a_moved_crew_from_the_moment_that_it_has_a_returning_posts_order() {
    for seed in 1..=8 {
        let mut cluster = settled("2x2x1x1", true, seed);
        cluster.kill(DEVICE);
        isolate(&mut cluster, "ic");
        cluster.run_for(SECOND);
        let id = cluster.at("ic").evacuate(STRIKE);
        move_unit(&mut cluster, "ic2", CREW, "d2-s1");
        cluster.call("ic2", retirement(STRIKE, false)).unwrap();
        cluster.run_for(25 * SECOND);
        cluster.heal();
        assert_awaited(&mut cluster, &id, DEVICE, &["ic2", "ic"], "bug 3003");
    }
}

/// A notice follows no one, so only that list has the radios that have gone.
#[test]
fn no_post_is_whole_before_it_has_the_list_of_a_returning_issuer() {
    for (seed, issuer) in (1..=24).zip(["ic", "d1"].into_iter().cycle()) {
        let mut cluster = settled("2x2x1x1", true, seed);
        isolate(&mut cluster, issuer);
        cluster.run_for(SECOND);
        let id = cluster.at(issuer).issue(notice(STRIKE));
        move_unit(&mut cluster, "ic2", CREW, "d2-s1");
        cluster.run_for(25 * SECOND);
        cluster.heal();
        for _ in 0..1_000 {
            cluster.run_for(SECOND / 50);
            let roll = whole_roll_call(&mut cluster, "ic2", &id);
            assert!(roll.is_none_or(|roll| roll.left == [DEVICE]), "bug 3003, seed {seed}");
        }
        assert!(whole_roll_call(&mut cluster, "ic2", &id).is_some(), "seed {seed}");
    }
}

#[test]
fn a_radio_that_has_saved_its_retirement_takes_an_evacuation_that_follows_it() {
    let mut cluster = with_added_crew(1);
    isolate(&mut cluster, "d1");
    let key = enrol_rookie(&mut cluster);
    cluster.start_new(ROOKIE, &key);
    cluster.run_for(20 * SECOND);
    let id = cluster.at("d1").evacuate("d1");
    move_unit(&mut cluster, "ic", ADDED, "d2-s1");
    cluster.call("ic", retirement(ADDED, false)).unwrap();
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert!(!cluster.at(ROOKIE).entries_for(&id).is_empty(), "bug 2843");
}

#[test]
fn an_evacuation_follows_a_radio_whose_move_into_the_crew_only_the_issuer_had_heard_of() {
    let (mut cluster, walker) = (settled("2x1x2x1", false, 1), "d1-s1-c2-u1");
    cluster.partition([&["d1"], &["ic", CREW]]);
    cluster.call(walker, place(CREW)).unwrap();
    cluster.expect("d1 has its card", |cluster| cluster.at("d1").summary(CREW).devices == 2);
    cluster.kill(walker);
    cluster.run_for(MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    move_unit(&mut cluster, "ic", CREW, "d2-s1");
    cluster.expect("the crew has left", |cluster| {
        units_at(cluster, "ic").units.iter().all(|unit| unit.also_under.is_empty())
    });
    cluster.heal();
    assert_awaited(&mut cluster, &id, walker, &["d1"], "a radio that its crew never heard");
    cluster.walk(walker, CREW);
    cluster.start(walker, StartDisk::Kept);
    cluster.expect("the radio has it", |cluster| !cluster.at(walker).entries_for(&id).is_empty());
}

#[test]
fn a_moved_crew_lists_an_old_evacuation_only_while_that_follows_one_of_its_radios() {
    let mut cluster = settled("2x1x1x2", false, 1);
    cluster.kill(DEVICE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(10 * SECOND);
    move_unit(&mut cluster, "ic", CREW, "d2-s1");
    let listing = |cluster: &mut Cluster| {
        [CREW, "d2-s1", MATE].map(|node| {
            let reply = cluster.call(node, Request::Commands(Default::default())).unwrap();
            body_of!(Commands)(reply).commands.iter().any(|command| command.id == id)
        })
    };
    assert_eq!(listing(&mut cluster), [true, true, false]);
    revoke(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    assert_eq!(listing(&mut cluster), [false; 3], "bug 3004");
}

#[test]
fn an_evacuation_follows_a_radio_that_its_emptied_crew_has_forgotten() {
    let (mut cluster, walker) = (settled("2x2x2x1", true, 1), "d1-s2-c1-u1");
    cluster.partition([&["ic", "d1"], &["ic2", "d2"]]);
    cluster.call(walker, place(CREW)).unwrap();
    cluster.walk(walker, CREW);
    cluster.run_for(MINUTE);
    cluster.kill(walker);
    let id = cluster.at("ic").evacuate("d1");
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [walker]);
    cluster.kill(CREW);
    move_unit(&mut cluster, "ic2", CREW, "d2-s2");
    cluster.partition([&[], &[CREW]]);
    cluster.start(CREW, StartDisk::Empty);
    cluster.expect("the move is saved", |cluster| {
        units_at(cluster, "ic2").units.iter().all(|unit| unit.also_under.is_empty())
    });
    ["ic", "d1", STRIKE].iter().for_each(|relay| cluster.restart(relay, StartDisk::Kept));
    cluster.run_for(10 * SECOND);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.start(walker, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    assert!(!cluster.at(walker).entries_for(&id).is_empty(), "bug 3281");
}

#[test]
fn an_evacuation_names_few_departures_and_still_spares_every_crew_that_had_left() {
    let mut cluster = settled("2x2x20x1", false, 1);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.relink(STRIKE, "d2");
    cluster.run_for(MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(MINUTE);
    for node in ["d1", "ic"] {
        let roll = whole_roll_call(&mut cluster, node, &id).unwrap();
        assert_eq!((roll.targets, roll.applied), (20, 20), "{node}: {roll:?}");
    }
    for radio in (1..=20).map(|crew| format!("d1-s1-c{crew}-u1")) {
        assert_eq!(cluster.at(&radio).entries_for(&id), [], "{radio}");
    }
}
