//! Keeps the tables that a start reads as small on the last day of a season as on the second, by moving rows out of them.
//!
//! Of a device that has started often, the tracks whose every value has been replaced go to a table of old ones, and one row has their
//! sum. Of a radio that has gone home, all tracks go there, its enrolment goes likewise, and it gets a place among the
//! [resting](crate::replica::Resting).
//!
//! A track that comes back into memory may be saved again, in the usual table, where it then hides its old copy. So its device's
//! sum is first marked as unknown, and readers go through all its tracks until the next move has added them up again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use echelon_crdt::{IdSet, Time, Track, TrackId};
use echelon_incident::layout::layouts;
use echelon_incident::{Amendment, AmendmentId, NodeId};

use super::layouts::Stored;
use super::schema::decode;
use super::{Row, Saver, Saving, Table, get, put};
use crate::replica::{Hashing, Past, Replica, Rest, Resting, Sum, Unfolding, replaced};
use crate::{Disk, DiskError, Visit, Write};

/// How many rows one batch looks at. An order that comes meanwhile waits a few ms for that.
const BATCH_ROWS: usize = 2_048;
/// What the finding of a device's rows counts as.
const DEVICE_ROWS: usize = 32;
/// How many of one device's tracks are in memory at once, to be moved.
const MOVED_MAX: usize = 256;

/// The letters of the tables that a start reads whole, and that have a row or so for each device.
pub const LONG_READS_AT_START: [u8; 7] = {
    use Table::*;
    [TreeChanges as u8, Clearings as u8, Resting as u8, Amendments as u8, Cards as u8, Pasts as u8, Tracks as u8]
};

/// With `None` for a sum that is unknown.
pub type PastRow = (NodeId, Option<Sum>);

layouts! { Stored: struct Sum { events: u64, digests: (u64, u64), starts: u32, criticals: u32, ranks: (IdSet, Vec<u32>) } }

#[derive(Default)]
pub struct Attic {
    /// Whether the disk may have old tracks.
    pub is_used: bool,
    /// The devices that have rows to move: of earlier starts, and all.
    pub restarted: IdSet,
    pub gone: IdSet,
    /// Tracks in memory that may be old ones. A change to one makes its sum unknown.
    pub recalled: BTreeSet<TrackId>,
    /// Those whose rows the batch that is out moves, and the blocks that it writes.
    moving: IdSet,
    blocks: Vec<Vec<u8>>,
}

fn under(table: Table, key: &[u8]) -> Vec<u8> {
    table.key(&key[1..])
}

/// A disk on which the old tracks seem to be among the others.
pub struct AllTracks<'a>(pub &'a (dyn Disk + 'a));

impl Disk for AllTracks<'_> {
    /// Rows are only moved away from the usual table, which is read first, so a batch that lands meanwhile hides none.
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        if from.first() != Some(&(Table::Tracks as u8)) {
            return self.0.scan(from, to, visit);
        }
        let old = |key: &[u8]| [&[key[0] + (Table::OldTracks as u8 - Table::Tracks as u8)], &key[1..]].concat();
        let (mut next, mut goes_on) = (from.to_vec(), true);
        loop {
            let mut usual = None;
            self.0.scan(&next, to, &mut |key, value| usual.replace((key.to_vec(), value.to_vec())).is_some())?;
            self.0.scan(&old(&next), &old(usual.as_ref().map_or(to, |(key, _)| key)), &mut |key, value| {
                goes_on = visit(&under(Table::Tracks, key), value);
                goes_on
            })?;
            let Some((key, _)) = usual.filter(|(key, value)| goes_on && visit(key, value)) else { return Ok(()) };
            next = [&key[..], &[0]].concat();
        }
    }
}

