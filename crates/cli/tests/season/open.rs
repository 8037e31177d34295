//! Open bugs of the operator's verbs. Each test is expected to fail with the number of its file in `journal/bugs`.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::ground::{Ground, host, names};

/// Two divisions of one crew each, whose relays run. Of the radios only `a-1` is still on.
fn two_crews(port: u16) -> Ground {
    let rows = "A,-,Ash,a-1,-,\nA,-,Ash,a2,-,\nB,-,Birch,b1,-,";
    let mut ground = Ground::made(port, &[",,", "A,,", "B,,", "A,-,Ash", "B,-,Birch"], rows, "");
    ground.start("ic A B Ash Birch a-1 a2 b1");
    ground.until("summary", |summary| summary["present"] == 3 && summary["stale"] != true);
    ["a2", "b1"].into_iter().for_each(|radio| _ = ground.stop(radio, Signal::TERM));
    ground
}

#[test]
#[should_panic(expected = "bug 6530")]
fn open_a_roster_says_that_it_will_revoke_a_radio() {
    let ground = two_crews(22_300);
    ground.write_roster("A,-,Ash,a1,-,\nA,-,Ash,a2,-,\nB,-,Birch,b1,-,");
    let preview = ground.run("enrol --roster roster.csv --remove-missing");
    let said = preview.out + &preview.err;
    assert!(said.contains("a-1"), "{said}");
    assert!(preview.code != Some(0) || said.contains("revoke"), "bug 6530: {said}");
}

#[test]
#[should_panic(expected = "bug 6531")]
fn open_a_roster_that_passes_its_check_does_not_stop_half_way() {
    let ground = two_crews(22_310);
    let rows = "A,-,Ash,a-1,-,\nB,-,Birch,a2,-,Birch\nB,-,Birch,b1,-,";
    fs::write(ground.path("today.csv"), format!("division,strike team,crew,device,kind,leads\n{rows}\n")).unwrap();
    ground.ok("enrol --roster today.csv");
    let ran = ground.run("enrol --roster today.csv --apply");
    assert_eq!(ran.code, Some(0), "bug 6531: {}{}", ran.out, ran.err);
}

#[test]
#[should_panic(expected = "bug 6532")]
fn open_a_roster_reassigns_a_radio_again_whose_replacement_has_beaten_the_first_order() {
    let ground = two_crews(22_320);
    ground.write_roster("A,-,Ash,a-1,-,\nB,-,Birch,a2,-,\nB,-,Birch,b1,-,");
    let changes = || names(&ground.json("enrol --roster roster.csv --apply")["changes"], "change");
    assert_eq!(changes(), "reassign");
    ground.ok("enrol a2 --replace --crew Ash");
    assert_eq!(changes(), "reassign", "bug 6532");
}

#[test]
#[should_panic(expected = "bug 6533")]
fn open_replacing_a_leaders_radio_keeps_the_right_or_says_that_it_ends() {
    let ground = two_crews(22_330);
    ground.ok("lead b1 --of Birch");
    let ran = ground.run("enrol b1 --replace");
    assert_eq!(ran.code, Some(0), "{}", ran.err);
    let still_leads = ground.ok("units --json").contains("\"b1\"");
    assert!(still_leads || (ran.out + &ran.err).contains("lead"), "bug 6533");
}

#[test]
#[should_panic(expected = "bug 6520")]
fn open_a_crews_health_has_the_faults_of_its_radio_that_another_crew_serves() {
    let units = [",,", "-,T1,", "-,T1,Ash", "-,T1,Birch"];
    let mut ground = Ground::made(22_350, &units, "-,T1,Ash,a1,-,\n-,T1,Birch,b1,-,", "");
    ground.start("ic T1 Ash Birch");
    // Nothing listens where it dials its own crew.
    let options =
        format!("--api 127.0.0.1:0 --listen 127.0.0.1:0 --peer=Ash={}:22359 --alarm ./no-such-buzzer", host());
    let radio = ground.command(&format!("node incident/nodes/a1 {options}"));
    ground.start_with("a1", radio);
    let has = |health: &Value, kind: &str| {
        health["faults"].as_array().unwrap().iter().any(|fault| fault["name"] == "a1" && fault["fault"] == kind)
    };
    ground.until("health", |health| has(health, "alarm"));
    ground.until("health --node Ash", |health| !has(health, "absent"));
    std::thread::sleep(Duration::from_secs(3));
    assert!(has(&ground.until("health --node Ash", |_| true), "alarm"), "bug 6520");
}

/// It passes only once all of them are mended.
#[test]
#[should_panic(expected = "bug 6534")]
fn open_commands_work_as_the_manual_prints_them() {
    let (mut ground, mut wrong) = (two_crews(22_340), Vec::new());
    let mut check = |what, is_right: bool| wrong.extend((!is_right).then_some(what));

    ground.write_roster("A,-,Ash,a-1,-,\nA,-,Ash,a2,-,\nB,-,Birch,b1,-,\nB,-,Birch,b2,-,");
    let apply = ground.run("enrol --roster roster.csv --node ic --dir incident/nodes/ic --out new --apply");
    check("--out makes its folder for a roster", apply.code == Some(0));
    let replace = ground.run("enrol a2 --replace --dir incident/nodes/ic --out spare");
    check("--dir finds the post", replace.code == Some(0) || replace.err.contains("--node"));

    ground.ok("revoke b1");
    let record = ground.ok("record --device b1 --json");
    let revocation = record.lines().find(|line| line.contains("\"revoked\"")).expect("it is in the record");
    check("the record says which post revoked", revocation.contains("\"by\":\"ic\""));

    ground.stop("ic", Signal::TERM);
    let init = ground.run("init --shape 1x1x1x1 --deputy 127.0.0.1:18000");
    check("an address is not taken for the incident's folder", !init.out.contains("Made 127.0.0.1:18000"));

    assert!(wrong.is_empty(), "bug 6534: {wrong:#?}");
}
