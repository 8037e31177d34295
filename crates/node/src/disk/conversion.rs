//! Carries a node's values over to a mended catalogue.
//!
//! A node whose catalogue is wrong can't reach `ic`, but it takes events, and those must leave once it is put right. Only nodes with
//! the same mistake have seen those values, so each can give them new places by their names. What an earlier release saved keeps its
//! places, as their names are not known.

mod set_aside;

use std::collections::BTreeMap;

use echelon_api::TEXT_BYTES_MAX;
use echelon_crdt::{Card, Incarnation, Sample, Track, TrackId, Values};
use echelon_incident::layout::{self, Decode, Encode, Tail};
use echelon_incident::{Catalogue, Credentials, Incident, NodeId, ReadingKind};

use super::attic::{AllTracks, forget_sums};
use super::catalogue::{Accepted, Entries, entries, is_enrolled_from, parse_entries, put_catalogue, read_catalogue};
use super::criticals::CriticalRow;
use super::layouts::Stored;
use super::maydays::OpenRow;
use super::old::inherited::Naming;
use super::salvage::parse_critical_key;
use super::schema::{FORMAT_VERSION, Logged, Meta, Questions, Table, decode, get, put};
use crate::telemetry::badness;
use crate::{Disk, DiskError, Write};
use set_aside::SetAside;

/// A row that has lost a value, with the catalogue that it was saved under, and what it has become.
type Original = (Entries, Vec<u8>, Vec<u8>);

#[derive(Default)]
pub struct Conversion {
    /// The batch to write before the node starts.
    pub writes: Vec<Write>,
    pub set_aside: SetAside,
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
    let saved = if is_ours { read_catalogue(disk, credentials.node)? } else { None };
    let Some((saved, accepted)) = saved else { return Ok(Conversion::default()) };
    let (present, kept) = (entries(new), accepted.under(&saved, new));
    // A line under `renamed` may give a place to what the last conversion set aside.
    let is_same =
        saved == present && !set_aside::names_on(disk).iter().any(|name| incident.settings.renamed.contains_key(name));
    if is_same || (kept.capabilities, kept.readings) != (accepted.capabilities, accepted.readings) {
        return Ok(Conversion::default());
    }
    let is_extended = present.0.starts_with(&saved.0) && present.1.starts_with(&saved.1);
    let (renamed, disk) = (&incident.settings.renamed, &AllTracks(disk));
    let mut converting =
        Converting { disk, saved, new, renamed, accepted: &accepted, done: Conversion::default(), fits: true };
    if is_extended && (accepted.has_linked || converting.keys(Table::Originals)?.is_empty()) {
        return Ok(Conversion::default());
    }
    converting.convert(credentials.node)?;
    // The start then refuses the catalogue.
    let fits = converting.fits && !is_enrolled_from(disk, new.capabilities.len())?;
    Ok(if fits { converting.done } else { Conversion::default() })
}

struct Converting<'a> {
    disk: &'a dyn Disk,
    saved: Entries,
    new: &'a Catalogue,
    renamed: &'a BTreeMap<String, String>,
    accepted: &'a Accepted,
    done: Conversion,
    /// Whether the new catalogue is long enough for the values that keep their places.
    fits: bool,
}

