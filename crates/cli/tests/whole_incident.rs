//! The operator's verbs on five tiers of real processes.

mod common;

use common::{DEVICE, Incident};
use rustix::process::Signal;
use serde_json::{Value, json};

#[test]
fn an_order_is_confirmed_by_name_answered_and_cancelled() {
    let incident = Incident::whole();
    let shown = incident.ok("order evacuate ic south --wait");
    assert!(shown.contains(DEVICE) && shown.contains("d1-s1-c2-u2") && shown.contains("4 of 4"), "{shown}");
    let id = incident.json("orders")["commands"][0]["id"].as_str().unwrap().to_owned();
    assert!(shown.contains(&id) && incident.ok(&format!("inbox --node {DEVICE}")).contains("south"));

    incident.ok(&format!("reply {id} unable --node {DEVICE}"));
    incident.until(&format!("orders {id}"), |roll_call| roll_call["unable"] == json!([DEVICE]));
    assert!(incident.ok(&format!("cancel {id}")).contains("cancelled"));
    incident.until(&format!("inbox --node {DEVICE}"), |inbox| inbox["entries"][1]["type"] == "cancelled");
    assert!(!incident.ok("orders").contains(&id) && incident.ok("orders --all").contains(&id));
}

#[test]
fn a_stopped_device_is_named_as_missing_and_confirms_once_it_is_back() {
    let mut incident = Incident::whole();
    incident.ok(&format!("emit --node {DEVICE} --position 39.5,-121.25"));
    incident.until("positions", |map| map["features"][0]["properties"]["device"] == DEVICE);
    incident.stop(DEVICE, Signal::KILL);
    let ran = incident.run("order evacuate d1-s1-c1 south --wait --timeout 0 --json");
    assert_eq!(ran.code, Some(3), "{}", ran.err);
    let id = serde_json::from_str::<Value>(&ran.out).unwrap()["id"].as_str().unwrap().to_owned();
    incident.until(&format!("orders {id}"), |roll_call| roll_call["applied"] == 1);
    let shown = incident.ok(&format!("orders {id}"));
    let missing = shown.split_once("MISSING (1):\n").unwrap().1.lines().nth(1).unwrap();
    assert!(
        missing.starts_with(DEVICE) && missing.contains("39.50000,-121.25000") && missing.ends_with(" s"),
        "{shown}"
    );
    let waited = incident.run(&format!("orders {id} --wait --timeout 0"));
    assert!(waited.code == Some(3) && waited.out.contains("39.50000,-121.25000"), "{}", waited.out);

    incident.stop("ic", Signal::KILL);
    incident.start("ic");
    incident.start(DEVICE);
    assert!(incident.ok(&format!("orders {id} --wait --timeout 120")).contains("2 of 2"));
}

#[test]
fn a_mayday_is_listed_with_the_last_position_until_it_is_cleared() {
    let incident = Incident::whole();
    incident.ok(&format!("emit --node {DEVICE} --position 39.5,-121.25"));
    incident.until("positions", |map| map["features"][0]["properties"]["device"] == DEVICE);
    incident.ok(&format!("mayday Trapped at the saddle --node {DEVICE}"));
    incident.until("maydays", |list| list["total"] == 1);
    let shown = incident.ok("maydays");
    assert!(shown.contains("Trapped at the saddle") && shown.contains("39.50000,-121.25000"), "{shown}");

    let team_mate = "maydays --node d1-s1-c2-u1";
    incident.until(team_mate, |list| list["maydays"][0]["last_position"]["lat"] == 39.5);
    assert!(incident.ok(team_mate).contains("39.50000,-121.25000"));

    let id = incident.json("maydays")["maydays"][0]["id"].as_str().unwrap().to_owned();
    incident.ok(&format!("clear {id} Found safe"));
    assert!(incident.ok("maydays").contains("No mayday is open"));
    incident.until(&format!("inbox {DEVICE}"), |inbox| inbox["entries"][0]["kind"] == "notice");
    assert!(incident.ok(&format!("inbox {DEVICE}")).contains("is cleared. Found safe"));
}

