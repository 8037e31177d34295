//! A supervisor on foot, on five tiers of real processes.

mod common;

use common::{DEVICE, Incident};
use rustix::process::Signal;
use serde_json::json;

const MATE: &str = "d1-s1-c1-u2";

#[test]
fn a_supervisor_evacuates_the_division_changes_the_route_and_waits_until_all_are_safe() {
    let mut incident = Incident::whole();
    let on_foot = |line: &str| format!("{line} --node {DEVICE}");
    incident.refused(&on_foot("order evacuate d1 Go south"), "unless it leads a unit");
    incident.refused(&format!("lead {DEVICE} --of d1 --remove"), "not among the leaders");
    assert!(incident.ok(&format!("lead {DEVICE} --of d1")).contains(&format!("d1 is led by {DEVICE}")));
    incident.until(&on_foot("status"), |status| status["leads"] == json!(["d1"]));
    incident.refused(&on_foot("order evacuate ic Go south"), "not under d1");
    incident.refused(&on_foot(&format!("order evacuate {DEVICE} {MATE}")), "--and");

    let id = |reply: serde_json::Value| reply["id"].as_str().unwrap().to_owned();
    let old = id(incident.json(&on_foot("order --wait evacuate d1 Go south")));
    let new = id(incident.json(&on_foot(&format!("order --wait evacuate --replaces {old} Go north"))));
    assert!(incident.ok(&format!("inbox --node {MATE}")).contains(&format!("{DEVICE} (d1)")));
    assert!(incident.ok(&on_foot("status")).contains(&format!("Given, {new}")));
    incident.ok(&on_foot(&format!("reply {new} safe Zone 3")));
    ["d1-s1-c2-u1", "d1-s1-c2-u2"]
        .iter()
        .for_each(|device| _ = incident.ok(&format!("reply {new} safe --node {device}")));
    incident.stop(MATE, Signal::KILL);
    assert_eq!(incident.run(&on_foot(&format!("orders {new} --wait safe --timeout 0"))).code, Some(3));
    assert!(incident.ok(&on_foot(&format!("account {new} {MATE} --text voice"))).starts_with(DEVICE));
    incident.ok(&on_foot(&format!("orders {new} --wait safe")));
    assert!(incident.ok(&on_foot("orders")).contains("Go north") && incident.ok(&on_foot("maydays")).contains("d1"));

    incident.until(&format!("orders {new}"), |roll_call| roll_call["by"] == DEVICE);
    let record = incident.ok("record");
    for what in ["leaders", "ordered_by"] {
        assert!(record.lines().any(|line| line.contains(what) && line.contains(DEVICE)), "{what}: {record}");
    }
    incident.ok(&on_foot(&format!("cancel {new}")));
    incident.ok(&format!("lead {DEVICE} --of d1 --remove"));
    incident.until(&on_foot("status"), |status| status["leads"].is_null());
    incident.refused(&on_foot("order evacuate d1 Go south"), "unless it leads a unit");
}

#[test]
fn a_wait_whose_relay_dies_still_names_those_who_were_not_safe() {
    let mut incident = Incident::whole();
    incident.ok(&format!("lead {DEVICE} --of d1"));
    incident.until(&format!("status --node {DEVICE}"), |status| status["leads"] == json!(["d1"]));
    let id = incident.json("order --wait evacuate d1 south --node d1")["id"].as_str().unwrap().to_owned();
    incident.ok(&format!("reply {id} safe --node {DEVICE}"));
    incident.ok(&format!("reply {id} unable --node {MATE}"));
    incident.until(&format!("orders {id} --node d1"), |call| call["safe"] == 1 && call["unable"] == json!([MATE]));

    let mut lines = incident.follow(&format!("orders {id} --wait safe --timeout 15 --node {DEVICE}"));
    lines.find(|line| line.contains("3 NOT SAFE")).unwrap();
    incident.stop("d1", Signal::KILL);
    let rest = Vec::from_iter(lines).join("\n");
    let names_the_unable = rest.lines().any(|line| line.contains(MATE) && line.contains("UNABLE"));
    assert!(names_the_unable && rest.contains("OLD: ") && !rest.contains("no one else"), "{rest}");
    let own = incident.ok(&format!("orders {id} --node {DEVICE}"));
    assert!(own.contains("1 safe, 0 accounted for, and there may be others"), "{own}");
}
