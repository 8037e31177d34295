//! What a verb finds on the disk: the remains of one that was killed, or the folder of a namesake.

mod common;

use std::fs;

use common::Incident;

#[test]
fn the_remains_of_a_killed_enrolment_block_none_and_are_removed() {
    let incident = Incident::whole();
    let remains = ["incident/nodes/Hand", "incident/nodes/.echelon-draft"].map(|path| incident.path(path));
    remains.iter().for_each(|folder| fs::create_dir(folder).unwrap());
    fs::write(remains[1].join("node.key"), "secret").unwrap();
    incident.ok("enrol Hand --crew d1-s1-c1");
    assert!(remains[0].join("node.key").exists() && !remains[1].exists());
}

#[test]
fn a_radio_does_not_listen_where_a_relay_of_its_name_did() {
    let incident = Incident::whole();
    incident.ok("unit add Engine7 --under d1-s1 --listen 127.0.0.9:17999");
    incident.ok("unit retire Engine7 --gone");
    incident.ok("enrol Engine7 --crew d1-s1-c1");
    assert!(!fs::read_to_string(incident.path("incident/nodes/Engine7/node.toml")).unwrap().contains("17999"));
}

#[test]
fn a_folder_can_be_made_inside_that_of_a_running_node() {
    let incident = Incident::whole();
    let mut verb = incident.command("enrol Hand --crew d1-s1-c1 --out incident/nodes/ic/spare").spawn().unwrap();
    common::eventually(|| incident.path("incident/nodes/ic/spare/node.key").exists().then_some(()));
    assert!(verb.wait().unwrap().success());
}

#[test]
fn an_archive_that_is_killed_leaves_no_file_under_its_name() {
    let mut incident = Incident::new();
    incident.start("ic");
    fs::create_dir(incident.path("out")).unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("archive out/old.csv --to 2020-01-01 --api {}", silent.local_addr().unwrap());
    let mut verb = incident.command(&line).spawn().unwrap();
    let _call = silent.accept().unwrap();
    incident.refused("archive out/old.csv --to 2020-01-01", "another run");
    verb.kill().and_then(|()| verb.wait()).unwrap();
    assert!(!incident.path("out/old.csv").exists());
    incident.ok("archive out/old.csv --to 2020-01-01");
    assert_eq!(fs::read_dir(incident.path("out")).unwrap().count(), 1);
}

#[test]
fn an_enrolment_leaves_alone_the_draft_of_one_that_is_under_way() {
    let incident = Incident::whole();
    let (lock, others) = (held_draft(&incident), incident.path("incident/nodes/.echelon-draft/node.key"));
    fs::write(&others, "secret").unwrap();
    let mut verb = incident.command("enrol Hand --crew d1-s1-c1").spawn().unwrap();
    let files = format!("/proc/{}/fd", verb.id());
    common::eventually(|| {
        let mut open = fs::read_dir(&files).into_iter().flatten().flatten().flat_map(|file| file.path().read_link());
        (open.any(|path| path.ends_with(".echelon-draft")) || verb.try_wait().unwrap().is_some()).then_some(())
    });
    assert!(others.exists(), "the other's draft was removed");
    drop(lock);
    assert!(verb.wait().unwrap().success() && incident.path("incident/nodes/Hand/node.key").exists());
}

/// As a verb holds it while it makes a folder.
fn held_draft(incident: &Incident) -> fs::File {
    let draft = incident.path("incident/nodes/.echelon-draft");
    let lock = fs::create_dir(&draft).and_then(|()| fs::File::open(draft)).unwrap();
    lock.lock().unwrap();
    lock
}

#[test]
fn the_note_of_a_roster_that_was_killed_after_its_folder_was_made_blocks_no_later_one() {
    let incident = Incident::whole();
    let roster = |names: &[&str]| {
        let rows = String::from_iter(names.iter().map(|name| format!("d1,d1-s1,d1-s1-c1,{name}\n")));
        fs::write(incident.path("day.csv"), format!("division,strike_team,crew,device\n{rows}")).unwrap();
        "enrol --roster day.csv --apply"
    };
    // The run waits for the draft with its note written.
    let (lock, note) = (held_draft(&incident), incident.path("incident/roster.pending"));
    let mut run = incident.command(roster(&["Hand"])).spawn().unwrap();
    let noted = common::eventually(|| fs::read(&note).ok().filter(|noted| !noted.is_empty()));
    drop(lock);
    assert!(run.wait().unwrap().success());
    fs::write(note, noted).unwrap();

    incident.ok("enrol Hand --replace --crew d1-s1-c1 --out spare");
    incident.ok(roster(&["Hand", "Other"]));
    assert!(incident.path("incident/nodes/Other/node.key").exists());
}

#[test]
fn a_replacement_that_was_killed_with_the_old_folder_set_aside_keeps_its_settings() {
    let incident = Incident::whole();
    incident.ok("enrol Hand --crew d1-s1-c1 --listen 127.0.0.9:17999");
    fs::create_dir_all(incident.path("incident/retired/1")).unwrap();
    fs::rename(incident.path("incident/nodes/Hand"), incident.path("incident/retired/1/Hand")).unwrap();
    incident.ok("enrol Hand --replace --crew d1-s1-c1");
    assert!(fs::read_to_string(incident.path("incident/nodes/Hand/node.toml")).unwrap().contains("17999"));
}