#[test]
fn a_cancellation_is_missing_on_a_stopped_device_until_it_is_back() {
    let mut incident = Incident::whole();
    let id = incident.json("order evacuate ic south --wait")["id"].as_str().unwrap().to_owned();
    incident.stop(DEVICE, Signal::KILL);
    incident.ok(&format!("cancel {id}"));
    incident.until(&format!("orders {id}"), |roll_call| roll_call["pending"] == json!([DEVICE]));
    let waited = incident.run(&format!("cancel {id} --wait --timeout 0"));
    assert!(waited.code == Some(3) && waited.out.contains("MISSING the cancellation"), "{}{}", waited.out, waited.err);

    incident.ok("order notice ic meanwhile");
    incident.start(DEVICE);
    incident.ok(&format!("cancel {id} --wait --timeout 120"));
    incident.until(&format!("inbox {DEVICE}"), |inbox| inbox["entries"].as_array().unwrap().len() == 3);
    assert!(incident.ok(&format!("inbox {DEVICE}")).contains("meanwhile [Act on it"));
}

#[test]
fn an_order_to_an_empty_crew_is_no_success() {
    let incident = Incident::whole();
    let id = incident.json("order reassign d1-s1-c2 --to d1-s1-c1 --wait")["id"].as_str().unwrap().to_owned();
    assert!(incident.ok(&format!("cancel {id}")).contains("no one back"));
    incident.until("roster d1-s1-c2", |roster| roster["members"] == json!([]));
    let waited = incident.run("order evacuate d1-s1-c2 south --wait");
    assert!(waited.code == Some(3) && waited.out.contains("NO ONE has the order"), "{}{}", waited.out, waited.err);
}

#[test]
fn command_gives_no_all_clear_for_a_team_that_it_has_not_heard() {
    let mut incident = Incident::new();
    incident.start("ic");
    incident.start("d1");
    incident.until("status", |status| status["state"] == "ready" && status["unheard"] == json!(["d1-s1"]));
    let shown = incident.ok("maydays");
    assert!(shown.contains("has not heard from d1-s1 since") && !shown.contains("No mayday is open"), "{shown}");
}

#[test]
fn events_capabilities_and_moves_reach_command() {
    let incident = Incident::whole();
    incident.ok(&format!("emit --node {DEVICE} --critical --kind mayday --text trapped"));
    incident.ok(&format!("emit --node {DEVICE} --position -33.5,150.25 --reading wind_kph=32.5"));
    incident.ok(&format!("capabilities medic=1 pump_lpm=190 --node {DEVICE}"));
    incident.until("events --class critical", |page| page["events"][0]["text"] == "trapped");
    incident.until("positions", |map| map["features"][0]["geometry"]["coordinates"] == json!([150.25, -33.5]));
    incident
        .until("summary", |all| all["capabilities"]["pump_lpm"] == 190 && all["readings"]["wind_kph"]["max"] == 32.5);
    assert!(incident.ok("events").contains("mayday: trapped") && incident.ok("positions").contains("-33.50000"));
    assert!(incident.ok("summary").contains("4 of 4") && incident.ok("status").contains("child"));

    incident.ok(&format!("move d1-s1-c2 --node {DEVICE}"));
    incident.until("roster", |roster| roster["members"][0]["crew"] == "d1-s1-c2");
    assert!(incident.ok("roster d1-s1-c2").contains("medic=1 pump_lpm=190"));
}

/// Bug 2452. A contact changes no row, so its line would wait a minute for a batch.
#[test]
fn a_clean_stop_saves_each_line_that_the_record_has_shown() {
    let mut incident = Incident::whole();
    for signal in [Signal::TERM, Signal::INT] {
        let shown = common::eventually(|| {
            let lines = incident.ok("record --json");
            let of_this_start = lines.rsplit("\"gap\"").next().unwrap();
            of_this_start.contains(DEVICE).then_some(lines)
        });
        assert!(incident.stop("ic", signal).success());
        incident.start("ic");
        let kept = incident.ok("record --json");
        assert!(kept.starts_with(&shown), "{shown}\nhas become\n{kept}");
    }
}

/// Bug 2458. Under this limit, as on a full disk, a file can be made but not written.
#[test]
fn no_radio_is_shut_out_for_a_replacement_whose_folder_has_no_room() {
    let incident = Incident::whole();
    let mut shell = std::process::Command::new("sh");
    let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" enrol {DEVICE} --replace --out new");
    shell.args(["-c", &script]).arg(incident.command("").get_program()).current_dir(incident.path(""));
    let refusal = String::from_utf8(shell.output().unwrap().stderr).unwrap();
    assert!(refusal.contains("too large"), "{refusal}");
    assert!(!incident.ok("record").contains("revoked"), "{refusal}");
}
