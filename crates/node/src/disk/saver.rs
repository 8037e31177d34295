//! What has yet to be saved, and reads of what has been.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use echelon_crdt::{EventId, Incarnation, MessageId, SECOND, Sample, Time, Track, TrackId};
use echelon_incident::layout::Decode;
use echelon_incident::{NodeId, Tier};

use super::attic::Attic;
use super::batch::Batch;
use super::catalogue::Accepted;
use super::layouts::Stored;
use super::record::Recorder;
use super::schema::{Counts, InboxLine, Logged, Meta, Row, Table, critical_key, get};
use super::shown::HeldReply;
use super::unsaved::UnsavedCriticals;
use crate::{Disk, DiskError};

/// With more rows than this to save, as when its roster first comes, a device waits no longer than a unit.
const LAZY_ROWS_MAX: usize = 256;
/// A bound on what waits for a failing disk.
const HISTORY_MAX: usize = 32_768;

pub struct Saver {
    pub(super) disk: Box<dyn Disk + Send>,
    pub(super) incarnation: Incarnation,
    /// Its ledger is that of the last batch saved.
    pub meta: Meta,
    /// `None` while the disk has no catalogue of its own.
    pub(super) accepted: Option<Accepted>,
    /// Other nodes' records can be fetched again, so they wait this long and share one fsync.
    lazy_for: Time,
    pub(super) due: Time,
    pub(super) retry_at: Time,
    pub(super) dirty: BTreeSet<Row>,
    pub(super) history: Vec<Logged>,
    /// Whether history was dropped unsaved.
    pub(super) has_hole: bool,
    /// Whether the last batch was refused, or the one that is out has stalled.
    pub is_failing: bool,
    /// Whether the disk has stalled or has refused a vital batch, since it last took one.
    pub cannot_save: bool,
    /// Why the node runs without its store's rows, if it does.
    pub unread: Option<String>,
    /// Whether a row may be missing from the store unnoticed.
    pub is_unchecked: bool,
    /// The messages that came while the disk could not say whether it has them. Their rows are not written until it has.
    pub unread_messages: BTreeSet<MessageId>,
    /// Whether the last batch was refused though it was vital.
    pub(super) has_refused_vital: bool,
    /// The rows of orders and maydays that the disk has refused as they now are, and that are shown all the same.
    pub(super) refused: BTreeSet<Row>,
    /// Whether the last batch of the replica left telemetry out.
    pub(super) has_held_back: bool,
    pub(super) criticals: UnsavedCriticals,
    /// After an upgrade, the saved events that may only look like maydays.
    pub(super) lookalikes: Option<Vec<EventId>>,
    /// The entries of the inbox that follow those on the disk.
    pub(super) lines: VecDeque<InboxLine>,
    /// By their places, the saved entries of the commands that are held.
    pub(super) held_lines: BTreeMap<u64, InboxLine>,
    /// The start that last ran on this disk, and what it left. Its readers need no read to go on.
    last_start: (Incarnation, Counts),
    /// Replies that show rows in `dirty`.
    pub(super) replies: Vec<HeldReply>,
    pub(super) out: Option<Batch>,
    pub attic: Attic,
    /// `None` on the tiers that keep no record.
    pub recorder: Option<Box<Recorder>>,
}

impl Saver {
    pub fn new(disk: Box<dyn Disk + Send>, incarnation: Incarnation, meta: Meta, tier: Tier) -> Self {
        Self {
            disk,
            incarnation,
            lazy_for: if tier == Tier::Device { 30 * SECOND } else { SECOND },
            due: meta.clock,
            retry_at: meta.clock,
            last_start: (meta.ledger.incarnation, meta.ledger.counts),
            meta,
            accepted: None,
            dirty: BTreeSet::new(),
            history: Vec::new(),
            has_hole: false,
            is_failing: false,
            cannot_save: false,
            unread: None,
            is_unchecked: false,
            unread_messages: BTreeSet::new(),
            has_refused_vital: false,
            refused: BTreeSet::new(),
            has_held_back: false,
            criticals: UnsavedCriticals::default(),
            lookalikes: None,
            lines: VecDeque::new(),
            held_lines: BTreeMap::new(),
            replies: Vec::new(),
            out: None,
            attic: Attic::default(),
            recorder: None,
        }
    }

    pub fn replace_disk(&mut self, disk: Box<dyn Disk + Send>) -> Box<dyn Disk + Send> {
        self.unread = None;
        std::mem::replace(&mut self.disk, disk)
    }

    pub fn disk_mut(&mut self) -> &mut Box<dyn Disk + Send> {
        &mut self.disk
    }

    pub fn due(&self) -> Option<Time> {
        self.out.is_none().then(|| if self.may_use_reserve() { self.due } else { self.due.max(self.retry_at) })
    }

    pub fn save_soon(&mut self, now: Time) {
        self.due = self.due.min(now);
    }

    fn awaits_a_read(&self, row: Row) -> bool {
        matches!(row, Row::Message(id, _) if self.unread_messages.contains(&id))
    }

    pub fn mark(&mut self, now: Time, row: Row) {
        if self.awaits_a_read(row) {
            return;
        }
        if let Row::Track(id) = row
            && self.attic.recalled.remove(&id)
        {
            self.dirty.insert(Row::Past(id.device));
        }
        self.dirty.insert(row);
        self.refused.remove(&row);
        let wait = if self.dirty.len() > LAZY_ROWS_MAX { SECOND } else { self.lazy_for };
        self.due = self.due.min(now + wait);
    }

    /// False for a while after a refused batch.
    pub fn may_retry(&self, now: Time) -> bool {
        self.retry_at <= now
    }

