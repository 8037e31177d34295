//! Real processes behind the kernel's NAT, in network namespaces of the test's own.

mod common;

use std::fs;
use std::process::Command;

use common::{Incident, eventually, is_unshared};
use rustix::process::Signal;
use serde_json::Value;

/// `site NAME N` is a machine at 192.0.2.N. `nat NAME N` is one at 10.0.N.2, behind a router there that gives each flow a random port.
const NETWORK: &str = r#"
site() {
    ip netns add $1
    ip link add name to$2 type veth peer name wan netns $1
    ip link set to$2 master world up
    ip -n $1 address add 192.0.2.$2/24 dev wan
    ip -n $1 link set wan up
    ip -n $1 link set lo up
}
nat() {
    site nat$1 $2
    ip netns add $1
    ip -n nat$1 link add name lan type veth peer name lan netns $1
    ip -n nat$1 address add 10.0.$2.1/24 dev lan
    ip -n $1 address add 10.0.$2.2/24 dev lan
    for place in nat$1 $1; do ip -n $place link set lan up; ip -n $place link set lo up; done
    ip -n $1 route add default via 10.0.$2.1
    ip netns exec nat$1 sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
    ip netns exec nat$1 nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; };
        add rule ip nat out oifname wan masquerade random'
}
renumber() { ip -n $1 -4 address flush dev wan; ip -n $1 address add 192.0.2.$2/24 dev wan; }
"#;
const PATH: &str = "/usr/sbin:/usr/bin:/sbin:/bin";

/// Only its team can dial Ash, and neither team can dial the other.
const ROSTER: &str = "division,strike team,crew,device,kind,address,kbps
,,,,relay,192.0.2.1:17000
Alpha,,,,relay,192.0.2.99:17000 alpha.example:17000,1000
Alpha,T1,,,relay,10.0.3.2:17000
Alpha,T2,,,relay,10.0.4.2:17000
Alpha,T1,Ash,,relay,ash.example:17000
Alpha,T2,Birch,,relay,10.0.4.2:17001
Alpha,T1,Ash,a1,-,
Alpha,T2,Birch,b1,-,
";

struct Field(Incident);

impl Field {
    /// The test itself is at 192.0.2.1.
    fn new() -> Self {
        let field = Self(Incident::empty());
        field.shell(
            "mount -t tmpfs none /run
            ip link set lo up; ip link add name world up type bridge; ip address add 192.0.2.1/24 dev world",
        );
        field
    }

    fn shell(&self, script: &str) {
        let mut shell = Command::new("sh");
        shell.args(["-ec", &format!("{NETWORK}{script}")]).env("PATH", PATH).current_dir(self.0.path(""));
        assert!(shell.status().unwrap().success(), "{script}");
    }

    fn publish(&self, alpha: u8, ash: u8) {
        fs::write(self.0.path("hosts"), format!("192.0.2.{alpha} alpha.example\n192.0.2.{ash} ash.example\n")).unwrap();
    }

    fn command_at(&self, site: &str, line: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{site}")).arg(env!("CARGO_BIN_EXE_echelon")).args(line.split(' '));
        command.env_clear().env("PATH", PATH).current_dir(self.0.path(""));
        command
    }

    fn start(&mut self, site: &str, node: &str) {
        let command = self.command_at(site, &format!("node incident/nodes/{node}"));
        self.0.start_with(node, command);
    }

    /// For a unit at the site of its own name.
    fn link(&self, unit: &str, peer: &str) -> Value {
        let output = self.command_at(unit, &format!("status --node {unit} --json")).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        status["links"].as_array().unwrap().iter().find(|link| link["peer"] == peer).expect(peer).clone()
    }

    #[track_caller]
    fn assert_evacuates(&self) {
        self.0.ok("order evacuate ic Leave --wait --timeout 120");
    }
}

