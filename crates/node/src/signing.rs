//! What the signatures on commands cover.

use std::sync::Arc;

use echelon_crdt::{
    Action, Clearing, CommandId, Entry, EventId, Header, IdSet, Movers, Note, Point, Sample, StreamId, TrackId, Values,
};
use echelon_incident::layout::{self, Encode, layouts};
use echelon_incident::{Incident, NodeId};
use ed25519_dalek::{Signature, Signer, SigningKey};

/// The format of what is signed. Disks keep signatures, so these bytes can never change. A new statement takes a new number.
enum Signed {}

layouts! { Signed:
    struct StreamId { issuer: NodeId, epoch: u32, incarnation: [u8; 4] }
    struct CommandId { stream: StreamId, number: u32 }
    struct Header { target: NodeId, expires_s: Option<u32>, after: Box<[CommandId]> }
    enum Action {
        0 = Evacuate,
        1 = Notice,
        2 = ReassignUnlisted { to: NodeId, moves: u32 },
        3 = Reassign { to: NodeId, movers: Arc<Movers> },
        4 = Clear { 0: Box<Signature> },
        5 = LiteralNotice,
    }
    struct TrackId { device: NodeId, incarnation: [u8; 4] }
    struct EventId { track: TrackId, number: u32 }
    struct Sample { at: Option<i64>, point: Option<Point>, readings: Values, note: Option<Box<Note>> }
    struct Point { lat: i32, lon: i32 }
    struct Note { kind: Option<String>, text: Option<String> }
}

pub enum Statement<'a> {
    Command(CommandId, &'a Header, &'a Action, &'a str),
    Cancel(CommandId, &'a Header),
    Sweep(StreamId, &'a IdSet),
    /// A mayday, and why it is over.
    Clear(EventId, &'a str),
    /// A device has raised this mayday. The event is without its time, which differs from node to node.
    Raised(EventId, Sample),
    /// A device has cleared this mayday of its own.
    ClearedOwn(EventId),
}

impl Statement<'_> {
    fn bytes(&self) -> Vec<u8> {
        fn numbered(number: u8, fields: impl Encode<Signed>) -> Vec<u8> {
            layout::to_bytes(&("echelon 1 statement", number, fields))
        }
        // Earlier releases signed a statement with the number 2.
        match self {
            Self::Command(id, header, action, text) => numbered(0, (id, header, action, text)),
            Self::Cancel(id, header) => numbered(1, (id, header)),
            Self::Sweep(stream, numbers) => numbered(3, (stream, numbers)),
            Self::Clear(id, reason) => numbered(4, (id, reason)),
            Self::Raised(id, event) => numbered(5, (id, event)),
            Self::ClearedOwn(id) => numbered(6, id),
        }
    }

    /// The nonce follows from the key and the statement, so memory that is resumed twice can't give the key away.
    pub fn sign(&self, key: &SigningKey) -> Signature {
        key.sign(&self.bytes())
    }

    pub fn sign_marked(&self, key: &SigningKey, mark: &[u8]) -> Signature {
        echelon_incident::sign_marked(key, mark, &self.bytes())
    }

    /// Tells whether one of this key's signatures was made under `mark`.
    pub fn mark_test(key: &SigningKey, mark: &[u8]) -> impl Fn(&Statement, &Signature) -> bool + use<> {
        let has_mark = echelon_incident::mark_test(key, mark);
        move |statement, signature| has_mark(&statement.bytes(), signature)
    }

    pub fn is_by(&self, incident: &Incident, unit: NodeId, signature: &Signature) -> bool {
        incident.keys.unit(unit).is_some_and(|key| key.verify_strict(&self.bytes(), signature).is_ok())
    }
}

/// Whether each part of `entry` was signed by a unit with the right to. Parts that `known` holds are not checked again.
pub fn is_genuine(incident: &Incident, id: CommandId, entry: &Entry, known: Option<&Entry>) -> bool {
    let Entry { header, body, cancel, .. } = entry;
    let known = known.filter(|known| known.header == *header);
    let body_holds = body.as_ref().is_none_or(|part| {
        known.is_some_and(|known| known.body == *body)
            || Statement::Command(id, header, &part.action, &part.text).is_by(incident, id.issuer(), &part.signature)
    });
    let cancel_holds = cancel.as_ref().is_none_or(|part| {
        known.is_some_and(|known| known.cancel == *cancel)
            || (incident.tree.may_command(part.by, id.issuer())
                && Statement::Cancel(id, header).is_by(incident, part.by, &part.signature))
    });
    body_holds && cancel_holds
}

pub fn sign_clearing(key: &SigningKey, unit: NodeId, id: EventId, reason: &str) -> Clearing {
    Clearing::ByUnit { unit, text: reason.to_owned(), signature: Statement::Clear(id, reason).sign(key) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Disks hold signatures over these bytes, so a failure here means that saved commands would count as forged.
    #[test]
    fn every_kind_of_statement_has_its_released_bytes() {
        let stream = StreamId { issuer: NodeId(3), epoch: 200, incarnation: [1, 2, 3, 4] };
        let (id, event) = (stream.command(300), TrackId { device: NodeId(400), incarnation: [5, 6, 7, 8] }.event(9));
        let header = Header { target: NodeId(6), expires_s: Some(3_600), after: [stream.command(1)].into() };
        let (to, movers) =
            (NodeId(7), Arc::new([(NodeId(400), 1), (NodeId(500), echelon_crdt::OWN_MOVE + 1)].into_iter().collect()));
        let sample = Sample {
            at: None,
            point: Some(Point { lat: 3_910_000, lon: -12_090_000 }),
            readings: [(1, -5), (200, 1_000)].into_iter().collect(),
            note: Some(Note { kind: Some("mayday".into()), text: Some("é".into()) }.into()),
        };
        for (statement, released) in [
            (
                Statement::Command(id, &header, &Action::Evacuate, "Go"),
                "0003c80101020304ac020601901c0103c80101020304010002476f",
            ),
            (
                Statement::Command(id, &header, &Action::Notice, ""),
                "0003c80101020304ac020601901c0103c80101020304010100",
            ),
            (
                Statement::Command(id, &header, &Action::ReassignUnlisted { to, moves: 2 }, ""),
                "0003c80101020304ac020601901c0103c801010203040102070200",
            ),
            (
                Statement::Command(id, &header, &Action::Reassign { to, movers }, ""),
                "0003c80101020304ac020601901c0103c80101020304010307020101900301810801f4030100",
            ),
            (Statement::Cancel(id, &header), "0103c80101020304ac020601901c0103c8010102030401"),
            (Statement::Sweep(stream, &[3..5, 200..1_000].into_iter().collect()), "0303c80101020304020302c301a006"),
            (Statement::Clear(event, "Safe"), "04900305060708090453616665"),
            (
                Statement::Raised(event, sample),
                "05900305060708090001e0a5dd039feac30b020109c8d00f0101066d61796461790102c3a9",
            ),
            (Statement::ClearedOwn(event), "0690030506070809"),
        ] {
            assert_eq!(hex::encode(statement.bytes()), hex::encode(b"\x13echelon 1 statement") + released);
        }
    }
}
