//! An incident in virtual time, for tests that make their own calls and faults.

mod growth;

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_api::{ApiError, NodeState, Reply, Request};
use echelon_incident::{Authority, Incident, NodeId, Settings, Tree};
use echelon_radio::{LinkConditions, LinkOverride};
use echelon_scenario::{
    Action, CallId, Chart, CutDirection, Fault, FaultId, LinkChange, LinkGraph, MILLISECOND, Micros, Outcome, SECOND,
    Scenario, SnapshotId, StartDisk,
};

use crate::Image;
use crate::station::Event;
use crate::world::{Datagram, World};

/// Longer than any `wait`.
const ANSWER_WITHIN: Micros = 600 * SECOND;
const READY_WITHIN: Micros = 120 * SECOND;

/// Nodes are given by name. Faults and calls begin at [`now`](Self::now), and take effect in the order given once time
/// runs. Being for tests, it panics on an unknown name, a bad setting or a node's failure.
///
/// ```no_run
/// use echelon_api::{Reply, Request, UnitQuery};
/// use echelon_sim::{Cluster, SECOND};
///
/// let mut cluster = Cluster::ready("1x2x1x2", 7);
/// cluster.cut("d1-s1");
/// cluster.run_for(70 * SECOND);
/// let Ok(Reply::Summary(summary)) = cluster.call("ic", Request::Summary(UnitQuery::default())) else { panic!() };
/// assert_eq!((summary.devices, summary.present), (4, 2));
/// ```
pub struct Cluster {
    world: World,
    graph: LinkGraph,
    faults: BTreeMap<FaultId, NodeId>,
    outcomes: BTreeMap<CallId, (Micros, Outcome)>,
    /// The source of every id.
    serial: u64,
}

impl Cluster {
    /// Every node is about to start, on an empty disk. The nodes know the links only as `settings` describes them.
    pub fn new(tree: Tree, settings: Settings, link: LinkConditions, seed: u64) -> Self {
        Self::charted(tree.clone(), tree.into(), settings, link, seed)
    }

    /// The same for an incident that may change. `tree` is the one that `init` makes, and `chart` has all that will come.
    pub fn charted(tree: Tree, chart: Chart, settings: Settings, link: LinkConditions, seed: u64) -> Self {
        link.validate().expect("bad link conditions");
        let graph = LinkGraph::new(chart.clone(), settings.neighbours, link)
            .with_posts_kbps(settings.posts_kbps)
            .with_uplink_kbps(settings.uplink_kbps.clone());
        let cap_kib = settings.telemetry_cap_kib;
        let world = World::new(tree, chart, settings, cap_kib, seed, seed).expect("bad settings");
        let mut cluster = Self { world, graph, faults: BTreeMap::new(), outcomes: BTreeMap::new(), serial: 0 };
        cluster.refresh_links();
        cluster
    }

    /// With default settings and reference links, once every node is ready.
    pub fn ready(shape: &str, seed: u64) -> Self {
        let tree = Tree::from_shape(shape.parse().expect("bad shape"));
        let mut cluster = Self::new(tree, Settings::default(), LinkConditions::default(), seed);
        cluster.run_until_ready();
        cluster
    }

    /// The same on shared nets, which are given as a scenario's `[net]` table.
    pub fn ready_on_nets(shape: &str, net: &str, seed: u64) -> Self {
        Self::ready_as(&format!("shape = '{shape}'\n[net]\n{net}"), seed)
    }

    /// The same for the incident that a scenario sets up, with its repeaters, deputy, links and nets. Leave out `duration_s`.
    pub fn ready_as(scenario: &str, seed: u64) -> Self {
        let scenario: Scenario = format!("duration_s = 1\n{scenario}").parse().expect("bad scenario");
        let (tree, settings) = (scenario.tree(), scenario.settings());
        let (chart, cap_kib) = (scenario.chart(), settings.telemetry_cap_kib);
        let graph = LinkGraph::new(chart.clone(), settings.neighbours, scenario.link)
            .with_nets(scenario.net.clone(), seed)
            .with_posts_kbps(settings.posts_kbps)
            .with_uplink_kbps(settings.uplink_kbps.clone());
        let mut world = World::new(tree, chart, settings, cap_kib, seed, seed).expect("bad settings");
        scenario.net.into_iter().for_each(|nets| world.add_nets(nets, seed));
        let mut cluster = Self { world, graph, faults: BTreeMap::new(), outcomes: BTreeMap::new(), serial: 0 };
        cluster.refresh_links();
        cluster.run_until_ready();
        cluster
    }

    pub fn incident(&self) -> &Arc<Incident> {
        self.world.incident()
    }

    /// For tests that forge with a captured node's keys.
    pub fn authority(&self) -> &Authority {
        self.world.authority()
    }

    /// The tree as it stands on the ground.
    pub fn chart(&self) -> &Chart {
        self.graph.whereabouts().tree()
    }

    /// The id that the node itself goes by. An added node has one once it has been started.
    #[track_caller]
    pub fn id(&self, name: &str) -> NodeId {
        self.world.provision.ids.id(self.slot(name)).unwrap_or_else(|| panic!("{name} has no key yet"))
    }

