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
