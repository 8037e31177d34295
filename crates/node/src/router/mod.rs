//! The router: which neighbours a node keeps, which are alive, which it sends up through, and what it tells them of that.

mod adverts;
mod enquiries;
mod former_units;
mod hosts;
mod islands;
mod neighbours;
mod nets;
mod old_ways;
mod periods;
mod repeaters;
mod retree;
mod route;
mod search;
mod summaries;
#[cfg(test)]
mod tests;

use echelon_crdt::{Receipts, Time, TrackId};
use echelon_incident::{Incident, NodeId};
use rand_chacha::ChaCha8Rng;
pub use route::Route;

use crate::change::{Change, Changes};
use crate::counters::Counters;
use crate::peer::{Cue, Peers, Sessions};
use crate::replica::Replica;
use echelon_crdt::Incarnation;

/// The router at work, with all that it may touch. Only it adds and drops neighbours.
pub struct Routing<'a> {
    pub route: &'a mut Route,
    /// It also restarts a link's comparison, and moves what waits there, when the link's role changes.
    pub peers: &'a mut Peers,
    pub endpoint: &'a mut Sessions,
    pub random: &'a mut ChaCha8Rng,
    pub counters: &'a mut Counters,
    pub changes: &'a mut Changes,
    /// Of this it changes only which units are in reach.
    pub replica: &'a mut Replica,
    pub incident: &'a Incident,
    pub me: NodeId,
    pub is_device: bool,
    pub incarnation: Incarnation,
    pub started_at: Time,
    pub now: Time,
    /// Whether this device has just joined another strike team.
    pub is_arriving: bool,
}

impl Routing<'_> {
    pub fn tick(&mut self) {
        self.review_periods();
        self.review_nets();
        self.review_repeaters();
        self.review_peers();
        self.doubt_unruled_relays();
        self.review_old_ways();
        self.review_former_units();
        self.review_search();
        self.review_enquiries();
        self.review_hosts();
        self.peers.report_faults(self.now, &self.incident.tree, self.me);
        self.peers.report_vias(self.now, self.replica, self.me);
    }

    pub fn note(&mut self, change: &Change) {
        match *change {
            Change::Level | Change::Watched | Change::Readiness | Change::Heard | Change::Ready => {
                self.route.is_stale = true
            }
            Change::Tree(ref reshaping) => self.follow_tree(reshaping),
            Change::TreeForgotten => self.retree(),
            Change::Placed(device) => self.follow_move(device),
            Change::OwnMove { from, .. } => self.keep_hosts_after_move(from),
            Change::Barred(radio) => self.shut_out(radio),
            Change::Amendment(ref amendment) => amendment.retires().iter().for_each(|&radio| self.shut_out(radio)),
            _ => {}
        }
    }

    fn follow_move(&mut self, device: NodeId) {
        let was_ours = self.route.interest.members().contains(device.0);
        self.route.interest.follow_move(self.replica, device);
        // What it brings is passed on only if it is new to us.
        let is_known_newcomer = !was_ours
            && self.route.interest.members().contains(device.0)
            && (self.replica.tracks().range(TrackId::all_of(device)).next().is_some()
                || self.replica.receipts.values().flat_map(Receipts::rungs).any(|(_, all)| all.contains(device.0)));
        for exchange in self.peers.exchanges_mut() {
            exchange.interest.follow_move(self.replica, device);
            if is_known_newcomer {
                exchange.resync.note(self.now, Cue::MayDiffer);
            }
        }
    }
}