/// For a disk whose tracks or enrolments are about to be rewritten. It gives the rows to write before that.
pub(super) fn forget_sums(disk: &dyn Disk) -> Result<Vec<Write>, DiskError> {
    let (mut writes, mut devices) = (Vec::new(), BTreeSet::new());
    for table in [Table::Pasts, Table::Resting, Table::OldEnrolments, Table::OldTracks] {
        disk.scan(&table.key(&[]), &[table as u8 + 1], &mut |key, value| {
            match table {
                Table::OldTracks => devices.extend(decode::<NodeId>(value)),
                _ => writes.push(Write::Delete { key: key.to_vec() }),
            }
            if table == Table::OldEnrolments {
                writes.push(Write::Put { key: under(Table::Amendments, key), value: value.to_vec() });
            }
            true
        })?;
    }
    Ok(writes.into_iter().chain(devices.into_iter().map(|device| put_past(device, None))).collect())
}

pub(super) fn put_past(device: NodeId, sum: Option<Sum>) -> Write {
    put(Row::Past(device).key(), &(device, sum))
}

fn each_in(
    disk: &dyn Disk,
    table: Table,
    device: NodeId,
    mut visit: impl FnMut(TrackId, Track),
) -> Result<(), DiskError> {
    table.scan(disk, &table.key(&device.0.to_be_bytes()), |(id, track): (TrackId, Track), _| {
        (id.device == device).then(|| visit(id, track)).is_some()
    })
}

impl Saver {
    /// Visits the saved tracks from this one on, until `visit` returns false.
    pub fn scan_tracks(&self, from: TrackId, mut visit: impl FnMut(TrackId, Track) -> bool) -> Result<(), DiskError> {
        let visit = |(id, track), _| visit(id, track);
        self.with_all_tracks(|disk| Table::Tracks.scan(disk, &Row::Track(from).key(), visit))
    }

    /// From memory, or else from the disk.
    pub fn track(&self, replica: &Replica, id: TrackId) -> Result<Option<Track>, DiskError> {
        if let Some(track) = replica.tracks().get(&id) {
            return Ok(Some(track.clone()));
        }
        let saved: Option<(TrackId, Track)> = self.with_all_tracks(|disk| get(disk, &Row::Track(id).key()))?;
        Ok(saved.map(|(_, track)| track))
    }

    fn with_all_tracks<T>(&self, read: impl FnOnce(&dyn Disk) -> T) -> T {
        if self.attic.is_used { read(&AllTracks(&*self.disk)) } else { read(&*self.disk) }
    }

    /// From memory, or else from the disk.
    pub fn amendment(&self, replica: &Replica, id: AmendmentId) -> Result<Option<Arc<Amendment>>, DiskError> {
        match replica.amendments.record(id) {
            None if replica.holds_amendment(id) => self.get(&under(Table::OldEnrolments, &Row::Amendment(id).key())),
            held => Ok(held.cloned()),
        }
    }

    /// Visits the enrolments of the resting radios.
    pub fn each_resting_enrolment(
        &self,
        replica: &Replica,
        mut visit: impl FnMut(Arc<Amendment>),
    ) -> Result<(), DiskError> {
        Table::OldEnrolments.scan(&*self.disk, &Table::OldEnrolments.key(&[]), |enrolment: Arc<Amendment>, _| {
            let id = enrolment.id();
            if replica.resting.get(id.device).is_some_and(|rest| rest.enrolment_id() == Some(id)) {
                visit(enrolment);
            }
            true
        })
    }

    /// Before any track of the device that may be an old one comes back into memory.
    fn forget_sum(&mut self, now: Time, device: NodeId) {
        if self.attic.is_used {
            self.mark(now, Row::Past(device));
        }
    }

    /// All of a device's tracks that are on the disk alone.
    pub fn unfolding(&mut self, now: Time, replica: &Replica, device: NodeId) -> Result<Unfolding, DiskError> {
        let is_summed = !(self.attic.moving.contains(device.0) || replica.is_asleep(device));
        let sum = if is_summed { self.sum_of_old_tracks(device)? } else { None };
        let mut unfolding = Unfolding::after(sum.clone().unwrap_or_default());
        let add = |id, track| _ = (!replica.tracks().contains_key(&id)).then(|| unfolding.add(id, track));
        if sum.is_some() {
            each_in(&*self.disk, Table::Tracks, device, add)?;
        } else {
            self.each_track(device, add)?;
            self.forget_sum(now, device);
        }
        Ok(unfolding)
    }

