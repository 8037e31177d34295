//! The record's rows. The *log* has every entry in order, and all else is an index that is made from it, a *span* at a time.
//!
//! A span's own row has its earliest and latest time, as a wall clock may run backwards. Each of 128 *shelves* has a copy of the
//! span's entries about its nodes, so that one device's lines lie together, in about a hundredth of the bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use echelon_crdt::IdSet;
use echelon_incident::NodeId;
use echelon_incident::layout::{Decode, Encode, layouts};

use super::facts::{Fact, Noted, Subject, WallMs};
use crate::disk::layouts::Stored;
use crate::disk::{Row, Table, put};
use crate::{Disk, DiskError, Write};

const SHELVES: u32 = 128;
/// So many ids in a row share a shelf. A crew is then on one or two.
const SHELF_RUN: u32 = 256;
/// A span is made once so much of the log is in none. Every filtered read looks through that much. Making one takes memory in
/// proportion, so its size follows the number of devices.
pub const SPAN_BYTES: Range<u64> = 512..64 << 10;
pub const SPAN_BYTES_PER_DEVICE: u64 = 8;
/// It ends early if its copies come to this, as they do with long orders to everyone.
const COPIES_BYTES_MAX: usize = 256 << 10;
/// A row of the log is read whole, for each page that it has lines for.
const ROW_BYTES: usize = 8 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Span {
    /// The number of its last entry, which is in the keys of all its rows.
    pub last: u64,
    pub earliest: WallMs,
    pub latest: WallMs,
    pub has_caveat: bool,
}

layouts! { Stored: struct Span { last: u64, earliest: i64, latest: i64, has_caveat: bool } }

fn key(part: u8, id: &[u8], last: u64) -> Vec<u8> {
    Table::RecordIndex.key(&[&[part], id, &last.to_be_bytes()].concat())
}

pub fn archive_key() -> Vec<u8> {
    key(b'a', &[], 0)
}

pub fn archived_ahead_key() -> Vec<u8> {
    key(b'a', &[], 1)
}

pub fn span_key(last: u64) -> Vec<u8> {
    key(b's', &[], last)
}

pub fn shelf_key(shelf: u8, last: u64) -> Vec<u8> {
    key(b'n', &[shelf], last)
}

/// That row is there if the span has an entry about the subject.
pub fn subject_key(subject: Subject, last: u64) -> Vec<u8> {
    let row = match subject {
        Subject::Order(id) => Row::Command(id),
        Subject::Mayday(id) => Row::Mayday(id),
    };
    key(b'i', &row.key(), last)
}

/// That row is there if the device has ever moved to the crew. It is saved with the move's entry, and stays for good.
pub fn visitor_key(crew: NodeId, device: u32) -> Vec<u8> {
    key(b'v', &crew.0.to_be_bytes(), device.into())
}

/// That row is a copy of an entry on a voided name, and stays for good too. Earlier releases also wrote rows under `u`.
pub fn voided_key(number: u64) -> Vec<u8> {
    key(b'w', &[], number)
}

/// The part of the nodes that is on each shelf.
pub fn by_shelf(nodes: &IdSet) -> BTreeMap<u8, IdSet> {
    let mut shelves = BTreeMap::<u8, IdSet>::new();
    for mut run in nodes.runs() {
        while !run.is_empty() {
            let end = run.end.min((run.start / SHELF_RUN + 1).saturating_mul(SHELF_RUN));
            shelves.entry((run.start / SHELF_RUN % SHELVES) as u8).or_default().insert_run(run.start..end);
            run.start = end;
        }
    }
    shelves
}

