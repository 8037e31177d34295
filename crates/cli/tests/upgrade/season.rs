//! A release's incident with a deputy, a changed tree, hosted units, messages and a record. `scripts/record_season.py` makes it.

use super::*;

/// The first one's directory is of format 3, and the others' of format 4.
const ARCHIVES: [&[u8]; 3] = [
    include_bytes!("../releases/a63f5bab-plain-season.tar.gz"),
    include_bytes!("../releases/a63f5bab-season.tar.gz"),
    include_bytes!("../releases/431e3c65-season.tar.gz"),
];

#[test]
fn each_node_alone_answers_as_the_release_did_and_keeps_its_record() {
    ARCHIVES.into_iter().for_each(assert_answers_alone);
}

#[test]
fn the_incident_carries_on_and_its_unfinished_move_and_retirement_end() {
    if has_own_ports() {
        ARCHIVES.into_iter().for_each(assert_season_carries_on);
    }
}

fn assert_season_carries_on(archive: &[u8]) {
    let (mut incident, answers) = resumed(archive);
    ["s4", "c7", "late", "c6", "untold"].into_iter().for_each(|name| start_in_place(&mut incident, name));
    let evacuation = answers["evacuation"].as_str().unwrap();
    for post in ["ic", "ic2"] {
        let roll_call = incident.until(&format!("orders {evacuation} --wait --node {post}"), |_| true);
        assert_eq!((&roll_call["applied"], &roll_call["unable"]), (&json!(11), &json!(["dozer"])));
        for line in ["maydays", "messages", "roster"] {
            let now = incident.until(&format!("{line} --node {post}"), |reply| reply["stale"] != true);
            assert_keeps(&now, &answers["reads"][post][line], line);
        }
    }
    incident.until("units", |units| !units.to_string().contains("also_under"));
    incident.ok("say c1 upgraded --node a1 --wait");
    assert_eq!(incident.json("order notice d1 upgraded --wait --node d1")["applied"], 5);
    assert_eq!(incident.json("status")["counters"]["signatures_refused"], 0);
}
