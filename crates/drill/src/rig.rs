//! Puts a conductor's actions into effect, on real processes and in real time.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use echelon_daemon::folder::{AddressBook, IncidentDir, NodeFolder};
use echelon_incident::{NodeId, Role, Tier, Tree};
use echelon_radio::RadioId;
use echelon_scenario::{
    Action, Chart, Conductor, Ids, Micros, Nets, Phase, REPEATER_ROLE, Share, StartDisk, TreeAction,
};

use crate::event::Event;
use crate::fleet::{FILES_PER_NODE, Fleet, NodePlan, Order};
use crate::history::{Note, Scribe};
use crate::hosts::{Hosts, HostsArgs, Pulse, Run};
use crate::meter::Meter;
use crate::terrain::Place;
use crate::{Addresses, Emulator, Stopwatch};

/// A modem's port, and its client.
const FILES_PER_RADIO: u64 = 2;
const FILES_BESIDES: u64 = 256;
/// The longest that one turn lasts.
const TURN_US: Micros = 100_000;
const AWAITED_TOLD_EVERY: Micros = 10_000_000;
const EMULATED_ADDRESSES: &str = "emulated-addresses.txt";
/// How many nodes a rig on one machine can [take on](Rig::take_on).
pub const NEWCOMERS_MAX: u32 = 1024;
pub const LOGS: &str = "logs";

// What `drill` and `up` share on the command line.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct RigArgs {
    /// Run the nodes with this build of echelon in place of the present one
    #[arg(long, value_name = "PATH")]
    pub executable: Option<PathBuf>,
    #[command(flatten)]
    pub hosts: HostsArgs,
}

/// A machine that is ready for an incident: it has radios and addresses, and Ctrl-C no longer ends the process.
pub struct Site {
    /// Every node goes by its slot in this.
    chart: Chart,
    executable: PathBuf,
    share: Share,
    emulator: Emulator,
    pulse: Option<Pulse>,
    sender: Sender<Event>,
    events: Receiver<Event>,
}

impl Site {
    /// Once in a process, as it takes over SIGINT, SIGTERM and SIGHUP.
    pub fn prepare(args: &RigArgs, chart: &Chart, seed: u64, hosts: Option<(&Hosts, Sender<Note>)>) -> Result<Self> {
        let (all, most) = (chart.station_count(), Addresses::NODES_MAX - NEWCOMERS_MAX);
        ensure!(
            all <= most,
            "emulated radios serve {most} nodes at most, not {all}; choose a smaller shape, or use `echelon sim`"
        );
        let share = hosts.as_ref().map_or_else(|| Share::whole_chart(chart), |(hosts, _)| hosts.share.clone());
        let nodes = share.nodes().count() as u32;
        make_room_for_files(nodes, 0)?;
        let executable = args.executable.clone().map_or_else(std::env::current_exe, Ok)?;
        let (sender, events) = mpsc::channel();
        let interrupts = sender.clone();
        ctrlc::set_handler(move || drop(interrupts.send(Event::Interrupted))).context("can't catch Ctrl-C")?;
        let pulse = hosts.map(|(hosts, notes)| Pulse::start(hosts, sender.clone(), notes)).transpose()?;
        let emulator = match &pulse {
            Some(pulse) => Emulator::on_mesh(pulse.mesh.clone(), pulse.clock.clone(), seed),
            None => Emulator::start(nodes, seed),
        }?;
        Ok(Self { chart: chart.clone(), executable, share, emulator, pulse, sender, events })
    }

    /// On several machines, waits until this one has the run and its clock. `None` means Ctrl-C.
    pub fn join(&self) -> Result<Option<Run>> {
        let pulse = self.pulse.as_ref().context("there are no other hosts to join")?;
        let mut told = 0;
        while pulse.run().is_none() {
            match self.events.recv_timeout(Duration::from_micros(TURN_US)) {
                Ok(Event::Failed(error)) => return Err(error),
                Ok(Event::Interrupted) => return Ok(None),
                _ => {}
            }
            if pulse.run().is_none() && pulse.clock.now() >= told + AWAITED_TOLD_EVERY {
                told = pulse.clock.now();
                match pulse.awaited().as_slice() {
                    [] => eprintln!("waiting for host 0 to hear from every host"),
                    hosts => eprintln!("no word yet from hosts {hosts:?}; each needs the same list and secret"),
                }
            }
        }
        Ok(pulse.run())
    }

