//! Nodes that start on a disk on which no store can be opened for writing.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use super::{Device, assert_lists_the_mayday, data, may_mount, mount_small_disk, take_all_room, with_a_mayday};
use crate::common::{DEVICE, Incident, eventually};

const CREW: &str = "d1-s1-c1";

fn mount(options: &[&str], at: &Path) {
    assert!(Command::new("mount").args(options).arg(at).status().unwrap().success());
}

pub fn make_read_only(folder: &Path) {
    mount(&["--bind", folder.to_str().unwrap()], folder);
    mount(&["-o", "remount,bind,ro"], folder);
}

fn make_writable(folder: &Path) {
    mount(&["-o", "remount,bind,rw"], folder);
}

/// Starts a node again where it was, since it may have no way to say where it listens.
struct Rebooted {
    _process: Device,
    /// The options by which a command finds it.
    at: String,
}

impl Rebooted {
    fn after(incident: &mut Incident, name: &str, fault: impl FnOnce(&mut Incident)) -> Self {
        let bound = incident.folder(name).bound().unwrap();
        incident.stop(name, Signal::KILL);
        fault(incident);
        let line = format!("node incident/nodes/{name} --listen {} --api {} --log=warn", bound.listen, bound.api);
        let mut command = incident.command(&line);
        for unit in ["d1-s1", CREW].into_iter().filter(|&unit| unit != name) {
            command.args(incident.folder(unit).bound().map(|bound| format!("--peer={unit}={}", bound.listen)));
        }
        let node =
            Self { _process: Device(command.spawn().unwrap()), at: format!("--node {name} --api {}", bound.api) };
        assert_eq!(node.until(incident, "status", |_| true)["cannot_save"], true);
        node
    }

    fn until(&self, incident: &Incident, line: &str, holds: impl Fn(&Value) -> bool) -> Value {
        incident.until(&format!("{line} {}", self.at), holds)
    }
}

/// Gives the doubts that the crew had while its disk was at fault.
fn assert_relays_and_recovers(fault: impl FnOnce(&Incident), repair: impl FnOnce(&Incident)) -> Value {
    let mut incident = Incident::whole();
    incident.ok(&format!("order notice {CREW} earlier --node {CREW} --wait"));
    let crew = Rebooted::after(&mut incident, CREW, |incident| fault(incident));
    let id = incident.json("order evacuate ic south")["id"].as_str().unwrap().to_owned();
    incident.until(&format!("orders {id}"), |roll_call| roll_call["applied"] == 4);
    incident.ok(&format!("mayday trapped --node {DEVICE}"));
    incident.until("maydays", |maydays| maydays["total"] == 1);
    crew.until(&incident, "maydays", |maydays| maydays["total"] == 1);
    let status = crew.until(&incident, "status", |status| status["state"] == "ready");
    assert_eq!(status["cannot_save"], true);
    let own_order = format!("order notice {CREW} later {}", crew.at);
    incident.refused(&own_order, "nothing was saved");

    repair(&incident);
    crew.until(&incident, "status", |status| status["cannot_save"] != true && status["doubts"].is_null());
    crew.until(&incident, "orders", |orders| orders["commands"].as_array().unwrap().len() == 2);
    crew.until(&incident, "maydays", |maydays| maydays["total"] == 1);
    incident.ok(&own_order);
    drop(crew);
    ["d1-s1", "d1-s1-c1-u1", "d1-s1-c1-u2"].iter().for_each(|name| _ = incident.stop(name, Signal::KILL));
    incident.start(CREW);
    assert_eq!(incident.json(&format!("orders --stale --node {CREW}"))["commands"].as_array().unwrap().len(), 3);
    assert_eq!(incident.json(&format!("maydays --node {CREW}"))["total"], 1);
    status["doubts"].clone()
}

fn card(incident: &Incident) -> PathBuf {
    incident.folder(CREW).path().to_owned()
}

