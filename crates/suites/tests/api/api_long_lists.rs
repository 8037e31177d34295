//! No list hides what is live, however long it is.

use std::collections::BTreeSet;

use echelon_api::*;
use echelon_incident::Settings;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

fn tallies(cluster: &mut Cluster, node: &str) -> Tallies {
    let query = CommandsQuery { state: Some(StateFilter::All), ..CommandsQuery::default() };
    let Ok(Reply::Tallies(list)) = cluster.call(node, Request::Tallies(query)) else { panic!("no tallies") };
    list
}

#[test]
fn the_pages_of_maydays_have_every_one() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(DEVICE);
    let raised: BTreeSet<String> =
        (0..300).map(|_| cluster.at(DEVICE).emit(critical("mayday", &"x".repeat(1_000)))).collect();
    let (mut pages, mut seen, mut from) = (0, BTreeSet::new(), None);
    while pages == 0 || from.is_some() {
        let read = Request::Maydays(MaydaysQuery { from, ..MaydaysQuery::default() });
        let Ok(Reply::Maydays(page)) = cluster.call(DEVICE, read) else { panic!("no page") };
        seen.extend(page.maydays.into_iter().map(|mayday| mayday.id));
        (pages, from) = (pages + 1, page.rest);
        assert!(pages < 10);
    }
    assert!(pages > 2 && seen == raised, "{} in {pages} pages", seen.len());
}

#[test]
fn the_first_page_of_maydays_has_every_caller() {
    let mut cluster = Cluster::ready("1x1x3x10", 1);
    // Each of these takes six bytes as JSON.
    let text = "\u{1}".repeat(1_000);
    for device in cluster.names().iter().filter(|name| name.contains("-u")) {
        cluster.at(device).emit(critical("mayday", &text));
    }
    cluster.expect("all have come", |cluster| list(cluster, STRIKE).total == 30);
    assert_eq!(list(&mut cluster, STRIKE).maydays.len(), 30);
}

#[test]
fn a_mayday_that_was_held_up_is_listed_after_a_newer_one() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let ridge = cluster.cut(DEVICE);
    let older = cluster.at(DEVICE).emit(critical("mayday", ""));
    cluster.run_for(20 * SECOND);
    let newer = cluster.at(MATE).emit(critical("mayday", ""));
    cluster.expect("the newer has come", |cluster| list(cluster, "ic").total == 1);
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    assert_eq!(Vec::from_iter(list(&mut cluster, "ic").maydays.into_iter().map(|mayday| mayday.id)), [newer, older]);
}

#[test]
fn no_flood_of_one_kind_of_order_hides_another_from_the_tallies() {
    for flood in [reassignment(DEVICE, CREW), notice(DEVICE)] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        cluster.cut(DEVICE);
        let (evacuation, standing) = (cluster.at(CREW).evacuate(CREW), cluster.at(CREW).issue(notice(CREW)));
        cluster.call(CREW, cancel(&evacuation)).unwrap();
        let is_ended = flood.kind == CommandKind::Notice;
        for _ in 0..210 {
            let id = cluster.at(CREW).issue(flood.clone());
            if is_ended {
                cluster.call(CREW, cancel(&id)).unwrap();
            }
        }
        let list = tallies(&mut cluster, CREW);
        assert_eq!((list.tallies.len(), list.total, list.standing), (200, 212, if is_ended { 1 } else { 211 }));
        assert!([evacuation, standing].iter().all(|id| list.tallies.iter().any(|tally| tally.command.id == *id)));
    }
}

#[test]
fn past_the_cap_on_telemetry_an_origin_still_has_its_replaced_radio_s() {
    let mut cluster = ready_with("1x1x1x2", Settings { telemetry_cap_kib: 16, ..Settings::default() });
    cluster.at(DEVICE).emit(reading("wind_kph", 90.0));
    cluster.run_for(30 * SECOND);
    enrol(&mut cluster, replacement(DEVICE));
    for _ in 0..100 {
        cluster.at(MATE).emit(event(EventClass::Telemetry, Some(&"wind is steady ".repeat(20))));
        cluster.run_for(SECOND);
    }
    assert!(cluster.at("ic").counter("history_trims") > 0);
    let read = Request::Events(EventsQuery { origin: Some(DEVICE.to_owned()), ..EventsQuery::default() });
    let Ok(Reply::Events(page)) = cluster.call("ic", read) else { panic!("no page") };
    assert_eq!(Vec::from_iter(page.events.iter().map(|event| &event.origin)), [DEVICE]);
}
