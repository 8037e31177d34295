//! Devices and crews that work directly for a higher unit, and units that have no one yet.

use std::fs;

use rustix::process::Signal;

use crate::common::eventually;
use crate::ground::{Ground, host, names};

#[test]
fn a_dozer_stays_served_when_its_team_is_moved_replaced_and_retired() {
    let mut ground = Ground::new(23_500);
    let units = ground.json("units")["units"].clone();
    ground.refused("enrol dozer --crew T2 --capability wings=1", "wings");
    ground.refused("move T2 --node a1", "is not a crew");
    ground.ok("enrol dozer --crew T2");
    ground.start("dozer");
    ground.assert_evacuates("T2", "b1 dozer");

    assert_eq!(ground.json("units")["units"], units);
    assert_eq!(names(&ground.json("roster")["members"], "crew"), "Ash Ash Birch T2");
    ground.until("status --node T2", |status| names(&status["links"], "peer") == "Alpha Ash Birch T1 b1 dozer");
    assert_eq!(names(&ground.json("status --node dozer")["chain"], "unit"), "Alpha T2 ic");
    ground.until("summary --node dozer", |summary| summary["unit"] == "T2" && summary["devices"] == 2);

    ground.ok("unit add Bravo --under ic");
    ground.start("Bravo");
    ground.ok("unit move T2 --under Bravo");
    ground.ok("order reassign a2 --to Bravo");
    ground.until("units", |list| !list.to_string().contains("also_under"));
    ground.until("roster", |roster| names(&roster["members"], "crew") == "Ash Birch Bravo T2");
    ground.assert_evacuates("Bravo", "a2 b1 dozer");

    ground.refused("unit move Ash --under Bravo", "direct");
    ground.ok("unit move Ash --under Bravo --direct");
    ground.until("units", |list| !list.to_string().contains("also_under"));
    ground.assert_evacuates("Bravo", "a1 a2 b1 dozer");

    // With no crew's relay left, only the team's new one can serve the dozer. The stolen one keeps running.
    ground.ok(&format!("unit replace T2 --stolen --address {}:23599 --out incident/nodes/Spare", host()));
    ground.start("Spare");
    ground.until("status --node Spare", |status| names(&status["links"], "peer").contains("dozer"));
    ["Ash", "Birch"].into_iter().for_each(|crew| _ = ground.stop(crew, Signal::KILL));
    ground.assert_evacuates("dozer", "dozer");

    let earlier = ground.evacuate("dozer");
    ground.roll_call(&earlier, "dozer", "");
    let retired = ground.json("unit retire T2");
    assert_eq!(["units", "devices"].map(|list| names(&retired[list], "")), ["Birch T2", "b1 dozer"]);
    ground.until(&format!("orders {earlier}"), |roll| names(&roll["released"], "device") == "dozer");
}

#[test]
fn an_incident_of_crews_alone_outlives_its_posts_disk_and_then_its_post() {
    let rows = "-,-,Ash,a1,-,\n-,-,-,chief,-,\n-,-,Oak,-,,";
    let mut ground = Ground::made(23_600, &[",,", "-,-,Ash", "-,-,Oak"], rows, &format!("--deputy={}:23699", host()));
    assert_eq!(fs::read_dir(ground.path("incident/nodes")).unwrap().count(), 6);
    ground.start("ic ic2 Ash a1 chief");
    // The empty crew's relay is off, and holds up no all-clear.
    ground.until("summary", |summary| summary["present"] == 2 && summary["stale"] != true);
    ground.assert_evacuates("ic", "a1 chief");

    fs::write(ground.path("roster.csv"), "crew,device\nAsh,a1\n-,chief\n-,dozer\nElm,e1\nOak,-\n").unwrap();
    let changes = || names(&ground.json("enrol --roster roster.csv --apply")["changes"], "change");
    assert_eq!([changes(), changes()], ["add_unit enrol enrol", ""]);
    ground.start("Elm e1 dozer");
    ground.assert_evacuates("Elm", "e1");

    ground.stop("ic", Signal::KILL);
    fs::remove_dir_all(ground.folder("ic").data()).unwrap();
    ground.start("ic");
    ground.until("summary", |summary| summary["present"] == 4 && summary["stale"] != true);
    ground.assert_evacuates("ic", "a1 chief dozer e1");

    ground.stop("ic", Signal::KILL);
    let order = ground.json("order evacuate ic Leave --node ic2");
    ground.until(&format!("orders {} --node ic2", order["id"].as_str().unwrap()), |roll| roll["applied"] == 4);
}

#[test]
fn a_post_that_loses_its_disk_still_awaits_a_silent_dozer_of_its_own() {
    let mut ground = Ground::new(23_900);
    ground.ok("enrol dozer --crew ic");
    ground.start("dozer");
    ground.assert_evacuates("ic", "a1 a2 b1 dozer");
    // This follows the dozer's enrolment down the same link.
    ground.ok("enrol a3 --crew Ash");
    ground.start("a3");
    ground.until("roster Alpha --node Birch", |roster| names(&roster["members"], "device").contains("a3"));
    ["dozer", "ic"].into_iter().for_each(|node| _ = ground.stop(node, Signal::KILL));
    fs::remove_dir_all(ground.folder("ic").data()).unwrap();
    ground.start("ic");
    ground.roll_call(&ground.evacuate("ic"), "a1 a2 a3 b1", "dozer");
}

fn with_two_under_a_division(port: u16) -> Ground {
    let mut ground = Ground::new(port);
    ["lookout", "dozer"].into_iter().for_each(|name| _ = ground.ok(&format!("enrol {name} --crew Alpha")));
    ground.start("lookout dozer");
    ground.until("summary --node lookout", |summary| summary["present"] == 5);
    ground
}

