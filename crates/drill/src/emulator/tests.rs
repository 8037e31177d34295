//! The emulator through real sockets. A slow machine makes these take longer, and changes no result.

use std::net::UdpSocket;
use std::time::Duration;

use echelon_radio::{LinkConditions, Micros};

use super::port::Buffers;
use super::*;

const PATIENCE_US: Micros = 60_000_000;
const UPLINK: LinkEnds = LinkEnds { lower: NodeId(1), upper: NodeId(0) };

struct Heard {
    from: NodeId,
    at: Micros,
    number: u8,
}

/// Three nodes, of which 1 and 0 have a link.
struct Bench {
    emulator: Emulator,
    nodes: [Port; 3],
}

impl Bench {
    fn new(conditions: LinkConditions) -> Self {
        let emulator = Emulator::with_shards(3, 1, 2).unwrap();
        emulator.set_link(UPLINK, Some(LinkState::whole(conditions)));
        let nodes = [0, 1, 2].map(|id| Port::bind(emulator.addresses().own(NodeId(id))).unwrap());
        Self { emulator, nodes }
    }

    fn now(&self) -> Micros {
        self.emulator.air.clock.now()
    }

    /// Sends 100 bytes, headers included.
    fn send(&self, from: usize, to: u32, number: u8) {
        self.nodes[from].socket.send_to(&[number; 72], self.emulator.addresses().proxy(NodeId(to))).unwrap();
    }

    /// Waits until the emulator has handed over or lost this many more packets.
    fn settle(&self, packets: u64) -> EmulatorStats {
        let (mut stats, deadline) = (EmulatorStats::default(), self.now() + PATIENCE_US);
        while stats.lateness_us.len() + stats.lost < packets {
            assert!(self.now() < deadline, "waiting for {packets} packets; {stats}");
            thread::sleep(Duration::from_millis(2));
            stats = [stats, self.emulator.take_stats()].into_iter().sum();
        }
        stats
    }

    fn hear(&self, node: usize, packets: u64) -> Vec<Heard> {
        let (mut heard, mut buffers, deadline) = (Vec::new(), Buffers::default(), self.now() + PATIENCE_US);
        while (heard.len() as u64) < packets {
            assert!(self.now() < deadline, "node {node} heard {} of {packets} packets", heard.len());
            if let Some(packet) = self.nodes[node].receive(&self.emulator.air.clock, &mut buffers).unwrap() {
                let from = (0..3).map(NodeId).find(|&id| self.emulator.addresses().proxy(id) == packet.source);
                heard.push(Heard { from: from.expect("a proxy's address"), at: packet.at, number: packet.bytes[0] });
            }
        }
        heard
    }
}

fn fast(loss: f64) -> LinkConditions {
    LinkConditions { kbps: 10_000.0, loss, delay_ms: 0.0, queue_bytes: 100_000, ..LinkConditions::default() }
}

#[test]
fn packets_arrive_at_the_links_rate_and_no_later_than_the_emulator_admits() {
    let bench = Bench::new(LinkConditions { loss: 0.0, ..LinkConditions::default() });
    let first_sent = bench.now();
    (1..=25).for_each(|number| bench.send(1, 0, number));
    let last_sent = bench.now();
    let lateness_us = bench.settle(25).lateness_us.max();
    for (heard, number) in bench.hear(0, 25).iter().zip(1..) {
        // 40 ms of air for each packet, and 20 ms of delay. The margin is for reading two clocks.
        let (takes, margin) = (u64::from(number) * 40_000 + 20_000, 5_000);
        assert_eq!((heard.from, heard.number), (NodeId(1), number));
        assert!(heard.at + margin >= first_sent + takes, "packet {number} came early");
        assert!(heard.at <= last_sent + takes + lateness_us + margin, "packet {number} came late");
    }
    assert_eq!(bench.emulator.air_bytes(), [[0, 0], [2500, 0], [0, 0]]);
}

#[test]
fn each_direction_loses_its_share() {
    let bench = Bench::new(fast(0.3));
    for (from, to) in [(1, 0), (0, 1)] {
        // In batches that fit the smallest socket buffers.
        let batch = |_| {
            (0..100).for_each(|number| bench.send(from, to, number));
            bench.hear(to as usize, bench.settle(100).lateness_us.len()).len()
        };
        let heard: usize = (0..50).map(batch).sum();
        assert!((3400..=3600).contains(&heard), "{heard} of 5000 arrived");
    }
    assert_eq!(bench.emulator.air_bytes()[1], [500_000, 500_000]);
}

#[test]
fn only_a_link_that_exists_and_is_not_cut_passes_packets() {
    let bench = Bench::new(fast(0.0));
    let passes = |from, to| {
        bench.send(from, to, 0);
        bench.hear(to as usize, bench.settle(1).lateness_us.len()).len() == 1
    };
    assert!(passes(1, 0) && passes(0, 1) && !passes(2, 0) && !passes(0, 2));

    let stranger = UdpSocket::bind((bench.emulator.addresses().own(NodeId(1)).ip(), 0)).unwrap();
    stranger.send_to(b"hello", bench.emulator.addresses().proxy(NodeId(0))).unwrap();
    assert_eq!(bench.settle(1).lost, 1);

    bench.emulator.set_link(UPLINK, Some(LinkState { cut_up: true, ..LinkState::whole(fast(0.0)) }));
    assert!(!passes(1, 0) && passes(0, 1));
    bench.emulator.set_link(UPLINK, None);
    assert!(!passes(1, 0) && !passes(0, 1));
    assert_eq!(bench.emulator.air_bytes()[1], [200, 200]);
}

#[test]
fn a_port_counts_what_it_had_no_room_for() {
    let bench = Bench::new(fast(0.0));
    let (port, mut buffers) = (&bench.nodes[0], Buffers::default());
    nix::sys::socket::setsockopt(&port.socket, nix::sys::socket::sockopt::RcvBuf, &4096).unwrap();
    let (mut read, mut overflowed) = (0, 0);
    for count in [100, 1] {
        (0..count).for_each(|number| bench.send(1, 0, number));
        bench.settle(count.into());
        while let Some(packet) = port.receive(&bench.emulator.air.clock, &mut buffers).unwrap() {
            (read, overflowed) = (read + 1, overflowed + packet.overflowed);
        }
    }
    assert!(overflowed > 0);
    assert_eq!(read + overflowed, 101);
}
