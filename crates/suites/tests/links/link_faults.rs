//! Replayed handshakes, and what a link's ends are told when it can't work.

use std::net::Ipv6Addr;

use echelon_api::EventClass;
use echelon_incident::{Radio, Settings};
use echelon_link::{Address, Endpoint, Incoming, RadioId};
use echelon_node::Output;
use echelon_sim::{Cluster, MILLISECOND, SECOND, Solo, StartDisk, address};
use echelon_suites::*;

const WELCOME: u8 = 0xc1;

/// Runs for a moment. If the crew welcomes the device meanwhile, it is handed the recorded hello.
fn run_with_replay(cluster: &mut Cluster, hello: &[u8]) {
    let (device, crew) = (cluster.id(DEVICE), cluster.id(CREW));
    let sent = cluster.capture(|cluster| cluster.run_for(20 * MILLISECOND));
    if sent.iter().any(|sent| (sent.from, sent.to, sent.bytes[0]) == (crew, device, WELCOME)) {
        cluster.inject(device, crew, hello.to_vec());
        // The welcome that this draws is no cue for another.
        cluster.run_for(1);
    }
}

#[test]
fn a_critical_event_gets_out_though_an_old_hello_is_replayed_after_each_new_one() {
    for (seed, restarted) in [DEVICE, CREW].into_iter().cycle().take(6).enumerate() {
        let mut cluster = Cluster::ready("1x1x1x2", seed as u64);
        let credentials = cluster.authority().credentials(cluster.id(DEVICE));
        let mut earlier_start = Endpoint::<()>::new(cluster.incident().clone(), &credentials, [1; 32]);
        let (recorded, _) = earlier_start.dial(0, cluster.id(CREW)).unwrap();
        cluster.restart(restarted, StartDisk::Kept);
        let critical = cluster.at(DEVICE).emit_critical("help");
        let end = cluster.now() + 30 * SECOND;
        while !cluster.at("ic").has_critical(&critical) {
            assert!(cluster.now() < end, "seed {seed}");
            run_with_replay(&mut cluster, &recorded.bytes);
        }
    }
}

fn is_up(cluster: &mut Cluster, node: &str, peer: &str) -> bool {
    cluster.at(node).status().links.iter().any(|link| link.peer == peer && link.up)
}

#[test]
fn a_welcome_alone_does_not_show_a_link_as_up() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let (device, crew) = (cluster.id(DEVICE), cluster.id(CREW));
    cluster.kill(CREW);
    cluster.restart(DEVICE, StartDisk::Kept);
    let sent = cluster.capture(|cluster| cluster.run_for(SECOND));
    let hello = sent.iter().find(|sent| sent.from == device).unwrap();
    let mut gone = Endpoint::<()>::new(cluster.incident().clone(), &cluster.authority().credentials(crew), [1; 32]);
    let Incoming::Answer(welcome) = gone.receive(0, address(device), &hello.bytes) else { panic!("no welcome") };
    cluster.inject(crew, device, welcome.bytes);
    assert!(!cluster.run_until(MINUTE, |cluster| is_up(cluster, DEVICE, CREW)));
    assert_eq!(cluster.at(DEVICE).counter("sessions_opened"), 1);
}

#[test]
fn a_spare_link_is_up_only_while_the_peer_hears_us() {
    const SPARE: &str = "d1-s1-c2";
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let (device, spare) = (cluster.id(DEVICE), cluster.id(SPARE));
    cluster.run_for(MINUTE);
    assert!(!cluster.run_until(10 * MINUTE, |cluster| !is_up(cluster, SPARE, DEVICE)));
    // The device's probes still reach the spare crew, but nothing comes back.
    cluster.cut(DEVICE);
    for _ in 0..120 {
        let sent = cluster.capture(|cluster| cluster.run_for(SECOND));
        let probes = sent.into_iter().filter(|sent| (sent.from, sent.to) == (device, spare));
        probes.for_each(|probe| cluster.inject(device, spare, probe.bytes));
    }
    assert!(!is_up(&mut cluster, SPARE, DEVICE));
}

#[test]
fn over_ipv6_no_packet_is_longer_than_the_radio_takes() {
    let radio = Radio { mtu: Settings::MTU_MIN, ..Radio::default() };
    let cluster = ready_with("1x1x1x1", Settings { radio, ..Settings::default() });
    let ids = [DEVICE, CREW].map(|name| cluster.id(name));
    let mut nodes = ids.map(|id| {
        let credentials = cluster.authority().credentials(id);
        Solo::start(cluster.incident().clone(), credentials, Image::new(), [id.0 as u8; 32], 0).unwrap()
    });
    let text: String = (0..250u32).map(|index| char::from(b'!' + (index * index % 89) as u8)).collect();
    for length in (10..250).step_by(3) {
        nodes[0].node.handle_request(0, length as u64, emit(event(EventClass::Critical, Some(&text[..length]))));
    }
    let mut longest = 0;
    for side in (0..2_000).map(|turn| turn % 2) {
        nodes[side].now += 10 * MILLISECOND;
        for output in nodes[side].drain() {
            let Output::Send { peer, bytes, .. } = output else { continue };
            let (from, to) =
                (Address::udp(RadioId::FIRST, (Ipv6Addr::LOCALHOST, side as u16).into()), &mut nodes[1 - side]);
            longest = longest.max(bytes.len() + 48);
            if peer == ids[1 - side] {
                to.node.handle_datagram(to.now, from, &bytes);
            }
        }
    }
    // Some were so full that counting the headers of IPv4 would have taken them past the limit.
    assert!((longest..longest + 20).contains(&usize::from(radio.mtu)), "{longest}");
}
