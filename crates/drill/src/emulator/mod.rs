//! Radio links between real UDP sockets, outside the nodes.
//!
//! Each node has a proxy socket here. A sends to B's proxy; the emulator knows A by the packet's source, puts the
//! packet through their link, and at the right time sends it from A's proxy to B. So B answers at A's proxy, and no
//! node learns another's own address.
//!
//! On several machines, each has proxies for its own nodes and for those that they talk to. A link lives, with both of
//! its directions, on the host of its lower end. A packet crosses to the other host at once, with its time on it, so
//! the real network's delay is hidden inside the link's.
//!
//! Radios on nets are KISS modems, which `modems` serves on one machine.

mod links;
mod modems;
mod port;
mod shard;
mod stats;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use echelon_incident::NodeId;
use echelon_incident::uplinks::Uplink;
use echelon_radio::{LinkConditions, NetConditions, RadioId, Tuning};
use echelon_scenario::{LinkEnds, LinkState, NetReading};
pub(crate) use links::Spot;
use links::{Links, OpenGround};
use modems::Modems;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use parking_lot::{Mutex, RwLock};
pub(crate) use port::Port;
use shard::Shard;
pub use stats::{EmulatorStats, ModemStats};

use crate::hosts::Mesh;
use crate::rig::NEWCOMERS_MAX;
use crate::{Addresses, Stopwatch};

/// How many blocks of addresses to try. One is nearly always free.
const DRAWS_MAX: u32 = 8;
/// Beyond this, threads only take cores from the nodes.
const SHARDS_MAX: usize = 16;
/// One thread keeps up with an order to this many.
const NODES_PER_SHARD: usize = 128;

/// What the shards have in common.
struct Air {
    addresses: Addresses,
    /// The slots after these are for nodes that are added as it runs, whose use of the air is not reported.
    first_nodes: u32,
    clock: Stopwatch,
    /// Each node's proxy. One shard reads it, and any may send from it.
    ports: Vec<OnceLock<Port>>,
    /// Held while a proxy is opened for another host's node.
    opening: Mutex<()>,
    /// The first shard reads it.
    mesh: Option<Arc<Mesh>>,
    links: Links,
    /// Each spare slot whose process uses the links of another, with that one.
    sharers: RwLock<Vec<(NodeId, NodeId)>>,
    /// These two have one for each shard.
    epolls: Vec<Epoll>,
    stats: Vec<Mutex<EmulatorStats>>,
    stopping: AtomicBool,
}

impl Air {
    /// Stands for the mesh where a node's id would be.
    const MESH: u64 = u64::MAX;

    /// The way to a node, if it is on another host.
    fn mesh_to(&self, node: NodeId) -> Option<&Mesh> {
        self.mesh.as_deref().filter(|mesh| !mesh.share.has(node))
    }

    /// A node's proxy, which is opened if it has none yet.
    fn port(&self, node: NodeId) -> io::Result<&Port> {
        let slot = &self.ports[node.0 as usize];
        let _opening = slot.get().is_none().then(|| self.opening.lock());
        slot.get().map_or_else(|| self.install(node, Port::bind(self.addresses.proxy(node))?), Ok)
    }

    /// Neighbouring nodes go to different shards, which spreads a unit's burst to its children.
    fn install(&self, node: NodeId, port: Port) -> io::Result<&Port> {
        let port = self.ports[node.0 as usize].get_or_init(|| port);
        let epoll = &self.epolls[node.0 as usize % self.epolls.len()];
        epoll.add(&port.socket, EpollEvent::new(EpollFlags::EPOLLIN, node.0.into()))?;
        Ok(port)
    }
}

/// Runs on threads of its own until it is dropped.
pub struct Emulator {
    air: Arc<Air>,
    modems: Option<Arc<Modems>>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

impl Emulator {
    /// Starts with no links. It takes a file descriptor for each node, of which there may be [`Addresses::NODES_MAX`].
    pub fn start(nodes: u32, seed: u64) -> Result<Self> {
        Self::with_shards(nodes, seed, shards_for(nodes as usize)?)
    }

    /// For one host's share, on the clock that all hosts keep.
    pub(crate) fn on_mesh(mesh: Arc<Mesh>, clock: Stopwatch, seed: u64) -> Result<Self> {
        let (nodes, shards) = (mesh.share.incident_nodes(), shards_for(mesh.share.nodes().count())?);
        Self::build(nodes, seed, shards, clock, Some(mesh))
    }

    pub fn with_shards(nodes: u32, seed: u64, shards: usize) -> Result<Self> {
        Self::build(nodes, seed, shards, Stopwatch::start(), None)
    }

