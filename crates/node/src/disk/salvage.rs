//! Makes a disk that has lost any of its rows agree with itself again.
//!
//! A node allows for a disk that is old, but trusts its numbered tables to have no gaps, and its tracks to list just the
//! critical events that it holds. All else that is missing comes back from its neighbours, as after any start.

mod messages;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::Vacant;
use std::sync::Arc;

use echelon_crdt::{
    Action, Card, CommandId, Entry, IdSet, Incarnation, Join, Sample, StreamId, Sweep, Time, Totals, Track, TrackId,
};
use echelon_incident::layout::{self, Decode};
use echelon_incident::{Amendment, Credentials, Incident, NodeId, Topology, TreeChange};

use super::attic::{AllTracks, forget_sums};
use super::catalogue::{Entries, check_catalogue};
use super::layouts::Stored;
use super::maydays::{OpenRow, is_sound_mayday};
use super::old::plain_events::mark_plain_events;
use super::rebuilding::{Heard, Later, rank_own_starts, unfold};
use super::schema::{
    CardParts, FORMAT_VERSION, InboxLine, Ledger, LineKind, Logged, Meta, Row, Table, critical_key, decode, get, put,
};
use super::sound;
use super::tokens::put_token;
use crate::replica::{HiddenSpan, is_sound_clearing};
use crate::telemetry::badness;
use crate::{Disk, DiskError, StartError, Write};

const CHUNK_ENTRIES: usize = 256;

/// The batch to write to a salvaged disk before a node starts on it. A disk that is another node's, or of a newer
/// format, stays so, and one that doesn't fit the catalogue is refused.
pub fn mend_salvaged(
    incident: &Incident,
    credentials: &Credentials,
    disk: &dyn Disk,
) -> Result<Vec<Write>, StartError> {
    let (writes, disk) = (forget_sums(disk)?, &AllTracks(disk));
    let mut mending = Mending { disk, incident, tree: &incident.tree, writes, ledger: Ledger::default() };
    // An older format stays too, as the node's first start has steps to take on it.
    let found = get::<u32>(disk, &Table::Format.key(&[])).ok().flatten();
    let format = found.filter(|&found| found > 0).map_or_else(|| mending.lost_format(credentials.node), Ok)?;
    if format > FORMAT_VERSION {
        return Ok(Vec::new());
    }
    if let Err(refusal @ StartError::Refused(_)) = check_catalogue(disk, incident) {
        return Err(refusal);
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
    let held = mending.number_criticals(credentials.node)?;
    mending.hide_wards_events()?;
    let tracks = mending.list_in_tracks(held, credentials.node)?;
    mending.bridge_history(&tracks)?;
    meta.clock = meta.clock.max(mending.bridge_inbox()?).max(mending.last_issue()?);
    mending.count_replies()?;
    let tree = &incident.tree;
    mending.keep(Table::Catalogue, |_, _: Entries| true)?;
    mending.keep(Table::TreeChanges, |_, (change, _): (TreeChange, IdSet)| change.is_well_formed(tree))?;
    mending.keep(Table::Departures, |_, departure: echelon_incident::Departure| departure.is_well_formed(tree))?;
    mending.keep(Table::Amendments, |_, amendment: Arc<Amendment>| amendment.is_well_formed(incident))?;
    mending.keep(Table::OpenRevocations, |_, radio: NodeId| tree.is_device(radio))?;
    mending.keep(Table::Receipts, |_, row| sound::receipts(tree, &row))?;
    mending.keep(Table::Sweeps, |_, (stream, _): (StreamId, Arc<Sweep>)| tree.is_unit(stream.issuer))?;
    mending.keep(Table::Retirements, |_, (radio, _): (NodeId, Option<CommandId>)| tree.is_device(radio))?;
    mending.keep(Table::Unconfirmed, |_, (radio, _): (NodeId, u32)| tree.is_device(radio))?;
    mending.keep(Table::HeardAt, |_, (radio, _): (NodeId, String)| tree.is_device(radio))?;
    mending.keep(Table::Summaries, |_, (unit, _): (NodeId, Totals)| tree.is_unit(unit))?;
    mending.keep(Table::Maydays, |_, row| is_sound_mayday(incident, &row))?;
    mending.keep(Table::Clearings, |_, (id, clearing)| is_sound_clearing(incident, id, &clearing))?;
    mending.number_messages()?;
    // A mayday whose own row is lost is found again among the critical events.
    mending.keep(Table::MaydaysAdopted, |_, (): ()| false)?;
    mending.writes.extend(mark_plain_events(disk, format)?);
    // Readers' cursors are places in the old numbering. With their starts unknown, they read from the oldest again.
    mending.keep(Table::Starts, |_, (): ()| false)?;
    mending.keep(Table::PostStarts, |_, at: Time| {
        meta.clock = if sound::time(at) { meta.clock.max(at) } else { meta.clock };
        sound::time(at)
    })?;
    mending.writes.extend(super::record::mend_salvaged(disk, mending.ledger.counts.inbox)?);

    meta.ledger = mending.ledger;
    mending.writes.extend([put(Table::Format.key(&[]), &format), put(Table::Meta.key(&[]), &meta)]);
    Ok(mending.writes)
}

struct Mending<'a> {
    disk: &'a dyn Disk,
    incident: &'a Incident,
    tree: &'a Topology,
    writes: Vec<Write>,
    ledger: Ledger,
}

