//! Marks the rows of critical events that only look like maydays.
//!
//! A salvage looks among these rows for maydays whose own rows it has lost. Under records 2, an event of a kind such as `May Day`
//! was no mayday, and such events still go from node to node. An open mayday crosses a link as one, so a node knows which it has
//! been given, and the row keeps that.

use std::collections::BTreeSet;

use echelon_crdt::{EventId, Sample};

use crate::disk::Saver;
use crate::disk::criticals::CriticalRow;
use crate::disk::salvage::parse_critical_key;
use crate::disk::schema::{Row, Table, critical_key, decode, get, put};
use crate::replica::{Maydays, is_mayday};
use crate::{Disk, DiskError, Write};

const STRICT_FORMAT: u32 = 2;
/// The only kind that made a mayday there, in any letter case.
const STRICT_KIND: &str = "mayday";
const FORMAT_WITH_BITS: u32 = 4;

/// Whether its kind makes a mayday today, and did not always.
pub fn may_be_plain(event: &Sample) -> bool {
    let kind = event.note.as_ref().and_then(|note| note.kind.as_deref());
    is_mayday(event) && kind.is_some_and(|kind| !kind.eq_ignore_ascii_case(STRICT_KIND))
}

/// All such events on the disk.
fn lookalikes(disk: &dyn Disk) -> Result<Vec<EventId>, DiskError> {
    let mut ids = Vec::new();
    disk.scan(&Table::Criticals.key(&[]), &[Table::Criticals as u8 + 1], &mut |key, bytes| {
        if decode(bytes).is_ok_and(|row: CriticalRow| may_be_plain(&row.event)) {
            ids.extend(parse_critical_key(key).map(|(track, number)| track.event(number)));
        }
        true
    })?;
    Ok(ids)
}

/// `None` if the row says so already, or can't be read.
fn set_plain(disk: &dyn Disk, id: EventId, is_plain: bool) -> Option<Write> {
    let row = get::<CriticalRow>(disk, &critical_key(id)).ok().flatten().filter(|row| row.is_plain != is_plain)?;
    Some(put(critical_key(id), &CriticalRow { is_plain, ..row }))
}

impl Saver {
    pub fn is_plain_event(&self, id: EventId) -> Result<bool, DiskError> {
        Ok(self.get::<CriticalRow>(&critical_key(id))?.is_some_and(|row| row.is_plain))
    }

    /// The rows whose bit is to change with a batch that has `rows` and the unsaved events. They go after those events.
    pub(in crate::disk) fn sort_out_plain_events(&mut self, rows: &BTreeSet<Row>, maydays: &Maydays) -> Vec<Write> {
        let is_plain = |id: &EventId| !maydays.open().contains_key(id);
        let mut ids = if self.is_first() { self.lookalikes_at_upgrade(rows) } else { Vec::new() };
        for row in rows {
            if let &Row::Mayday(id) = row
                && self.mayday(maydays, id).is_ok_and(|call| call.is_some_and(|call| may_be_plain(&call.event)))
            {
                ids.push(id);
            }
        }
        let saved = ids.into_iter().filter_map(|id| set_plain(&*self.disk, id, is_plain(&id)));
        let unsaved = self.criticals.iter().filter(|(id, event)| may_be_plain(event) && is_plain(id));
        let by = self.incarnation;
        let row = |(id, event): (_, &Sample)| {
            put(critical_key(id), &CriticalRow { by, event: event.clone(), is_plain: true })
        };
        saved.chain(unsaved.map(row)).collect()
    }

    /// It reads every critical event, so it does that once, however often the first batch is refused.
    fn lookalikes_at_upgrade(&mut self, rows: &BTreeSet<Row>) -> Vec<EventId> {
        let has_row = |row: Row| rows.contains(&row) || matches!(self.get::<()>(&row.key()), Ok(Some(())));
        let is_old = matches!(self.get(&Table::Format.key(&[])), Ok(Some(..FORMAT_WITH_BITS)));
        // Until the search for maydays has ended, one that is not open may be true.
        if self.lookalikes.is_none() && is_old && has_row(Row::MaydaysAdopted) {
            self.lookalikes = lookalikes(&*self.disk).ok();
        }
        self.lookalikes.clone().unwrap_or_default()
    }
}

/// For the salvage of a disk that has no bits yet. Records 3 have how many events the disk had under records 2, or after a
/// salvage a mark for each plain one.
pub(in crate::disk) fn mark_plain_events(disk: &dyn Disk, format: u32) -> Result<Vec<Write>, DiskError> {
    if format >= FORMAT_WITH_BITS {
        return Ok(Vec::new());
    }
    let (key, mut strict) = (Table::PlainEvents.key(&[]), BTreeSet::new());
    let count = get(disk, &key).ok().flatten().unwrap_or(0);
    disk.scan(&Table::CriticalOrder.nth(0), &Table::CriticalOrder.nth(count), &mut |_, bytes| {
        strict.extend(decode::<EventId>(bytes).ok());
        true
    })?;
    let has = |key: &[u8]| !matches!(get::<()>(disk, key), Ok(None));
    let is_marked = |id| has(&Table::PlainEvents.key(&critical_key(id)[1..]));
    let is_plain = |&id: &EventId| {
        (format == STRICT_FORMAT || strict.contains(&id) || is_marked(id)) && !has(&Row::Mayday(id).key())
    };
    let marked = lookalikes(disk)?.into_iter().filter(is_plain).filter_map(|id| set_plain(disk, id, true));
    // The salvage numbers the events anew.
    Ok(marked.chain([Write::Delete { key }]).collect())
}
