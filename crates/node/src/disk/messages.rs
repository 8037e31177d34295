//! The rows of messages: each one by its id, their log, and which are open. A start reads only those.

use echelon_crdt::{Message, MessageId, Rulings};
use echelon_incident::layout::{self, Decode, Encode, Tail, layouts};
use echelon_incident::{NodeId, Topology};

use super::layouts::Stored;
use super::{Saver, Table, get, put, sound};
use crate::replica::{Filed, LogPoint, Messages};
use crate::{Disk, DiskError, Write};

layouts! { Stored:
    struct MessageId { from: NodeId, start: [u8; 4], number: u32 }
    struct LogPoint { count: u32, chain: u64 }
}

impl Encode<Stored> for Filed {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { message, point, start, since, is_shown, is_closed, spared_crews } = self;
        let Message { id, to, is_direct, text, at, received, rulings: Rulings { spared, carried_off, thefts } } =
            message;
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
        let message = Message { id, to, is_direct, text, at, received, rulings };
        Ok(Self { message, point, start, since, is_shown, is_closed, spared_crews })
    }
}

/// `None` if the row is not that message's. One of an earlier release spares the departures that were converted for its spared crews.
fn restored(tree: &Topology, id: MessageId, mut filed: Filed) -> Option<Filed> {
    let spared = filed.spared_conversions(tree).spared;
    filed.message.rulings.spared.extend(spared);
    (filed.message.id == id && is_sound(tree, &filed)).then_some(filed)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MessageRow {
    Whole,
    /// It is there while the message is open.
    Open,
    InLog,
}

impl MessageRow {
    /// A row of the log also needs its count, which [`write_message`] has.
    pub fn key(self, id: MessageId) -> Vec<u8> {
        let table = if self == Self::Open { Table::OpenMessages } else { Table::Messages };
        table.key([id.from.0.to_be_bytes(), id.start, id.number.to_be_bytes()].as_flattened())
    }
}

/// A message stays in memory until its rows are saved.
pub(super) fn write_message(messages: &Messages, id: MessageId, row: MessageRow) -> Option<Write> {
    let filed = messages.get(id)?;
    match row {
        MessageRow::Whole => Some(put(row.key(id), filed)),
        MessageRow::Open => messages.open.contains_key(&id).then(|| put(row.key(id), &id)),
        MessageRow::InLog => Some(put(Table::MessageLog.nth(filed.point.count.into()), &(filed.point, id))),
    }
}

/// For this node's own, which enters the log once this is saved.
pub fn put_message(filed: &Filed) -> [Write; 2] {
    let id = filed.message.id;
    [put(MessageRow::Whole.key(id), filed), put(MessageRow::Open.key(id), &id)]
}

pub(super) fn is_sound(tree: &Topology, filed: &Filed) -> bool {
    filed.message.fits(tree) && sound::time(filed.since)
}

pub fn read_messages(disk: &dyn Disk, tree: &Topology) -> Result<Messages, DiskError> {
    let (mut messages, mut ids) = (Messages::default(), Vec::new());
    Table::OpenMessages.each(disk, |_| true, |id: MessageId| ids.push(id))?;
    for id in ids {
        // A salvage may have lost it.
        let filed = get::<Filed>(disk, &MessageRow::Whole.key(id))?.and_then(|it| restored(tree, id, it));
        messages
            .open
            .extend(filed.map(|filed| (id, Filed { message: Message { at: None, ..filed.message }, ..filed })));
    }
    messages.end = messages.open.values().map(|filed| filed.point).max_by_key(|point| point.count).unwrap_or_default();
    Table::MessageLog.scan(disk, &Table::MessageLog.nth(messages.end.count.into()), |point, _| {
        messages.end = point;
        true
    })?;
    Ok(messages)
}

impl Saver {
    /// From memory, or else from the disk.
    pub fn message(&self, messages: &Messages, tree: &Topology, id: MessageId) -> Result<Option<Filed>, DiskError> {
        if let Some(filed) = messages.get(id) {
            return Ok(Some(filed.clone()));
        }
        let mut filed = self.get::<Filed>(&MessageRow::Whole.key(id))?.and_then(|it| restored(tree, id, it));
        filed.iter_mut().filter(|filed| !self.is_this_start(filed.start)).for_each(|filed| filed.message.at = None);
        Ok(filed)
    }

    /// The entry of the log that has this count. A salvage may have lost it.
    pub fn message_in_log(&self, messages: &Messages, count: u32) -> Result<Option<(LogPoint, MessageId)>, DiskError> {
        match messages.unsaved.get(&count).and_then(|&id| messages.get(id)) {
            Some(filed) => Ok(Some((filed.point, filed.message.id))),
            None => self.get(&Table::MessageLog.nth(count.into())),
        }
    }
}
