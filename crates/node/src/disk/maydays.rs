//! Maydays on disk: a row for each open one, and a row for each clearing, which stays for good.

use std::collections::BTreeMap;

use echelon_crdt::{Clearing, EventId, Fix, Incarnation, Location, Sighting, Time};
use echelon_incident::layout::Tail;
use echelon_incident::{Incident, NodeId, RadioSignature};

use super::{Row, Saver, Table, put};
use crate::replica::is_sound_clearing;
use crate::replica::{Call, Maydays, Replica};
use crate::{Disk, DiskError, Write};

/// With its order of arrival.
pub(super) type OpenRow = (EventId, u64, Call, Known);
/// Where its caller was when the row was written, and in which start; the rank of its own start; who may have cleared it; and its caller's signature.
type Known = (Option<Location>, Tail<(Incarnation, u32, Option<NodeId>, Tail<Option<RadioSignature>>)>);

pub fn put_mayday(id: EventId, order: u64, call: &Call, location: Option<Location>) -> Write {
    put(Row::Mayday(id).key(), &(id, order, call, location))
}

pub fn put_clearing(id: EventId, clearing: &Clearing) -> Write {
    put(Row::Clearing(id).key(), &(id, clearing))
}

pub(super) fn is_sound_mayday(incident: &Incident, (id, _, call, (_, Tail((.., clearer, _)))): &OpenRow) -> bool {
    id.fits(&incident.tree)
        && clearer.is_none_or(|unit| incident.tree.is_unit(unit))
        && call.event.readings.fits(incident.settings.catalogue.readings.len())
}

/// `None` once it is no longer open.
pub fn write_mayday(replica: &Replica, id: EventId) -> Option<Write> {
    let open = replica.maydays.open().get(&id)?;
    let call = open.call.as_ref().expect("only what is saved is paged out");
    let (seen, rank) = (replica.location(replica.maydays.caller(id)), replica.rank_of_start(id.track).unwrap_or(0));
    let location = seen.map(|Sighting { rank, events, fix, .. }| Location { version: (rank, events), fix });
    let proof = Tail(open.proof.as_deref().cloned());
    let tail = Tail((seen.map_or(Sighting::UNNAMED, |seen| seen.start), rank, open.maybe_cleared_by, proof));
    Some(put(Row::Mayday(id).key(), &(id, open.order, &**call, (location, tail))))
}

pub fn read_maydays(disk: &dyn Disk, incident: &Incident, now: Time) -> Result<Maydays, DiskError> {
    let mut maydays = Maydays::default();
    Table::Maydays.each(
        disk,
        |row| is_sound_mayday(incident, row),
        |(id, order, call, (location, Tail((start, rank, clearer, Tail(proof))))): OpenRow| {
            maydays.load(id, order, call);
            maydays.note_rank(id, rank, None);
            clearer.into_iter().for_each(|unit| _ = maydays.note_old_notice(id, unit));
            proof.into_iter().for_each(|proof| _ = maydays.note_proof(id, proof));
            if let Some(Location { version: (rank, events), fix }) = location {
                maydays.locate(now, maydays.caller(id), Sighting { start, rank, events, fix: Fix { at: None, ..fix } });
            }
        },
    )?;
    Table::Clearings.each(
        disk,
        |(id, clearing)| is_sound_clearing(incident, *id, clearing),
        |(id, clearing): (EventId, Clearing)| {
            // A salvage may have brought back one that was void.
            if !maydays.is_open_despite(id, &clearing) {
                maydays.remove(id);
                maydays.count_cleared(id, &clearing);
            }
        },
    )?;
    Ok(maydays)
}

impl Saver {
    /// `None` unless it is open.
    pub fn mayday(&self, maydays: &Maydays, id: EventId) -> Result<Option<Call>, DiskError> {
        let Some(open) = maydays.open().get(&id) else { return Ok(None) };
        let mut call = match &open.call {
            Some(call) => Some(Call::clone(call)),
            None => self.get::<OpenRow>(&Row::Mayday(id).key())?.map(|(_, _, call, _)| call),
        };
        call.iter_mut().for_each(|call| call.event.at = open.at);
        Ok(call)
    }

    pub fn clearing(&self, maydays: &Maydays, id: EventId) -> Result<Option<Clearing>, DiskError> {
        if maydays.is_cleared(id) == Some(false) {
            return Ok(None);
        }
        match maydays.unsaved().get(&id) {
            Some(clearing) => Ok(Some(clearing.clone())),
            // It was void, and its row is about to go.
            None if !self.has_saved_row(Row::Clearing(id)) => Ok(None),
            None => Ok(self.get::<(EventId, Clearing)>(&Row::Clearing(id).key())?.map(|(_, clearing)| clearing)),
        }
    }

    /// All that a unit has signed.
    pub fn clearings_by(&self, maydays: &Maydays, unit: NodeId) -> Result<BTreeMap<EventId, Clearing>, DiskError> {
        self.clearings_where(maydays, |clearing| clearing.by_unit().is_some_and(|(by, _)| by == unit))
    }

    /// It reads every clearing of the season.
    pub fn clearings_where(
        &self,
        maydays: &Maydays,
        is_wanted: impl Fn(&Clearing) -> bool,
    ) -> Result<BTreeMap<EventId, Clearing>, DiskError> {
        let mut all = BTreeMap::new();
        let visit = |(id, clearing): (EventId, Clearing)| {
            all.extend((is_wanted(&clearing) && self.has_saved_row(Row::Clearing(id))).then_some((id, clearing)))
        };
        Table::Clearings.each(&*self.disk, |_| true, visit)?;
        all.extend(
            maydays.unsaved().iter().filter(|(_, clearing)| is_wanted(clearing)).map(|(&id, it)| (id, it.clone())),
        );
        Ok(all)
    }

    /// All of a device's maydays that have been cleared.
    pub fn cleared_of(&self, maydays: &Maydays, device: NodeId) -> Result<Vec<EventId>, DiskError> {
        let Some(cleared) = maydays.cleared().get(&device) else { return Ok(Vec::new()) };
        if !cleared.has_more {
            return Ok(cleared.latest().collect());
        }
        let all = EventId::all_of(device);
        let mut ids: Vec<EventId> = maydays.unsaved().range(all.clone()).map(|(&id, _)| id).collect();
        Table::Clearings.scan(&*self.disk, &Row::Clearing(*all.start()).key(), |id: EventId, _| {
            ids.extend(all.contains(&id).then_some(id));
            all.contains(&id)
        })?;
        Ok(ids)
    }
}
