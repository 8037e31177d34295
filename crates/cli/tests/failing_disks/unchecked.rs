//! Nodes that serve before they have read all of their store.

use std::fs;

use echelon_node::Write;
use echelon_store::{Load, Store};
use rustix::process::Signal;

use super::at_boot::make_read_only;
use super::{Device, data, may_mount, with_shim};
use crate::common::{DEVICE, Incident};

/// Stopped.
fn with_a_large_store() -> Incident {
    let mut incident = Incident::lone_device();
    incident.stop(DEVICE, Signal::TERM);
    let ballast =
        |number: u16| Write::Put { key: [&b"~"[..], &number.to_be_bytes()].concat(), value: vec![0; 100_000] };
    let rows = Vec::from_iter((0..100).map(ballast));
    Store::open(&data(&incident, ""), Load::Device).unwrap().0.commit(&rows).unwrap();
    fs::write(incident.path("hang"), "").unwrap();
    incident
}

/// The check of its store stands still until the file `hang` is removed.
fn start_unchecked(incident: &mut Incident) {
    let mut command = with_shim(incident, Device::LINE.trim_end_matches(" --log=error"));
    command.env("HANG", incident.path("hang")).env("HANGS_IN", "audit").env("FAULT", incident.path("none"));
    incident.start_with(DEVICE, command);
}

fn assert_doubts_until_checked(incident: &Incident) {
    let (events, record) = (format!("events --node {DEVICE}"), format!("record --node {DEVICE}"));
    assert_eq!(incident.json(&events)["doubts"][0]["code"], "store_unchecked");
    assert!(incident.ok(&record).lines().last().unwrap().contains(",store_unchecked,"));
    fs::remove_file(incident.path("hang")).unwrap();
    incident.until(&events, |page| page["doubts"].is_null());
    assert!(!incident.ok(&record).contains("store_unchecked"));
}

/// Bug 2375.
#[test]
fn the_logs_of_a_large_store_are_in_doubt_until_it_has_been_checked() {
    let mut incident = with_a_large_store();
    start_unchecked(&mut incident);
    assert_doubts_until_checked(&incident);
}

#[test]
fn so_are_those_of_a_store_that_can_only_be_read() {
    if !may_mount() {
        return;
    }
    let mut incident = with_a_large_store();
    make_read_only(&data(&incident, "store"));
    start_unchecked(&mut incident);
    assert_eq!(incident.json(&format!("status --node {DEVICE}"))["cannot_save"], true);
    assert_doubts_until_checked(&incident);
}

/// Bug 2591.
#[test]
fn a_post_that_has_not_read_its_store_makes_no_archive() {
    let mut incident = Incident::new();
    incident.start("ic");
    incident.ok("order evacuate ic south");
    incident.stop("ic", Signal::TERM);
    // The store can't be opened while this is in its place.
    let (store, away) = (incident.folder("ic").data().join("store"), incident.path("away"));
    fs::rename(&store, &away).unwrap();
    fs::write(&store, "").unwrap();
    incident.start("ic");
    let page = incident.http("ic", "GET /v1/record/lines", &[], "").into_body().read_to_string().unwrap();
    let start = serde_json::from_str::<serde_json::Value>(&page).unwrap()["start"].as_str().map(str::to_owned);
    incident.refused("archive old.csv --to 2020-01-01", "can't open its store");
    assert!(!incident.path("old.csv").exists());

    incident.stop("ic", Signal::TERM);
    fs::remove_file(&store).and_then(|()| fs::rename(&away, &store)).unwrap();
    incident.start("ic");
    let archiving = format!("DELETE /v1/record?to=2020-01-01&start={}", start.unwrap());
    assert_eq!(incident.http("ic", &archiving, &[], "").status(), 409);
    incident.ok("archive old.csv --to 2020-01-01");
}
