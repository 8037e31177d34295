//! Readings and capabilities are saved by their place in the catalogue, so a disk keeps the one that they were saved under.

use std::sync::Arc;

use echelon_crdt::{Card, Incarnation, Sample, Totals, Track, TrackId, Values};
use echelon_incident::layout::Decode;
use echelon_incident::{Amendment, Amounts, Catalogue, Incident, NodeId, Topology};

use super::layouts::Stored;
use super::maydays::OpenRow;
use super::schema::{Logged, Table, decode, get, put};
use crate::{Disk, DiskError, StartError, Write};

/// Each entry as words, which have all that gives a value its meaning. The capabilities, and then the readings.
pub(super) type Entries = (Vec<String>, Vec<String>);

fn entries(catalogue: &Catalogue) -> Entries {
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

pub(super) fn put_catalogue(catalogue: &Catalogue) -> Write {
    put(Table::Catalogue.key(&[]), &entries(catalogue))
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
    let devices = tree.listed_in(tree.command());
    devices
        .iter()
        .filter_map(|id| tree.listing(NodeId(id)))
        .any(|listing| has_amount_from(&listing.capabilities, place))
}

fn has_capability_from(disk: &dyn Disk, place: usize) -> Result<bool, DiskError> {
    let is_enrolled_with =
        |amendment: Arc<Amendment>| amendment.newcomer().is_some_and(|new| has_amount_from(&new.capabilities, place));
    let is_counted = |(_, totals): (NodeId, Totals)| totals.capabilities.iter().skip(place).any(|&sum| sum != 0);
    Ok(any(disk, Table::Cards, |(_, card): (NodeId, Card)| !card.capabilities.value.fits(place))?
        || any(disk, Table::Amendments, is_enrolled_with)?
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
