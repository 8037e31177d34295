//! What one search allows.

use echelon_crdt::Time;
use echelon_incident::NodeId;
use serde::Serialize;

use crate::bugs::Bug;
use crate::links::Link;
use crate::places::{OUTSIDE, Order};
use crate::store::Delta;

/// How often each thing may happen in one run.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Budget {
    pub commands: u8,
    pub cancellations: u8,
    /// Spells in which only the clock moves.
    pub waits: u8,
    pub moves: u8,
    pub answers: u8,
    pub sweeps: u8,
    /// Of the issuer, the relay and the device.
    pub starts: [u8; 3],
    /// Parts that reach the device with an early, loose or unknown age.
    pub misdated: u8,
    /// Times that the relay can't reach the issuer for a command that the device awaits.
    pub outages: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Issuer,
    Relay,
    Device,
}

/// What a node finds at a start. Nothing tells it which.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    Kept,
    /// A copy of the spare, which is the disk as it was at any one earlier step.
    Old,
    /// The spare itself. The disk that was running becomes the spare.
    Swapped,
    Empty,
}

#[derive(Debug, Clone, Copy)]
pub struct Rules {
    pub budget: Budget,
    /// The time from each issue, move, start of the device or wait to the next.
    pub gap: Time,
    pub orders: &'static [Order],
    /// Whether the orders are issued as they are listed, in place of any at any time.
    pub in_turn: bool,
    pub crews: &'static [NodeId],
    pub disks: &'static [Disk],
    /// Whether the issuer lists its targets, and the device confirms cancellations.
    pub lists: bool,
    pub bug: Option<Bug>,
}

impl Rules {
    fn restarts(&self, role: Role) -> bool {
        self.budget.starts[role as usize] > 0
    }

    fn reassigns(&self) -> bool {
        self.orders.iter().any(|order| matches!(order, Order::Reassign(..)))
    }

    pub fn issuer_is_top(&self) -> bool {
        !self.crews.contains(&OUTSIDE)
    }

    /// Whether it can make a difference that the issuer holds this.
    pub fn issuer_needs(&self, delta: &Delta) -> bool {
        match delta {
            Delta::Place(_) => self.lists || self.reassigns() || self.restarts(Role::Relay),
            Delta::Receipts(..) => self.lists || self.restarts(Role::Relay),
            _ => true,
        }
    }

    /// Whether no one could tell a delay on this link from none, or from one on the next link.
    pub fn has_instants(&self, link: Link) -> bool {
        !self.restarts(Role::Relay)
            && match link {
                Link::RelayToDevice => false,
                Link::DeviceToRelay => !self.restarts(Role::Device),
                Link::IssuerToRelay | Link::RelayToIssuer => !self.restarts(Role::Issuer) && self.budget.outages == 0,
            }
    }

    /// Of what crosses such a link, whether this takes no step.
    pub fn is_instant(&self, link: Link, delta: &Delta) -> bool {
        match (link, delta) {
            (Link::DeviceToRelay, Delta::Receipts(..)) => self.budget.cancellations == 0,
            (Link::DeviceToRelay, Delta::Place(_)) => !self.issuer_needs(delta),
            _ => true,
        }
    }
}
