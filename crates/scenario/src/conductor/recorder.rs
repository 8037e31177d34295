//! Puts records in time order, and hands them to the checker and the history file.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use echelon_checker::history::{self, Entry, Header, Record};
use echelon_checker::{Checker, Writer};
use echelon_incident::Tree;
use echelon_radio::LinkConditions;

use crate::{Error, LinkEnds, LinkState, Micros, Report, SECOND, Scenario};

/// How long a record is held, so that one stamped earlier can still go before it.
pub(super) const HOLD: Micros = SECOND;

/// What the checker must know of the driver, and where the history goes.
#[derive(Debug, Clone, Copy)]
pub struct Recording<'a> {
    /// The nodes' setting.
    pub telemetry_cap_kib: u32,
    /// A JSON Lines file to write.
    pub history: Option<&'a Path>,
}

pub(super) struct Recorder {
    checker: Checker,
    file: Option<(PathBuf, Writer<BufWriter<File>>)>,
    /// In time order. Boxes keep an insertion from moving whole records.
    held: VecDeque<(Micros, Box<Record>)>,
    released_until: Micros,
    /// The first one. The run ends with it.
    error: Option<Error>,
    whole_link: LinkState,
    /// The pairs that the history last gave as anything but whole, whether or not they still have a link.
    faulty_links: BTreeMap<LinkEnds, LinkState>,
    last_link_at: Micros,
}

impl Recorder {
    pub(super) fn new(scenario: &Scenario, recording: Recording<'_>) -> Result<Self, Error> {
        let header = Header {
            shape: scenario.shape,
            neighbours: scenario.neighbours,
            link: goodput_terms(&scenario.link),
            catalogue: scenario.settings().catalogue,
            telemetry_cap_kib: recording.telemetry_cap_kib,
            seed: scenario.seed,
        };
        let header = Record { at_us: 0, entry: Entry::Header(header) };
        let open = |path: &Path| {
            let mut writer = Writer::new(BufWriter::new(File::create(path)?));
            writer.write(&header)?;
            Ok((path.to_owned(), writer))
        };
        Ok(Self {
            checker: Checker::new(&header)?,
            file: recording.history.map(|path| open(path).map_err(Error::file(path))).transpose()?,
            held: VecDeque::new(),
            released_until: 0,
            error: None,
            whole_link: LinkState::whole(scenario.link),
            faulty_links: BTreeMap::new(),
            last_link_at: 0,
        })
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

    /// Records how a link differs from what the history last said of that pair.
    pub(super) fn record_link(&mut self, at: Micros, tree: &Tree, ends: LinkEnds, new: LinkState) {
        let old =
            if new == self.whole_link { self.faulty_links.remove(&ends) } else { self.faulty_links.insert(ends, new) };
        let old = old.unwrap_or(self.whole_link);
        if old == new {
            return;
        }
        // Each record is a difference from the one before, so they must not pass each other.
        self.last_link_at = self.last_link_at.max(at);
        let LinkEnds { lower, upper } = ends;
        let link = goodput_terms(&new.conditions);
        for (from, to, was_cut, cut) in
            [(lower, upper, old.cut_up, new.cut_up), (upper, lower, old.cut_down, new.cut_down)]
        {
            if link != goodput_terms(&old.conditions) {
                self.record(self.last_link_at, Entry::Conditions { from: tree.name(from), to: tree.name(to), link });
            }
            if cut != was_cut {
                self.record(self.last_link_at, Entry::Link { from: tree.name(from), to: tree.name(to), up: !cut });
            }
        }
    }

    /// At the heal, for the pairs whose link went away while it was faulty.
    pub(super) fn record_all_links_whole(&mut self, at: Micros, tree: &Tree) {
        while let Some((&ends, _)) = self.faulty_links.first_key_value() {
            self.record_link(at, tree, ends, self.whole_link);
        }
    }

    pub(super) fn release(&mut self, until: Micros) {
        while let Some((at, record)) = self.held.pop_front_if(|(at, _)| *at <= until) {
            self.released_until = at;
            if self.error.is_none() {
                self.error = self.pass_on(&record).err();
            }
        }
    }

    fn pass_on(&mut self, record: &Record) -> Result<(), Error> {
        if let Some((path, writer)) = &mut self.file {
            writer.write(record).map_err(Error::file(path))?;
        }
        Ok(self.checker.feed(record)?)
    }

    pub(super) fn has_failed(&self) -> bool {
        self.error.is_some()
    }

    /// Only once the heal's record has been released.
    pub(super) fn quiet_until(&mut self) -> Micros {
        self.checker.quiet_until_us()
    }

    pub(super) fn finish(mut self) -> Result<Report, Error> {
        self.release(Micros::MAX);
        if let Some((path, writer)) = &mut self.file {
            writer.flush().map_err(Error::file(path))?;
        }
        self.error.map_or_else(|| Ok(self.checker.finish()), Err)
    }
}

fn goodput_terms(&LinkConditions { kbps, loss, corrupt, duplex, .. }: &LinkConditions) -> history::LinkConditions {
    history::LinkConditions { kbps, loss, corrupt, duplex }
}
