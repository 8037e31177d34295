//! Gets orders to a device that has joined another strike team, without waiting for a comparison.

use echelon_crdt::CommandId;
use echelon_incident::NodeId;

use super::Orders;
use crate::peer::{Class, Part};
use crate::replica::Interest;
use crate::sync::Replicating;
use crate::wire::{Remark, Section};

/// On a device, from such a move until it has compared with a crew there.
#[derive(Default)]
pub struct Arrival {
    /// The crew that it left, until the new one has been told.
    untold_from: Option<NodeId>,
    /// The crew that it has left last.
    from: NodeId,
    /// The last command of each unit above, as of the move. A spare link may since have brought one past a gap.
    lasts: Vec<CommandId>,
}

impl Orders {
    /// A crew whose units this device may still be in, as the one that it has joined may have been moved there.
    pub fn may_not_have_left(&self) -> Option<NodeId> {
        Some(self.arrival.as_ref()?.from)
    }
}

impl Replicating<'_> {
    pub(in crate::sync) fn arrive(&mut self, from: NodeId) {
        let arrival = self.state.orders.arrival.get_or_insert_default();
        arrival.untold_from.get_or_insert(from);
        arrival.from = from;
        let last_of = |issuer| self.replica.commands().range(CommandId::all_of(issuer)).next_back();
        arrival.lasts = self.replica.superiors().filter_map(last_of).map(|(&id, _)| id).collect();
    }

    /// Tells the new crew, in the session's first frame, the last command that we have of each unit above it.
    pub(in crate::sync) fn announce_arrival(&mut self, id: NodeId) {
        let Some(arrival) = self.state.orders.arrival.as_mut().filter(|_| self.replica.parent() == Some(id)) else {
            return;
        };
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        if let Some(from) = arrival.untold_from.take() {
            let lasts = std::mem::take(&mut arrival.lasts);
            exchange.outbox.post(self.now, Class::Orders, Remark::Arrival { from, lasts });
        }
    }

    /// Sends what the device needs here of each unit's later commands, and of those that its old place had no
    /// need of, which the later ones wait for. The comparison brings the rest.
    pub(in crate::sync) fn receive_arrival(&mut self, device: NodeId, from: NodeId, lasts: &[CommandId]) {
        let (replica, tree) = (&self.replica, &self.incident.tree);
        let Some(exchange) = self.peers.exchange_mut(device) else { return };
        if !tree.is_device(device) || !tree.is_crew(from) || !self.progress.readiness.can_answer(Section::Orders) {
            return;
        }
        let [interest, before] = [self.me, from].map(|crew| Interest::of_device(device, crew));
        if exchange.advert().is_none() {
            // So that what is issued from now on goes to it too.
            exchange.interest = Interest::of_bystander(device, self.me);
        }
        for issuer in tree.chain_of_command(self.me) {
            let last = lasts.iter().find(|last| last.issuer() == issuer);
            for (&id, entry) in replica.commands().range(CommandId::all_of(issuer)) {
                let is_lacked = |&part: &Part| Some(&id) > last || !before.wants_part(replica, id, entry, part);
                if let Some(part) = interest.fullest_part(replica, id, entry).filter(is_lacked) {
                    exchange.queue_command(false, id, part);
                }
            }
        }
        self.introduce_gaps(device);
    }
}