/// The rows of the log for these entries, each under the number of its last, and those that stay for good.
pub fn write_log<'a>(entries: impl Iterator<Item = &'a Noted>) -> (Vec<Write>, u64) {
    let (mut writes, mut value, mut bytes) = (Vec::new(), Vec::new(), 0);
    let mut entries = entries.peekable();
    while let Some(entry) = entries.next() {
        Encode::<Stored>::encode(entry, &mut value);
        let nodes = entry.nodes.iter();
        match entry.fact {
            Fact::Moved { to } => writes.extend(nodes.map(|device| put(visitor_key(to, device), &device))),
            Fact::Voided { .. } => writes.push(put(voided_key(entry.number), entry)),
            _ => {}
        }
        if value.len() >= ROW_BYTES || entries.peek().is_none() {
            value.shrink_to_fit();
            bytes += value.len() as u64;
            writes.push(Write::Put { key: Table::Record.nth(entry.number), value: std::mem::take(&mut value) });
        }
    }
    (writes, bytes)
}

/// Visits the values in a range of keys, each with its size, until `visit` returns false. A row may hold several.
pub fn scan<T: Decode<Stored>>(
    disk: &dyn Disk,
    [from, to]: [Vec<u8>; 2],
    mut visit: impl FnMut(T, usize) -> bool,
) -> Result<(), DiskError> {
    let mut outcome = Ok(());
    disk.scan(&from, &to, &mut |_, mut bytes| {
        while let before @ 1.. = bytes.len() {
            match T::decode(&mut bytes).map(|value| visit(value, before - bytes.len())) {
                Ok(true) => {}
                Ok(false) => return false,
                Err(error) => {
                    outcome = Err(DiskError(format!("a row of the record can't be read: {error}")));
                    return false;
                }
            }
        }
        true
    })?;
    outcome
}

/// Visits the entries of the log from the number `first` on, as [`scan`] does.
pub fn scan_log(disk: &dyn Disk, first: u64, mut visit: impl FnMut(Noted, usize) -> bool) -> Result<(), DiskError> {
    let rows = [first, u64::MAX].map(|number| Table::Record.nth(number));
    scan(disk, rows, |entry: Noted, bytes| entry.number < first || visit(entry, bytes))
}

/// The index of one span, as it is made.
#[derive(Default)]
pub struct Indexing {
    pub span: Option<Span>,
    /// Of the log.
    pub bytes: u64,
    shelves: BTreeMap<u8, Vec<u8>>,
    copied: usize,
    subjects: BTreeSet<Subject>,
}

impl Indexing {
    /// The span that begins at the entry `first`.
    pub fn from(disk: &dyn Disk, first: u64) -> Result<Self, DiskError> {
        let mut index = Self::default();
        scan_log(disk, first, |entry, bytes| {
            index.add(entry, bytes);
            index.bytes < SPAN_BYTES.end && index.copied < COPIES_BYTES_MAX
        })?;
        Ok(index)
    }

    pub fn add(&mut self, mut entry: Noted, bytes: usize) {
        self.bytes += bytes as u64;
        let blank = Span { last: 0, earliest: WallMs::MAX, latest: WallMs::MIN, has_caveat: false };
        let span = self.span.get_or_insert(blank);
        (span.earliest, span.latest) = (span.earliest.min(entry.since()), span.latest.max(entry.wall));
        span.last = entry.number;
        span.has_caveat |= entry.fact.is_caveat();
        self.subjects.extend(entry.fact.subject());
        for (shelf, nodes) in by_shelf(&entry.nodes) {
            let value = self.shelves.entry(shelf).or_default();
            let before = value.len();
            entry.nodes = nodes;
            Encode::<Stored>::encode(&entry, value);
            self.copied += value.len() - before;
        }
    }

    pub fn into_rows(self) -> Vec<Write> {
        let Some(span @ Span { last, .. }) = self.span else { return Vec::new() };
        let shelves = self.shelves.into_iter().map(|(shelf, mut value)| {
            value.shrink_to_fit();
            Write::Put { key: shelf_key(shelf, last), value }
        });
        let subjects = self.subjects.into_iter().map(|subject| put(subject_key(subject, last), &last));
        shelves.chain(subjects).chain([put(span_key(last), &span)]).collect()
    }
}
