//! A command's row: its id, all that is known of it, and a last byte if a unit has it only by hearsay.

use echelon_crdt::{CommandId, Entry};
use echelon_incident::layout::{Decode, Result};

use super::layouts::Stored;
use super::{Row, put};
use crate::Write;
use crate::replica::Replica;

pub struct CommandRow {
    pub id: CommandId,
    pub entry: Entry,
    pub is_secondhand: bool,
}

impl Decode<Stored> for CommandRow {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (id, entry) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { id, entry, is_secondhand: !bytes.is_empty() })
    }
}

pub(super) fn write_command(replica: &Replica, id: CommandId) -> Option<Write> {
    let (key, entry) = (Row::Command(id).key(), replica.commands().get(&id)?);
    Some(if replica.secondhand.contains(&id) { put(key, &(id, entry, true)) } else { put(key, &(id, entry)) })
}
