//! What a device adds to its inbox in the next batch.

use echelon_api::EntryType;
use echelon_crdt::{Action, Body, CommandId, Delivery, Receipts, SECOND, Time};
use echelon_incident::NodeId;

use super::Draft;
use super::draft::BATCH_WRITES_MAX;
use crate::Node;
use crate::disk::{Effect, InboxLine, Table, put};

/// How long an issuer's commands wait for the proof that would let them be applied, before they enter as repeats.
const PROOF_WAIT: Time = 20 * SECOND;
/// It matters more that an evacuation is seen than how it is marked.
const EVACUATION_PROOF_WAIT: Time = 5 * SECOND;

impl Node {
    pub(super) fn draft_inbox(&mut self, draft: &mut Draft) {
        self.draft_cancellations(draft);
        let held_since = std::mem::take(&mut self.own.held_since);
        if !self.progress.may_apply {
            return;
        }
        let mut drafted = Vec::new();
        let issuers: Vec<NodeId> = self.replica.units_above().collect();
        'issuers: for &issuer in issuers.iter().rev() {
            let since = held_since.get(&issuer).copied().unwrap_or(self.now);
            while let Some((id, entry_type)) = self.next_entry(issuer, since) {
                self.draft_delivery(draft, id, entry_type);
                self.own.inbox.entered.insert(id, self.replica.issued_by(id, self.now));
                drafted.push(id);
                // After a move, other commands bind it.
                if draft.card.is_some() || drafted.len() == BATCH_WRITES_MAX {
                    self.own.inbox_may_grow = true;
                    break 'issuers;
                }
            }
        }
        drafted.iter().for_each(|id| _ = self.own.inbox.entered.remove(id));
    }

    /// `None` if nothing is due, or while the next is held. `since` is when such a hold began.
    fn next_entry(&mut self, issuer: NodeId, since: Time) -> Option<(CommandId, EntryType)> {
        let (replica, log) = (&self.replica, self.replica.commands());
        let (id, delivery) =
            self.own.inbox.next(log, replica.sweeps(), issuer, |header| replica.binds(issuer, header, self.me))?;
        if self.progress.arrival.as_ref().is_some_and(|arrival| arrival.stale.contains(&id)) {
            return None;
        }
        let inquiry = self.own.inquiry.as_ref().filter(|_| !id.is_issued_since(log, self.started_at));
        let is_suspect = inquiry.is_some_and(|inquiry| inquiry.suspects(issuer));
        let is_awaited = inquiry.is_some_and(|inquiry| inquiry.awaits_team(self.now, replica));
        let (entry_type, is_settled) = match delivery {
            Delivery::Repeat => (EntryType::Repeat, true),
            Delivery::Applied if !is_suspect => (EntryType::Applied, !is_awaited),
            Delivery::Applied | Delivery::Unproven => (EntryType::Repeat, false),
        };
        if is_settled || self.now - since >= self.proof_wait(issuer) {
            return Some((id, entry_type));
        }
        self.own.held_since.insert(issuer, since);
        None
    }

    fn proof_wait(&self, issuer: NodeId) -> Time {
        let is_waiting = |id: &CommandId| id.issuer() == issuer && !self.own.inbox.entered.contains_key(id);
        let mut bodies = self
            .replica
            .standing_over(self.me)
            .filter(is_waiting)
            .filter_map(|id| self.replica.commands()[&id].standing());
        if bodies.any(|body| body.action == Action::Evacuate) { EVACUATION_PROOF_WAIT } else { PROOF_WAIT }
    }

    fn draft_delivery(&self, draft: &mut Draft, id: CommandId, entry_type: EntryType) {
        let body = self.replica.commands()[&id].body.as_deref().expect("a command that is due has its body");
        self.draft_line(draft, entry_type, id, body);
        draft.own.effects.push(Effect::Receipt(id, Receipts::APPLIED));
        let mut card = self.replica.card(self.me);
        if let Action::Reassign { to, moves } = body.action
            && (entry_type == EntryType::Applied || card.crew.version <= moves)
            && !self.replica.amendments.has_moved_on(self.replica.commands()[&id].header.target, moves)
            && card.crew.write(to)
        {
            (draft.card, draft.own.card_written[0]) = (Some(card), true);
        }
    }

    fn draft_cancellations(&self, draft: &mut Draft) {
        let is_unannounced =
            |id: &CommandId| self.own.inbox.entered.contains_key(id) && !self.own.cancellations.contains(id);
        for id in self.replica.cancelled_for(self.me).filter(is_unannounced) {
            if let Some(body) = &self.replica.commands()[&id].body {
                self.draft_line(draft, EntryType::Cancelled, id, body);
            }
        }
        self.own.ended_unseen.iter().for_each(|(&id, body)| self.draft_line(draft, EntryType::Cancelled, id, body));
    }

    fn draft_line(&self, draft: &mut Draft, entry_type: EntryType, id: CommandId, body: &Body) {
        let at = self.replica.issued_by(id, self.now);
        let line = InboxLine { entry_type, id, at, action: body.action, text: body.text.clone() };
        draft.own.writes.push(put(Table::Inbox.nth(draft.own.ledger.counts.inbox), &line));
        draft.own.effects.push(Effect::Inbox(line));
        draft.own.ledger.counts.inbox += 1;
        draft.own.needs_meta = true;
    }
}
