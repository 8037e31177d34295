//! A changed route, on five tiers of real processes.

mod common;

use common::{DEVICE, Incident};
use rustix::process::Signal;
use serde_json::json;

const MATE: &str = "d1-s1-c1-u2";

#[test]
fn command_changes_a_divisions_route_and_learns_who_still_has_the_old_one() {
    let mut incident = Incident::whole();
    let id = |reply: serde_json::Value| reply["id"].as_str().unwrap().to_owned();
    let old = id(incident.json("order --wait evacuate d1 Go south --zone -33.9,151.2 --node d1"));
    incident.until("orders", |list| list["commands"][0]["zone"] == json!({"lat": -33.9, "lon": 151.2}));
    incident.stop(MATE, Signal::KILL);

    incident.refused(&format!("order evacuate d1 --replaces {old} Go north"), "no order was given");
    incident.refused(&format!("order evacuate d1 Go north --replaces {old}"), "takes no target");
    incident.refused(&format!("order notice --replaces {old} Go north"), "only an evacuation");
    let new = id(incident.json(&format!("order evacuate --replaces {old} Go north --zone 39.8,-121.5")));
    incident.until(&format!("orders {new}"), |roll_call| roll_call["pending"] == json!([MATE]));
    let inbox = incident.ok(&format!("inbox --node {DEVICE}"));
    assert!(inbox.contains("[CHANGED ROUTE] Go north [zone at 39.8,-121.5]"), "{inbox}");
    assert!(inbox.contains("Do not take this route") && !inbox.contains("cancelled"), "{inbox}");
    let waited = incident.run(&format!("orders {old} --wait"));
    assert!(waited.code == Some(3) && waited.out.contains(&format!("replaced by {new}")), "{}", waited.out);
    incident.refused(&format!("cancel {old}"), &new);

    incident.start(MATE);
    incident.ok(&format!("orders {new} --wait"));
    let record = incident.ok("record");
    assert!(
        record.lines().any(|line| line.contains("replaced") && line.contains(&old) && line.contains(&new)),
        "{record}"
    );
    assert!(record.contains("POINT (-121.5 39.8)"), "{record}");
    incident.ok(&format!("cancel --wait {new}"));
    incident.refused(&format!("order evacuate --replaces {new} Go east"), "has been cancelled");
    incident.until(&format!("orders --stale --node {MATE}"), |list| list["commands"] == json!([]));
}
