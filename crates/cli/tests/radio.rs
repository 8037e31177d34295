//! Real processes whose addresses or settings are not what they should be.

mod common;

use std::fs::{self, File};
use std::net::{SocketAddr, UdpSocket};
use std::process::Child;

use common::{DEVICE, Incident, eventually};

const CREW: &str = "d1-s1-c1";

/// A node with a log of its own.
struct Running<'a> {
    incident: &'a Incident,
    name: &'a str,
    process: Child,
    listen: SocketAddr,
}

impl<'a> Running<'a> {
    fn start(incident: &'a Incident, name: &'a str, options: &str) -> Self {
        let log = File::create(incident.path(name)).unwrap();
        let process = incident.command(&format!("node incident/nodes/{name} {options}")).stderr(log).spawn().unwrap();
        let mut node = Self { incident, name, process, listen: ([127, 0, 0, 1], 0).into() };
        node.listen = eventually(|| {
            assert_eq!(node.process.try_wait().unwrap(), None, "{}", node.log());
            Some(incident.folder(name).bound()?.listen)
        });
        node
    }

    /// A crew, and a device that dials it.
    fn pair(incident: &'a Incident, [crew_ip, device_ip]: [&str; 2]) -> [Self; 2] {
        let crew = Self::start(incident, CREW, &format!("--listen {crew_ip}:0 --api 127.0.0.1:0"));
        let options = format!("--listen {device_ip}:0 --api 127.0.0.1:0 --peer {CREW}={}", crew.listen);
        [crew, Self::start(incident, DEVICE, &options)]
    }

    fn log(&self) -> String {
        fs::read_to_string(self.incident.path(self.name)).unwrap()
    }

    fn line_with(&self, words: &str) -> String {
        eventually(|| self.log().lines().find(|line| line.contains(words)).map(str::to_owned))
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn raise_mayday(incident: &Incident) {
    let reply = incident.run(&format!("mayday trapped --node {DEVICE}"));
    assert_eq!(reply.code, Some(0), "{}", reply.err);
}

#[test]
fn a_node_whose_addresses_are_not_up_saves_a_mayday() {
    let incident = Incident::new();
    // No machine has this address, and with an empty address book nothing is sent.
    let device = Running::start(&incident, DEVICE, "--listen 192.0.2.1:17000 --api 192.0.2.1:0");
    device.line_with("the radio's address is not up");
    raise_mayday(&incident);
    drop(device);
    fs::remove_file(incident.folder(DEVICE).data().join("bound.toml")).unwrap();

    let _nodes = Running::pair(&incident, ["127.0.0.1"; 2]);
    incident.until(&format!("maydays --node {CREW}"), |list| list["total"] == 1);
}

#[test]
fn a_node_dials_a_unit_of_the_other_address_family() {
    if UdpSocket::bind("[::1]:0").is_err() {
        return eprintln!("skipped, as this machine has no IPv6");
    }
    for ips in [["[::1]", "127.0.0.1"], ["127.0.0.1", "[::1]"]] {
        let incident = Incident::new();
        let _nodes = Running::pair(&incident, ips);
        raise_mayday(&incident);
        incident.until(&format!("maydays --node {CREW}"), |list| list["total"] == 1);
    }
}

#[test]
fn both_ends_log_that_their_catalogues_differ() {
    let incident = Incident::new();
    let path = incident.folder(DEVICE).path().join("settings.toml");
    let settings = fs::read_to_string(&path).unwrap().replace("capabilities = [", "capabilities = [\"canoe\", ");
    // It is a link to the file that all the nodes share.
    fs::remove_file(&path).and_then(|()| fs::write(&path, settings)).unwrap();
    let [crew, device] = Running::pair(&incident, ["127.0.0.1"; 2]);
    assert!(crew.line_with("it has another catalogue").contains(DEVICE));
    assert!(device.line_with("it has another catalogue").contains(&crew.listen.to_string()));
}

#[test]
fn a_mayday_that_was_saved_under_a_misspelt_catalogue_leaves_once_that_is_mended() {
    for misspelt in [&[DEVICE][..], &[DEVICE, CREW]] {
        let incident = Incident::new();
        let right = fs::read_to_string(incident.path("incident/settings.toml")).unwrap();
        let put = |settings: &str| {
            for path in misspelt.iter().map(|name| incident.folder(name).path().join("settings.toml")) {
                fs::remove_file(&path).and_then(|()| fs::write(&path, settings)).unwrap();
            }
        };
        put(&right.replace("wind_kph", "wind_khp"));
        let nodes = Running::pair(&incident, ["127.0.0.1"; 2]);
        incident.ok(&format!("emit --kind mayday --reading wind_khp=80 --reading altitude_m=900 --node {DEVICE}"));
        if misspelt.contains(&CREW) {
            incident.until(&format!("maydays --node {CREW}"), |list| list["total"] == 1);
        }
        drop(nodes);
        for name in [CREW, DEVICE] {
            fs::remove_file(incident.folder(name).data().join("bound.toml")).unwrap();
        }

        put(&right);
        let [_crew, device] = Running::pair(&incident, ["127.0.0.1"; 2]);
        assert!(device.line_with("converted by name").contains("wind_khp"));
        incident.until(&format!("maydays --node {CREW}"), |list| list["total"] == 1);
        let events =
            eventually(|| Some(incident.ok(&format!("events --node {CREW}"))).filter(|all| all.contains("mayday")));
        assert!(events.contains("[wind_khp=80]: altitude_m=900") && events.matches("wind").count() == 1, "{events}");
    }
}

#[test]
fn a_node_logs_that_its_unit_is_of_an_earlier_release() {
    let (incident, crew) = (Incident::new(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let options = format!("--listen 127.0.0.1:0 --api 127.0.0.1:0 --peer {CREW}={}", crew.local_addr().unwrap());
    let device = Running::start(&incident, DEVICE, &options);
    crew.set_read_timeout(Some(std::time::Duration::from_secs(120))).unwrap();
    // Wire 2 says nothing to a hello that it can't read, and answers what it takes for a frame with a reset.
    let mut packet = [0; 256];
    eventually(|| crew.recv(&mut packet).ok().filter(|_| packet[0] < 0xc0));
    crew.send_to(&[0xc2, 0, 0, 0, 3], device.listen).unwrap();
    assert!(device.line_with("it speaks wire version 1 or 2 and this node speaks 10").contains(CREW));
}
