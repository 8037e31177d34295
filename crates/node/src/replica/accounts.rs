//! Which accounts and which answers of "safe" count, and who needs each, and the maydays that end them.

use std::sync::Arc;

use echelon_crdt::{Account, CommandId, Ground, Incarnation, Receipts, Safe, Track, TrackId};
use echelon_incident::NodeId;

use super::{Finding, Interest, Replica};
use crate::signing::Statement;

/// A unit is refused past this many for one order. Others take twice as many of it, as a lost disk may have given some.
pub const ACCOUNTS_MAX: usize = 1_000;

impl Interest {
    /// No device shows one. A witness may hold an account for the sake of one name, so it needs the removals of the others.
    pub fn wants_account(&self, replica: &Replica, id: CommandId, account: &Account) -> bool {
        let radios = || replica.with_heirs(account.devices.clone());
        let is_its = || self.holds_roll_call(replica, id) || self.served().any(|served| served.meets(&radios()));
        let is_kept = || account.is_removal && !self.keeps_for_ic(replica, &account.devices).is_empty();
        !self.is_device() && (is_its() || is_kept())
    }

    /// Whether that side holds a roll call which would count the device as safe or accounted for, but for a mayday. It needs those wherever
    /// the device has gone.
    pub fn counts_as_out(&self, replica: &Replica, device: NodeId) -> bool {
        let radios = || replica.amendments.with_replaced(replica.amendments.current_radio(device));
        let is_named = |account: &Arc<Account>| radios().any(|radio| account.devices.contains(radio.0));
        let is_out = |receipts: &Receipts| {
            radios().any(|radio| receipts.has_said_safe(radio)) || receipts.accounts().iter().any(is_named)
        };
        let has_it = |(id, _)| self.holds_roll_call(replica, id) && replica.receipts.get(&id).is_some_and(is_out);
        !self.is_device() && replica.evacuations_in_force().any(has_it)
    }
}

impl Replica {
    /// Whether a radio's last position belies the "safe" that the start `by` gave. The radio judges that start's own fixes as they come.
    /// Another start may have lacked the answer, so its position counts unless it is known to be the earlier.
    pub fn is_back_inside(&self, radio: NodeId, by: Option<Incarnation>, safe: &Safe, area: &Ground) -> bool {
        self.location(radio).is_some_and(|seen| {
            let is_later = |&(id, track): &(TrackId, &Track)| Some(id.incarnation) == by && track.rank > seen.rank;
            Some(seen.start) != by
                && safe.is_belied_by(seen.fix.point, area)
                && !self.tracks_in_order(radio).iter().any(is_later)
        })
    }

    /// Whether it was signed on a relay that has turned out to be stolen. A removal counts all the same, as it makes no one safe.
    pub fn is_account_void(&self, id: CommandId, account: &Account) -> bool {
        !account.is_removal && self.is_account_by_thief(id, account)
    }

    pub fn is_account_by_thief(&self, id: CommandId, account: &Account) -> bool {
        Statement::Account(id, account).is_by_thief(&self.incident, account.unit, &account.signature)
    }

    /// Whether the holder of a radio has a mayday open, on it or an earlier one.
    pub fn is_calling(&self, device: NodeId) -> bool {
        self.amendments.with_replaced(device).any(|radio| self.maydays.open_of(radio).next().is_some())
    }

    /// A removal counts from any unit. An account needs one that is or has been above the order's issuer, or the device's holder.
    pub fn counts_for(&self, id: CommandId, account: &Account, device: NodeId) -> bool {
        account.is_removal
            || self.tree().has_ever_commanded(account.unit, id.issuer())
            || self.has_been_above(account.unit, device)
            || self.has_finding(id, Finding::WasAbove(account.unit, device))
    }

    /// By the cards that are held, of any radio that the device's holder has had.
    pub fn has_been_above(&self, unit: NodeId, device: NodeId) -> bool {
        let is_above = |node| self.tree().has_ever_commanded(unit, node);
        let was_above = |radio| {
            is_above(self.crew_of(radio)) || self.card(radio).past.visits.0.iter().any(|visit| is_above(visit.crew))
        };
        self.amendments.with_replaced(self.amendments.current_radio(device)).any(was_above)
    }

    /// Whether an account names a radio that the device's holder has had. A call sign that has gone home may be given to anyone.
    pub fn names_holder_of(&self, account: &Account, device: NodeId) -> bool {
        self.amendments.with_replaced(device).fold(false, |is_named, radio| {
            (is_named || account.devices.contains(radio.0)) && (radio == device || !self.tree().is_retired(radio))
        })
    }
}
