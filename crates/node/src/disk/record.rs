//! The record: what a post or a division has learned and when, and when a device has shown each order.
//!
//! It is this node's own, and no neighbour gets it. Nothing reads it but clients, so the wall clock's times in it decide nothing.
//! An entry is saved in the same batch as the rows that it tells of, and never causes a batch. So after a crash a node has either
//! both, or neither and learns it again.

mod accounts;
mod archive;
mod facts;
mod index;
mod noting;
mod search;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use echelon_crdt::{CommandId, IdSet, Incarnation, MILLISECOND, Time};
use echelon_incident::Tier;
use echelon_incident::layout::layouts;
pub use facts::{Fact, GapCause, Noted, Subject, WallMs, Wording};
use index::{Indexing, SPAN_BYTES, SPAN_BYTES_PER_DEVICE};
pub use search::{Filter, Record};

use super::layouts::Stored;
use super::{Table, get, put};
use crate::{Disk, DiskError, Write};

/// Nodes join an entry that is up to this many ms old, and take its time.
const GRAIN_MS: u64 = 100;
/// How many of the latest entries are tried for that.
const JOINABLE: usize = 16;
/// A smaller step of the wall clock gets no line.
const JUMP_MS: i64 = 1_000;

/// The row that says how far the record goes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Head {
    /// Above the number of each entry in the log.
    pub next: u64,
    /// The entries from this number on are in no span, and take so many bytes.
    indexed: u64,
    unindexed_bytes: u64,
    /// The time of the last entry.
    wall: WallMs,
    /// How many entries of the inbox the log covers.
    inbox: u64,
    /// Why the disk has rows that the log does not tell of, if it has.
    lacks: Option<GapCause>,
}

layouts! { Stored:
    struct Head { next: u64, indexed: u64, unindexed_bytes: u64, wall: i64, inbox: u64, lacks: Option<GapCause> }
}

impl Head {
    /// It follows the log's last row, and so is mostly on the same page of flash.
    fn key() -> Vec<u8> {
        Table::Record.nth(u64::MAX)
    }

    pub fn put(&self) -> Write {
        put(Self::key(), self)
    }

    /// The log's rows for these entries.
    pub fn append<'a>(&mut self, entries: impl Iterator<Item = &'a Noted>) -> Vec<Write> {
        let (writes, bytes) =
            index::write_log(entries.inspect(|last| (self.next, self.wall) = (last.number + 1, last.wall)));
        self.unindexed_bytes += bytes;
        writes
    }

    fn is_sound(&self) -> bool {
        [self.next, self.unindexed_bytes].iter().all(|&count| count < 1 << 60)
    }
}

/// For a disk that has lost any of its rows, and has numbered its inbox anew. It gives the rows to write.
pub(super) fn mend_salvaged(disk: &dyn Disk, inbox: u64) -> Result<Vec<Write>, DiskError> {
    let mut head = Head { inbox, lacks: Some(GapCause::Damage), ..Head::default() };
    index::scan(disk, [0, u64::MAX].map(index::span_key), |span: index::Span, _| {
        head.indexed = span.last.saturating_add(1);
        true
    })?;
    // No read finds an entry whose number is an archived one's.
    head.indexed = head.indexed.max(archive::archived(disk)?.map_or(0, |gap| gap.number.saturating_add(1)));
    head.next = head.indexed;
    index::scan_log(disk, head.indexed, |entry, bytes| {
        (head.next, head.unindexed_bytes) = (entry.number.saturating_add(1), head.unindexed_bytes + bytes as u64);
        true
    })?;
    Ok(vec![head.put()])
}

pub struct Recorder {
    /// As it is on the disk.
    head: Head,
    start: Incarnation,
    started_at: Time,
    is_of_device: bool,
    /// The wall clock's time at the start, as it now says. `None` until the driver has told it.
    wall_at_start: Option<WallMs>,
    unsaved: VecDeque<Noted>,
    /// About the memory that those take, and the most that they may while the disk fails.
    weight: usize,
    weight_max: usize,
    next: u64,
    /// The entries from this number on were made since the driver last told the time.
    untimed: u64,
    /// The head of the batch that is out. No entry before its `next` may change.
    out: Option<Head>,
    /// The entries for that batch's own writes, which are true only once it is saved.
    drafted: Range<u64>,
    /// Those of the batch that has just been saved, which the writes are about to note again.
    echoes: Vec<Noted>,
    /// For each order, those whom this start has given a line with its text.
    targeted: BTreeMap<CommandId, IdSet>,
    unproved: Vec<accounts::Unproved>,
    /// The radios that have been enrolled since the last tick.
    newcomers: IdSet,
    in_contact: IdSet,
    /// The time of the last entry that the disk had at the start.
    resumed_from: WallMs,
    is_disk_known_old: bool,
}

