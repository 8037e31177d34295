//! A mayday is a critical event that stays open until it has a clearing. A clearing is never taken back, but one for another seal is none.

use echelon_incident::{NodeId, RadioSignature};
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use crate::{EventId, Fix, Incarnation, Proof, Seal, SourceId};

/// A crew's statement that a device has raised or cleared a mayday. A device is believed only about itself, so this lets its
/// team-mates hand the record back if they hold the last copies. It costs the way up nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub unit: NodeId,
    pub signature: Signature,
}

/// One mayday may be cleared more than once. Any of its clearings will do, so a node keeps the first that it gets.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clearing {
    /// By its own device. This and the next are for a mayday of an earlier release, which has no seal.
    Own(Option<Witness>),
    /// The signature covers the mayday's id and the text.
    ByUnit { unit: NodeId, text: String, signature: Signature },
    /// Only the radio that called knows what its seal is the hash of.
    ByCaller(Proof, Option<Witness>),
    /// By a radio that can't give that proof, such as the caller's replacement. It signs as a unit does.
    ByRadio { seal: Seal, signature: Box<RadioSignature>, copied_from: Option<EventId> },
    /// The signature covers the seal, the text and the mayday's id, or that of the other try which it was copied from.
    SealedByUnit { unit: NodeId, text: String, seal: Seal, signature: Signature, copied_from: Option<EventId> },
}

impl Clearing {
    /// This clearing of `id`, for another try of the same call.
    pub fn copy_of(&self, id: EventId) -> Self {
        let mut copy = self.clone();
        match &mut copy {
            Self::ByCaller(_, witness) => *witness = None,
            Self::ByRadio { copied_from, .. } | Self::SealedByUnit { copied_from, .. } => {
                _ = copied_from.get_or_insert(id)
            }
            Self::Own(_) | Self::ByUnit { .. } => {}
        }
        copy
    }

    pub fn copied_from(&self) -> Option<EventId> {
        match *self {
            Self::ByRadio { copied_from, .. } | Self::SealedByUnit { copied_from, .. } => copied_from,
            Self::Own(_) | Self::ByUnit { .. } | Self::ByCaller(..) => None,
        }
    }

    pub fn unit_signature(&self) -> Option<&Signature> {
        if let Self::ByUnit { signature, .. } | Self::SealedByUnit { signature, .. } = self {
            Some(signature)
        } else {
            None
        }
    }

    /// The unit and its reason, unless a radio has cleared it.
    pub fn by_unit(&self) -> Option<(NodeId, &str)> {
        match self {
            Self::ByUnit { unit, text, .. } | Self::SealedByUnit { unit, text, .. } => Some((*unit, text)),
            Self::Own(_) | Self::ByCaller(..) | Self::ByRadio { .. } => None,
        }
    }
}

/// Whom a mayday follows: its radio, or one source of that radio's positions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Caller {
    pub device: NodeId,
    pub source: Option<SourceId>,
}

impl From<NodeId> for Caller {
    fn from(device: NodeId) -> Self {
        Self { device, source: None }
    }
}

/// Where a device was, as of one state of one of its tracks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sighting {
    pub start: Incarnation,
    /// That start's rank, and its count of events.
    pub rank: u32,
    pub events: u64,
    pub fix: Fix,
}

impl Sighting {
    /// The start of one that records 3 or earlier saved. Only its rank names it.
    pub const UNNAMED: Incarnation = [0; 4];

    pub fn is_of_start_of(&self, other: &Self) -> bool {
        let is_unnamed = [self.start, other.start].contains(&Self::UNNAMED);
        if is_unnamed { self.rank == other.rank } else { self.start == other.start }
    }
}

/// A [`Sighting`] as a mayday's row has it. Its start is at the end of the row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The rank, and the count of events.
    pub version: (u32, u64),
    pub fix: Fix,
}
