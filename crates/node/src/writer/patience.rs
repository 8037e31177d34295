//! No order waits past its deadline for a proof. Once its issuer's commands have stood still for long enough, it enters the
//! inbox as a repeat, whatever has become of the earlier ones or of the comparison with the crew.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, Doubt, Next};
use echelon_incident::NodeId;

use super::{Drafting, Writing};

/// This leaves a third of the deadline for the order's own way. Counting ticks leaves out any pause.
const WAIT_TICKS: u8 = 40;
/// After an entry, at least so many are left. While a device's own backlog is crossing, the deadline grows with it.
const TICKS_AFTER_ENTRY: u8 = 15;

/// For each issuer of which a command is waiting, the ticks that are left.
#[derive(Default)]
pub struct Patience(BTreeMap<NodeId, u8>);

impl Writing<'_> {
    /// At every tick. With no one in reach, nothing is owed in time.
    pub(super) fn lose_patience(&mut self) {
        let waits = &mut self.own.patience.0;
        waits.retain(|&issuer, _| self.sync.replica.units_above().any(|unit| unit == issuer));
        if self.sync.peers.live_upstreams().next().is_none() {
            return;
        }
        for left in waits.values_mut().filter(|left| **left > 0) {
            *left -= 1;
            self.own.inbox_may_grow |= *left == 0;
        }
    }
}

impl Drafting<'_> {
    /// A command that may not be shown yet is `Nothing`.
    pub(super) fn next_to_show(&mut self, issuer: NodeId) -> Next {
        let left = self.own.patience.0.remove(&issuer).unwrap_or(WAIT_TICKS);
        let (next, left) = match self.next_of(issuer, |_| true) {
            Next::Nothing => return Next::Nothing,
            Next::Enters(id, doubt) if self.waits_for_age(id, doubt) => (Next::Nothing, left),
            next @ Next::Enters(id, _) if self.may_show(id) => {
                (next, if left == 0 { 0 } else { left.max(TICKS_AFTER_ENTRY) })
            }
            _ if left == 0 => (self.next_overdue(issuer), 0),
            Next::Enters(..) => (Next::Nothing, left),
            next @ Next::Waits(_) => (next, left),
        };
        self.own.patience.0.insert(issuer, left);
        next
    }

    /// It passes the earlier commands that have not come, and those that can't be shown.
    fn next_overdue(&mut self, issuer: NodeId) -> Next {
        if let Next::Waits(awaited) = self.next_of(issuer, |id| self.may_show_overdue(id)) {
            awaited.iter().for_each(|(&stream, numbers)| self.own.inbox.give_up(stream, numbers, false));
        }
        match self.next_of(issuer, |id| self.may_show_overdue(id)) {
            Next::Enters(id, doubt) => Next::Enters(id, doubt.or(Some(Doubt::OrderUnknown))),
            next => next,
        }
    }

    /// The device's own disk is then taken to say which crew it is in. But a unit must have said that the command stands, and
    /// a reassignment can't be taken back.
    fn may_show_overdue(&self, id: CommandId) -> bool {
        self.may_show(id) || !(self.own.unconfirmed.contains(&id) || self.replica.commands()[&id].is_reassignment())
    }
}
