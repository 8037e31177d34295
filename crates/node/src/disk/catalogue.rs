//! Readings and capabilities are saved by their place in the catalogue, so a disk keeps the one that they were saved under.

use std::sync::Arc;

use echelon_crdt::{Card, Incarnation, Sample, Time, Totals, Track, TrackId, Values};
use echelon_incident::layout::{self, Decode, Encode};
use echelon_incident::{Amendment, Amounts, Catalogue, Incident, NodeId, ReadingKind, Topology, Worst};

use super::Saver;
use super::layouts::Stored;
use super::maydays::OpenRow;
use super::old::inherited::Inherited;
use super::schema::{Logged, Meta, Questions, Row, Table, decode, get, put};
use crate::replica::Replica;
use crate::{Disk, DiskError, StartError, Write};

/// Each entry as text, which has all that gives a value its meaning. The capabilities, and then the readings.
pub(super) type Entries = (Vec<String>, Vec<String>);

/// What is known to be the incident's own. A link comes up only between nodes that have the same catalogue, so a path to `ic` shows it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Accepted {
    /// How many of the first entries.
    pub(super) capabilities: u32,
    pub(super) readings: u32,
    /// Whether `ic` has been reached under this very catalogue.
    pub(super) has_linked: bool,
    /// Until then, which values may have been saved under another.
    pub(super) inherited: Inherited,
}

/// What follows the counts. The first two are all that records 3 had.
const UNLINKED: u8 = 0;
const LINKED: u8 = 1;
const WITH_INHERITED: u8 = 2;

impl Encode<Stored> for Accepted {
    fn encode(&self, out: &mut Vec<u8>) {
        let counts = (self.capabilities, self.readings);
        if self.inherited == Inherited::default() {
            Encode::<Stored>::encode(&(counts, if self.has_linked { LINKED } else { UNLINKED }), out);
        } else {
            Encode::<Stored>::encode(&(counts, WITH_INHERITED, &self.inherited), out);
        }
    }
}

impl Decode<Stored> for Accepted {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        let (capabilities, readings, form): (_, _, u8) = Decode::<Stored>::decode(bytes)?;
        let inherited = if form == WITH_INHERITED { Inherited::decode(bytes)? } else { Inherited::default() };
        Ok(Self { capabilities, readings, has_linked: form == LINKED, inherited })
    }
}

/// The rest of a row.
struct Rest(Vec<u8>);

impl Decode<Stored> for Rest {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        Ok(Self(std::mem::take(bytes).into()))
    }
}

impl Accepted {
    pub(super) fn all_of(catalogue: &Catalogue) -> Self {
        let (capabilities, readings) = (catalogue.capabilities.len() as u32, catalogue.readings.len() as u32);
        Self { capabilities, readings, has_linked: true, inherited: Inherited::default() }
    }

    /// What is left of it once `catalogue` has taken the place of `saved`.
    pub(super) fn under(&self, saved: &Entries, catalogue: &Catalogue) -> Self {
        let present = entries(catalogue);
        let kept = |saved: &[String], present| places_kept(Some(saved), present).unwrap_or(saved.len()) as u32;
        Self {
            capabilities: self.capabilities.min(kept(&saved.0, &present.0)),
            readings: self.readings.min(kept(&saved.1, &present.1)),
            has_linked: self.has_linked && *saved == present,
            inherited: self.inherited.clone(),
        }
    }
}

pub(super) fn entries(catalogue: &Catalogue) -> Entries {
    let readings = catalogue.readings.iter().map(|kind| {
        let worst = match kind.worst.sign() {
            None => "",
            Some(1) => ", worst highest",
            Some(_) => ", worst lowest",
        };
        format!("{} (resolution {}{worst})", kind.name, kind.resolution)
    });
    (catalogue.capabilities.clone(), readings.collect())
}

