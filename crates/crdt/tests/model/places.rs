//! Who issues, who is commanded, and where that device can be.

use echelon_crdt::{Action, Card, Entry, Header, IdSet, Register, Values};
use echelon_incident::NodeId;
use serde::Serialize;

pub const ISSUER: NodeId = NodeId(1);
/// The device's first crew, and two more, each in another of the issuer's strike teams.
pub const HOME: NodeId = NodeId(3);
pub const AWAY: NodeId = NodeId(4);
pub const YONDER: NodeId = NodeId(2);
/// A crew that is not under the issuer.
pub const OUTSIDE: NodeId = NodeId(5);
pub const DEVICE: NodeId = NodeId(6);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum Order {
    To(NodeId),
    /// To all, and it expires.
    Brief,
    /// A target, and the crew that it is to join.
    Reassign(NodeId, NodeId),
}

impl Order {
    /// Two commands can follow within it, with room for the error in a time.
    const LIFETIME_S: u32 = 90;

    pub fn target(self) -> NodeId {
        match self {
            Self::To(target) | Self::Reassign(target, _) => target,
            Self::Brief => ISSUER,
        }
    }

    pub fn expires_s(self) -> Option<u32> {
        (self == Self::Brief).then_some(Self::LIFETIME_S)
    }
}

/// The targets that take in the device while it is in `crew`.
pub fn concerns(crew: NodeId) -> IdSet {
    [ISSUER.0, DEVICE.0, crew.0].into_iter().collect()
}

pub fn covers(target: NodeId, crew: NodeId) -> bool {
    crew != OUTSIDE && [ISSUER, DEVICE, crew].contains(&target)
}

pub fn reaches(header: &Header, crew: NodeId) -> bool {
    covers(header.target, crew)
}

/// Where a reassignment that lists the device puts it.
pub fn move_for(entry: &Entry) -> Option<Register<NodeId>> {
    let Action::Reassign { to, movers } = &entry.body.as_ref()?.action else { return None };
    Some(Register { version: movers.version(DEVICE)?, value: *to })
}

/// Whether it is a reassignment that goes after the device, as only earlier ones have moved it since it was listed.
pub fn follows(entry: &Entry, card: &Register<NodeId>) -> bool {
    card.value != OUTSIDE && move_for(entry).is_some_and(|order| card.awaits(&order))
}

pub fn binds(entry: &Entry, card: &Register<NodeId>) -> bool {
    (reaches(&entry.header, card.value) && (!entry.is_reassignment() || move_for(entry).is_some()))
        || follows(entry, card)
}

/// What truly decided a crew. No node reads it: it is there for the checks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Cause {
    /// The device's own moves that this crew follows from, a bit for each, from the first on any of its disks.
    pub own_moves: u8,
    /// The reassignment since then, by its place in the true order of issue.
    pub order: Option<u8>,
}

impl Cause {
    /// Whether it follows from all the own moves that `other` does.
    pub fn takes_in(self, other: Self) -> bool {
        other.own_moves & !self.own_moves == 0
    }
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Place {
    pub card: Card,
    pub cause: Cause,
}

impl Default for Place {
    fn default() -> Self {
        Self { card: Card::at_home(HOME, Values::default()), cause: Cause::default() }
    }
}