    pub fn is_idle(&self) -> bool {
        self.out.is_none()
    }

    pub fn is_dirty(&self, row: Row) -> bool {
        self.dirty.contains(&row)
    }

    /// Whether no row of this kind is waiting or being written.
    pub fn has_saved(&self, is_of_kind: impl Fn(Row) -> bool) -> bool {
        !self.dirty.iter().chain(self.out.iter().flat_map(|batch| &batch.rows)).any(|&row| is_of_kind(row))
    }

    pub fn has_saved_row(&self, row: Row) -> bool {
        !self.is_dirty(row)
            && !self.awaits_a_read(row)
            && !self.out.as_ref().is_some_and(|batch| batch.rows.contains(&row))
    }

    /// Those of a unit's streams that are saved.
    pub fn sweeps_by(&self, unit: NodeId) -> Result<Vec<std::sync::Arc<echelon_crdt::Sweep>>, DiskError> {
        let mut all = Vec::new();
        let visit = |(stream, sweep): (echelon_crdt::StreamId, _)| all.extend((stream.issuer == unit).then_some(sweep));
        Table::Sweeps.each(&*self.disk, |_| true, visit)?;
        Ok(all)
    }

    /// Visits the saved tracks of one device.
    pub fn each_track(&self, device: NodeId, mut visit: impl FnMut(TrackId, Track)) -> Result<(), DiskError> {
        self.scan_tracks(*TrackId::all_of(device).start(), |id, track| {
            if id.device == device {
                visit(id, track);
            }
            id.device == device
        })
    }

    pub fn unmark(&mut self, row: Row) {
        self.dirty.remove(&row);
        self.refused.remove(&row);
    }

    pub fn log(&mut self, now: Time, entry: Logged) {
        self.history.push(entry);
        self.due = self.due.min(now + self.lazy_for.min(SECOND));
        self.bound_history();
    }

    pub(super) fn bound_history(&mut self) {
        if self.history.len() > HISTORY_MAX {
            (self.history, self.has_hole) = (Vec::new(), true);
        }
    }

    /// Returns false if too many are waiting already.
    pub fn keep_critical(&mut self, now: Time, id: EventId, sample: Sample) -> bool {
        let has_room = self.criticals.add(id, sample);
        if has_room {
            self.mark(now, Row::Track(id.track));
            self.save_soon(now);
        }
        has_room
    }

    pub fn get<T: Decode<Stored>>(&self, key: &[u8]) -> Result<Option<T>, DiskError> {
        get(&*self.disk, key)
    }

    /// Visits a numbered table from `first` up to `end`, until `visit` returns false. Returns where it stopped.
    pub fn scan<T: Decode<Stored>>(
        &self,
        table: Table,
        first: u64,
        end: u64,
        mut visit: impl FnMut(T) -> bool,
    ) -> Result<u64, DiskError> {
        let mut next = first;
        if first < end {
            table.scan(&*self.disk, &table.nth(first), |value, _| {
                next += 1;
                visit(value) && next < end
            })?;
        }
        Ok(next)
    }

    /// Whether that start ran on this disk.
    pub fn has_run(&self, start: Incarnation) -> bool {
        [self.incarnation, self.meta.ledger.incarnation].contains(&start)
            || matches!(self.get::<Counts>(&Table::Starts.key(&start)), Ok(Some(_)))
    }

    /// Times saved by an earlier start are unknown now.
    pub fn is_this_start(&self, incarnation: Incarnation) -> bool {
        incarnation == self.incarnation
    }

    pub fn critical(&self, id: EventId) -> Result<Option<Sample>, DiskError> {
        if let Some(sample) = self.criticals.get(id) {
            return Ok(Some(sample.clone()));
        }
        let saved: Option<(Incarnation, Sample)> = self.get(&critical_key(id))?;
        Ok(saved.map(|(by, sample)| Sample { at: sample.at.filter(|_| self.is_this_start(by)), ..sample }))
    }

    /// How long the log of critical events is for clients. If they can't be saved, it is better to show them unsaved.
    pub fn criticals_shown(&self) -> u64 {
        self.meta.ledger.counts.criticals + self.criticals.shown() as u64
    }

    /// Visits that log from `first` on, until `visit` returns false. Returns where it stopped.
    pub fn scan_criticals(&self, first: u64, mut visit: impl FnMut(EventId) -> bool) -> Result<u64, DiskError> {
        let (saved, mut goes_on) = (self.meta.ledger.counts.criticals, true);
        let mut next = self.scan(Table::CriticalOrder, first, saved, |id| {
            goes_on = visit(id);
            goes_on
        })?;
        let mut unsaved = self.criticals.iter().skip(next.saturating_sub(saved) as usize);
        while goes_on
            && (saved..self.criticals_shown()).contains(&next)
            && let Some((id, _)) = unsaved.next()
        {
            (goes_on, next) = (visit(id), next + 1);
        }
        Ok(next)
    }

    /// How far the numbered tables are as they were when that start knew them. A restored disk numbers on from where
    /// its copy was made, so a reader's place counts only up to there.
    pub fn shared_with(&self, incarnation: Incarnation) -> Result<Counts, DiskError> {
        if incarnation == self.incarnation {
            let counts = self.meta.ledger.counts;
            let criticals = counts.criticals + self.criticals.len() as u64;
            return Ok(Counts { inbox: self.lines_shown(), criticals, ..counts });
        }
        if incarnation == self.last_start.0 {
            return Ok(self.last_start.1);
        }
        Ok(self.get(&Table::Starts.key(&incarnation))?.unwrap_or_default())
    }
}