impl Recorder {
    /// `None` on the tiers that keep no record.
    fn new(tier: Tier, start: Incarnation, started_at: Time) -> Option<Self> {
        let weight_max = match tier {
            Tier::Ic => 8 << 20,
            Tier::Division => 2 << 20,
            Tier::Strike | Tier::Crew => return None,
            Tier::Device => 64 << 10,
        };
        Some(Self {
            head: Head::default(),
            start,
            started_at,
            is_of_device: tier == Tier::Device,
            wall_at_start: None,
            unsaved: VecDeque::new(),
            weight: 0,
            weight_max,
            next: 0,
            untimed: 0,
            out: None,
            drafted: 0..0,
            echoes: Vec::new(),
            targeted: BTreeMap::new(),
            unproved: Vec::new(),
            newcomers: IdSet::default(),
            in_contact: IdSet::default(),
            resumed_from: WallMs::MIN,
            is_disk_known_old: false,
        })
    }

    /// Every start is a gap, as nothing on a disk can show that it is not an old copy.
    fn resume(&mut self, disk: &dyn Disk, is_disk_empty: bool, inbox: u64) -> Result<(), DiskError> {
        let head: Option<Head> = if is_disk_empty { None } else { get(disk, &Head::key())? };
        let (cause, since) = match head {
            Some(head) if !head.is_sound() => return Err(DiskError("the head of its record is unsound".to_owned())),
            None if is_disk_empty => (GapCause::EmptyDisk, WallMs::MIN),
            None => (GapCause::Upgrade, WallMs::MIN),
            Some(Head { lacks: Some(GapCause::Damage), .. }) => (GapCause::Damage, WallMs::MIN),
            Some(head) => (head.lacks.unwrap_or(GapCause::Restart), head.wall),
        };
        self.head = head.unwrap_or(Head { inbox, wall: WallMs::MIN, ..Head::default() });
        (self.next, self.untimed, self.is_disk_known_old) = (self.head.next, self.head.next, is_disk_empty);
        self.resumed_from = since;
        self.note(self.started_at, Fact::Gap { cause, since }, &IdSet::default());
        Ok(())
    }

    fn ms(&self, now: Time) -> u64 {
        ((now - self.started_at) / MILLISECOND).unsigned_abs()
    }

    fn wall(&self, ms: u64) -> WallMs {
        self.wall_at_start.unwrap_or(0).saturating_add_unsigned(ms)
    }

    /// The driver calls this after each input, so it also dates what that input has brought.
    pub fn set_wall_clock(&mut self, now: Time, unix_us: i64) {
        let at_start = unix_us.saturating_sub(now - self.started_at).div_euclid(MILLISECOND);
        let step = self.wall_at_start.map(|before| at_start - before);
        // The two clocks are not read at the same instant.
        if step.is_none_or(|step| step.abs() > 1) {
            self.wall_at_start = Some(at_start);
            let untimed = self.unsaved.iter_mut().rev().take_while(|entry| entry.number >= self.untimed);
            untimed.for_each(|entry| entry.wall = at_start.saturating_add_unsigned(entry.ms));
        }
        if let Some(step) = step.filter(|step| step.abs() >= JUMP_MS) {
            self.note(now, Fact::Clock(step), &IdSet::default());
        }
        self.untimed = self.next;
    }

    pub fn note(&mut self, now: Time, fact: Fact, nodes: &IdSet) {
        let is_echo = |echo: &Noted| echo.fact == fact && echo.nodes.meets(nodes);
        if let Some(place) = self.echoes.iter().position(is_echo) {
            let rest = nodes.minus(&self.echoes.swap_remove(place).nodes);
            return self.note(now, fact, &rest);
        }
        if nodes.is_empty() && !fact.is_caveat() {
            return;
        }
        let (ms, sealed) = (self.ms(now), self.out.map_or(0, |head| head.next));
        let wall = self.wall(ms);
        let mut entry = Noted { number: self.next, start: self.start, ms, wall, fact, nodes: nodes.clone() };
        let mut open = self.unsaved.iter_mut().rev().take(JOINABLE).take_while(|earlier| earlier.number >= sealed);
        if self.weight > self.weight_max {
            let is_gap = |last: &&mut Noted| matches!(last.fact, Fact::Gap { cause: GapCause::FullDisk, .. });
            if let Some(gap) = open.next().filter(is_gap) {
                return (gap.ms, gap.wall) = (ms, wall);
            }
            (entry.fact, entry.nodes) = (Fact::Gap { cause: GapCause::FullDisk, since: wall }, IdSet::default());
        } else if let Some(earlier) = open.find(|earlier| earlier.fact == entry.fact || earlier.nodes.meets(nodes))
            && earlier.fact == entry.fact
            && ms - earlier.ms < GRAIN_MS
        {
            self.weight -= earlier.weight();
            earlier.nodes.insert_all(nodes);
            return self.weight += earlier.weight();
        }
        self.push(entry);
    }

