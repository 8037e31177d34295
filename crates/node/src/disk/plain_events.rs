//! Under records 2, an event of a kind such as `May Day` was no mayday. A salvage looks for maydays among all the critical
//! events, and must not take those for ones whose rows it has lost.

use echelon_crdt::{EventId, Incarnation, Sample};

use super::Saver;
use super::schema::{Row, Table, critical_key, decode, get, put};
use crate::replica::is_mayday;
use crate::{Disk, DiskError, Write};

const STRICT_FORMAT: u32 = 2;
/// The only kind that made a mayday there, in any letter case.
const STRICT_KIND: &str = "mayday";

fn mark_key(id: EventId) -> Vec<u8> {
    Table::PlainEvents.key(&critical_key(id)[1..])
}

impl Saver {
    /// For the batch that brings the records up to date: how many critical events they had.
    pub(super) fn count_strict_events(&self) -> Option<Write> {
        let is_strict = self.get::<u32>(&Table::Format.key(&[])).is_ok_and(|format| format == Some(STRICT_FORMAT));
        let count = self.meta.ledger.counts.criticals;
        (is_strict && count > 0).then(|| put(Table::PlainEvents.key(&[]), &count))
    }

    pub fn is_plain_event(&self, id: EventId) -> Result<bool, DiskError> {
        Ok(self.get::<()>(&mark_key(id))?.is_some())
    }
}

/// A salvage numbers the events anew, so it puts a mark for each such event in place of that count.
pub(super) fn mark_plain_events(disk: &dyn Disk, format: u32) -> Result<Vec<Write>, DiskError> {
    let key = Table::PlainEvents.key(&[]);
    let count = if format == STRICT_FORMAT { u64::MAX } else { get(disk, &key).ok().flatten().unwrap_or(0) };
    let mut writes = vec![Write::Delete { key }];
    let is_plain = |&id: &EventId| {
        let event = get::<(Incarnation, Sample)>(disk, &critical_key(id)).ok().flatten();
        let kind = event.filter(|(_, event)| is_mayday(event)).and_then(|(_, event)| event.note?.kind);
        kind.is_some_and(|kind| !kind.eq_ignore_ascii_case(STRICT_KIND))
            && matches!(get::<()>(disk, &Row::Mayday(id).key()), Ok(None))
    };
    disk.scan(&Table::CriticalOrder.nth(0), &Table::CriticalOrder.nth(count), &mut |_, bytes| {
        writes.extend(decode(bytes).ok().filter(is_plain).map(|id| put(mark_key(id), &true)));
        true
    })?;
    Ok(writes)
}
