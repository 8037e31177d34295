//! A command's row: its id, all that is known of it, a byte if a unit has it only by hearsay, and on its issuer when its
//! cancellation was settled.

use echelon_crdt::{CommandId, Entry, Time};
use echelon_incident::layout::{Decode, Encode, Result, Tail};

use super::layouts::Stored;
use super::{Row, put};
use crate::Write;
use crate::replica::Replica;

pub struct CommandRow {
    pub id: CommandId,
    pub entry: Entry,
    pub is_secondhand: bool,
    pub settled_at: Option<Time>,
}

impl Encode<Stored> for CommandRow {
    fn encode(&self, out: &mut Vec<u8>) {
        match self.settled_at {
            Some(_) => Encode::<Stored>::encode(&(self.id, &self.entry, self.is_secondhand, self.settled_at), out),
            None => Encode::<Stored>::encode(&(self.id, &self.entry, Tail(self.is_secondhand)), out),
        }
    }
}

impl Decode<Stored> for CommandRow {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (id, entry, Tail(is_secondhand), Tail(settled_at)) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { id, entry, is_secondhand, settled_at })
    }
}

pub(super) fn write_command(replica: &Replica, id: CommandId) -> Option<Write> {
    let entry = replica.commands().get(&id)?.clone();
    let settled_at = replica.notes.settled_at.get(&id).copied();
    Some(put(
        Row::Command(id).key(),
        &CommandRow { id, entry, is_secondhand: replica.secondhand.contains(&id), settled_at },
    ))
}
