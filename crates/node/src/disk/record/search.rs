//! Finds the entries that pass a filter, a little at a time, as the node does nothing else meanwhile.

use std::collections::BTreeMap;
use std::ops::Range;

use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use super::Recorder;
use super::archive::{archived, archived_ahead};
use super::facts::{Fact, Noted, Subject, WallMs};
use super::index::{Span, by_shelf, scan, scan_log, shelf_key, span_key, subject_key, visitor_key, voided_key};
use crate::disk::Saver;
use crate::{Disk, DiskError};

/// Nodes on more shelves than this are found sooner in the log.
const SHELVES_MAX: usize = 32;
/// How much one search looks through. That takes about a millisecond.
const SEARCH_BYTES: usize = 128 << 10;
/// What the finding of a row counts as.
const SEEK_BYTES: usize = 1 << 10;

pub struct Filter {
    pub nodes: Option<IdSet>,
    pub subject: Option<Subject>,
    pub times: Range<WallMs>,
}

impl Filter {
    fn meets(&self, earliest: WallMs, latest: WallMs) -> bool {
        earliest < self.times.end && latest >= self.times.start
    }

    fn narrow(&self, mut entry: Noted) -> Option<Noted> {
        if !self.meets(entry.since(), entry.wall) {
            return None;
        }
        if let Some(nodes) = &self.nodes {
            entry.nodes = entry.nodes.intersection(nodes);
        }
        let is_on_subject = self.subject.is_none() || entry.fact.subject() == self.subject;
        (entry.fact.is_caveat() || (is_on_subject && !entry.nodes.is_empty())).then_some(entry)
    }
}

/// The record of a node that keeps one.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub(super) recorder: &'a Recorder,
    pub(super) disk: &'a dyn Disk,
}

impl Saver {
    pub fn record(&self) -> Option<Record<'_>> {
        Some(Record { recorder: self.recorder.as_deref()?, disk: &*self.disk })
    }
}

struct Search<'a> {
    disk: &'a dyn Disk,
    filter: &'a Filter,
    shelves: Option<Vec<u8>>,
    visit: &'a mut dyn FnMut(Noted) -> bool,
    /// The least number that has yet to be looked at.
    next: u64,
    /// It stops once this is used up.
    room: usize,
}

impl Record<'_> {
    /// Visits the entries from the number `first` on, each narrowed to the filter's nodes. Unless it has reached the end, it
    /// returns the number to go on from. If `visit` returns false, that is this entry's own.
    pub fn search(
        self,
        filter: &Filter,
        first: u64,
        visit: &mut dyn FnMut(Noted) -> bool,
    ) -> Result<Option<u64>, DiskError> {
        let shelves = filter.nodes.as_ref().map(|nodes| Vec::from_iter(by_shelf(nodes).into_keys()));
        let shelves = shelves.filter(|shelves| shelves.len() <= SHELVES_MAX);
        let mut search = Search { disk: self.disk, filter, shelves, visit, next: first, room: SEARCH_BYTES };
        if let Some(gap) = archived(self.disk)?.filter(|gap| gap.number >= first) {
            match archived_ahead(self.disk)?.is_some_and(|(earliest, latest)| filter.meets(earliest, latest)) {
                true => search.pass_on(gap.number, Some(gap), 0),
                false => search.offer(gap, 0),
            };
        }
        while search.room > 0
            && let Some(span) = search.next_span()?
        {
            search.look_through(span)?;
        }
        // The disk may already have a batch that is still out.
        if let Some(last_saved) = self.recorder.head.next.checked_sub(1) {
            search.read_log(last_saved)?;
        }
        let first = search.next;
        let is_done = search.room > 0
            && self.recorder.shown_unsaved().filter(|it| it.number >= first).all(|it| search.offer(it.clone(), 0));
        Ok((!is_done).then_some(search.next))
    }

    /// Where the search for a subject begins: at the line that this node wrote as it gave that order. Without such a line, any
    /// earlier gap may hide some of the subject's.
    pub fn first_about(self, subject: Subject) -> Result<u64, DiskError> {
        let Subject::Order(id) = subject else { return Ok(0) };
        let (mut last, mut first) = (None, None);
        scan(self.disk, [0, u64::MAX].map(|last| subject_key(subject, last)), |found: u64, _| {
            last = Some(found);
            false
        })?;
        // No entry is shorter than this.
        let from =
            last.map_or(self.recorder.head.indexed, |last| last.saturating_sub(super::index::SPAN_BYTES.end / 8));
        let mut goes_on = |entry: &Noted| {
            let is_its_issue = matches!(entry.fact, Fact::Order(_)) && entry.start == id.stream.incarnation;
            first = first.or((entry.fact.subject() == Some(subject)).then_some(if is_its_issue {
                entry.number
            } else {
                0
            }));
            first.is_none()
        };
        scan_log(self.disk, from, |entry, _| goes_on(&entry))?;
        self.recorder.shown_unsaved().all(goes_on);
        Ok(first.unwrap_or(0))
    }

    /// Oldest first.
    pub fn voided(self) -> Result<Vec<Noted>, DiskError> {
        self.kept_for_good([0, u64::MAX].map(voided_key), |entry| matches!(entry.fact, Fact::Voided { .. }))
    }

    fn kept_for_good(self, keys: [Vec<u8>; 2], is_such: impl Fn(&Noted) -> bool) -> Result<Vec<Noted>, DiskError> {
        let unsaved = self.recorder.shown_unsaved().filter(|entry| is_such(entry));
        let mut all = BTreeMap::from_iter(unsaved.map(|entry| (entry.number, entry.clone())));
        scan(self.disk, keys, |entry: Noted, _| {
            all.insert(entry.number, entry);
            true
        })?;
        Ok(all.into_values().collect())
    }

    /// The devices that have ever moved to one of these crews.
    pub fn visitors(self, crews: &IdSet) -> Result<IdSet, DiskError> {
        let mut all = Vec::new();
        for run in crews.runs() {
            scan(self.disk, [run.start, run.end].map(|crew| visitor_key(NodeId(crew), 0)), |device: u32, _| {
                all.push(device);
                true
            })?;
        }
        let is_visit = |entry: &&Noted| matches!(entry.fact, Fact::Moved { to } if crews.contains(to.0));
        all.extend(self.recorder.shown_unsaved().filter(is_visit).flat_map(|entry| entry.nodes.iter()));
        all.sort_unstable();
        Ok(all.into_iter().collect())
    }
}

