//! `echelon up`, and the operator's verbs against it.

mod common;
mod supervised;

use common::Incident;
use rustix::process::Signal;
use supervised::{Background, processes};

fn up(home: &Incident, options: &str) -> Background {
    let mut up = Background::start(home, &format!("up {options}"));
    up.until("every node is up", |up| up.output().contains("Ctrl-C"));
    assert!(!up.output().contains("still catching up"), "{}", up.output());
    up
}

#[test]
fn every_device_confirms_an_order_while_it_reports() {
    let home = Incident::empty();
    let mut up = up(&home, "--shape 2x1x2x3");
    assert!(up.output().contains("echelon order evacuate ic"), "{}", up.output());

    let roll_call = home.json("order evacuate ic Leave --wait");
    assert_eq!((&roll_call["targets"], &roll_call["applied"]), (&12.into(), &12.into()), "{roll_call:#}");
    home.until("summary", |summary| summary["events"].as_u64() > Some(0));

    assert!(up.stop(Signal::INT).success(), "{}", up.output());
    assert_eq!(processes(&home), []);
}

#[test]
fn an_incident_from_a_roster_runs_under_its_call_signs() {
    let home = Incident::empty();
    std::fs::write(home.path("roster.csv"), include_str!("../../incident/tests/roster.csv")).unwrap();
    home.ok("init --roster roster.csv");
    let _up = up(&home, "incident");
    let shown = home.ok("order evacuate Alpha Leave --wait");
    assert!(shown.contains("O'Brien & <b>Sons</b>") && shown.contains("5 of 5"), "{shown}");
    assert_eq!(home.json("summary")["capabilities"], serde_json::json!({"dozer": 1, "medic": 2, "pump_lpm": 2090}));
}

#[test]
fn an_incident_keeps_its_data_and_runs_in_one_place_at_a_time() {
    let home = Incident::empty();
    let mut first = up(&home, "--shape 1x1x1x2 --no-traffic");
    let id = home.json("order notice ic Wind")["id"].clone();
    home.refused("up", "another process");
    assert_eq!(home.json("summary")["events"], 0);
    assert!(first.stop(Signal::TERM).success());

    home.refused("up --shape 1x1x1x3", "another shape");
    let mut second = up(&home, "--no-traffic");
    assert_eq!(home.json("orders")["commands"][0]["id"], id);
    assert!(second.stop(Signal::TERM).success());

    let mut node = Background::start(&home, "node incident/nodes/ic --listen 127.0.0.1:0 --api 127.0.0.1:0");
    node.until("it listens", |_| home.folder("ic").bound().is_some());
    assert_eq!(home.json("orders --stale")["commands"][0]["id"], id);
}

#[test]
fn the_record_is_a_sheet_in_which_no_text_is_a_formula_or_else_exact_json_lines() {
    let home = Incident::empty();
    let _up = up(&home, "--shape 1x1x1x1 --no-traffic");
    let text = "=HYPERLINK(\"x\"),\nCañón";
    assert!(home.command("order evacuate ic --wait").arg(text).output().unwrap().status.success());
    let sheet = home.ok("record --device d1-s1-c1-u1");
    assert!(sheet.starts_with("\u{feff}time,what,id,device,text,"), "{sheet}");
    assert!(sheet.contains(",d1-s1-c1-u1,\"'=HYPERLINK(\"\"x\"\"),\nCañón\",,ic,evacuate,,,s"), "{sheet}");

    let lines = home.ok("record --node d1-s1-c1-u1 --json --from 2025-01-01");
    let shown: serde_json::Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    assert_eq!([&shown["what"], &shown["text"]], ["shown", text]);
    home.refused("record --node d1-s1", "keeps no record");
    home.refused("record --from yesterday", "no time");

    assert!(home.ok("archive old.csv --to 2025-01-01").contains("keeps its lines"));
    home.refused("archive old.csv --to 2025-01-02", "new file");
    home.refused("archive all.csv --to 2999-01-01", "last day's lines stay");
    assert!(std::fs::read_to_string(home.path("all.csv")).unwrap().contains("Cañón"));
}

/// Calls the field's page, as its script does. Returns the status and the reply.
fn play(up: &Background, path: &str, change: serde_json::Value) -> (u16, String) {
    let output = up.output();
    let link = output.split_whitespace().rfind(|word| word.contains("#token=")).unwrap();
    let (origin, token) = link.split_once("/#token=").unwrap();
    let agent = ureq::config::Config::builder().http_status_as_error(false).proxy(None).build().new_agent();
    let request = agent.post(format!("{origin}{path}")).header("authorization", format!("Bearer {token}"));
    let mut reply = request.content_type("application/json").send(change.to_string()).unwrap();
    (reply.status().as_u16(), reply.body_mut().read_to_string().unwrap())
}

#[test]
fn a_repeater_flies_over_a_team_behind_a_ridge_and_the_roll_call_fills_with_via() {
    use serde_json::json;
    const TEAM: [&str; 2] = ["d1-s2-c1-u1", "d1-s2-c1-u2"];
    let home = Incident::empty();
    let mut up = up(&home, "--shape 1x2x1x2 --no-traffic");
    // No other test's incident has this address.
    let [.., high, low] = std::process::id().to_be_bytes();
    home.ok(&format!("unit add Air --repeater --address 127.61.{high}.{low}:17000"));
    up.until("it has started the repeater", |up| up.output().contains("Started Air"));
    home.until("units --node d1-s2", |list| list["units"].as_array().is_some_and(|all| all.len() == 7));
    let flight = |repeater, over| play(&up, "/v1/flight", json!({"repeater": repeater, "over": over}));
    assert!(matches!(flight("Air", Some("d1-s2")), (404, why) if why.contains("behind a ridge")));
    assert!(matches!(flight("d1", None), (404, why) if why.contains("not a repeater")));

    assert_eq!(play(&up, "/v1/ridge", json!({"unit": "d1-s2", "behind": true})).0, 200);
    home.until("status --node d1-s2", |status| status["chain"][0]["in_reach"] == false);
    let orders = format!("orders {}", home.json("order evacuate ic Leave")["id"].as_str().unwrap());
    let roll = home.until(&orders, |roll| roll["applied"] == 2);
    assert!(roll["pending"] == json!(TEAM) && roll["via"]["Air"].is_null(), "{roll:#}");

    assert_eq!(flight("Air", Some("d1-s2")).0, 200);
    home.until(&orders, |roll| roll["applied"] == 4 && roll["via"]["Air"] == json!(TEAM));
    common::eventually(|| home.run(&orders).out.contains("Reached via Air: d1-s2-c1-u1, d1-s2-c1-u2.").then_some(()));
    common::eventually(|| home.run("status --node d1-s2-c1-u1").out.contains("Reached via Air.").then_some(()));

    assert_eq!(flight("Air", None).0, 200);
    home.until(&orders, |roll| roll["applied"] == 4 && roll["via"]["Air"].is_null());
}
