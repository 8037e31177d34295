//! Real call signs, enrolment and revocation on real processes.

mod common;

use std::fs::{self, File};
use std::process::{Child, Command};

use common::{DEVICE, Incident, eventually};
use echelon_daemon::folder::NodeFolder;
use rustix::process::Signal;
use serde_json::{Value, json};

const ROSTER: &str = include_str!("../../incident/tests/roster.csv");
const MATE: &str = "d1-s1-c1-u2";

/// For words that have spaces in them.
fn command(incident: &Incident, words: &[&str]) -> Command {
    let mut command = incident.command(words[0]);
    command.args(&words[1..]);
    command
}

fn json(incident: &Incident, words: &[&str]) -> Option<Value> {
    serde_json::from_slice(&command(incident, words).arg("--json").output().unwrap().stdout).ok()
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn call_signs_work_in_folders_address_books_urls_and_verbs() {
    let incident = Incident::empty();
    fs::write(incident.path("roster.csv"), ROSTER).unwrap();
    assert!(incident.ok("init --roster roster.csv --no-neighbours --kbps 1000").contains("New capabilities: dozer"));
    let folders = fs::read_dir(incident.path("incident/nodes")).unwrap().count();
    assert!(folders == 17 && incident.path("incident/nodes/Peña, José/node.toml").exists());

    let (crew, device) = ("#2 Task Force-Crew 1", "TNF/E-31 = 50%");
    File::create(incident.path("incident/addresses.txt")).unwrap();
    let (mut running, mut above) = (Vec::new(), None);
    for name in ["ic", "Alpha", "#2 Task Force", crew, device] {
        let folder = incident.folder(name);
        let mut node = command(&incident, &["node", "--listen=127.0.0.1:0", "--api=127.0.0.1:0", "--log=error"]);
        match above {
            Some((unit, at)) if name == device => _ = node.arg(format!("--peer={unit}={at}")),
            Some((unit, at)) => fs::write(folder.addresses_path(), format!("\"{unit}\" {at} # uplink")).unwrap(),
            None => {}
        }
        running.push(Running(node.arg(folder.path()).spawn().unwrap()));
        above = Some((name, eventually(|| folder.bound()).listen));
    }

    let present = |roster: &Value| roster["members"].as_array().unwrap().iter().any(|one| one["present"] == true);
    let roster = eventually(|| json(&incident, &["roster", "alpha", "--stale"]).filter(present));
    let never_heard = json!({"device": "Engine 12", "crew": "ST 2101C-Engine 12", "present": false, "kind": "engine",
        "capabilities": {"medic": 1, "pump_lpm": 1900}});
    assert_eq!((&roster["members"][0], &roster["members"][4]["present"]), (&never_heard, &json!(true)));
    let refusal = command(&incident, &["order", "evacuate", "crew 1"]).output().unwrap().stderr;
    assert!(String::from_utf8(refusal).unwrap().contains(&format!("ST 2101C-Crew 1 or {crew}")));
    let order = json(&incident, &["order", "evacuate", device, "--node", "#2 task force"]).unwrap();
    let id = order["id"].as_str().unwrap();
    assert!(id.starts_with("d1-s2."), "{id}");
    eventually(|| json(&incident, &["orders", id, "--stale"]).filter(|roll_call| roll_call["applied"] == 1));
    let event = json(&incident, &["emit", "--critical", "--node", device]).unwrap();
    assert!(event["id"].as_str().unwrap().starts_with("d1-s2-c1-u1."), "{event}");
    eventually(|| {
        json(&incident, &["events", "--origin", device]).filter(|page| page["events"][0]["origin"] == device)
    });
}

#[test]
fn a_roster_with_a_duplicate_makes_nothing() {
    let incident = Incident::empty();
    fs::write(incident.path("roster.csv"), format!("{ROSTER}Zulu,Équipe Nord,Hotshots,squad boss\n")).unwrap();
    incident.refused("init --roster roster.csv", "row 9: device \"squad boss\" is a duplicate: row 8");
    incident.refused("init --roster missing.csv", "missing.csv");
    assert!(!incident.path("incident").exists());
}

#[test]
fn a_catalogue_that_has_lost_one_of_the_rosters_capabilities_is_refused() {
    let incident = Incident::empty();
    fs::write(incident.path("roster.csv"), ROSTER).unwrap();
    incident.ok("init --roster roster.csv");
    let settings = incident.path("incident/settings.toml");
    fs::write(&settings, fs::read_to_string(&settings).unwrap().replace(", \"dozer\"", "")).unwrap();
    incident.refused("node incident/nodes/ic --listen 127.0.0.1:0 --api 127.0.0.1:0", "this catalogue lacks");
}

#[test]
fn an_edit_that_would_relabel_the_roster_is_refused_before_any_node_has_run() {
    let mut incident = Incident::empty();
    fs::write(incident.path("roster.csv"), ROSTER).unwrap();
    incident.ok("init --roster roster.csv");
    let path = incident.path("incident/settings.toml");
    let right = fs::read_to_string(&path).unwrap();
    fs::write(&path, right.replace("[\"medic\"", "[\"canoe\", \"medic\"")).unwrap();
    // It must end by itself.
    let mut node =
        Running(incident.command("node incident/nodes/ic --listen 127.0.0.1:0 --api 127.0.0.1:0").spawn().unwrap());
    let has_started = || incident.folder("ic").bound().map(|_| true);
    assert!(!common::eventually(|| node.0.try_wait().unwrap().map(|_| false).or_else(has_started)));
    incident.refused("node incident/nodes/ic --listen 127.0.0.1:0 --api 127.0.0.1:0", "to start with medic, sawyer");
    fs::write(&path, right.replace("\"dozer\"", "\"dozer\", \"canoe\"")).unwrap();
    incident.start("ic");
}

#[test]
fn radios_are_added_replaced_and_revoked_while_the_incident_runs() {
    let mut incident = Incident::whole();
    let order = incident.json("order evacuate ic south --wait")["id"].as_str().unwrap().to_owned();
    let enrol = "enrol E-12 --crew d1-s1-c2 --kind engine --capability pump_lpm=190 --key once";
    let (first, token) = (incident.ok(enrol), incident.folder("E-12").token().unwrap());
    assert_eq!((incident.ok(enrol), incident.folder("E-12").token().unwrap()), (first, token));
    assert!(!incident.path("incident/retired").exists());
    incident.refused("status E-12", "start it with `echelon node`");
    incident.refused("enrol d1 --crew d1-s1-c1", "another name");
    incident.refused("enrol e-12 --crew d1-s1-c1", "on the roster already");
    assert_eq!(incident.json(&format!("orders {order}"))["pending"], json!(["E-12"]));
    incident.start("E-12");
    incident.until("summary", |all| all["present"] == 5 && all["capabilities"]["pump_lpm"] == 190);

    incident.refused(&format!("enrol {DEVICE} --replace"), "--out");
    incident.refused(&format!("enrol {DEVICE} --replace --out incident"), "exists");
    let shown = incident.ok(&format!("enrol {DEVICE} --replace --out spare"));
    let start = shown.split_once("start it: echelon ").unwrap().1.trim().replace('\'', "");
    let _spare = Running(incident.command(&start).arg("--log=error").spawn().unwrap());
    incident.until("inbox --node ./spare", |inbox| inbox["entries"][0]["id"] == order.as_str());
    incident.until(&format!("orders {order}"), |roll_call| roll_call["applied"] == 5 && roll_call["targets"] == 5);

    let reply = incident.http("ic", "POST /v1/revocations", &[], &json!({"device": MATE}).to_string());
    assert_eq!(reply.status(), 200);
    for dead in [DEVICE, MATE] {
        let is_cut_off = |status: &Value| {
            status["links"].as_array().unwrap().iter().all(|link| link["role"] != "parent" || link["up"] == false)
        };
        incident.until(&format!("status --node {dead}"), is_cut_off);
    }
    incident.stop("ic", Signal::KILL);
    fs::remove_dir_all(incident.folder("ic").data()).unwrap();
    incident.start("ic");
    incident.until("summary", |all| all["devices"] == 4 && all["present"] == 4);

    incident.stop(MATE, Signal::KILL);
    incident.ok(&format!("enrol {MATE}"));
    assert!(NodeFolder::open(&incident.path(&format!("incident/retired/1/{MATE}"))).is_ok());
    incident.start(MATE);
    incident.ok("revoke E-12");
    incident.refused(enrol, "has been revoked since");
    assert!(incident.ok("order notice ic all-here --wait --timeout 120").contains("4 of 4"));
}

#[test]
fn no_radio_is_replaced_by_one_whose_catalogue_would_keep_it_from_linking() {
    let incident = Incident::whole();
    let path = incident.path("incident/settings.toml");
    let settings = fs::read_to_string(&path).unwrap();
    // The nodes' own copies are links to this file.
    fs::remove_file(&path).unwrap();
    fs::write(&path, settings.replace("\"medic\"", "\"nurse\"")).unwrap();
    let enrol = format!("enrol {DEVICE} --replace --out spare");
    incident.refused(&enrol, "another catalogue");
    assert!(incident.ok("order notice ic all-here --wait").contains("4 of 4"));
    fs::write(&path, settings).unwrap();
    incident.ok(&enrol);
}

#[test]
fn a_repeated_enrolment_offers_no_radio_that_has_been_replaced_into_another_folder() {
    let mut incident = Incident::whole();
    let enrol = "enrol E-12 --crew d1-s1-c2 --key once --out first";
    incident.ok(enrol);
    incident.ok("enrol E-12 --replace --out second");
    incident.refused(enrol, "another radio has that name now");
    incident.stop("d1", Signal::KILL);
    incident.stop("ic", Signal::KILL);
    incident.start("ic");
    incident.refused(enrol, "can't tell");
    incident.until("status", |status| status["state"] == "ready");
    incident.refused(enrol, "another radio has that name now");
}

/// `ab17874` made it from a roster with the devices `Große 3`, `Grosse 3` and `Αετος`, and enrolled no one.
#[test]
fn names_that_fold_alike_in_a_released_incident_stay_two() {
    let mut incident = Incident::empty();
    let archive = include_bytes!("releases/ab17874-alike-names.tar.gz").as_slice();
    tar::Archive::new(flate2::read::GzDecoder::new(archive)).unpack(incident.path(".")).unwrap();
    incident.start("ic");
    for (wanted, found) in [("große 3", "Große 3"), ("GROSSE 3", "Grosse 3"), ("ΑΕΤΟΣ", "Αετος")] {
        let order = json(&incident, &["order", "notice", wanted, "Call in"]).unwrap();
        let roll_call = json(&incident, &["orders", order["id"].as_str().unwrap(), "--stale"]).unwrap();
        assert_eq!(roll_call["pending"], json!([found]));
        let folder = NodeFolder::named(&incident.path("incident"), wanted).unwrap();
        assert!(folder.path().ends_with(found), "{wanted}");
    }
}
