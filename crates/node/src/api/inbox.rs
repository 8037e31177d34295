//! What a device adds to its inbox in the next batch.

use echelon_api::EntryType;
use echelon_crdt::{Action, Body, CommandId, Delivery, Receipts, SECOND, Time};
use echelon_incident::NodeId;

use super::Draft;
use super::draft::BATCH_WRITES_MAX;
use crate::Node;
use crate::disk::{Effect, InboxLine, Table, put};

/// How long an issuer's commands wait for the proof that would let them be applied, before they enter as repeats: in
/// all, and with the issuer in reach.
const PROOF_WAIT: Time = 300 * SECOND;
const PROOF_WAIT_IN_REACH: Time = 20 * SECOND;
/// It matters more that an evacuation is seen than how it is marked.
const EVACUATION_PROOF_WAIT: Time = 5 * SECOND;
/// On long links it waits three round trips for each hop to `ic`, as a loss on any of them costs about one.
const EVACUATION_PROOF_TRIPS: Time = 12;

/// One issuer's commands, while they wait for proof.
#[derive(Clone, Copy)]
pub struct Hold {
    since: Time,
    in_reach_since: Option<Time>,
    /// If one of them is an evacuation, how long that waits.
    patience: Option<Time>,
}

impl Hold {
    pub fn is_pressing(&self) -> bool {
        self.patience.is_some() || self.in_reach_since.is_some()
    }

    fn is_over(&self, now: Time) -> bool {
        now - self.since >= self.patience.unwrap_or(PROOF_WAIT)
            || self.in_reach_since.is_some_and(|since| now - since >= PROOF_WAIT_IN_REACH)
    }
}

impl Node {
    pub(super) fn draft_inbox(&mut self, draft: &mut Draft) {
        self.draft_cancellations(draft);
        let holds = std::mem::take(&mut self.own.holds);
        if !self.progress.may_apply {
            return;
        }
        let mut drafted = Vec::new();
        let issuers: Vec<NodeId> = self.replica.units_above().collect();
        'issuers: for &issuer in issuers.iter().rev() {
            while let Some((id, entry_type)) = self.next_entry(issuer, holds.get(&issuer)) {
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

    /// `None` if nothing is due, or while the next is held. `hold` is as the last batch left it.
    fn next_entry(&mut self, issuer: NodeId, hold: Option<&Hold>) -> Option<(CommandId, EntryType)> {
        let (replica, log) = (&self.replica, self.replica.commands());
        let (id, delivery) =
            self.own.inbox.next(log, replica.sweeps(), issuer, |header| replica.binds(issuer, header, self.me))?;
        if self.progress.arrival.as_ref().is_some_and(|arrival| arrival.stale.contains(&id)) {
            return None;
        }
        let inquiry = self.own.inquiry.as_ref().filter(|_| !id.is_issued_since(log, self.started_at));
        let is_suspect = inquiry.is_some_and(|inquiry| inquiry.suspects(replica.tree(), issuer));
        let is_awaited = inquiry.is_some_and(|inquiry| inquiry.awaits_team(self.now, replica));
        let (entry_type, is_settled) = match delivery {
            Delivery::Repeat => (EntryType::Repeat, true),
            _ if replica.has_receipt(id, self.me) => (EntryType::Repeat, true),
            Delivery::Applied if !is_suspect => (EntryType::Applied, !is_awaited),
            Delivery::Applied
                if inquiry.is_some_and(|inquiry| inquiry.has_second_hand_word(replica.tree(), issuer)) =>
            {
                (EntryType::Applied, false)
            }
            Delivery::Applied | Delivery::Unproven => (EntryType::Repeat, false),
        };
        if let Some(hold) = (!is_settled).then(|| self.renew_hold(issuer, hold)).filter(|hold| !hold.is_over(self.now))
        {
            self.own.holds.insert(issuer, hold);
            return None;
        }
        Some((id, entry_type))
    }

    fn renew_hold(&self, issuer: NodeId, last: Option<&Hold>) -> Hold {
        let is_waiting = |id: &CommandId| id.issuer() == issuer && !self.own.inbox.entered.contains_key(id);
        let mut bodies = self
            .replica
            .standing_over(self.me)
            .filter(is_waiting)
            .filter_map(|id| self.replica.commands()[&id].standing());
        let in_reach_since = last.and_then(|last| last.in_reach_since).unwrap_or(self.now);
        let trips = self.peers.live_upstreams().filter_map(|(id, _)| self.endpoint.session(id)?.round_trip());
        let patience =
            (EVACUATION_PROOF_TRIPS * trips.max().unwrap_or(0)).clamp(EVACUATION_PROOF_WAIT, PROOF_WAIT_IN_REACH);
        Hold {
            since: last.map_or(self.now, |last| last.since),
            in_reach_since: self.replica.reach().contains(issuer.0).then_some(in_reach_since),
            patience: bodies.any(|body| body.action == Action::Evacuate).then_some(patience),
        }
    }

    fn draft_delivery(&self, draft: &mut Draft, id: CommandId, entry_type: EntryType) {
        let body = self.replica.commands()[&id].body.as_deref().expect("a command that is due has its body");
        self.draft_line(draft, entry_type, id, body);
        draft.own.effects.push(Effect::Receipt(id, Receipts::APPLIED));
        let mut card = self.replica.card(self.me);
        let is_placed_since = self.own.card.placed_at > Some(self.replica.commands()[&id].issued.time());
        if let Action::Reassign { to, moves } = body.action
            && (entry_type == EntryType::Applied || (card.crew.version <= moves && !is_placed_since))
            && !self.replica.amendments.has_moved_on(self.replica.commands()[&id].header.target, moves)
            && card.crew.write(to)
        {
            (draft.card, draft.own.card_written.crew) = (Some(card), true);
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
