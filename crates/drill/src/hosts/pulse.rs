//! The beacons between hosts, on a thread that does nothing else.
//!
//! Ten times a second, a host asks the first host, and each that has the upper end of one of its links, for an answer.
//! That gives them one clock and one start, and shows who is out of touch. A gap in which no thread reads the clock is a pause.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::thread;

use anyhow::{Result, anyhow};
use echelon_scenario::{HostId, MILLISECOND, Micros, SECOND};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::mesh::Heard;
use super::timekeeper::{Reading, Timekeeper};
use super::{Hosts, Mesh};
use crate::Stopwatch;
use crate::event::Event;
use crate::history::Note;
use crate::stopwatch::GAP_MAX;

const LEADER: HostId = 0;
const TICK: Micros = 100 * MILLISECOND;
const ALIVE_EVERY: Micros = 500 * MILLISECOND;
/// How long a host may have lived on after it last noted that it was alive.
pub(crate) const UNNOTED_MAX: Micros = ALIVE_EVERY + TICK;
/// Time for all to hear of it.
const LOAD_NOTICE: Micros = 3 * SECOND;
/// At the end of a drill, a host that has been silent this long is not waited for.
const PATIENCE: Micros = 120 * SECOND;

/// How far a host has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Joining,
    Starting,
    Ready,
    Done,
}

