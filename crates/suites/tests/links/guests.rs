//! A radio that has been given a crew that it can't hear, or that goes round its own, is owed all that a member is.

mod picture;
mod records;
mod search;

use echelon_api::{CommandsQuery, EntryType, NewCommand, NewEvent, Reply, Request};
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const OTHER_TEAM: &str = "d1-s2-c1";
const OTHER_DIVISION: &str = "d2-s1-c1";

fn call_mayday(cluster: &mut Cluster, device: &str, text: &str) -> String {
    let event = event(echelon_api::EventClass::Critical, Some(text));
    cluster.at(device).emit(NewEvent { kind: Some("mayday".to_owned()), ..event })
}

fn maydays_on(cluster: &mut Cluster, node: &str) -> Vec<String> {
    list(cluster, node).maydays.into_iter().map(|mayday| mayday.text).collect()
}

/// It stays where it stands.
fn reassign(cluster: &mut Cluster, crew: &str) {
    cluster.at("ic").issue(reassignment(DEVICE, crew));
    cluster.expect("the move", |cluster| cluster.at(DEVICE).status().parent.unwrap() == crew);
}

#[track_caller]
fn expect_guest_service(cluster: &mut Cluster, host: &str) {
    call_mayday(cluster, DEVICE, host);
    cluster.expect("the mayday", |cluster| maydays_on(cluster, "ic").iter().any(|text| text == host));
    cluster.expect_service(DEVICE);
    cluster.expect("the host is named", |cluster| cluster.at(DEVICE).status().stranger.as_deref() == Some(host));
}

#[test]
fn a_reassigned_radio_is_served_by_its_old_crew_until_it_hears_the_new() {
    for (seed, crew) in (1..).zip([OTHER_TEAM, OTHER_DIVISION]) {
        let mut cluster = Cluster::ready("2x2x1x1", seed);
        reassign(&mut cluster, crew);
        expect_guest_service(&mut cluster, CREW);
        assert_eq!(cluster.at("ic").summary(crew).present, 2);
        cluster.walk(DEVICE, crew);
        cluster.expect_service(DEVICE);
        cluster.expect("it lets its host go", |cluster| {
            let status = cluster.at(DEVICE).status();
            status.stranger.is_none() && status.links.iter().map(|link| &link.peer).eq([crew])
        });
    }
}

#[test]
fn a_guest_keeps_its_host_through_a_second_reassignment_and_outlives_its_relay() {
    let mut cluster = Cluster::ready("2x2x2x1", 3);
    reassign(&mut cluster, OTHER_TEAM);
    reassign(&mut cluster, OTHER_DIVISION);
    cluster.expect_service(DEVICE);
    cluster.kill(CREW);
    expect_guest_service(&mut cluster, "d1-s1-c2");
}

#[test]
fn a_guest_finds_its_host_again_when_both_have_restarted() {
    let mut cluster = Cluster::ready("1x3x1x1", 4);
    reassign(&mut cluster, OTHER_TEAM);
    cluster.walk(DEVICE, OTHER_TEAM);
    reassign(&mut cluster, "d1-s3-c1");
    cluster.kill(DEVICE);
    cluster.restart(OTHER_TEAM, StartDisk::Kept);
    cluster.start(DEVICE, StartDisk::Kept);
    expect_guest_service(&mut cluster, OTHER_TEAM);
}

#[test]
fn a_radio_that_walks_over_at_once_names_no_stranger() {
    let mut cluster = Cluster::ready("1x2x2x1", 5);
    cluster.kill(OTHER_TEAM);
    cluster.at(DEVICE).call(place(OTHER_TEAM)).unwrap();
    cluster.walk(DEVICE, OTHER_TEAM);
    assert!(!cluster.run_until(MINUTE, |cluster| cluster.at(DEVICE).status().stranger.is_some()));
}

