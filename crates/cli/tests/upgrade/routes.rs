//! A release's evacuations, one for each crew, with their routes, answers and accounts. `scripts/record_routes.py` makes them.
//! The first route of each is `south`.
//!
//! | crew | its evacuation | its people |
//! | --- | --- | --- |
//! | `plain` | one order, from the leader `boss` | `sure` is safe, and `stuck` unable. `boss` has accounted for `seen`, and the deputy for `rescued`, who was unable. The crew took back the account of `recalled`. After their `safe`, `caller` called mayday and `relapsed` accepted |
//! | `changed` | `north` has replaced it | On `south`, `early` was safe, `steady` accepted, and the others were unable. On `north`, `steady` and `freed` are safe, and `covered` is accounted for. `lost` was revoked before the change. `revived` was accounted for before that `unable`, and then accepted |
//! | `rivals` | `north` and `east` both stand | `torn` was safe on `north` and then unable on `east`, and `turned` the other way round. `voiced` is accounted for on `east` |
//! | `kept` | `east` was cancelled to keep `north` | `trapped` did as `torn`, and `through` is safe |
//! | `crossed` | each post cancelled the other's route | `waiting` has not answered |
//! | `ended` | it was changed, and then called off | `home` was unable |
//! | `robbed` | one order | The crew took back the account of `denied`, accounted for `vouched`, and was replaced as stolen |

use std::collections::BTreeSet;

use super::*;

const ARCHIVE: &[u8] = include_bytes!("../releases/32c7234d-routes.tar.gz");
/// The release shows these as safe or accounted for, though the last news of each is bad.
const FALSELY_SAFE: [&str; 4] = ["torn", "trapped", "revived", "denied"];
/// Its records are those of `torn`, with the routes exchanged, so nothing shows that its `safe` came last.
const LIKE_TORN: &str = "turned";

fn names<'a>(roll_call: &'a Value, lists: &[&str]) -> BTreeSet<&'a str> {
    let rows = lists.iter().flat_map(|list| roll_call[list].as_array().into_iter().flatten());
    rows.map(|row| row["device"].as_str().unwrap()).collect()
}

fn out(roll_call: &Value) -> BTreeSet<&str> {
    names(roll_call, &["safe_answers", "accounted"])
}

#[track_caller]
fn assert_no_one_is_safer(now: &Value, before: &Value, place: &str) {
    assert_eq!(now["state"], before["state"], "{place}");
    assert!(out(now).is_subset(&out(before)), "{place} has made someone safe: {now}");
    assert!(names(now, &["not_safe"]).is_superset(&names(before, &["not_safe"])), "{place} has lost someone: {now}");
    if before["state"] == "standing" {
        let is_kept = |name: &&str| out(now).contains(name) || FALSELY_SAFE.contains(name) || *name == LIKE_TORN;
        assert!(out(before).iter().all(is_kept), "{place} has lost good news: {now}");
        // The release keeps the `unable` of `turned`, who has answered since on another route.
        let mut unable = before["unable"].as_array().unwrap().iter().filter(|name| *name != "turned");
        assert!(
            unable.all(|name| now["unable"].as_array().unwrap().contains(name)),
            "{place} has lost an `unable`: {now}"
        );
    }
}

fn line(roll_call: &Value, node: &str) -> String {
    format!("orders {} --stale --node {node}", roll_call["id"].as_str().unwrap())
}

#[test]
fn each_node_alone_answers_as_the_release_did_and_keeps_its_record() {
    assert_answers_alone(ARCHIVE);
}

#[test]
fn the_upgrade_makes_no_one_safe_on_any_node_alone_and_loses_no_true_answer_or_account() {
    let (mut incident, answers) = released(ARCHIVE);
    for (node, roll_calls) in answers["roll_calls"].as_object().unwrap() {
        // The second start reads whatever the first one migrated.
        for _ in 0..2 {
            incident.start(node);
            for (route, before) in roll_calls.as_object().unwrap() {
                assert_no_one_is_safer(&incident.json(&line(before, node)), before, &format!("{route} on {node}"));
            }
            incident.stop(node, Signal::TERM);
        }
    }
}

#[test]
fn nor_does_the_running_incident_whose_old_answers_and_accounts_reach_an_emptied_post_and_yield_to_new_ones() {
    if !has_own_ports() {
        return;
    }
    let (mut incident, answers) = resumed(ARCHIVE);
    let recorded = answers["roll_calls"]["ic"].as_object().unwrap();
    let id = |route: &str| recorded[route]["id"].as_str().unwrap();
    incident.stop("ic2", Signal::KILL);
    fs::remove_dir_all(incident.path("incident/nodes/ic2/data")).unwrap();
    start_in_place(&mut incident, "ic2");
    for (route, before) in recorded.iter().filter(|(_, before)| before["state"] == "standing") {
        let now = incident.until(&line(before, "ic"), |now| now["stale"] != true);
        assert_no_one_is_safer(&now, before, route);
        incident.until(&line(before, "ic2"), |copy| out(copy) == out(&now) && copy["unable"] == now["unable"]);
    }

    for (route, radio) in [("plain south", "stuck"), ("changed north", "blocked"), ("kept north", "trapped")] {
        incident.ok(&format!("reply {} safe --people 7 --node {radio}", id(route)));
        incident.until(&line(&recorded[route], "ic"), |now| {
            now["safe_answers"].as_array().unwrap().iter().any(|row| row["device"] == radio && row["people"] == 7)
        });
    }
    for (route, radio) in [("plain south", "sure"), ("plain south", "seen"), ("changed north", "covered")] {
        incident.ok(&format!("reply {} unable cut-off --node {radio}", id(route)));
        incident.until(&line(&recorded[route], "ic"), |now| names(now, &["not_safe"]).contains(radio));
    }
    // A leader overrides only the setbacks that the radio has read.
    let has_setbacks = |now: &Value| names(now, &["not_safe"]).is_superset(&["seen", "sure", "recalled"].into());
    incident.until(&line(&recorded["plain south"], "boss"), |now| has_setbacks(now) && out(now).contains("stuck"));
    incident.until(&format!("account {} recalled --text voice --node boss", id("plain south")), |_| true);
    incident.until(&line(&recorded["plain south"], "ic"), |now| out(now).contains("recalled"));
    assert_eq!(incident.json("status --node ic2")["counters"]["signatures_refused"], 0);
}
