//! What goes round a relay, or has left it, is owed all that goes through it.

use echelon_api::{EventClass, NewEvent, Reply, Request};
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const SECOND_CREW: &str = "d1-s1-c2";

fn is_current(cluster: &mut Cluster, node: &str, of: &str) -> bool {
    matches!(cluster.call(node, Request::Roster(unit(of))), Ok(Reply::Roster(roster)) if !roster.stale)
}

/// Both devices of a crew leave it, these relays die, and all the rest restart.
fn after_leaving(shape: &str, dead: &[&str]) -> (Cluster, Vec<String>) {
    let mut cluster = Cluster::ready(shape, 1);
    for device in [DEVICE, MATE] {
        cluster.at(device).call(place("d1-s2-c1")).unwrap();
        cluster.walk(device, "d1-s2-c1");
    }
    dead.iter().for_each(|relay| cluster.kill(relay));
    cluster.run_for(MINUTE);
    let live: Vec<String> = cluster.names().into_iter().filter(|name| !dead.contains(&name.as_str())).collect();
    live.iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    (cluster, live)
}

#[test]
fn a_dead_crew_or_team_that_everyone_has_left_leaves_no_one_stale() {
    for (shape, dead) in [("1x2x1x2", &[CREW][..]), ("1x2x2x2", &[CREW, STRIKE]), ("1x2x1x2", &[CREW, STRIKE])] {
        let (mut cluster, live) = after_leaving(shape, dead);
        for node in &live {
            cluster.expect(node, |cluster| is_current(cluster, node, "d1"));
        }
        enrol(&mut cluster, newcomer("drone", "d1-s2-c1"));
    }
}

#[test]
fn a_dead_division_that_everyone_has_left_leaves_no_one_stale() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    revoke(&mut cluster, MATE);
    cluster.at(DEVICE).call(place("d2-s1-c1")).unwrap();
    cluster.walk(DEVICE, "d2-s1-c1");
    cluster.run_for(MINUTE);
    [MATE, CREW, STRIKE, "d1"].into_iter().for_each(|node| cluster.kill(node));
    ["ic", "d2"].into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.expect("ic is current", |cluster| is_current(cluster, "ic", "ic"));
    cluster.expect("so is the other division", |cluster| cluster.at("d2").status().unheard.is_empty());
}

/// It can't be told from one that has gone home.
#[test]
fn a_cut_off_team_whose_last_device_has_left_is_named_by_every_list_that_lacks_its_order() {
    let mut cluster = Cluster::ready("1x2x1x1", 2);
    let ridge = cluster.cut(STRIKE);
    cluster.at(DEVICE).call(place("d1-s2-c1")).unwrap();
    cluster.walk(DEVICE, "d1-s2-c1");
    let order = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.restart("d1", StartDisk::Kept);
    let has_order = |cluster: &mut Cluster| {
        let Ok(Reply::Commands(list)) = cluster.call("d1", Request::Commands(Default::default())) else { return false };
        let has_order = list.commands.iter().any(|command| command.id == order);
        let lacking = list.partial.into_iter().flat_map(|partial| [partial.out_of_reach, partial.behind]).flatten();
        assert!(has_order || list.unheard.into_iter().chain(lacking).any(|unit| unit.starts_with(STRIKE)));
        has_order
    };
    assert!(!cluster.run_until(2 * MINUTE, has_order) && is_current(&mut cluster, "d1", "d1"));
    cluster.mend(ridge);
    cluster.expect("the order", has_order);
}

#[test]
fn an_unheard_team_that_loses_its_last_device_stays_unheard_for_a_minute() {
    let mut cluster = Cluster::ready("1x2x1x1", 2);
    cluster.cut(STRIKE);
    cluster.restart("d1", StartDisk::Kept);
    cluster.run_for(MINUTE);
    cluster.at(DEVICE).call(place("d1-s2-c1")).unwrap();
    cluster.walk(DEVICE, "d1-s2-c1");
    assert!(!cluster.run_until(55 * SECOND, |cluster| is_current(cluster, "d1", "d1")));
    cluster.expect("it is current", |cluster| is_current(cluster, "d1", "d1"));
}

#[test]
fn a_team_or_division_that_only_an_old_disk_has_as_empty_stays_unheard() {
    for (shape, unit, parent, away) in [("1x2x1x1", STRIKE, "d1", "d1-s2-c1"), ("2x1x1x1", "d1", "ic", "d2-s1-c1")] {
        let mut cluster = Cluster::ready(shape, 3);
        let join = |cluster: &mut Cluster, crew| {
            cluster.at(DEVICE).call(place(crew)).unwrap();
            cluster.walk(DEVICE, crew);
            cluster.run_for(MINUTE);
        };
        join(&mut cluster, away);
        let old = cluster.snapshot(parent);
        join(&mut cluster, CREW);
        cluster.cut(unit);
        cluster.restart(parent, old);
        assert!(!cluster.run_until(2 * MINUTE, |cluster| is_current(cluster, parent, parent)), "{unit}");
    }
}

#[test]
fn a_crew_that_only_an_old_disk_has_as_empty_stays_unheard() {
    let mut cluster = Cluster::ready("1x1x2x1", 3);
    cluster.at(DEVICE).call(place(SECOND_CREW)).unwrap();
    cluster.run_for(MINUTE);
    let old = cluster.snapshot(STRIKE);
    cluster.at(DEVICE).call(place(CREW)).unwrap();
    cluster.run_for(MINUTE);
    cluster.cut(CREW);
    cluster.restart(STRIKE, old);
    assert!(!cluster.run_until(2 * MINUTE, |cluster| is_current(cluster, STRIKE, STRIKE)));
}