#[test]
fn no_false_beckon_shuts_out_the_true_one() {
    let mut cluster = Cluster::ready("1x12x1x1", 6);
    cluster.walk(DEVICE, OTHER_TEAM);
    cluster.at(DEVICE).call(place(OTHER_TEAM)).unwrap();
    cluster.run_for(30 * SECOND);
    cluster.restart(DEVICE, StartDisk::Empty);
    for team in 3..=12 {
        let beckon = [&[0xc3], &cluster.id(&format!("d1-s{team}-c1")).0.to_be_bytes()[..]].concat();
        cluster.inject(cluster.id(OTHER_TEAM), cluster.id(DEVICE), beckon);
    }
    call_mayday(&mut cluster, DEVICE, "trapped");
    cluster.expect("the mayday", |cluster| maydays_on(cluster, "ic") == ["trapped"]);
}

fn expect_cancellation(cluster: &mut Cluster, issuer: &str, id: &str) {
    cluster.call(issuer, cancel(id)).unwrap();
    cluster.expect("the cancellation", |cluster| cluster.at(DEVICE).entries_for(id).contains(&EntryType::Cancelled));
    cluster.expect("its confirmation", |cluster| cluster.at(issuer).roll_call(id).pending.is_empty());
}

fn join(cluster: &mut Cluster, crew: &str) {
    cluster.at(DEVICE).call(place(crew)).unwrap();
    cluster.walk(DEVICE, crew);
    cluster.run_for(30 * SECOND);
}

#[test]
fn a_cancellation_follows_a_guest() {
    for (seed, host) in (1..).zip([CREW, OTHER_TEAM, OTHER_DIVISION]) {
        let mut cluster = Cluster::ready("2x3x1x1", seed);
        let order = cluster.at(STRIKE).evacuate(DEVICE);
        cluster.expect_delivery(DEVICE, &order);
        join(&mut cluster, host);
        reassign(&mut cluster, "d1-s3-c1");
        cluster.run_for(30 * SECOND);
        expect_cancellation(&mut cluster, STRIKE, &order);
    }
}

#[test]
fn a_cancellation_follows_a_mover_on_a_detour() {
    let mut cluster = Cluster::ready("1x2x2x1", 7);
    let order = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.expect_delivery(DEVICE, &order);
    join(&mut cluster, OTHER_TEAM);
    cluster.cut_uplink(DEVICE, CutDirection::Both);
    cluster.run_for(30 * SECOND);
    expect_cancellation(&mut cluster, STRIKE, &order);
}

#[test]
fn a_guest_lists_its_teams_maydays_and_orders_and_hears_of_its_own_clearing() {
    for (seed, crew) in (1..).zip([OTHER_TEAM, OTHER_DIVISION]) {
        let mut cluster = Cluster::ready("2x2x1x1", seed);
        let mate = format!("{crew}-u1");
        call_mayday(&mut cluster, &mate, "earlier");
        let own = call_mayday(&mut cluster, DEVICE, "own");
        reassign(&mut cluster, crew);
        cluster.run_for(30 * SECOND);
        clear(&mut cluster, "ic", &own);
        call_mayday(&mut cluster, &mate, "later");
        cluster.expect("the list", |cluster| maydays_on(cluster, DEVICE) == ["later", "earlier"]);
        let order = cluster.at(crew).evacuate(&mate);
        cluster.expect("the mate's order", |cluster| {
            let query = CommandsQuery { unit: Some(crew.to_owned()), ..CommandsQuery::default() };
            let Ok(Reply::Commands(list)) = cluster.call(DEVICE, Request::Commands(query)) else { panic!() };
            list.commands.iter().any(|command| command.id == order)
        });
    }
}

