//! A post or a radio with many orders, whose store is salvaged on a disk that has too little room for a copy.

use std::fs;
use std::io::Write as _;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::{Device, may_mount, mount_small_disk, take_all_room};
use crate::common::{DEVICE, Incident};

const HEADER: &[u8] = b"SQLite format 3\0";
const ORDERS: usize = 1_500;
/// That of a small disk.
const RESERVE_KIB: usize = 512;

fn order(incident: &Incident, kind: &str, text: &str) -> u16 {
    let order = format!(r#"{{"kind": "{kind}", "target": "ic", "text": "{text}"}}"#);
    incident.http("ic", "POST /v1/commands", &[], &order).status().as_u16()
}

/// Gives it with its record. `ic` has been stopped and given a small disk, and its store has been damaged and put in `copy`.
fn with_a_damaged_store(stop: Signal) -> (Incident, String) {
    let (mut incident, mut record) = (Incident::new(), String::new());
    // The second start keeps the log that a kill leaves short enough for the disk.
    for (numbers, signal) in [(0..ORDERS - 10, Signal::TERM), (ORDERS - 10..ORDERS, stop)] {
        incident.start("ic");
        for number in numbers {
            assert_eq!(order(&incident, "notice", &format!("order {number:0300}")), 201);
        }
        record = incident.ok("record");
        incident.stop("ic", signal);
    }
    fs::rename(incident.folder("ic").data(), incident.path("copy")).unwrap();
    fs::remove_file(incident.path("copy/reserve")).unwrap();
    mount_small_disk(&incident, "ic");
    // The log may have a newer version of the header.
    for path in ["copy/store/node.sqlite", "copy/store/node.sqlite-wal"].map(|name| incident.path(name)) {
        let mut bytes = fs::read(&path).unwrap();
        while let Some(at) = bytes.windows(HEADER.len()).position(|window| window == HEADER) {
            bytes[at..][..HEADER.len()].fill(0);
        }
        fs::write(path, bytes).unwrap();
    }
    (incident, record)
}

/// Puts that store on the disk, which then has so many KiB that are free or in the reserve.
fn restore(incident: &Incident, room_kib: usize) {
    super::restore(&incident.path("copy"), &incident.folder("ic").data(), room_kib, RESERVE_KIB);
}

/// Starts `ic`, which must take evacuations and list every order. Gives its record.
#[track_caller]
fn assert_commands(incident: &mut Incident, case: &str) -> String {
    incident.start("ic");
    (0..20).for_each(|_| assert_eq!(order(incident, "evacuate", "south"), 201, "{case}"));
    assert_eq!(incident.ok("orders --stale --json").matches("order 000").count(), ORDERS, "{case}");
    let record = incident.ok("record");
    assert!(record.contains("The disk was damaged"), "{case}");
    incident.stop("ic", Signal::KILL);
    record
}

/// Bugs 2590 and 2065. The orders alone fit from about 1,000 KiB.
#[test]
fn a_post_keeps_its_orders_and_its_record_and_takes_evacuations_with_any_amount_of_room() {
    if !may_mount() {
        return;
    }
    let (mut incident, record) = with_a_damaged_store(Signal::TERM);
    for room_kib in (RESERVE_KIB..=1_400).step_by(100) {
        restore(&incident, room_kib);
        let case = format!("{room_kib} KiB");
        assert!(assert_commands(&mut incident, &case).starts_with(&record), "{case}");
    }
}

/// Bug 2742.
#[test]
fn a_post_keeps_its_record_where_a_copy_of_its_orders_only_just_fits() {
    if !may_mount() {
        return;
    }
    let (mut incident, record) = with_a_damaged_store(Signal::TERM);
    for room_kib in (980..=1_060).step_by(4) {
        restore(&incident, room_kib);
        let case = format!("{room_kib} KiB");
        assert!(assert_commands(&mut incident, &case).starts_with(&record), "{case}");
    }
}

#[test]
fn a_move_that_is_killed_again_and_again_loses_no_more() {
    if !may_mount() {
        return;
    }
    let (mut incident, record) = with_a_damaged_store(Signal::KILL);
    restore(&incident, RESERVE_KIB);
    let data = incident.folder("ic").data();
    let since = Instant::now();
    let has = |name| data.join(name).exists();
    for ms in (0..).step_by(2).take_while(|_| !has("damaged-1")) {
        let line = "node incident/nodes/ic --listen 127.0.0.1:0 --api 127.0.0.1:0 --log=error";
        let mut post = Device(incident.command(line).spawn().unwrap());
        while !has("draining") && !has("damaged-1") {
            assert!(post.0.try_wait().unwrap().is_none() && since.elapsed().as_secs() < 120, "no move began");
            std::thread::sleep(Duration::from_millis(1));
        }
        std::thread::sleep(Duration::from_millis(ms));
    }
    assert!(assert_commands(&mut incident, "killed").starts_with(&record));
}

/// Bugs 2590 and 2741.
#[test]
fn a_post_keeps_its_record_and_takes_evacuations_if_the_reserve_was_nearly_spent() {
    if !may_mount() {
        return;
    }
    let (mut incident, record) = with_a_damaged_store(Signal::TERM);
    for room_kib in [160, 200, 250] {
        restore(&incident, room_kib);
        let case = format!("{room_kib} KiB");
        assert!(assert_commands(&mut incident, &case).starts_with(&record), "{case}");
    }
}

/// Bug 3010. The other program takes all the free room at each of the node's syncs from some point on.
#[test]
fn a_post_keeps_its_orders_and_its_record_beside_a_program_that_takes_the_freed_room() {
    if !may_mount() {
        return;
    }
    let (mut incident, record) = with_a_damaged_store(Signal::TERM);
    for first in (60..=200).step_by(20) {
        restore(&incident, RESERVE_KIB);
        let mut command = super::with_shim(&incident, "node incident/nodes/ic --listen 127.0.0.1:0 --api 127.0.0.1:0");
        command.env("FILLS", incident.folder("ic").data().join("filler")).env("FILLS_FROM", first.to_string());
        command.env("FAULT", incident.path("none"));
        incident.start_with("ic", command);
        let case = format!("from sync {first}");
        assert_eq!(incident.ok("orders --stale --json").matches("order 000").count(), ORDERS, "{case}");
        incident.stop("ic", Signal::KILL);
        fs::remove_file(incident.folder("ic").data().join("filler")).unwrap();
        assert!(assert_commands(&mut incident, &case).starts_with(&record), "{case}");
    }
}

/// Bugs 2741 and 3009.
#[test]
fn a_radio_keeps_its_record_and_its_unsent_message_and_answer_and_takes_maydays_with_any_amount_of_room() {
    const NOTICES: usize = 560;
    if !may_mount() {
        return;
    }
    let (mut incident, mut last) = (Incident::new(), String::new());
    ["ic", "d1", "d1-s1", "d1-s1-c1", DEVICE].iter().for_each(|name| incident.start(name));
    for number in 0..NOTICES {
        last = incident.json(&format!("order notice ic order {number:0300}"))["id"].as_str().unwrap().to_owned();
    }
    let listed = |incident: &Incident| incident.ok(&format!("record --node {DEVICE}")).matches("order 000").count();
    let since = Instant::now();
    while listed(&incident) < NOTICES {
        assert!(since.elapsed().as_secs() < 300, "the notices did not arrive");
        std::thread::sleep(Duration::from_millis(500));
    }
    ["ic", "d1", "d1-s1", "d1-s1-c1"].iter().for_each(|name| _ = incident.stop(name, Signal::TERM));
    incident.ok(&format!("say ic spot-fire --node {DEVICE}"));
    incident.ok(&format!("reply {last} unable --node {DEVICE}"));
    let record = incident.ok(&format!("record --node {DEVICE}"));
    incident.stop(DEVICE, Signal::TERM);
    let (data, copy) = (incident.folder(DEVICE).data(), incident.path("copy"));
    fs::rename(&data, &copy).unwrap();
    fs::remove_file(copy.join("reserve")).unwrap();
    fs::File::options().write(true).open(copy.join("store/node.sqlite")).unwrap().write_all(&[0; 16]).unwrap();
    mount_small_disk(&incident, DEVICE);

    for room_kib in (112..=1_112).rev().step_by(100) {
        super::restore(&copy, &data, room_kib, RESERVE_KIB);
        incident.start(DEVICE);
        assert!(incident.ok(&format!("record --node {DEVICE}")).starts_with(&record), "{room_kib} KiB");
        assert!(incident.ok(&format!("messages --node {DEVICE}")).contains("spot-fire"), "{room_kib} KiB");
        (0..10).for_each(|_| _ = incident.ok(&format!("mayday trapped --node {DEVICE}")));
        incident.stop(DEVICE, Signal::KILL);
    }
    assert!(data.join("draining").exists(), "there was room to move every row");
    ["ic", "d1", "d1-s1", "d1-s1-c1", DEVICE].iter().for_each(|name| incident.start(name));
    incident.until("messages", |list| list["messages"][0]["text"] == "spot-fire");
    incident.until(&format!("orders {last} --stale"), |roll_call| roll_call["unable"][0] == DEVICE);
    incident.until("maydays", |list| list["total"] == 10);
    assert!(!data.join("draining/newer").exists(), "the second start took the store for damaged");
}

/// Bug 2740.
#[test]
fn a_node_takes_maydays_after_a_salvage_though_its_critical_events_outweigh_the_reserve() {
    if !may_mount() {
        return;
    }
    let mut incident = Incident::new();
    mount_small_disk(&incident, DEVICE);
    incident.start(DEVICE);
    let report = format!(r#"{{"class": "critical", "text": "{}"}}"#, "spot".repeat(200));
    (0..800).for_each(|_| assert_eq!(incident.http(DEVICE, "POST /v1/events", &[], &report).status(), 201));
    incident.stop(DEVICE, Signal::TERM);
    let path = incident.folder(DEVICE).data().join("store/node.sqlite");
    fs::File::options().write(true).open(path).unwrap().write_all(&[0; 16]).unwrap();
    take_all_room(&incident, DEVICE);
    incident.start(DEVICE);
    incident.ok(&format!("mayday trapped --node {DEVICE}"));
    assert_eq!(incident.ok(&format!("events --class critical --node {DEVICE}")).matches(" spot").count(), 800);
}
