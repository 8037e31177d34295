//! Commands, their cancellations and their receipts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use echelon_incident::{NodeId, Tree};
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use crate::{IdSet, Incarnation, Join, SECOND, Time, raise};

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
    pub fn fits(self, tree: &Tree) -> bool {
        tree.is_unit(self.issuer()) && (1..u32::MAX).contains(&self.number)
    }

    pub fn all_of(issuer: NodeId) -> RangeInclusive<Self> {
        let first = StreamId { issuer, epoch: 0, incarnation: [0; 4] };
        let last = StreamId { issuer, epoch: u32::MAX, incarnation: [u8::MAX; 4] };
        first.command(0)..=last.command(u32::MAX)
    }
}

/// The few bytes of a command that go to everyone under its issuer. From them a device knows, wherever it moves,
/// whether a number that it hasn't applied is one that it must wait for.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Header {
    pub target: NodeId,
    pub expires_s: Option<u32>,
    /// On a stream's first command, the last commands of the streams that come before it.
    pub after: Box<[CommandId]>,
}

impl Header {
    pub fn fits(&self, tree: &Tree, id: CommandId) -> bool {
        let is_earlier = |other: &CommandId| other.issuer() == id.issuer() && other.stream.epoch < id.stream.epoch;
        id.fits(tree)
            && tree.has(self.target)
            && self.after.iter().all(is_earlier)
            && (id.number == 1 || self.after.is_empty())
    }

    /// Stands in for a header that was lost with its issuer's disk. The real one wins any join with it.
    pub fn lost(issuer: NodeId) -> Self {
        Self { target: issuer, expires_s: None, after: Box::default() }
    }

    /// A claim stands for no command, and no command expires as it is issued. `after` begins with one of the heir's.
    pub(crate) fn claim(issuer: NodeId, after: Box<[CommandId]>) -> Self {
        Self { target: issuer, expires_s: Some(0), after }
    }

    /// If it is a claim, the start that it is made for.
    pub(crate) fn heir(&self) -> Option<Incarnation> {
        self.after.first().filter(|_| self.expires_s == Some(0)).map(|last| last.stream.incarnation)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Action {
    Evacuate,
    Notice,
    /// `moves` is how often the target had moved, as far as the issuer knew.
    Reassign {
        to: NodeId,
        moves: u32,
    },
}

impl Action {
    pub fn fits(self, tree: &Tree) -> bool {
        !matches!(self, Self::Reassign { to, .. } if !tree.is_crew(to))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    pub action: Action,
    pub text: String,
    /// The issuer's, over the id, the header, the action and the text.
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancel {
    pub by: NodeId,
    /// Over the id and the header.
    pub signature: Signature,
}

/// When a command was issued, on the local clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum IssuedAt {
    /// Then, or a few link delays later.
    Known(Time),
    /// Then or any time earlier: some node on the way was off for a time that it can't know.
    Before(Time),
}

impl IssuedAt {
    /// How early either kind of time can be, from the links that it has crossed.
    pub const ERROR_MAX: Time = 20 * SECOND;

    pub fn time(self) -> Time {
        match self {
            Self::Known(time) | Self::Before(time) => time,
        }
    }

    pub fn known(self) -> Option<Time> {
        matches!(self, Self::Known(_)).then(|| self.time())
    }
}

impl Join for IssuedAt {
    fn join(&mut self, other: &Self) -> bool {
        let was_known = self.known().is_some();
        *self = match self.known().max(other.known()) {
            Some(time) => Self::Known(time),
            None => Self::Before(self.time().min(other.time())),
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
    pub body: Option<Arc<Body>>,
    pub cancel: Option<Arc<Cancel>>,
    /// The issuer's word that it has lost this command, so that its later ones wait no longer.
    pub release: Option<Arc<Signature>>,
}

impl Entry {
    pub fn new(header: Header, issued: IssuedAt) -> Self {
        Self { header, issued, expired: false, body: None, cancel: None, release: None }
    }

    pub fn is_dead(&self) -> bool {
        self.expired || self.cancel.is_some()
    }

    /// The body, while the command stands.
    pub fn standing(&self) -> Option<&Body> {
        self.body.as_deref().filter(|_| !self.is_dead())
    }

    pub fn expires_at(&self) -> Option<Time> {
        Some(self.issued.time() + Time::from(self.header.expires_s?) * SECOND)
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
        aged | join_part(&mut self.body, &other.body, |body| body.signature.to_bytes())
            | join_part(&mut self.cancel, &other.cancel, |cancel| cancel.signature.to_bytes())
            | join_part(&mut self.release, &other.release, Signature::to_bytes)
    }
}

/// The issuer's word that these numbers of one stream ended long ago. It takes their place, in one run or a few.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    pub numbers: IdSet,
    pub signature: Signature,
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

/// Who has applied a command, and what they answered, as a ladder of grow-only sets. Rung 0 is "applied"; above it
/// odd rungs are "accepted" and even ones "unable". A device's highest rung counts, so a person can change their mind.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts(Vec<IdSet>);

impl Receipts {
    pub const APPLIED: u8 = 0;
    pub const RUNGS: u8 = 32;

    pub fn rung(&self, rung: u8) -> Option<&IdSet> {
        self.0.get(usize::from(rung))
    }

    pub fn rungs(&self) -> impl DoubleEndedIterator<Item = (u8, &IdSet)> {
        (0..Self::RUNGS).zip(&self.0)
    }

    pub fn highest(&self, device: NodeId) -> Option<u8> {
        self.rungs().rev().find_map(|(rung, devices)| devices.contains(device.0).then_some(rung))
    }

    /// Returns the devices that are new on that rung.
    pub fn add(&mut self, rung: u8, devices: &IdSet) -> IdSet {
        if !devices.is_empty() && self.0.len() <= usize::from(rung) {
            self.0.resize(usize::from(rung) + 1, IdSet::default());
        }
        let Some(known) = self.0.get_mut(usize::from(rung)) else { return IdSet::default() };
        let new = devices.minus(known);
        known.join(&new);
        new
    }
}

impl Join for Receipts {
    fn join(&mut self, other: &Self) -> bool {
        other.rungs().fold(false, |grew, (rung, devices)| !self.add(rung, devices).is_empty() | grew)
    }
}
