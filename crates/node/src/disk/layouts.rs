//! The bytes of the values on disk. Released disks hold them, so a line here changes only with a new `FORMAT_VERSION` that
//! still reads the old. A new variant takes a new number.

use std::sync::Arc;

use echelon_crdt::{
    Action, Audience, Body, Cancel, Card, Clearing, CommandId, Entry, EventId, Fix, Guess, Header, IdSet, IssuedAt,
    Lineage, Location, Movers, Note, Point, Provenance, Register, Route, Sample, Snapshot, Stamp, Stat, StreamId,
    Sweep, Totals, Track, TrackId, Values, Visit, Visits, Witness, load_version, store_version,
};
use echelon_incident::layout::{Decode, Encode, Result, Tail, layouts};
use echelon_incident::{Amendment, Amounts, Ban, DepartureId, Edit, Heritage, Newcomer, NodeId, RadioSignature};
use ed25519_dalek::Signature;

use super::schema::{CardParts, Counts, InboxLine, Ledger, LineKind, Meta};
use crate::replica::Call;

/// The format of the store's records.
pub enum Stored {}

layouts! { Stored:
    struct Meta {
        certificate: Signature, clock: i64, filled: bool, unused: Option<i64>, unsettled: CardParts, ledger: Ledger,
    }
    struct CardParts { crew: bool, capabilities: bool }
    struct Ledger { incarnation: [u8; 4], counts: Counts, first_chunk: u64, history_bytes: u64 }
    struct Counts { inbox: u64, criticals: u64, chunks: u64, replies: u64 }

    struct Amendment { change: Edit, signature: Signature }
    struct Newcomer {
        device: NodeId, name: String, kind: String, capabilities: Amounts, replaces: Vec<NodeId>, moves: Vec<u32>,
    }
    struct Heritage { decided_by: Option<[u8; 4]>, overruled: Vec<[u8; 4]> }
    struct Ban { by: NodeId, fingerprint: [u8; 16], key: [u8; 32], key_certificate: Signature }
    enum Edit {
        0 = Enrol { 0: Box<Newcomer> }, 1 = Revoke { 0: NodeId }, 2 = Replace { 0: Box<Newcomer>, 1: Box<Heritage> },
        3 = Ban { 0: Box<Ban> }, 4 = RevokeName { 0: NodeId, 1: String },
        5 = InStart { 0: Box<Newcomer>, 1: Option<Box<Heritage>>, 2: [u8; 4] },
        6 = AfterDepartures { 0: Box<Newcomer>, 1: Option<Box<Heritage>>, 2: [u8; 4], 3: Vec<DepartureId> },
    }

    struct Register<Values> { version: u64, value: Values }
    struct Visits { 0: Vec<Visit> }
    struct Visit { crew: NodeId, version: u64, before_s: u32, is_exact: bool }
    struct Stat { count: u32, sum: i64, min: i32, max: i32 }

    struct StreamId { issuer: NodeId, epoch: u32, incarnation: [u8; 4] }
    struct CommandId { stream: StreamId, number: u32 }
    struct Header { target: NodeId, expires_s: Option<u32>, after: Box<[CommandId]> }
    enum IssuedAt { 0 = Known { 0: i64 }, 1 = Before { 0: i64 }, 2 = Between { 0: i64, 1: i64 } }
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
    struct Sweep { numbers: IdSet, signature: Signature }
    struct InboxLine { kind: LineKind, id: CommandId, at: i64, action: Action, text: String }
    enum LineKind {
        0 = Applied, 1 = Repeat, 2 = Cancelled, 3 = BeforeStart, 4 = OrderUnknown, 5 = AgeUnknown, 6 = Void,
        7 = CancelledAlone,
        8 = Twin,
    }

    struct TrackId { device: NodeId, incarnation: [u8; 4] }
    struct EventId { track: TrackId, number: u32 }
    struct Track { rank: u32, snapshot: Snapshot, worst: Values, whole: IdSet, criticals: IdSet }
    struct Guess { as_of: u32, has_later_fix: bool, later_readings: u32 }
    struct Fix { point: Point, at: Option<i64> }
    struct Point { lat: i32, lon: i32 }
    struct Sample { at: Option<i64>, point: Option<Point>, readings: Values, note: Option<Box<Note>> }
    struct Stamp { token: Option<[u8; 6]>, seal: Option<[u8; 8]>, proof: Option<[u8; 8]> }

    struct Call { event: Sample, witness: Option<Witness> }
    struct Witness { unit: NodeId, signature: Signature }
    struct Location { version: (u32, u64), fix: Fix }
    enum Clearing {
        0 = Own { 0: Option<Witness> },
        1 = ByUnit { unit: NodeId, text: String, signature: Signature },
        2 = ByCaller { 0: [u8; 8], 1: Option<Witness> },
        3 = ByRadio { seal: [u8; 8], signature: Box<RadioSignature>, copied_from: Option<EventId> },
        4 = SealedByUnit {
            unit: NodeId, text: String, seal: [u8; 8], signature: Signature, copied_from: Option<EventId>
        },
    }
    struct RadioSignature { radio: NodeId, key: [u8; 32], certificate: Signature, signature: Signature }
}