/// The reverse of [`entries`].
pub(super) fn parse_entries((capabilities, readings): &Entries) -> Catalogue {
    let parse = |entry: &String| {
        let (name, rest) = entry.trim_end_matches(')').split_once(" (resolution ")?;
        let (resolution, worst) = match rest.split_once(", worst ") {
            None => (rest, Worst::Neither),
            Some((resolution, "highest")) => (resolution, Worst::Highest),
            Some((resolution, _)) => (resolution, Worst::Lowest),
        };
        Some(ReadingKind { name: name.to_owned(), resolution: resolution.parse().ok()?, worst })
    };
    Catalogue { capabilities: capabilities.clone(), readings: readings.iter().map_while(parse).collect() }
}

pub(super) fn put_catalogue(catalogue: &Catalogue, accepted: &Accepted) -> Write {
    put(Table::Catalogue.key(&[]), &(entries(catalogue), accepted))
}

pub(super) fn read_catalogue(disk: &dyn Disk, me: NodeId) -> Result<Option<(Entries, Accepted)>, DiskError> {
    let key = Table::Catalogue.key(&[]);
    let Some(saved) = get::<Entries>(disk, &key)? else { return Ok(None) };
    let Ok(Some((_, mut accepted, Rest(rest)))) = get::<(Entries, Accepted, Rest)>(disk, &key) else {
        // The row of an earlier build has only the entries. A disk that has caught up has had a link.
        let has_linked = get::<Meta>(disk, &Table::Meta.key(&[]))?.is_none_or(|meta| meta.filled);
        let accepted = if has_linked { Accepted::all_of(&parse_entries(&saved)) } else { Accepted::default() };
        return Ok(Some((saved, accepted)));
    };
    if !rest.is_empty() {
        accepted.inherited = Inherited::of_records_3(&rest, disk, me)?;
    }
    Ok(Some((saved, accepted)))
}

impl Saver {
    /// For a start whose catalogue has passed its check. An older release's disk has values under a catalogue that is not
    /// known, so this one is taken only as that of the values to come.
    pub fn adopt_catalogue(&mut self, replica: &Replica, me: NodeId) -> Result<(), DiskError> {
        let disk = &*self.disk;
        let mut accepted = match read_catalogue(disk, me)? {
            Some((saved, accepted)) => accepted.under(&saved, &replica.incident.settings.catalogue),
            None if get::<u32>(disk, &Table::Format.key(&[]))?.is_none() => Accepted::default(),
            None => Accepted { inherited: Inherited::of_old_disk(replica, me), ..Accepted::default() },
        };
        accepted.inherited.note(TrackId { device: me, incarnation: self.incarnation }, false);
        self.accepted = Some(accepted);
        self.dirty.insert(Row::Catalogue);
        Ok(())
    }

    /// A frame has come, and `ic` is in reach.
    pub fn catalogue_was_accepted(&mut self, now: Time, catalogue: &Catalogue) {
        let all = Accepted::all_of(catalogue);
        if self.accepted.replace(all) != self.accepted {
            self.mark(now, Row::Catalogue);
        }
    }
}

/// Refuses a catalogue that would drop a saved value, or give it another meaning.
pub fn check_catalogue(disk: &dyn Disk, incident: &Incident) -> Result<(), StartError> {
    let (capabilities, readings) = entries(&incident.settings.catalogue);
    // Of an older release's disk, it is known only which places have values.
    let saved: Option<Entries> = get(disk, &Table::Catalogue.key(&[]))?;
    let (saved_capabilities, saved_readings) = saved.unzip();
    if let Some(kept) = places_kept(saved_capabilities.as_deref(), &capabilities)
        && (has_capability_from(disk, kept)? || (saved_capabilities.is_some() && is_listed_from(&incident.tree, kept)))
    {
        return Err(refusal("capabilities", saved_capabilities, &capabilities, kept));
    }
    if let Some(kept) = places_kept(saved_readings.as_deref(), &readings)
        && has_reading_from(disk, kept, saved_readings.is_some())?
    {
        return Err(refusal("readings", saved_readings, &readings, kept));
    }
    Ok(())
}

