//! The rows of memos: each one by its id, their log, and which are open. A start reads only those.

use echelon_crdt::{Memo, MemoId, Rulings};
use echelon_incident::layout::{self, Decode, Encode, Tail, layouts};
use echelon_incident::{Cause, NodeId, Topology};

use super::layouts::Stored;
use super::{Saver, Table, get, put, sound};
use crate::replica::{Filed, LogPoint, Memos};
use crate::{Disk, DiskError, Write};

layouts! { Stored:
    struct MemoId { from: NodeId, start: [u8; 4], number: u32 }
    struct LogPoint { count: u32, chain: u64 }
}

impl Encode<Stored> for Filed {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { memo, point, start, since, is_shown, is_closed, spared_crews } = self;
        let Memo { id, to, is_direct, text, at, received, rulings: Rulings { spared, carried_off, thefts } } = memo;
        Encode::<Stored>::encode(&((id, to, text, at, received), (point, start, since, is_shown, is_closed)), out);
        Encode::<Stored>::encode(&(carried_off, spared_crews, thefts, is_direct, Vec::from_iter(spared)), out);
    }
}

impl Decode<Stored> for Filed {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        let ((id, to, text, at, received), (point, start, since, is_shown, is_closed)) =
            Decode::<Stored>::decode(bytes)?;
        let (Tail(carried_off), Tail((spared_crews, thefts)), Tail(is_direct), Tail::<Vec<_>>(spared)) =
            Decode::<Stored>::decode(bytes)?;
        let rulings = Rulings { spared: spared.into_iter().collect(), carried_off, thefts };
        let memo = Memo { id, to, is_direct, text, at, received, rulings };
        Ok(Self { memo, point, start, since, is_shown, is_closed, spared_crews })
    }
}

/// `None` if the row is not that message's. One of an earlier release spares the departures that were converted for its spared crews.
fn restored(tree: &Topology, id: MemoId, mut filed: Filed) -> Option<Filed> {
    let crews = filed.spared_crews.minus(&filed.memo.rulings.carried_off);
    let converted =
        crews.iter().flat_map(|crew| tree.departures_of(NodeId(crew))).filter(|it| it.cause == Cause::Converted);
    filed.memo.rulings.spared.extend(converted.map(|it| it.id()));
    (filed.memo.id == id && is_sound(tree, &filed)).then_some(filed)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoRow {
    Whole,
    /// It is there while the memo is open.
    Open,
    InLog,
}

impl MemoRow {
    /// A row of the log also needs its count, which [`write_memo`] has.
    pub fn key(self, id: MemoId) -> Vec<u8> {
        let table = if self == Self::Open { Table::OpenMemos } else { Table::Memos };
        table.key([id.from.0.to_be_bytes(), id.start, id.number.to_be_bytes()].as_flattened())
    }
}

/// A memo stays in memory until its rows are saved.
pub(super) fn write_memo(memos: &Memos, id: MemoId, row: MemoRow) -> Option<Write> {
    let filed = memos.get(id)?;
    match row {
        MemoRow::Whole => Some(put(row.key(id), filed)),
        MemoRow::Open => memos.open.contains_key(&id).then(|| put(row.key(id), &id)),
        MemoRow::InLog => Some(put(Table::MemoLog.nth(filed.point.count.into()), &(filed.point, id))),
    }
}

/// For this node's own, which enters the log once this is saved.
pub fn put_memo(filed: &Filed) -> [Write; 2] {
    let id = filed.memo.id;
    [put(MemoRow::Whole.key(id), filed), put(MemoRow::Open.key(id), &id)]
}

pub(super) fn is_sound(tree: &Topology, filed: &Filed) -> bool {
    filed.memo.fits(tree) && sound::time(filed.since)
}

pub fn read_memos(disk: &dyn Disk, tree: &Topology) -> Result<Memos, DiskError> {
    let (mut memos, mut ids) = (Memos::default(), Vec::new());
    Table::OpenMemos.each(disk, |_| true, |id: MemoId| ids.push(id))?;
    for id in ids {
        // A salvage may have lost it.
        let filed = get::<Filed>(disk, &MemoRow::Whole.key(id))?.and_then(|it| restored(tree, id, it));
        memos.open.extend(filed.map(|filed| (id, Filed { memo: Memo { at: None, ..filed.memo }, ..filed })));
    }
    memos.end = memos.open.values().map(|filed| filed.point).max_by_key(|point| point.count).unwrap_or_default();
    Table::MemoLog.scan(disk, &Table::MemoLog.nth(memos.end.count.into()), |point, _| {
        memos.end = point;
        true
    })?;
    Ok(memos)
}

impl Saver {
    /// From memory, or else from the disk.
    pub fn memo(&self, memos: &Memos, tree: &Topology, id: MemoId) -> Result<Option<Filed>, DiskError> {
        if let Some(filed) = memos.get(id) {
            return Ok(Some(filed.clone()));
        }
        let mut filed = self.get::<Filed>(&MemoRow::Whole.key(id))?.and_then(|it| restored(tree, id, it));
        filed.iter_mut().filter(|filed| !self.is_this_start(filed.start)).for_each(|filed| filed.memo.at = None);
        Ok(filed)
    }

    /// The entry of the log that has this count. A salvage may have lost it.
    pub fn memo_in_log(&self, memos: &Memos, count: u32) -> Result<Option<(LogPoint, MemoId)>, DiskError> {
        match memos.unsaved.get(&count).and_then(|&id| memos.get(id)) {
            Some(filed) => Ok(Some((filed.point, filed.memo.id))),
            None => self.get(&Table::MemoLog.nth(count.into())),
        }
    }
}