/// What a later version has added to a value that does not end its row. It goes first, behind a byte with which that value
/// never starts, and takes no bytes while it has its default.
struct Lead<T, const LEAD: u8>(T);

const FIRST: u8 = 0x7f;
const SECOND: u8 = 0x7e;
const THIRD: u8 = 0x7d;

impl<T: Encode<Stored> + Default + PartialEq, const LEAD: u8> Encode<Stored> for Lead<T, LEAD> {
    fn encode(&self, out: &mut Vec<u8>) {
        if self.0 != T::default() {
            Encode::<Stored>::encode(&(LEAD, &self.0), out);
        }
    }
}

impl<T: Decode<Stored> + Default, const LEAD: u8> Decode<Stored> for Lead<T, LEAD> {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let Some(rest) = bytes.strip_prefix(&[LEAD]) else { return Ok(Self(T::default())) };
        *bytes = rest;
        T::decode(bytes).map(Self)
    }
}

impl Encode<Stored> for Entry {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { header, issued, expired, replaced: _, body, cancel, release } = self;
        Encode::<Stored>::encode(&((header, issued, expired), body, cancel, release), out);
    }
}

impl Decode<Stored> for Entry {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let ((header, issued, expired), body, cancel, release) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { header, issued, expired, replaced: false, body, cancel, release })
    }
}

impl Encode<Stored> for Cancel {
    fn encode(&self, out: &mut Vec<u8>) {
        if !self.rivals.is_empty() {
            Encode::<Stored>::encode(&(Self::HAS_RIVALS, &self.rivals), out);
        }
        Encode::<Stored>::encode(&(self.by, self.signature), out);
    }
}

impl Decode<Stored> for Cancel {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (rivals, by) = match Decode::<Stored>::decode(bytes)? {
            Self::HAS_RIVALS => Decode::<Stored>::decode(bytes)?,
            by => (Box::default(), by),
        };
        Ok(Self { by, rivals, signature: Decode::<Stored>::decode(bytes)? })
    }
}

impl Encode<Stored> for Body {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { action, text, token, shuts_out, departures, signature } = self;
        let leads =
            (Lead::<_, THIRD>(departures.clone()), Lead::<_, SECOND>(shuts_out.clone()), Lead::<_, FIRST>(*token));
        Encode::<Stored>::encode(&(leads, action, text, signature), out);
    }
}

impl Decode<Stored> for Body {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let Lead::<_, THIRD>(departures) = Decode::<Stored>::decode(bytes)?;
        let (Lead::<_, SECOND>(shuts_out), Lead::<_, FIRST>(token)) = Decode::<Stored>::decode(bytes)?;
        let (action, text, signature) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { action, text, token, shuts_out, departures, signature })
    }
}

impl Encode<Stored> for Note {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { kind, text, stamp, source } = self;
        Encode::<Stored>::encode(&(Lead::<_, SECOND>(*source), Lead::<_, FIRST>(*stamp), kind, text), out);
    }
}

impl Decode<Stored> for Note {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (Lead::<_, SECOND>(source), Lead::<_, FIRST>(stamp), kind, text) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { kind, text, stamp, source })
    }
}

impl Encode<Stored> for Register<NodeId> {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Stored>::encode(&(store_version(self.version), self.value), out);
    }
}

impl Decode<Stored> for Register<NodeId> {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (stored, value) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { version: load_version(stored), value })
    }
}

/// Its first number had 32 bits, and `keeping` lies above those.
impl Encode<Stored> for Lineage {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Stored>::encode(
            &(u64::from(self.keeping) << u32::BITS | u64::from(self.forgotten), &self.starts),
            out,
        );
    }
}

