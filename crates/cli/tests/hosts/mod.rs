//! `drill` and `up` on several hosts, each a process of its own on loopback, and `echelon check`.

use std::fs;
use std::net::UdpSocket;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::Value;

use crate::common::{Incident, eventually};
use crate::supervised::{Background, processes};
use crate::with_scenario;

const SCENARIO: &str = r#"
    shape = "1x2x2x3"
    duration_s = 50
    load = { moves_per_h = 30 }
    step = [
        { at_s = 0, do = "cut", nodes = "d1-s1", for_s = 45 },
        { at_s = 0, every_s = 5, times = 10, do = "command", nodes = "ic", label = "everyone" },
        { at_s = 2, do = "burst", nodes = "d1", class = "critical", count = 2, over_s = 40 },
        { at_s = 3, do = "move", nodes = "d1-s1-c2-u1", to = "d1-s2-c2" },
    ]"#;
const DRILL: &str = "drill scenario.toml --dir scratch --history history";

struct Machines {
    home: Incident,
    /// It keeps other tests off its port, which the hosts use at other addresses.
    reserved: UdpSocket,
}

impl Machines {
    fn new() -> Self {
        let home = with_scenario(SCENARIO);
        fs::write(home.path("secret"), "a secret for this test, and no other use").unwrap();
        Self { home, reserved: UdpSocket::bind("127.0.0.1:0").unwrap() }
    }

    fn line(&self, command: &str, host: u16) -> String {
        let port = self.reserved.local_addr().unwrap().port();
        let hosts = format!("127.0.0.2:{port},127.0.0.3:{port},127.0.0.4:{port}");
        format!("{command} --hosts {hosts} --secret-file secret --host-index {host}")
    }

    fn start(&self, command: &str, host: u16) -> Background {
        Background::start(&self.home, &self.line(command, host))
    }

    /// Those of a host, in `scratch` or `history`, oldest first.
    fn folders(&self, parent: &str, host: u16) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.home.path(parent)).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> =
            paths.filter(|path| path.to_string_lossy().contains(&format!("-host-{host}"))).collect();
        paths.sort_by_key(|path| (path.as_os_str().len(), path.clone()));
        paths
    }

    /// Waits until a host has been there for a few seconds more, by its own notes.
    fn let_live(&self, host: u16) {
        let notes = self.folders("history", host).pop().unwrap().join("notes.jsonl");
        let count = || fs::read_to_string(&notes).unwrap().matches("alive").count();
        let before = count();
        eventually(|| (count() >= before + 6).then_some(()));
    }
}

#[test]
fn every_promise_holds_when_hosts_are_paused_killed_and_replaced() {
    let machines = Machines::new();
    let (home, mut hosts) = (&machines.home, [0, 1, 2].map(|host| machines.start(DRILL, host)));
    hosts.iter_mut().for_each(|host| host.until("the load", |host| host.output().contains("] load")));
    machines.let_live(0);
    hosts[1].signal(Signal::STOP);
    machines.let_live(0);
    hosts[1].signal(Signal::CONT);
    for host in [0, 2] {
        hosts[host].stop(Signal::KILL);
    }
    machines.let_live(1);
    fs::remove_dir_all(&machines.folders("scratch", 2)[0]).unwrap();
    for host in [0, 2] {
        hosts[usize::from(host)] = machines.start(DRILL, host);
    }
    hosts[0].until("the heal", |host| host.output().contains("healed"));
    home.refused("check history", "did not finish");
    for host in &mut hosts {
        assert!(host.wait().success(), "{}", host.output());
    }
    assert_eq!((processes(home), fs::read_dir(home.path("scratch")).unwrap().count()), (vec![], 0));

    let table = home.ok("check history --report report.json");
    let report: Value = serde_json::from_slice(&fs::read(home.path("report.json")).unwrap()).unwrap();
    assert!(report["ok"] == true && table.contains("clock error at most"), "{table}");
    let figures = ["/orders/everyone/applied_ms/n", "/hosts/clock_error_bound_ms/0", "/hosts/machines/0/packets_in"];
    for figure in figures.into_iter().chain(["/events/saved", "/air_bytes_per_s/crew/up", "/memory_kib/ic"]) {
        assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure} in {report:#}");
    }
    for (kind, host) in [("paused", 1), ("restarted", 0), ("replaced", 2), ("silent", 0)] {
        let is_it = |fault: &Value| fault["kind"] == kind && fault["hosts"].as_array().unwrap().contains(&host.into());
        assert!(report["hosts"]["faults"].as_array().unwrap().iter().any(is_it), "host {host} {kind} in {table}");
    }

    let reads = machines.folders("history", 1)[0].join("reads.jsonl.zst");
    let bytes = fs::read(&reads).unwrap();
    fs::write(&reads, &bytes[..bytes.len() / 2]).unwrap();
    home.refused("check history", "is damaged");
    fs::remove_dir_all(&machines.folders("history", 1)[0]).unwrap();
    home.refused("check history", "host 1 is missing");
    fs::remove_dir_all(&machines.folders("history", 0)[0]).unwrap();
    home.refused("check history", "add its earlier folder");
}

