//! Knows a repeated write whose idempotency key went with a disk, once its record has come back from the neighbours.
//!
//! A keyed order, enrolment or revocation is [signed under a mark](echelon_incident::sign_marked) that follows from its key. So the
//! record carries its key at no cost in bytes, and its signer can test it against a key by signing again.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use echelon_api::{ApiError, Issued, NewCommand, Reply, Request, Revoked};
use echelon_crdt::{CommandId, fingerprint};
use echelon_incident::{NodeId, name};

use super::{KeyHash, reused_key};
use crate::client::Outcome;
use crate::signing::Statement;
use crate::writer::Drafting;

/// How many of the newest orders are tested, besides the lost ones with the same text. Each test takes a signature.
const NEWEST_TESTED: usize = 64;

/// An order's is the key alone, so that a changed order is found too. The others can't be compared with their records, so
/// their marks cover the request.
pub(super) fn mark_of(request: &Request, key: KeyHash) -> Vec<u8> {
    match request {
        Request::Issue { .. } => key.into(),
        _ => [&key[..], &fingerprint(request).to_be_bytes()].concat(),
    }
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
            Request::Issue { command, .. } => self.recall_order(command, mark).transpose(),
            _ if !self.incident.tree.is_command(self.me) => Ok(None),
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

    fn recall_order(&self, order: &NewCommand, mark: &[u8]) -> Option<Result<Reply, ApiError>> {
        let (mut has_run, mut suspects) = (BTreeMap::new(), Vec::new());
        for (&id, entry) in self.replica.commands().range(CommandId::all_of(self.me)) {
            let start = id.stream.incarnation;
            let Some(body) = entry.body.as_deref().filter(|_| start != self.incarnation) else { continue };
            // A copy of a disk may also be from the middle of a start.
            let is_lost = !*has_run.entry(start).or_insert_with(|| self.saver.has_run(start));
            let is_alike = body.text == order.text;
            suspects.extend((is_lost || is_alike).then_some((is_lost && is_alike, id, entry, body)));
        }
        suspects.sort_by_key(|&(_, id, entry, _)| Reverse((entry.issued.time(), id)));
        let mut tested =
            suspects.into_iter().enumerate().filter(|(place, (is_likely, ..))| *is_likely || *place < NEWEST_TESTED);
        let (_, (_, id, entry, body)) = tested.find(|(_, (_, id, entry, body))| {
            let statement = Statement::Command(*id, &entry.header, &body.action, &body.text);
            statement.sign_marked(self.signing_key, mark) == body.signature
        })?;
        let is_named =
            |name: &str, node: NodeId| self.find(name).ok() == Some(self.replica.amendments.current_radio(node));
        let is_same = (order.kind, &order.text, order.expires_s)
            == (self.describe_action(&body.action).0, &body.text, entry.header.expires_s)
            && is_named(&order.target, entry.header.target)
            && order.to.as_deref().map(|to| self.find(to).ok()) == body.action.destination().map(Some);
        let first = Issued { id: self.command_name(id), issuer: self.name(self.me) };
        Some(if is_same { Ok(Reply::Issued(first)) } else { Err(reused_key()) })
    }
}
