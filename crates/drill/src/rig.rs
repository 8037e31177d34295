//! Puts a conductor's actions into effect, on real processes and in real time.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use echelon_daemon::folder::IncidentDir;
use echelon_incident::{NodeId, Tree};
use echelon_scenario::{Action, Conductor, Micros, Phase, StartDisk};

use crate::fleet::{Event, Fleet, NodePlan, Order};
use crate::meter::Meter;
use crate::{Addresses, Emulator, Stopwatch};

/// Its proxy, its output, a held read, a write, and one to spare.
const FILES_PER_NODE: u64 = 5;
const FILES_BESIDES: u64 = 256;
/// The longest that one turn lasts.
const TURN_US: Micros = 100_000;
pub const LOGS: &str = "logs";

/// What `drill` and `up` share on the command line.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct RigArgs {
    /// Run the nodes with this build of echelon in place of the present one
    #[arg(long, value_name = "PATH")]
    pub executable: Option<PathBuf>,
}

/// A machine that is ready for an incident: it has radios and addresses, and Ctrl-C no longer ends the process.
pub struct Site {
    executable: PathBuf,
    emulator: Emulator,
    sender: Sender<Event>,
    events: Receiver<Event>,
}

impl Site {
    /// Once in a process, as it takes over SIGINT, SIGTERM and SIGHUP.
    pub fn prepare(args: &RigArgs, tree: &Tree, seed: u64) -> Result<Self> {
        let nodes = tree.node_count();
        let most = Addresses::NODES_MAX;
        ensure!(
            nodes <= most,
            "one machine runs {most} nodes at most, not {nodes}; choose a smaller shape, or use `echelon sim`"
        );
        let (needed, allowed) =
            (u64::from(nodes) * FILES_PER_NODE + FILES_BESIDES, rlimit::increase_nofile_limit(u64::MAX)?);
        ensure!(
            needed <= allowed,
            "{nodes} nodes need {needed} open files, and this machine allows {allowed}; raise `ulimit -Hn`, choose a \
             smaller shape, or use `echelon sim`"
        );
        let executable = args.executable.clone().map_or_else(std::env::current_exe, Ok)?;
        let (sender, events) = mpsc::channel();
        let interrupts = sender.clone();
        ctrlc::set_handler(move || drop(interrupts.send(Event::Interrupted))).context("can't catch Ctrl-C")?;
        Ok(Self { executable, emulator: Emulator::start(nodes, seed)?, sender, events })
    }

    pub fn addresses(&self) -> Addresses {
        self.emulator.addresses()
    }

    /// Starts every node. `adjust` may add to each one's plan. The conductor's time begins now.
    pub fn launch(self, dir: &IncidentDir, adjust: impl Fn(NodeId, &mut NodePlan) -> Result<()>) -> Result<Rig> {
        let (tree, logs) = (&dir.incident().tree, dir.path().join(LOGS));
        std::fs::create_dir_all(&logs).with_context(|| format!("can't make {}", logs.display()))?;
        let plan = |node| {
            let (name, api) = (tree.name(node), self.addresses().own(node));
            let log = logs.join(format!("{name}.log"));
            let mut plan = NodePlan { name, folder: dir.node(node), args: Vec::new(), api, log, clock: None };
            adjust(node, &mut plan).map(|()| plan)
        };
        let (plans, clock) = (tree.nodes().map(plan).collect::<Result<_>>()?, Stopwatch::start());
        let fleet = Fleet::new(self.executable, plans, clock, self.sender)?;
        tree.nodes().for_each(|node| fleet.order(node, Order::Start(StartDisk::Kept)));
        Ok(Rig { fleet, emulator: self.emulator, events: self.events, clock })
    }
}

/// Why a turn ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// Its time was up.
    Tick,
    Began(Phase),
    Done,
    Interrupted,
}

/// A running incident. Dropping it stops every node.
pub struct Rig {
    fleet: Fleet,
    emulator: Emulator,
    events: Receiver<Event>,
    clock: Stopwatch,
}

impl Rig {
    /// Runs for a tenth of a second, or until there is something for the caller to know.
    pub fn turn(&mut self, conductor: &mut Conductor) -> Result<Turn> {
        self.emulator.check()?;
        let end = self.now() + TURN_US;
        let mut wait = Duration::ZERO;
        while self.now() < end {
            // All outcomes go in before any action comes out, which keeps the history close to its true order.
            for event in self.events.recv_timeout(wait).into_iter().chain(self.events.try_iter()) {
                match event {
                    Event::Outcome { at, id, outcome } => conductor.handle_outcome(at, id, *outcome),
                    Event::Failed(error) => return Err(error),
                    Event::Interrupted => return Ok(Turn::Interrupted),
                }
            }
            let now = self.now();
            while let Some(action) = conductor.poll_action(now) {
                if let Some(phase) = self.act(action) {
                    return Ok(Turn::Began(phase));
                }
            }
            if conductor.is_done() {
                return Ok(Turn::Done);
            }
            wait = self.clock.until(conductor.poll_timeout().min(end));
        }
        Ok(Turn::Tick)
    }

    /// A phase is the one action that is left to the caller.
    fn act(&self, action: Action) -> Option<Phase> {
        match action {
            Action::Phase(phase) => return Some(phase),
            Action::Link { ends, state } => self.emulator.set_link(ends, state),
            Action::Call { id, node, request } => self.fleet.order(node, Order::Call(id, Box::new(request))),
            Action::Kill { node } => self.fleet.order(node, Order::Kill),
            Action::Start { node, disk } => self.fleet.order(node, Order::Start(disk)),
            Action::Snapshot { node, snapshot } => self.fleet.order(node, Order::Snapshot(snapshot)),
            Action::Pause { node } => self.fleet.order(node, Order::Paused(true)),
            Action::Resume { node } => self.fleet.order(node, Order::Paused(false)),
            Action::DiskFull { node, full } => self.fleet.order(node, Order::DiskFull(full)),
            Action::Clock { node, offset_s } => self.fleet.order(node, Order::Clock(offset_s)),
        }
        None
    }

    pub fn now(&self) -> Micros {
        self.clock.now()
    }

    pub fn emulator(&self) -> &Emulator {
        &self.emulator
    }

    pub fn meter(&self) -> &Meter {
        self.fleet.meter()
    }
}
