//! The conductor: the four parts of a run, and every client in it.

use std::path::Path;

use echelon_incident::Tree;
use echelon_radio::LinkConditions;

use crate::{Action, CallId, Error, Load, Micros, Outcome, Progress, Report, Scenario, Usage};

/// What the checker must know of the driver, and where the history goes.
#[derive(Debug, Clone, Copy)]
pub struct Recording<'a> {
    /// The nodes' setting.
    pub telemetry_cap_kib: u32,
    /// A JSON Lines file to write.
    pub history: Option<&'a Path>,
}

/// An incident that runs until it is stopped, with no steps and no check. Its links follow devices wherever they go.
#[derive(Debug, Clone)]
pub struct Endless {
    pub tree: Tree,
    pub neighbours: bool,
    pub link: LinkConditions,
    /// Without it, the conductor writes nothing to any node.
    pub load: Option<Load>,
    pub seed: u64,
}

/// Plays a scenario. Time is in microseconds on the driver's clock, which reads 0 when start-up begins.
///
/// The driver starts every node itself, on an empty disk. The first actions give every link. After any `handle_*`
/// call, and when the time from `poll_timeout` comes, call `poll_action` until it gives `None`. Once `is_done`, call
/// `finish`.
pub struct Conductor;

#[allow(unused_variables)]
impl Conductor {
    pub fn new(scenario: &Scenario, recording: Recording<'_>) -> Result<Self, Error> {
        todo!()
    }

    pub fn endless(endless: Endless) -> Self {
        todo!()
    }

    /// `now` must not go back.
    pub fn poll_action(&mut self, now: Micros) -> Option<Action> {
        todo!()
    }

    /// When `poll_action` next has work, if nothing else happens first.
    pub fn poll_timeout(&self) -> Micros {
        todo!()
    }

    /// `at` is when the call ended. Outcomes may come out of order, and up to a second behind `poll_action`'s time,
    /// and still be recorded at `at`.
    pub fn handle_outcome(&mut self, at: Micros, id: CallId, outcome: Outcome) {
        todo!()
    }

    /// At most once for each node.
    pub fn handle_usage(&mut self, usage: Usage) {
        todo!()
    }

    pub fn progress(&self) -> Progress {
        todo!()
    }

    pub fn is_done(&self) -> bool {
        todo!()
    }

    pub fn finish(self) -> Result<Report, Error> {
        todo!()
    }
}
