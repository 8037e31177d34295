//! Knows a repeated write whose idempotency key went with a disk, once its record has come back from the neighbours.
//!
//! A keyed order, enrolment or revocation is [signed under a mark](echelon_incident::sign_marked) that follows from its key. So the
//! record carries its key at no cost in bytes, and its signer can test it against a key. A critical event is found by its token.
//!
//! A leader's order has a token that rests on no relay's key, so any relay that holds it knows a repeat.
//!
//! A retry that comes before its record is back is saved again, and that [token](echelon_crdt::Stamp) makes the two one.

use echelon_api::{ApiError, EventClass, Issued, NewCommand, NewEvent, NewUnit, Reply, Request, Revoked};
use echelon_crdt::{Body, CommandId, Entry, OrderToken, fingerprint};
use echelon_incident::name;

use super::{Draft, KeyHash, reused_key};
use crate::client::Outcome;
use crate::signing::{Statement, leaders_token, token};
use crate::writer::Drafting;

/// An order's is the key alone, so that a changed order is found too. The others can't be compared with their records, so
/// their marks cover the request.
pub(super) fn mark_of(request: &Request, key: KeyHash) -> Vec<u8> {
    match request {
        Request::Issue { .. } => key.into(),
        _ => write_of(request, key),
    }
}

/// The same for every try of one write.
pub(super) fn write_of(request: &Request, key: KeyHash) -> Vec<u8> {
    [&key[..], &fingerprint(request).to_be_bytes()].concat()
}

impl Drafting<'_> {
    /// What an earlier try was told, as the disk would have kept it.
    pub(super) fn recall(&self, request: &Request, key: KeyHash) -> Outcome<Option<Reply>> {
        let mark = &mark_of(request, key);
        let marked = |name: &str| {
            let radios = self.replica.namesakes(&name::tidy(name));
            let mut amendments = radios.iter().flat_map(|&radio| self.replica.amendments.of(radio));
            let found = amendments.find(|amendment| amendment.has_mark(self.credentials, mark));
            (found, radios.last().copied())
        };
        match request {
            Request::Issue { command, .. } => {
                let of_leader = self.recall_leaders_order(command, &write_of(request, key));
                of_leader.map(Ok).or_else(|| self.recall_order(command, mark)).transpose()
            }
            Request::Emit { event, .. } => self.recall_event(event, mark),
            _ if !self.incident.tree.is_post(self.me) => Ok(None),
            Request::AddUnit { unit: NewUnit { unit: name, .. }, .. }
            | Request::ChangeUnit { name, .. }
            | Request::RetireUnit { name, .. } => Ok(self.recall_tree_change(request, name, mark)),
            Request::Enrol { device, .. } => Ok(marked(&device.device).0.and_then(|found| self.reply_to(found))),
            Request::Revoke { revocation, .. } => {
                // While its radio is the latest, doing it again changes nothing, and opens it again if need be.
                let (found, latest) = marked(&revocation.device);
                let earlier = found.map(|found| found.id().device).filter(|&radio| Some(radio) != latest);
                Ok(earlier.map(|radio| Reply::Revoked(Revoked { device: self.name(radio), only_here: false })))
            }
            _ => Ok(None),
        }
    }

    /// If the disk can't say, the event is saved again, as a mayday must not wait for that.
    fn recall_event(&self, event: &NewEvent, write: &[u8]) -> Outcome<Option<Reply>> {
        let tries = self.event_token(event, write).and_then(|token| self.saver.tries(self.me, token).ok());
        let Some(&first) = tries.unwrap_or_default().first() else { return Ok(None) };
        Ok(Some(Reply::Emitted(self.emitted(first, EventClass::Critical, self.parse_measured(event)?.ignored))))
    }

    /// Any order of an earlier start may have lost its key, as a copy of a disk can be from the middle of a start.
    fn recall_order(&self, order: &NewCommand, mark: &[u8]) -> Option<Result<Reply, ApiError>> {
        let has_mark = Statement::mark_test(self.signing_key, mark);
        let own = self.replica.commands().range(CommandId::all_of(self.me));
        let mut marked = own
            .filter(|(id, _)| id.stream.incarnation != self.incarnation)
            .filter_map(|(&id, entry)| Some((id, entry, entry.body.as_deref()?)))
            .filter(|(id, entry, body)| has_mark(&Statement::of_command(*id, &entry.header, body), &body.signature))
            .peekable();
        marked.peek()?;
        // Each disk may have taken the key for an order of its own.
        let same = marked.find(|(_, entry, body)| self.is_same_order(order, entry, body));
        Some(same.map(|(id, entry, _)| Reply::Issued(self.issued(id, entry))).ok_or_else(reused_key))
    }

    pub(in crate::writer) fn order_token(&self, draft: &Draft) -> OrderToken {
        if draft.leader.is_some() { leaders_token(&draft.write) } else { token(self.signing_key, &draft.write) }
    }

    /// Another relay may have given it: an earlier one of this unit, or that of another unit which its leader leads. Anyone on the
    /// way can work out the token, so only the word of a unit above the target counts.
    fn recall_leaders_order(&self, order: &NewCommand, write: &[u8]) -> Option<Reply> {
        let (replica, token) = (self.replica, Some(leaders_token(write)));
        let is_it = |&(&id, entry): &(&CommandId, &Entry)| {
            let body = entry.body.as_deref().filter(|body| body.token == token && body.action.leader().is_some());
            let target = entry.header.target;
            let places = || replica.card(target).past.visits.0.into_iter().map(|visit| visit.crew);
            let is_above = |unit| replica.tree().has_ever_commanded(id.issuer(), unit);
            body.is_some_and(|body| self.is_same_order(order, entry, body))
                && (is_above(replica.unit_of(target)) || (replica.tree().is_device(target) && places().any(is_above)))
        };
        let (&id, entry) = replica.commands().iter().find(is_it)?;
        Some(Reply::Issued(Issued { issuer: self.name(id.issuer()), ..self.issued(id, entry) }))
    }

    fn is_same_order(&self, order: &NewCommand, entry: &Entry, body: &Body) -> bool {
        (order.kind, &order.text, order.expires_s)
            == (self.describe_action(&body.action).0, &body.text, entry.header.expires_s)
            && self.is_same_audience(order, entry.header.target, &body.action)
            && order.to.as_deref().map(|to| self.find(to).ok()) == body.action.destination().map(Some)
    }
}
