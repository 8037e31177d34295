//! Commands, their cancellations and their receipts.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use echelon_incident::{DepartureId, NodeId, Topology};
use ed25519_dalek::Signature;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Area, Audience, IdSet, Incarnation, Join, Movers, OrderToken, Point, Route, SECOND, Seal, Time, load_version, raise,
};

/// An unbroken run of one issuer's commands. Every start opens a new one, so that an old disk can't reuse an id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub issuer: NodeId,
    /// Above that of every stream that the issuer knew of when it opened this one.
    pub epoch: u32,
    pub incarnation: Incarnation,
}

impl StreamId {
    pub fn command(self, number: u32) -> CommandId {
        CommandId { stream: self, number }
    }

    pub fn commands(self) -> RangeInclusive<CommandId> {
        self.command(0)..=self.command(u32::MAX)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommandId {
    pub stream: StreamId,
    /// From 1.
    pub number: u32,
}

impl CommandId {
    pub fn issuer(self) -> NodeId {
        self.stream.issuer
    }

    /// Whether it can exist in this tree, like the other `fits`.
    pub fn fits(self, tree: &Topology) -> bool {
        tree.is_unit(self.issuer()) && (1..u32::MAX).contains(&self.number)
    }

    pub fn all_of(issuer: NodeId) -> RangeInclusive<Self> {
        let first = StreamId { issuer, epoch: 0, incarnation: [0; 4] };
        let last = StreamId { issuer, epoch: u32::MAX, incarnation: [u8::MAX; 4] };
        first.command(0)..=last.command(u32::MAX)
    }
}

/// Whom a command is for, how long it stands, and what it follows.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Header {
    pub target: NodeId,
    pub expires_s: Option<u32>,
    /// On a stream's first command, the last commands of the streams that come before it.
    pub after: Box<[CommandId]>,
}

impl Header {
    pub fn fits(&self, tree: &Topology, id: CommandId) -> bool {
        let is_earlier = |other: &CommandId| other.issuer() == id.issuer() && other.stream.epoch < id.stream.epoch;
        id.fits(tree)
            && tree.has(self.target)
            && self.after.iter().all(is_earlier)
            && (id.number == 1 || self.after.is_empty())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Evacuate,
    Notice,
    /// A reassignment that release 0.2 signed. `moves` is its target's version, if that is a device.
    ReassignUnlisted {
        to: NodeId,
        moves: u32,
    },
    Reassign {
        to: NodeId,
        movers: Arc<Movers>,
    },
    /// A notice whose text tells of a mayday's clearing. With the signature of that clearing, so that it carries it.
    Clear(Box<Signature>),
    /// A notice whose text happens to read like the one with which release 0.2 cleared a mayday. It clears none.
    LiteralNotice,
    /// As `Clear`, for a mayday that has this seal.
    ClearSealed(Box<(Seal, Signature)>),
    /// An evacuation or a notice for part of its target.
    Narrowed {
        is_evacuation: bool,
        audience: Arc<Audience>,
    },
    Routed(Arc<Route>),
    /// A notice that its issuer gives for a leader.
    LeadersNotice {
        leader: NodeId,
        audience: Option<Arc<Audience>>,
    },
}

impl Action {
    pub fn fits(&self, tree: &Topology) -> bool {
        self.destination().is_none_or(|to| tree.is_crew(to))
            && self.audience().is_none_or(|audience| audience.fits(tree))
            && self.route().is_none_or(|route| route.fits(tree))
            && self.leader().is_none_or(|leader| tree.is_device(leader))
    }

    pub fn is_evacuation(&self) -> bool {
        matches!(self, Self::Evacuate | Self::Narrowed { is_evacuation: true, .. } | Self::Routed(_))
    }

    pub fn audience(&self) -> Option<&Audience> {
        match self {
            Self::Narrowed { audience, .. } => Some(audience),
            Self::LeadersNotice { audience, .. } => audience.as_deref(),
            _ => self.route()?.audience.as_ref(),
        }
    }