fn place_of(key: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(key.get(1..)?.try_into().ok()?))
}

pub(super) fn parse_critical_key(key: &[u8]) -> Option<(TrackId, u32)> {
    let (&[device, incarnation, number], []) = key.get(1..)?.as_chunks() else { return None };
    Some((TrackId { device: NodeId(u32::from_be_bytes(device)), incarnation }, u32::from_be_bytes(number)))
}

impl Mending<'_> {
    /// Only a unit's step from format 1 can't be left out. Every later format writes one of these tables in its first batch.
    fn lost_format(&self, me: NodeId) -> Result<u32, DiskError> {
        let mut is_later = self.tree.is_device(me);
        for table in [Table::MaydaysAdopted, Table::Catalogue, Table::Maydays, Table::Clearings, Table::Silences] {
            self.disk.scan(&table.key(&[]), &[table as u8 + 1], &mut |_, _| {
                is_later = true;
                false
            })?;
        }
        Ok(if is_later { FORMAT_VERSION } else { 1 })
    }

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
    fn number_criticals(&mut self, me: NodeId) -> Result<BTreeMap<TrackId, IdSet>, DiskError> {
        let (tree, mut unplaced, mut order) = (self.tree, BTreeMap::new(), Vec::new());
        self.keep(Table::Criticals, |key, (_, event): (Incarnation, Sample)| {
            parse_critical_key(key)
                .is_some_and(|id| tree.is_device(id.0.device) && unplaced.insert(id, event.stamp().token).is_none())
        })?;
        // An open mayday's row has its event too. That of a caller elsewhere in the strike team is not this node's to hold.
        let (incident, mut restored, mut crews) = (self.incident, Vec::new(), BTreeMap::new());
        self.keep(Table::Cards, |_, row: (NodeId, Card)| {
            let is_sound = sound::card(incident, &row);
            crews.extend(is_sound.then_some((row.0, row.1.crew.value)));
            is_sound
        })?;
        let crew_of = |device| crews.get(&device).copied().or_else(|| tree.parent(device));
        let is_ours = |device| device == me || crew_of(device).is_some_and(|crew| tree.contains(me, crew));
        self.keep(Table::Maydays, |_, row: OpenRow| {
            let (id, _, call, _) = &row;
            if is_sound_mayday(incident, &row)
                && is_ours(id.device())
                && let Vacant(missing) = unplaced.entry((id.track, id.number))
            {
                missing.insert(call.event.stamp().token);
                restored.push(put(critical_key(*id), &(Incarnation::default(), &call.event)));
            }
            true
        })?;
        self.writes.append(&mut restored);
        self.keep(Table::CriticalOrder, |_, id: (TrackId, u32)| {
            order.extend(unplaced.remove_entry(&id));
            false
        })?;
        self.keep(Table::Tokens, |_, (): ()| false)?;
        let mut held = BTreeMap::<TrackId, IdSet>::new();
        for ((track, number), token) in order.into_iter().chain(unplaced) {
            held.entry(track).or_default().insert(number);
            self.writes.push(put(Table::CriticalOrder.nth(self.ledger.counts.criticals), &(track, number)));
            self.writes.extend(put_token(track.event(number), token, self.ledger.counts.criticals));
            self.ledger.counts.criticals += 1;
        }
        Ok(held)
    }

    /// Each event has one place again, so only the radios that are still wards have theirs hidden.
    fn hide_wards_events(&mut self) -> Result<(), DiskError> {
        let mut spans = Vec::new();
        self.keep(Table::HiddenPlaces, |_, old: Vec<HiddenSpan>| {
            let lasting = old.into_iter().filter(|span| span.end.is_none());
            spans.extend(lasting.map(|span| HiddenSpan::open(span.ward, 0)));
            false
        })?;
        self.writes.extend((!spans.is_empty()).then(|| put(Row::HiddenPlaces.key(), &spans)));
        Ok(())
    }

    /// A track that is lost, or is older than its events, is made again from them.
    fn list_in_tracks(
        &mut self,
        mut held: BTreeMap<TrackId, IdSet>,
        me: NodeId,
    ) -> Result<BTreeMap<TrackId, Track>, DiskError> {
        let (incident, mut saved) = (self.incident, BTreeMap::new());
        self.keep(Table::Tracks, |_, row: (TrackId, Track)| {
            let is_sound = sound::track(incident, &row);
            saved.extend(is_sound.then_some(row));
            is_sound
        })?;
        let (mut tracks, mut later) = (saved.clone(), BTreeMap::<TrackId, Vec<(Incarnation, Logged)>>::new());
        let (catalogue, mut filled_in, mut heard) = (&incident.settings.catalogue, BTreeMap::new(), Heard::default());
        self.keep(Table::History, |_, (by, chunk): (Incarnation, Vec<Logged>)| {
            let fits = |entry: &Logged| entry.sample.readings.fits(catalogue.readings.len());
            for entry in chunk.into_iter().filter(|entry| sound::logged(&incident.tree, entry) && fits(entry)) {
                let track = tracks.entry(entry.track).or_default();
                heard.note(&entry);
                if let Some((_, worst)) = &entry.folded {
                    track.worst.join(worst);
                } else if track.whole.insert(entry.last) {
                    track.worst.join(&badness(catalogue, &entry.sample.readings));
                }
                let known = later.get(&entry.track).and_then(|later| later.last());
                if entry.last > known.map_or(track.snapshot.telemetry, |(_, known)| known.last) {
                    later.entry(entry.track).or_default().push((by, entry));
                } else if entry.last > track.snapshot.telemetry && entry.folded.is_none() {
                    filled_in.insert(entry.track.event(entry.last), (by, entry));
                }
            }
            true
        })?;
        held.keys().for_each(|&id| _ = tracks.entry(id).or_default());
        rank_own_starts(self.disk, me, &mut tracks);
        heard.rank_starts(me, &mut tracks);
        for (id, track) in &mut tracks {
            track.criticals = held.remove(id).unwrap_or_default();
            let telemetry = &unfold(later.remove(id).unwrap_or_default(), track.snapshot.telemetry, &filled_in);
            if !telemetry.is_empty() || !saved.contains_key(id) {
                let read = |number| get::<(Incarnation, Sample)>(self.disk, &critical_key(id.event(number))).ok()?;
                let numbers = track.criticals.iter().filter(|&number| number > track.snapshot.criticals);
                let logged = |number| read(number).map(|(by, event)| (by, Logged::whole(*id, number, event)));
                let criticals = &Vec::from_iter(numbers.filter_map(logged));
                track.snapshot = Later { telemetry, criticals }.rebuild(self.disk, &track.snapshot, id.device == me);
            }
            if saved.get(id) != Some(track) {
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

    /// A void line fills each gap. No line changes its place, so none can hide another if only part of this is saved. Returns the latest
    /// time in the inbox.
    fn bridge_inbox(&mut self) -> Result<Time, DiskError> {
        let (tree, mut kept) = (self.tree, Vec::new());
        self.keep(Table::Inbox, |key, line: InboxLine| {
            let place = place_of(key).filter(|_| sound::inbox_line(tree, &line) && sound::time(line.at));
            place.inspect(|&place| kept.push((place, line.id, line.at))).is_some()
        })?;
        for &(place, id, at) in &kept {
            let void = InboxLine { kind: LineKind::Void, id, at, action: Action::Notice, text: String::new() };
            self.writes.extend((self.ledger.counts.inbox..place).map(|gap| put(Table::Inbox.nth(gap), &void)));
            self.ledger.counts.inbox = place + 1;
        }
        Ok(kept.iter().map(|&(.., at)| at).max().unwrap_or(0))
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
