//! One device with no one in reach: its process, its disk and its HTTP API.

mod common;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;

use common::{DEVICE, Incident};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, prlimit};
use serde_json::Value;

fn emit(text: &str) -> String {
    format!("emit --node {DEVICE} --critical --text {text}")
}

fn texts(incident: &Incident) -> Vec<String> {
    let page = incident.json(&format!("events --node {DEVICE}"));
    page["events"].as_array().unwrap().iter().map(|event| event["text"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn what_was_saved_survives_a_kill_and_a_key_returns_the_first_result() {
    let mut incident = Incident::lone_device();
    let first = incident.json(&emit("one --key k"));
    incident.stop(DEVICE, Signal::KILL);
    incident.start(DEVICE);
    assert_eq!(incident.json(&emit("one --key k")), first);
    incident.ok(&emit("two"));
    for signal in [Signal::TERM, Signal::INT] {
        assert!(incident.stop(DEVICE, signal).success());
        assert_eq!(incident.folder(DEVICE).bound(), None);
        incident.start(DEVICE);
    }
    assert_eq!(texts(&incident), ["one", "two"]);
}

#[test]
fn a_second_process_is_refused_even_once_data_is_gone() {
    let incident = Incident::lone_device();
    let second = format!("node incident/nodes/{DEVICE} --listen 127.0.0.1:0 --api 127.0.0.1:0");
    incident.refused(&second, "another process");
    incident.ok(&emit("unharmed"));
    fs::remove_dir_all(incident.folder(DEVICE).data()).unwrap();
    incident.refused(&second, "another process");
}

#[test]
fn a_full_disk_refuses_writes_until_there_is_room() {
    let mut incident = Incident::lone_device();
    let room = getrlimit(Resource::Fsize);
    incident.ok(&emit("before"));
    prlimit(Some(incident.pid(DEVICE)), Resource::Fsize, Rlimit { current: Some(0), ..room }).unwrap();
    incident.refused(&emit("refused"), "disk");
    prlimit(Some(incident.pid(DEVICE)), Resource::Fsize, room).unwrap();
    common::eventually(|| (incident.run(&emit("after")).code == Some(0)).then_some(()));
    incident.stop(DEVICE, Signal::KILL);
    incident.start(DEVICE);
    assert_eq!(texts(&incident), ["before", "after"]);
}

#[test]
fn a_damaged_store_is_set_aside() {
    let mut incident = Incident::lone_device();
    incident.ok(&emit("lost"));
    incident.stop(DEVICE, Signal::TERM);
    let data = incident.folder(DEVICE).data();
    let mut bytes = fs::read(data.join("store/node.sqlite")).unwrap();
    bytes[1500..].fill(7);
    fs::write(data.join("store/node.sqlite"), &bytes).unwrap();
    incident.start(DEVICE);
    incident.ok(&emit("fresh"));
    assert_eq!(texts(&incident), ["fresh"]);
    assert!(fs::read(data.join("damaged-1/node.sqlite")).unwrap() == bytes);
}

#[test]
fn another_nodes_data_is_refused_and_left_alone() {
    let mut incident = Incident::lone_device();
    incident.ok(&emit("mine"));
    incident.stop(DEVICE, Signal::TERM);
    let (own, other) = (incident.folder(DEVICE).data(), incident.folder("ic").data());
    fs::rename(&own, &other).unwrap();
    incident.refused("node incident/nodes/ic --listen 127.0.0.1:0 --api 127.0.0.1:0", "ic/data");
    fs::rename(&other, &own).unwrap();
    incident.start(DEVICE);
    assert_eq!(texts(&incident), ["mine"]);
}

#[test]
fn bad_requests_and_packets_are_refused_and_the_node_carries_on() {
    let incident = Incident::lone_device();
    let radio = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in [0, 1, 40, 1200, 60_000] {
        radio.send_to(&vec![0xa5; length], incident.folder(DEVICE).bound().unwrap().listen).unwrap();
    }
    let check = |line, headers, body, status: u16, code: &str| {
        let mut response = incident.http(DEVICE, line, headers, body);
        let reply: Value = serde_json::from_str(&response.body_mut().read_to_string().unwrap()).unwrap();
        assert_eq!(
            (response.status().as_u16(), reply["error"]["code"].as_str()),
            (status, Some(code)),
            "{line}: {reply}"
        );
    };
    let oversize = "x".repeat(1_000_000);
    check("GET /v1/status", &[("authorization", "Bearer wrong")], "", 401, "unauthorized");
    check("GET /v1/nothing", &[], "", 404, "not_found");
    check("PUT /v1/status", &[], "", 405, "method_not_allowed");
    check("GET /v1/events?wait=soon", &[], "", 400, "bad_request");
    check("POST /v1/events", &[], "{", 400, "bad_request");
    check("POST /v1/events", &[], &oversize, 413, "too_large");
    check("POST /v1/events", &[], r#"{"class": "telemetry", "readings": {"mood": 1}}"#, 400, "bad_request");
    check("POST /v1/commands", &[], r#"{"kind": "notice", "target": "ic", "text": "x"}"#, 409, "wrong_tier");
    check("GET /v1/roster", &[], "", 503, "catching_up");
    assert_eq!(incident.http(DEVICE, "POST /v1/events", &[], r#"{"class": "telemetry"}"#).status(), 201);
}

#[test]
fn a_node_is_found_by_its_folder_or_by_address_and_token() {
    let incident = Incident::lone_device();
    let folder = incident.folder(DEVICE);
    let by_address = format!("status --dir nowhere --api {} --token", folder.bound().unwrap().api);
    assert_eq!(incident.json(&format!("status --node incident/nodes/{DEVICE}"))["node"], DEVICE);
    assert_eq!(incident.json(&format!("{by_address} {}", folder.token().unwrap()))["node"], DEVICE);
    incident.refused(&format!("{by_address} wrong"), "token is wrong");
}

#[test]
fn the_stream_and_follow_carry_new_events_and_text_cannot_drive_the_terminal() {
    let mut incident = Incident::lone_device();
    let mut followed = incident.follow(&format!("events --node {DEVICE} --follow"));
    let stream =
        |headers| BufReader::new(incident.http(DEVICE, "GET /v1/stream", headers, "").into_body().into_reader());
    let mut lines = stream(&[]).lines().map(Result::unwrap);
    incident.ok(&emit("first\u{1b}[2J"));
    let id = lines.find_map(|line| line.strip_prefix("id: ").map(str::to_owned)).unwrap();
    incident.ok(&emit("second"));

    let resume = [("last-event-id", id.as_str())];
    let resumed = stream(&resume).lines().map(Result::unwrap).find(|line| line.contains("\"origin\""));
    assert!(resumed.unwrap().contains("second"));
    assert!(followed.find(|line| line.contains("first")).unwrap().ends_with(r"first\u{1b}[2J"));
    assert!(followed.next().unwrap().ends_with("second"));
}

#[test]
fn a_reader_can_start_at_the_present_and_misses_nothing_by_reconnecting() {
    let mut incident = Incident::lone_device();
    incident.ok(&emit("past"));
    let mut followed = incident.follow(&format!("events --node {DEVICE} --follow --after now"));
    assert!(followed.next().unwrap().starts_with("AGE"));
    let stream = |headers: &[(&str, &str)]| {
        let body = incident.http(DEVICE, "GET /v1/stream?after=now", headers, "").into_body();
        BufReader::new(body.into_reader()).lines().map(Result::unwrap)
    };
    let mut first = stream(&[]);
    let id = first.find_map(|line| line.strip_prefix("id: ").map(str::to_owned)).unwrap();
    incident.ok(&emit("present"));

    for mut lines in [first, stream(&[("last-event-id", &id)])] {
        assert!(lines.find(|line| line.contains("\"origin\"")).unwrap().contains("present"));
    }
    assert!(followed.next().unwrap().ends_with("present"));
}

#[test]
fn a_device_takes_no_huge_page_as_one_is_half_of_its_memory() {
    let incident = Incident::lone_device();
    let status = fs::read_to_string(format!("/proc/{}/status", incident.pid(DEVICE).as_raw_nonzero())).unwrap();
    assert!(status.contains("THP_enabled:\t0"), "{status}");
}
