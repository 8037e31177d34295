//! This node's own commands, as they enter the replica after their fsync.

use echelon_crdt::{CommandId, Entry, Incarnation, Issuing};
use echelon_incident::NodeId;

use super::Orders;
use crate::change::Change;
use crate::disk::Row;
use crate::replica::Replica;
use crate::sync::Replicating;

impl Orders {
    pub fn issuing<'a>(&self, replica: &'a Replica, me: NodeId, incarnation: Incarnation) -> Issuing<'a> {
        Issuing { log: replica.commands(), issuer: me, incarnation, last: self.last_issued }
    }
}

impl Replicating<'_> {
    pub(crate) fn own_command_was_saved(&mut self, id: CommandId, entry: &Entry) {
        if entry.cancel.is_none() && id.stream.incarnation == self.incarnation {
            self.state.orders.last_issued = Some(id);
            self.replica.issued_by.insert(id, self.now);
            self.changes.push_back(Change::Issued(id));
        }
        self.merge_entry(id, entry, None);

        if self.replica.commands().get(&id) == Some(entry) {
            self.saver.unmark(Row::Command(id));
        }
    }
}
