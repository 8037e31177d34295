//! What clients call a message: a few words from one node to a unit above it.

use std::ops::RangeInclusive;

use echelon_incident::{NodeId, Tier, Topology};
use serde::{Deserialize, Serialize};

use crate::{IdSet, Incarnation, Join, Time};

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
    /// Whether its sender worked directly for `to`, and that is a division.
    pub is_direct: bool,
    pub text: String,
    pub at: Option<Time>,
    /// Of `to`, its crews and its devices, those that have saved it. Also the `followed` radios that have left the incident.
    pub received: IdSet,
    /// The crews that have been moved out of `to` since it was sent, and those of their radios that lacked it.
    pub followed: IdSet,
    pub rulings: Rulings,
}

/// Which changes to the tree a memo's receipts take account of. They say nothing of any other.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rulings {
    /// The crews that are proved to have been moved out of its unit before it was sent.
    pub spared: IdSet,
    /// How many thefts of its unit's relays were known to the last one that saved it.
    pub thefts: u32,
}

impl Join for Rulings {
    fn join(&mut self, other: &Self) -> bool {
        let knows_more = other.thefts > self.thefts;
        self.thefts = self.thefts.max(other.thefts);
        self.spared.join(&other.spared) || knows_more
    }
}

impl Memo {
    /// Whether each device of its unit gets it.
    pub fn is_for_devices(&self, tree: &Topology) -> bool {
        tree.is_device(self.id.from) && (self.is_direct || tree.tier(self.to) >= Tier::Strike)
    }

    pub fn fits(&self, tree: &Topology) -> bool {
        tree.has(self.id.from)
            && tree.is_unit(self.to)
            && tree.are_nodes(&self.received)
            && tree.are_nodes(&self.followed)
            && tree.are_nodes(&self.rulings.spared)
    }
}
