//! What the signatures on commands and clearings cover, and how tokens and seals are made.

use std::sync::Arc;

use echelon_crdt::{
    Account, Action, Audience, Body, Cancel, Clearing, CommandId, Entry, EventId, EventToken, Header, IdSet, MessageId,
    Movers, Note, OrderToken, Point, Proof, Route, Sample, Seal, Setback, Setbacks, Stamp, StreamId, TrackId,
};
use echelon_incident::layout::{self, Encode, Tail, layouts};
use echelon_incident::{Credentials, Incident, NodeId, RadioSignature, TreeChange};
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
        6 = ClearSealed { 0: Box<([u8; 8], Signature)> },
        7 = Narrowed { is_evacuation: bool, audience: Arc<Audience> },
        8 = Routed { 0: Arc<Route> },
        9 = LeadersNotice { leader: NodeId, audience: Option<Arc<Audience>> },
    }
    struct Route { audience: Option<Audience>, zone: Option<Point>, replaces: Box<[CommandId]>, leader: Option<NodeId> }
    struct TrackId { device: NodeId, incarnation: [u8; 4] }
    struct EventId { track: TrackId, number: u32 }
    struct Setback { start: [u8; 4], last: u32, last_unable: u32 }
    struct Setbacks { 0: Box<[Setback]> }
    struct Point { lat: i32, lon: i32 }
    struct Stamp { token: Option<[u8; 6]>, seal: Option<[u8; 8]>, proof: Option<[u8; 8]> }
}

