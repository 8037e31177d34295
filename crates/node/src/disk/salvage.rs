//! Makes a disk that has lost any of its rows agree with itself again.
//!
//! A node allows for a disk that is old, but trusts its numbered tables to have no gaps, and its tracks to list just the
//! critical events that it holds. All else that is missing comes back from its neighbours, as after any start.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{CommandId, Entry, IdSet, Incarnation, Sample, Time, Track, TrackId};
use echelon_incident::layout::{self, Decode};
use echelon_incident::{Credentials, Incident, NodeId, Topology};

use super::layouts::Stored;
use super::maydays::is_sound_mayday;
use super::schema::{CardParts, FORMAT_VERSION, InboxLine, Ledger, Logged, Meta, Row, Table, decode, get, put};
use super::sound;
use crate::replica::is_sound_clearing;
use crate::{Disk, DiskError, Write};

const CHUNK_ENTRIES: usize = 256;

/// The batch to write to a salvaged disk before a node starts on it. A disk that is another node's, or of a newer
/// format, stays so.
pub fn mend_salvaged(incident: &Incident, credentials: &Credentials, disk: &dyn Disk) -> Result<Vec<Write>, DiskError> {
    let mut mending = Mending { disk, tree: &incident.tree, writes: Vec::new(), ledger: Ledger::default() };
    if get::<u32>(disk, &Table::Format.key(&[])).is_ok_and(|found| found.is_some_and(|found| found > FORMAT_VERSION)) {
        return Ok(Vec::new());
    }
    let mut meta = Meta {
        certificate: credentials.certificate,
        clock: 0,
        filled: false,
        unused: None,
        unsettled: CardParts::default(),
        ledger: Ledger::default(),
    };
    mending.keep(Table::Meta, |_, found: Meta| {
        meta.certificate = found.certificate;
        meta.clock = if sound::time(found.clock) { found.clock } else { 0 };
        true
    })?;
    let held = mending.number_criticals()?;
    let tracks = mending.list_in_tracks(held)?;
    mending.bridge_history(&tracks)?;
    meta.clock = meta.clock.max(mending.number_inbox()?).max(mending.last_issue()?);
    mending.count_replies()?;
    mending.keep(Table::Maydays, |_, row| is_sound_mayday(incident, &row))?;
    mending.keep(Table::Clearings, |_, (id, clearing)| is_sound_clearing(incident, id, &clearing))?;
    // A mayday whose own row is lost is found again among the critical events.
    mending.keep(Table::MaydaysAdopted, |_, (): ()| false)?;
    // Readers' cursors are places in the old numbering. With their starts unknown, they read from the oldest again.
    mending.keep(Table::Starts, |_, (): ()| false)?;

    meta.ledger = mending.ledger;
    mending.writes.extend([put(Table::Format.key(&[]), &FORMAT_VERSION), put(Table::Meta.key(&[]), &meta)]);
    Ok(mending.writes)
}

struct Mending<'a> {
    disk: &'a dyn Disk,
    tree: &'a Topology,
    writes: Vec<Write>,
    ledger: Ledger,
}

fn place_of(key: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(key.get(1..)?.try_into().ok()?))
}

fn parse_critical_key(key: &[u8]) -> Option<(TrackId, u32)> {
    let (&[device, incarnation, number], []) = key.get(1..)?.as_chunks() else { return None };
    Some((TrackId { device: NodeId(u32::from_be_bytes(device)), incarnation }, u32::from_be_bytes(number)))
}

