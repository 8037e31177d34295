//! The conductor: its agenda, and the calls that it has out. Each client, and the parts of a run, have a file beside
//! this one.

mod answers;
mod clearings;
mod disks;
mod faults;
mod finals;
mod judge;
mod messages;
mod moves;
mod observers;
mod petitions;
mod reach;
mod recorder;
mod replacements;
mod reshaping;
mod routes;
mod shared;
mod stages;
mod steps;
mod writes;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use echelon_api::Request;
use echelon_checker::history::Entry;
use echelon_incident::NodeId;
use echelon_radio::LinkConditions;

use crate::load::{Stream, Traffic};
use crate::plan::Plan;
use crate::{
    Action, CallId, Chart, Deed, Error, FaultId, Generator, LinkChange, LinkGraph, Load, Micros, Nets, Outcome, Report,
    Scenario, Share, Stage, Usage, Whereabouts, generator, micros,
};
use answers::{DueAnswer, People};
use disks::Disks;
use faults::{Health, Outage};
use finals::Finals;
use messages::Awaited;
use moves::Trail;
use observers::{Poll, Sample};
use petitions::Petition;
use recorder::Recorder;
pub use recorder::Recording;
use replacements::Replacement;
use reshaping::{Chore, Farewell, Transit};
pub use stages::START_UP_USUAL;
use steps::{Burst, Round, Script};
use writes::{Desk, Write};

/// An incident that runs until it is stopped, with no steps and no check. Its links follow devices wherever they go.
#[derive(Debug, Clone)]
pub struct Endless {
    pub tree: Chart,
    pub neighbours: bool,
    pub link: LinkConditions,
    /// The rate of the link between the posts.
    pub posts_kbps: f64,
    pub net: Option<Nets>,
    /// The most that the load waits for the nodes to be ready.
    pub start_up: Micros,
    /// Without it, the conductor writes nothing to any node.
    pub load: Option<Load>,
    pub seed: u64,
}

/// Something that is due at a time.
enum Task {
    Greet(NodeId),
    Equip(NodeId),
    StartUpOver,
    BeginLoad,
    Arrival(Stream),
    Draw { step: usize, round: u32 },
    Play(Round),
    Burst(Burst),
    Answer(DueAnswer),
    Cancel { by: Desk, issuer: NodeId, id: String },
    ChangeRoute(Box<routes::RouteChange>),
    EndFault(FaultId),
    EnrolAgain(Replacement),
    CheckNames,
    Chore(Chore),
    Poll(Box<Poll>),
    Sample(Sample),
    AskForReceipt(Awaited),
    Locate { device: NodeId, turn: u64 },
    Glance(NodeId),
    Rejoin(NodeId),
    Adopt(NodeId),
    Heal,
    EndQuiet,
    ReadFinal(NodeId),
    GiveUpFinals,
}

/// Why a read was made.
enum Purpose {
    Greet,
    Poll(Box<Poll>),
    Sample,
    Locate { turn: u64 },
    Glance,
    Adopt,
    Transit,
    Straggler,
    Receipt(Awaited),
    Farewell(Farewell),
    Departure(NodeId),
    Names,
    Clear { desk: Desk, count: usize },
    Final,
}

/// A call that is out.
enum Errand {
    Write(Write),
    Petition(Petition),
    Read { sent_us: Micros, request: Box<Request>, purpose: Purpose },
}

/// What the clients know of one node.
#[derive(Default)]
struct Contact {
    name: String,
    health: Health,
    disks: Disks,
    trail: Trail,
    /// Whether its first capabilities are saved.
    equipped: bool,
    /// Whether a retirement has listed it.
    is_retired: bool,
    /// How many disks `ic` had lost at each replacement of its radio.
    replaced_after: Vec<u32>,
    /// Polls that wait for it to start again.
    parked: Vec<Poll>,
}