#[test]
fn a_relay_on_a_read_only_card_relays_and_saves_again_when_it_can() {
    if may_mount() {
        let doubts = assert_relays_and_recovers(|it| make_read_only(&card(it)), |it| make_writable(&card(it)));
        assert_eq!(doubts, Value::Null);
    }
}

#[test]
fn a_relay_on_a_read_only_card_with_a_damaged_store_relays_and_salvages_it_when_it_can() {
    let fault = |incident: &Incident| {
        fs::write(card(incident).join("data/store/node.sqlite"), "").unwrap();
        make_read_only(&card(incident));
    };
    if may_mount() {
        assert_eq!(assert_relays_and_recovers(fault, |it| make_writable(&card(it)))[0]["code"], "store_unread");
    }
}

#[test]
fn a_relay_with_no_room_for_a_store_relays_and_makes_one_when_it_can() {
    let fault = |incident: &Incident| {
        fs::remove_dir_all(card(incident).join("data")).unwrap();
        mount_small_disk(incident, CREW);
        take_all_room(incident, CREW);
    };
    if may_mount() {
        let repair = |incident: &Incident| fs::remove_file(card(incident).join("data/filler")).unwrap();
        assert_eq!(assert_relays_and_recovers(fault, repair)[0]["code"], "store_unread");
    }
}

fn pull_card(incident: &Incident, name: &str) {
    let data = incident.folder(name).path().join("data");
    fs::rename(&data, incident.path("pulled")).unwrap();
    std::os::unix::fs::symlink(incident.path("slot"), data).unwrap();
}

fn put_card_back(incident: &Incident) {
    fs::rename(incident.path("pulled"), incident.path("slot")).unwrap();
}

#[test]
fn a_relay_whose_card_is_missing_relays_and_takes_up_its_store_when_that_is_back() {
    assert_eq!(assert_relays_and_recovers(|it| pull_card(it, CREW), put_card_back)[0]["code"], "store_unread");
}

#[test]
fn no_list_gives_an_all_clear_while_a_node_cannot_read_its_store() {
    for (name, own_read) in [(DEVICE, "inbox"), (CREW, "roster")] {
        let mut incident = Incident::whole();
        let is_whole = |list: &Value| list["stale"] == false && list["partial"].is_null();
        incident.until("maydays", is_whole);
        let node = Rebooted::after(&mut incident, name, |incident| pull_card(incident, name));
        node.until(&incident, "status", |status| status["state"] == "ready" && status["unheard"].is_null());
        for read in ["maydays", "events", "orders", "positions", own_read] {
            let reply = node.until(&incident, read, |_| true);
            assert!(reply["stale"] == true || reply["doubts"][0]["code"] == "store_unread", "{name}, {read}: {reply}");
        }
        let said = incident.ok(&format!("maydays {}", node.at));
        assert!(said.contains("there may be one") && said.contains("can't open its store"), "{said}");
        // An order that has gone down and been confirmed shows that nothing else is on its way.
        incident.ok("order notice d1-s1-c1-u2 check --wait");
        assert_eq!(incident.json("maydays")["partial"]["behind"].as_array().unwrap().last().unwrap(), "d1");
        if name == CREW {
            // Any crew is behind for a moment after its start. This one stays so, though its devices confirm.
            let waited = incident.run(&format!("order notice {CREW} check --wait --timeout 10"));
            assert_eq!(waited.code, Some(3), "{}", waited.out);
            for reader in ["ic", DEVICE] {
                incident.until(&format!("orders --node {reader}"), |list| list["partial"]["behind"][0] == CREW);
            }
        }

        put_card_back(&incident);
        node.until(&incident, "maydays", |list| is_whole(list) && list["doubts"].is_null());
        incident.until("maydays", is_whole);
        incident.until("orders", |list| list["stale"] != true && list["partial"].is_null());
    }
}

