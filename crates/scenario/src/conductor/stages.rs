//! The parts of a run: start-up, load, the heal and its quiet, and the check.

use echelon_api::{NodeState, Reply, Request};
use echelon_checker::history::Entry;
use echelon_incident::{NodeId, Tier};

use super::recorder::HOLD;
use super::writes::Write;
use super::{Conductor, Purpose, Task};
use crate::load::Stream;
use crate::{Action, MILLISECOND, Micros, Outcome, Phase, Progress, SECOND, Stage};

const START_UP_MAX: Micros = 120 * SECOND;
const GREET_EVERY: Micros = 500 * MILLISECOND;
const QUIET_MIN: Micros = 60 * SECOND;

impl Conductor {
    pub fn progress(&self) -> Progress {
        let nodes = u64::from(self.tree().node_count());
        let seconds_until = |end: Micros| (end - self.stage_began) / SECOND;
        let (done, total) = match self.stage {
            Stage::StartUp => (self.ready_nodes.into(), nodes),
            Stage::Load | Stage::Quiet => (seconds_until(self.now), self.stage_ends.map_or(0, seconds_until)),
            Stage::Check | Stage::Done => (self.finals.nodes_read(), nodes),
        };
        let late_nodes = if self.stage == Stage::StartUp { 0 } else { nodes - u64::from(self.ready_nodes) };
        Progress { stage: self.stage, done, total, late_nodes }
    }

    pub(super) fn begin_start_up(&mut self) {
        let links = self.graph.changes();
        self.change_links(0, links);
        for node in self.tree().nodes() {
            self.contact(node).equipped = self.traffic.is_none() || self.tree().is_unit(node);
            self.schedule(0, Task::Greet(node));
        }
        self.schedule(START_UP_MAX, Task::BeginLoad);
    }

    pub(super) fn greet(&mut self, node: NodeId) {
        if self.stage == Stage::StartUp {
            self.read(node, Request::Status, Purpose::Greet);
        }
    }

    /// A device gets its capabilities as soon as it answers, and is ready only after that.
    pub(super) fn follow_greeting(&mut self, at: Micros, node: NodeId, outcome: &Outcome) -> bool {
        let Outcome::Reply(Reply::Status(status)) = outcome else {
            self.schedule(at + GREET_EVERY, Task::Greet(node));
            return false;
        };
        // An incident that ran before may have devices away from home.
        self.follow_parent(at, node, status);
        if !self.contact(node).equipped {
            self.schedule(at, Task::Equip(node));
        } else if status.state != NodeState::Ready {
            self.schedule(at + GREET_EVERY, Task::Greet(node));
        } else if self.stage == Stage::StartUp {
            self.ready_nodes += 1;
            if self.ready_nodes == self.tree().node_count() {
                self.schedule(at, Task::BeginLoad);
            }
        }
        false
    }

    pub(super) fn equip(&mut self, due: Micros, device: NodeId) {
        let capabilities = self.traffic().capabilities(device);
        self.write(due, device, Request::SetCapabilities(capabilities), None, Write::Equip);
    }

    pub(super) fn follow_equip(&mut self, at: Micros, device: NodeId, saved: bool) {
        self.contact(device).equipped = saved;
        self.schedule(at + GREET_EVERY, Task::Greet(device));
    }

    pub(super) fn begin_load(&mut self) {
        if self.stage != Stage::StartUp {
            return;
        }
        let ends = self.script.as_ref().map(|script| self.now + script.duration);
        self.enter(Stage::Load, Phase::Load, ends);
        if let Some(ends) = ends {
            self.begin_observing();
            self.begin_steps();
            // Just after the end, so that a step at `duration_s` still happens.
            self.schedule(ends + 1, Task::Heal);
        } else {
            self.tree().below(NodeId::IC, Tier::Device).for_each(|device| self.locate(self.now, device));
        }
        if self.traffic.is_some() {
            Stream::ALL.into_iter().for_each(|stream| self.schedule_arrival(self.now, stream));
        }
    }

    pub(super) fn heal(&mut self) {
        self.end_faults(self.outages.keys().copied().collect());
        if let Some(recorder) = &mut self.recorder {
            recorder.record_all_links_whole(self.now, self.graph.whereabouts().tree());
        }
        self.enter(Stage::Quiet, Phase::Heal, Some(self.now + QUIET_MIN));
        self.schedule(self.now + 2 * HOLD, Task::EndQuiet);
    }

    /// The checker says how long the quiet lasts, and may put its end off.
    pub(super) fn end_quiet(&mut self) {
        let ends = self.recorder.as_mut().expect("only a scenario heals").quiet_until(self.now);
        if ends > self.now {
            self.stage_ends = Some(ends);
            self.schedule(ends, Task::EndQuiet);
        } else {
            self.enter(Stage::Check, Phase::Check, None);
            self.begin_finals();
        }
    }

    fn enter(&mut self, stage: Stage, phase: Phase, ends: Option<Micros>) {
        (self.stage, self.stage_began, self.stage_ends) = (stage, self.now, ends);
        self.record(self.now, Entry::Phase(phase));
        self.actions.push_back(Action::Phase(phase));
    }
}
