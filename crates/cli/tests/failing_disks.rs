//! Nodes with the only copy of a mayday or a key, on disks that fail their reads, are damaged, fill up or lose power.

#[path = "failing_disks/at_boot.rs"]
mod at_boot;
mod common;
#[path = "failing_disks/every_point.rs"]
mod every_point;
#[path = "failing_disks/little_room.rs"]
mod little_room;
#[path = "failing_disks/unchecked.rs"]
mod unchecked;

use std::fs;
use std::io::Write as _;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Instant;

use common::{DEVICE, Incident, eventually};
use echelon_node::Write;
use echelon_store::{Load, Store};
use rustix::process::Signal;

/// Long enough to need more than one page.
fn call_for_help() -> String {
    "trapped".repeat(100)
}

/// Stopped, with a mayday among enough telemetry that the store outgrows its cache.
fn with_a_mayday(stop: Signal) -> Incident {
    let mut incident = Incident::lone_device();
    for number in 0..300 {
        assert_eq!(report(&incident), 201);
        if number == 290 {
            incident.ok(&format!("mayday {} --node {DEVICE}", call_for_help()));
        }
    }
    incident.stop(DEVICE, stop);
    incident
}

fn data(incident: &Incident, relative: &str) -> PathBuf {
    incident.folder(DEVICE).data().join(relative)
}

fn whole_events(incident: &Incident) -> usize {
    let page = incident.until(&format!("events --node {DEVICE}"), |_| true);
    page["events"].as_array().unwrap().iter().filter(|event| event["whole"] == true).count()
}

#[track_caller]
fn assert_lists_the_mayday(incident: &Incident, node: &str) {
    let listed = incident.until(&format!("maydays --node {node}"), |maydays| node == DEVICE || maydays["total"] != 0);
    assert_eq!(listed["maydays"][0]["text"], call_for_help());
}

fn assert_the_mayday_reaches_command(incident: &mut Incident) {
    assert_lists_the_mayday(incident, DEVICE);
    incident.ok(&format!("emit --node {DEVICE} --critical --text later"));
    incident.stop(DEVICE, Signal::KILL);
    ["ic", "d1", "d1-s1", "d1-s1-c1", DEVICE].iter().for_each(|name| incident.start(name));
    assert_lists_the_mayday(incident, "ic");
    incident.until("events --class critical", |page| page["events"].as_array().unwrap().len() == 2);
}

fn with_shim(incident: &Incident, line: &str) -> Command {
    let (source, shim) = (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/failing_disks.c"), incident.path("shim.so"));
    if !shim.exists() {
        assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&shim).status().unwrap().success());
    }
    let mut command = incident.command(line);
    command.env("LD_PRELOAD", shim);
    command
}

/// The device, started in some other way than `Incident::start` does.
struct Device(Child);

impl Device {
    const LINE: &str = "node incident/nodes/d1-s1-c1-u1 --listen 127.0.0.1:0 --api 127.0.0.1:0 --log=error";

