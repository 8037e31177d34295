//! From an evacuation until everyone is safe or accounted for, on five tiers of real processes.

mod common;

use common::{DEVICE, Incident};
use rustix::process::Signal;

const MATE: &str = "d1-s1-c1-u2";

#[test]
fn a_wait_for_safety_succeeds_only_once_the_last_person_is_safe_or_accounted_for() {
    let mut incident = Incident::whole();
    incident.refused("order notice d1 Lunch --wait safe", "no order was given");
    let notice = incident.json("order --wait notice d1 Lunch")["id"].as_str().unwrap().to_owned();
    incident.refused(&format!("reply {notice} safe --node {DEVICE}"), "no evacuation");
    incident.refused(&format!("orders {notice} --wait safe"), "no evacuation");

    let id = incident.json("order --wait evacuate d1-s1-c1 south")["id"].as_str().unwrap().to_owned();
    let (roll_call, now) = (format!("orders {id}"), format!("orders {id} --wait safe --timeout 0"));
    incident.ok(&format!("emit --position 39.5,-120.2 --node {DEVICE}"));
    incident.ok(&format!("reply {id} safe Zone 3 --people 20 --node {DEVICE}"));
    incident.until(&roll_call, |call| call["safe_answers"][0]["people"] == 20);
    incident.stop(MATE, Signal::KILL);
    let waited = incident.run(&now);
    let shown = ["1 safe, 0 accounted for, and 1 NOT SAFE", "no answer", MATE, "Zone 3", "39.5"];
    assert!(waited.code == Some(3) && shown.iter().all(|text| waited.out.contains(text)), "{}", waited.out);

    incident.refused(&format!("account {id} d1-s1 --text seen"), "is a unit");
    assert!(incident.ok(&format!("account {id} {MATE} --text voice --node d1-s1")).contains("d1-s1 accounts for"));
    assert!(incident.ok(&format!("orders {id} --wait safe")).contains("Accounted for (1)"));
    incident.ok(&format!("account {id} {MATE} --remove"));
    assert_eq!(incident.run(&now).code, Some(3));
    incident.ok(&format!("account {id} {MATE} --text seen"));
    incident.stop("ic", Signal::KILL);
    incident.start("ic");
    incident.until(&format!("{roll_call} --stale"), |call| call["safe"] == 1);
    incident.ok(&format!("orders {id} --wait safe"));

    let record = incident.ok(&format!("record --id {id}"));
    let lines = [",safe,", "Zone 3; head count 20", ",accounted,", ",account_removed,", "seen"];
    assert!(lines.iter().all(|line| record.contains(line)), "{record}");
    incident.ok(&format!("cancel {id}"));
    assert_eq!(incident.run(&now).code, Some(3));
}

#[test]
fn no_verb_covers_an_unable_unseen_or_takes_an_old_route_or_a_spare_for_the_present_one() {
    let mut incident = Incident::whole();
    let old = incident.json("order --wait evacuate d1-s1-c1 south")["id"].as_str().unwrap().to_owned();
    incident.ok(&format!("reply {old} unable Stuck --node {DEVICE}"));
    incident.until(&format!("orders {old}"), |call| call["reasons"][DEVICE] == "Stuck");
    let account = format!("account {old} {DEVICE} {MATE} --text voice");
    incident.refused(&account, "Stuck");
    incident.refused(&format!("account {old} {MATE} --text per {DEVICE}"), "put the text in quotes");
    assert!(incident.ok(&format!("{account} --despite-unable")).contains("UNABLE: Stuck"));

    let new =
        incident.json(&format!("order --wait evacuate --replaces {old} north"))["id"].as_str().unwrap().to_owned();
    incident.refused(&format!("reply {old} safe --node {MATE}"), &new);
    assert!(incident.ok(&format!("reply {old} accepted --node {MATE}")).contains(&new));
    assert!(!incident.ok(&format!("orders {old}")).contains("accounted for"));

    incident.ok(&format!("emit --position 39.75,-121.5 --node {DEVICE}"));
    incident.ok(&format!("emit --position 39.753,-121.5 --node {MATE}"));
    incident.ok(&format!("mayday Struck --node {MATE}"));
    incident.until("positions", |all| all["features"].as_array().is_some_and(|all| all.len() == 2));
    incident.until("maydays", |all| all["total"] == 1);
    incident.stop(MATE, Signal::KILL);
    incident.ok(&format!("enrol {MATE} --replace"));
    assert_eq!(incident.json(&format!("nearest --to {MATE}"))["devices"][0]["distance_m"], 334);
    let mayday = incident.json("maydays")["maydays"][0]["id"].as_str().unwrap().to_owned();
    incident.ok(&format!("clear {mayday} over"));
    assert_eq!(incident.json(&format!("nearest --to {MATE}"))["devices"][0]["distance_m"], 334);
}
