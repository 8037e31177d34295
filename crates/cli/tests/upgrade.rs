//! Today's code on the folders and disks of each release. `scripts/record_release.py` makes the archives.

mod common;
#[path = "upgrade/moves.rs"]
mod moves;
#[path = "upgrade/routes.rs"]
mod routes;
#[path = "upgrade/season.rs"]
mod season;

use std::fs;
use std::process::Command;

use common::{DEVICE, Incident};
use echelon_daemon::folder::SpareFolder;
use rustix::process::Signal;
use serde_json::{Value, json};

const UNITS: [&str; 5] = ["ic", "d1", "d1-s1", "d1-s1-c1", "d1-s1-c2"];
const THIRD_CREW: &str = "d1-s1-c3";
/// The release never ran it.
const NEWCOMER: &str = "d1-s1-c2-u2";
/// These follow the clock or the links, last for one start, or are opaque. `routes` compares who is not safe by name.
const FLEETING: [&str; 13] = [
    "not_safe",
    "targets_age_ms",
    "age_ms",
    "last_position_age_ms",
    "cleared",
    "oldest_ms",
    "present",
    "stale",
    "partial",
    "digest",
    "roster_digest",
    "commands_digest",
    "next",
];

macro_rules! test_releases {
    ($($module:ident: $archive:literal),*) => {$(
        mod $module {
            #[test]
            fn each_node_alone_answers_as_the_release_did() {
                super::assert_answers_alone(include_bytes!($archive));
            }

            #[test]
            fn the_incident_carries_on_and_old_signatures_still_spread() {
                super::assert_carries_on(include_bytes!($archive));
            }
        }
    )*};
}

test_releases!(
    v0_1_0: "releases/0.1.0.tar.gz",
    v0_2_0: "releases/0.2.0.tar.gz",
    ffcb3ca: "releases/ffcb3ca.tar.gz",
    ffcb3ca_reassigned: "releases/ffcb3ca-reassigned.tar.gz",
    at_5f514d1: "releases/5f514d1.tar.gz",
    ab17874: "releases/ab17874.tar.gz",
    ab17874_swept: "releases/ab17874-swept.tar.gz",
    a63f5bab: "releases/a63f5bab.tar.gz",
    at_431e3c65: "releases/431e3c65.tar.gz"
);

/// The incident, with nothing running, and what the release answered just before its nodes were killed.
fn unpacked(archive: &[u8]) -> (Incident, Value) {
    let incident = Incident::empty();
    tar::Archive::new(flate2::read::GzDecoder::new(archive)).unpack(incident.path(".")).unwrap();
    let answers = serde_json::from_slice(&fs::read(incident.path("answers.json")).unwrap()).unwrap();
    (incident, answers)
}

/// Likewise, for nodes that dial only those that the test has started.
fn released(archive: &[u8]) -> (Incident, Value) {
    let (incident, answers) = unpacked(archive);
    fs::write(incident.path("incident/addresses.txt"), "").unwrap();
    (incident, answers)
}