    fn sum_of_old_tracks(&self, device: NodeId) -> Result<Option<Past>, DiskError> {
        if !self.has_saved_row(Row::Past(device)) {
            return Ok(None);
        }
        let row: Option<PastRow> = if self.attic.is_used { self.get(&Row::Past(device).key())? } else { None };
        Ok(row.map_or(Some(Past::default()), |(_, sum)| sum.map(Past::from)))
    }

    /// For a batch that has been saved, or refused. `is_busy` says whether a link has yet to send a track.
    pub fn finish_moving(&mut self, now: Time, replica: &mut Replica, is_busy: impl Fn(TrackId) -> bool) {
        let (moved, blocks) = (std::mem::take(&mut self.attic.moving), std::mem::take(&mut self.attic.blocks));
        for block in blocks.iter().filter(|_| !self.is_failing).collect::<Vec<_>>() {
            for device in replica.load_resting(block).unwrap_or_default().intersection(&moved).iter().map(NodeId) {
                let mut ids = replica.tracks().range(TrackId::all_of(device)).map(|(&id, _)| id);
                if self.is_dirty(Row::Past(device)) || ids.any(|id| self.is_dirty(Row::Track(id)) || is_busy(id)) {
                    self.forget_sum(now, device);
                } else {
                    replica.put_to_sleep(&IdSet::of(device.0));
                }
            }
            // One may have been made void while the batch was out.
            let least = Row::OldEnrolment(AmendmentId { device: NodeId(0), tag: 0 });
            let void = self
                .dirty
                .range(least..)
                .map_while(|row| if let Row::OldEnrolment(id) = *row { Some(id) } else { None });
            void.for_each(|id| replica.resting.drop_enrolment(id));
        }
    }
}

/// The moves of one batch.
struct Moving<'a> {
    saver: &'a Saver,
    replica: &'a Replica,
    /// Those that the batch saves anew.
    rows: &'a BTreeSet<Row>,
    /// The moved tracks that are.
    in_memory: Vec<TrackId>,
    writes: Vec<Write>,
    rows_read: usize,
    resting: BTreeMap<u32, Vec<Rest<'a>>>,
}

impl<'a> Moving<'a> {
    /// Returns whether it has more to move. If it fails, it has added no write.
    fn add(&mut self, device: NodeId, has_gone: bool) -> Result<bool, DiskError> {
        let (mut ids, mut tracks) = (BTreeSet::new(), Vec::new());
        each_in(&*self.saver.disk, Table::Tracks, device, |id, track| {
            ids.insert(id);
            tracks.extend((tracks.len() < MOVED_MAX).then_some((id, track)));
        })?;
        self.rows_read += ids.len();
        let (has_more, in_memory) = (ids.len() > tracks.len(), self.replica.tracks());
        if has_gone && !has_more {
            self.rest(device)?;
        } else if self.replica.resting.get(device).is_none()
            && in_memory
                .range(TrackId::all_of(device))
                .all(|(id, _)| ids.contains(id) || self.saver.attic.recalled.contains(id))
        {
            tracks.sort_by_key(|(id, track)| (track.rank, *id));
            let spent = replaced(tracks.iter().map(|(id, track)| (*id, track)));
            tracks.retain(|(id, _)| spent.contains(id) && !self.rows.contains(&Row::Track(*id)));
            let mut past = self.sum(device, &ids)?;
            tracks.iter().for_each(|(id, track)| past.fold(*id, track));
            self.writes.push(put_past(device, Some(past.into())));
            // Late news may have brought back one that had seemed to be replaced.
            let staying = ids.iter().filter(|id| !has_more && !spent.contains(id));
            self.writes
                .extend(staying.map(|&id| Write::Delete { key: under(Table::OldTracks, &Row::Track(id).key()) }));
            self.in_memory.extend(tracks.iter().map(|&(id, _)| id).filter(|id| in_memory.contains_key(id)));
        } else {
            return Ok(false);
        }
        for (id, track) in &tracks {
            let key = Row::Track(*id).key();
            self.writes.extend([put(under(Table::OldTracks, &key), &(id, track)), Write::Delete { key }]);
        }
        Ok(has_more && !tracks.is_empty())
    }

