//! Which rows matter most, for a store that can't keep them all.

use std::collections::{BTreeMap, BTreeSet};

use echelon_api::Reply;
use echelon_crdt::{IdSet, Join, Time, TrackId, Values};
use echelon_incident::Catalogue;

use super::Saver;
use super::schema::{Logged, Row, Table, decode};
use crate::Write;
use crate::replica::Replica;
use crate::telemetry::badness;

/// So much history takes about the room that a range in its place would, as a store writes whole pages.
const SHORT_BYTES: usize = 1_024;
/// About what an entry takes without its text.
const ENTRY_BYTES: usize = 48;

/// The name of a log of telemetry ends so.
fn is_of_telemetry(reply: &Reply) -> bool {
    matches!(reply, Reply::Emitted(event) if event.log.ends_with(".t"))
}

impl Write {
    /// Whether it is worth the room that a store keeps for a full disk. Only telemetry and the record are not, and the rows
    /// that go with any batch.
    pub fn is_vital(&self) -> bool {
        use Table::*;
        if let Self::Delete { key } = self {
            // No one is enrolled until it is gone.
            return key.first() == Some(&(OpenRevocations as u8));
        }
        self.puts_in([OldTracks, Pasts, Resting]) == Some(false)
            && self.puts_in([
                History,
                Tracks,
                Summaries,
                Format,
                Meta,
                Catalogue,
                Starts,
                PostStarts,
                ReplyOrder,
                Record,
                RecordIndex,
            ]) == Some(false)
            && !self.reply().is_some_and(|reply| is_of_telemetry(&reply))
    }

    /// Whether it is a critical event, a clearing or the idempotency key of either, or says whose disk this is and what its
    /// values mean. Such a row is never deleted and any copy of it will do, and a node can start on these alone once they are
    /// [mended](crate::mend_salvaged).
    pub fn is_last_resort(&self) -> bool {
        self.puts_in([Table::Criticals, Table::Clearings, Table::Format, Table::Meta, Table::Catalogue]) == Some(true)
            || self
                .reply()
                .is_some_and(|reply| matches!(reply, Reply::Emitted(_) | Reply::Cleared(_)) && !is_of_telemetry(&reply))
    }

    /// Whether it is a row of the record, of which no other node has a copy.
    pub fn is_of_record(&self) -> bool {
        self.puts_in([Table::Record, Table::RecordIndex]) == Some(true)
    }

    /// Whether it is the tally of one start of a device.
    pub fn is_track(&self) -> bool {
        self.puts_in([Table::Tracks]) == Some(true)
    }

    /// Whether it is the record of one start of this node. Those are small, and put its starts in order.
    pub fn is_own_start(&self) -> bool {
        self.puts_in([Table::Starts]) == Some(true)
    }

    /// What it keeps for an idempotency key.
    fn reply(&self) -> Option<Reply> {
        let Self::Put { key, value } = self else { return None };
        let (_, json): (u64, String) = key.starts_with(&[Table::Replies as u8]).then(|| decode(value).ok())??;
        serde_json::from_str(&json).ok()
    }

    /// `None` for a deletion.
    fn puts_in<const N: usize>(&self, tables: [Table; N]) -> Option<bool> {
        let Self::Put { key, .. } = self else { return None };
        Some(tables.iter().any(|&table| key.first() == Some(&(table as u8))))
    }
}

impl Saver {
    /// The rows and history for a batch that has `own_writes` in it.
    ///
    /// Once the disk has refused a batch, one that is vital leaves the backlog of telemetry for the next, as that would
    /// use up the store's reserve. A track with a new critical event must be saved, and so its history goes too, if
    /// that is short.
    pub fn take_unsaved(&mut self, now: Time, own_writes: &[Write]) -> (BTreeSet<Row>, Vec<Logged>) {
        let is_telemetry = |row: &Row| matches!(row, Row::Track(_) | Row::Summary(_));
        self.has_held_back = (self.is_failing || self.has_held_back)
            && (self.criticals.len() > 0
                || own_writes.iter().any(Write::is_vital)
                || !self.dirty.iter().all(is_telemetry));
        if !self.has_held_back {
            return (std::mem::take(&mut self.dirty), std::mem::take(&mut self.history));
        }
        self.save_soon(now);
        let tracks: BTreeSet<TrackId> = self.criticals.iter().map(|(id, _)| id.track).collect();
        let goes = |row: &Row| !is_telemetry(row) || matches!(row, Row::Track(id) if tracks.contains(id));
        let rows = self.dirty.extract_if(.., goes).collect();
        let backlog = self.history.iter().filter(|entry| tracks.contains(&entry.track));
        let is_short = backlog.map(|entry| ENTRY_BYTES + entry.sample.text().len()).sum::<usize>() <= SHORT_BYTES;
        (rows, self.history.extract_if(.., |entry| is_short && tracks.contains(&entry.track)).collect())
    }

    /// For each track among `rows` whose history has been left to wait, one range that covers it meanwhile.
    pub(super) fn stand_ins(&self, rows: &BTreeSet<Row>, replica: &Replica) -> Vec<Logged> {
        let mut waiting = BTreeMap::<TrackId, Vec<&Logged>>::new();
        for entry in self.history.iter().filter(|entry| rows.contains(&Row::Track(entry.track))) {
            waiting.entry(entry.track).or_default().push(entry);
        }
        let range = |row: &Row| {
            let &Row::Track(id) = row else { return None };
            let entries = waiting.get(&id);
            let all = Logged::all_of(id, replica.tracks().get(&id).filter(|_| self.has_hole || entries.is_some())?)?;
            if self.has_hole { Some(all) } else { last_run(all, entries?, &replica.incident.settings.catalogue) }
        };
        rows.iter().filter_map(range).collect()
    }
}

/// Narrows a track's range to the entries that lead up to its end. Any others only fill in what is saved.
fn last_run(all: Logged, entries: &[&Logged], catalogue: &Catalogue) -> Option<Logged> {
    let mut numbers = IdSet::default();
    for entry in entries {
        numbers.insert_run(entry.folded.as_ref().map_or(entry.last, |&(first, _)| first)..entry.last.saturating_add(1));
    }
    let run = numbers.runs().find(|run| run.contains(&all.last))?;
    let (mut worst, mut is_exact) = (Values::default(), true);
    for entry in entries.iter().filter(|entry| run.contains(&entry.last)) {
        is_exact &= !entry.is_bound();
        match &entry.folded {
            Some((_, folded)) => worst.join(folded),
            None => worst.join(&badness(catalogue, &entry.sample.readings)),
        };
    }
    Some(Logged { folded: Some((run.start, worst)), is_exact, ..all })
}
