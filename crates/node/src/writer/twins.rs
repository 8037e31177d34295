//! What the writer does about [twins](crate::replica::Replica::twins): a device shows one of them, and their issuer ends them together.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, Entry};

use super::{Draft, Drafting};

impl Drafting<'_> {
    /// The entry that its holder has been shown in this command's place. One that has ended stands for nothing.
    pub(super) fn shown_twin(&self, id: CommandId) -> Option<(CommandId, &Entry)> {
        let is_shown = |twin: CommandId| self.own.inbox.has(twin) && !self.own.unshown.contains(&twin);
        self.replica.twins(id).find(|&(twin, entry)| is_shown(twin) && !entry.expired)
    }

    /// A lost disk's order may come back after its twin was cancelled, or bring the cancellation that its twin lacks.
    pub(super) fn cancel_twins_of_cancelled(&self, draft: &mut Draft) {
        let token = |entry: &Entry| entry.body.as_ref()?.token;
        let (own, is_cancelled) = (|| self.replica.own_commands(), |entry: &Entry| entry.cancel.is_some());
        let ended =
            BTreeSet::from_iter(own().filter(|(_, entry)| is_cancelled(entry)).filter_map(|(_, entry)| token(entry)));
        let suspects =
            own().filter(|(_, entry)| !is_cancelled(entry) && token(entry).is_some_and(|token| ended.contains(&token)));
        for (&id, entry) in suspects.filter(|&(&id, _)| self.replica.twins(id).any(|(_, twin)| is_cancelled(twin))) {
            draft.add_entry(id, self.cancelled(id, entry));
        }
    }
}