impl Converting<'_> {
    fn convert(&mut self, me: NodeId) -> Result<(), DiskError> {
        // Summaries come again from the units that make them.
        let dropped = [self.keys(Table::Originals)?, self.keys(Table::Summaries)?].concat();
        self.done.writes = dropped.into_iter().map(|key| Write::Delete { key }).collect();
        self.done.writes.append(&mut forget_sums(self.disk)?);
        let inherited = &self.accepted.inherited;
        let is_old = |track| inherited.is_unnamed(track);
        self.table(Table::Criticals, |map, key, CriticalRow { event, .. }: &mut CriticalRow| {
            let track = parse_critical_key(key).map(|(track, _)| track);
            (map.is_inherited, map.tells) = (track.is_some_and(is_old), track.is_some_and(|track| track.device == me));
            map.critical(event);
        })?;
        self.table(Table::Maydays, |map, _, (id, _, call, (_, Tail((.., Tail(proof))))): &mut OpenRow| {
            let signed = call.event.clone();
            map.is_inherited = is_old(id.track);
            map.critical(&mut call.event);
            call.witness.take_if(|_| call.event != signed);
            proof.take_if(|_| call.event != signed);
        })?;
        self.table(Table::History, |map, _, (_, chunk): &mut (Incarnation, Vec<Logged>)| {
            for entry in chunk {
                (map.is_inherited, map.tells) = (is_old(entry.track), entry.track.device == me);
                map.readings(&mut entry.sample.readings);
                map.tells = false;
                entry.folded.iter_mut().for_each(|(_, worst)| map.worst(worst));
            }
        })?;
        self.table(Table::Tracks, |map, _, (id, track): &mut (TrackId, Track)| {
            map.is_inherited = is_old(*id);
            map.readings(&mut track.snapshot.readings);
            map.worst(&mut track.worst);
        })?;
        self.table(Table::Cards, |map, _, (device, card): &mut (NodeId, Card)| {
            let (naming, saved) = (inherited.naming_of(card, *device == me), card.capabilities.value.clone());
            (map.is_inherited, map.tells) = (matches!(naming, Naming::Unnamed), matches!(naming, Naming::Named));
            map.capabilities(&mut card.capabilities.value);
            // By name and by place they differ. The node forgets them, and whoever knows which is right brings them again.
            if matches!(naming, Naming::Unknown) && card.capabilities.value != saved {
                (card.capabilities, card.past.set_by, card.past.maybe_set) = Default::default();
            }
            (map.is_inherited, map.tells) = (false, false);
            card.past.maybe_set.iter_mut().for_each(|other| map.capabilities(other));
        })?;
        self.table(Table::Questions, |map, _, (_, capabilities): &mut Questions| {
            if let Some(other) = capabilities {
                map.capabilities(&mut other.value);
            }
        })?;
        self.done.writes.extend(self.done.set_aside.row());
        self.done.writes.push(put_catalogue(self.new, &Accepted { has_linked: false, ..self.accepted.clone() }));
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
        convert: impl Fn(&mut Mapping, &[u8], &mut T),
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
            let mut mapping = Mapping {
                old,
                new: self.new,
                renamed: self.renamed,
                tells: false,
                set_aside: &mut self.done.set_aside,
                has_lost: false,
                is_inherited: false,
                fits: true,
            };
            convert(&mut mapping, key, &mut row);
            self.fits &= mapping.fits;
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
    renamed: &'a BTreeMap<String, String>,
    set_aside: &'a mut SetAside,
    /// Whether the values at hand are this node's to report, if they find no place.
    tells: bool,
    has_lost: bool,
    /// Whether the values at hand are an earlier release's.
    is_inherited: bool,
    fits: bool,
}

impl Mapping<'_> {
    /// Only the very same name will do, as `co_ppm` is not `co2_ppm`, or one that a person has given for it.
    fn place(&self, name: &str, place_of: fn(&Catalogue, &str) -> Option<u8>) -> Option<u8> {
        place_of(self.new, name).or_else(|| place_of(self.new, self.renamed.get(name)?))
    }

    fn set_aside(&mut self, name: &str, value: f64) {
        self.has_lost = true;
        self.set_aside.add(name, self.tells.then_some(value));
    }

    fn capabilities(&mut self, values: &mut Values) {
        if self.is_inherited {
            return self.fits &= values.fits(self.new.capabilities.len());
        }
        let convert = |(from, amount): (u8, i32)| {
            let name = self.old.capabilities.get(usize::from(from))?;
            let to = self.place(name, Catalogue::capability);
            if to.is_none() {
                self.set_aside(name, amount.into());
            }
            Some((to?, amount))
        };
        *values = values.iter().filter_map(convert).collect();
    }

    fn readings(&mut self, values: &mut Values) {
        if self.is_inherited {
            return self.fits &= values.fits(self.new.readings.len());
        }
        *values = values.iter().filter_map(|pair| self.reading(pair)).collect();
    }

    fn reading(&mut self, (from, steps): (u8, i32)) -> Option<(u8, i32)> {
        let old: &ReadingKind = self.old.readings.get(usize::from(from))?;
        let value = old.value(steps.into());
        let converted = self.place(&old.name, Catalogue::reading).and_then(|to| {
            let new = &self.new.readings[usize::from(to)];
            let steps = if old.resolution == new.resolution { steps } else { new.quantise(value)? };
            self.has_lost |= new.value(steps.into()) != value;
            Some((to, steps))
        });
        if converted.is_none() {
            self.set_aside(&old.name, value);
        }
        converted
    }

    /// A reading that has no place goes at the end of the text, under the name that it was given, if there is room.
    fn critical(&mut self, event: &mut Sample) {
        let tells = std::mem::take(&mut self.tells);
        for pair @ (place, steps) in event.readings.clone().iter() {
            if !self.is_inherited
                && self.reading(pair).is_none()
                && let Some(kind) = self.old.readings.get(usize::from(place))
            {
                let value = kind.value(steps.into());
                let text = format!("{} [{}={value}]", event.text(), kind.name);
                let text = if event.text().is_empty() { text.trim_start().to_owned() } else { text };
                if text.len() <= TEXT_BYTES_MAX {
                    event.note.get_or_insert_default().text = Some(text);
                } else {
                    self.set_aside.add(&kind.name, tells.then_some(value));
                }
            }
        }
        self.readings(&mut event.readings);
    }

    /// An extreme in one direction says nothing of the other.
    fn worst(&mut self, worst: &mut Values) {
        if self.is_inherited {
            return self.readings(worst);
        }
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