#[test]
fn orders_cross_nat_either_way_while_addresses_change() {
    if !is_unshared(&["--mount", "--net"]) {
        return;
    }
    let mut field = Field::new();
    field.publish(2, 5);
    field.shell(
        "mount --bind hosts /etc/hosts
        site Alpha 2; nat T1 3; nat T2 4; site Ash 5
        ip -n natT2 route add blackhole 192.0.2.5; ip -n natT2 route add blackhole 192.0.2.15",
    );
    fs::write(field.0.path("roster.csv"), ROSTER).unwrap();
    field.0.ok("init --roster roster.csv");
    field.0.start_with("ic", field.0.command("node incident/nodes/ic"));
    let others = [("Ash", "a1"), ("T2", "Birch"), ("T2", "b1")];
    for (site, node) in ["Alpha", "T1", "T2", "Ash"].map(|unit| (unit, unit)).into_iter().chain(others) {
        field.start(site, node);
    }
    field.0.until("summary", |summary| summary["present"] == 2 && summary["stale"] != true);
    field.assert_evacuates();
    for link in [field.link("T1", "T2"), field.link("T2", "T1")] {
        assert!(link["up"] == false && link["silent_ms"].is_null(), "{link}");
    }

    field.0.refused("unit rate T1 0", "kbps is 0");
    field.0.refused("unit address T1 a.example:1,224.0.0.1:1", "the address of a group");
    field.0.ok("unit rate T1 256");
    field.0.ok("unit add T3 --under Alpha --kbps 9.6 --listen 0.0.0.0:17000");
    field.shell("nat T3 6");
    field.start("T3", "T3");
    eventually(|| (field.link("T3", "Alpha")["up"] == true).then_some(()));
    eventually(|| {
        let units = field.command_at("T3", "units --node T3").output().unwrap().stdout;
        let units = String::from_utf8(units).unwrap();
        [" 1000", " 256", " 9.6"].iter().all(|kbps| units.contains(kbps)).then_some(())
    });

    field.shell("renumber natT1 13");
    field.assert_evacuates();
    field.shell("renumber Alpha 12; renumber Ash 15");
    field.publish(12, 15);
    field.assert_evacuates();
    for unit in ["T1", "Ash"] {
        field.0.stop(unit, Signal::KILL);
        field.start(unit, unit);
        field.assert_evacuates();
        eventually(|| (field.link("Ash", "T1")["up"] == true).then_some(()));
    }
}

#[test]
fn a_unit_with_two_addresses_is_reached_at_whichever_is_left() {
    if !is_unshared(&["--mount", "--net"]) {
        return;
    }
    let mut field = Field::new();
    field.shell("site Alpha 2; nat T1 3; ip -n Alpha address add 192.0.2.22/24 dev wan");
    let roster = "division,strike team,crew,device,kind,address
,,,,relay,192.0.2.1:17000
Alpha,,,,relay,192.0.2.2:17000 192.0.2.22:17000
Alpha,T1,,,relay,10.0.3.2:17000
Alpha,T1,-,a1,-,
Alpha,-,-,dozer,-,
";
    fs::write(field.0.path("roster.csv"), roster).unwrap();
    field.0.ok("init --roster roster.csv");
    field.0.start_with("ic", field.0.command("node incident/nodes/ic"));
    for (site, node) in [("Alpha", "Alpha"), ("T1", "T1"), ("T1", "a1"), ("T1", "dozer")] {
        field.start(site, node);
    }
    field.0.until("summary", |summary| summary["present"] == 2 && summary["stale"] != true);
    field.assert_evacuates();
    for left in [22, 2, 22] {
        field.shell(&format!("renumber Alpha {left}"));
        field.assert_evacuates();
    }
}

#[test]
fn a_roster_gives_rates_at_the_start_and_changes_them_later() {
    let mut home = Incident::empty();
    let write = |home: &Incident, [team, crew, device]: [&str; 3]| {
        let rows = format!("A,T1,,,relay,{team}\nA,T1,Ash,,relay,{crew}\nA,T1,Ash,a1,-,{device}\n");
        fs::write(home.path("roster.csv"), format!("division,strike team,crew,device,kind,kbps\n{rows}")).unwrap();
    };
    let bad = [
        (["fast", "64", ""], "plain digits"),
        (["\"1,000\"", "64", ""], "plain digits"),
        (["0", "64", ""], "from 1 to"),
        (["NaN", "64", ""], "from 1 to"),
        (["1000", "64", "20"], "only a unit's uplink"),
    ];
    for (cells, cause) in bad {
        write(&home, cells);
        home.refused("init --roster roster.csv", cause);
    }
    write(&home, ["1000", "\"9,6\"", ""]);
    home.refused("init --roster roster.csv --nets crew,strike", "shared net");
    home.ok("init --roster roster.csv");
    home.start("ic");
    let rates = || {
        let units = home.json("units")["units"].as_array().unwrap().clone();
        Vec::from_iter(units.iter().filter_map(|unit| unit["kbps"].as_f64()))
    };
    assert_eq!(rates(), [1000.0, 9.6]);

    write(&home, ["256", "9.6", ""]);
    home.until("status", |status| status["state"] == "ready");
    let plan = home.ok("enrol --roster roster.csv --apply");
    assert!(plan.contains("256 kbps") && !plan.contains("9.6"), "{plan}");
    assert_eq!(rates(), [256.0, 9.6]);
    assert!(!home.ok("enrol --roster roster.csv").contains("kbps"));
    eventually(|| home.ok("record").contains(",unit_rate,,,256,T1,ic,").then_some(()));
}
