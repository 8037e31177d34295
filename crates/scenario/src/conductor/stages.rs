//! The parts of a run: start-up, load, the heal and its quiet, and the check.

use std::collections::BTreeMap;

use echelon_api::{Capabilities, NodeState, Reply, Request};
use echelon_checker::history::Entry;
use echelon_incident::NodeId;

use super::recorder::HOLD;
use super::writes::Write;
use super::{Conductor, Purpose, Task};
use crate::load::Stream;
use crate::{Action, MILLISECOND, Micros, Outcome, Phase, Progress, SECOND, Stage};

pub const START_UP_USUAL: Micros = 120 * SECOND;
const GREET_EVERY: Micros = 500 * MILLISECOND;

impl Conductor {
    pub fn progress(&self) -> Progress {
        let nodes = u64::from(self.own_nodes);
        let seconds_until = |end: Micros| end.saturating_sub(self.stage_began) / SECOND;
        let (done, total) = match self.stage {
            Stage::StartUp => (self.ready_nodes.into(), nodes),
            Stage::Load | Stage::Quiet => (seconds_until(self.now), self.stage_ends.map_or(0, seconds_until)),
            Stage::Check | Stage::Done | Stage::Merge => (self.finals.nodes_read(), self.finals.nodes_to_read()),
        };
        let late_nodes = if self.stage == Stage::StartUp { 0 } else { nodes - u64::from(self.ready_nodes) };
        Progress { stage: self.stage, done, total, late_nodes }
    }

    pub(super) fn begin_start_up(&mut self, at_most: Micros) {
        let links = self.graph.changes();
        self.change_links(self.now, links);
        for node in self.share().nodes() {
            if !self.tree().exists(node) {
                let health = &mut self.contact(node).health;
                (health.killed, health.lacks_key) = (true, true);
                continue;
            }
            // A roster gives its own capabilities.
            let is_listed = self.tree().is_listed();
            self.contact(node).equipped = self.traffic.is_none() || !self.tree().is_device(node) || is_listed;
            self.schedule(self.now, Task::Greet(node));
        }
        self.schedule(self.now + if self.is_ready() { 0 } else { at_most }, Task::StartUpOver);
    }

    pub(super) fn awaits_other_hosts(&self) -> bool {
        self.script.as_ref().is_some_and(|script| script.fixed_quiet.is_some())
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
            if self.is_ready() {
                self.schedule(at, Task::StartUpOver);
            }
        }
        false
    }

    pub(super) fn equip(&mut self, due: Micros, device: NodeId) {
        let capabilities = self.traffic().capabilities(device);
        self.write(due, device, Request::SetCapabilities(capabilities), None, Write::Equip);
    }

    /// By name, those that the load has given each device.
    pub fn capabilities(&mut self) -> BTreeMap<String, Capabilities> {
        let devices = self.own_devices().into_iter();
        devices.map(|device| (self.name(device), self.traffic().capabilities(device))).collect()
    }

    /// For devices whose disks have these from an earlier run. The history has them as set now. Call it before `poll_action`.
    pub fn take_as_equipped(&mut self, saved: &BTreeMap<String, Capabilities>) {
        for device in self.own_devices() {
            let node = self.name(device);
            let Some(capabilities) = saved.get(&node).filter(|_| self.tree().exists(device)) else { continue };
            let (id, request) = (self.next_id(), Request::SetCapabilities(capabilities.clone()));
            self.record(self.now, Entry::Call { id, node, due_us: self.now, label: None, by: None, request });
            let outcome = Outcome::Reply(Reply::Capabilities(capabilities.clone()));
            self.record(self.now, Entry::Return { id, outcome });
            self.contact(device).equipped = true;
        }
    }

    pub(super) fn follow_equip(&mut self, at: Micros, device: NodeId, saved: bool) {
        self.contact(device).equipped = saved;
        self.schedule(at + GREET_EVERY, Task::Greet(device));
    }

    pub(super) fn begin_load(&mut self, began: Micros) {
        if self.stage != Stage::StartUp {
            return;
        }
        let ends = self.script.as_ref().map(|script| began + script.duration);
        self.enter(Stage::Load, Phase::Load, ends);
        self.stage_began = began;
        if let Some(ends) = ends {
            self.begin_observing();
            self.begin_steps();
            // Just after the end, so that a step at `duration_s` still happens.
            self.schedule(ends + 1, Task::Heal);
        } else {
            self.own_devices().into_iter().for_each(|device| self.locate(self.now, device));
        }
        if self.traffic.is_some() {
            Stream::ALL.into_iter().for_each(|stream| self.schedule_arrival(began, stream));
        }
    }

    pub(super) fn own_devices(&self) -> Vec<NodeId> {
        self.share().nodes().filter(|&node| self.tree().is_device(node)).collect()
    }

    pub(super) fn heal(&mut self, due: Micros) {
        self.graph.end_silences();
        self.end_faults(self.outages.keys().copied().collect());
        if let Some(recorder) = &mut self.recorder {
            recorder.record_lost_links_whole(self.now, &self.graph);
        }
        self.check_departures();
        self.plan_check_of_names();
        let fixed_end = self.script().fixed_quiet.map(|quiet| due + quiet);
        let soonest_end = self.now + self.script().quiet_min;
        self.enter(Stage::Quiet, Phase::Heal, fixed_end.or(Some(soonest_end)));
        self.schedule(fixed_end.unwrap_or(self.now + 2 * HOLD), Task::EndQuiet);
    }

    /// The checker says how long the quiet lasts, and may put its end off. A share has none to ask.
    pub(super) fn end_quiet(&mut self) {
        let ends = self.recorder.as_mut().expect("only a scenario heals").quiet_until(self.now);
        let ends = ends.max(self.stage_began + self.script().quiet_min);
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