impl Search<'_> {
    /// Returns whether to go on.
    fn offer(&mut self, entry: Noted, bytes: usize) -> bool {
        self.pass_on(entry.number, self.filter.narrow(entry), bytes)
    }

    fn pass_on(&mut self, number: u64, narrowed: Option<Noted>, bytes: usize) -> bool {
        let is_taken = narrowed.is_none_or(&mut *self.visit);
        self.next = number.saturating_add(is_taken.into());
        self.room = if is_taken { self.room.saturating_sub(bytes) } else { 0 };
        self.room > 0
    }

    /// It steps past those of other times.
    fn next_span(&mut self) -> Result<Option<Span>, DiskError> {
        let mut found = None;
        scan(self.disk, [self.next, u64::MAX].map(span_key), |span: Span, bytes| {
            if span.last >= self.next && self.filter.meets(span.earliest, span.latest) {
                found = Some(span);
            } else {
                self.step_past(span, bytes);
            }
            found.is_none() && self.room > 0
        })?;
        Ok(found)
    }

    fn step_past(&mut self, span: Span, bytes: usize) {
        self.next = self.next.max(span.last.saturating_add(1));
        self.room = self.room.saturating_sub(bytes);
    }

    fn look_through(&mut self, span: Span) -> Result<(), DiskError> {
        let of_span = [span.last, span.last.saturating_add(1)];
        let (mut copies, mut cost) = (BTreeMap::<u64, Noted>::new(), SEEK_BYTES);
        let mut needs_log = span.has_caveat;
        match (self.filter.subject, &self.shelves) {
            _ if needs_log => {}
            (Some(subject), _) => scan(self.disk, of_span.map(|last| subject_key(subject, last)), |_: u64, _| {
                needs_log = true;
                false
            })?,
            (None, Some(shelves)) => {
                for &shelf in shelves {
                    cost += SEEK_BYTES;
                    scan(self.disk, of_span.map(|last| shelf_key(shelf, last)), |copy: Noted, bytes| {
                        cost += bytes;
                        if let Some(copy) = self.filter.narrow(copy).filter(|copy| copy.number >= self.next) {
                            copies
                                .entry(copy.number)
                                .and_modify(|all| _ = all.nodes.insert_all(&copy.nodes))
                                .or_insert(copy);
                        }
                        true
                    })?;
                }
            }
            (None, None) => needs_log = true,
        }
        if needs_log {
            self.read_log(span.last)?;
        }
        if copies.into_values().all(|entry| self.offer(entry, 0)) && self.room > 0 {
            self.step_past(span, cost);
        }
        Ok(())
    }

    fn read_log(&mut self, last: u64) -> Result<(), DiskError> {
        if self.room == 0 {
            return Ok(());
        }
        scan_log(self.disk, self.next, |entry, bytes| entry.number <= last && self.offer(entry, bytes))
    }
}
