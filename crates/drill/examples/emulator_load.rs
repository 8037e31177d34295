//! Measures how late the emulator hands packets over under a steady load.

use std::io::Result;
use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use echelon_drill::Emulator;
use echelon_incident::{NodeId, Tree};
use echelon_radio::LinkConditions;
use echelon_scenario::{LinkEnds, LinkState};

const SENDERS: usize = 4;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 100_000)]
    packets_per_s: u32,
    #[arg(long, default_value_t = 5)]
    seconds: u32,
    /// By default, as many as a drill uses
    #[arg(long)]
    shards: Option<usize>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let tree = Tree::from_shape("1x40x5x10".parse()?);
    let emulator = match args.shards {
        Some(shards) => Emulator::with_shards(tree.node_count(), 1, shards),
        None => Emulator::start(tree.node_count(), 1),
    }?;
    let addresses = emulator.addresses();
    let sockets = tree.nodes().map(|node| UdpSocket::bind(addresses.own(node))).collect::<Result<Vec<_>>>()?;

    // Fast and lossless, so that every packet is handed over.
    let conditions = LinkConditions { kbps: 1000.0, loss: 0.0, queue_bytes: 100_000, ..LinkConditions::default() };
    let mut ways: Vec<(NodeId, NodeId)> = Vec::new();
    for (lower, upper) in tree.nodes().filter_map(|node| Some((node, tree.parent(node)?))) {
        emulator.set_link(LinkEnds { lower, upper }, Some(LinkState::whole(conditions)));
        ways.extend([(lower, upper), (upper, lower)]);
    }

    let start = Instant::now();
    let send_share = |first| {
        for (number, &(from, to)) in
            (0..args.packets_per_s * args.seconds).zip(ways.iter().cycle()).skip(first).step_by(SENDERS)
        {
            thread::sleep((Duration::from_secs(number.into()) / args.packets_per_s).saturating_sub(start.elapsed()));
            sockets[from.0 as usize].send_to(&[0; 120], addresses.proxy(to)).expect("loopback takes the packet");
        }
    };
    thread::scope(|scope| {
        for first in 0..SENDERS {
            scope.spawn(move || send_share(first));
        }
    });
    let offered = f64::from(args.packets_per_s * args.seconds) / start.elapsed().as_secs_f64();
    thread::sleep(Duration::from_secs(1));
    println!("{offered:.0} packets/s offered; {}", emulator.take_stats());
    Ok(())
}