/// It ends its statement.
impl Encode<Signed> for Sample {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { at, point, readings, note } = self;
        let note = note.as_deref().map(|Note { kind, text, stamp, source }| (kind, text, Tail(*stamp), Tail(*source)));
        Encode::<Signed>::encode(&(at, point, readings, note), out);
    }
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
    /// A command that has a token.
    Keyed(CommandId, &'a Header, &'a Action, &'a str, OrderToken),
    /// As `Clear`, for a mayday that has this seal.
    ClearSealed(EventId, Seal, &'a str),
    /// A command that shuts radios out.
    ShuttingOut(CommandId, &'a Header, &'a Body),
    /// An evacuation that names departures.
    AfterDepartures(CommandId, &'a Header, &'a Body),
    /// A cancellation that leaves these rivals standing.
    Withdraw(CommandId, &'a Header, &'a [CommandId]),
    /// A leader's call on a relay.
    Call(Vec<u8>),
    /// The response to one of this radio's calls.
    Response(NodeId, Vec<u8>),
    /// All of it but its signature.
    Account(CommandId, &'a Account),
    /// A device has sent this message to that unit, and whether to it alone.
    Wrote(MessageId, NodeId, bool, String),
}

impl<'a> Statement<'a> {
    pub fn of_command(id: CommandId, header: &'a Header, body: &'a Body) -> Self {
        match body.token {
            _ if !body.departures.is_empty() => Self::AfterDepartures(id, header, body),
            _ if !body.shuts_out.is_empty() => Self::ShuttingOut(id, header, body),
            Some(token) => Self::Keyed(id, header, &body.action, &body.text, token),
            None => Self::Command(id, header, &body.action, &body.text),
        }
    }

    pub fn of_cancel(id: CommandId, header: &'a Header, cancel: &'a Cancel) -> Self {
        if cancel.rivals.is_empty() { Self::Cancel(id, header) } else { Self::Withdraw(id, header, &cancel.rivals) }
    }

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
            Self::Keyed(id, header, action, text, token) => numbered(7, (id, header, action, text, token)),
            Self::ClearSealed(id, seal, reason) => numbered(8, (id, seal, reason)),
            Self::Withdraw(id, header, rivals) => numbered(11, (id, header, rivals.to_vec())),
            Self::Wrote(MessageId { from, start, number }, to, is_direct, text) => {
                numbered(30, ((from, start, number), to, is_direct, text))
            }
            Self::Call(call) => numbered(12, call),
            Self::Response(leader, response) => numbered(13, (leader, response)),
            Self::ShuttingOut(id, header, Body { action, text, token, shuts_out, .. }) => {
                numbered(9, (id, header, action, text, (token, shuts_out)))
            }
            Self::AfterDepartures(id, header, Body { action, text, token, shuts_out, departures, signature: _ }) => {
                numbered(10, (id, header, action, text, (token, shuts_out, departures)))
            }
            Self::Account(
                id,
                Account { unit, leader, is_removal, devices, text, after_s, knew, follows, signature: _ },
            ) => numbered(20, (id, (unit, leader, is_removal, devices, text), after_s, knew, follows)),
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

    pub fn sign_as_radio(&self, credentials: &Credentials) -> RadioSignature {
        RadioSignature::new(credentials, &self.bytes())
    }

    pub fn is_by_radio(&self, incident: &Incident, signature: &RadioSignature) -> bool {
        signature.holds(incident, &self.bytes())
    }

    pub fn is_under(&self, key: &[u8; 32], signature: &Signature) -> bool {
        echelon_incident::is_signed(key, &self.bytes(), signature)
    }

    pub fn is_by_thief(&self, incident: &Incident, unit: NodeId, signature: &Signature) -> bool {
        incident.tree.has_had_thief(unit) && incident.keys.is_by_thief(&incident.tree, unit, &self.bytes(), signature)
    }

    pub fn is_by_void_relay(&self, incident: &Incident, void: &TreeChange, signature: &Signature) -> bool {
        incident.keys.is_by_void_relay(&incident.tree, void, &self.bytes(), signature)
    }

    pub fn is_by(&self, incident: &Incident, unit: NodeId, signature: &Signature) -> bool {
        incident.keys.is_by(&incident.tree, unit, &self.bytes(), signature)
    }
}

/// Whether each part of `entry` was signed by a unit with the right to. Parts that `known` holds are not checked again.
pub fn is_genuine(incident: &Incident, id: CommandId, entry: &Entry, known: Option<&Entry>) -> bool {
    let Entry { header, body, cancel, .. } = entry;
    let known = known.filter(|known| known.header == *header);
    // A thief's route is taken with a true cancellation, as only it shows whose evacuation its answers belong to.
    let is_called_off = cancel.is_some() && entry.rivals_left().is_empty() && known.is_none_or(|it| it.body.is_none());
    let body_holds = body.as_ref().is_none_or(|part| {
        known.is_some_and(|known| known.body == *body)
            || (may_replace(incident, id, part)
                && (Statement::of_command(id, header, part).is_by(incident, id.issuer(), &part.signature)
                    || (is_called_off && is_thiefs_route(incident, id, header, part))))
    });
    let cancel_holds = cancel.as_ref().is_none_or(|part| {
        known.is_some_and(|known| known.cancel == *cancel)
            || (incident.tree.has_ever_commanded(part.by, id.issuer())
                && Statement::of_cancel(id, header, part).is_by(incident, part.by, &part.signature))
    });
    body_holds && cancel_holds
}

pub fn may_replace(incident: &Incident, id: CommandId, body: &Body) -> bool {
    body.action.replaces().iter().all(|old| incident.tree.has_ever_commanded(id.issuer(), old.issuer()))
}

pub fn is_thiefs_route(incident: &Incident, id: CommandId, header: &Header, body: &Body) -> bool {
    !body.action.replaces().is_empty()
        && Statement::of_command(id, header, body).is_by_thief(incident, id.issuer(), &body.signature)
}

pub fn is_cancelled_by_thief(incident: &Incident, id: CommandId, entry: &Entry) -> bool {
    let is_stolen = |cancel: &Cancel| {
        Statement::of_cancel(id, &entry.header, cancel).is_by_thief(incident, cancel.by, &cancel.signature)
    };
    entry.cancel.as_deref().is_some_and(is_stolen)
}

/// A hash that only this key can make.
fn secret_hash<const N: usize>(key: &SigningKey, purpose: &str, input: &[u8]) -> [u8; N] {
    let hash = blake3::keyed_hash(&blake3::derive_key(purpose, key.as_bytes()), input);
    std::array::from_fn(|place| hash.as_bytes()[place])
}

/// `write` is the same for every try of one write, and for no other.
pub fn token<const N: usize>(key: &SigningKey, write: &[u8]) -> [u8; N] {
    secret_hash(key, "echelon 4 token", write)
}

/// For a write that a leader has asked for. `write` names the leader, and every relay gives it the same token.
pub fn leaders_token<const N: usize>(write: &[u8]) -> [u8; N] {
    let hash = blake3::derive_key("echelon 10 leader's token", write);
    std::array::from_fn(|place| hash[place])
}

/// With which a radio clears its own mayday. Every try of one call has the same.
pub fn proof_of(key: &SigningKey, id: EventId, token: Option<EventToken>) -> Proof {
    let call = token
        .map_or_else(|| layout::to_bytes::<Signed>(&(false, id)), |token| layout::to_bytes::<Signed>(&(true, token)));
    secret_hash(key, "echelon 4 proof", &call)
}

pub fn seal_of(caller: NodeId, proof: Proof) -> Seal {
    let hash = blake3::derive_key("echelon 4 seal", &layout::to_bytes::<Signed>(&(caller, proof)));
    std::array::from_fn(|place| hash[place])
}

/// The seal of the mayday that it clears, if that has one.
pub fn seal_in(caller: NodeId, clearing: &Clearing) -> Option<Seal> {
    match *clearing {
        Clearing::Own(_) | Clearing::ByUnit { .. } => None,
        Clearing::ByCaller(proof, _) => Some(seal_of(caller, proof)),
        Clearing::ByRadio { seal, .. } | Clearing::SealedByUnit { seal, .. } => Some(seal),
    }
}

/// For a mayday that has no seal.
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
            note: Some(Note { kind: Some("mayday".into()), text: Some("é".into()), ..Default::default() }.into()),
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
            (
                Statement::Keyed(id, &header, &Action::Evacuate, "Go", [9; 4]),
                "0703c80101020304ac020601901c0103c80101020304010002476f09090909",
            ),
            (Statement::ClearSealed(event, [9; 8], "Safe"), "089003050607080909090909090909090453616665"),
        ] {
            assert_eq!(hex::encode(statement.bytes()), hex::encode(b"\x13echelon 1 statement") + released);
        }
    }
}
