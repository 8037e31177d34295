//! Repeaters, on real processes.

mod common;

use std::fs;

use common::{DEVICE, Incident};
use rustix::process::Signal;
use serde_json::{Value, json};

fn row<'a>(units: &'a Value, name: &str) -> Option<&'a Value> {
    units["units"].as_array()?.iter().find(|unit| unit["name"] == name)
}

#[test]
fn a_repeater_is_added_replaced_and_retired_and_is_in_no_roll_call() {
    let mut incident = Incident::whole();
    assert!(incident.ok("unit add Air --repeater --address 127.0.0.1:9").contains("Added Air as a repeater."));
    let units = incident.until("units --node d1-s1-c2", |units| row(units, "Air").is_some());
    assert_eq!(row(&units, "Air").unwrap()["tier"], "repeater");
    // It has yet to start.
    let roll = incident.json("order evacuate ic Leave --wait");
    assert!(roll["applied"] == 4 && roll["stale"] != true && roll["partial"].is_null(), "{roll:#}");

    incident.start("Air");
    incident.until("status --node Air", |it| {
        it["tier"] == "repeater" && it["state"] == "ready" && it["chain"][0]["in_reach"] == true
    });
    for (line, cause) in [
        ("enrol Pilot --crew Air", "Air is a repeater, which has no members"),
        (&format!("order reassign {DEVICE} --to Air"), "Air is a repeater, which has no members"),
        (&format!("move Air --node {DEVICE}"), "Air is a repeater, which has no members"),
        ("order evacuate Air Leave", "takes no orders"),
        ("order evacuate d1 Leave --node Air", "a repeater gives no orders"),
        ("summary Air", "Air is a repeater"),
        ("unit add New --under Air --address 127.0.0.1:9", "has no units under it"),
        ("unit move d1-s1 --under Air", "has no units under it"),
        ("unit move Air --under ic", "is under no unit"),
        ("unit add New --repeater --under d1", "cannot be used with"),
        ("unit add d1 --repeater --address 127.0.0.1:9", "already"),
    ] {
        incident.refused(line, cause);
    }
    for (line, body, cause) in [
        ("POST /v1/units", json!({"unit": "New", "repeater": true, "parent": "d1"}), "leave out `parent`"),
        ("POST /v1/units", json!({"unit": "air", "repeater": true}), "the name of a repeater"),
        ("POST /v1/units", json!({"unit": "d1", "repeater": true, "replace": true}), "is no repeater"),
        ("PUT /v1/units/Air", json!({"leaders": [DEVICE]}), "has no leaders"),
    ] {
        let mut reply = incident.http("ic", line, &[("content-type", "application/json")], &body.to_string());
        let text = reply.body_mut().read_to_string().unwrap();
        assert!(reply.status().is_client_error() && text.contains(cause), "{body}: {text}");
    }
    assert_eq!(incident.json("summary")["devices"], 4);

    incident.stop("Air", Signal::KILL);
    incident.ok("unit replace Air --stolen");
    incident.start("Air");
    incident.until("status --node Air", |it| it["state"] == "ready" && it["chain"][0]["in_reach"] == true);
    incident.stop("Air", Signal::KILL);
    incident.ok("unit retire Air");
    let units = incident.until("units --node d1-s1-c2", |units| row(units, "Air").is_none());
    assert!(units["doubts"].is_null() && incident.json("units")["doubts"].is_null(), "{units:#}");
}

#[test]
fn a_roster_lists_repeaters() {
    let mut incident = Incident::empty();
    let write = |incident: &Incident, rows: &str| {
        let text = format!("division,strike_team,crew,device,kind,address,kbps\nA,B,C,D,-,,\n{rows}\n");
        fs::write(incident.path("roster.csv"), text).unwrap();
    };
    for (rows, cause) in [
        ("A,B,C,Air,repeater,,", "a repeater has one name"),
        ("-,-,-,-,repeater,,", "a repeater has one name"),
        ("-,-,-,d,repeater,,", "is also a name in row 2"),
        ("-,-,-,IC2,repeater,,", "a command post"),
        ("-,-,-,Air,repeater,127.0.0.1:9,\n-,-,-,Hill,repeater,127.0.0.1:9,", "is a duplicate"),
    ] {
        write(&incident, rows);
        incident.refused("init --roster roster.csv", cause);
    }
    write(&incident, "-,-,-,Air,Repeater,127.0.0.1:9,64\nHill,,,,repeater,127.0.0.1:10,");
    assert!(incident.ok("init --roster roster.csv").contains("6 units and 1 device."));
    fs::write(incident.path("incident/addresses.txt"), "").unwrap();
    ["ic", "Air"].into_iter().for_each(|name| incident.start(name));
    incident.until("status --node Air", |it| it["chain"][0]["in_reach"] == true);
    let units = incident.until("units", |units| row(units, "Hill").is_some());
    assert_eq!(row(&units, "Air").map(|air| (&air["tier"], &air["kbps"])), Some((&json!("repeater"), &json!(64.0))));

    // The directory goes on listing it.
    incident.until("status", |status| status["state"] == "ready");
    incident.ok("unit retire Hill");
    incident.stop("ic", Signal::KILL);
    incident.start("ic");
    assert!(row(&incident.until("units", |units| row(units, "Air").is_some()), "Hill").is_none());
}

#[test]
fn a_days_roster_adds_and_removes_repeaters() {
    let incident = Incident::whole();
    let devices = ["c1,d1-s1-c1-u1", "c1,d1-s1-c1-u2", "c2,d1-s1-c2-u1", "c2,d1-s1-c2-u2"];
    let apply = |rows: &str| {
        let devices = devices.map(|end| format!("d1,d1-s1,d1-s1-{end},-,\n")).concat();
        fs::write(
            incident.path("roster.csv"),
            format!("division,strike_team,crew,device,kind,address\n{devices}{rows}"),
        )
        .unwrap();
        incident.ok("enrol --roster roster.csv --apply --remove-missing")
    };
    incident.until("summary", |summary| summary["stale"] != true);
    assert!(apply("-,-,-,Air,repeater,127.0.0.1:9\n").contains("a repeater"));
    assert!(apply("-,-,-,Air,repeater,127.0.0.1:9\n").contains("The incident matches the file."));
    apply("-,-,-,Air,repeater,127.0.0.1:10\n");
    assert_eq!(row(&incident.json("units"), "Air").unwrap()["address"], "127.0.0.1:10");
    apply("");
    assert!(row(&incident.json("units"), "Air").is_none());
}
