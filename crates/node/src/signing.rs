//! What the signatures on commands cover.

use echelon_crdt::{Action, CommandId, Entry, Header, IdSet, StreamId};
use echelon_incident::{Incident, NodeId};
use ed25519_dalek::{Signature, Signer, SigningKey};
use serde::Serialize;

#[derive(Serialize)]
pub enum Statement<'a> {
    Command(CommandId, &'a Header, Action, &'a str),
    Cancel(CommandId, &'a Header),
    Release(CommandId),
    Sweep(StreamId, &'a IdSet),
}

impl Statement<'_> {
    fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&("echelon 1 statement", self)).expect("a statement serialises")
    }

    pub fn sign(&self, key: &SigningKey) -> Signature {
        key.sign(&self.bytes())
    }

    pub fn is_by(&self, incident: &Incident, unit: NodeId, signature: &Signature) -> bool {
        incident.keys.unit(unit).is_some_and(|key| key.verify_strict(&self.bytes(), signature).is_ok())
    }
}

/// Whether each part of `entry` was signed by a unit with the right to. Parts that `known` holds are not checked again.
pub fn is_genuine(incident: &Incident, id: CommandId, entry: &Entry, known: Option<&Entry>) -> bool {
    let Entry { header, body, cancel, release, .. } = entry;
    let known = known.filter(|known| known.header == *header);
    let body_holds = body.as_ref().is_none_or(|part| {
        known.is_some_and(|known| known.body == *body)
            || Statement::Command(id, header, part.action, &part.text).is_by(incident, id.issuer(), &part.signature)
    });
    let cancel_holds = cancel.as_ref().is_none_or(|part| {
        known.is_some_and(|known| known.cancel == *cancel)
            || (incident.tree.contains(part.by, id.issuer())
                && Statement::Cancel(id, header).is_by(incident, part.by, &part.signature))
    });
    let release_holds = release.as_ref().is_none_or(|part| Statement::Release(id).is_by(incident, id.issuer(), part));
    body_holds && cancel_holds && release_holds
}
