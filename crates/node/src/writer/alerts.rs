//! An evacuation can reach a radio long before its issuer's earlier commands do. Its entry waits for theirs, but its holder does not.
//!
//! An alert needs all that an entry needs, but for its turn. It is not saved and confirms nothing, so a later start works it out afresh.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, Entry};
use echelon_incident::NodeId;

use super::{Draft, Drafting, Own};
use crate::disk::Effect;
use crate::replica::Replica;

/// The evacuations of which the holder has been alerted in this start, and that have no entry yet.
#[derive(Default)]
pub struct Alerts(BTreeSet<CommandId>);

impl Own {
    /// If so, its holder must be told of a cancellation.
    pub fn was_alerted(&self, id: CommandId) -> bool {
        self.alerts.0.contains(&id)
    }

    /// Those that are to be shown now.
    pub fn alerts<'a>(&'a self, replica: &'a Replica, me: NodeId) -> impl Iterator<Item = CommandId> + 'a {
        let holds = move |id: CommandId, entry: &Entry| {
            entry.standing().is_some() && !self.inbox.has(id) && replica.binds(id, entry, me) && replica.still_takes(id)
        };
        self.alerts
            .0
            .iter()
            .copied()
            .filter(move |id| replica.commands().get(id).is_some_and(|entry| holds(*id, entry)))
    }
}

impl Drafting<'_> {
    /// After a batch's entries have been chosen.
    pub(super) fn raise_alerts(&mut self, draft: &Draft) {
        let (replica, Own { alerts, inbox, .. }) = (self.lookup.replica, &mut *self.own);
        alerts.0.retain(|id| !inbox.has(*id) && replica.commands().contains_key(id));
        let has_entry = |id| draft.own.effects.iter().any(|it| matches!(it, Effect::Inbox(line) if line.id == id));
        for (id, entry) in replica.standing_evacuations() {
            let is_shown = |id| self.own.inbox.has(id) || self.own.was_alerted(id) || has_entry(id);
            // A closer age may yet show that it is over.
            if !is_shown(id)
                && self.takes(id, entry)
                && self.may_show(id)
                && !entry.may_have_expired(self.now)
                && !replica.twins(id).any(|(twin, other)| other.cancel.is_some() || (is_shown(twin) && !other.expired))
            {
                self.own.alerts.0.insert(id);
            }
        }
    }
}
