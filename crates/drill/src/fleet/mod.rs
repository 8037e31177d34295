//! The nodes' processes: starting them, calling them, and doing them harm.

mod caller;
mod clients;
mod clock;
mod disk;
mod keeper;
mod launch;
mod process;
mod spawner;

use std::collections::HashMap;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use anyhow::Result;
use clients::Clients;
pub use clock::{FakeClock, LIBFAKETIME_DEFAULT};
use echelon_api::Request;
use echelon_daemon::folder::NodeFolder;
use echelon_incident::NodeId;
use echelon_scenario::{CallId, Outcome, SnapshotId, StartDisk};
use keeper::Keeper;
use spawner::{SpawnHandle, Spawner};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::Stopwatch;
use crate::event::Event;
use crate::meter::Meter;
use crate::rig::NEWCOMERS_MAX;

/// Its proxy, its output, a held read, a write, and one to spare.
pub const FILES_PER_NODE: u64 = 5;
/// A node may have up to this many events out, where there are files for them all.
const EMITS_AT_ONCE_MAX: u64 = 16;
/// Past this, the emulator's fair share of a core is too little in a burst. It would delay packets, the nodes would
/// send more, and its share would fall further. So the nodes then give way to it.
const CROWDED_NODES_PER_CORE: usize = 100;
/// The lowest priority, whatever the drill's own. An order wakes hundreds of nodes at once, and their weights add up.
const CROWDED_NICER: i32 = 39;

/// How to run one node.
pub struct NodePlan {
    pub node: NodeId,
    pub name: String,
    pub is_device: bool,
    pub folder: NodeFolder,
    /// What follows `node FOLDER` on its command line.
    pub args: Vec<OsString>,
    /// It listens there for packets too.
    pub api: SocketAddr,
    /// The file that its output is added to.
    pub log: PathBuf,
    /// Only a node that has one takes [`Order::Clock`].
    pub clock: Option<FakeClock>,
}

/// The conductor's actions on a node.
pub enum Order {
    Call(CallId, Box<Request>),
    Start(StartDisk),
    Kill,
    Snapshot(SnapshotId),
    Paused(bool),
    DiskFull(bool),
    NewKey(String),
    /// The process goes to a keeper of its own in this slot, which takes these orders. The next one listens at that address.
    Steal(NodeId, UnboundedReceiver<Order>, SocketAddr),
    Clock(i64),
}

/// What all keepers share.
struct Common {
    executable: PathBuf,
    spawner: SpawnHandle,
    meter: Meter,
    clock: Stopwatch,
    events: mpsc::Sender<Event>,
    emits_at_once: usize,
}

/// No one listens once the run is ending, so a failure to send means nothing.
impl Common {
    fn report(&self, id: CallId, outcome: Outcome) {
        let _ = self.events.send(Event::Outcome { at: self.clock.now(), id, outcome: Box::new(outcome) });
    }

    fn fail(&self, name: &str, error: anyhow::Error) {
        let _ = self.events.send(Event::Failed(error.context(format!("node {name}"))));
    }
}

/// Once it is dropped, no process of it is left. The order of the fields matters: the spawner's end kills all
/// processes at once, and the clients' end then reaps them.
pub struct Fleet {
    _spawner: Spawner,
    clients: Clients,
    keepers: HashMap<NodeId, UnboundedSender<Order>>,
    /// For each unit, the slot of the relay that was last stolen from it.
    thieves: HashMap<NodeId, NodeId>,
    common: Arc<Common>,
}

impl Fleet {
    /// Takes a plan for each of its nodes. No node runs until it is told to start.
    pub fn new(
        executable: PathBuf,
        plans: Vec<NodePlan>,
        clock: Stopwatch,
        events: mpsc::Sender<Event>,
    ) -> Result<Self> {
        let cores = std::thread::available_parallelism()?.get();
        let clients = Clients::start(plans.iter().filter(|plan| plan.is_device).count(), cores)?;
        let nicer = if plans.len() > CROWDED_NODES_PER_CORE * cores { CROWDED_NICER } else { 0 };
        let ids = plans.iter().map(|plan| plan.node.0 + 1).max().unwrap_or(0);
        let (spawner, meter) = (Spawner::start(nicer)?, Meter::new(ids + NEWCOMERS_MAX));
        let files_each = rlimit::Resource::NOFILE.get_soft()? / plans.len().max(1) as u64;
        let emits_at_once = (files_each.saturating_sub(FILES_PER_NODE) + 1).min(EMITS_AT_ONCE_MAX) as usize;
        let common = Arc::new(Common { executable, spawner: spawner.handle(), meter, clock, events, emits_at_once });
        let mut fleet = Self { _spawner: spawner, clients, keepers: HashMap::new(), thieves: HashMap::new(), common };
        plans.into_iter().for_each(|plan| fleet.add(plan));
        Ok(fleet)
    }

    pub fn add(&mut self, plan: NodePlan) {
        let (sender, orders) = unbounded_channel();
        self.keepers.insert(plan.node, sender);
        self.clients.of(&plan).spawn(Keeper::new(plan, self.common.clone()).run(orders));
    }

    /// The unit's process runs on in the slot `spare`, in the place of any earlier thief's. Its next one listens at `api`.
    pub fn steal(&mut self, unit: NodeId, spare: NodeId, api: SocketAddr) {
        let (sender, orders) = unbounded_channel();
        self.keepers.insert(spare, sender);
        self.thieves.insert(unit, spare).into_iter().for_each(|earlier| self.order(earlier, Order::Kill));
        self.order(unit, Order::Steal(spare, orders, api));
    }

    pub fn thief(&self, unit: NodeId) -> NodeId {
        self.thieves[&unit]
    }

    pub fn size(&self) -> u32 {
        self.keepers.len() as u32
    }

    /// Returns at once. Orders to one node take effect in turn.
    pub fn order(&self, node: NodeId, order: Order) {
        // A keeper that is gone has reported why.
        let _ = self.keepers[&node].send(order);
    }

    pub fn meter(&self) -> &Meter {
        &self.common.meter
    }
}

#[cfg(test)]
mod tests;
