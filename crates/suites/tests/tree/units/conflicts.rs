//! Both posts change the tree while they can't hear each other.

use echelon_api::{CommandsQuery, ErrorCode, NewMessage, Request};
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::{FAR, alarm, names_in};
use echelon_suites::*;

const POSTS: [&str; 2] = ["ic", "ic2"];

/// Once every node has the same tree again.
fn after_both(requests: [Vec<Request>; 2]) -> Cluster {
    let mut cluster = Cluster::changing("3x1x1x1", true, &[], 1);
    cluster.cut("ic2");
    for (post, requests) in POSTS.into_iter().zip(requests) {
        requests.into_iter().for_each(|request| drop(cluster.call(post, request).unwrap()));
    }
    cluster.run_for(20 * SECOND);
    cluster.heal();
    cluster.run_for(MINUTE);
    for node in ["ic2", DEVICE, FAR] {
        assert_eq!(units_at(&mut cluster, node).units, units_at(&mut cluster, "ic").units, "{node}");
    }
    cluster
}

fn assert_alarm_until(cluster: &mut Cluster, code: &str, name: &str, remedy: Request) {
    assert_eq!(POSTS.map(|post| alarm(cluster, post, code)), [[name]; 2]);
    cluster.call("ic2", remedy).unwrap();
    cluster.expect("the alarm ends", |cluster| POSTS.iter().all(|post| alarm(cluster, post, code).is_empty()));
}

#[test]
fn of_two_moves_one_wins_everywhere_and_the_other_is_an_alarm() {
    let mut cluster = after_both([vec![transfer(STRIKE, "d2")], vec![transfer(STRIKE, "d3")]]);
    let winner = parent_at(&mut cluster, "ic", STRIKE).unwrap();
    assert_ne!(winner, "d1");
    assert_alarm_until(&mut cluster, "change_lost", STRIKE, transfer(STRIKE, &winner));
    cluster.expect_service(DEVICE);
}

#[test]
fn of_two_rates_one_wins_everywhere_and_neither_post_gives_the_others() {
    let mut cluster = after_both([vec![rate(STRIKE, 9.6)], vec![rate(STRIKE, 19.2), rate("ic2", 64.0)]]);
    assert_alarm_until(&mut cluster, "change_lost", STRIKE, rate(STRIKE, 9.6));
    assert_eq!(Vec::from_iter(units_at(&mut cluster, "ic").units.iter().filter_map(|unit| unit.kbps)), [64.0, 9.6]);
    assert_eq!(cluster.at("ic").refusal(rate("ic2", 1.0)), ErrorCode::Forbidden);
}

#[test]
fn a_retirement_beats_a_move_of_its_unit() {
    let mut cluster = after_both([vec![transfer(CREW, "d2-s1")], vec![retirement(STRIKE, false)]]);
    assert_eq!((parent_at(&mut cluster, "ic", CREW), names_in(&mut cluster, "d2", "d2")), (None, vec![FAR.into()]));
    assert_alarm_until(&mut cluster, "change_lost", CREW, retirement(CREW, false));
}

#[test]
fn a_unit_that_is_moved_under_a_retired_one_stays_where_it_was() {
    let mut cluster = after_both([vec![transfer(CREW, "d3-s1")], vec![retirement("d3-s1", false)]]);
    assert_eq!(parent_at(&mut cluster, "ic", CREW).unwrap(), STRIKE);
    cluster.expect_service(DEVICE);
    assert_alarm_until(&mut cluster, "change_lost", CREW, transfer(CREW, STRIKE));
}

/// `ic` moves `CREW` or its team to the third division, while the deputy retires the new parent. A caller in it has a mayday open.
fn with_a_lost_move(unit: &str, parent: &str, is_saved: bool, has_rival: bool) -> (Cluster, String) {
    let mut cluster = Cluster::changing("3x1x1x1", true, &[], 1);
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "Broken leg"));
    cluster.cut("ic2");
    cluster.call("ic2", retirement(parent, true)).unwrap();
    if has_rival {
        cluster.call("ic2", transfer(unit, &parent.replace("d3", "d2"))).unwrap();
    }
    if !is_saved {
        cluster.kill(parent);
    }
    cluster.call("ic", transfer(unit, parent)).unwrap();
    cluster.run_for(30 * SECOND);
    (cluster, mayday)
}

/// Bug 3541.
#[test]
fn only_the_chain_that_a_unit_ends_in_lists_its_maydays_after_a_move_has_lost_to_a_retirement() {
    for (unit, parent) in [(CREW, "d3-s1"), (STRIKE, "d3")] {
        for (is_saved, has_rival) in [(false, false), (true, false), (false, true), (true, true)] {
            let (mut cluster, mayday) = with_a_lost_move(unit, parent, is_saved, has_rival);
            cluster.heal();
            if !is_saved && parent == "d3" {
                cluster.run_for(MINUTE);
                cluster.start(parent, StartDisk::Kept);
            }
            cluster.run_for(2 * MINUTE);
            for division in ["d1", "d2", "d3"] {
                let (list, is_home) = (list(&mut cluster, division), division == if has_rival { "d2" } else { "d1" });
                let ids = Vec::from_iter(list.maydays.iter().map(|it| &it.id));
                let expected = (false, Vec::from_iter(is_home.then_some(&mayday)));
                assert_eq!((list.stale, ids), expected, "{unit} on {division}, {is_saved} {has_rival}");
            }
            assert_eq!(alarm(&mut cluster, "ic", "change_lost"), [unit]);
        }
    }
}