/// Plays a scenario. Time is in microseconds on the driver's clock, which reads 0 when start-up begins.
///
/// The driver starts every node that exists at first itself, on an empty disk. The first actions give every link. After any `handle_*`
/// call, and when the time from `poll_timeout` comes, call `poll_action` until it gives `None`. Once `is_done`, call
/// `finish`.
pub struct Conductor {
    now: Micros,
    stage: Stage,
    stage_began: Micros,
    /// For the quiet part, as far as is known. An endless load has none.
    stage_ends: Option<Micros>,
    own_nodes: u32,
    ready_nodes: u32,
    /// It is going through a part of the script that its host missed.
    is_away: bool,
    /// Tasks that are due at the same time keep the order in which they were put here.
    agenda: BTreeMap<(Micros, u64), Task>,
    actions: VecDeque<Action>,
    errands: HashMap<CallId, (NodeId, Errand)>,
    /// The source of every id.
    serial: u64,
    contacts: Vec<Contact>,
    graph: LinkGraph,
    traffic: Option<Traffic>,
    /// An endless run has neither of these two.
    script: Option<Script>,
    recorder: Option<Recorder>,
    outages: BTreeMap<FaultId, Outage>,
    /// The additions that posts have been asked for, and have yet to finish.
    arriving: BTreeSet<NodeId>,
    transits: BTreeMap<NodeId, Transit>,
    /// Each post, with a unit that it is to retire as gone once that is so.
    write_offs: BTreeSet<(NodeId, NodeId)>,
    /// The retirements whose radios are off.
    departures: Vec<Farewell>,
    finals: Finals,
    people: People,
    /// For the observers alone.
    rng: Generator,
}

impl Conductor {
    pub fn new(scenario: &Scenario, recording: Recording<'_>) -> Result<Self, Error> {
        let mut conductor = Self::scripted(scenario, Share::whole(&scenario.tree()), 0, recording.telemetry_cap_kib)?;
        conductor.begin_recording(Recorder::new(scenario, recording)?);
        Ok(conductor)
    }

    fn scripted(scenario: &Scenario, share: Share, now: Micros, telemetry_cap_kib: u32) -> Result<Self, Error> {
        scenario.validate()?;
        let (&Scenario { neighbours, link, load, seed, .. }, Plan { chart, changes, .. }) = (scenario, scenario.plan());
        let share = if share.is_whole() { Share::whole_chart(&chart) } else { share };
        let graph =
            LinkGraph::shared(share, chart, neighbours, link).with_nets(scenario.net.clone(), scenario.air_seed());
        let graph = graph.with_uplink_kbps(scenario.uplink_kbps.clone());
        let mut conductor =
            Self::begin(graph.with_posts_kbps(scenario.posts_kbps), Some(load), seed, now, scenario.start_up());
        conductor.script = Some(Script {
            seed,
            quiet_min: micros(scenario.quiet_s),
            fixed_quiet: None,
            duration: micros(scenario.duration_s),
            steps: scenario.steps.iter().zip(0..).map(|(step, n)| (step.clone(), generator(seed, "step", n))).collect(),
            has_messages: scenario.steps.iter().any(|step| matches!(step.deed, Deed::Say(_))),
            has_answers: scenario.steps.iter().any(|step| matches!(step.deed, Deed::Answer(_) | Deed::Account(_))),
            changes_tree: !changes.is_empty(),
            changes,
            founding: Arc::new(scenario.tree()).into(),
            polls_telemetry: observers::may_reach_cap(scenario, telemetry_cap_kib),
        });
        Ok(conductor)
    }

    /// For all of the nodes or some, with start-up beginning at `now`.
    pub fn endless(endless: Endless, share: Share, now: Micros) -> Self {
        let Endless { tree, neighbours, link, posts_kbps, net, start_up, load, seed } = endless;
        Self::begin(
            LinkGraph::shared(share, tree, neighbours, link).with_nets(net, seed).with_posts_kbps(posts_kbps),
            load,
            seed,
            now,
            start_up,
        )
    }

    fn begin(graph: LinkGraph, load: Option<Load>, seed: u64, now: Micros, start_up: Micros) -> Self {
        let (tree, share) = (graph.tree(), graph.share());
        let mut conductor = Self {
            now,
            stage: Stage::StartUp,
            stage_began: now,
            stage_ends: None,
            own_nodes: share.nodes().filter(|&node| tree.exists(node)).count() as u32,
            ready_nodes: 0,
            is_away: false,
            agenda: BTreeMap::new(),
            actions: VecDeque::new(),
            errands: HashMap::new(),
            // Ids differ between hosts, and from those of a host's earlier conductors.
            serial: (u64::from(share.host()) << 52) + (now << 4),
            contacts: tree.stations().map(|node| Contact { name: tree.name(node), ..Contact::default() }).collect(),
            traffic: load.map(|load| Traffic::new(tree, share, load, seed)),
            graph,
            script: None,
            recorder: None,
            outages: BTreeMap::new(),
            arriving: BTreeSet::new(),
            transits: BTreeMap::new(),
            write_offs: BTreeSet::new(),
            departures: Vec::new(),
            finals: Finals::default(),
            people: People::default(),
            rng: generator(seed, "observers", 0),
        };
        conductor.begin_start_up(start_up);
        conductor
    }