    fn build(nodes: u32, seed: u64, shards: usize, clock: Stopwatch, mesh: Option<Arc<Mesh>>) -> Result<Self> {
        let own: Vec<_> = (0..nodes).map(NodeId).filter(|&node| mesh.iter().all(|mesh| mesh.share.has(node))).collect();
        assert!(nodes <= Addresses::NODES_MAX && shards > 0);
        let (first_nodes, nodes) = (nodes, Addresses::NODES_MAX.min(nodes + NEWCOMERS_MAX));
        let (addresses, ports) = bind_proxies(nodes, &own).context("can't open the emulator's sockets on loopback")?;
        let air = Air {
            addresses,
            first_nodes,
            clock,
            ports: (0..nodes).map(|_| OnceLock::new()).collect(),
            opening: Mutex::default(),
            mesh,
            epolls: (0..shards).map(|_| Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)).collect::<Result<_, _>>()?,
            links: Links::new(seed),
            sharers: RwLock::default(),
            stats: (0..shards).map(|_| Mutex::default()).collect(),
            stopping: AtomicBool::new(false),
        };
        own.into_iter().zip(ports).try_for_each(|(node, port)| air.install(node, port).map(drop))?;
        if let Some(mesh) = &air.mesh {
            air.epolls[0].add(&mesh.port.socket, EpollEvent::new(EpollFlags::EPOLLIN, Air::MESH))?;
        }
        let mut emulator = Self { air: Arc::new(air), modems: None, threads: Vec::new() };
        for index in 0..shards {
            let shard = Shard::new(emulator.air.clone(), index);
            emulator.threads.push(thread::Builder::new().name(format!("radio-{index}")).spawn(|| shard.run())?);
        }
        Ok(emulator)
    }

    pub fn addresses(&self) -> Addresses {
        self.air.addresses
    }

    /// Lets this host's nodes dial one that may be on another.
    pub(crate) fn open_proxy(&self, node: NodeId) -> Result<()> {
        self.air.port(node).map(drop).context("can't open a socket on loopback for another host's node")
    }

    /// For a node beyond those that it started with. Others dial it at `address`, or at the usual one.
    pub(crate) fn add_proxy(&self, node: NodeId, address: Option<SocketAddr>) -> Result<()> {
        ensure!((node.0 as usize) < self.air.ports.len(), "there are radios for {NEWCOMERS_MAX} added nodes at most");
        let address = address.unwrap_or(self.addresses().proxy(node));
        let installed = Port::bind(address).and_then(|port| self.air.install(node, port));
        installed.map(drop).with_context(|| format!("can't listen at {address}"))
    }

    /// The process at the own address of `spare` sends as `node`, and gets a copy of all that comes for that.
    pub(crate) fn share_links(&self, spare: NodeId, node: NodeId) {
        self.air.sharers.write().push((spare, node));
    }

    /// From now on any two nodes get a link when one sends to the other, if their `spots` are in range of each other.
    pub(crate) fn link_on_demand(&self, conditions: LinkConditions, spots: Vec<Spot>) {
        *self.air.links.open_ground.write() = Some(OpenGround { conditions, spots });
    }

    /// One for each node, for an incident whose rates no scenario has planned.
    pub(crate) fn set_uplinks(&self, uplinks: impl Iterator<Item = Uplink>) {
        *self.air.links.uplinks.write() = uplinks.collect();
    }

    /// Makes, changes or removes a link. Packets already on their way still arrive.
    pub fn set_link(&self, ends: LinkEnds, state: Option<LinkState>) {
        self.air.links.set(ends, state);
    }

    /// Makes ready for radios on nets, once. Each will take two file descriptors.
    pub fn add_nets(&mut self, conditions: NetConditions, seed: u64) -> Result<()> {
        ensure!(self.air.mesh.is_none(), "nets can't span machines, so run them without --hosts");
        let air = self.air.clone();
        let modems = Arc::new(Modems::new(air.addresses, air.clock.clone(), seed, conditions)?);
        self.modems = Some(modems.clone());
        self.threads.push(thread::Builder::new().name("modems".to_owned()).spawn(move || modems.run(&air.stopping))?);
        Ok(())
    }

    /// Opens a radio's modem at [`Addresses::modem`], or retunes it. A client that it has stays connected.
    pub fn tune(&self, radio: RadioId, tuning: Tuning) -> Result<()> {
        let modems = self.modems.as_ref().context("the emulator has no nets to tune a radio to")?;
        let tuned = modems.with_bank(|bank| bank.tune(radio, tuning));
        tuned.with_context(|| format!("can't serve a radio's modem at {}", self.addresses().modem(radio)))
    }

    /// One for each node, or none if there are no nets.
    pub fn net_readings(&self) -> Result<Vec<NetReading>> {
        let Some(modems) = &self.modems else { return Ok(Vec::new()) };
        let nodes = (0..self.air.first_nodes).map(NodeId);
        modems.with_bank(|bank| Ok(nodes.map(|node| bank.reading(node)).collect())).context("the radio emulator failed")
    }

    /// For each node, the air bytes up and down on all links of which it was ever the lower end.
    pub fn air_bytes(&self) -> Vec<[u64; 2]> {
        self.air.links.air_bytes(self.air.first_nodes as usize)
    }

    /// The figures since they were last taken.
    pub fn take_stats(&self) -> EmulatorStats {
        let shards = self.air.stats.iter().map(|stats| std::mem::take(&mut *stats.lock()));
        shards.chain(self.modems.as_deref().map(Modems::take_stats)).sum()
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

fn shards_for(nodes: usize) -> io::Result<usize> {
    Ok((thread::available_parallelism()?.get() / 2).min(nodes.div_ceil(NODES_PER_SHARD)).clamp(1, SHARDS_MAX))
}

fn bind_proxies(nodes: u32, own: &[NodeId]) -> io::Result<(Addresses, Vec<Port>)> {
    let mut draws = 1..DRAWS_MAX;
    loop {
        let addresses = Addresses::draw(nodes);
        match own.iter().map(|&node| Port::bind(addresses.proxy(node))).collect::<io::Result<_>>() {
            Err(error) if error.kind() == ErrorKind::AddrInUse && draws.next().is_some() => {}
            ports => return Ok((addresses, ports?)),
        }
    }
}

#[cfg(test)]
mod tests;
