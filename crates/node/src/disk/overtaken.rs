//! A command may be cancelled or expire while its inbox entry is being synced. No one has seen that entry yet, so it is
//! taken back, as if the disk had refused it. The next batch wipes it out, and has the entries that still stand.

use echelon_crdt::{CommandId, Receipts};

use super::{Batch, Effect, LineKind, Row, Saving, Table};
use crate::Write;
use crate::change::Change;

impl Saving<'_> {
    /// For a batch that has been saved, and has yet to take effect.
    pub(super) fn take_back_if_overtaken(&mut self, batch: &mut Batch) {
        self.saver.lines_taken_back = 0;
        let has_ended = |id: &CommandId| {
            let entry = self.replica.commands().get(id);
            entry.is_none_or(|entry| entry.is_dead() || entry.expires_at().is_some_and(|at| at <= self.now))
        };
        let is_overtaken = |effect: &Effect| match effect {
            Effect::Inbox(line) => line.kind != LineKind::Cancelled && has_ended(&line.id),
            Effect::Reassigned(id, _) => has_ended(id),
            _ => false,
        };
        let has_move = batch.effects.iter().any(|effect| matches!(effect, Effect::Reassigned(..)));
        // A client's write to the same card is about to be confirmed.
        let is_shared = |effect: &Effect| has_move && matches!(effect, Effect::Card(_, written) if written.any());
        if !batch.effects.iter().any(is_overtaken) || batch.effects.iter().any(is_shared) {
            return;
        }
        batch.effects.retain(|effect| match *effect {
            Effect::Inbox(_) | Effect::Reassigned(..) => false,
            Effect::Card(..) => !has_move,
            Effect::Receipt(_, rung) => (Receipts::APPLIED + 1..Receipts::LADDER).contains(&rung),
            _ => true,
        });
        let shown = self.saver.meta.ledger.counts.inbox;
        self.saver.lines_taken_back = std::mem::replace(&mut batch.ledger.counts.inbox, shown) - shown;
        if has_move {
            self.saver.mark(self.now, Row::Card(self.me));
        }
        self.saver.save_soon(self.now);
        self.changes.push_back(Change::DiskRefused { has_criticals: false });
    }

    pub(super) fn wipe_lines_taken_back(&self) -> impl Iterator<Item = Write> + use<> {
        let first = self.saver.meta.ledger.counts.inbox;
        (first..first + self.saver.lines_taken_back).map(|place| Write::Delete { key: Table::Inbox.nth(place) })
    }
}