#[test]
fn a_radio_on_a_read_only_card_sends_its_old_mayday_and_keeps_what_it_has_shown() {
    if !may_mount() {
        return;
    }
    let mut incident = with_a_mayday(Signal::KILL);
    incident.start(DEVICE);
    let folder = incident.folder(DEVICE).path().to_owned();
    let radio = Rebooted::after(&mut incident, DEVICE, |incident| {
        ["ic", "d1", "d1-s1", CREW].iter().for_each(|name| incident.start(name));
        make_read_only(&folder);
    });
    assert_lists_the_mayday(&incident, "ic");
    let id = incident.json("order evacuate ic south")["id"].as_str().unwrap().to_owned();
    radio.until(&incident, "inbox", |inbox| inbox["entries"][0]["text"] == "south");
    assert_eq!(incident.until(&format!("orders {id}"), |_| true)["applied"], 0);

    incident.stop(CREW, Signal::KILL);
    make_writable(&folder);
    radio.until(&incident, "status", |status| status["cannot_save"] != true);
    drop(radio);
    incident.start(DEVICE);
    assert_eq!(incident.json(&format!("inbox --node {DEVICE}"))["entries"][0]["text"], "south");
}

#[test]
fn a_radio_whose_disk_reads_nothing_starts_all_the_same_and_has_its_mayday_once_it_does() {
    let incident = with_a_mayday(Signal::TERM);
    let _device = Device::with_failing_reads(&incident, "0 1000000000");
    let status = incident.json(&format!("status --node {DEVICE}"));
    assert_eq!((&status["cannot_save"], &status["doubts"][0]["code"]), (&true.into(), &"store_unread".into()));
    fs::remove_file(incident.path("fault")).unwrap();
    incident.until(&format!("maydays --node {DEVICE}"), |maydays| maydays["total"] == 1);
    assert!(!data(&incident, "damaged-1").exists());
}

#[test]
fn a_store_of_another_tier_is_refused_on_any_disk_and_is_not_taken_for_damaged() {
    if !may_mount() {
        return;
    }
    let incident = with_a_mayday(Signal::KILL);
    fs::rename(data(&incident, ""), incident.folder(CREW).data()).unwrap();
    let line = Device::LINE.replace(DEVICE, CREW);
    make_read_only(&card(&incident));
    incident.refused(&line, "another node");
    make_writable(&card(&incident));
    incident.refused(&line, "another node");
    assert!(!card(&incident).join("data/damaged-1").exists());
}

/// Bug 2062.
#[test]
fn a_hosts_reserve_makes_room_for_the_stores_of_its_first_single_resource() {
    if !super::may_mount() {
        return;
    }
    let mut incident = Incident::new();
    let data = incident.folder("ic").data();
    fs::create_dir(&data).unwrap();
    let mount = Command::new("mount").args(["-t", "tmpfs", "-o", "size=64m", "tmpfs"]).arg(&data).status();
    assert!(mount.unwrap().success());
    incident.start("ic");
    incident.until("status", |status| status["state"] == "ready");
    super::take_all_room(&incident, "ic");
    incident.ok("enrol dozer --crew ic");
    let stores = || fs::read_dir(data.join("hosted")).into_iter().flatten().flatten();
    eventually(|| (stores().filter(|unit| unit.path().join("reserve").exists()).count() == 3).then_some(()));
    incident.until("status", |status| !status.to_string().contains("store_unread"));
}

/// Bug 2361.
#[test]
fn a_node_that_cannot_read_its_store_does_not_call_its_record_lost() {
    let mut incident = with_a_mayday(Signal::TERM);
    incident.start(DEVICE);
    let radio = Rebooted::after(&mut incident, DEVICE, |incident| pull_card(incident, DEVICE));
    radio.until(&incident, "status", |_| true);
    let said = incident.ok(&format!("record {}", radio.at));
    assert!(said.contains("can't open its store") && !said.contains("is lost"), "{said}");
}
