//! Both posts change the tree while they can't hear each other.

use echelon_api::{CommandsQuery, ErrorCode, NewMessage, Request};
use echelon_sim::{Cluster, SECOND};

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

#[test]
fn a_unit_that_is_added_under_a_retired_one_stays_and_needs_a_parent() {
    let added = vec![addition("Hotshots", "d3-s1"), enrolment(newcomer("Saw 1", "Hotshots"))];
    let mut cluster = after_both([added, vec![retirement("d3-s1", false)]]);
    assert_eq!(names_in(&mut cluster, "ic2", "d3"), ["Saw 1"]);
    assert_alarm_until(&mut cluster, "needs_parent", "Hotshots", transfer("Hotshots", STRIKE));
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