/// Bugs 2031 and 3007.
#[test]
fn a_lookouts_warning_to_its_division_reaches_every_radio_of_that() {
    let mut ground = with_two_under_a_division(23_920);
    ground.ok("say Alpha Embers --node lookout --wait --timeout 60");
    for node in ["dozer", "a1", "a2", "b1", "Alpha"] {
        assert!(ground.ok(&format!("messages --node {node}")).contains("Embers"), "{node} lacks it");
    }
    ground.until("messages", |all| all.to_string().contains("Embers"));
    ground.refused("say Ash Embers --node lookout", "name Alpha or ic");

    ground.stop("b1", Signal::KILL);
    ground.ok("say Alpha Wind --node lookout");
    ground.until("messages --node lookout", |all| names(&all["messages"][1]["pending"], "") == "b1");
}

/// Bugs 3007 and 3160.
#[test]
fn one_who_works_directly_for_ic_is_told_that_the_divisions_are_left_out() {
    let mut ground = Ground::new(23_660);
    ["chief", "scout"].into_iter().for_each(|name| _ = ground.ok(&format!("enrol {name} --crew ic")));
    ground.start("chief scout");
    ground.until("summary --node chief", |summary| summary["present"] == 5);
    let receipt = ground.ok("say ic Embers --node chief --wait --timeout 60");
    assert!(receipt.contains("does NOT go to all of ic"), "{receipt}");
    assert!(ground.ok("messages --node scout").contains("Embers"));

    let roster = ground.json("roster --node chief");
    assert_eq!((&*names(&roster["members"], "device"), &roster["partial"]["whole_on"]), ("chief scout", &"ic".into()));
    ground.until("nearest --position 39,-120 --node chief", |found| found["devices"][1].is_object());
    assert_eq!(names(&ground.json("nearest --to scout --node chief")["devices"], "device"), "chief");
}

/// Bugs 3008 and 3161.
#[test]
fn a_teams_leader_is_given_the_all_clear_for_no_more_than_was_read() {
    let mut ground = Ground::new(23_680);
    ground.ok("enrol leader --crew T2");
    ground.start("leader");
    ground.ok("mayday Trapped --node a1");
    ground.until("maydays --node Alpha", |list| list["total"] == 1);
    for (verb, words) in [("maydays", "No mayday is open in T2."), ("orders", "No order stands for leader.")] {
        let read = format!("{verb} --node leader");
        let is_sure = |told: &String| told.starts_with("No ") && !told.contains("contact");
        let told = eventually(|| Some(ground.ok(&read)).filter(is_sure));
        assert!(told.starts_with(words), "{told}");
    }
}

/// Bug 3023.
#[test]
fn a_search_that_lacks_a_silent_crew_is_still_of_the_whole_unit() {
    let mut ground = Ground::new(23_620);
    ground.until("summary", |summary| summary["present"] == 3);
    ["b1", "Birch"].into_iter().for_each(|node| _ = ground.stop(node, Signal::KILL));
    ground.until("nearest --position 39,-120", |found| found["partial"].is_object());
    let told = ground.ok("nearest --position 39,-120");
    assert!(told.contains("That is within ic"), "{told}");
}

/// Bug 2032.
#[test]
fn a_dozer_does_not_claim_to_have_searched_its_division() {
    let ground = with_two_under_a_division(23_940);
    let found = |node| ground.until(&format!("nearest --position 39,-120 --node {node}"), |_| true);
    assert_eq!(found("dozer")["partial"]["whole_on"], "Alpha");
    assert!(found("Alpha")["partial"].is_null() && found("a1")["partial"].is_null());
}

/// Bug 2063.
#[test]
fn a_host_counts_the_faults_of_its_hosted_stores() {
    let mut ground = with_two_under_a_division(23_960);
    ground.stop("Alpha", Signal::TERM);
    for unit in fs::read_dir(ground.folder("Alpha").data().join("hosted")).unwrap() {
        let files = fs::read_dir(unit.unwrap().path().join("store")).unwrap();
        files.for_each(|file| fs::write(file.unwrap().path(), [7; 8192]).unwrap());
    }
    ground.start("Alpha");
    ground.until("status --node Alpha", |status| status["counters"]["store_salvages"] == 2);
}

/// Bug 2076.
#[test]
fn the_nearest_help_to_a_lookout_is_not_the_lookout() {
    let ground = with_two_under_a_division(23_980);
    ground.until("nearest --position 39,-120", |found| found["unlocated"] == 0 && found["devices"][4].is_object());
    assert_eq!(names(&ground.json("nearest --to LOOKOUT")["devices"], "device"), "a1 a2 b1 dozer");
    assert_eq!(names(&ground.json("nearest --to a1 --limit 1")["devices"], "device"), "a2");
}

/// Bug 2311.
#[test]
fn the_deputy_receives_the_message_of_a_dead_posts_single_resource() {
    let rows = "-,-,Ash,a1,-,\n-,-,-,chief,-,";
    let mut ground = Ground::made(23_640, &[",,", "-,-,Ash"], rows, &format!("--deputy={}:23659", host()));
    ground.start("ic ic2 Ash a1 chief");
    ground.ok("say ic Here --node chief");
    ground.until("messages --node chief", |all| all["messages"][0]["received"] == true);
    ground.stop("ic", Signal::KILL);
    ground.ok("say ic Embers --node chief");
    ground.until("messages --node chief", |all| all.to_string().matches(r#""received":true"#).count() == 2);
}