#[test]
fn the_deputy_gives_orders_while_the_machine_of_ic_is_dead() {
    let machines = Machines::new();
    let scenario = "shape = '2x1x1x2'\ndeputy = true\nduration_s = 3600";
    fs::write(machines.home.path("scenario.toml"), scenario).unwrap();
    let mut hosts = [0, 1, 2].map(|host| machines.start(DRILL, host));
    hosts.iter_mut().for_each(|host| host.until("the load", |host| host.output().contains("] load")));
    hosts[0].stop(Signal::KILL);

    std::os::unix::fs::symlink(&machines.folders("scratch", 1)[0], machines.home.path("incident")).unwrap();
    let roll_call = machines.home.json("order evacuate ic Leave --wait --node ic2");
    assert_eq!((&roll_call["targets"], &roll_call["applied"]), (&4.into(), &4.into()), "{roll_call:#}");
}

#[test]
fn an_order_reaches_devices_on_other_hosts() {
    let machines = Machines::new();
    let folders = ["incident", "second", "third"].into_iter().zip(0..);
    let mut hosts: Vec<_> =
        folders.map(|(dir, host)| machines.start(&format!("up {dir} --shape 1x2x2x3"), host)).collect();
    hosts.iter_mut().for_each(|host| host.until("its nodes are up", |host| host.output().contains("Ctrl-C")));
    assert_eq!(fs::read_dir(machines.home.path("incident/nodes")).unwrap().count(), 1);

    let roll_call = machines.home.json("order evacuate ic Leave --wait");
    assert_eq!((&roll_call["targets"], &roll_call["applied"]), (&12.into(), &12.into()), "{roll_call:#}");
    hosts.iter_mut().for_each(|host| assert!(host.stop(Signal::INT).success(), "{}", host.output()));
    machines.home.refused("up second", "is missing");
}

#[test]
fn hosts_that_were_told_different_things_do_not_start() {
    let machines = Machines::new();
    let mut first = machines.start(DRILL, 0);
    machines.home.refused(&machines.line(&format!("{DRILL} --seed 2"), 1), "host 0 has another plan");
    assert!(!first.wait().success() && first.output().contains("host 1 has another plan"), "{}", first.output());

    let mut first = machines.start(DRILL, 0);
    let _second = machines.start(DRILL, 1);
    fs::write(machines.home.path("other"), "another secret, which is long enough too").unwrap();
    let _stranger = Background::start(&machines.home, &machines.line(DRILL, 2).replace("file secret", "file other"));
    first.until("it names the stranger", |first| first.output().contains("no word yet from hosts [2]"));

    machines.home.refused(&machines.line(DRILL, 3), "give 0 to 2");
    machines.home.refused(&machines.line("drill scenario.toml", 1), "give --history");
    fs::write(machines.home.path("secret"), "short").unwrap();
    machines.home.refused(&machines.line(DRILL, 1), "too short");
}