#[test]
fn the_only_device_of_a_dead_crew_becomes_current() {
    let mut cluster = Cluster::ready("1x1x2x1", 4);
    cluster.kill(CREW);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.expect("it is current", |cluster| is_current(cluster, DEVICE, CREW));
}

#[test]
fn a_node_alone_on_an_empty_disk_is_ready_and_stale() {
    let mut cluster = Cluster::ready("1x1x1x1", 5);
    cluster.cut("d1");
    cluster.restart("ic", StartDisk::Empty);
    cluster.expect("it is ready", |cluster| cluster.at("ic").is_ready());
    assert_eq!(cluster.at("ic").summary("ic").unheard, ["d1"]);
}

#[test]
fn a_node_on_a_detour_gets_its_own_units_summary() {
    for (seed, (node, parent, reporter)) in (1..).zip([(DEVICE, CREW, MATE), (CREW, STRIKE, "d1-s1-c2-u1")]) {
        let mut cluster = Cluster::ready("1x2x2x2", seed);
        cluster.cut_uplink(node, CutDirection::Both);
        cluster.cut_uplink(SECOND_CREW, CutDirection::Both);
        cluster.run_for(MINUTE);
        [reporter, DEVICE].into_iter().for_each(|device| _ = cluster.at(device).emit(reading("wind_kph", 90.0)));
        cluster.expect(node, |cluster| cluster.at(node).summary(parent).events == 2);
    }
}

#[test]
fn an_outage_is_filled_in_on_a_crew_that_a_detour_bypasses() {
    let mut cluster = Cluster::ready("1x1x2x1", 6);
    let report = |cluster: &mut Cluster, seconds| {
        for _ in 0..seconds {
            cluster.at(DEVICE).emit(fix(39.0));
            cluster.run_for(SECOND);
        }
    };
    cluster.cut_uplink(DEVICE, CutDirection::Both);
    cluster.run_for(30 * SECOND);
    report(&mut cluster, 10);
    cluster.kill(CREW);
    report(&mut cluster, 10);
    cluster.start(CREW, StartDisk::Kept);
    report(&mut cluster, 10);
    cluster.expect("all thirty whole", |cluster| {
        let events = cluster.at(CREW).page(EventClass::Telemetry, None).events;
        events.iter().filter(|event| event.whole).count() == 30
    });
}

fn mayday() -> NewEvent {
    NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, Some("trapped")) }
}

#[test]
fn an_ancestor_that_only_a_third_crew_reaches_gets_a_mayday() {
    let mut cluster = Cluster::ready("1x2x3x1", 7);
    let ridge = [STRIKE, "d1-s1-c3"];
    cluster.sever(|one, other| ridge.contains(&one) != ridge.contains(&other) && !one.contains("-u"));
    cluster.run_for(MINUTE);
    cluster.at(DEVICE).emit(mayday());
    let event = cluster.at(DEVICE).emit_critical("spot fire");
    for node in ["ic", STRIKE] {
        cluster.expect(node, |cluster| list(cluster, node).total == 1 && cluster.at(node).has_critical(&event));
    }
}

#[test]
fn a_team_on_a_detour_through_another_division_hears_past_a_dead_crew() {
    let mut cluster = Cluster::ready("2x2x2x2", 9);
    cluster.kill(CREW);
    cluster.sever(|one, other| {
        let has_ends =
            |ours: &str, theirs: &str| ours.starts_with("d1-s2") && (theirs == "d1" || theirs.starts_with(STRIKE));
        has_ends(one, other) || has_ends(other, one)
    });
    cluster.run_for(30 * SECOND);
    cluster.restart("d1-s2", StartDisk::Kept);
    cluster.expect("it is current", |cluster| is_current(cluster, "d1-s2", "d1"));
}

#[test]
fn a_cut_off_crew_hears_of_a_mayday_and_its_clearing_from_the_caller() {
    let mut cluster = Cluster::ready("1x1x3x1", 8);
    cluster.sever(|one, other| [one, other].contains(&"d1-s1-c3") && !one.contains("-u"));
    cluster.sever(|one, other| one == "d1-s1-c3-u1" && other != "d1-s1-c3");
    cluster.run_for(MINUTE);
    let id = cluster.at(DEVICE).emit(mayday());
    cluster.expect("the mayday", |cluster| list(cluster, "d1-s1-c3-u1").total == 1);
    clear(&mut cluster, "ic", &id);
    cluster.expect("the clearing", |cluster| list(cluster, "d1-s1-c3-u1").total == 0);
}

/// Bug 1092. The outage looks like heavy loss, for which a link is given five times as long.
#[test]
fn a_relay_soon_goes_round_a_parent_that_dies_just_as_its_link_is_back() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        cluster.run_for(MINUTE);
        let ridge = cluster.cut(STRIKE);
        cluster.run_for(30 * SECOND);
        cluster.mend(ridge);
        while !cluster.at(STRIKE).status().links.iter().any(|link| link.peer == "d1" && link.up) {
            cluster.run_for(SECOND / 50);
            assert!(cluster.now() < 5 * MINUTE);
        }
        cluster.kill("d1");
        // An order or a mayday that is fresh would take the spare link anyway.
        cluster.at(DEVICE).emit(fix(39.5));
        let has_turned = cluster.run_until(30 * SECOND, |cluster| cluster.at("ic").latitude(DEVICE) == Some(39.5));
        assert!(has_turned, "seed {seed}");
    }
}
