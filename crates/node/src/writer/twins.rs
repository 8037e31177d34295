//! What the writer does about [twins](crate::replica::Replica::twins): a device shows and obeys one of them, or none once one is
//! cancelled, and their issuer ends them together.

use echelon_crdt::{CommandId, Entry};

use super::{Draft, Drafting, Own};
use crate::replica::Replica;

impl Own {
    /// The entry that its holder has been shown in this command's place. One that has ended stands for nothing.
    pub(super) fn shown_twin<'a>(&self, replica: &'a Replica, id: CommandId) -> Option<(CommandId, &'a Entry)> {
        let is_shown = |twin: CommandId| self.inbox.has(twin) && !self.unshown.contains(&twin);
        replica.twins(id).find(|&(twin, entry)| is_shown(twin) && !entry.expired)
    }
}

impl Drafting<'_> {
    /// A lost disk's order may come back after its twin was cancelled, or bring the cancellation that its twin lacks.
    pub(super) fn cancel_twins_of_cancelled(&self, draft: &mut Draft) {
        for id in self.replica.twins_of_cancelled(self.me) {
            draft.add_entry(id, self.cancelled(id, &self.replica.commands()[&id]));
        }
    }
}
