//! The check before a shift, and a link that a phone can open.

mod common;

use std::net::UdpSocket;
use std::process::Command;

use common::{DEVICE, Incident, eventually, is_unshared};
use rustix::process::Signal;
use serde_json::Value;

const OTHERS: [&str; 3] = ["d1-s1-c1-u2", "d1-s1-c2-u1", "d1-s1-c2-u2"];

/// Waits until `health` lists just these, each as a name and a kind of fault.
#[track_caller]
fn await_faults(incident: &Incident, rest: &str, expected: &[(&str, &str)]) {
    let line = format!("health{rest}");
    let is = |fault: &Value, (name, kind): &(&str, &str)| fault["name"] == *name && fault["fault"] == *kind;
    incident.until(&line, |health| {
        let faults = health["faults"].as_array().unwrap();
        health["stale"] == false && faults.len() == expected.len() && faults.iter().zip(expected).all(|(a, b)| is(a, b))
    });
    assert_eq!(incident.run(&line).code, Some(if expected.is_empty() { 0 } else { 3 }));
}

fn report(incident: &Incident, device: &str, battery: u8) {
    incident.ok(&format!("emit --node {device} --position 39.1,-120.9 --reading battery_pct={battery}"));
}

#[test]
fn health_names_each_fault_at_the_top_and_forgets_it_once_it_is_mended() {
    let mut incident = Incident::whole();
    OTHERS.iter().for_each(|device| report(&incident, device, 90));
    await_faults(&incident, "", &[(DEVICE, "no_fix")]);
    report(&incident, DEVICE, 12);
    await_faults(&incident, "", &[(DEVICE, "low_battery")]);
    assert!(incident.run("health").out.contains("Its battery is at 12%"));
    await_faults(&incident, " d1-s1-c2", &[]);

    let config = incident.folder(DEVICE).path().join("node.toml");
    let sound = std::fs::read_to_string(&config).unwrap();
    for (extra, faults) in [("alarm = './no-such-buzzer'\n", &[(DEVICE, "alarm")][..]), ("", &[])] {
        incident.stop(DEVICE, Signal::TERM);
        std::fs::write(&config, format!("{sound}{extra}")).unwrap();
        incident.start(DEVICE);
        report(&incident, DEVICE, 90);
        for node in ["ic", "d1-s1", DEVICE] {
            await_faults(&incident, &format!(" --node {node}"), faults);
        }
    }
    incident.refused("health d9", "d9");
    incident.refused("health d1 --node d1-s1", "only its own");

    // The crew's other radio is served by the next crew.
    ["d1-s1-c2", OTHERS[2]].into_iter().for_each(|node| _ = incident.stop(node, Signal::KILL));
    await_faults(&incident, "", &[("d1-s1-c2", "absent"), (OTHERS[2], "absent")]);
    await_faults(&incident, &format!(" --node {}", OTHERS[1]), &[("d1-s1-c2", "absent")]);
}

/// The stand-in for an early release sends the reset of wires 1 and 2, which names its sender.
#[test]
fn a_radio_with_another_wire_format_is_named_as_such_and_no_one_can_say_that_of_one_that_is_heard() {
    const RESET: u8 = 0xc2;
    let mut incident = Incident::whole();
    OTHERS.iter().chain([&DEVICE]).for_each(|device| report(&incident, device, 90));
    await_faults(&incident, "", &[]);
    let (crew, socket) = (incident.folder("d1-s1-c1").bound().unwrap().listen, UdpSocket::bind("127.0.0.1:0").unwrap());
    let packets = [DEVICE, OTHERS[0]]
        .map(|device| [&[RESET][..], &incident.folder(device).identity().unwrap().1.node.0.to_be_bytes()].concat());
    incident.stop(DEVICE, Signal::KILL);
    eventually(|| {
        packets.iter().for_each(|packet| _ = socket.send_to(packet, crew).unwrap());
        incident.run("health").out.contains("wire format").then_some(())
    });
    await_faults(&incident, "", &[(DEVICE, "absent"), (DEVICE, "wire_format")]);
}

#[test]
fn the_version_has_the_commit_and_the_wire_format() {
    let version = Incident::empty().ok("--version");
    let git = Command::new("git").args(["rev-parse", "HEAD"]).current_dir(env!("CARGO_MANIFEST_DIR")).output();
    let commit = version.split_once("(commit ").unwrap().1.split([' ', ',']).next().unwrap();
    // A source package has no repository to compare with.
    if let Some(head) = git.ok().filter(|git| git.status.success() && commit != "unknown") {
        assert_eq!(commit.as_bytes(), &head.stdout[..8], "{version}");
    }
    assert!(version.ends_with(&format!(", wire format {})\n", echelon_node::WIRE_VERSION)), "{version}");
}

#[test]
fn a_qr_code_holds_a_link_on_the_network_that_a_phone_is_on() {
    if !is_unshared(&["--net"]) {
        return;
    }
    let ip = |line: &str| assert!(Command::new("ip").args(line.split(' ')).status().unwrap().success(), "{line}");
    ip("link set lo up");
    let mut incident = Incident::lone_device();
    let line = format!("console {DEVICE} --qr");
    incident.refused(&line, "start the node with --api 0.0.0.0:");
    incident.stop(DEVICE, Signal::TERM);
    let everywhere = incident.command(&format!("node incident/nodes/{DEVICE} --listen 127.0.0.1:0 --api 0.0.0.0:8000"));
    incident.start_with(DEVICE, everywhere);
    incident.refused(&line, "on no network");

    ip("link add docker0 type veth peer wlan0");
    for (interface, address) in [("docker0", "192.0.2.1/24"), ("wlan0", "198.51.100.1/24")] {
        ip(&format!("address add {address} dev {interface}"));
        ip(&format!("link set {interface} up"));
    }
    let link = format!("http://198.51.100.1:8000/#token={}", incident.folder(DEVICE).token().unwrap());
    let printed = eventually(|| Some(incident.ok(&line)).filter(|printed| printed.contains(&link)));
    assert!(printed.contains("--api 192.0.2.1:8000"), "{printed}");
    incident.ok(&format!("status --node {DEVICE} --api 198.51.100.1:8000"));

    // Each character is two modules, one above the other. A reader needs a few pixels for each.
    let rows = Vec::from_iter(printed.lines().take_while(|row| *row != link).map(|row| Vec::from_iter(row.chars())));
    let is_dark = |x: usize, y: usize| ['█', ['▀', '▄'][y % 2]].contains(&rows[y / 2][x]);
    let shade = |x: usize, y: usize| if is_dark(x / 4, y / 4) { 0 } else { 255 };
    let mut image = rqrr::PreparedImage::prepare_from_greyscale(4 * rows[0].len(), 8 * rows.len(), shade);
    assert_eq!(image.detect_grids()[0].decode().unwrap().1, link);
}
