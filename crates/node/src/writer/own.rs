//! What a node knows of its own writes: those that wait, and on a device its inbox and its card.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use echelon_api::{ApiError, ErrorCode, Request};
use echelon_crdt::{Body, CommandId, Entry, IdSet, Inbox, Sweep, Time};

use crate::client::Outcome;

use super::LateEntries;
use super::alerts::Alerts;
use super::fixes::{Fixes, is_telemetry};
use super::own_card::OwnCard;
use super::patience::Patience;
use crate::disk::{InboxLine, LineKind};

use super::Writing;
use crate::RequestId;

const REQUESTS_MAX: usize = 1_024;

#[derive(Default)]
pub struct Own {
    /// Writes that wait for the next batch.
    pub(super) requests: VecDeque<(RequestId, Request)>,

    /// The requests that this relay has taken from leaders' radios.
    pub leaders: BTreeMap<RequestId, crate::leading::Asker>,

    /// For each cancellation that waits, the other routes that its caller saw standing.
    pub(super) rivals_seen: BTreeMap<RequestId, BTreeSet<CommandId>>,

    pub inbox: Inbox,
    pub(super) alerts: Alerts,
    pub(super) patience: Patience,
    pub(super) spoken: super::conditions::Spoken,
    pub(super) fixes: Fixes,
    /// For each standing order to an area whose target the device is in, whether it is bound.
    pub(super) area_verdicts: BTreeMap<CommandId, bool>,
    pub late: LateEntries,
    /// The commands in the inbox for which a twin's entry stands.
    pub unshown: BTreeSet<CommandId>,
    /// The commands whose cancellation is in the inbox.
    pub(super) cancellations: BTreeSet<CommandId>,
    /// The commands in the inbox that a later entry replaces.
    pub(super) superseded: BTreeSet<CommandId>,
    /// Commands in the inbox that were swept before their cancellation came.
    pub(super) ended_unseen: BTreeMap<CommandId, Arc<Body>>,
    /// What has become of reassignments while the disk failed. Each is a rung of the order's receipts.
    pub(super) owed_outcomes: BTreeSet<(CommandId, u8)>,
    /// Whether anything has changed that could let another command in.
    pub inbox_may_grow: bool,
    /// It has compared commands with a unit in this start.
    pub(super) has_compared: bool,

    /// On `ic`: how many amendments it held at its last look at the open revocations, and whether another is due.
    pub(super) amendments_reviewed: usize,
    pub(super) reviews_revocations: bool,
    /// The pairs of its starts whose order that look has left open.
    pub(super) starts_to_order: Vec<[echelon_crdt::Incarnation; 2]>,

    pub card: OwnCard,
}

impl Own {
    pub fn new(started_at: Time) -> Self {
        Self { inbox: Inbox::new(started_at), card: OwnCard::new(started_at), ..Self::default() }
    }

    pub fn queue(&mut self, id: RequestId, request: Request) -> Outcome<()> {
        // Positions keep coming while a disk stalls, and must leave room for a mayday.
        let is_routine = |request: &Request| matches!(request, Request::Emit { event, .. } if is_telemetry(event));
        let alike = self.requests.iter().filter(|(_, other)| is_routine(other) == is_routine(&request));
        if self.requests.len() >= REQUESTS_MAX && alike.count() >= REQUESTS_MAX {
            let message =
                format!("{REQUESTS_MAX} writes are waiting for the disk; nothing was saved. Try again shortly");
            return Err(ApiError::new(ErrorCode::Busy, message));
        }
        self.requests.push_back((id, request));
        Ok(())
    }

    /// After a refused batch, the inbox waits until the disk may be tried again.
    pub fn has_work(&self, may_retry: bool) -> bool {
        !self.requests.is_empty() || ((self.inbox_may_grow || self.reviews_revocations) && may_retry)
    }

    pub fn has_cancellation(&self, id: CommandId) -> bool {
        self.cancellations.contains(&id)
    }

    pub fn enter(&mut self, line: &InboxLine) {
        match line.kind {
            LineKind::Twin => _ = self.unshown.insert(line.id),
            kind if kind.is_order() => _ = self.unshown.remove(&line.id),
            _ => {}
        }
        match line.kind {
            LineKind::Cancelled if self.ended_unseen.remove(&line.id).is_some() => {}
            LineKind::Cancelled | LineKind::CancelledAlone => _ = self.cancellations.insert(line.id),
            _ => {
                (_, _) = (self.superseded.remove(&line.id), self.cancellations.remove(&line.id));
                self.superseded.extend(line.action.replaces().iter().filter(|&&old| self.inbox.has(old)));
                self.inbox.enter(line.id, line.at);
            }
        }
    }

    /// For each of a sweep's commands in turn, from the first.
    pub fn command_was_swept(&mut self, id: CommandId, entry: Option<Entry>, swept: &IdSet) {
        self.owed_outcomes.retain(|&(other, _)| other != id);
        let is_unannounced = !self.cancellations.remove(&id) & !self.unshown.remove(&id) && self.inbox.has(id);
        let was_cancelled = |entry: &Entry| {
            let has_lapsed = entry.has_lapsed(id) || swept.contains(Sweep::mark_of_lapse(id.number));
            (entry.cancel.is_some() || entry.header.expires_s.is_none()) && !has_lapsed
        };
        let is_unannounced = !self.superseded.remove(&id) && is_unannounced;
        if let Some(entry) = entry.filter(|entry| is_unannounced && was_cancelled(entry)) {
            self.ended_unseen.extend(entry.body.map(|body| (id, body)));
        }
        // The inbox must still know the later ones at their turns.
        self.inbox.forget_swept(id.stream, &swept.intersection(&(0..id.number + 1).into()));
    }

    /// Whether the request is a write. The reads are named too, so that a new request must be sorted here.
    pub fn takes(request: &Request) -> bool {
        use Request::*;
        match request {
            Emit { .. }
            | SetCapabilities(_)
            | SetDuty(_)
            | Place(_)
            | Issue { .. }
            | Cancel { .. }
            | Enrol { .. }
            | Revoke { .. }
            | AddUnit { .. }
            | ChangeUnit { .. }
            | RetireUnit { .. }
            | Ban(_)
            | Archive(_)
            | Warrant(_)
            | ClearMayday { .. }
            | Say { .. }
            | Account { .. }
            | Answer { .. } => true,
            Status
            | Bans
            | Units
            | Deeds { .. }
            | Events(_)
            | Roster(_)
            | Positions(_)
            | Summary(_)
            | Commands(_)
            | RollCall { .. }
            | Inbox(_)
            | Revisions(_)
            | Maydays(_)
            | Summaries(_)
            | Whereabouts(_)
            | Health(_)
            | Record(_)
            | Preview(_)
            | Nearest(_)
            | Messages(_)
            | Message { .. }
            | Tallies(_) => false,
        }
    }
}

impl Writing<'_> {
    pub(super) fn own_receipt_was_saved(&mut self, id: CommandId, rung: u8) {
        self.own.owed_outcomes.remove(&(id, rung));
        self.sync.merge_receipts(id, rung, &IdSet::of(self.sync.me.0), None);
    }
}