    pub fn addresses(&self) -> Addresses {
        self.emulator.addresses()
    }

    /// For the units that `init` makes.
    pub fn address_book(&self, tree: &Tree) -> AddressBook {
        let ids = Ids::new(&self.chart);
        let proxy = |slot| self.addresses().proxy(slot);
        let book = AddressBook::from_fn(tree, |unit| proxy(ids.slot(unit).expect("each founder has a slot")));
        self.chart.deputy().into_iter().fold(book, |book, deputy| book.with_deputy(tree, proxy(deputy)))
    }

    pub fn add_nets(&mut self, nets: &Nets, seed: u64) -> Result<()> {
        let radios = |tier| u64::from(nets.carries(tier)) + 2 * u64::from(nets.runs(tier));
        let radios =
            self.chart.nodes().map(|node| radios(self.chart.tier(node))).chain(self.chart.repeaters().map(|_| 1));
        make_room_for_files(self.chart.station_count(), radios.sum())?;
        self.emulator.add_nets(nets.conditions, seed)
    }

    /// Makes ready to start this host's nodes. `adjust` may add to each one's plan. On one machine, time begins now.
    pub fn launch(self, dir: &IncidentDir, adjust: impl Fn(NodeId, &mut NodePlan) -> Result<()>) -> Result<Rig> {
        let (tree, logs) = (&dir.incident().founding, dir.path().join(LOGS));
        std::fs::create_dir_all(&logs).with_context(|| format!("can't make {}", logs.display()))?;
        // Addresses are given on the command line, so the nodes' folders stay fit for a plain `echelon node`.
        let book = dir.path().join(EMULATED_ADDRESSES);
        self.address_book(tree).write(&book, tree)?;
        let plan = |node| {
            let (name, tier) = (self.chart.name(node), self.chart.tier(node));
            let folder = NodeFolder::in_incident(dir.path(), &name);
            let mut plan = plan(dir, self.addresses(), node, (name, tier), folder);
            if self.chart.is_repeater(node) && dir.incident().settings.allows_radio(Tier::Crew, Role::Head) {
                plan.args.push(radio_arg(self.addresses(), node, REPEATER_ROLE));
            }
            adjust(node, &mut plan).map(|()| plan)
        };
        let plans = self.share.nodes().map(plan).collect::<Result<_>>()?;
        let Self { chart, executable, share, emulator, pulse, sender, events } = self;
        let clock = pulse.as_ref().map_or_else(Stopwatch::start, |pulse| pulse.clock.clone());
        let fleet = Fleet::new(executable, plans, clock.clone(), sender)?;
        Ok(Rig { chart, fleet, emulator, events, clock, share, pulse, scribe: None })
    }
}

fn plan(
    dir: &IncidentDir,
    addresses: Addresses,
    node: NodeId,
    (name, tier): (String, Tier),
    folder: NodeFolder,
) -> NodePlan {
    let (api, is_device) = (addresses.own(node), tier == Tier::Device);
    let log = dir.path().join(LOGS).join(folder.path().file_name().unwrap_or_default()).with_added_extension("log");
    let mut args = vec!["--addresses".into(), dir.path().join(EMULATED_ADDRESSES).into()];
    // A unit with no sibling has a standby radio too, as one may be added.
    let roles = Role::ALL.into_iter().filter(|&role| dir.incident().settings.allows_radio(tier, role));
    args.extend(roles.map(|role| radio_arg(addresses, node, role)));
    NodePlan { node, name, is_device, folder, args, api, log, clock: None }
}

fn radio_arg(addresses: Addresses, node: NodeId, role: Role) -> OsString {
    format!("--radio={role}=kiss+tcp://{}", addresses.modem(RadioId { station: node.0, role })).into()
}

fn make_room_for_files(nodes: u32, radios: u64) -> Result<()> {
    let needed = u64::from(nodes) * FILES_PER_NODE + radios * FILES_PER_RADIO + FILES_BESIDES;
    let allowed = rlimit::increase_nofile_limit(u64::MAX)?;
    ensure!(
        needed <= allowed,
        "{nodes} nodes need {needed} open files, and this machine allows {allowed}; raise `ulimit -Hn`, choose a \
         smaller shape, add --hosts, or use `echelon sim`"
    );
    Ok(())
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
    chart: Chart,
    fleet: Fleet,
    emulator: Emulator,
    events: Receiver<Event>,
    clock: Stopwatch,
    share: Share,
    pulse: Option<Pulse>,
    /// Takes the records of a conductor that has no judge.
    pub scribe: Option<Scribe>,
}

