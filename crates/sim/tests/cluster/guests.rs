//! A radio that has been given a crew that it can't hear, or that goes round its own, is owed all that a member is.

use crate::support::*;
use echelon_api::{MaydaysQuery, NewEvent, Reply, Request};
use echelon_sim::{Cluster, SECOND, StartDisk};

const OTHER_TEAM: &str = "d1-s2-c1";
const OTHER_DIVISION: &str = "d2-s1-c1";

fn call_mayday(cluster: &mut Cluster, device: &str, text: &str) -> String {
    let event = event(echelon_api::EventClass::Critical, Some(text));
    cluster.at(device).emit(NewEvent { kind: Some("mayday".to_owned()), ..event })
}

fn maydays_on(cluster: &mut Cluster, node: &str) -> Vec<String> {
    let Ok(Reply::Maydays(list)) = cluster.call(node, Request::Maydays(MaydaysQuery::default())) else { panic!() };
    list.maydays.into_iter().map(|mayday| mayday.text).collect()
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
