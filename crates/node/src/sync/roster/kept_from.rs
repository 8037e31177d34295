//! A repeater that has been cut off or emptied gets its orders before its revocations, and a guest may be any radio of the incident.
//!
//! So a copy of an order for a repeater lists the revoked radios that it may not know of, and is kept from those. No honest guest waits.
//! The list is not signed. It counts only from a neighbour that could as well have kept the order back, and only for that order.

use echelon_crdt::{Body, CommandId, IdSet};
use echelon_incident::NodeId;

use crate::peer::Exchange;
use crate::replica::Replica;
use crate::sync::Replicating;
use crate::wire::Item;

/// Of the radios that a repeater has yet to meet. Each adds up to 3 B to an evacuation.
const UNMET_MAX: usize = 64;

impl Exchange {
    /// The revoked radios that this neighbour, if it is a repeater, may take for honest guests, but for those that the order names itself.
    pub fn revoked_guests(&self, replica: &Replica, id: CommandId, body: &Body) -> IdSet {
        let (tree, side) = (replica.tree(), &self.interest);
        if !side.tops().iter().any(|&top| tree.is_repeater(top)) {
            return IdSet::default();
        }
        let told = IdSet::from_iter(replica.amendments.withheld_from(id).map(|radio| radio.0));
        let named = IdSet::from_iter(body.shuts_out.iter().map(|radio| radio.0));
        let revoked = IdSet::union([replica.amendments.shut_out(), &told]).minus(&named);
        let mut listed = IdSet::union(side.guests().values()).intersection(&revoked);
        let unmet = revoked.minus(&self.known_shut_out).minus(&listed);
        listed.insert_all(&unmet.iter().take(UNMET_MAX).collect());
        listed.iter().take(Item::KEPT_FROM_MAX as usize).collect()
    }

    /// The neighbour's history is the same as ours. The revocations near its side are no part of that.
    pub(in crate::sync) fn note_same_history(&mut self, replica: &Replica) {
        let (tree, side) = (replica.tree(), &self.interest);
        if side.tops().iter().any(|&top| tree.is_repeater(top)) {
            let is_far = |&radio: &u32| !side.is_near(tree, NodeId(radio), replica.crew_of(NodeId(radio)));
            self.known_shut_out.insert_all(&replica.amendments.shut_out().iter().filter(is_far).collect());
        }
    }
}

impl Replicating<'_> {
    /// For the copy that has brought an order here.
    pub(in crate::sync) fn keep_from(&mut self, id: CommandId, radios: &IdSet, sender: NodeId) {
        let tree = &self.incident.tree;
        let is_relied_on = self.peers.get(&sender).is_some_and(|peer| {
            let has_issuer = peer.exchange.as_ref().is_some_and(|with| with.interest.has_over(tree, id.issuer()));
            peer.is_upstream || has_issuer || tree.is_post(sender)
        });
        if !tree.is_repeater(self.me) || !is_relied_on {
            return;
        }
        for radio in radios.minus(self.replica.amendments.shut_out()).iter().map(NodeId) {
            self.replica.amendments.withheld.insert((id, radio), self.now);
        }
    }

    /// At every tick. A repeater's pass can end before the revocations have crossed, and their time runs only while they can.
    pub(super) fn keep_bars_while_cut_off(&mut self) {
        let tree = &self.incident.tree;
        if tree.is_repeater(self.me) && !self.peers.live_upstreams().any(|(_, peer)| peer.leads_to_post(tree)) {
            self.replica.amendments.withheld.values_mut().for_each(|since| *since = self.now);
        }
    }
}
