//! What the writer does about [twins](crate::replica::Replica::twins): a device shows and obeys one of them, or none once one is
//! cancelled, and their issuer ends them together.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, Entry, Receipts};
use echelon_incident::NodeId;

use super::{Draft, Drafting, Own};
use crate::disk::LineKind;
use crate::replica::Replica;

impl Own {
    /// The entry that its holder has been shown in this command's place. One that has ended stands for nothing.
    pub(super) fn shown_twin<'a>(&self, replica: &'a Replica, id: CommandId) -> Option<(CommandId, &'a Entry)> {
        let is_shown = |twin: CommandId| self.inbox.has(twin) && !self.unshown.contains(&twin);
        replica.twins(id).find(|&(twin, entry)| is_shown(twin) && !entry.expired)
    }

    /// Whether its holder has had this write before, under another id. It can't be new then.
    pub(super) fn has_had_twin(&self, replica: &Replica, id: CommandId, me: NodeId) -> bool {
        replica.twins(id).any(|(twin, _)| self.inbox.has(twin) || replica.has_receipt(twin, Receipts::APPLIED, me))
    }
}

impl Drafting<'_> {
    /// Twins expire apart. Its holder must be told of one that stands once the one that was shown has expired.
    pub(super) fn draft_outlasting_twins(&self, draft: &mut Draft) {
        let replica = self.lookup.replica;
        for &id in &self.own.unshown {
            let entry = replica.commands().get(&id).filter(|entry| !entry.is_reassignment());
            // One entry is enough for several.
            let is_outdone = |(twin, other): (CommandId, &Entry)| {
                other.cancel.is_some() || (self.own.unshown.contains(&twin) && twin > id && !other.is_dead())
            };
            if let Some(body) = entry.filter(|entry| replica.binds(id, entry, self.me)).and_then(Entry::standing)
                && self.own.shown_twin(replica, id).is_none()
                && !replica.twins(id).any(is_outdone)
                && self.may_show(id)
            {
                self.draft_line(draft, LineKind::Repeat, id, body);
            }
        }
    }

    /// A lost disk's order may come back after its twin was cancelled, or bring the cancellation that its twin lacks.
    pub(super) fn cancel_twins_of_cancelled(&self, draft: &mut Draft) {
        for id in self.replica.twins_of_cancelled(self.me) {
            draft.add_entry(id, self.cancelled(id, &self.replica.commands()[&id], &BTreeSet::new()));
        }
    }
}