    /// The radio at whose request it was given.
    pub fn leader(&self) -> Option<NodeId> {
        if let Self::LeadersNotice { leader, .. } = self { Some(*leader) } else { self.route()?.leader }
    }

    /// The same evacuation or notice, given for a leader.
    pub fn led_by(&self, leader: NodeId) -> Self {
        let (audience, zone, replaces) = (self.audience().cloned(), self.zone(), self.replaces().into());
        match self.is_evacuation() {
            true => Self::Routed(Arc::new(Route { audience, zone, replaces, leader: Some(leader) })),
            false => Self::LeadersNotice { leader, audience: audience.map(Arc::new) },
        }
    }

    fn route(&self) -> Option<&Route> {
        if let Self::Routed(route) = self { Some(route) } else { None }
    }

    pub fn zone(&self) -> Option<Point> {
        self.route()?.zone
    }

    pub fn replaces(&self) -> &[CommandId] {
        self.route().map_or(&[], |route| &route.replaces)
    }

    /// The crew that a reassignment leads to.
    pub fn destination(&self) -> Option<NodeId> {
        match *self {
            Self::ReassignUnlisted { to, .. } | Self::Reassign { to, .. } => Some(to),
            _ => None,
        }
    }

    /// If it names this device, the version that the device's crew has after the move.
    pub fn version_for(&self, target: NodeId, device: NodeId) -> Option<u64> {
        match self {
            Self::ReassignUnlisted { moves, .. } => (device == target).then(|| load_version((*moves).into()) + 1),
            Self::Reassign { movers, .. } => movers.version(device),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    pub action: Action,
    pub text: String,
    /// If its client gave a key.
    pub token: Option<OrderToken>,
    /// The radios that its issuer knows to have just been shut out, as a command is faster than that news.
    pub shuts_out: Box<[NodeId]>,
    /// For an evacuation, the departures from its target that its issuer knew, sorted. It follows the radios of any other.
    pub departures: Box<[DepartureId]>,
    /// The issuer's, over the id, the header and the rest of the body.
    pub signature: Signature,
}

impl Body {
    /// Each costs every hop of an evacuation three bytes.
    pub const SHUTS_OUT_MAX: usize = 32;
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cancel {
    pub by: NodeId,
    /// For a replacement, the rivals that its writer knew to stand. If it is the order itself, see [`Entry::has_lapsed`].
    pub rivals: Box<[CommandId]>,
    /// Over the id, the header and the rivals.
    pub signature: Signature,
}

impl Cancel {
    /// No node has this id. It goes first, with the rivals, in a cancellation that has any, so the others spend no byte on saying so.
    pub const HAS_RIVALS: NodeId = NodeId(u32::MAX);

    pub fn new(by: NodeId, signature: Signature) -> Self {
        Self { by, rivals: Box::default(), signature }
    }
}

impl Serialize for Cancel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.rivals[..] {
            [] => (self.by, self.signature).serialize(serializer),
            rivals => (Self::HAS_RIVALS, (rivals, self.by, self.signature)).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Cancel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Fields;
        impl<'de> Visitor<'de> for Fields {
            type Value = Cancel;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a cancellation")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Cancel, A::Error> {
                let cancel = match fields.next_element()? {
                    Some(Cancel::HAS_RIVALS) => {
                        fields.next_element()?.map(|(rivals, by, signature)| Cancel { by, rivals, signature })
                    }
                    Some(by) => fields.next_element()?.map(|signature| Cancel::new(by, signature)),
                    None => None,
                };
                cancel.ok_or_else(|| de::Error::missing_field("signature"))
            }
        }
        deserializer.deserialize_tuple(2, Fields)
    }
}

/// When a command was issued, on the local clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum IssuedAt {
    /// Then, or a few link delays later.
    Known(Time),
    /// Then or any time earlier: some node on the way was off for a time that it can't know.
    Before(Time),
    /// Between these two, which are too far apart to expire it by the first.
    Between(Time, Time),
}

impl IssuedAt {
    /// How early a known time can be, from the links that it has crossed.
    pub const ERROR_MAX: Time = 20 * SECOND;

