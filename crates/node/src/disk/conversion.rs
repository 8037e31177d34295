//! Carries a node's values over to a mended catalogue.
//!
//! A node whose catalogue is wrong can't reach `ic`, but it takes events, and those must leave once it is put right. Only nodes with
//! the same mistake have seen those values, so each can give them new places by their names.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Card, Incarnation, Sample, Track, TrackId, Values};
use echelon_incident::layout::{self, Decode, Encode};
use echelon_incident::{Catalogue, Credentials, Incident, NodeId, ReadingKind};

use super::catalogue::{Accepted, Entries, entries, parse_entries, put_catalogue, read_catalogue};
use super::layouts::Stored;
use super::maydays::OpenRow;
use super::schema::{FORMAT_VERSION, Logged, Meta, Questions, Table, decode, get, put};
use crate::telemetry::badness;
use crate::{Disk, DiskError, Write};

/// A row that has lost a value, with the catalogue that it was saved under, and what it has become.
type Original = (Entries, Vec<u8>, Vec<u8>);

#[derive(Default)]
pub struct Conversion {
    /// The batch to write before the node starts.
    pub writes: Vec<Write>,
    /// The entries that have values for which the new catalogue has no place.
    pub set_aside: BTreeSet<String>,
}

/// It has no writes unless the catalogue has changed, and only in entries under which the node has never reached `ic`.
pub fn convert_catalogue(
    incident: &Incident,
    credentials: &Credentials,
    disk: &dyn Disk,
) -> Result<Conversion, DiskError> {
    let new = &incident.settings.catalogue;
    let is_ours = get::<u32>(disk, &Table::Format.key(&[]))? <= Some(FORMAT_VERSION)
        && get::<Meta>(disk, &Table::Meta.key(&[]))?.is_none_or(|meta| meta.certificate == credentials.certificate);
    let saved = if is_ours { read_catalogue(disk)? } else { None };
    let Some((saved, accepted)) = saved else { return Ok(Conversion::default()) };
    let (present, kept) = (entries(new), accepted.under(&saved, new));
    if saved == present || (kept.capabilities, kept.readings) != (accepted.capabilities, accepted.readings) {
        return Ok(Conversion::default());
    }
    let is_extended = present.0.starts_with(&saved.0) && present.1.starts_with(&saved.1);
    let mut converting = Converting { disk, saved, new, accepted, done: Conversion::default() };
    if is_extended && (accepted.has_linked || converting.keys(Table::Originals)?.is_empty()) {
        return Ok(Conversion::default());
    }
    converting.convert()?;
    Ok(converting.done)
}

struct Converting<'a> {
    disk: &'a dyn Disk,
    saved: Entries,
    new: &'a Catalogue,
    accepted: Accepted,
    done: Conversion,
}

