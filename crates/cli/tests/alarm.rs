//! `node --alarm`, with real programs.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use common::{DEVICE, Incident, eventually};
use rustix::process::{Pid, Signal, test_kill_process};
use serde_json::Value;

const RECORDS: &str = r#"echo "$ECHELON_ALARM|$ECHELON_ALARM_ID|$ECHELON_ALARM_FROM|$ECHELON_ALARM_TEXT|$1" >>runs"#;
const HANGS: &str = "trap '' TERM; sleep 600 & echo $! >>runs; wait";

fn write_program(incident: &Incident, body: &str) {
    let (draft, program) = (incident.path("draft"), incident.folder(DEVICE).path().join("buzz"));
    fs::write(&draft, format!("#!/bin/sh\nPATH=/usr/bin:/bin\n{body}\n")).unwrap();
    fs::set_permissions(&draft, fs::Permissions::from_mode(0o755)).unwrap();
    fs::rename(draft, program).unwrap();
}

/// A whole incident, in which one device's `node.toml` names the alarm.
fn with_alarm(body: Option<&str>) -> Incident {
    let mut incident = Incident::whole();
    incident.stop(DEVICE, Signal::TERM);
    body.inspect(|body| write_program(&incident, body));
    let config = incident.folder(DEVICE).path().join("node.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap() + "alarm = \"./buzz '$HOME; two words'\"\n").unwrap();
    incident.start(DEVICE);
    incident
}

fn runs(incident: &Incident) -> Vec<String> {
    fs::read_to_string(incident.path("runs")).unwrap_or_default().lines().map(str::to_owned).collect()
}

fn evacuate(incident: &Incident) -> String {
    let order = r#"{"kind": "evacuate", "target": "ic", "text": "Go\u0000$(west)"}"#;
    let reply = incident.http("ic", "POST /v1/commands", &[], order).body_mut().read_to_string().unwrap();
    serde_json::from_str::<Value>(&reply).unwrap()["id"].as_str().unwrap().to_owned()
}

fn await_fault(incident: &Incident, cause: Option<&str>) {
    incident.until(&format!("status {DEVICE}"), |status| {
        let fault = status["doubts"].as_array().into_iter().flatten().find(|doubt| doubt["code"] == "alarm_failing");
        match (fault, cause) {
            (Some(fault), Some(cause)) => fault["text"].as_str().unwrap().contains(cause),
            (fault, cause) => fault.is_none() && cause.is_none(),
        }
    });
}

fn has_ended(pid: &str) -> bool {
    let is_zombie = fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| stat.contains(") Z "));
    is_zombie || test_kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap()).is_err()
}

#[test]
fn the_alarm_sounds_until_an_evacuation_is_answered_and_for_a_team_mates_mayday() {
    let mut incident = with_alarm(Some(RECORDS));
    incident.ok("order notice ic Lunch. --wait");
    let id = evacuate(&incident);
    eventually(|| (runs(&incident).len() >= 2).then_some(()));
    assert_eq!(runs(&incident)[0], format!("evacuate|{id}|ic|Go $(west)|$HOME; two words"));

    incident.stop(DEVICE, Signal::TERM);
    fs::remove_file(incident.path("runs")).unwrap();
    incident.start(DEVICE);
    eventually(|| runs(&incident).pop());

    incident.ok(&format!("reply {id} accepted --node {DEVICE}"));
    incident.ok(&format!("mayday Mine --node {DEVICE}"));
    eventually(|| {
        let before = runs(&incident).len();
        std::thread::sleep(Duration::from_secs(3));
        (runs(&incident).len() == before).then_some(())
    });
    incident.ok("mayday Trapped --node d1-s1-c1-u2");
    let first = eventually(|| runs(&incident).into_iter().find(|run| run.starts_with("mayday")));
    assert!(first.contains("|d1-s1-c1-u2|Trapped|"), "{first}");
    await_fault(&incident, None);
}

#[test]
fn a_program_that_is_missing_or_fails_is_a_fault_until_it_works() {
    let incident = with_alarm(None);
    await_fault(&incident, Some("there is no program"));
    write_program(&incident, "exit 7");
    await_fault(&incident, None);
    evacuate(&incident);
    await_fault(&incident, Some("exit status: 7"));
    write_program(&incident, RECORDS);
    await_fault(&incident, None);
}

#[test]
fn a_program_that_hangs_holds_up_nothing_and_is_ended_with_its_children() {
    let mut incident = with_alarm(Some(HANGS));
    evacuate(&incident);
    let first = eventually(|| runs(&incident).pop());
    incident.ok("order notice ic Lunch. --wait");
    await_fault(&incident, Some("did not end within 10 s"));
    eventually(|| has_ended(&first).then_some(()));
    let next = eventually(|| runs(&incident).pop().filter(|pid| !has_ended(pid)));
    assert!(incident.stop(DEVICE, Signal::TERM).success());
    eventually(|| has_ended(&next).then_some(()));
}

#[test]
fn a_run_that_is_under_way_at_the_answer_finishes_and_what_it_has_started_is_ended_later() {
    let incident =
        with_alarm(Some("sleep 600 & echo $! >>runs; until [ -e go ]; do sleep 0.1; done; sleep 2; echo off >>runs"));
    let id = evacuate(&incident);
    let child = eventually(|| runs(&incident).pop());
    incident.ok(&format!("reply {id} accepted --node {DEVICE}"));
    fs::write(incident.path("go"), "").unwrap();
    eventually(|| runs(&incident).contains(&"off".to_owned()).then_some(()));
    eventually(|| has_ended(&child).then_some(()));
}

#[test]
#[should_panic(expected = "bug 6322")]
fn open_a_run_that_has_failed_is_still_a_fault_after_a_restart() {
    let mut incident = with_alarm(Some("exit 7"));
    let id = evacuate(&incident);
    await_fault(&incident, Some("exit status: 7"));
    incident.ok(&format!("cancel {id} --wait"));
    incident.stop(DEVICE, Signal::TERM);
    incident.start(DEVICE);
    assert!(incident.ok(&format!("status {DEVICE}")).contains("alarm may not sound"), "bug 6322");
}

#[test]
fn the_service_lets_an_alarm_reach_a_sound_server() {
    let unit = include_str!("../../../packaging/echelon@.service");
    let families = unit.lines().filter_map(|line| line.strip_prefix("RestrictAddressFamilies="));
    assert!(families.flat_map(str::split_whitespace).any(|family| family == "AF_UNIX"));
}

#[test]
fn a_unit_or_a_command_that_cannot_be_read_is_refused() {
    let incident = Incident::new();
    incident.refused("node incident/nodes/ic --alarm true", "this node is a unit");
    incident.refused(&format!("node incident/nodes/{DEVICE} --alarm 'buzz"), "quote that is not closed");
    incident.refused(&format!("node incident/nodes/{DEVICE} --alarm="), "names no program");
}
