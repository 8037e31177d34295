//! The verbs that change the roster, on a disk that is full and on a post that is cut off.

mod common;

use std::fs;
use std::io::Write;
use std::process::Command;

use common::Incident;
use rustix::process::Signal;

/// Copies a folder, but for its stores, to a small disk in its place, and leaves that many kB free.
fn fill_disk_of(incident: &Incident, folder: &str, free_kb: u64) {
    let script = format!(
        "tar -cf kept.tar --exclude store --exclude reserve {folder} && mount -t tmpfs -o size=4m tmpfs {folder} && tar -xf kept.tar"
    );
    assert!(Command::new("sh").args(["-c", &script]).current_dir(incident.path("")).status().unwrap().success());
    let mut filler = fs::File::create(incident.path(folder).join("filler")).unwrap();
    while filler.write_all(&[1; 4096]).is_ok() {}
    filler.set_len(filler.metadata().unwrap().len() - free_kb * 1024).unwrap();
}

fn roster(incident: &Incident, names: impl IntoIterator<Item = String>) {
    let rows = String::from_iter(names.into_iter().map(|name| format!("d1,d1-s1,d1-s1-c1,{name}\n")));
    fs::write(incident.path("day.csv"), format!("division,strike_team,crew,device\n{rows}")).unwrap();
}

fn radios(incident: &Incident) -> Vec<serde_json::Value> {
    incident.json("roster")["members"].as_array().unwrap().iter().map(|member| member["radio"].clone()).collect()
}

#[test]
fn a_replacement_on_a_full_disk_shuts_no_one_out() {
    if !common::is_unshared(&["--mount"]) {
        return;
    }
    let incident = Incident::whole();
    incident.ok("enrol Hand --crew d1-s1-c1");
    incident.ok("unit add Engines --under d1-s1 --listen 127.0.0.9:17999");
    let keys = || (radios(&incident), incident.json("units")["units"].clone());
    let before = keys();
    // The verbs find the post by a folder that is now a copy.
    fill_disk_of(&incident, "incident/nodes", 0);
    for verb in ["enrol Hand --replace", "unit replace Engines"] {
        incident.refused(verb, "No space left");
        assert_eq!(keys(), before, "{verb}");
    }
    fs::remove_file(incident.path("incident/nodes/filler")).unwrap();
    incident.ok("enrol Hand --replace --out spare");
}

#[test]
fn a_roster_whose_folders_do_not_fit_enrols_no_one() {
    if !common::is_unshared(&["--mount"]) {
        return;
    }
    let incident = Incident::whole();
    fs::create_dir(incident.path("cards")).unwrap();
    fill_disk_of(&incident, "cards", 200);
    roster(&incident, (1..=12).map(|number| format!("Hand {number}")));
    incident.refused("enrol --roster day.csv --apply --out cards", "No space left");
    assert_eq!(radios(&incident).len(), 4);
    fs::remove_file(incident.path("cards/filler")).unwrap();
    incident.ok("enrol --roster day.csv --apply --out cards");
    assert_eq!(fs::read_dir(incident.path("cards")).unwrap().count(), 12);
}

#[test]
fn a_roster_says_which_of_its_revocations_are_on_one_disk() {
    let mut incident = Incident::whole();
    for unit in ["d1", "d1-s1", "d1-s1-c1", "d1-s1-c2"] {
        incident.stop(unit, Signal::KILL);
    }
    let rows = "d1,d1-s1,d1-s1-c1,d1-s1-c1-u1\nd1,d1-s1,d1-s1-c2,d1-s1-c2-u1\nd1,d1-s1,d1-s1-c2,d1-s1-c2-u2\n";
    fs::write(incident.path("day.csv"), format!("division,strike_team,crew,device\n{rows}")).unwrap();
    let said = incident.ok("enrol --roster day.csv --apply --remove-missing");
    assert!(said.contains("no division has confirmed the revocation of d1-s1-c1-u2"), "{said}");
}

#[test]
fn a_stolen_relays_replacement_says_whether_it_is_on_one_disk() {
    let mut incident = Incident::whole();
    let said = incident.ok("unit replace d1-s1-c2 --stolen --out first");
    assert!(!said.contains("CUT OFF"), "{said}");
    for unit in ["d1", "d1-s1", "d1-s1-c1"] {
        incident.stop(unit, Signal::KILL);
    }
    let said = incident.ok("unit replace d1-s1-c1 --stolen --out second");
    assert!(said.contains("CUT OFF"), "{said}");
}
