//! Radio links between real UDP sockets, outside the nodes.
//!
//! Each node has a proxy socket here. A sends to B's proxy; the emulator knows A by the packet's source, puts the
//! packet through their link, and at the right time sends it from A's proxy to B. So B answers at A's proxy, and no
//! node learns another's own address.

mod links;
mod port;
mod shard;
mod stats;

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use echelon_incident::NodeId;
use echelon_scenario::{LinkEnds, LinkState};
use links::Links;
use parking_lot::Mutex;
use port::Port;
use shard::Shard;
pub use stats::EmulatorStats;

use crate::{Addresses, Stopwatch};

/// How many blocks of addresses to try. One is nearly always free.
const DRAWS_MAX: u32 = 8;
/// Beyond this, threads only take cores from the nodes.
const SHARDS_MAX: usize = 16;

/// What the shards have in common.
struct Air {
    addresses: Addresses,
    clock: Stopwatch,
    /// Each node's proxy. One shard reads it, and any may send from it.
    ports: Vec<Port>,
    links: Links,
    /// One for each shard.
    stats: Vec<Mutex<EmulatorStats>>,
    stopping: AtomicBool,
}

/// Runs on threads of its own until it is dropped.
pub struct Emulator {
    air: Arc<Air>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

impl Emulator {
    /// Starts with no links. It takes a file descriptor for each node, of which there may be [`Addresses::NODES_MAX`].
    pub fn start(nodes: u32, seed: u64) -> Result<Self> {
        let shards = (thread::available_parallelism()?.get() / 2).min(nodes.div_ceil(16) as usize);
        Self::with_shards(nodes, seed, shards.clamp(1, SHARDS_MAX))
    }

    pub fn with_shards(nodes: u32, seed: u64, shards: usize) -> Result<Self> {
        assert!(nodes <= Addresses::NODES_MAX && shards > 0);
        let (addresses, ports) = bind_proxies(nodes).context("can't open the emulator's sockets on loopback")?;
        let air = Air {
            addresses,
            clock: Stopwatch::start(),
            ports,
            links: Links::new(seed),
            stats: (0..shards).map(|_| Mutex::default()).collect(),
            stopping: AtomicBool::new(false),
        };
        let mut emulator = Self { air: Arc::new(air), threads: Vec::new() };
        for index in 0..shards {
            let shard = Shard::new(emulator.air.clone(), index)?;
            emulator.threads.push(thread::Builder::new().name(format!("radio-{index}")).spawn(|| shard.run())?);
        }
        Ok(emulator)
    }

    pub fn addresses(&self) -> Addresses {
        self.air.addresses
    }

    /// Makes, changes or removes a link. Packets already on their way still arrive.
    pub fn set_link(&self, ends: LinkEnds, state: Option<LinkState>) {
        self.air.links.set(ends, state);
    }

    /// For each node, the air bytes up and down on all links of which it was ever the lower end.
    pub fn air_bytes(&self) -> Vec<[u64; 2]> {
        self.air.links.air_bytes(self.air.ports.len())
    }

    /// The figures since they were last taken.
    pub fn take_stats(&self) -> EmulatorStats {
        self.air.stats.iter().map(|stats| std::mem::take(&mut *stats.lock())).sum()
    }

    /// Fails if a thread has stopped, which would otherwise pass for a radio fault.
    pub fn check(&mut self) -> Result<()> {
        let Some(index) = self.threads.iter().position(JoinHandle::is_finished) else { return Ok(()) };
        let result = self.threads.remove(index).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        result.context("the radio emulator failed")
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.air.stopping.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            // The run is over, so a failure no longer matters.
            let _ = thread.join();
        }
    }
}

fn bind_proxies(nodes: u32) -> io::Result<(Addresses, Vec<Port>)> {
    let mut draws = 1..DRAWS_MAX;
    loop {
        let addresses = Addresses::draw(nodes);
        match (0..nodes).map(|id| Port::bind(addresses.proxy(NodeId(id)))).collect::<io::Result<_>>() {
            Err(error) if error.kind() == ErrorKind::AddrInUse && draws.next().is_some() => {}
            ports => return Ok((addresses, ports?)),
        }
    }
}

#[cfg(test)]
mod tests;
