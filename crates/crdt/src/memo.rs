//! What clients call a message: a few words from one node to a unit above it.

use std::ops::RangeInclusive;

use echelon_incident::{NodeId, Tier, Topology};
use serde::{Deserialize, Serialize};

use crate::{IdSet, Incarnation, Time};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemoId {
    pub from: NodeId,
    pub start: Incarnation,
    pub number: u32,
}

impl MemoId {
    pub fn all_of(from: NodeId) -> RangeInclusive<Self> {
        Self { from, start: [0; 4], number: 0 }..=Self { from, start: [u8::MAX; 4], number: u32::MAX }
    }
}

/// Its words never change, and its receipts only grow.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Memo {
    pub id: MemoId,
    pub to: NodeId,
    pub text: String,
    pub at: Option<Time>,
    /// Of `to` and its devices, those that have saved it.
    pub received: IdSet,
    /// If so it is no message: it has no words and no receipts, and stays open for as long as its device is off shift.
    pub duty: Option<Duty>,
}

/// A device's word that it is on shift or off.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duty {
    pub is_on: bool,
    /// The other starts whose words it replaces. It also replaces its own start's earlier ones.
    pub after: Vec<Incarnation>,
}

impl Duty {
    pub const STARTS_MAX: usize = 32;
}

impl Memo {
    /// Both are one device's words of its duty.
    pub fn replaces(&self, other: &Self) -> bool {
        match self.id.start == other.id.start {
            true => self.id.number > other.id.number,
            false => self.duty.as_ref().is_some_and(|duty| duty.after.contains(&other.id.start)),
        }
    }

    /// Whether each device of its unit gets it.
    pub fn is_for_devices(&self, tree: &Topology) -> bool {
        tree.is_device(self.id.from) && tree.tier(self.to) >= Tier::Strike
    }

    pub fn fits(&self, tree: &Topology) -> bool {
        tree.has(self.id.from) && tree.is_unit(self.to) && tree.are_nodes(&self.received)
    }
}