#[test]
fn an_expiry_follows_a_mover_that_was_off() {
    for (seed, off_for) in (1..).zip([10 * SECOND, 4 * MINUTE]) {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        let order = cluster.at(STRIKE).issue(NewCommand { expires_s: Some(240), ..evacuation(STRIKE) });
        let expires_at = cluster.now() + 4 * MINUTE;
        cluster.expect_delivery(DEVICE, &order);
        join(&mut cluster, OTHER_DIVISION);
        cluster.kill(DEVICE);
        cluster.run_for(2 * MINUTE + off_for);
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.run_for(expires_at.saturating_sub(cluster.now()));
        cluster.expect("the expiry", |cluster| {
            let reply = cluster.call(DEVICE, Request::Tallies(CommandsQuery::default()));
            matches!(reply, Ok(Reply::Tallies(list)) if list.tallies.is_empty())
        });
    }
}

#[test]
#[ignore = "slow"]
fn hundreds_of_guests_of_one_team_all_get_their_new_teams_order() {
    let mut cluster = Cluster::ready("1x2x6x50", 8);
    cluster.at("ic").issue(reassignment(STRIKE, OTHER_TEAM));
    cluster.expect("the moves", |cluster| cluster.at("ic").summary(STRIKE).devices == 0);
    let order = cluster.at("d1-s2").evacuate("d1-s2");
    cluster.expect("every name", |cluster| cluster.at("d1-s2").roll_call(&order).applied == 600);
}

#[test]
fn a_radio_that_was_reassigned_while_off_finds_the_team_that_it_stands_with() {
    for (seed, crew) in (1..).zip([OTHER_TEAM, "d4-s5-c1"]) {
        let mut cluster = Cluster::ready("4x5x1x1", seed);
        cluster.kill(DEVICE);
        cluster.at("ic").issue(reassignment(DEVICE, crew));
        cluster.walk(DEVICE, crew);
        cluster.start(DEVICE, StartDisk::Kept);
        call_mayday(&mut cluster, DEVICE, "trapped");
        cluster.expect("the mayday", |cluster| maydays_on(cluster, "ic") == ["trapped"]);
        cluster.expect("the move", |cluster| cluster.at(DEVICE).status().parent.unwrap() == crew);
        cluster.expect_service(DEVICE);
    }
}

#[test]
fn a_visitor_on_an_empty_disk_finds_the_one_crew_in_range_although_that_has_restarted() {
    let mut cluster = Cluster::ready("1x2x3x1", 9);
    join(&mut cluster, "d1-s2-c3");
    cluster.sever(|lower, upper| lower == DEVICE && upper != "d1-s2-c3");
    cluster.kill(DEVICE);
    cluster.restart("d1-s2-c3", StartDisk::Kept);
    cluster.start(DEVICE, StartDisk::Empty);
    call_mayday(&mut cluster, DEVICE, "trapped");
    cluster.expect("the mayday", |cluster| maydays_on(cluster, "ic") == ["trapped"]);
    cluster.expect_service(DEVICE);
}

#[test]
fn a_lost_radio_searches_on_past_a_crew_that_is_cut_off() {
    let mut cluster = Cluster::ready("3x4x1x1", 11);
    cluster.cut("d1-s2");
    cluster.walk(DEVICE, OTHER_TEAM);
    cluster.bring_in_range(DEVICE, "d3-s4-c1");
    call_mayday(&mut cluster, DEVICE, "trapped");
    cluster.expect("the mayday", |cluster| maydays_on(cluster, "ic") == ["trapped"]);
    cluster.expect_service(DEVICE);
}

#[test]
fn a_lost_radio_that_hears_every_team_while_ic_is_dead_keeps_few_of_them() {
    let mut cluster = Cluster::ready("1x20x1x1", 12);
    cluster.kill("ic");
    cluster.walk(DEVICE, OTHER_TEAM);
    (3..=20).for_each(|team| cluster.bring_in_range(DEVICE, &format!("d1-s{team}-c1")));
    cluster.run_for(5 * MINUTE);
    let status = cluster.at(DEVICE).status();
    assert!(status.stranger.is_some() && status.links.len() <= 9, "{:?}", status.links);
}