impl Rig {
    pub fn start_nodes(&self) {
        let first = self.share.nodes().filter(|&node| self.chart.exists(node));
        first.for_each(|node| self.fleet.order(node, Order::Start(StartDisk::Kept)));
    }

    /// Starts a node that the chart does not have, in the next slot. Others reach it through the emulator at `dialled_at`.
    pub fn take_on(
        &mut self,
        dir: &IncidentDir,
        (name, tier): (String, Tier),
        folder: NodeFolder,
        dialled_at: Option<SocketAddr>,
    ) -> Result<Place> {
        let (node, addresses) = (NodeId(self.fleet.size()), self.emulator.addresses());
        let place = Place::new((name.clone(), tier), None, addresses.own(node), &folder)?;
        self.emulator.add_proxy(node, dialled_at)?;
        self.fleet.add(plan(dir, addresses, node, (name, tier), folder));
        self.fleet.order(node, Order::Start(StartDisk::Kept));
        Ok(place)
    }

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
                    Event::Silence { at, host, silent } => conductor.set_silent(at, host, silent),
                    Event::Failed(error) => return Err(error),
                    Event::Interrupted => return Ok(Turn::Interrupted),
                }
            }
            let now = self.now();
            let (mut actions, mut phase) = (Vec::new(), None);
            while phase.is_none()
                && let Some(action) = conductor.poll_action(now)
            {
                match action {
                    Action::Phase(began) => phase = Some(began),
                    action => actions.push(action),
                }
            }
            // Nothing is done before it is in the history.
            self.scribe.iter_mut().try_for_each(|scribe| scribe.write(conductor.take_records()))?;
            actions.into_iter().try_for_each(|action| self.act(action))?;
            if let Some(phase) = phase {
                return Ok(Turn::Began(phase));
            }
            if conductor.is_done() {
                return Ok(Turn::Done);
            }
            wait = self.clock.until(conductor.poll_timeout().min(end));
        }
        Ok(Turn::Tick)
    }

    fn act(&mut self, action: Action) -> Result<()> {
        match action.addressed(&self.chart, |unit| self.emulator.addresses().proxy(unit)) {
            Action::Phase(_) => {}
            Action::Link { ends, state } => {
                self.pulse.iter().for_each(|pulse| pulse.watch(self.share.owner(ends.upper)));
                self.emulator.open_proxy(ends.upper)?;
                self.emulator.set_link(ends, state);
            }
            Action::Call { id, node, request } => self.fleet.order(node, Order::Call(id, Box::new(request))),
            Action::Kill { node } => self.fleet.order(node, Order::Kill),
            Action::Start { node, disk } => self.fleet.order(node, Order::Start(disk)),
            Action::Snapshot { node, snapshot } => self.fleet.order(node, Order::Snapshot(snapshot)),
            Action::Pause { node } => self.fleet.order(node, Order::Paused(true)),
            Action::Resume { node } => self.fleet.order(node, Order::Paused(false)),
            Action::DiskFull { node, full } => self.fleet.order(node, Order::DiskFull(full)),
            Action::Tune { radio, tuning } => self.emulator.tune(radio, tuning)?,
            Action::Tree(TreeAction::Steal { node }) => {
                let spare = NodeId(self.fleet.size());
                self.emulator.share_links(spare, node);
                self.fleet.steal(node, spare, self.emulator.addresses().own(spare));
            }
            Action::Tree(TreeAction::CallStolen { id, node, request }) => {
                self.fleet.order(self.fleet.thief(node), Order::Call(id, Box::new(request)));
            }
            Action::DiskUnreadable { .. } => {
                unreachable!("a drill refuses such a scenario")
            }
            Action::NewKey { node, key } => self.fleet.order(node, Order::NewKey(key)),
            Action::Clock { node, offset_s } => self.fleet.order(node, Order::Clock(offset_s)),
        }
        Ok(())
    }

    pub fn share(&self) -> &Share {
        &self.share
    }

    /// Panics on one machine.
    pub fn pulse(&self) -> &Pulse {
        self.pulse.as_ref().expect("only hosts have a pulse")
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