/// How many of the first places mean what they did. `None` if all are known to.
fn places_kept(saved: Option<&[String]>, present: &[String]) -> Option<usize> {
    let Some(saved) = saved else { return Some(present.len()) };
    (0..saved.len()).find(|&place| present.get(place) != Some(&saved[place]))
}

fn refusal(what: &str, saved: Option<Vec<String>>, present: &[String], kept: usize) -> StartError {
    let cause = match (saved, present.get(kept)) {
        (Some(saved), Some(other)) => {
            format!("that were saved under {}, and the catalogue has {other} for {}", saved.join(", "), saved[kept])
        }
        (Some(saved), None) => format!("that the catalogue lacks: {}", saved[kept..].join(", ")),
        (None, _) => "that the catalogue lacks".to_owned(),
    };
    StartError::Refused(format!(
        "this data has {what} {cause}. Nothing was changed. Put settings.toml back, and add to a catalogue only at its end"
    ))
}

/// A row that can't be decoded is damage, which is for others to find.
fn any<T: Decode<Stored>>(disk: &dyn Disk, table: Table, holds: impl Fn(T) -> bool) -> Result<bool, DiskError> {
    let mut found = false;
    disk.scan(&table.key(&[]), &[table as u8 + 1], &mut |_, bytes| {
        found = decode(bytes).is_ok_and(&holds);
        !found
    })?;
    Ok(found)
}

fn has_amount_from(amounts: &Amounts, place: usize) -> bool {
    amounts.iter().any(|&(used, _)| usize::from(used) >= place)
}

/// The roster that the incident began with has capabilities by their place too.
fn is_listed_from(tree: &Topology, place: usize) -> bool {
    let devices = tree.listed_in(tree.top());
    devices
        .iter()
        .filter_map(|id| tree.listing(NodeId(id)))
        .any(|listing| has_amount_from(&listing.capabilities, place))
}

pub(super) fn is_enrolled_from(disk: &dyn Disk, place: usize) -> Result<bool, DiskError> {
    any(disk, Table::Amendments, |amendment: Arc<Amendment>| {
        amendment.newcomer().is_some_and(|new| has_amount_from(&new.capabilities, place))
    })
}

fn has_capability_from(disk: &dyn Disk, place: usize) -> Result<bool, DiskError> {
    let is_counted = |(_, totals): (NodeId, Totals)| totals.capabilities.iter().skip(place).any(|&sum| sum != 0);
    Ok(any(disk, Table::Cards, |(_, card): (NodeId, Card)| !card.has_capabilities_within(place))?
        || any(disk, Table::Questions, |(_, other): Questions| other.is_some_and(|other| !other.value.fits(place)))?
        || is_enrolled_from(disk, place)?
        || any(disk, Table::Summaries, is_counted)?)
}

/// The logs are long, so they are read only if the catalogue is known to have been edited.
fn has_reading_from(disk: &dyn Disk, place: usize, is_edited: bool) -> Result<bool, DiskError> {
    let uses = |values: &Values| !values.fits(place);
    let is_counted = |(_, totals): (NodeId, Totals)| totals.readings.iter().skip(place).any(|stat| stat.count > 0);
    let is_logged = |(_, chunk): (Incarnation, Vec<Logged>)| chunk.iter().any(|entry| uses(&entry.sample.readings));
    let is_in_logs = || -> Result<bool, DiskError> {
        Ok(any(disk, Table::Criticals, |(_, event): (Incarnation, Sample)| uses(&event.readings))?
            || any(disk, Table::History, is_logged)?)
    };
    Ok(any(disk, Table::Maydays, |(_, _, call, _): OpenRow| uses(&call.event.readings))?
        || any(disk, Table::Tracks, |(_, track): (TrackId, Track)| {
            uses(&track.snapshot.readings) || uses(&track.worst)
        })?
        || any(disk, Table::Summaries, is_counted)?
        || (is_edited && is_in_logs()?))
}
