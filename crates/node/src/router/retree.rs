//! Works out afresh what each side needs, which depends on the tree. The check of the router's invariants is here too, as
//! it must come to the same.

use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use super::{Route, Routing};
use crate::peer::{Peer, Peers};
use crate::replica::{Breach, Interest, Invariant, Replica};

/// The interest of a side with these units, and the guests that it had.
fn recounted(replica: &Replica, units: &IdSet, before: &Interest) -> Interest {
    let mut interest = Interest::of_units(replica, Interest::tops_of(replica.tree(), units));
    interest.set_guests(before.guests().clone());
    interest
}

/// The same for a unit that sends up through us. What any other neighbour needs names no unit but its own.
fn side_below(replica: &Replica, peer: &Peer) -> Option<Interest> {
    let exchange = peer.exchange.as_ref().filter(|exchange| !exchange.interest.is_device())?;
    Some(recounted(replica, &exchange.advert()?.attachment.as_ref()?.below, &exchange.interest))
}

impl Routing<'_> {
    pub fn retree(&mut self) {
        if !self.is_device {
            self.route.interest = recounted(self.replica, &self.route.below, &self.route.interest);
        }
        for peer in self.peers.values_mut() {
            if let Some((side, exchange)) = side_below(self.replica, peer).zip(peer.exchange.as_mut()) {
                exchange.interest = side;
            }
        }
    }
}

impl Route {
    pub fn check(&self, me: NodeId, replica: &Replica, peers: &Peers) -> Result<(), Breach> {
        if !replica.is_of_device() {
            Invariant::Sides.agree(me, &self.interest, &recounted(replica, &self.below, &self.interest))?;
        }
        for (id, peer) in peers.iter() {
            if let Some((side, exchange)) = side_below(replica, peer).zip(peer.exchange.as_ref()) {
                Invariant::Sides.agree(id, &exchange.interest, &side)?;
            }
            Invariant::Neighbours
                .require(!replica.amendments.shut_out().contains(id.0), || format!("{id:?} is retired"))?;
        }
        let is_dialled = |parent| peers.get(&parent).is_some_and(|peer| peer.is_dialled);
        Invariant::Neighbours
            .require(replica.parent().is_none_or(is_dialled), || "the parent is not dialled".into())?;
        let upstreams = peers.values().filter(|peer| peer.is_upstream).count();
        let is_sound = replica.is_of_device() || upstreams <= usize::from(!replica.tree().is_top(me));
        Invariant::Neighbours.require(is_sound, || format!("it has {upstreams} upstreams"))
    }
}
