//! Entries that a stop has left in doubt.
//!
//! An entry whose order ends during its fsync is not shown, and the next fsync makes it void. So only a later fsync proves that
//! an entry on the disk was shown while its order stood. Without one the next start keeps the entry, as its holder may be acting
//! on it, and says that it may be late. That ends if the order is found to stand, since the entry is shown in time then.

use std::collections::VecDeque;

use echelon_crdt::{Card, CommandId, Receipts, SECOND, Time};
use echelon_incident::NodeId;

use super::draft::BATCH_WRITES_MAX;
use super::{Draft, Drafting, Writing};
use crate::disk::{Row, Saver, Table, put};
use crate::replica::Replica;

/// The fsync that proves an entry comes after this at the latest. It would otherwise wait with the other lazy rows.
pub(super) const PROVED_WITHIN: Time = SECOND;
/// One batch's worth. The oldest give way.
const KEPT_MAX: usize = BATCH_WRITES_MAX;

#[derive(Default)]
pub struct LateEntries {
    ids: VecDeque<CommandId>,
    /// Whether the disk may have another list.
    is_unsaved: bool,
}

fn saved(saver: &Saver) -> Option<Vec<CommandId>> {
    saver.get(&Table::LateEntries.key(&[])).ok().map(Option::unwrap_or_default)
}

impl LateEntries {
    /// Of an entry on the disk, whether the fsync that followed it is missing. That saves the device's own receipt, or the
    /// order's end.
    pub fn is_unproved(replica: &Replica, id: CommandId, me: NodeId) -> bool {
        replica.commands().get(&id).is_some_and(|entry| !entry.is_dead())
            && !replica.has_receipt(id, Receipts::APPLIED, me)
            && !replica.has_receipt(id, Receipts::SHOWN, me)
    }

    /// Those of earlier starts, and the last one's.
    pub fn of_disk(saver: &Saver, unproved: &[CommandId]) -> Self {
        let mut ids = VecDeque::from(saved(saver).unwrap_or_default());
        ids.retain(|id| !unproved.contains(id));
        ids.extend(unproved);
        ids.drain(..ids.len().saturating_sub(KEPT_MAX));
        Self { ids, is_unsaved: !unproved.is_empty() }
    }

    pub fn has(&self, id: CommandId) -> bool {
        self.ids.contains(&id)
    }

    /// The crew that such an entry has taken the device out of, until something else decides its crew.
    pub fn crew_left(&self, card: &Card) -> Option<NodeId> {
        let is_cause = self.ids.iter().any(|id| card.past.order == Some(id.mark()));
        let left = card.past.visits.0.first().filter(|visit| is_cause && visit.version == card.crew.version);
        left.map(|visit| visit.crew)
    }
}

impl Writing<'_> {
    /// Whenever a command or its standing may have changed.
    pub(super) fn review_late_entries(&mut self) {
        let (late, sync) = (&mut self.own.late, &mut self.sync);
        let before = late.ids.len();
        late.ids.retain(|&id| {
            let entry = sync.replica.commands().get(&id).filter(|_| !sync.state.orders.hearsay().has(id));
            let stands = entry.is_some_and(|entry| !entry.is_dead() && !entry.may_have_expired(sync.now));
            if stands {
                sync.saver.mark(sync.now, Row::Receipts(id));
            }
            !stands
        });
        late.is_unsaved |= late.ids.len() < before;
    }
}

impl Drafting<'_> {
    pub(super) fn draft_late_entries(&mut self, draft: &mut Draft) {
        let late = &mut self.own.late;
        if late.is_unsaved {
            let ids = Vec::from(late.ids.clone());
            late.is_unsaved = saved(self.lookup.saver).is_none_or(|saved| saved != ids);
            draft.own.writes.extend(late.is_unsaved.then(|| put(Table::LateEntries.key(&[]), &ids)));
            draft.own.needs_meta |= late.is_unsaved;
        }
    }
}