    #[track_caller]
    fn slot(&self, name: &str) -> NodeId {
        self.chart().find(name).unwrap_or_else(|| panic!("there is no node {name}"))
    }

    pub fn now(&self) -> Micros {
        self.world.now()
    }

    pub fn run_for(&mut self, span: Micros) {
        let end = self.now() + span;
        while self.now() < end {
            self.step(end);
        }
    }

    /// Asks every 100 ms, and says whether the answer was yes before `limit` had passed.
    #[must_use]
    pub fn run_until(&mut self, limit: Micros, mut holds: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now() + limit;
        while !holds(self) {
            if self.now() >= end {
                return false;
            }
            self.run_for(100 * MILLISECOND);
        }
        true
    }

    /// Every node that exists must be running.
    #[track_caller]
    pub fn run_until_ready(&mut self) {
        let chart = self.chart().clone();
        for node in chart.stations().filter(|&node| chart.exists(node)) {
            let name = chart.name(node);
            let is_ready = |cluster: &mut Self| {
                let reply = cluster.call(&name, Request::Status);
                matches!(reply, Ok(Reply::Status(status)) if status.state == NodeState::Ready)
            };
            assert!(self.run_until(READY_WITHIN, is_ready), "{name} is still catching up");
        }
    }

    /// Runs until the node answers, and up to 10 ms more.
    #[track_caller]
    pub fn call(&mut self, node: &str, request: Request) -> Result<Reply, ApiError> {
        let id = self.begin_call(node, request);
        let end = self.now() + ANSWER_WITHIN;
        // Most calls are answered on the spot, and those should take no time to speak of.
        self.run_for(1);
        while !self.outcomes.contains_key(&id) && self.now() < end {
            self.step(end);
        }
        match self.take_outcome(id) {
            Some((_, Outcome::Reply(reply))) => Ok(reply),
            Some((_, Outcome::Refused(error))) => Err(error),
            _ => panic!("{node} did not answer; is it killed or paused?"),
        }
    }

    /// Lets no time pass.
    pub fn begin_call(&mut self, node: &str, request: Request) -> CallId {
        let id = CallId(self.next_id());
        self.apply(Action::Call { id, node: self.slot(node), request });
        id
    }

    /// When and how a call ended, if it has.
    pub fn take_outcome(&mut self, id: CallId) -> Option<(Micros, Outcome)> {
        self.outcomes.remove(&id)
    }

    /// The node and all below it lose every link to the outside.
    pub fn cut(&mut self, node: &str) -> FaultId {
        self.begin_fault(node, Fault::Cut {})
    }

    pub fn cut_uplink(&mut self, node: &str, direction: CutDirection) -> FaultId {
        self.begin_fault(node, Fault::CutUplink { direction })
    }

    pub fn change_uplink(&mut self, node: &str, changes: LinkOverride) -> FaultId {
        changes.validate().expect("bad link conditions");
        self.begin_fault(node, Fault::Link(changes))
    }

    /// The node has a link to a relay or a repeater, whatever is cut. For a device on a net, a repeater's radio joins that net.
    pub fn bridge(&mut self, node: &str, to: &str) -> FaultId {
        self.begin_fault(node, Fault::Bridge { to: self.slot(to) })
    }

    /// A device on a net hears neither its head nor the standby, and keeps its crew-mates.
    pub fn stray(&mut self, device: &str) -> FaultId {
        self.begin_fault(device, Fault::Stray {})
    }

    /// Parts two sides, as a scenario's step does, until [`heal`](Self::heal).
    pub fn partition(&mut self, sides: [&[&str]; 2]) {
        for (side, nodes) in sides.into_iter().enumerate() {
            nodes.iter().for_each(|node| _ = self.begin_fault(node, Fault::Side { partition: 0, side }));
        }
    }

    /// Cuts for good each link that `is_cut`, given the names of the end that dials and of the other.
    pub fn sever(&mut self, is_cut: impl Fn(&str, &str) -> bool) {
        let tree = self.world.chart();
        self.graph.sever(|lower, upper| is_cut(&tree.name(lower), &tree.name(upper)));
        self.refresh_links();
    }

    /// Ends one cut or change.
    pub fn mend(&mut self, fault: FaultId) {
        let node = self.faults.remove(&fault).expect("the fault has ended already");
        self.graph.end(node, fault);
        self.refresh_links();
    }

    /// Ends every cut and change. Killed and paused nodes stay so.
    pub fn heal(&mut self) {
        while let Some((&fault, _)) = self.faults.first_key_value() {
            self.mend(fault);
        }
    }

    /// Gives a device the links of another crew. Asking it to join, or reassigning it, is up to the test.
    pub fn walk(&mut self, device: &str, crew: &str) {
        let changes = self.graph.relocate(self.slot(device), self.slot(crew));
        self.change_links(changes);
    }

