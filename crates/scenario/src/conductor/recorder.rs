//! Puts records in time order, and hands them to the judge.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;

use echelon_checker::Checker;
use echelon_checker::history::{Entry, Record};

use super::judge::{Batch, Judge};
use crate::file::goodput_terms;
use crate::{Chart, Error, LinkEnds, LinkGraph, LinkState, MILLISECOND, Micros, SECOND, Scenario};

/// How long a record is held, so that one stamped earlier can still go before it.
pub(super) const HOLD: Micros = SECOND;
const BATCH_SPAN: Micros = 100 * MILLISECOND;

/// What the checker must know of the driver, and where the history goes.
#[derive(Debug, Clone, Copy)]
pub struct Recording<'a> {
    /// The nodes' setting.
    pub telemetry_cap_kib: u32,
    /// A JSON Lines file to write.
    pub history: Option<&'a Path>,
}

pub(super) struct Recorder {
    /// Without one, records wait here until they are taken.
    judge: Option<Judge>,
    /// In time order. Boxes keep an insertion from moving whole records.
    held: VecDeque<(Micros, Box<Record>)>,
    released_until: Micros,
    /// The judge has stopped on an error, so the run is over.
    failed: bool,
    whole_link: LinkState,
    /// The pairs that the history last gave as anything but whole, whether or not they still have a link.
    faulty_links: BTreeMap<LinkEnds, LinkState>,
    last_link_at: Micros,
}

impl Recorder {
    pub(super) fn new(scenario: &Scenario, recording: Recording<'_>) -> Result<Self, Error> {
        let header = Record { at_us: 0, entry: Entry::Header(scenario.header(recording.telemetry_cap_kib)) };
        Ok(Self { judge: Some(Judge::start(&header, recording.history)?), ..Self::unjudged(scenario) })
    }

    pub(super) fn unjudged(scenario: &Scenario) -> Self {
        Self {
            judge: None,
            held: VecDeque::new(),
            released_until: 0,
            failed: false,
            whole_link: LinkState::whole(scenario.link),
            faulty_links: BTreeMap::new(),
            last_link_at: 0,
        }
    }

    pub(super) fn take(&mut self) -> Vec<Record> {
        self.held.drain(..).map(|(_, record)| *record).collect()
    }

    /// Records with the same time keep the order in which they were given.
    pub(super) fn record(&mut self, at: Micros, entry: Entry) {
        let at_us = at.max(self.released_until);
        let place = match self.held.back() {
            Some(&(last, _)) if last > at_us => self.held.partition_point(|&(other, _)| other <= at_us),
            _ => self.held.len(),
        };
        self.held.insert(place, (at_us, Box::new(Record { at_us, entry })));
    }

    /// For a record that is a difference from an earlier one, which it must not pass.
    pub(super) fn record_in_turn(&mut self, at: Micros, entry: Entry) {
        self.last_link_at = self.last_link_at.max(at);
        self.record(self.last_link_at, entry);
    }

    /// Records how a link differs from what the history last said of that pair.
    pub(super) fn record_link(&mut self, at: Micros, tree: &Chart, ends: LinkEnds, new: LinkState) {
        let old =
            if new == self.whole_link { self.faulty_links.remove(&ends) } else { self.faulty_links.insert(ends, new) };
        let old = old.unwrap_or(self.whole_link);
        if old == new {
            return;
        }
        let LinkEnds { lower, upper } = ends;
        let link = goodput_terms(&new.conditions);
        for (from, to, was_cut, cut) in
            [(lower, upper, old.cut_up, new.cut_up), (upper, lower, old.cut_down, new.cut_down)]
        {
            if link != goodput_terms(&old.conditions) {
                self.record_in_turn(at, Entry::Conditions { from: tree.name(from), to: tree.name(to), link });
            }
            if cut != was_cut {
                self.record_in_turn(at, Entry::Link { from: tree.name(from), to: tree.name(to), up: !cut });
            }
        }
    }

    /// For a pair that has no link any more.
    pub(super) fn forget_link(&mut self, at: Micros, tree: &Chart, ends: LinkEnds) {
        self.record_link(at, tree, ends, self.whole_link);
    }

    /// At the heal, for the pairs whose link went away while it was faulty.
    pub(super) fn record_lost_links_whole(&mut self, at: Micros, graph: &LinkGraph) {
        for ends in Vec::from_iter(self.faulty_links.keys().copied().filter(|&ends| !graph.has_link(ends))) {
            self.forget_link(at, graph.tree(), ends);
        }
    }

    /// Passes on what no later record can come before.
    pub(super) fn release(&mut self, now: Micros) {
        // Waking the judge for each record would cost more than judging it.
        if self.held.front().is_some_and(|&(at, _)| at + HOLD + BATCH_SPAN <= now) {
            self.release_until(now - HOLD);
        }
    }

    pub(super) fn release_until(&mut self, until: Micros) {
        let Some(judge) = &self.judge else { return };
        let count = self.held.partition_point(|&(at, _)| at <= until);
        let batch: Batch = self.held.drain(..count).collect();
        if let Some(&(last, _)) = batch.last() {
            self.released_until = last;
            self.failed |= judge.feed(batch).is_none();
        }
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failed
    }

    /// The heal must be at least [`HOLD`] ago.
    pub(super) fn quiet_until(&mut self, now: Micros) -> Micros {
        self.release_until(now - HOLD);
        let Some(judge) = &self.judge else { return now };
        let until = judge.quiet_until();
        self.failed |= until.is_none();
        until.unwrap_or(now)
    }

    /// Gives the checker once it has every record and the file is complete.
    pub(super) fn close(mut self) -> Result<Checker, Error> {
        self.release_until(Micros::MAX);
        self.judge.expect("a share is judged with the others").close()
    }
}