    /// The time that its expiry counts from.
    pub fn time(self) -> Time {
        match self {
            Self::Known(time) | Self::Before(time) | Self::Between(_, time) => time,
        }
    }

    pub fn known(self) -> Option<Time> {
        matches!(self, Self::Known(_)).then(|| self.time())
    }

    /// It was certainly not issued before this.
    pub fn earliest(self) -> Option<Time> {
        match self {
            Self::Known(time) | Self::Between(time, _) => Some(time),
            Self::Before(_) => None,
        }
    }
}

impl Join for IssuedAt {
    fn join(&mut self, other: &Self) -> bool {
        let was_known = self.known().is_some();
        let latest = self.time().min(other.time());
        *self = match self.earliest().max(other.earliest()) {
            Some(earliest) if was_known || other.known().is_some() => Self::Known(earliest),
            Some(earliest) => Self::Between(earliest, latest),
            None => Self::Before(latest),
        };
        self.known().is_some() != was_known
    }
}

/// All that a node knows of one command. Its parts travel apart, and arrive in any order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub header: Header,
    pub issued: IssuedAt,
    pub expired: bool,
    /// Whether a replacement names it. That follows from the other records, so it is neither saved nor sent.
    #[serde(skip)]
    pub replaced: bool,
    pub body: Option<Arc<Body>>,
    pub cancel: Option<Arc<Cancel>>,
    /// Release 0.2 signed this for a number that stood for no command. It is only ever read from a disk.
    pub release: Option<Arc<Signature>>,
}

impl Entry {
    pub fn new(header: Header, issued: IssuedAt) -> Self {
        Self { header, issued, expired: false, replaced: false, body: None, cancel: None, release: None }
    }

    pub fn is_dead(&self) -> bool {
        self.replaced || self.expired || self.cancel.is_some()
    }

    /// The earlier orders of its evacuation.
    pub fn replaces(&self) -> &[CommandId] {
        self.body.as_ref().map_or(&[], |body| body.action.replaces())
    }

    /// The order that began its evacuation, or else itself. Every route binds within that one's issuer.
    pub fn first_order(&self, id: CommandId) -> CommandId {
        *self.replaces().first().unwrap_or(&id)
    }

    /// The orders that its cancellation has left standing in its place.
    pub fn rivals_left(&self) -> &[CommandId] {
        self.cancel.as_ref().map_or(&[], |cancel| &cancel.rivals)
    }

    /// Whether it was cancelled in favour of another route.
    pub fn is_withdrawn(&self, id: CommandId) -> bool {
        !self.rivals_left().is_empty() && !self.has_lapsed(id)
    }

    /// Whether no one has called it off: it was replaced, the replacement has expired, and its cancellation only lets both be swept.
    pub fn has_lapsed(&self, id: CommandId) -> bool {
        self.rivals_left() == [id]
    }

    /// The body, while the command stands.
    pub fn standing(&self) -> Option<&Body> {
        self.body.as_deref().filter(|_| !self.is_dead())
    }

    pub fn is_reassignment(&self) -> bool {
        self.body.as_ref().is_some_and(|body| body.action.destination().is_some())
    }

    pub fn is_evacuation(&self) -> bool {
        self.body.as_ref().is_some_and(|body| body.action.is_evacuation())
    }

    pub fn list(&self) -> Option<&IdSet> {
        if let Audience::List(nodes) = self.body.as_ref()?.action.audience()? { Some(nodes) } else { None }
    }

    pub fn area(&self) -> Option<&Area> {
        if let Audience::Area(area) = self.body.as_ref()?.action.audience()? { Some(area) } else { None }
    }

