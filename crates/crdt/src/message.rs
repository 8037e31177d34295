//! What clients call a message: a short text from one node to a unit above it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use echelon_incident::{DepartureId, NodeId, Tier, Topology};
use serde::{Deserialize, Serialize};

use crate::{IdSet, Incarnation, Join, Time};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MessageId {
    pub from: NodeId,
    pub start: Incarnation,
    pub number: u32,
}

impl MessageId {
    pub fn all_of(from: NodeId) -> RangeInclusive<Self> {
        Self { from, start: [0; 4], number: 0 }..=Self { from, start: [u8::MAX; 4], number: u32::MAX }
    }
}

/// Its text never changes, and its receipts only grow.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Message {
    pub id: MessageId,
    pub to: NodeId,
    /// Whether its sender worked directly for `to`, and that is a division.
    pub is_direct: bool,
    pub text: String,
    pub at: Option<Time>,
    /// Of `to`, its crews and its devices, those that have saved it. Also the radios that it followed until they left the incident.
    pub received: IdSet,
    pub rulings: Rulings,
}

/// Which changes to the tree a message takes account of.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rulings {
    /// The departures from its unit that its sender knew, or that a unit held before it was sent. It follows all others.
    pub spared: BTreeSet<DepartureId>,
    /// The radios that it follows though no departure lists them. Under a release that had no departures, their crews too.
    pub carried_off: IdSet,
    /// How many thefts of its unit's relays were known to the last one that saved it.
    pub thefts: u32,
}

impl Join for Rulings {
    fn join(&mut self, other: &Self) -> bool {
        let knows_more = other.thefts > self.thefts || !other.spared.is_subset(&self.spared);
        self.thefts = self.thefts.max(other.thefts);
        self.spared.extend(&other.spared);
        self.carried_off.join(&other.carried_off) || knows_more
    }
}

impl Rulings {
    /// The part that goes with the message itself. The count of thefts holds only together with the receipts.
    pub fn on_moves(self) -> Self {
        Self { thefts: 0, ..self }
    }

    pub fn fits(&self, tree: &Topology) -> bool {
        self.spared.iter().all(|id| tree.is_crew(id.crew)) && tree.are_nodes(&self.carried_off)
    }
}

impl Message {
    /// Whether each device of its unit gets it.
    pub fn is_for_devices(&self, tree: &Topology) -> bool {
        tree.is_device(self.id.from) && (self.is_direct || tree.tier(self.to) >= Tier::Strike)
    }

    pub fn fits(&self, tree: &Topology) -> bool {
        tree.has(self.id.from) && tree.is_unit(self.to) && tree.are_nodes(&self.received) && self.rulings.fits(tree)
    }
}