impl Mending<'_> {
    /// Deletes the rows that can't be decoded, and those for which `is_kept` is false.
    fn keep<T: Decode<Stored>>(
        &mut self,
        table: Table,
        mut is_kept: impl FnMut(&[u8], T) -> bool,
    ) -> Result<(), DiskError> {
        self.disk.scan(&table.key(&[]), &[table as u8 + 1], &mut |key, bytes| {
            if !decode(bytes).is_ok_and(|value| is_kept(key, value)) {
                self.writes.push(Write::Delete { key: key.to_vec() });
            }
            true
        })
    }

    /// Keeps the order of arrival where that is known. Returns the numbers that are held of each track.
    fn number_criticals(&mut self) -> Result<BTreeMap<TrackId, IdSet>, DiskError> {
        let (tree, mut unplaced, mut order) = (self.tree, BTreeSet::new(), Vec::new());
        self.keep(Table::Criticals, |key, _: (Incarnation, Sample)| {
            parse_critical_key(key).is_some_and(|id| tree.is_device(id.0.device) && unplaced.insert(id))
        })?;
        self.keep(Table::CriticalOrder, |_, id: (TrackId, u32)| {
            order.extend(unplaced.take(&id));
            false
        })?;
        let mut held = BTreeMap::<TrackId, IdSet>::new();
        for (track, number) in order.into_iter().chain(unplaced) {
            held.entry(track).or_default().insert(number);
            self.writes.push(put(Table::CriticalOrder.nth(self.ledger.counts.criticals), &(track, number)));
            self.ledger.counts.criticals += 1;
        }
        Ok(held)
    }

    fn list_in_tracks(&mut self, mut held: BTreeMap<TrackId, IdSet>) -> Result<BTreeMap<TrackId, Track>, DiskError> {
        let mut tracks: BTreeMap<_, _> = held.keys().map(|&id| (id, Track::default())).collect();
        self.keep(Table::Tracks, |_, (id, track): (TrackId, Track)| {
            tracks.insert(id, track);
            true
        })?;
        for (id, track) in &mut tracks {
            let criticals = held.remove(id).unwrap_or_default();
            if track.criticals != criticals {
                track.criticals = criticals;
                self.writes.push(put(Row::Track(*id).key(), &(id, &*track)));
            }
        }
        Ok(tracks)
    }

    /// An empty chunk fills each gap, and a coarsened range of each track stands in for whatever was lost.
    fn bridge_history(&mut self, tracks: &BTreeMap<TrackId, Track>) -> Result<(), DiskError> {
        let mut found = Vec::new();
        self.keep(Table::History, |key, chunk: (Incarnation, Vec<Logged>)| {
            let bytes = layout::to_bytes::<Stored>(&chunk).len() as u64;
            place_of(key).inspect(|&place| found.push((place, bytes))).is_some()
        })?;
        self.ledger.first_chunk = found.first().map_or(0, |&(place, _)| place);
        self.ledger.counts.chunks = self.ledger.first_chunk;
        for (place, bytes) in found {
            while self.ledger.counts.chunks < place {
                self.writes.push(self.ledger.append_history(Incarnation::default(), &[]));
            }
            self.ledger.counts.chunks += 1;
            self.ledger.history_bytes += bytes;
        }
        let ranges: Vec<Logged> = tracks.iter().filter_map(|(&id, track)| Logged::all_of(id, track)).collect();
        for chunk in ranges.chunks(CHUNK_ENTRIES) {
            self.writes.push(self.ledger.append_history(Incarnation::default(), chunk));
        }
        Ok(())
    }

    /// Returns the latest time in the inbox.
    fn number_inbox(&mut self) -> Result<Time, DiskError> {
        let (tree, mut lines) = (self.tree, Vec::new());
        self.keep(Table::Inbox, |_, line: InboxLine| {
            lines.extend((sound::inbox_line(tree, &line) && sound::time(line.at)).then_some(line));
            false
        })?;
        self.writes.extend(lines.iter().zip(0..).map(|(line, place)| put(Table::Inbox.nth(place), line)));
        self.ledger.counts.inbox = lines.len() as u64;
        Ok(lines.iter().map(|line| line.at).max().unwrap_or(0))
    }

    /// The clock had reached this, even if the record of it is lost.
    fn last_issue(&mut self) -> Result<Time, DiskError> {
        let (tree, mut last) = (self.tree, 0);
        self.keep(Table::Commands, |_, (id, entry): (CommandId, Entry)| {
            let is_sound = sound::command(tree, id, &entry);
            last = if is_sound { last.max(entry.issued.time()) } else { last };
            is_sound
        })?;
        Ok(last)
    }

    /// This table may have gaps.
    fn count_replies(&mut self) -> Result<(), DiskError> {
        let mut count = 0;
        self.keep(Table::ReplyOrder, |key, (): ()| place_of(key).inspect(|place| count = place + 1).is_some())?;
        self.ledger.counts.replies = count;
        Ok(())
    }
}