/// Runs the calling test again on a network of its own, where this returns true. If posts have signed some of an incident's
/// addresses, its nodes need the ports that they had.
fn has_own_ports() -> bool {
    let is_inside = common::is_unshared(&["--net"]);
    assert!(!is_inside || Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
    is_inside
}

fn start_in_place(incident: &mut Incident, name: &str) {
    incident.start_with(name, incident.command(&format!("node incident/nodes/{name}")));
}

/// Like [`unpacked`], but each node that was running has been started again on the ports that it had.
fn resumed(archive: &[u8]) -> (Incident, Value) {
    let (mut incident, answers) = unpacked(archive);
    answers["reads"].as_object().unwrap().keys().for_each(|name| start_in_place(&mut incident, name));
    (incident, answers)
}

/// A reply may gain fields, but loses and changes none.
#[track_caller]
fn assert_keeps(now: &Value, before: &Value, path: &str) {
    match (now, before) {
        (_, Value::Object(fields)) => {
            for (name, value) in fields.iter().filter(|(name, _)| !FLEETING.contains(&name.as_str())) {
                if name == "pending" && before["state"] == "cancelled" {
                    assert_awaits_cancellation(now, before, path);
                } else if name == "doubts" {
                    let is_kept = |doubt: &Value| {
                        now[name].as_array().into_iter().flatten().any(|it| it["code"] == doubt["code"])
                    };
                    assert!(
                        value.as_array().unwrap().iter().all(is_kept),
                        "{path}: {} lacks some of {value}",
                        now[name]
                    );
                } else if name == "maydays" && value.is_array() {
                    assert_keeps(&by_id(&now[name]), &by_id(value), &format!("{path}.{name}"));
                } else {
                    assert_keeps(&now[name], value, &format!("{path}.{name}"));
                }
            }
        }
        (Value::Array(now), Value::Array(before)) if now.len() == before.len() => {
            now.iter().zip(before).for_each(|(now, before)| assert_keeps(now, before, &format!("{path}[]")));
        }
        _ => assert_eq!(now, before, "{path}"),
    }
}

/// Maydays are listed by their ages, which a restart loses.
fn by_id(rows: &Value) -> Value {
    let mut rows = rows.as_array().unwrap().clone();
    rows.sort_by_key(|row| row["id"].to_string());
    rows.into()
}

/// No release recorded who had saved a cancellation, so those who applied the command may be pending too.
#[track_caller]
fn assert_awaits_cancellation(now: &Value, before: &Value, path: &str) {
    let applied = before["applied_names"].as_array().unwrap();
    let others: Vec<_> = now["pending"].as_array().unwrap().iter().filter(|name| !applied.contains(name)).collect();
    assert_eq!(json!(others), before["pending"], "{path}.pending");
}

/// Takes the revoked out of a roll call, name by name, as the releases did. Any other reply is left as it is.
fn without_released(mut reply: Value) -> Value {
    let released = reply.get("released").and_then(Value::as_array).cloned().unwrap_or_default();
    for row in released {
        let mut take = |list: &str| {
            let names = reply[list].as_array_mut().unwrap();
            names.extract_if(.., |name| *name == row["device"]).count() as u64
        };
        let [applied, accepted, unable, _] = ["applied_names", "accepted_names", "unable", "left"].map(&mut take);
        assert_eq!(
            [applied, accepted, unable],
            [row["had_order"] == true, row["reply"] == "accepted", row["reply"] == "unable"].map(u64::from)
        );
        for (count, less) in [("targets", 1), ("applied", applied), ("accepted", accepted)] {
            reply[count] = json!(reply[count].as_u64().unwrap() - less);
        }
    }
    reply
}

/// A radio counts as outside an area only while it is heard, and is otherwise awaited.
fn with_outsiders_unheard(mut reply: Value) -> Value {
    for name in reply["outside_names"].as_array().cloned().unwrap_or_default() {
        reply["pending"].as_array_mut().unwrap().push(name);
        reply["targets"] = json!(reply["targets"].as_u64().unwrap() + 1);
        (reply["outside"], reply["outside_names"], reply["outside_age_ms"]) = (json!(0), json!([]), json!([]));
    }
    reply
}

/// The last lines on contact may be missing. Those are saved only with some other write, and the release was killed.
fn saved_lines(record: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(record.lines());
    while lines.pop_if(|line| line.contains(r#""what":"contact"#)).is_some() {}
    lines
}

fn texts(list: &Value) -> Vec<&str> {
    list.as_array().unwrap().iter().map(|entry| entry["text"].as_str().unwrap()).collect()
}

/// A radio can't know that it never showed a cancelled order, so it has that cancellation too, with a doubt. This leaves those out.
fn orders_in(inbox: &Value) -> Value {
    let is_unseen = |entry: &&Value| entry["type"] == "cancelled" && entry["doubts"][0]["code"] == "maybe_unseen";
    inbox["entries"].as_array().unwrap().iter().filter(|entry| !is_unseen(entry)).cloned().collect()
}

fn assert_answers_alone(archive: &[u8]) {
    let (mut incident, answers) = released(archive);
    for (node, reads) in answers["reads"].as_object().unwrap() {
        // The second start reads whatever the first one migrated.
        for _ in 0..2 {
            incident.start(node);
            for (line, before) in reads.as_object().unwrap() {
                let stale = if ["events", "inbox", "maydays", "messages", "units"].contains(&line.as_str()) {
                    ""
                } else {
                    " --stale"
                };
                let (line, mut before) =
                    (format!("{line}{stale} --node {node}"), with_outsiders_unheard(before.clone()));
                for mayday in before.get_mut("maydays").and_then(Value::as_array_mut).into_iter().flatten() {
                    // A device follows a team-mate who has called in memory alone, and so did the release.
                    if reads.get("inbox").is_some() && mayday["device"] != *node {
                        mayday.as_object_mut().unwrap().remove("last_position");
                    }
                }
                let now = incident.json(&line);
                assert_keeps(
                    &if before.get("released").is_some() { now } else { without_released(now) },
                    &before,
                    &line,
                );
            }
            if let Some(record) = answers["records"][node].as_str() {
                let now = incident.ok(&format!("record --json --node {node}"));
                assert!(!record.is_empty() && Vec::from_iter(now.lines()).starts_with(&saved_lines(record)), "{node}");
            }
            incident.stop(node, Signal::TERM);
        }
    }
}

#[test]
fn a_released_incident_can_have_its_units_added_moved_and_retired() {
    let (mut incident, _) = released(include_bytes!("releases/ab17874.tar.gz"));
    UNITS.into_iter().chain([NEWCOMER]).for_each(|name| incident.start(name));
    incident.until("status", |status| status["state"] == "ready");
    let call = |incident: &Incident, node: &str, line: &str, body: &str| -> Value {
        let mut reply = incident.http(node, line, &[], body);
        let text = reply.body_mut().read_to_string().unwrap();
        assert!(reply.status().is_success(), "{line}: {text}");
        serde_json::from_str(&text).unwrap()
    };
    let added = call(&incident, "ic", "POST /v1/units", r#"{"unit": "Engines", "parent": "d1"}"#);
    let folder = SpareFolder::prepare(&incident.path("incident"), "Engines", None, None).unwrap();
    let folder = folder.fill_relay(&serde_json::from_value(added).unwrap(), None).unwrap();
    incident.start("Engines");
    call(&incident, "ic", "PUT /v1/units/Engines", &json!({"address": folder.bound().unwrap().listen}).to_string());
    call(&incident, "ic", "PUT /v1/units/d1-s1-c2", r#"{"parent": "Engines"}"#);
    incident.until("status --node d1-s1-c2", |status| status["parent"] == "Engines");
    for unit in ["d1-s1", "d1-s1-c1"] {
        incident.stop(unit, Signal::KILL);
    }
    call(&incident, "ic", "DELETE /v1/units/d1-s1?gone=true", "");

    let order = call(&incident, "Engines", "POST /v1/commands", r#"{"kind": "evacuate", "target": "Engines"}"#);
    let line = format!("GET /v1/commands/{}?names=true", order["id"].as_str().unwrap());
    common::eventually(|| {
        let roll: Value =
            serde_json::from_str(&incident.http("ic", &line, &[], "").body_mut().read_to_string().ok()?).ok()?;
        roll["applied_names"].as_array()?.contains(&json!(NEWCOMER)).then_some(())
    });
    common::eventually(|| {
        let units = call(&incident, NEWCOMER, "GET /v1/units", "");
        let names = units["units"].as_array()?.iter().map(|unit| unit["name"].as_str().unwrap());
        names.eq(["ic", "d1", "Engines", "d1-s1-c2"]).then_some(())
    });
}

fn assert_carries_on(archive: &[u8]) {
    let (mut incident, answers) = released(archive);
    // The release never ran those that it enrolled either, and 0.1.0 could enrol none.
    let names = |list: &str| answers[list].as_array().into_iter().flatten().map(|name| name.as_str().unwrap());
    let newcomers: Vec<_> = names("enrolled").chain([NEWCOMER]).collect();
    // These were out of reach when their crew was reassigned.
    let absent: Vec<_> = answers["to_be_reassigned"].as_object().into_iter().flatten().collect();
    let reads = answers["reads"].as_object().unwrap();
    let old_devices: Vec<_> = reads.keys().map(String::as_str).filter(|name| !UNITS.contains(name)).collect();
    let devices = old_devices.len() + newcomers.len() + absent.len();
    fs::remove_dir_all(incident.folder("d1-s1-c2").data()).unwrap();
    UNITS.into_iter().chain(names("more_units")).chain(old_devices.clone()).for_each(|name| incident.start(name));
    // `enrol` is repeated only while the radio that it made is not running.
    for (line, first_reply) in answers["keyed"].as_object().unwrap() {
        assert_keeps(&incident.until(line, |_| true), first_reply, line);
    }
    newcomers.iter().for_each(|name| incident.start(name));
    incident.until("summary", |summary| summary["present"] == devices - absent.len());
    for node in ["ic", "d1-s1-c2"] {
        incident.until(&format!("roster d1 --node {node}"), |roster| {
            roster["members"].as_array().unwrap().len() == devices
        });
    }

    for (line, before) in reads["ic"].as_object().unwrap() {
        match line.as_str() {
            "maydays" => assert_keeps(&incident.until(line, |maydays| maydays["stale"] != true), before, line),
            "roster d1" => assert_keeps(&incident.json(line), before, line),
            _ if line.starts_with("orders ") => {
                assert_eq!(without_released(incident.json(line))["left"], before["left"], "{line}")
            }
            _ => {}
        }
    }
    for (device, crew) in absent {
        incident.start(device);
        incident.until("roster d1", |roster| {
            let mut members = roster["members"].as_array().unwrap().iter();
            members.any(|member| member["device"] == *device && member["crew"] == *crew)
        });
    }
    let evacuation = answers["keyed"]["order evacuate ic south --key first-order"]["id"].as_str().unwrap();
    let all_have_it = |roll_call: &Value| without_released(roll_call.clone())["applied"] == devices;
    let roll_call = without_released(incident.until(&format!("orders {evacuation}"), all_have_it));
    assert_eq!((&roll_call["accepted"], &roll_call["unable"]), (&json!(1), &json!(["d1-s1-c2-u1"])));

    incident.ok("order notice ic upgraded --wait --timeout 120");
    // The month's notice waits for an earlier one, so the old cancellation of that has been believed too.
    for newcomer in &newcomers {
        let inbox = incident.until(&format!("inbox --node {newcomer}"), |inbox| texts(&orders_in(inbox)).len() == 4);
        let orders = orders_in(&inbox);
        let from_command = texts(&orders).into_iter().filter(|&text| text != "for-a-month");
        assert_eq!(from_command.collect::<Vec<_>>(), ["south", "after-restarts", "upgraded"], "{newcomer}");
    }
    for device in old_devices {
        let before = orders_in(&answers["reads"][device]["inbox"]);
        let now = incident.json(&format!("inbox --node {device}"));
        assert_eq!(texts(&orders_in(&now)), [texts(&before), vec!["upgraded"]].concat(), "{device}");
    }

    incident.ok(&format!("cancel {evacuation}"));
    incident.until(&format!("inbox --node {DEVICE}"), |inbox| {
        inbox["entries"]
            .as_array()
            .unwrap()
            .iter()
            .any(|entry| entry["id"] == evacuation && entry["type"] == "cancelled")
    });
    incident.ok(&format!("emit --node {DEVICE} --critical --text again"));
    let before = reads["ic"]["events"]["events"].as_array().unwrap().iter();
    let before = before.filter(|event| event["class"] == "critical").map(|event| event["text"].as_str().unwrap());
    let criticals: Vec<_> = before.chain(["again"]).collect();
    incident.until("events --class critical", |page| texts(&page["events"]) == criticals);
    let events = answers["reads"]["ic"]["summary"]["events"].as_u64().unwrap();
    incident.until("summary", |summary| summary["events"] == events + 1);
    // Everyone is now running and in reach.
    for line in ["maydays", "orders", &format!("orders {evacuation}")] {
        incident.until(line, |reply| reply["stale"] != true && reply.get("partial").is_none());
    }
    for node in newcomers.into_iter().chain(["d1-s1-c2"]) {
        assert_eq!(incident.json(&format!("status --node {node}"))["counters"]["signatures_refused"], 0, "{node}");
    }
}

/// Starts a device, and gives it time to obey whatever it would.
fn settle(incident: &mut Incident, device: &str) -> Value {
    incident.start(device);
    incident.until(&format!("status --node {device}"), |status| status["state"] == "ready");
    let notice = incident.until(&format!("order notice {device} upgraded"), |_| true);
    incident.until(&format!("orders {}", notice["id"].as_str().unwrap()), |roll_call| roll_call["applied"] == 1);
    incident.json(&format!("status --node {device}"))
}

/// The team's later order had moved the device. `ic`'s two, of which one has a higher version, still stand.
fn overruled() -> Incident {
    let (mut incident, _) = released(include_bytes!("releases/5f514d1-overruled.tar.gz"));
    UNITS.into_iter().chain([THIRD_CREW]).for_each(|name| incident.start(name));
    incident
}

#[test]
fn a_reassignment_that_had_lost_moves_no_one_after_the_upgrade() {
    let mut incident = overruled();
    // The second start goes by what the first has recorded.
    for _ in 0..2 {
        let status = settle(&mut incident, DEVICE);
        assert_eq!((&status["parent"], &status["maybe_crew"]), (&json!(THIRD_CREW), &Value::Null));
        incident.stop(DEVICE, Signal::KILL);
    }
}

#[test]
fn a_reassignment_that_had_lost_moves_no_radio_that_lost_its_disk_at_the_upgrade() {
    let mut incident = overruled();
    fs::remove_dir_all(incident.folder(DEVICE).data()).unwrap();
    assert_eq!(settle(&mut incident, DEVICE)["parent"], THIRD_CREW);
}

/// Release 0.2.0's team has reassigned the device to the crew that it was in. `ic` has since reassigned it while it was off.
#[test]
fn an_old_reassignment_that_moved_no_one_holds_up_no_later_one() {
    for is_replaced in [false, true] {
        let (mut incident, _) = released(include_bytes!("releases/ffcb3ca-gathered.tar.gz"));
        UNITS.into_iter().chain([THIRD_CREW]).for_each(|name| incident.start(name));
        if is_replaced {
            incident.until(&format!("enrol {DEVICE} --replace"), |_| true);
        }
        settle(&mut incident, DEVICE);
        let status = incident.until(&format!("status --node {DEVICE}"), |status| {
            status["parent"] == THIRD_CREW || status["maybe_crew"] == THIRD_CREW
        });
        assert_eq!((&status["parent"], &status["maybe_crew"]), (&json!(THIRD_CREW), &Value::Null), "{is_replaced}");
    }
}

/// Release 0.2.0 has reassigned the third crew, and `resident` has obeyed and gone home. `DEVICE` has joined that crew under
/// `5f514d1`. Gives the order's id too.
fn upgraded_twice() -> (Incident, String) {
    let (mut incident, _) = released(include_bytes!("releases/ffcb3ca-then-5f514d1.tar.gz"));
    UNITS.into_iter().chain([THIRD_CREW]).for_each(|name| incident.start(name));
    let orders = incident.until("orders", |orders| orders["stale"] != true);
    (incident, orders["commands"][0]["id"].as_str().unwrap().to_owned())
}

#[test]
fn a_radio_that_joined_a_reassigned_crew_between_two_upgrades_stays_there() {
    let (mut incident, id) = upgraded_twice();
    assert_eq!(settle(&mut incident, DEVICE)["parent"], THIRD_CREW);
    assert_eq!(texts(&incident.json(&format!("inbox --node {DEVICE}"))["entries"]), ["upgraded"]);
    assert_eq!(incident.json(&format!("orders {id}"))["pending"], json!([]));
}

#[test]
fn a_replacement_neither_awaits_nor_repeats_an_old_reassignment_that_the_last_radio_obeyed() {
    // The one has gone home under the old release, and the other goes under this.
    for (device, moves) in [("resident", false), ("bystander", true)] {
        let (mut incident, id) = upgraded_twice();
        if moves {
            settle(&mut incident, device);
            incident.ok(&format!("move {THIRD_CREW} --node {device}"));
            incident.until(&format!("roster {THIRD_CREW}"), |roster| roster["members"].as_array().unwrap().len() == 3);
            incident.stop(device, Signal::KILL);
        }
        incident.until(&format!("enrol {device} --replace"), |_| true);
        let status = settle(&mut incident, device);
        assert_eq!((&status["parent"], &status["maybe_crew"]), (&json!(THIRD_CREW), &Value::Null), "{device}");
        incident.until(&format!("orders {id}"), |roll_call| roll_call["pending"] == json!([]));
    }
}

/// Its `directory.bin` has capabilities by their place alone, so these files are also those of a roster that meant the other order.
#[test]
fn the_capabilities_of_an_earlier_releases_roster_are_in_doubt_until_they_are_confirmed_at_ic() {
    let (mut incident, _) = released(include_bytes!("releases/5f514d1.tar.gz"));
    let is_in_doubt = |reply: &Value| reply["doubts"].to_string().contains("capabilities_unchecked");
    let reads = ["roster d1", "summary", "summary --node d1", &format!("roster d1-s1-c1 --node {DEVICE}")];
    UNITS.into_iter().chain([DEVICE]).for_each(|name| incident.start(name));
    reads.iter().for_each(|line| assert!(is_in_doubt(&incident.until(line, |_| true)), "{line}"));
    assert!(incident.ok("roster d1").contains("IN DOUBT about d1: An earlier release made this roster"));

    assert!(incident.ok("confirm-capabilities incident/nodes/ic").contains("fixed as medic, "));
    incident.stop("ic", Signal::TERM);
    incident.start("ic");
    reads.iter().for_each(|line| _ = incident.until(line, |reply| !is_in_doubt(reply)));

    incident.stop("ic", Signal::TERM);
    fs::remove_dir_all(incident.folder("ic").data()).unwrap();
    let path = incident.folder("ic").path().join("settings.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("[\"medic\"", "[\"canoe\", \"medic\"")).unwrap();
    incident.refused("node incident/nodes/ic --listen 127.0.0.1:0 --api 127.0.0.1:0", "to start with medic");
}

#[test]
fn a_repeated_enrolment_of_an_earlier_release_gives_out_no_key_that_has_died_since() {
    let (mut incident, answers) = released(include_bytes!("releases/ffcb3ca.tar.gz"));
    let more_units = answers["more_units"].as_array().into_iter().flatten().map(|name| name.as_str().unwrap());
    UNITS.into_iter().chain(more_units).for_each(|name| incident.start(name));
    incident.until("enrol drone --replace", |_| true);
    let first = answers["keyed"].as_object().unwrap().keys().find(|line| line.starts_with("enrol")).unwrap();
    incident.refused(first, "replaced or revoked since");
}

#[test]
fn an_incident_of_a_release_gets_a_deputy_which_commands_it_without_ic() {
    let (mut incident, answers) = released(include_bytes!("releases/ab17874.tar.gz"));
    let address = format!("{}:21700", common::host());
    UNITS.into_iter().chain([DEVICE]).for_each(|name| incident.start(name));
    incident.until(&format!("unit add ic2 --deputy --address {address}"), |added| added["unit"] == "ic2");
    incident.start_with("ic2", incident.command("node incident/nodes/ic2 --api 127.0.0.1:0"));
    let old = answers["keyed"]["order evacuate ic south --key first-order"]["id"].as_str().unwrap();
    incident.until(&format!("orders {old} --node ic2"), |roll_call| roll_call["unable"] == json!(["d1-s1-c2-u1"]));
    incident.until("maydays --node ic2", |list| list["total"] == answers["reads"]["ic"]["maydays"]["total"]);

    incident.stop("ic", Signal::KILL);
    incident.ok(&format!("order evacuate {DEVICE} north --wait --timeout 120 --node ic2"));
    incident.ok(&format!("cancel {old} --node ic2"));
    incident.until(&format!("orders {old} --node {DEVICE}"), |roll_call| roll_call["state"] == "cancelled");
}