    /// `now` must not go back.
    pub fn poll_action(&mut self, now: Micros) -> Option<Action> {
        self.now = now;
        while self.actions.is_empty() && !self.is_done() {
            let Some((due, task)) = self.next_due(now) else {
                self.release_records();
                break;
            };
            self.perform(due, task);
        }
        self.actions.pop_front()
    }

    /// When `poll_action` next has work, if nothing else happens first. That time may have passed.
    pub fn poll_timeout(&self) -> Micros {
        match self.agenda.first_key_value() {
            _ if !self.actions.is_empty() => self.now,
            Some((&(due, _), _)) if !self.is_done() => due,
            _ => Micros::MAX,
        }
    }

    /// `at` is when the call ended. Outcomes may come out of order, and up to a second behind `poll_action`'s time,
    /// and still be recorded at `at`.
    pub fn handle_outcome(&mut self, at: Micros, id: CallId, mut outcome: Outcome) {
        match self.errands.remove(&id).expect("a call has one outcome") {
            (node, Errand::Write(write)) => {
                self.follow_write(at, node, write, &mut outcome);
                self.record(at, Entry::Return { id: id.0, outcome });
            }
            (_, Errand::Petition(petition)) => self.follow_petition(at, petition, outcome),
            (node, Errand::Read { sent_us, request, purpose }) => {
                let is_news = match purpose {
                    Purpose::Greet => self.follow_greeting(at, node, &outcome),
                    Purpose::Poll(poll) => self.follow_poll(at, poll, &outcome),
                    Purpose::Locate { turn } => self.follow_location(at, node, turn, &outcome),
                    Purpose::Glance => self.follow_glance(at, node, &outcome),
                    Purpose::Final => self.follow_final(at, node, &request, &outcome),
                    Purpose::Adopt => self.follow_adoption(at, node, &outcome),
                    Purpose::Transit => self.follow_transit(at, node, &outcome),
                    Purpose::Straggler => self.follow_straggler(at, node, &outcome),
                    Purpose::Farewell(farewell) => self.follow_farewell(at, farewell, &outcome),
                    Purpose::Names => self.follow_names(at, &outcome),
                    Purpose::Departure(unit) => self.follow_departure(at, node, unit, &outcome),
                    Purpose::Clear { desk, count } => self.clear_listed(at, desk, count, &outcome),
                    Purpose::Receipt(awaited) => self.follow_receipt(at, awaited, &outcome),
                    Purpose::Sample => true,
                };
                if is_news && matches!(outcome, Outcome::Reply(_) | Outcome::Refused(_)) {
                    self.record(at, Entry::Read { node: self.name(node), sent_us, request: *request, outcome });
                }
            }
        }
    }

    /// At most once for each node.
    pub fn handle_usage(&mut self, usage: Usage) {
        self.record(self.now, Entry::Usage(usage));
    }

    pub fn is_done(&self) -> bool {
        self.stage == Stage::Done || self.recorder.as_ref().is_some_and(Recorder::has_failed)
    }

    /// Panics on an endless run, which has no verdict.
    pub fn finish(self) -> Result<Report, Error> {
        Ok(self.recorder.expect("only a scenario is judged").close()?.finish())
    }

    /// Ends a run early, with no verdict but with all that has happened in its history file.
    pub fn abandon(self) -> Result<(), Error> {
        self.recorder.map_or(Ok(()), |recorder| recorder.close().map(drop))
    }

    fn next_due(&mut self, now: Micros) -> Option<(Micros, Task)> {
        let ((due, _), task) = self.agenda.first_entry().filter(|entry| entry.key().0 <= now)?.remove_entry();
        Some((due, task))
    }