/// What the first host has decided. Any host passes it on, so that the first can learn it again after a restart.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Run {
    pub id: u64,
    pub load_at: Option<Micros>,
    pub is_over: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Beacon {
    /// A host with a run has its clock too.
    run: Option<Run>,
    standing: Standing,
    sent: Micros,
    answers: Option<Echo>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Echo {
    had_run: bool,
    sent: Micros,
    arrived: Micros,
}

struct Peer {
    answered: Micros,
    is_silent: bool,
}

#[derive(Default)]
struct State {
    run: Option<Run>,
    standing: Standing,
    /// The hosts that this one asks.
    peers: BTreeMap<HostId, Peer>,
    /// The last beacon from each host, and when it came.
    heard: BTreeMap<HostId, (Micros, Beacon)>,
}

/// The thread ends when this is dropped.
pub struct Pulse {
    pub mesh: Arc<Mesh>,
    pub clock: Stopwatch,
    state: Arc<Mutex<State>>,
}

impl Pulse {
    /// Someone else must read the mesh's socket. What bears on the history goes to `notes`.
    pub fn start(hosts: &Hosts, events: Sender<Event>, notes: Sender<Note>) -> Result<Self> {
        let (mesh, beacons) = Mesh::bind(hosts)?;
        let pulse = Self { mesh: Arc::new(mesh), clock: Stopwatch::start(), state: Arc::default() };
        pulse.watch(LEADER);
        let (mesh, clock, state) = (pulse.mesh.clone(), pulse.clock.clone(), pulse.state.clone());
        let keeper = Timekeeper::default();
        let heart = Heart {
            mesh,
            clock,
            events,
            notes,
            keeper,
            ticked: 0,
            noted: 0,
            all_starting: None,
            start_up: hosts.start_up,
        };
        thread::Builder::new().name("pulse".to_owned()).spawn(move || heart.beat(&state, &beacons))?;
        Ok(pulse)
    }

    /// Once there is one, the clock is the run's.
    pub fn run(&self) -> Option<Run> {
        self.state.lock().run
    }

    pub fn set_standing(&self, standing: Standing) {
        self.state.lock().standing = standing;
    }

    /// From now on, reports when that host falls silent and when it answers again.
    pub fn watch(&self, host: HostId) {
        if host != self.mesh.share.host() {
            self.state.lock().peers.entry(host).or_insert(Peer { answered: self.clock.now(), is_silent: false });
        }
    }

    /// The hosts that must be heard from before there can be a run.
    pub fn awaited(&self) -> Vec<HostId> {
        let heard = &self.state.lock().heard;
        let is_leader = self.mesh.share.host() == LEADER;
        let needed = if is_leader { 1..self.mesh.host_count() } else { LEADER..LEADER + 1 };
        needed.filter(|host| !heard.contains_key(host)).collect()
    }
}

struct Heart {
    mesh: Arc<Mesh>,
    clock: Stopwatch,
    events: Sender<Event>,
    notes: Sender<Note>,
    keeper: Timekeeper,
    start_up: Micros,
    ticked: Micros,
    noted: Micros,
    /// When the last host began to start its nodes.
    all_starting: Option<Micros>,
}

/// No one listens to events or notes once the run is ending, so a failure to send means nothing.
impl Heart {
    fn beat(mut self, state: &Arc<Mutex<State>>, beacons: &Receiver<Heard>) {
        while Arc::strong_count(state) > 1 {
            let heard = beacons.recv_timeout(self.clock.until(self.ticked + TICK)).ok();
            let state = &mut *state.lock();
            if self.clock.now() >= self.ticked + TICK {
                self.tick(state);
            }
            heard.into_iter().for_each(|heard| self.hear(state, &heard));
        }
    }

    fn is_leader(&self) -> bool {
        self.mesh.share.host() == LEADER
    }

    fn send(&self, state: &State, host: HostId, answers: Option<Echo>) {
        let beacon = Beacon { run: state.run, standing: state.standing, sent: self.clock.now(), answers };
        self.mesh.send_beacon(host, beacon);
    }

    fn hear(&mut self, state: &mut State, &Heard { from, at, same_plan, beacon }: &Heard) {
        if beacon.answers.is_none() {
            self.send(state, from, Some(Echo { had_run: beacon.run.is_some(), sent: beacon.sent, arrived: at }));
        }
        let other_run = state.run.zip(beacon.run).is_some_and(|(ours, theirs)| ours.id != theirs.id);
        if !same_plan || other_run {
            // A stray host must not end a run that is under way.
            if state.run.is_none() {
                let _ = self.events.send(Event::Failed(anyhow!(
                    "host {from} has another plan; give each the same release, scenario or shape, options and list"
                )));
            }
            return;
        }
        state.heard.insert(from, (at, beacon));
        let Some(theirs) = beacon.run else { return };
        match &mut state.run {
            Some(ours) => {
                (ours.load_at, ours.is_over) = (ours.load_at.or(theirs.load_at), ours.is_over || theirs.is_over);
            }
            None => drop(state.peers.entry(from).or_insert(Peer { answered: at, is_silent: false })),
        }
        // A question from before the clock was set has a time that no longer means anything.
        let Some(echo) = beacon.answers.filter(|echo| echo.had_run == state.run.is_some()) else { return };
        if (from == LEADER || state.run.is_none())
            && let Some(reading) = Reading::new(echo.sent, echo.arrived, beacon.sent, at)
        {
            self.keeper.take(at, reading);
        }
        if let Some(peer) = state.peers.get_mut(&from) {
            if std::mem::take(&mut peer.is_silent) {
                let _ = self.events.send(Event::Silence { at, host: from, silent: false });
                let _ = self.notes.send(Note::Silence { host: from, from_us: peer.answered, to_us: at });
            }
            peer.answered = peer.answered.max(at);
        }
    }

    fn tick(&mut self, state: &mut State) {
        if state.run.is_some() {
            self.keep_watch(state);
        } else {
            self.join(state);
        }
        self.ticked = self.clock.now();
        state.peers.keys().for_each(|&host| self.send(state, host, None));
    }

    /// Takes up a run that exists. The first host begins one only when every other says that it knows of none.
    fn join(&mut self, state: &mut State) {
        let known = state.heard.values().filter_map(|(at, beacon)| Some((at, beacon.run?))).max_by_key(|run| run.0);
        if let Some((_, run)) = known {
            let Some(reading) = self.keeper.close_window(self.clock.now()) else { return };
            self.clock.jump(reading.offset_us);
            state.run = Some(run);
            state.peers.retain(|&host, _| host == LEADER);
            let now = self.clock.now();
            state.peers.values_mut().for_each(|peer| peer.answered = now);
            state.heard.values_mut().for_each(|(at, _)| *at = now);
        } else if self.is_leader() && state.heard.len() + 1 == usize::from(self.mesh.host_count()) {
            state.run = Some(Run { id: rand::random(), load_at: None, is_over: false });
        }
    }

    fn keep_watch(&mut self, state: &mut State) {
        let now = self.clock.now();
        if let Some(standstill) = self.clock.take_standstill() {
            let _ = self.notes.send(Note::Pause { from_us: standstill.start, to_us: standstill.end });
        }
        if now > self.ticked + GAP_MAX {
            state.peers.values_mut().filter(|peer| !peer.is_silent).for_each(|peer| peer.answered = now);
        }
        for (&host, peer) in state.peers.iter_mut().filter(|(_, peer)| !peer.is_silent && now > peer.answered + GAP_MAX)
        {
            peer.is_silent = true;
            let _ = self.events.send(Event::Silence { at: peer.answered, host, silent: true });
        }
        if now >= self.noted + ALIVE_EVERY {
            self.noted = now;
            let _ = self.notes.send(Note::Alive { at_us: now });
        }
        if let Some(reading @ Reading { offset_us, round_trip_us }) = self.keeper.close_window(now) {
            let _ = self.notes.send(Note::Clock { at_us: now, offset_us, round_trip_us });
            self.keeper.aim(reading);
        }
        self.keeper.steer(&self.clock);
        self.decide(state, now);
    }

    fn decide(&mut self, state: &mut State, now: Micros) {
        let Some(run) = &mut state.run else { return };
        let is_gone = |host| state.heard.get(&host).map_or(0, |heard| heard.0) + PATIENCE < now;
        if !self.is_leader() {
            run.is_over |= state.standing == Standing::Done && is_gone(LEADER);
            return;
        }
        let standing = |host| state.heard.get(&host).map_or(Standing::Joining, |heard| heard.1.standing);
        let mut others = 1..self.mesh.host_count();
        let least = others.clone().map(standing).fold(state.standing, Standing::min);
        let waited = (least >= Standing::Starting).then(|| now - *self.all_starting.get_or_insert(now));
        if least >= Standing::Ready || waited >= Some(self.start_up) {
            run.load_at.get_or_insert(now + LOAD_NOTICE);
        }
        run.is_over |=
            state.standing == Standing::Done && others.all(|host| standing(host) == Standing::Done || is_gone(host));
    }
}
