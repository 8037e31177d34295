//! Merges and passes on devices' tracks and events, and units' summaries.

mod clashes;
mod floods;
mod former_wards;
mod later_tries;
mod lost_starts;
mod mates;
mod merge;
mod onward;
mod outages;
mod parked;
mod publish;
mod starts;
mod summaries;

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::Time;
use echelon_incident::NodeId;

use crate::telemetry::Recent;

pub use mates::mates_item;
pub use starts::bare;

pub struct Telemetry {
    recent: Recent,
    floods: floods::Floods,
    pub mates: mates::Mates,
    /// The devices that have had a keyed critical event since their later tries were counted.
    tries_to_count: BTreeSet<NodeId>,
    crowded: starts::Crowded,
    parked: parked::Parked,
    clashes: clashes::Clashes,
    /// For each unit whose summary this node publishes, when its count of events last changed.
    events_counted_at: BTreeMap<NodeId, Time>,
    /// For each unit, the neighbour that last sent its summary, and a hash of those totals.
    summaries_told: BTreeMap<NodeId, (NodeId, u32)>,
}

impl Telemetry {
    pub(super) fn new(recent: Recent) -> Self {
        Self {
            recent,
            floods: Default::default(),
            mates: Default::default(),
            tries_to_count: BTreeSet::new(),
            crowded: Default::default(),
            parked: Default::default(),
            clashes: Default::default(),
            events_counted_at: BTreeMap::new(),
            summaries_told: BTreeMap::new(),
        }
    }

    pub(super) fn tick(&mut self, now: Time) {
        self.recent.drop_old(now);
    }

    pub fn recent(&self) -> &Recent {
        &self.recent
    }

    pub fn clashes(&self) -> &clashes::Clashes {
        &self.clashes
    }
}