    /// `failing_disks.c` explains the plan.
    fn with_failing_reads(incident: &Incident, plan: &str) -> Self {
        fs::write(incident.path("fault"), plan).unwrap();
        let mut command = with_shim(incident, Self::LINE);
        let mut device = Self(command.env("FAULT", incident.path("fault")).spawn().unwrap());
        eventually(|| {
            assert_eq!(device.0.try_wait().unwrap(), None, "it ended");
            incident.folder(DEVICE).bound().filter(|bound| bound.pid == device.0.id())
        });
        device
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn reads_that_fail_at_a_start_or_later_set_no_store_aside() {
    let incident = with_a_mayday(Signal::KILL);
    // The reads of a start are of the log, then of the checks, then of the node's recovery. Those of `events` follow.
    for (passing, failing) in (0..).step_by(37).zip([1, 1, 12].into_iter().cycle()) {
        let _device = Device::with_failing_reads(&incident, &format!("{passing} {failing}"));
        assert_eq!(whole_events(&incident), 301, "after {passing}");
        assert_lists_the_mayday(&incident, DEVICE);
        eventually(|| incident.run(&format!("capabilities medic=1 --node {DEVICE}")).code.filter(|&code| code == 0));
        assert!(!data(&incident, "damaged-1").exists(), "after {passing}");
        if incident.path("fault").exists() && failing == 1 {
            assert!(passing > 300, "only {passing} reads were tried");
            break;
        }
    }
}

#[test]
fn a_disk_that_reads_nothing_for_a_while_is_waited_for() {
    let incident = with_a_mayday(Signal::TERM);
    let _device = Device::with_failing_reads(&incident, "0 200");
    assert_eq!(whole_events(&incident), 301);
    assert!(!incident.path("fault").exists() && !data(&incident, "damaged-1").exists());
}

#[test]
fn a_sector_that_never_reads_again_costs_only_its_own_rows() {
    let mut incident = with_a_mayday(Signal::TERM);
    // The root of the table, through which SQLite finds every row.
    let inode = fs::metadata(data(&incident, "store/node.sqlite")).unwrap().ino();
    let device = Device::with_failing_reads(&incident, &format!("0 1000000000 {inode} 1024"));
    assert!(data(&incident, "damaged-1").exists());
    assert!(whole_events(&incident) >= 295);
    drop(device);
    incident.start(DEVICE);
    assert_the_mayday_reaches_command(&mut incident);
}

#[test]
#[should_panic(expected = "bug 216")]
fn open_a_sector_that_never_reads_again_keeps_no_mayday_waiting() {
    let incident = with_a_mayday(Signal::TERM);
    let (inode, since) = (fs::metadata(data(&incident, "store/node.sqlite")).unwrap().ino(), Instant::now());
    let _device = Device::with_failing_reads(&incident, &format!("0 1000000000 {inode} 1024"));
    incident.ok(&format!("mayday again --node {DEVICE}"));
    assert!(since.elapsed().as_secs() < 15, "bug 216");
}

#[test]
fn a_mayday_outlives_the_loss_of_every_page_but_its_own() {
    let mut incident = with_a_mayday(Signal::TERM);
    let path = data(&incident, "store/node.sqlite");
    let mut bytes = fs::read(&path).unwrap();
    let has_mayday = |page: &[u8]| page.windows(7).any(|window| window == b"trapped");
    bytes.chunks_mut(1024).filter(|page| !has_mayday(page)).for_each(|page| page.fill(0xdb));
    fs::write(path, bytes).unwrap();
    incident.start(DEVICE);
    assert_the_mayday_reaches_command(&mut incident);
}

#[test]
fn a_mayday_outlives_damage_to_the_log_before_it() {
    let mut incident = Incident::lone_device();
    incident.ok(&format!("emit --node {DEVICE}"));
    incident.ok(&format!("mayday {} --node {DEVICE}", call_for_help()));
    incident.stop(DEVICE, Signal::KILL);
    let path = data(&incident, "store/node.sqlite-wal");
    let mut bytes = fs::read(&path).unwrap();
    bytes[..512].fill(0);
    fs::write(path, bytes).unwrap();
    incident.start(DEVICE);
    assert_the_mayday_reaches_command(&mut incident);
}

#[test]
fn a_mayday_outlives_a_record_that_the_node_refuses() {
    let mut incident = with_a_mayday(Signal::TERM);
    let card = Write::Put { key: b"C".into(), value: vec![0xff] };
    Store::open(&data(&incident, ""), Load::Device).unwrap().0.commit(&[card]).unwrap();
    incident.start(DEVICE);
    assert_the_mayday_reaches_command(&mut incident);
}

#[test]
fn a_damaged_store_of_another_node_is_left_alone() {
    let incident = with_a_mayday(Signal::TERM);
    let mut bytes = fs::read(data(&incident, "store/node.sqlite")).unwrap();
    bytes[..16].fill(0);
    fs::write(data(&incident, "store/node.sqlite"), &bytes).unwrap();
    let other = incident.folder("d1-s1-c1-u2").data();
    fs::rename(data(&incident, ""), &other).unwrap();
    incident.refused(&Device::LINE.replace("-u1", "-u2"), "another node");
    assert!(fs::read(other.join("store/node.sqlite")).unwrap() == bytes);
}

fn may_mount() -> bool {
    common::is_unshared(&["--mount"])
}

fn mount(data: &Path, kib: usize) {
    fs::create_dir(data).unwrap();
    let options = ["-t", "tmpfs", "-o", &format!("size={kib}k"), "tmpfs"];
    assert!(Command::new("mount").args(options).arg(data).status().unwrap().success());
}

fn mount_small_disk(incident: &Incident, node: &str) {
    mount(&incident.folder(node).data(), 4 << 10);
}

/// As a runaway log would.
fn fill(data: &Path) {
    let mut filler = fs::File::options().create(true).append(true).open(data.join("filler")).unwrap();
    while filler.write_all(&[1; 4096]).is_ok() {}
}

fn take_all_room(incident: &Incident, node: &str) {
    fill(&incident.folder(node).data());
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap).filter(|file| file.path().is_file()) {
        fs::write(to.join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
}

/// Puts the store in `copy` on the small disk `data`, which then has so many KiB that are free or in the reserve.
fn restore(copy: &Path, data: &Path, room_kib: usize, reserve_kib: usize) {
    for path in fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path()) {
        fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap();
    }
    copy_files(copy, data);
    copy_files(&copy.join("store"), &data.join("store"));
    fs::write(data.join("reserve"), vec![1; room_kib << 10]).unwrap();
    fill(data);
    let reserve = fs::File::options().write(true).open(data.join("reserve")).unwrap();
    reserve.set_len((room_kib.min(reserve_kib) << 10) as u64).unwrap();
}

fn report(incident: &Incident) -> u16 {
    let report = format!(r#"{{"class": "telemetry", "text": "{}"}}"#, "calm".repeat(50));
    incident.http(DEVICE, "POST /v1/events", &[], &report).status().as_u16()
}

fn count(incident: &Incident, line: &str, list: &str) -> usize {
    incident.json(line)[list].as_array().unwrap().len()
}

#[test]
fn a_device_with_a_full_disk_still_saves_maydays_orders_and_cancellations() {
    if !may_mount() {
        return;
    }
    let mut incident = Incident::new();
    mount_small_disk(&incident, DEVICE);
    ["ic", "d1", "d1-s1", "d1-s1-c1", DEVICE].iter().for_each(|name| incident.start(name));
    incident.until("summary", |summary| summary["present"] == 1);
    take_all_room(&incident, DEVICE);
    eventually(|| (0..100).find(|_| report(&incident) == 507));

    let order = incident.json("order evacuate ic south")["id"].as_str().unwrap().to_owned();
    incident.until(&format!("orders {order}"), |roll_call| roll_call["applied"] == 1);
    incident.ok(&format!("reply {order} accepted --node {DEVICE}"));
    incident.ok(&format!("cancel {order}"));
    let inbox = format!("inbox --node {DEVICE}");
    incident.until(&inbox, |inbox| inbox["entries"][1]["type"] == "cancelled");
    for number in 0..600 {
        let mayday = r#"{"class": "critical", "kind": "mayday", "text": "trapped at the saddle"}"#;
        assert_eq!(incident.http(DEVICE, "POST /v1/events", &[], mayday).status(), 201, "mayday {number}");
        assert_eq!(report(&incident), 507, "telemetry must leave the reserve alone");
    }

    for signal in [Signal::KILL, Signal::TERM] {
        incident.stop(DEVICE, signal);
        incident.start(DEVICE);
        take_all_room(&incident, DEVICE);
        incident.ok(&format!("mayday again --node {DEVICE}"));
    }
    assert_eq!(count(&incident, &format!("events --class critical --node {DEVICE}"), "events"), 602);
    assert_eq!(count(&incident, &inbox, "entries"), 2);

    fs::remove_file(data(&incident, "filler")).unwrap();
    assert_eq!(report(&incident), 201);
    assert_eq!(fs::metadata(data(&incident, "reserve")).unwrap().len(), 512 << 10);
}

#[test]
fn a_unit_that_starts_on_a_full_disk_saves_maydays_and_its_own_orders_ahead_of_telemetry() {
    if !may_mount() {
        return;
    }
    let (mut incident, crew, mate) = (Incident::new(), "d1-s1-c1", "d1-s1-c1-u2");
    mount_small_disk(&incident, crew);
    incident.start(crew);
    incident.stop(crew, Signal::TERM);
    take_all_room(&incident, crew);
    [crew, DEVICE, mate].iter().for_each(|name| incident.start(name));
    incident.until(&format!("summary --stale --node {crew}"), |summary| summary["present"] == 2);
    let wait_for_refusal = |incident: &Incident| {
        let status = format!("status --node {crew}");
        let before = incident.json(&status)["counters"]["store_commits_failed"].clone();
        incident.until(&status, |status| status["counters"]["store_commits_failed"] != before);
    };
    wait_for_refusal(&incident);
    incident.ok(&format!("emit --node {mate} --text calm"));
    incident.until(&format!("summary --stale --node {crew}"), |summary| summary["events"] == 1);

    incident.ok(&format!("mayday {} --node {DEVICE}", call_for_help()));
    assert_lists_the_mayday(&incident, crew);
    incident.ok(&format!("order evacuate {crew} south --node {crew}"));
    wait_for_refusal(&incident);
    let telemetry = format!("events --class telemetry --node {crew}");
    assert_eq!(count(&incident, &telemetry, "events"), 0, "it must not ride with what is vital");
    [DEVICE, mate, crew].iter().for_each(|name| _ = incident.stop(name, Signal::KILL));
    incident.start(crew);
    assert_eq!(incident.json(&format!("maydays --node {crew}"))["total"], 1);
    assert_eq!(count(&incident, &format!("orders --stale --node {crew}"), "commands"), 1);

    incident.start(mate);
    fs::remove_file(incident.folder(crew).data().join("filler")).unwrap();
    incident.until(&telemetry, |page| page["events"][0]["last"] == 1);
}

#[test]
fn a_reserve_goes_to_rows_and_not_to_whatever_fills_the_disk() {
    if !may_mount() {
        return;
    }
    let mut incident = Incident::new();
    mount_small_disk(&incident, DEVICE);
    incident.start(DEVICE);
    incident.stop(DEVICE, Signal::TERM);
    take_all_room(&incident, DEVICE);
    incident.start(DEVICE);
    let mayday = format!(r#"{{"class": "critical", "kind": "mayday", "text": "{}"}}"#, call_for_help());
    for number in 0..100 {
        take_all_room(&incident, DEVICE);
        assert_eq!(incident.http(DEVICE, "POST /v1/events", &[], &mayday).status(), 201, "mayday {number}");
    }
}

#[test]
fn a_salvage_with_no_room_for_telemetry_keeps_the_orders_and_the_record() {
    if !may_mount() {
        return;
    }
    let mut incident = Incident::new();
    mount_small_disk(&incident, "ic");
    incident.start("ic");
    incident.ok("order evacuate ic south");
    let record = incident.ok("record");
    assert!(record.contains("south"));
    incident.stop("ic", Signal::TERM);
    let data = incident.folder("ic").data();
    let (mut store, _) = Store::open(&data, Load::Unit).unwrap();
    for place in 0..25u64 {
        let chunk = Write::Put { key: [&b"h"[..], &place.to_be_bytes()].concat(), value: vec![0; 40_000] };
        store.commit(&[chunk]).unwrap();
        store.tidy();
    }
    drop(store);
    let path = data.join("store/node.sqlite");
    fs::File::options().write(true).open(path).unwrap().write_all(&[0; 16]).unwrap();
    take_all_room(&incident, "ic");
    incident.start("ic");
    assert!(data.join("damaged-1").exists());
    assert_eq!(count(&incident, "orders --stale", "commands"), 1);
    assert!(incident.ok("record").starts_with(&record));
}

/// Bug 2065.
#[test]
fn a_record_that_is_larger_than_the_reserve_outlasts_a_salvage_on_a_full_disk() {
    if !may_mount() {
        return;
    }
    let mut incident = Incident::new();
    mount_small_disk(&incident, "ic");
    incident.start("ic");
    incident.ok("order evacuate ic south");
    incident.stop("ic", Signal::TERM);
    let data = incident.folder("ic").data();
    let (mut store, _) = Store::open(&data, Load::Unit).unwrap();
    for place in 0..25u64 {
        // Rows of the record's index, on a shelf that no read looks at.
        store
            .commit(&[Write::Put { key: [&b"en\xff"[..], &place.to_be_bytes()].concat(), value: vec![0; 40_000] }])
            .unwrap();
        store.tidy();
    }
    drop(store);
    fs::File::options().write(true).open(data.join("store/node.sqlite")).unwrap().write_all(&[0; 16]).unwrap();
    take_all_room(&incident, "ic");
    incident.start("ic");
    assert!(data.join("damaged-1").exists());
    assert_eq!(count(&incident, "orders --stale", "commands"), 1);
    incident.ok("order evacuate ic north");
    let record = incident.ok("record");
    assert!(["south", "The disk was damaged", "north"].iter().all(|words| record.contains(words)), "{record}");
}

#[test]
fn a_salvage_on_a_full_disk_leaves_room_for_maydays() {
    if !may_mount() {
        return;
    }
    let mut incident = Incident::lone_device();
    incident.stop(DEVICE, Signal::TERM);
    let data = incident.folder(DEVICE).data();
    fs::remove_dir_all(&data).unwrap();
    mount_small_disk(&incident, DEVICE);
    incident.start(DEVICE);
    // A copy of these fits in the reserve once, but not twice.
    let report = format!(r#"{{"class": "telemetry", "text": "{}"}}"#, "calm".repeat(200));
    for _ in 0..350 {
        assert!(incident.http(DEVICE, "POST /v1/events", &[], &report).status().is_success());
    }
    incident.stop(DEVICE, Signal::TERM);
    fs::File::options().write(true).open(data.join("store/node.sqlite")).unwrap().write_all(&[0; 16]).unwrap();
    take_all_room(&incident, DEVICE);
    incident.start(DEVICE);
    assert!(data.join("damaged-1").exists());
    for _ in 0..20 {
        incident.ok(&format!("mayday trapped --node {DEVICE}"));
    }
}

#[test]
fn a_salvage_of_vital_rows_alone_leaves_room_for_maydays_too() {
    if !may_mount() {
        return;
    }
    let mut incident = Incident::lone_device();
    incident.stop(DEVICE, Signal::TERM);
    let data = incident.folder(DEVICE).data();
    fs::remove_dir_all(&data).unwrap();
    mount_small_disk(&incident, DEVICE);
    incident.start(DEVICE);
    let report = format!(r#"{{"class": "critical", "text": "{}"}}"#, "spot".repeat(200));
    for _ in 0..260 {
        assert!(incident.http(DEVICE, "POST /v1/events", &[], &report).status().is_success());
    }
    incident.stop(DEVICE, Signal::TERM);
    fs::File::options().write(true).open(data.join("store/node.sqlite")).unwrap().write_all(&[0; 16]).unwrap();
    take_all_room(&incident, DEVICE);
    incident.start(DEVICE);
    for _ in 0..20 {
        incident.ok(&format!("mayday trapped --node {DEVICE}"));
    }
}

#[test]
fn init_and_enrol_sync_every_key_and_each_folder_above_it() {
    let mut incident = Incident::whole();
    incident.stop(DEVICE, Signal::KILL);
    for (line, key) in [
        ("init new/fire --shape 1x1x1x2", "new/fire/authority.key"),
        ("init other --shape 1x1x1x2", "other/nodes/d1-s1-c1-u2/node.key"),
        ("enrol drone --crew d1-s1-c1 --out spare", "spare/node.key"),
        ("enrol d1-s1-c1-u1 --replace", "incident/nodes/d1-s1-c1-u1/node.key"),
    ] {
        let list = incident.path("synced");
        eventually(|| {
            fs::write(&list, "").unwrap();
            with_shim(&incident, line).env("SYNCED", &list).output().unwrap().status.success().then_some(())
        });
        let synced: Vec<PathBuf> = fs::read_to_string(list).unwrap().lines().map(PathBuf::from).collect();
        let (path, depth) = (incident.path(key).canonicalize().unwrap(), key.split('/').count());
        for needed in path.ancestors().take(depth + 1).chain([path.with_file_name("directory.bin").as_path()]) {
            assert!(synced.iter().any(|synced| synced == needed), "{line}: {}", needed.display());
        }
    }
}

/// Bug 3570. Any other commit may wait a second for that sync, and share it.
#[test]
fn a_clients_write_is_confirmed_only_once_the_record_of_its_commit_is_synced() {
    let mut incident = Incident::lone_device();
    incident.stop(DEVICE, Signal::KILL);
    let mut command = with_shim(&incident, "node incident/nodes/d1-s1-c1-u1 --listen 127.0.0.1:0 --api 127.0.0.1:0");
    let list = incident.path("synced");
    command.env("SYNCED", &list).env("FAULT", incident.path("none"));
    incident.start_with(DEVICE, command);
    let syncs = || fs::read_to_string(&list).unwrap_or_default().matches("/last-commit").count();
    for number in 0..20 {
        let before = syncs();
        assert_eq!(report(&incident), 201);
        assert!(syncs() > before, "write {number}");
    }
}

/// The rest of bug 705.
#[test]
fn a_read_that_never_returns_does_not_keep_a_node_from_starting() {
    let mut incident = with_a_mayday(Signal::KILL);
    fs::write(incident.path("hang"), "").unwrap();
    let mut command = with_shim(&incident, "node incident/nodes/d1-s1-c1-u1 --listen 127.0.0.1:0 --api 127.0.0.1:0");
    command.env("HANG", incident.path("hang")).env("FAULT", incident.path("none"));
    incident.start_with(DEVICE, command);
    assert!(incident.json(&format!("maydays --node {DEVICE}")).to_string().contains("store_unread"));
    fs::remove_file(incident.path("hang")).unwrap();
    incident.until(&format!("maydays --node {DEVICE}"), |list| list["total"] == 1 && list["doubts"].is_null());
}

/// Bug 2362.
#[test]
fn a_read_that_never_returns_does_not_stop_a_running_node() {
    let mut incident = with_a_mayday(Signal::TERM);
    let mut command = with_shim(&incident, "node incident/nodes/d1-s1-c1-u1 --listen 127.0.0.1:0 --api 127.0.0.1:0");
    command.env("HANG", incident.path("hang")).env("FAULT", incident.path("none"));
    incident.start_with(DEVICE, command);
    assert_eq!(whole_events(&incident), 301);
    fs::write(incident.path("hang"), "").unwrap();
    incident.refused(&format!("events --node {DEVICE}"), "has not returned");
    assert_lists_the_mayday(&incident, DEVICE);
    fs::remove_file(incident.path("hang")).unwrap();
    assert_eq!(whole_events(&incident), 301);
}

/// Bug 2680.
#[test]
fn a_relay_whose_reads_fail_passes_messages_on() {
    let (mut incident, crew) = (Incident::whole(), "d1-s1-c1");
    let [listen, team] = [crew, "d1-s1"].map(|unit| incident.folder(unit).bound().unwrap().listen);
    incident.stop(crew, Signal::TERM);
    let line = format!("node incident/nodes/{crew} --listen {listen} --api 127.0.0.1:0 --peer=d1-s1={team}");
    let mut command = with_shim(&incident, &line);
    command.env("FAULT", incident.path("fault"));
    incident.start_with(crew, command);
    incident.until(&format!("status --node {crew}"), |status| status["state"] == "ready");
    fs::write(incident.path("fault"), "0 1000000000").unwrap();
    // Reads come from a cache until the store has been written, or has failed to be.
    incident.run(&format!("order notice {crew} earlier --node {crew}"));
    let said = incident.http(DEVICE, "POST /v1/messages", &[], r#"{"to": "ic", "text": "wind shift"}"#);
    assert_eq!(said.status(), 201);
    incident.until("messages", |list| list["messages"][0]["text"] == "wind shift");
    fs::remove_file(incident.path("fault")).unwrap();
    incident.until(&format!("messages --node {crew}"), |list| list["messages"][0]["text"] == "wind shift");
}
