//! Messages, reasons, a wait for answers and off shift, on five tiers of real processes.

mod common;

use common::{DEVICE, Incident};
use rustix::process::Signal;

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

#[test]
fn one_who_is_off_shift_is_listed_apart_and_awaited_until_the_order_comes() {
    let mut incident = Incident::whole();
    incident.refused("duty off --node d1", "device");
    incident.ok(&format!("emit --position 39.5,-120.2 --node {DEVICE}"));
    assert!(incident.ok(&format!("duty off --node {DEVICE}")).contains("Saved: off shift"));
    incident.until("positions", |positions| positions["features"][0]["properties"]["off_shift"] == true);
    for read in ["roster", "nearest --position 39.5,-120.2"] {
        assert_eq!(incident.ok(read).matches("yes, off shift").count(), 1, "{read}");
    }

    [DEVICE, MATE].into_iter().for_each(|device| _ = incident.stop(device, Signal::KILL));
    let id = incident.json("order evacuate d1-s1-c1 south")["id"].as_str().unwrap().to_owned();
    let wait = format!("orders {id} --wait --timeout 0");
    let out = incident.run(&wait).out;
    let (on_shift, off_shift) = out.split_once("Off shift, and MISSING (1)").expect(&out);
    assert!(on_shift.contains(MATE) && off_shift.contains(DEVICE), "{out}");
    incident.start(MATE);
    incident.until(&format!("orders {id}"), |roll_call| roll_call["applied"] == 1);
    assert_eq!(incident.run(&wait).code, Some(3));

    incident.start(DEVICE);
    incident.ok(&format!("orders {id} --wait"));
    assert!(incident.ok(&format!("status --node {DEVICE}")).contains("Off shift"));
    incident.ok(&format!("duty on --node {DEVICE}"));
    incident.until("roster", |roster| roster["members"][0]["off_shift"].is_null());
}
