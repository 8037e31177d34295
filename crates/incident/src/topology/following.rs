//! Whom an evacuation or a message follows out of the units that it is for.
//!
//! Only a departure takes a crew out of a unit. The writer signs the departures that it knew, and every other one adds its radios
//! to those who are bound. So a radio passes from one set to the other in a single step, in whatever order the records arrive.

use std::cmp::Reverse;
use std::sync::Arc;

use super::Topology;
use crate::{Departure, DepartureId, IdSet, NodeId};

/// Each costs every hop of an evacuation about 7 B.
const SIGNED_MAX: usize = 16;

/// Whom an order or a message is for.
#[derive(Debug, Clone, Copy)]
pub struct Addressed<'a> {
    /// It holds only within this unit.
    pub issuer: NodeId,
    /// Units and radios.
    pub named: &'a IdSet,
}

impl Topology {
    /// The radios that a departure takes out of an order's reach. `None` if it has no bearing on that order.
    fn taken_by(&self, departure: &Departure, Addressed { issuer, named }: Addressed) -> Option<IdSet> {
        let Departure { from, left, radios, .. } = departure;
        let leaves_issuer = left.contains(issuer.0);
        if named.meets(if leaves_issuer { from } else { left }) {
            (self.is_post(issuer) || from.contains(issuer.0)).then(|| radios.clone())
        } else {
            (leaves_issuer && named.meets(radios)).then(|| named.intersection(radios))
        }
    }

    /// What a new order signs, sorted: the departures that `came_at` its issuer last, but for the crews that have gone home. One that
    /// is left out is followed until a unit proves it earlier, which is easier the older it is.
    pub fn departures_to_sign(&self, to: Addressed, came_at: impl Fn(DepartureId) -> Option<i64>) -> Vec<DepartureId> {
        let known = self.followed_among(self.departures(), to, |departure| self.is_over(departure));
        let mut ids = Vec::from_iter(known.map(|(departure, _)| departure.id()));
        ids.dedup();
        ids.sort_by_key(|&id| Reverse(came_at(id)));
        ids.truncate(SIGNED_MAX);
        ids.sort_unstable();
        ids
    }

    /// Those of these departures that take radios out of an order's reach and are not spared, each with those radios.
    pub fn followed_among<'a>(
        &self,
        departures: &'a [Arc<Departure>],
        to: Addressed,
        is_spared: impl Fn(&Departure) -> bool,
    ) -> impl Iterator<Item = (&'a Departure, IdSet)> {
        // No one leaves the incident.
        let is_for_all = self.is_post(to.issuer) && *to.named == IdSet::of(self.top().0);
        let all = departures
            .iter()
            .take_while(move |_| !is_for_all)
            .filter_map(move |it| Some((it.as_ref(), self.taken_by(it, to)?)));
        all.filter(move |(departure, _)| !is_spared(departure))
    }
}