impl Decode<Stored> for Lineage {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (both, starts): (u64, _) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { forgotten: both as u32, starts, keeping: (both >> u32::BITS) as u8 })
    }
}

/// A guess follows only if the count of critical events has its mark.
impl Encode<Stored> for Snapshot {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { telemetry, criticals: _, at, fix, readings, guess } = self;
        Encode::<Stored>::encode(&(telemetry, self.marked_criticals(), at, fix, readings), out);
        guess.iter().for_each(|guess| Encode::<Stored>::encode(guess, out));
    }
}

impl Decode<Stored> for Snapshot {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (telemetry, marked, at, fix, readings) = Decode::<Stored>::decode(bytes)?;
        let (criticals, is_guess) = Self::unmark(marked);
        let guess = is_guess.then(|| Decode::<Stored>::decode(bytes)).transpose()?;
        Ok(Self { telemetry, criticals, at, fix, readings, guess })
    }
}

/// It ends its row, in its raises, its question, its later tries, its duty, its proof and its departures if it has any.
impl Encode<Stored> for Provenance {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Stored>::encode(&(&self.moved_by, self.order, &self.visits, &self.set_by), out);
        if self.duty.was_ever_set() || self.proof.is_some() || !self.came_after.is_empty() {
            Encode::<Stored>::encode(&(&self.raised_from, &self.maybe_set, self.later_tries, self.duty.0), out);
            match Vec::from_iter(self.came_after.iter().copied()) {
                tags if tags.is_empty() => Encode::<Stored>::encode(&Tail(self.proof.clone()), out),
                tags => Encode::<Stored>::encode(&(&self.proof, tags), out),
            }
        } else if self.later_tries > 0 {
            Encode::<Stored>::encode(&(&self.raised_from, &self.maybe_set, self.later_tries), out);
        } else if !self.raised_from.is_empty() || self.maybe_set.is_some() {
            Encode::<Stored>::encode(&(&self.raised_from, Tail(self.maybe_set.clone())), out);
        }
    }
}

impl Decode<Stored> for Provenance {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (moved_by, order, visits, set_by) = Decode::<Stored>::decode(bytes)?;
        let (Tail(raised_from), Tail(maybe_set), Tail(later_tries), Tail(duty)) = Decode::<Stored>::decode(bytes)?;
        let (Tail(proof), Tail(came_after)): (_, Tail<Vec<[u8; 4]>>) = Decode::<Stored>::decode(bytes)?;
        Ok(Self {
            moved_by,
            order,
            visits,
            set_by,
            raised_from,
            maybe_set,
            later_tries,
            duty: echelon_crdt::Duty(duty),
            proof,
            came_after: came_after.into_iter().collect(),
        })
    }
}

/// It ends its row. With a blank past only its tag follows, if it has one, and any other ending is longer than that.
impl Encode<Stored> for Card {
    fn encode(&self, out: &mut Vec<u8>) {
        let registers: (&Register<NodeId>, &Register<Values>) = (&self.crew, &self.capabilities);
        Encode::<Stored>::encode(&registers, out);
        if self.past == Provenance::default() {
            out.extend(self.tag.iter().flatten());
        } else {
            Encode::<Stored>::encode(&(self.tag, &self.past), out);
        }
    }
}

impl Decode<Stored> for Card {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (crew, capabilities) = Decode::<Stored>::decode(bytes)?;
        let (tag, past) = match bytes.len() {
            0 | 4 => (Decode::<Stored>::decode(bytes).ok(), Provenance::default()),
            _ => Decode::<Stored>::decode(bytes)?,
        };
        Ok(Self { crew, capabilities, tag, past })
    }
}

/// Its digests are eight little-endian bytes each.
impl Encode<Stored> for Totals {
    fn encode(&self, out: &mut Vec<u8>) {
        let counts: (u32, u32, u64) = (self.devices, self.present, self.events);
        let lists: (&[i64], &[Stat]) = (&self.capabilities, &self.readings);
        (counts, lists, u64::to_le_bytes(self.roster_digest), u64::to_le_bytes(self.commands_digest)).encode(out);
    }
}

impl Decode<Stored> for Totals {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let ((devices, present, events), (capabilities, readings), roster, commands) = Decode::<Stored>::decode(bytes)?;
        let (roster_digest, commands_digest) = (u64::from_le_bytes(roster), u64::from_le_bytes(commands));
        Ok(Self { devices, present, events, capabilities, readings, roster_digest, commands_digest })
    }
}
