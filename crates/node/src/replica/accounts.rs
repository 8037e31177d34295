//! Which accounts count, and who needs each.

use echelon_crdt::{Account, CommandId};
use echelon_incident::NodeId;

use super::{Interest, Replica};
use crate::signing::Statement;

/// A unit is refused past this many for one order. Others take twice as many of it, as a lost disk may have given some.
pub const ACCOUNTS_MAX: usize = 1_000;

impl Interest {
    /// No device shows one.
    pub fn wants_account(&self, replica: &Replica, id: CommandId, account: &Account) -> bool {
        let radios = || replica.with_heirs(account.devices.clone());
        !self.is_device() && (self.holds_roll_call(replica, id) || self.served().any(|served| served.meets(&radios())))
    }
}

impl Replica {
    /// Whether it was signed on a relay that has turned out to be stolen.
    pub fn is_account_void(&self, id: CommandId, account: &Account) -> bool {
        Statement::Account(id, account).is_by_thief(&self.incident, account.unit, &account.signature)
    }

    /// Whether a unit is above the order's issuer or the device, or has been.
    pub fn may_account_for(&self, unit: NodeId, id: CommandId, device: NodeId) -> bool {
        let is_above = |node| self.tree().has_ever_commanded(unit, node);
        is_above(id.issuer())
            || is_above(self.crew_of(device))
            || self.card(device).past.visits.0.iter().any(|visit| is_above(visit.crew))
    }
}
