//! One node with all that its machine gives it: a process that can be killed or paused, a socket, a disk and a clock.

mod hosting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;

use echelon_api::Request;
use echelon_incident::{Authority, Credentials, Incident, NodeId, Role, Tier, Topology};
use echelon_node::{Address, Checked, DiskError, Node, Output, RadioId, Write};
use echelon_scenario::{CallId, Chart, Generator, Ids, Micros, Outcome, SECOND, SnapshotId, StartDisk, generator};
use rand::Rng;

use crate::air::Packet;
use crate::disk::{Pages, SharedDisk, Twins};
use crate::nets::NetFrame;
use crate::read_errors::ReadErrors;
use crate::running::as_node;

const FSYNC: Range<Micros> = 500..1500;
/// About what Linux's default receive buffer holds of small datagrams.
const SOCKET_DATAGRAMS: usize = 256;
/// A node that passes either of these without a rest would hold its real process at full load.
const OUTPUTS_MAX: u32 = 1_000_000;
const SPINS_MAX: u32 = 10_000;
const EVENTS_PER_RETREE: u64 = 16;
/// How often a busy node's invariants are checked. Most faults in them last, and a check takes as long as many events.
const CHECK_PERIOD: Micros = 2 * SECOND;
/// What a true wall clock says as a run begins: 2027-08-14 at 00:00 UTC.
const WALL_ORIGIN_S: i64 = 1_818_201_600;
const FIRST_ADDRESS: u32 = Ipv4Addr::LOCALHOST.to_bits();

/// No socket is opened: the address is only the name by which a node knows a sender.
pub fn address(node: NodeId) -> Address {
    Address::udp(RadioId::FIRST, (Ipv4Addr::from_bits(FIRST_ADDRESS + node.0), 7400).into())
}

/// The inverse of [`address`].
pub fn node_at(address: Address) -> NodeId {
    let SocketAddr::V4(address) = address.socket() else { panic!("it answered {address}, from which nothing came") };
    NodeId(address.ip().to_bits().wrapping_sub(FIRST_ADDRESS))
}

/// Something that happens to a station.
pub(crate) enum Event {
    Datagram {
        from: NodeId,
        bytes: Vec<u8>,
    },
    Frame(Role, Vec<u8>),
    Call(CallId, Box<Request>),
    /// The fsync of the station's batch with this number is over.
    Synced(u64),
    Timer,
    Start(StartDisk),
    Kill,
    Pause,
    Resume,
    Snapshot(SnapshotId),
    DiskFull(bool),
    DiskUnreadable(f64),
    DiskOnlyReserve(bool),
    DiskStalled(bool),
    /// The wall clock's whole error, in seconds.
    Clock(i64),
    NewKey(Box<Credentials>),
    /// As a kill, but the process lives on in a thief's hands.
    Steal,
    ForThief(Box<Event>),
    /// For one node of its process: a hosted unit, or with `None` the host.
    Within(Option<NodeId>, Box<Event>),
}

/// What a station's events give rise to.
#[derive(Default)]
pub(crate) struct Effects {
    /// For the same station.
    pub(crate) later: Vec<(Micros, Event)>,
    pub(crate) sent: Vec<Packet>,
    pub(crate) frames: Vec<NetFrame>,
    pub(crate) outcomes: Vec<(Micros, CallId, Outcome)>,
    pub(crate) twins: Twins,
}

/// All that a kill takes away.
struct Process {
    node: Node,
    /// The node's clock reads `clock_at_start` at `started`.
    started: Micros,
    clock_at_start: Micros,
    /// The earliest timer event that is on its way. Others are stale.
    timer: Micros,
    /// When the node last asked to be woken.
    due: Micros,
    /// Events in a row after which the node's timeout was still in the past.
    spins: u32,
    check_at: Micros,
    checked: Checked,
    calls: BTreeSet<CallId>,
    batch: Option<Vec<Write>>,
    /// While it is paused, what waits for it.
    backlog: Option<Backlog>,
    /// The tree as it was when it was last searched for hosted units.
    searched: Option<Topology>,
}

#[derive(Default)]
struct Backlog {
    events: VecDeque<Event>,
    datagrams: usize,
}

