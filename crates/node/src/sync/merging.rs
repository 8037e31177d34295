//! What the merges of all parts do alike.

use echelon_incident::NodeId;

use super::Replicating;
use crate::disk::record::Fact;
use crate::peer::{Class, Key, Source};

impl Replicating<'_> {
    /// Keeps the link to `source` from sending a record that it has just brought, or has it answer an older copy.
    pub(super) fn answer_source(&mut self, source: Source, key: Key, ours_is_newer: bool) {
        let Some(exchange) = source.and_then(|id| self.peers.exchange_mut(id)) else { return };
        if ours_is_newer { exchange.outbox.mark(Class::Roster, key) } else { exchange.outbox.forget(key) }
    }

    /// Adds a line about a device to this node's record.
    pub(super) fn note_of(&mut self, device: NodeId, fact: impl FnOnce() -> Fact) {
        if !self.replica.has_only_witnessed(device) {
            self.saver.note(self.now, device, fact);
        }
    }
}
