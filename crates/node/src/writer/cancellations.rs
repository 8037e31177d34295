//! Which cancellations a device shows, and when it confirms one.
//!
//! A confirmation says that the holder no longer obeys the order. So it follows an entry in the inbox whenever the holder may
//! have seen that order, and an inbox that lacks it proves nothing: any start may be from an old disk, or follow one that could
//! save nothing. Only a cancellation of an order that is proved to be younger than this start is confirmed unseen.

use echelon_crdt::{Action, CommandId, Receipts};

use super::{Draft, Drafting};
use crate::disk::{Effect, InboxLine, LineKind};

impl Drafting<'_> {
    pub(super) fn draft_cancellations(&self, draft: &mut Draft) {
        let replica = &self.replica;
        // A neighbour may know that an earlier start has shown the cancellation, and that this device was elsewhere.
        for id in replica
            .cancelled()
            .filter(|&id| self.own.has_compared || self.own.inbox.has(id) || self.own.was_alerted(id))
        {
            let entry = &replica.commands()[&id];
            let is_to_confirm = replica.is_to_confirm_end(id, self.me);
            // Its holder is told by the cancellation of the twin that was shown, which the issuer gives as well.
            let twin =
                self.own.shown_twin(replica, id).filter(|_| self.own.unshown.contains(&id) || !self.own.inbox.has(id));
            if twin.is_some_and(|(_, twin)| twin.cancel.is_none()) || self.own.holds_back_end(replica, self.me, id) {
                continue;
            }
            if twin.is_none()
                && !entry.has_lapsed(id)
                && !self.own.has_replacement(replica, id)
                && !self.own.cancellations.contains(&id)
                && let Some(kind) = self.line_for_cancellation(id, is_to_confirm)
            {
                // The first frame on a link that has been idle can't be dated, and the next can.
                if kind == LineKind::CancelledAlone
                    && self.replicator.orders.awaits_closer_date(id, entry, self.started_at, self.now)
                {
                    continue;
                }
                // No receipt goes out until its holder can be told which order it was.
                let Some((action, text)) = self.words_of(id) else { continue };
                self.draft_words(draft, InboxLine { kind, id, at: replica.issued_by(id, self.now), action, text });
            }
            if is_to_confirm {
                // The cancellation is saved with the rest of the replica.
                draft.own.needs_meta = true;
                draft.own.effects.push(Effect::Receipt(id, Receipts::ENDED));
            }
        }
        self.own.ended_unseen.iter().for_each(|(&id, body)| self.draft_line(draft, LineKind::Cancelled, id, body));
    }

    /// `None` if its holder need not be told.
    fn line_for_cancellation(&self, id: CommandId, is_to_confirm: bool) -> Option<LineKind> {
        if self.own.inbox.has(id) {
            // The twin whose cancellation stood for this one may have been swept since.
            let was_told = self.own.unshown.contains(&id) && self.replica.has_receipt(id, Receipts::ENDED, self.me);
            return (!was_told).then_some(LineKind::Cancelled);
        }
        if self.own.was_alerted(id) {
            return Some(LineKind::Cancelled);
        }
        let was_shown =
            [Receipts::APPLIED, Receipts::SHOWN].into_iter().any(|rung| self.replica.has_receipt(id, rung, self.me));
        // Its own age is the quicker test, and the other allows for slow clocks.
        let (log, started) = (self.replica.commands(), Some(self.started_at));
        let is_of_this_start = || log[&id].issued.earliest() > started && id.earliest(log, self.now) > started;
        (was_shown || (is_to_confirm && !is_of_this_start())).then_some(LineKind::CancelledAlone)
    }

    /// A salvage may have lost the command's own row, and kept its entry.
    fn words_of(&self, id: CommandId) -> Option<(Action, String)> {
        let held = self.replica.commands()[&id].body.as_ref().map(|body| (body.action.clone(), body.text.clone()));
        held.or_else(|| self.own.inbox.has(id).then(|| self.as_entered(id)).flatten())
    }

    /// What the inbox says of a command, if the disk can be read.
    fn as_entered(&self, id: CommandId) -> Option<(Action, String)> {
        let mut found = None;
        let look = |line: InboxLine| {
            found = (line.id == id).then_some((line.action, line.text));
            found.is_none()
        };
        self.saver.scan_inbox(0, look).ok().and(found)
    }
}