pub(crate) struct Station {
    pub(crate) slot: NodeId,
    process: Option<Process>,
    pub(crate) disk: SharedDisk,
    disk_full: bool,
    has_only_reserve: bool,
    disk_stalled: bool,
    wall_error_s: i64,
    read_errors: ReadErrors,
    /// Those of a node that the incident did not begin with.
    credentials: Option<Box<Credentials>>,
    snapshots: BTreeMap<SnapshotId, Pages>,
    /// Counted across starts, so that the end of a dead process's fsync is not taken for a later one's.
    batches: u64,
    rng: Generator,
    /// The relay that was last stolen from it, which has its address and its links.
    thief: Option<Box<Station>>,
    /// The added units that run in its process. Each has its slot, and a store of its own.
    hosted: BTreeMap<NodeId, Station>,
    /// On one of those, which it is.
    hosted_unit: Option<NodeId>,
}

/// What every station of a world is set up from.
pub(crate) struct Provision {
    pub(crate) incident: Arc<Incident>,
    /// The same for divisions and `ic`, whose cap on telemetry may differ.
    pub(crate) upper_incident: Arc<Incident>,
    pub(crate) authority: Authority,
    pub(crate) chart: Chart,
    pub(crate) ids: Ids,
    /// Whether nodes are now and then given the tree that they have, which must change nothing.
    pub(crate) retrees: bool,
    /// What a daemon would find out about its modems.
    pub(crate) keys_up_for_each_frame: bool,
}

impl Provision {
    /// Those that `init` gives to the node in this slot.
    fn first_credentials(&self, slot: NodeId) -> Credentials {
        let id = self.ids.id(slot).expect("it was started without a key");
        self.incident.repeater_credentials(&self.authority, id).unwrap_or_else(|| self.authority.credentials(id))
    }
}

impl Station {
    pub(crate) fn new(slot: NodeId, seed: u64) -> Self {
        Self {
            slot,
            process: None,
            disk: SharedDisk::default(),
            disk_full: false,
            has_only_reserve: false,
            disk_stalled: false,
            wall_error_s: 0,
            read_errors: ReadErrors::new(generator(seed, "read errors", slot.0.into())),
            credentials: None,
            snapshots: BTreeMap::new(),
            batches: 0,
            thief: None,
            hosted: BTreeMap::new(),
            hosted_unit: None,
            rng: generator(seed, "station", slot.0.into()),
        }
    }

    pub(crate) fn handle(&mut self, now: Micros, event: Event, provision: &Provision, effects: &mut Effects) {
        if let Some(Process { node, .. }) = self.process.as_mut().filter(|_| provision.retrees)
            && BuildHasherDefault::<DefaultHasher>::new().hash_one((now, self.slot)).is_multiple_of(EVENTS_PER_RETREE)
        {
            as_node(self.slot, || node.retree(node.tree().clone()));
        }
        if let (Event::Datagram { from, bytes }, Some(_)) = (&event, &self.thief) {
            self.pass_to_thief(now, Event::Datagram { from: *from, bytes: bytes.clone() }, provision, effects);
        }
        if let (Event::Frame(role, bytes), Some(_)) = (&event, &self.thief) {
            self.pass_to_thief(now, Event::Frame(*role, bytes.clone()), provision, effects);
        }
        let Some(event) = self.share_with_hosted(now, event, provision, effects) else { return };
        match (event, &mut self.process) {
            (Event::Within(_, event), _) => self.handle(now, *event, provision, effects),
            (Event::Steal, _) => self.steal(now, provision, effects),
            (Event::ForThief(event), _) => self.pass_to_thief(now, *event, provision, effects),
            (Event::Start(disk), None) => self.start(now, disk, provision, effects),
            (Event::Start(_), Some(_)) => panic!("it was started while it ran"),
            (Event::Kill, _) => self.kill(now, effects),
            (Event::Snapshot(id), _) => drop(self.snapshots.insert(id, self.disk.copy())),
            (Event::Clock(error_s), _) => self.wall_error_s = error_s,
            (Event::DiskFull(full), _) => self.disk_full = full,
            (Event::DiskOnlyReserve(only), _) => self.has_only_reserve = only,
            (Event::DiskStalled(stalled), _) => {
                self.disk_stalled = stalled;
                self.handle(now, Event::Synced(self.batches), provision, effects);
            }
            (Event::DiskUnreadable(share), _) => self.read_errors.set_share(share),
            (Event::NewKey(credentials), _) => self.credentials = Some(credentials),
            (Event::Call(id, _), None) => effects.outcomes.push((now, id, Outcome::NotSent)),
            (_, None) => {}
            (Event::Pause, Some(process)) => drop(process.backlog.get_or_insert_default()),
            (Event::Resume, Some(process)) => {
                let waiting = process.backlog.take().unwrap_or_default().events;
                waiting.into_iter().for_each(|event| self.handle(now, event, provision, effects));
                self.drain(now, provision, effects);
            }
            (event, Some(Process { backlog: Some(backlog), calls, .. })) => {
                match event {
                    Event::Datagram { .. } | Event::Frame(..) if backlog.datagrams == SOCKET_DATAGRAMS => return,
                    Event::Datagram { .. } | Event::Frame(..) => backlog.datagrams += 1,
                    Event::Call(id, _) => drop(calls.insert(id)),
                    _ => {}
                }
                backlog.events.push_back(event);
            }
            (Event::Datagram { from, bytes }, Some(process)) => {
                as_node(self.slot, || process.node.handle_datagram(process.clock(now), address(from), &bytes));
                self.drain(now, provision, effects);
            }
            (Event::Frame(role, bytes), Some(process)) => {
                as_node(self.slot, || process.node.handle_frame(process.clock(now), role, &bytes));
                self.drain(now, provision, effects);
            }
            (Event::Call(id, request), Some(process)) => {
                process.calls.insert(id);
                as_node(self.slot, || process.node.handle_request(process.clock(now), id.0, *request));
                self.drain(now, provision, effects);
            }
            (Event::Synced(number), Some(process)) => {
                let Some(batch) = process.batch.take_if(|_| number == self.batches && !self.disk_stalled) else {
                    return;
                };
                let result = if self.disk_full || (self.has_only_reserve && !batch.iter().any(Write::is_vital)) {
                    Err(DiskError("no space left on the disk".to_owned()))
                } else {
                    self.disk.apply(&batch, &mut effects.twins);
                    Ok(())
                };
                as_node(self.slot, || process.node.handle_persisted(process.clock(now), result));
                self.drain(now, provision, effects);
            }
            (Event::Timer, Some(process)) if process.timer <= now => {
                process.timer = Micros::MAX;
                if process.due <= now {
                    self.drain(now, provision, effects);
                } else {
                    process.send_timer(effects);
                }
            }
            (Event::Timer, Some(_)) => {}
        }
    }