    fn push(&mut self, entry: Noted) {
        (self.next, self.weight) = (self.next + 1, self.weight + entry.weight());
        if self.unsaved.len() == self.unsaved.capacity() {
            self.unsaved.reserve_exact(self.unsaved.len() / 8 + 1);
        }
        self.unsaved.push_back(entry);
    }

    fn shown_unsaved(&self) -> impl Iterator<Item = &Noted> {
        self.unsaved.iter().filter(|entry| !self.drafted.contains(&entry.number))
    }

    /// The rows for a batch that has the writes that `own` tells of.
    fn write(&mut self, now: Time, own: Vec<(Fact, IdSet)>, inbox: u64) -> Vec<Write> {
        let first = self.next;
        self.out = Some(Head { next: first, ..self.head });
        if self.weight <= self.weight_max {
            own.into_iter().for_each(|(fact, nodes)| self.note(now, fact, &nodes));
        }
        (self.drafted, self.untimed) = (first..self.next, self.next);
        self.unsaved.shrink_to_fit();
        self.out.insert(Head { inbox, lacks: None, ..self.head }).append(self.unsaved.iter())
    }

    /// For a batch that leaves the entries out, as the room that is left is for vital rows.
    fn hold_back(&mut self) {
        self.out = Some(Head { lacks: self.head.lacks.or(Some(GapCause::FullDisk)), ..self.head });
    }

    /// The rows of the next span, if one is due, and the dropping of archived ones. A device's record is short, and has none.
    fn write_index(&mut self, disk: &dyn Disk, devices: u64) -> Result<Vec<Write>, DiskError> {
        let Some(head) = self.out.as_mut().filter(|_| !self.is_of_device) else { return Ok(Vec::new()) };
        let mut writes = if head.indexed > 0 { archive::drop_first_spans(disk)? } else { Vec::new() };
        let behind = self.head.unindexed_bytes;
        let span_bytes = (devices * SPAN_BYTES_PER_DEVICE).clamp(SPAN_BYTES.start, SPAN_BYTES.end);
        if behind >= span_bytes {
            let index = Indexing::from(disk, head.indexed)?;
            head.indexed = index.span.map_or(head.indexed, |span| span.last.saturating_add(1));
            head.unindexed_bytes = index.span.map_or(0, |_| head.unindexed_bytes.saturating_sub(index.bytes));
            writes.append(&mut index.into_rows());
        }
        Ok(writes)
    }

    fn write_head(&self) -> Option<Write> {
        self.out.filter(|head| *head != self.head).map(|head| head.put())
    }

    pub(super) fn finish_batch(&mut self, is_saved: bool) {
        let Some(head) = self.out.take() else { return };
        let drafted = std::mem::take(&mut self.drafted);
        if is_saved {
            let saved = self.unsaved.drain(..self.unsaved.partition_point(|entry| entry.number < head.next));
            (self.head, self.echoes) = (head, saved.filter(|entry| drafted.contains(&entry.number)).collect());
        } else {
            self.unsaved.retain(|entry| !drafted.contains(&entry.number));
            self.join_last_gaps();
        }
        self.unsaved.shrink_to_fit();
        self.weight = self.unsaved.iter().map(Noted::weight).sum();
    }

    /// A gap can't grow while it is being written, so each refused batch may leave one more.
    fn join_last_gaps(&mut self) {
        if let [.., first, second] = self.unsaved.make_contiguous()
            && [&first.fact, &second.fact].iter().all(|it| matches!(it, Fact::Gap { cause: GapCause::FullDisk, .. }))
        {
            (first.ms, first.wall) = (second.ms, second.wall);
            self.unsaved.pop_back();
        }
    }

    /// Once the batch's writes have taken effect.
    pub fn after_batch(&mut self) {
        self.echoes = Vec::new();
    }
}
