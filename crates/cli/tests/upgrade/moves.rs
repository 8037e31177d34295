//! A release's incident with a revoked post, and with orders and a message that follow moved crews. `scripts/record_moves.py` makes it.
//!
//! | crew | what happened to it |
//! | --- | --- |
//! | `early` | It left `s1` before the evacuations, with the radio `spared` |
//! | `moved` | It saved two moves after them, while its radios `asleep` and `hired` were off. `hired` was enrolled |
//! | `unaware` | It was off, with the radio `behind`, and has not heard of its move |
//! | `unheard` | It was off, with the radio `beyond`, while its team saved a move out of `d1` |
//! | `last` | The stolen deputy moved it and revoked its radio `f1`. Both deeds are void |

use super::*;

const ARCHIVE: &[u8] = include_bytes!("../releases/431e3c65-moves.tar.gz");
const WERE_OFF: [&str; 6] = ["unaware", "unheard", "asleep", "hired", "behind", "beyond"];
const IN_THE_TEAM: [&str; 6] = ["a1", "a2", "asleep", "b1", "behind", "hired"];
const IN_THE_DIVISION: [&str; 8] = ["a1", "a2", "asleep", "b1", "behind", "beyond", "c1", "hired"];

#[test]
fn each_node_alone_answers_as_the_release_did_and_keeps_its_record() {
    assert_answers_alone(ARCHIVE);
}

#[test]
fn evacuations_and_a_message_reach_the_radios_of_moved_crews_and_spare_a_crew_that_had_left() {
    if !has_own_ports() {
        return;
    }
    let (mut incident, answers) = resumed(ARCHIVE);
    let message = |incident: &Incident, holds: &dyn Fn(&Value) -> bool| {
        incident.until("messages --node a1", |list| holds(&list["messages"][0]));
    };
    // Those who are still off are still awaited.
    for (issuer, id) in answers["evacuations"].as_object().unwrap() {
        let line = format!("orders {}", id.as_str().unwrap());
        for node in [issuer, "ic", "ic2"] {
            let roll_call = incident.until(&format!("{line} --node {node}"), |roll_call| roll_call["stale"] != true);
            assert_eq!(roll_call["pending"], answers["reads"]["ic"][&line]["pending"], "{line} on {node}");
        }
    }
    message(&incident, &|message| message["pending"] == json!(["asleep", "behind", "hired"]));

    WERE_OFF.into_iter().for_each(|name| start_in_place(&mut incident, name));
    for (issuer, id) in answers["evacuations"].as_object().unwrap() {
        let bound = if issuer == "d1" { &IN_THE_DIVISION[..] } else { &IN_THE_TEAM };
        for node in [issuer, "ic", "ic2"] {
            let roll_call = incident.until(&format!("orders {} --wait --node {node}", id.as_str().unwrap()), |_| true);
            assert_eq!(roll_call["targets"], bound.len(), "{id} on {node}: {roll_call}");
            assert_eq!(roll_call["applied"], bound.len(), "{id} on {node}: {roll_call}");
        }
        for radio in bound {
            let inbox = incident.json(&format!("inbox --node {radio}"));
            let entries = inbox["entries"].as_array().unwrap().iter().filter(|entry| entry["id"] == *id);
            // An order from before a radio's start is a repeat to it.
            let expected = if WERE_OFF.contains(radio) { "repeat" } else { "applied" };
            assert_eq!(Vec::from_iter(entries.map(|entry| &entry["type"])), [expected], "{id} on {radio}");
        }
    }
    message(&incident, &|message| message["pending"] == json!([]) && message["stale"] != true);
    for radio in IN_THE_TEAM {
        assert_eq!(texts(&incident.json(&format!("messages --node {radio}"))["messages"]), ["spot-fire"], "{radio}");
    }

    incident.until("units", |units| !units.to_string().contains("also_under"));
    assert_eq!(incident.json("order notice ic upgraded --wait")["applied"], 11);
    for radio in ["spared", "e1", "f1"] {
        assert_eq!(texts(&incident.json(&format!("inbox --node {radio}"))["entries"]), ["upgraded"], "{radio}");
        assert_eq!(incident.json(&format!("messages --node {radio}"))["messages"], json!([]), "{radio}");
    }
    assert_departures_outlive_the_conversion(&mut incident);
    for post in ["ic", "ic2"] {
        for line in ["maydays", "roster"] {
            let now = incident.until(&format!("{line} --node {post}"), |reply| reply["stale"] != true);
            assert_keeps(&now, &answers["reads"][post][line], line);
        }
        let parents = |tree: &Value| {
            Vec::from_iter(tree["units"].as_array().unwrap().iter().map(|unit| json!([unit["name"], unit["parent"]])))
        };
        assert_eq!(parents(&incident.json(&format!("units --node {post}"))), parents(&answers["reads"][post]["units"]));
    }
}

/// A node that converts its disk keeps that to itself, so one with an empty disk learns who has left only from the crews.
fn assert_departures_outlive_the_conversion(incident: &mut Incident) {
    incident.stop("d1", Signal::KILL);
    std::fs::remove_dir_all(incident.path("incident/nodes/d1/data")).unwrap();
    start_in_place(incident, "d1");
    incident.until("units --node d1", |units| units["stale"] != true && !units.to_string().contains("also_under"));
    let roll_call = incident.json("order evacuate d1 after-the-upgrade --node d1 --wait");
    assert_eq!(roll_call["targets"], 2, "only the crew that stays: {roll_call}");
}
