//! The second command post, on real processes.

mod common;

use std::fs;

use common::{DEVICE, Incident};
use rustix::process::Signal;
use serde_json::json;

#[test]
fn the_deputy_evacuates_everyone_while_ic_is_dead_and_ic_learns_of_it_on_an_empty_disk() {
    let mut incident = Incident::empty();
    incident.ok("init --shape 1x1x1x2 --no-neighbours --kbps 1000 --deputy");
    fs::write(incident.path("incident/addresses.txt"), "").unwrap();
    ["ic", "ic2", "d1", "d1-s1", "d1-s1-c1", DEVICE, "d1-s1-c1-u2"].into_iter().for_each(|name| incident.start(name));
    incident.until("summary --node ic2", |summary| summary["present"] == 2 && summary["stale"] != true);
    let notice = incident.json("order notice ic Hold --wait")["id"].as_str().unwrap().to_owned();
    incident.until("orders --node ic2", |list| list["commands"][0]["id"] == notice);

    incident.stop("ic", Signal::KILL);
    incident.ok(&format!("emit --kind mayday --text Trapped --node {DEVICE}"));
    let roll_call = incident.json("order evacuate ic Leave --wait --node ic2");
    assert_eq!((&roll_call["issuer"], &roll_call["applied"]), (&json!("ic2"), &json!(2)), "{roll_call:#}");
    incident.ok(&format!("cancel {notice} --node ic2"));
    incident.until("maydays --node ic2", |list| list["total"] == 1);
    for (node, words) in [("ic2", "ic is silent."), (DEVICE, "ONE POST: ic is silent, and ic2 is in reach.")] {
        let posts = json!([{"unit": "ic", "in_reach": false}, {"unit": "ic2", "in_reach": true}]);
        incident.until(&format!("status --node {node}"), |status| status["posts"] == posts);
        let shown = incident.ok(&format!("status --node {node}"));
        assert!(shown.contains(words) && !shown.contains("CUT OFF"), "{shown}");
    }

    fs::remove_dir_all(incident.folder("ic").data()).unwrap();
    incident.start("ic");
    let id = roll_call["id"].as_str().unwrap();
    incident.until(&format!("orders {id}"), |roll| roll["applied"] == 2 && roll["stale"] != true);
    assert_eq!(incident.json("orders")["commands"], incident.json("orders --node ic2")["commands"]);
    assert_eq!(incident.json("maydays")["total"], 1);
}

#[test]
fn a_deputy_that_could_not_work_is_refused_and_nothing_is_made() {
    let incident = Incident::empty();
    for (rows, cause) in [("A,B,C,IC2,,", "the deputy's name"), (",,,,relay,192.0.2.1\nA,B,C,D,,", "--deputy=ADDRESS")]
    {
        fs::write(incident.path("roster.csv"), format!("division,strike_team,crew,device,kind,address\n{rows}\n"))
            .unwrap();
        incident.refused("init --roster roster.csv --confirm-rows --deputy", cause);
        assert!(!incident.path("incident").exists());
    }
    incident.ok("init --roster roster.csv --confirm-rows --deputy=192.0.2.9:17000");
    assert!(
        fs::read_to_string(incident.path("incident/nodes/A/addresses.txt")).unwrap().contains("ic2 192.0.2.9:17000")
    );
    assert_eq!(
        incident.folder("ic2").identity().unwrap().0.tree.find("d"),
        incident.folder("D").identity().ok().map(|it| it.1.node)
    );
}