impl Converting<'_> {
    fn convert(&mut self) -> Result<(), DiskError> {
        // Summaries come again from the units that make them.
        let dropped = [self.keys(Table::Originals)?, self.keys(Table::Summaries)?].concat();
        self.done.writes = dropped.into_iter().map(|key| Write::Delete { key }).collect();
        self.table(Table::Criticals, |map, (_, event): &mut (Incarnation, Sample)| map.readings(&mut event.readings))?;
        self.table(Table::Maydays, |map, (_, _, call, _): &mut OpenRow| {
            let signed = call.event.readings.clone();
            map.readings(&mut call.event.readings);
            call.witness.take_if(|_| call.event.readings != signed);
        })?;
        self.table(Table::History, |map, (_, chunk): &mut (Incarnation, Vec<Logged>)| {
            for entry in chunk {
                map.readings(&mut entry.sample.readings);
                entry.folded.iter_mut().for_each(|(_, worst)| map.worst(worst));
            }
        })?;
        self.table(Table::Tracks, |map, (_, track): &mut (TrackId, Track)| {
            map.readings(&mut track.snapshot.readings);
            map.worst(&mut track.worst);
        })?;
        // Until a device sets its capabilities they are the roster's, whose places are those of the right catalogue.
        self.table(Table::Cards, |map, (_, card): &mut (NodeId, Card)| {
            if card.capabilities.version > 0 {
                map.capabilities(&mut card.capabilities.value);
            }
        })?;
        self.table(Table::Questions, |map, (_, capabilities): &mut Questions| {
            capabilities.iter_mut().for_each(|other| map.capabilities(&mut other.value));
        })?;
        self.done.writes.push(put_catalogue(self.new, Accepted { has_linked: false, ..self.accepted }));
        Ok(())
    }

    fn keys(&self, table: Table) -> Result<Vec<Vec<u8>>, DiskError> {
        let mut keys = Vec::new();
        self.disk.scan(&table.key(&[]), &[table as u8 + 1], &mut |key, _| {
            keys.push(key.to_vec());
            true
        })?;
        Ok(keys)
    }

    /// The new catalogue may be the wrong one. So a row that loses a value is kept, and is converted afresh the next time,
    /// unless it has changed or may have left the node.
    fn table<T: Decode<Stored> + Encode<Stored>>(
        &mut self,
        table: Table,
        convert: impl Fn(&mut Mapping, &mut T),
    ) -> Result<(), DiskError> {
        let mut originals = BTreeMap::new();
        if !self.accepted.has_linked {
            let [from, to] = [0, 1].map(|next| Table::Originals.key(&[table as u8 + next]));
            self.disk.scan(&from, &to, &mut |key, bytes| {
                originals.extend(decode::<Original>(bytes).ok().map(|original| (key[1..].to_vec(), original)));
                true
            })?;
        }
        let saved = parse_entries(&self.saved);
        self.disk.scan(&table.key(&[]), &[table as u8 + 1], &mut |key, bytes| {
            let original = originals.get(key).filter(|(_, _, became)| became == bytes);
            let (under, source) = original.map_or((&self.saved, bytes), |(under, source, _)| (under, source));
            // A row that can't be decoded is damage, which is for others to find.
            let Ok(mut row) = decode::<T>(source) else { return true };
            let (older, unconverted) = (original.map(|_| parse_entries(under)), layout::to_bytes::<Stored>(&row));
            let old = older.as_ref().unwrap_or(&saved);
            let mut mapping = Mapping { old, new: self.new, set_aside: &mut self.done.set_aside, has_lost: false };
            convert(&mut mapping, &mut row);
            let value = layout::to_bytes::<Stored>(&row);
            if mapping.has_lost {
                self.done.writes.push(put(Table::Originals.key(key), &(under, source, &value)));
            }
            if value != unconverted || original.is_some() {
                self.done.writes.push(Write::Put { key: key.to_vec(), value });
            }
            true
        })
    }
}

struct Mapping<'a> {
    old: &'a Catalogue,
    new: &'a Catalogue,
    set_aside: &'a mut BTreeSet<String>,
    has_lost: bool,
}

impl Mapping<'_> {
    /// Only the very same name will do, as `co_ppm` is not `co2_ppm`.
    fn place(&mut self, place: u8, names: fn(&Catalogue) -> Vec<&str>) -> Option<u8> {
        let name = *names(self.old).get(usize::from(place))?;
        let same = names(self.new).iter().position(|&other| other == name);
        if same.is_none() {
            self.set_aside(name);
        }
        same.map(|place| place as u8)
    }

    fn set_aside(&mut self, name: &str) {
        self.has_lost = true;
        self.set_aside.insert(name.to_owned());
    }

    fn capabilities(&mut self, values: &mut Values) {
        let names: fn(&Catalogue) -> Vec<&str> = |all| all.capabilities.iter().map(String::as_str).collect();
        *values = values.iter().filter_map(|(place, amount)| Some((self.place(place, names)?, amount))).collect();
    }

    fn readings(&mut self, values: &mut Values) {
        let names: fn(&Catalogue) -> Vec<&str> = |all| all.readings.iter().map(|kind| kind.name.as_str()).collect();
        let convert = |(from, steps): (u8, i32)| {
            let to = self.place(from, names)?;
            let [old, new]: [&ReadingKind; 2] =
                [&self.old.readings[usize::from(from)], &self.new.readings[usize::from(to)]];
            let converted =
                if old.resolution == new.resolution { Some(steps) } else { new.quantise(old.value(steps.into())) };
            match converted {
                None => self.set_aside(&old.name),
                Some(converted) => self.has_lost |= new.value(converted.into()) != old.value(steps.into()),
            }
            Some((to, converted?))
        };
        *values = values.iter().filter_map(convert).collect();
    }

    /// An extreme in one direction says nothing of the other.
    fn worst(&mut self, worst: &mut Values) {
        let convert = |pair: (u8, i32)| {
            let mut value = badness(self.old, &Values::from_iter([pair]));
            self.readings(&mut value);
            let (to, signed) = badness(self.new, &value).iter().next()?;
            let is_alike = self.old.readings[usize::from(pair.0)].worst == self.new.readings[usize::from(to)].worst;
            is_alike.then_some((to, signed))
        };
        *worst = worst.iter().filter_map(convert).collect();
    }
}
