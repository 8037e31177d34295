//! Messages, reasons and a wait for answers, on five tiers of real processes.

mod common;

use common::{DEVICE, Incident};

const MATE: &str = "d1-s1-c1-u2";

#[test]
fn a_lookout_warns_the_crew_and_command_hears_why_one_is_unable() {
    let incident = Incident::whole();
    assert!(incident.ok(&format!("say d1-s1-c1 Spot fire below you --node {DEVICE} --wait")).contains("Received."));
    assert!(incident.ok(&format!("messages --node {MATE}")).contains("Spot fire below you"));
    incident.until("messages", |page| page["messages"][0]["from"] == DEVICE);

    let id = incident.json("order --wait evacuate d1-s1-c1 south")["id"].as_str().unwrap().to_owned();
    incident.ok(&format!("reply {id} unable Road is cut --node {DEVICE}"));
    incident.until(&format!("orders {id}"), |roll_call| roll_call["reasons"][DEVICE] == "Road is cut");
    let silent = incident.run(&format!("orders {id} --wait accepted --timeout 0"));
    assert!(silent.code == Some(3) && silent.out.contains(&format!("has the order (1):\n{MATE}")), "{}", silent.out);
    incident.ok(&format!("reply {id} accepted --node {MATE}"));
    let unable = incident.run(&format!("orders {id} --wait accepted"));
    assert!(unable.code == Some(3) && unable.out.contains("Road is cut"), "{}", unable.out);
    incident.ok(&format!("reply {id} accepted --node {DEVICE}"));
    incident.until(&format!("orders {id}"), |roll_call| roll_call["accepted"] == 2);
    incident.ok(&format!("orders {id} --wait accepted"));
    incident.ok(&format!("cancel --wait {id}"));
}
