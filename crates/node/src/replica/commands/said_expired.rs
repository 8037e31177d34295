//! A device may have the last copy of an expired command, and no unit believes a device about an age.
//!
//! Taken as standing, that copy would bring the command back to life. Taken as ended, it would let a captured radio end one
//! that stands. So a unit holds it as *said to have expired*: it lists the command with its roll call, and passes it to other
//! units with that mark. To everything else the command is still missing. No device is sent it, no end is given for it, and any
//! standing copy takes its place. The command was issued before the unit got it, so once its whole time has passed since
//! then, it has expired like any other.

use echelon_crdt::{CommandId, Entry};

use crate::replica::Replica;

impl Replica {
    /// It is marked as expired, and its age has yet to prove that.
    pub fn is_only_said_expired(&self, id: CommandId) -> bool {
        let entry = self.commands.get(&id).filter(|entry| entry.expired && entry.cancel.is_none());
        entry.and_then(Entry::expires_at).is_some_and(|at| self.expiries.contains(&(at, id)))
    }

    /// Whether a copy that is said to have expired says more than this node knows itself.
    pub fn takes_word_of_expiry(&self, id: CommandId) -> bool {
        let stands = |entry: &Entry| !entry.is_dead() && (entry.body.is_some() || entry.issued.known().is_some());
        !self.commands.get(&id).is_some_and(stands)
    }

    /// A standing copy has come, and is to be merged as news. The roll call stays.
    pub fn drop_word_of_expiry(&mut self, id: CommandId) {
        if self.is_only_said_expired(id) {
            let receipts = self.receipts.remove_entry(&id);
            self.remove_command(id);
            self.receipts.extend(receipts);
        }
    }
}