    /// The device also hears this crew, wherever it stands and whatever ridge lies between them.
    pub fn bring_in_range(&mut self, device: &str, crew: &str) {
        self.graph.bring_in_range(self.slot(device), self.slot(crew));
        self.refresh_links();
    }

    /// A batch that is not yet synced is kept or lost at random.
    pub fn kill(&mut self, node: &str) {
        self.apply(Action::Kill { node: self.slot(node) });
    }

    pub fn start(&mut self, node: &str, disk: StartDisk) {
        self.apply(Action::Start { node: self.slot(node), disk });
    }

    pub fn restart(&mut self, node: &str, disk: StartDisk) {
        self.kill(node);
        self.start(node, disk);
    }

    /// Copies the node's disk, for one later start.
    pub fn snapshot(&mut self, node: &str) -> StartDisk {
        let snapshot = SnapshotId(self.next_id());
        self.apply(Action::Snapshot { node: self.slot(node), snapshot });
        StartDisk::Old(snapshot)
    }

    pub fn pause(&mut self, node: &str) {
        self.apply(Action::Pause { node: self.slot(node) });
    }

    pub fn resume(&mut self, node: &str) {
        self.apply(Action::Resume { node: self.slot(node) });
    }

    pub fn set_wall_clock(&mut self, node: &str, error_s: i64) {
        self.apply(Action::Clock { node: self.slot(node), offset_s: error_s });
    }

    pub fn set_disk_full(&mut self, node: &str, full: bool) {
        self.apply(Action::DiskFull { node: self.slot(node), full });
    }

    /// The disk refuses every batch but those that a store would spend its reserve on.
    pub fn set_disk_only_reserve(&mut self, node: &str, only: bool) {
        self.world.schedule(self.now(), self.slot(node), Event::DiskOnlyReserve(only));
    }

    /// The disk neither saves a batch nor refuses it.
    pub fn set_disk_stalled(&mut self, node: &str, stalled: bool) {
        self.world.schedule(self.now(), self.slot(node), Event::DiskStalled(stalled));
    }

    /// This share of the node's reads fail from now on.
    pub fn set_disk_unreadable(&mut self, node: &str, share: f64) {
        self.apply(Action::DiskUnreadable { node: self.slot(node), share });
    }

    /// The keys and values on the node's disk.
    pub fn disk(&self, node: &str) -> Image {
        self.world.disk(self.slot(node)).image()
    }

    /// The air bytes so far up and down the links that this node dials.
    pub fn air_bytes(&self, node: &str) -> [u64; 2] {
        self.world.air_bytes()[self.slot(node).0 as usize]
    }

    /// Every datagram that any node sends while `work` runs.
    pub fn capture(&mut self, work: impl FnOnce(&mut Self)) -> Vec<Datagram> {
        self.world.captured = Some(Vec::new());
        work(self);
        let captured = self.world.captured.take().expect("captures don't nest");
        let id = |slot| self.world.provision.ids.id(slot).unwrap_or(slot);
        captured.into_iter().map(|sent| Datagram { from: id(sent.from), to: id(sent.to), ..sent }).collect()
    }

    /// Hands a datagram straight to `to`, from the address of `from`, whether or not they have a link.
    pub fn inject(&mut self, from: NodeId, to: NodeId, bytes: Vec<u8>) {
        let [from, to] = [from, to].map(|id| self.world.provision.ids.slot(id).unwrap_or(id));
        self.world.schedule(self.now(), to, Event::Datagram { from, bytes });
    }

    /// Every frame that any node sends on any net while `work` runs.
    pub fn overhear(&mut self, work: impl FnOnce(&mut Self)) -> Vec<Vec<u8>> {
        self.world.overheard = Some(Vec::new());
        work(self);
        self.world.overheard.take().expect("these don't nest")
    }

    /// Hands a frame straight to one of a node's radios on nets.
    pub fn inject_frame(&mut self, node: &str, role: echelon_incident::Role, bytes: Vec<u8>) {
        self.world.schedule(self.now(), self.slot(node), Event::Frame(role, bytes));
    }

    fn step(&mut self, limit: Micros) {
        // Starting the window at `limit` if nothing comes sooner lets an idle world jump there.
        let end = self.world.window_end(limit).min(limit);
        self.world.step(end).unwrap_or_else(|error| panic!("{error}"));
        self.outcomes.extend(self.world.take_outcomes().into_iter().map(|(at, id, outcome)| (id, (at, outcome))));
    }

    fn begin_fault(&mut self, node: &str, fault: Fault) -> FaultId {
        let (id, node) = (FaultId(self.next_id()), self.slot(node));
        self.faults.insert(id, node);
        self.graph.begin(node, id, fault);
        self.refresh_links();
        id
    }

    fn refresh_links(&mut self) {
        let changes = self.graph.changes();
        self.change_links(changes);
    }

    fn change_links(&mut self, changes: Vec<LinkChange>) {
        self.graph.actions(changes).into_iter().for_each(|action| self.apply(action));
    }

    fn apply(&mut self, action: Action) {
        self.world.apply(self.now(), action);
    }

    fn next_id(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}
