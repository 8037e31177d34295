//! A command's row: its id, all that is known of it, and a last byte if a unit has it only by hearsay.

use echelon_crdt::{CommandId, Entry};
use echelon_incident::layout::{Decode, Encode, Result, Tail};

use super::layouts::Stored;
use super::{Row, put};
use crate::Write;
use crate::replica::Replica;

pub struct CommandRow {
    pub id: CommandId,
    pub entry: Entry,
    pub is_secondhand: bool,
}

impl Encode<Stored> for CommandRow {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Stored>::encode(&(self.id, &self.entry, Tail(self.is_secondhand)), out);
    }
}

impl Decode<Stored> for CommandRow {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (id, entry, Tail(is_secondhand)) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { id, entry, is_secondhand })
    }
}

pub(super) fn write_command(replica: &Replica, id: CommandId) -> Option<Write> {
    let entry = replica.commands().get(&id)?.clone();
    Some(put(Row::Command(id).key(), &CommandRow { id, entry, is_secondhand: replica.secondhand.contains(&id) }))
}