    /// Those on its list, or else its one target.
    pub fn targets(&self) -> impl Iterator<Item = NodeId> {
        let listed = self.list().into_iter().flat_map(IdSet::iter).map(NodeId);
        listed.chain(self.list().is_none().then_some(self.header.target))
    }

    pub fn movers(&self) -> Option<&Movers> {
        if let Action::Reassign { movers, .. } = &self.body.as_ref()?.action { Some(movers) } else { None }
    }

    pub fn asks_outcome(&self) -> bool {
        self.movers().is_some_and(|movers| movers.asks_outcome)
    }

    pub fn expires_at(&self) -> Option<Time> {
        Some(self.issued.time() + Time::from(self.header.expires_s?) * SECOND)
    }

    /// Whether its age is too uncertain to show that it has not.
    pub fn may_have_expired(&self, now: Time) -> bool {
        let is_in_time = |seconds| self.issued.earliest().is_some_and(|at| at + Time::from(seconds) * SECOND > now);
        self.issued.known().is_none() && self.header.expires_s.is_some_and(|seconds| !is_in_time(seconds))
    }

    /// Joins a part that has come from a neighbour. Under one header both ages count, whichever copy is the signed one.
    pub fn absorb(&mut self, part: &Self) -> bool {
        if part.header != self.header {
            return self.join(part);
        }
        let aged = self.issued.join(&part.issued) | raise(&mut self.expired, &part.expired);
        aged | self.join(&Self { issued: self.issued, expired: self.expired, ..part.clone() })
    }

    fn header_is_signed(&self) -> bool {
        self.body.is_some() || self.cancel.is_some()
    }
}

/// Keeps the part with the higher key. Honest parts differ only when two units cancel one command.
fn join_part<T, K: Ord>(mine: &mut Option<Arc<T>>, theirs: &Option<Arc<T>>, key: impl Fn(&T) -> K) -> bool {
    let new = mine.is_none() && theirs.is_some();
    if theirs.as_deref().map(&key) > mine.as_deref().map(&key) {
        mine.clone_from(theirs);
    }
    new
}

impl Join for Entry {
    fn join(&mut self, other: &Self) -> bool {
        let replaced = (other.header_is_signed(), &other.header) > (self.header_is_signed(), &self.header);
        // What was said of its age under another header was not said of this command.
        let aged = if other.header == self.header && other.header_is_signed() == self.header_is_signed() {
            self.issued.join(&other.issued) | raise(&mut self.expired, &other.expired)
        } else if replaced {
            (self.header, self.issued, self.expired) = (other.header.clone(), other.issued, other.expired);
            true
        } else {
            false
        };
        // A cancellation that names no rival is final. Any two such mean the same, and no two others do.
        let before = self.cancel.clone();
        aged | join_part(&mut self.body, &other.body, |body| body.signature.to_bytes())
            | join_part(&mut self.cancel, &other.cancel, |it| (it.rivals.is_empty(), it.signature.to_bytes()))
            | before.is_some_and(|before| *before.rivals != *self.rivals_left())
    }
}

/// The issuer's statement that these numbers of one stream ended long ago. It takes their place, in one run or a few.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    pub numbers: IdSet,
    pub signature: Signature,
}

impl Sweep {
    /// A number that no command has. It stands beside that of a route which has [lapsed](Entry::has_lapsed), as no one cancelled that.
    pub fn mark_of_lapse(number: u32) -> u32 {
        number | 1 << 31
    }
}

/// Each sweep holds all of the last that its issuer knew, so the larger wins.
impl Join for Arc<Sweep> {
    fn join(&mut self, other: &Self) -> bool {
        let size = |sweep: &Sweep| (sweep.numbers.len(), sweep.signature.to_bytes());
        let is_larger = size(other) > size(self);
        if is_larger {
            self.clone_from(other);
        }
        is_larger
    }
}

pub type Sweeps = BTreeMap<StreamId, Arc<Sweep>>;

pub type CommandLog = BTreeMap<CommandId, Entry>;
