//! A scenario with nets, from its file to a node's usage. TCP clients stand in for the nodes, so that the count is exact.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use clap::Parser;
use echelon_kiss::Frame;
use echelon_radio::{RadioId, Role};
use echelon_scenario::{ChannelUsage, NetUsage};

use super::*;

const SCENARIO: &str = r#"
    shape = "1x1x1x2"
    duration_s = 10
    net = { tiers = ["crew"], loss = 0 }"#;

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    args: DrillArgs,
}

fn args_in(folder: &TempDir) -> DrillArgs {
    let file = folder.path().join("nets.toml");
    std::fs::write(&file, SCENARIO).unwrap();
    Line::parse_from(["drill".as_ref(), file.as_os_str()]).args
}

#[test]
fn the_conductors_radios_get_modems_and_what_they_send_is_in_the_usage() {
    let (args, scenario) = (args_in(&TempDir::new().unwrap()), SCENARIO.parse::<Scenario>().unwrap());
    let tree = scenario.chart();
    let site = Site::prepare(&args.rig, &tree, scenario.seed, None).unwrap();
    let (_scratch, mut rig) = launch(&args, &scenario, site).unwrap();
    let mut conductor = Conductor::new(&scenario, Recording { telemetry_cap_kib: 64, history: None }).unwrap();
    let (start, crew) = (Tally::take(&rig).unwrap(), tree.find("d1-s1-c1").unwrap());
    let device = tree.nodes().find(|&node| tree.is_device(node)).unwrap();
    let addresses = rig.emulator().addresses();
    let dial = |node: NodeId, role| TcpStream::connect(addresses.modem(RadioId { station: node.0, role }));
    let mut wait_for = |node, role| loop {
        if let Ok(stream) = dial(node, role) {
            return stream;
        }
        assert!(rig.now() < 60_000_000, "the conductor's radios have no modems");
        rig.turn(&mut conductor).unwrap();
    };
    let (mut child, mut head) = (wait_for(device, Role::Child), wait_for(crew, Role::Head));

    let frame = Frame::Data(vec![1; 72]).encode();
    head.write_all(&frame).unwrap();
    let mut heard = vec![0; frame.len()];
    child.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    child.read_exact(&mut heard).unwrap();
    assert_eq!(heard, frame);

    let end = Tally::take(&rig).unwrap();
    let usage = |node| end.usage_since(&start, node, tree.name(node), None).net;
    let own = Some(ChannelUsage { busy_us: 50_000, collided_us: 0 });
    assert_eq!(usage(crew), Some(NetUsage { sent_bytes: 125, own }));
    assert_eq!(usage(device), Some(NetUsage { sent_bytes: 0, own: None }));
    assert_eq!(usage(tree.find("ic").unwrap()), None);
}