#[test]
fn the_retired_chains_evacuation_follows_a_crew_that_gives_up_its_move() {
    let (mut cluster, mayday) = with_a_lost_move(CREW, "d3-s1", true, false);
    clear(&mut cluster, "ic", &mayday);
    cluster.run_for(20 * SECOND);
    cluster.kill(DEVICE);
    let id = cluster.at("d3").evacuate("d3");
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert!(units_at(&mut cluster, "d3").units.iter().all(|unit| unit.also_under.is_empty()));
    assert_eq!(cluster.at("d3").roll_call(&id).pending, [DEVICE]);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
    let later = cluster.at("d3").evacuate("d3");
    assert_eq!(cluster.at("d3").roll_call(&later).targets, 0);
}

#[test]
fn the_retired_chain_lists_a_silent_caller_until_its_crew_has_heard_it() {
    let (mut cluster, _) = with_a_lost_move(CREW, "d3-s1", true, false);
    cluster.kill(DEVICE);
    cluster.heal();
    cluster.run_for(3 * MINUTE);
    let maydays = list(&mut cluster, "d3");
    assert_eq!((maydays.total, maydays.stale), (1, true));
    cluster.start(DEVICE, StartDisk::Kept);
    expect_open(&mut cluster, &["d3"], &[]);
}

#[test]
fn a_unit_that_is_added_under_a_retired_one_stays_and_needs_a_parent() {
    let added = vec![addition("Hotshots", "d3-s1"), enrolment(newcomer("Saw 1", "Hotshots"))];
    let mut cluster = after_both([added, vec![retirement("d3-s1", false)]]);
    assert_eq!(names_in(&mut cluster, "ic2", "d3"), ["Saw 1"]);
    assert_alarm_until(&mut cluster, "needs_parent", "Hotshots", transfer("Hotshots", STRIKE));
}

/// Bug 4150. In the longer cut, the other divisions forget the retired team before they hear of its crew.
#[test]
fn every_node_lists_a_crew_that_serves_under_a_retired_team_that_was_added() {
    for cut_for in [20 * SECOND, 25 * MINUTE] {
        let mut cluster = Cluster::changing("2x1x1x1", true, &[], 1);
        cluster.call("ic", addition("Team 9", "d1")).unwrap();
        cluster.expect("ic2 has the team", |cluster| parent_at(cluster, "ic2", "Team 9").is_some());
        cluster.cut("ic2");
        cluster.call("ic2", addition("Hotshots", "Team 9")).unwrap();
        cluster.call("ic", retirement("Team 9", true)).unwrap();
        cluster.run_for(cut_for);
        cluster.heal();
        cluster.expect("ic has the crew", |cluster| parent_at(cluster, "ic", "Hotshots").is_some());
        let units = units_at(&mut cluster, "ic").units;
        let far = ["d2", "d2-s1-c1-u1"];
        cluster.expect("all have it", |cluster| far.iter().all(|node| units_at(cluster, node).units == units));
        for node in far {
            cluster.restart(node, StartDisk::Empty);
            cluster.run_for(MINUTE);
            assert_eq!(units_at(&mut cluster, node).units, units, "{node}");
        }
    }
}

#[test]
fn two_units_of_one_name_both_stand_and_an_order_to_that_name_awaits_both() {
    let crew_of = |radio| vec![addition("Hotshots", STRIKE), enrolment(newcomer(radio, "Hotshots"))];
    let mut cluster = after_both([crew_of("Saw 1"), crew_of("Saw 2")]);
    let id = cluster.at("ic").evacuate("Hotshots");
    assert_eq!(cluster.at("ic").roll_call(&id).pending, ["Saw 1", "Saw 2"]);
    assert_eq!(cluster.at("ic").refusal(retirement("Hotshots", true)), ErrorCode::Conflict);
    assert_eq!(cluster.at("ic").refusal(Request::Roster(unit("Hotshots"))), ErrorCode::Conflict);
    cluster.call("ic", Request::Summaries(unit(STRIKE))).unwrap();
    let code = units_at(&mut cluster, "ic").units.pop().unwrap().code.unwrap();
    assert_alarm_until(&mut cluster, "one_name_two_units", "Hotshots", retirement(&code, true));
}

/// Bug 2421.
#[test]
fn in_a_read_or_a_message_a_shared_name_means_the_one_unit_that_is_above_or_below() {
    let team_of = |division, crew| vec![addition("Hot", division), transfer(crew, "Hot")];
    let mut cluster = after_both([team_of("d1", CREW), team_of("d2", "d2-s1-c1")]);
    for (division, device) in [("d1", DEVICE), ("d2", FAR)] {
        let orders = CommandsQuery { unit: Some("Hot".into()), ..CommandsQuery::default() };
        for read in [Request::Tallies(orders), Request::Summaries(unit("Hot"))] {
            cluster.call(division, read).unwrap();
        }
        let message = NewMessage { to: "Hot".into(), text: "Spot fire".into() };
        cluster.call(device, Request::Say { message, key: None }).unwrap();
    }
}