    fn credentials(&self, provision: &Provision) -> Credentials {
        self.credentials.as_deref().cloned().unwrap_or_else(|| provision.first_credentials(self.slot))
    }

    fn start(&mut self, now: Micros, disk: StartDisk, provision: &Provision, effects: &mut Effects) {
        match disk {
            StartDisk::Kept => {}
            StartDisk::Empty => self.disk = SharedDisk::default(),
            StartDisk::Old(id) => self.disk = SharedDisk::new(self.snapshots.remove(&id).expect("no such snapshot")),
        }
        // A clock that counts from the machine's boot may read almost nothing, or years.
        let bits = self.rng.random_range(0..48);
        let clock_at_start = self.rng.random_range(0..1 << bits);
        let is_upper = provision.chart.tier(self.slot) <= Tier::Division;
        let incident = if is_upper { &provision.upper_incident } else { &provision.incident };
        let credentials = self.credentials(provision);
        let seed = self.rng.random();
        let open = || {
            let (incident, credentials) = (incident.clone(), credentials.clone());
            let disk = Box::new(self.read_errors.afflict(self.disk.clone()));
            as_node(self.slot, || Node::new(incident, credentials, disk, seed, clock_at_start))
        };
        // A daemon tries again before it gives up on a store.
        let node = open().or_else(|_| self.read_errors.suspend(open));
        let mut node = node.unwrap_or_else(|error| panic!("it refused a disk that it wrote itself: {error}"));
        for role in Role::ALL {
            as_node(self.slot, || node.attach_radio(role));
            node.set_key_ups(role, provision.keys_up_for_each_frame);
        }
        self.process = Some(Process {
            node,
            started: now,
            clock_at_start,
            timer: Micros::MAX,
            due: Micros::MAX,
            spins: 0,
            check_at: now,
            checked: Checked::default(),
            calls: BTreeSet::new(),
            batch: None,
            backlog: None,
            searched: None,
        });
        self.drain(now, provision, effects);
    }

    fn kill(&mut self, now: Micros, effects: &mut Effects) {
        let Some(process) = self.process.take() else { return };
        if let Some(batch) = process.batch.filter(|_| !self.disk_full && !self.disk_stalled && self.rng.random()) {
            self.disk.apply(&batch, &mut effects.twins);
        }
        effects.outcomes.extend(process.calls.into_iter().map(|id| (now, id, Outcome::Unknown)));
    }

