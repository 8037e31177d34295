//! No order waits past its deadline for a proof. Once its issuer's commands have stood still for long enough, it enters the
//! inbox as a repeat, whatever has become of the earlier ones or of the comparison with the crew.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, Doubt, Next};
use echelon_incident::NodeId;

use super::{Drafting, Writing};

/// This leaves a third of the deadline for the order's own way. Counting ticks leaves out any pause.
const WAIT_TICKS: usize = 40;
/// After an entry, at least so many are left. While a device's own backlog is crossing, the deadline grows with it.
const TICKS_AFTER_ENTRY: usize = 15;
/// Each further command that comes for the device adds so many. On a slow link, the one that was lost may be among the last.
const TICKS_FOR_ARRIVAL: usize = 2;

#[derive(Clone, Copy)]
struct Wait {
    ticks_left: usize,
    /// How many of the issuer's commands stood for the device at the last tick.
    held: Option<usize>,
}

/// For each issuer of which a command is waiting.
#[derive(Default)]
pub struct Patience(BTreeMap<NodeId, Wait>);

impl Writing<'_> {
    /// At every tick. With no one in reach, nothing is owed in time.
    pub(super) fn lose_patience(&mut self) {
        let (waits, replica) = (&mut self.own.patience.0, &self.sync.replica);
        waits.retain(|issuer, _| replica.issuers_over_us().contains(issuer));
        if self.sync.peers.live_upstreams().next().is_none() {
            return;
        }
        for (&issuer, wait) in waits.iter_mut().filter(|(_, wait)| wait.ticks_left > 0) {
            let held = replica.standing_over(self.sync.me).filter(|id| id.issuer() == issuer).count();
            let arrivals = wait.held.replace(held).map_or(0, |before| held.saturating_sub(before));
            wait.ticks_left = (wait.ticks_left - 1 + arrivals * TICKS_FOR_ARRIVAL).min(WAIT_TICKS);
            self.own.inbox_may_grow |= wait.ticks_left == 0;
        }
    }
}

impl Drafting<'_> {
    /// A command that may not be shown yet is `Nothing`.
    pub(super) fn next_to_show(&mut self, issuer: NodeId) -> Next {
        let wait = self.own.patience.0.remove(&issuer).unwrap_or(Wait { ticks_left: WAIT_TICKS, held: None });
        let left = wait.ticks_left;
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
        self.own.patience.0.insert(issuer, Wait { ticks_left: left, ..wait });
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
    /// a reassignment can't be taken back. A guest's wait for its card has a deadline of its own.
    fn may_show_overdue(&self, id: CommandId) -> bool {
        let is_own_old_copy = self.replicator.orders.hearsay().is_own_old_copy(id);
        let lacks_card = self.progress.awaits_own_card() && !self.surely_binds(id);
        self.may_show(id) || !(is_own_old_copy || lacks_card || self.replica.commands()[&id].is_reassignment())
    }
}
