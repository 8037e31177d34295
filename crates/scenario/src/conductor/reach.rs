//! Watches those whom a bridge or a crew-mate has to reach: the way that each says it has, and the maydays that it shows.

use echelon_api::{Request, RollCallQuery};
use echelon_checker::chart::TOP;
use echelon_incident::{NodeId, Tier};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Conductor, Purpose};
use crate::{Deed, Fault, Step};

/// In each sample. It is a usual crew.
const WATCHED_MAX: usize = 10;
/// A roll call is long, so only this share of the samples read one.
const ROLL_CALL_SHARE: f64 = 0.1;

impl Step {
    pub fn is_of_reach(&self) -> bool {
        matches!(self.deed, Deed::Bridge(_) | Deed::Fault { fault: Fault::Stray {}, .. })
    }
}

impl Conductor {
    pub(super) fn sample_reach(&mut self) {
        let outages = self.outages.values().filter(|it| matches!(it.fault, Fault::Bridge { .. } | Fault::Stray {}));
        let mut nodes = Vec::from_iter(outages.flat_map(|outage| outage.nodes.iter().copied()));
        nodes.retain(|&node| !self.tree().is_repeater(node));
        nodes.sort_unstable();
        nodes.dedup();
        for node in Vec::from_iter(nodes.choose_multiple(&mut self.rng, WATCHED_MAX).copied()) {
            let device = self.whereabouts().below(node, Tier::Device).choose(&mut self.rng).copied();
            for node in [node].into_iter().chain(device.filter(|&device| device != node)) {
                self.look_at_way(node);
            }
        }
        let newest = self.finals.last_issued(TOP).filter(|_| !nodes.is_empty() && self.can_look_at(TOP));
        if let Some(id) = newest.filter(|_| self.rng.random_bool(ROLL_CALL_SHARE)) {
            let (names, safety, last_seen) = (Some(true), Some(self.watches_safety()), Some(true));
            let query = RollCallQuery { names, safety, last_seen, ..RollCallQuery::default() };
            self.read(TOP, Request::RollCall { id, query }, Purpose::Sample);
        }
    }

    fn look_at_way(&mut self, node: NodeId) {
        if self.can_look_at(node) {
            self.read(node, Request::Status, Purpose::Sample);
            if self.graph.is_stray(node) {
                self.read(node, self.all_maydays(node), Purpose::Sample);
            }
        }
    }
}
