//! Which relay of a unit to answer, if two that have valid keys are both running.
//!
//! People start a second relay only because the first is out of their hands. So the one that has run for the shorter time is served.
//! That is each relay's own claim. A lie can only decide between two running relays whose keys a post has made.

use std::collections::BTreeMap;

use echelon_incident::NodeId;

use crate::link::Link;
use crate::{SECOND, Time};

/// After this much silence a relay no longer keeps its rival out.
const HELD_FOR: Time = 300 * SECOND;

/// When each new relay that has dialled us first started, by its unit and its link key.
#[derive(Default)]
pub struct FirstStarts(BTreeMap<(NodeId, [u8; 32]), Time>);

impl FirstStarts {
    /// A recording makes no relay younger.
    pub fn note(&mut self, unit: NodeId, key: [u8; 32], at: Time) {
        self.0.entry((unit, key)).and_modify(|known| *known = at.min(*known)).or_insert(at);
    }

    /// Whether a hello under `key` must give way to the relay that has the link.
    pub fn keeps_out<T>(&self, now: Time, unit: NodeId, key: [u8; 32], link: &Link<T>) -> bool {
        let hellos = link.offers.iter().map(|offer| offer.made_at);
        let is_heard = hellos.chain(link.session.iter().map(|it| it.heard_at())).any(|at| now - at < HELD_FOR);
        is_heard && link.key.is_some_and(|holder| self.0.get(&(unit, key)) < self.0.get(&(unit, holder)))
    }
}
