//! Maydays on disk: a row for each open one, and a row for each clearing, which stays for good.

use echelon_crdt::{Clearing, EventId, Fix, Location, Time};
use echelon_incident::{Incident, NodeId};

use super::{Row, Saver, Table, put};
use crate::replica::is_sound_clearing;
use crate::replica::{Call, Maydays, Replica};
use crate::{Disk, DiskError, Write};

/// With its order of arrival, and where its device was when the row was written.
pub(super) type OpenRow = (EventId, u64, Call, Option<Location>);

pub fn put_mayday(id: EventId, order: u64, call: &Call, location: Option<Location>) -> Write {
    put(Row::Mayday(id).key(), &(id, order, call, location))
}

pub fn put_clearing(id: EventId, clearing: &Clearing) -> Write {
    put(Row::Clearing(id).key(), &(id, clearing))
}

pub(super) fn is_sound_mayday(incident: &Incident, (id, _, call, _): &OpenRow) -> bool {
    id.fits(&incident.tree) && call.event.readings.fits(incident.settings.catalogue.readings.len())
}

/// `None` once it is no longer open.
pub fn write_mayday(replica: &Replica, id: EventId) -> Option<Write> {
    let open = replica.maydays.open().get(&id)?;
    let call = open.call.as_ref().expect("only what is saved is paged out");
    Some(put_mayday(id, open.order, call, replica.location(id.device())))
}

pub fn read_maydays(disk: &dyn Disk, incident: &Incident, now: Time) -> Result<Maydays, DiskError> {
    let mut maydays = Maydays::default();
    Table::Maydays.each(
        disk,
        |row| is_sound_mayday(incident, row),
        |(id, order, call, location): OpenRow| {
            maydays.load(id, order, call);
            if let Some(Location { version, fix }) = location {
                maydays.locate(now, id.device(), Location { version, fix: Fix { at: None, ..fix } });
            }
        },
    )?;
    Table::Clearings.each(
        disk,
        |(id, clearing)| is_sound_clearing(incident, *id, clearing),
        |(id, _): (EventId, Clearing)| {
            maydays.remove(id);
            maydays.count_cleared(id);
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
            None => Ok(self.get::<(EventId, Clearing)>(&Row::Clearing(id).key())?.map(|(_, clearing)| clearing)),
        }
    }

    /// All of a device's maydays that have been cleared.
    pub fn cleared_of(&self, maydays: &Maydays, device: NodeId) -> Result<Vec<EventId>, DiskError> {
        let Some(cleared) = maydays.cleared().get(&device) else { return Ok(Vec::new()) };
        if !cleared.has_more {
            return Ok(cleared.latest.iter().copied().collect());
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