    fn steal(&mut self, now: Micros, provision: &Provision, effects: &mut Effects) {
        let Some(mut process) = self.process.take() else { return };
        for id in std::mem::take(&mut process.calls) {
            process.node.forget_request(id.0);
            effects.outcomes.push((now, id, Outcome::Unknown));
        }
        // The timer and the fsync that are on their way will come to this station.
        (process.backlog, process.timer, process.searched) = (None, now, None);
        self.hosted.values_mut().for_each(|unit| unit.kill(now, effects));
        let (mut thief, copy) = (Self::new(self.slot, self.rng.random()), SharedDisk::new(self.disk.copy()));
        (thief.process, thief.disk) = (Some(process), std::mem::replace(&mut self.disk, copy));
        thief.credentials = self.credentials.clone();
        self.thief = Some(Box::new(thief));
        for event in [Event::Timer, Event::Synced(0)] {
            self.pass_to_thief(now, event, provision, effects);
        }
    }

    fn pass_to_thief(&mut self, now: Micros, event: Event, provision: &Provision, effects: &mut Effects) {
        let before = effects.later.len();
        self.thief.as_mut().expect("no relay of it was stolen").handle(now, event, provision, effects);
        let thiefs = effects.later.split_off(before);
        effects.later.extend(thiefs.into_iter().map(|(at, event)| (at, Event::ForThief(Box::new(event)))));
    }

    fn drain(&mut self, now: Micros, provision: &Provision, effects: &mut Effects) {
        let process = self.process.as_mut().expect("only a running node has output");
        let clock = process.clock(now);
        let unix_us =
            WALL_ORIGIN_S.saturating_add(self.wall_error_s).saturating_mul(1_000_000).saturating_add_unsigned(now);
        as_node(self.slot, || process.node.set_wall_clock(clock, unix_us));
        let mut outputs = 0;
        while let Some(output) = as_node(self.slot, || process.node.poll_output(clock)) {
            outputs += 1;
            assert!(outputs < OUTPUTS_MAX, "poll_output never ends; the last was {output:?}");
            match output {
                Output::Send { peer, heard_at, bytes } => {
                    let tree = process.node.tree();
                    let to = heard_at.map(node_at).or_else(|| provision.ids.slot(tree.host_of(peer))).unwrap_or(peer);
                    let packet = Packet { at: now, from: self.slot, to, dialled: heard_at.is_none(), bytes };
                    effects.switch(tree, self.hosted_unit, peer, packet);
                }
                Output::Frame { role, bytes } => {
                    effects.frames.push(NetFrame { at: now, node: self.slot, role, bytes })
                }
                Output::Persist(batch) => {
                    assert!(process.batch.replace(batch).is_none(), "it had two batches out at once");
                    self.batches += 1;
                    effects.later.push((now + self.rng.random_range(FSYNC), Event::Synced(self.batches)));
                }
                Output::Reply(id, result) => {
                    assert!(process.calls.remove(&CallId(id)), "it answered a request that was not open: {result:?}");
                    effects.outcomes.push((now, CallId(id), result.map_or_else(Outcome::Refused, Outcome::Reply)));
                }
            }
        }
        process.set_timer(now, effects);
        if now >= process.check_at {
            process.check_at = now + CHECK_PERIOD;
            self.read_errors
                .suspend(|| process.node.check_again(&mut process.checked))
                .unwrap_or_else(|breach| panic!("{breach}"));
        }
        self.start_hosted(now, provision, effects);
    }
}

impl Process {
    fn clock(&self, now: Micros) -> Micros {
        self.clock_at_start + (now - self.started)
    }

    fn set_timer(&mut self, now: Micros, effects: &mut Effects) {
        let wait = self.node.poll_timeout().saturating_sub(self.clock(now));
        self.spins = if wait == 0 { self.spins + 1 } else { 0 };
        assert!(self.spins < SPINS_MAX, "poll_timeout stays in the past though poll_output has nothing to give");
        self.due = now.saturating_add(wait.max(1));
        self.send_timer(effects);
    }

    /// A timer that is on its way is left to fire early, which is cheaper than moving it.
    fn send_timer(&mut self, effects: &mut Effects) {
        if self.due < self.timer {
            self.timer = self.due;
            effects.later.push((self.due, Event::Timer));
        }
    }
}