    fn perform(&mut self, due: Micros, task: Task) {
        match task {
            Task::Greet(node) => self.greet(node),
            Task::Equip(device) => self.equip(due, device),
            Task::StartUpOver if self.awaits_other_hosts() => {}
            Task::StartUpOver => self.begin_load(self.now),
            Task::BeginLoad => self.begin_load(due),
            Task::Arrival(_)
            | Task::Draw { .. }
            | Task::Play(_)
            | Task::Burst(_)
            | Task::Answer(_)
            | Task::Cancel { .. }
            | Task::ChangeRoute(_)
                if self.stage != Stage::Load => {}
            Task::Arrival(stream) => self.arrive(due, stream),
            Task::Draw { step, round } => self.draw(step, round),
            Task::Play(round) => self.play(due, round),
            Task::Answer(answer) => self.answer(due, answer),
            Task::Burst(burst) => self.burst(due, burst),
            Task::Cancel { by, issuer, id } => self.cancel(due, by, issuer, id),
            Task::ChangeRoute(change) => self.change_route(due, *change),
            Task::EndFault(id) => self.end_faults(vec![id]),
            Task::CheckNames => self.check_names(),
            Task::EnrolAgain(replacement) => self.enrol(due, replacement),
            Task::Chore(chore) => self.do_chore(due, chore),
            Task::Poll(_)
            | Task::Sample(_)
            | Task::AskForReceipt(_)
            | Task::Locate { .. }
            | Task::Glance(_)
            | Task::Rejoin(_)
            | Task::Adopt(_)
                if self.stage > Stage::Quiet => {}
            Task::Poll(poll) => self.poll(poll),
            Task::Sample(sample) => self.sample(sample),
            Task::Locate { device, turn } => self.ask_location(device, turn),
            Task::AskForReceipt(awaited) => self.ask_for_receipt(awaited),
            Task::Glance(device) => self.glance(device),
            Task::Rejoin(device) => self.rejoin(due, device),
            Task::Adopt(unit) => self.adopt(unit),
            Task::Heal => self.heal(due),
            Task::EndQuiet => self.end_quiet(),
            Task::ReadFinal(node) => self.read_final(node),
            Task::GiveUpFinals => self.give_up_finals(),
        }
    }

    fn next_id(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn schedule(&mut self, due: Micros, task: Task) {
        let order = self.next_id();
        self.agenda.insert((due, order), task);
    }

    fn read(&mut self, desk: impl Into<Desk>, mut request: Request, purpose: Purpose) {
        let (id, desk) = (CallId(self.next_id()), desk.into());
        // A device would ask its crew where its mates are, and an observer must put nothing on the air.
        if let (Request::Positions(query), true) = (&mut request, self.tree().is_device(desk.node)) {
            query.unit = Some(self.name(desk.node));
        }
        let errand = Errand::Read { sent_us: self.now, request: Box::new(request.clone()), purpose };
        self.errands.insert(id, (desk.node, errand));
        self.actions.push_back(desk.call(id, request));
    }

    fn change_links(&mut self, at: Micros, changes: Vec<LinkChange>) {
        for &(ends, state) in &changes {
            if let (Some(recorder), Some(state)) = (&mut self.recorder, state) {
                recorder.record_link(at, self.graph.whereabouts().tree(), ends, state);
            }
        }
        self.actions.extend(self.graph.actions(changes));
        self.record_reach(at);
        for (node, units) in self.graph.overhearings() {
            let units = units.into_iter().map(|unit| self.name(unit)).collect();
            self.record(at, Entry::Overhears { node: self.name(node), units });
        }
    }

    /// Who has come to hear whom, beside the links of the tree.
    fn record_reach(&mut self, at: Micros) {
        let Some(recorder) = &mut self.recorder else { return };
        let name = |node: NodeId| self.contacts[node.0 as usize].name.clone();
        for (ends, up) in self.graph.bridgings() {
            recorder.record_in_turn(at, Entry::Bridge { between: [ends.lower, ends.upper].map(name), up });
        }
        for (node, mates) in self.graph.mate_changes() {
            let mates = mates.into_iter().map(name).collect();
            recorder.record_in_turn(at, Entry::Mates { node: name(node), mates });
        }
    }

    /// A history takes every link to be whole at first, which those that a net replaces are not.
    fn begin_recording(&mut self, mut recorder: Recorder) {
        self.graph.links().for_each(|(ends, state)| recorder.record_link(self.now, self.tree(), ends, state));
        self.recorder = Some(recorder);
        self.record_reach(self.now);
    }

    fn record(&mut self, at: Micros, entry: Entry) {
        if let Some(recorder) = &mut self.recorder {
            recorder.record(at, entry);
        }
    }

    fn release_records(&mut self) {
        match &mut self.recorder {
            Some(recorder) if self.stage < Stage::Check => recorder.release(self.now),
            // Final reads are too large to hold, and nothing is timed by them.
            Some(recorder) => recorder.release_until(self.now),
            None => {}
        }
    }

    fn share(&self) -> &Share {
        self.graph.share()
    }

    fn whereabouts(&self) -> &Whereabouts {
        self.graph.whereabouts()
    }

    fn tree(&self) -> &Chart {
        self.whereabouts().tree()
    }

    fn contact(&mut self, node: NodeId) -> &mut Contact {
        &mut self.contacts[node.0 as usize]
    }

    fn name(&self, node: NodeId) -> String {
        self.contacts[node.0 as usize].name.clone()
    }
}
