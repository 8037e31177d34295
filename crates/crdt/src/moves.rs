//! Which move of a device wins: its own, or a reassignment.
//!
//! The version of a card's crew counts the device's own moves in its high bits, and the reassignments since then in its
//! low ones. An issuer signs the version that each device is to take. So obeying twice changes nothing, and a move of
//! the device's own outranks every reassignment whose issuer had not heard of it.
//!
//! Versions don't order two reassignments, whose issuers may not have heard of each other's. One replaces another only if it
//! names that one, or their ages prove it the later.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Card, CommandId, CommandLog, IdSet, Incarnation, Register, Time, fingerprint};

/// The step in version that a device's own move takes.
pub const OWN_MOVE: u64 = 1 << 20;
/// Own moves to this many neighbouring crews have different counts.
const CREWS_TOLD_APART: u64 = 64;
/// More writes than a lost disk can have made that its successor has not heard of.
pub const LOST_WRITES_MAX: u64 = 64;

/// The same in the numbers that disks and signatures hold, which began with 32 bits.
const STORED_OWN_MOVE: u64 = 1 << 10;
const STORED_SHORT: u64 = 1 << 32;

/// The number that stands for a crew's version on disk and in what is signed. One that fits the short form keeps it.
pub fn store_version(version: u64) -> u64 {
    let (moves, orders) = (version / OWN_MOVE, version % OWN_MOVE);
    match orders < STORED_OWN_MOVE && moves < STORED_SHORT / STORED_OWN_MOVE {
        true => moves * STORED_OWN_MOVE + orders,
        false => version.saturating_add(STORED_SHORT),
    }
}

pub fn load_version(stored: u64) -> u64 {
    stored.checked_sub(STORED_SHORT).unwrap_or_else(|| stored / STORED_OWN_MOVE * OWN_MOVE + stored % STORED_OWN_MOVE)
}

/// A short name for a move: that of a reassignment, or of the start in which a device moved itself.
pub type Mark = [u8; 4];

impl CommandId {
    pub fn mark(self) -> Mark {
        (fingerprint(&self) as u32).to_le_bytes()
    }
}

/// The devices that a reassignment moves.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movers {
    /// By the version that it gives them.
    pub by_version: BTreeMap<u64, IdSet>,
    /// The last moves of those devices that its issuer had heard of.
    pub after: BTreeSet<Mark>,
    /// Whether each is to say that it has moved. A reassignment of an earlier release asks only who has had it.
    pub asks_outcome: bool,
}

impl FromIterator<(NodeId, u64)> for Movers {
    fn from_iter<I: IntoIterator<Item = (NodeId, u64)>>(all: I) -> Self {
        let mut movers = Self::default();
        all.into_iter()
            .for_each(|(device, version)| _ = movers.by_version.entry(version).or_default().insert(device.0));
        movers
    }
}

impl Movers {
    pub fn version(&self, device: NodeId) -> Option<u64> {
        self.by_version.iter().find_map(|(&version, devices)| devices.contains(device.0).then_some(version))
    }

    pub fn devices(&self) -> IdSet {
        IdSet::union(self.by_version.values())
    }
}

/// The bounds on when something was done, on a device's clock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Span {
    pub earliest: Option<Time>,
    pub latest: Time,
}

impl Span {
    /// For two sets of bounds on one thing.
    pub fn within(self, other: Self) -> Self {
        Self { earliest: self.earliest.max(other.earliest), latest: self.latest.min(other.latest) }
    }

    fn is_after(self, other: Self) -> bool {
        self.earliest > Some(other.latest)
    }
}

impl Register<NodeId> {
    /// A move of the device's own.
    pub fn place(&mut self, crew: NodeId) {
        // A lost disk may have counted a move to another crew, so the count also tells the crew from its neighbours.
        let next = self.version / OWN_MOVE + 1;
        let count = next + u64::from(crew.0).wrapping_sub(next) % CREWS_TOLD_APART;
        *self = Self { version: count.saturating_mul(OWN_MOVE), value: crew };
    }

    /// Raises a move clear of any that a lost disk may have made.
    pub fn leap(&mut self) {
        self.version = self.version.saturating_add(LOST_WRITES_MAX * CREWS_TOLD_APART * OWN_MOVE);
    }

    /// Whether nothing but reassignments has moved the device since the order's issuer heard of it. Their versions don't say
    /// whether they were earlier ones, so the order goes after the device, which weighs it.
    pub fn awaits(&self, order: &Self) -> bool {
        self != order && self.version / OWN_MOVE == order.version / OWN_MOVE
    }
}

/// How a reassignment stands to whatever decided a device's crew.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    /// It moves the device.
    Later,
    /// Or it is that very one.
    Earlier,
    /// The device stays until it knows more, and asks its holder.
    Unknown,
}

impl Card {
    /// A move of the device's own, in this start.
    pub fn place(&mut self, crew: NodeId, start: Incarnation) {
        self.crew.place(crew);
        self.past.order = None;
        self.past.raised_from.clear();
        self.past.moved_by.sign(start);
    }

    /// `named` is what the order and the one that decided this crew say of each other, and `last` is when that was decided.
    pub fn precedence(&self, order: &Register<NodeId>, named: Precedence, issued: Span, last: Span) -> Precedence {
        match (order.version / OWN_MOVE).cmp(&(self.crew.version / OWN_MOVE)) {
            Ordering::Less => Precedence::Earlier,
            _ if named == Precedence::Earlier || last.is_after(issued) => Precedence::Earlier,
            Ordering::Greater => Precedence::Later,
            Ordering::Equal if named == Precedence::Later || issued.is_after(last) => Precedence::Later,
            Ordering::Equal => Precedence::Unknown,
        }
    }

    /// `None` if it has never moved, or only under release 0.2.
    pub fn last_move(&self) -> Option<Mark> {
        self.past.order.or(self.past.moved_by.last())
    }

    /// A card of release 0.2 does not name its reassignment.
    pub fn is_decided_by(&self, id: CommandId, order: &Register<NodeId>) -> bool {
        self.past.order.map_or(self.crew == *order, |mark| mark == id.mark())
    }

    pub fn obey(&mut self, id: CommandId, order: &Register<NodeId>) {
        self.crew = Register { version: order.version.max(self.crew.version.saturating_add(1)), value: order.value };
        self.past.order = Some(id.mark());
    }

    /// What a reassignment and the move that decided this crew say of each other.
    pub fn named(&self, id: CommandId, order: &Register<NodeId>, log: &CommandLog) -> Precedence {
        let names = |id, mark| log[&id].movers().is_some_and(|movers| movers.after.contains(&mark));
        let has_heard = self.last_move().is_none_or(|mark| names(id, mark));
        match self.cause_in(log) {
            _ if has_heard && (self.past.order.is_some() || order.version > self.crew.version) => Precedence::Later,
            Some(cause) if cause.stream == id.stream && cause.number < id.number => Precedence::Later,
            Some(cause) if cause.stream == id.stream || names(cause, id.mark()) => Precedence::Earlier,
            _ => Precedence::Unknown,
        }
    }

    /// The reassignment that decided this crew.
    pub fn cause_in(&self, log: &CommandLog) -> Option<CommandId> {
        let mark = self.past.order?;
        log.iter().find(|(id, entry)| entry.is_reassignment() && id.mark() == mark).map(|(&id, _)| id)
    }
}