    /// Of the old tracks that are not `hidden`.
    fn sum(&mut self, device: NodeId, hidden: &BTreeSet<TrackId>) -> Result<Past, DiskError> {
        if let Some(known) = self.saver.sum_of_old_tracks(device)? {
            return Ok(known);
        }
        let mut past = Past::default();
        each_in(&*self.saver.disk, Table::OldTracks, device, |id, track| {
            self.rows_read += 1;
            (!hidden.contains(&id)).then(|| past.fold(id, &track));
        })?;
        Ok(past)
    }

    fn rest(&mut self, device: NodeId) -> Result<(), DiskError> {
        let mut hashing = Hashing::default();
        self.saver.each_track(device, |id, track| {
            self.rows_read += 1;
            hashing.add(id, track);
        })?;
        let mut enrolment = self.replica.resting.get(device).and_then(|rest| rest.enrolment);
        if let Some((amendment, listed)) = self.replica.amendments.lone_enrolment(device) {
            let key = Row::Amendment(amendment.id()).key();
            self.writes.extend([put(under(Table::OldEnrolments, &key), amendment), Write::Delete { key }]);
            enrolment = Some((amendment.id().tag, &listed.name, &listed.kind, listed.capabilities.clone()));
        }
        self.writes.push(Write::Delete { key: Row::Past(device).key() });
        let rest = Rest { device: device.0, tracks: hashing.finish(), enrolment };
        self.resting.entry(Resting::block_of(device)).or_default().push(rest);
        Ok(())
    }
}

impl Saving<'_> {
    /// For a batch that no client waits for, and that has these rows. A device that has one of them waits for a later batch.
    pub(super) fn move_to_attic(&mut self, rows: &BTreeSet<Row>) -> Vec<Write> {
        let (saver, replica) = (&*self.saver, self.replica);
        let mut moving = Moving {
            saver,
            replica,
            rows,
            in_memory: Vec::new(),
            writes: Vec::new(),
            rows_read: 0,
            resting: BTreeMap::new(),
        };
        let (mut moved, mut done) = (IdSet::default(), IdSet::default());
        for device in IdSet::union([&saver.attic.restarted, &saver.attic.gone]).iter().map(NodeId) {
            let (has_gone, tracks) = (saver.attic.gone.contains(device.0), TrackId::all_of(device));
            let amendments = [0, u32::MAX].map(|tag| Row::Amendment(AmendmentId { device, tag }));
            let is_changing = |[first, last]: [Row; 2]| rows.range(first..=last).next().is_some();
            let is_restless = is_changing([*tracks.start(), *tracks.end()].map(Row::Track)) || is_changing(amendments);
            if rows.contains(&Row::Past(device)) || (has_gone && is_restless) {
                continue;
            }
            let before = moving.writes.len();
            let has_more = moving.add(device, has_gone).inspect_err(|_| self.counters.disk_errors += 1);
            if has_more != Ok(true) {
                done.insert(device.0);
            }
            if moving.writes.len() > before {
                moved.insert(device.0);
            }
            moving.rows_read += DEVICE_ROWS;
            if moving.rows_read >= BATCH_ROWS {
                break;
            }
        }
        let Moving { mut writes, resting, in_memory, .. } = moving;
        let mut blocks = Vec::new();
        for (block, new) in resting {
            let value = replica.resting.pack(block, &new);
            blocks.push(value.clone());
            writes.push(Write::Put { key: Table::Resting.key(&block.to_be_bytes()), value });
        }
        let attic = &mut self.saver.attic;
        attic.recalled.retain(|id| replica.tracks().contains_key(id));
        attic.recalled.extend(in_memory);
        (attic.restarted, attic.gone) = (attic.restarted.minus(&done), attic.gone.minus(&done));
        (attic.is_used, attic.moving, attic.blocks) = (attic.is_used || !moved.is_empty(), moved, blocks);
        writes
    }
}
