//! Which of some devices have been in contact long enough for their records to have crossed.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, Time};
use echelon_incident::NodeId;

use crate::replica::{PRESENCE_LAG, Replica};

/// Since when each has been present.
#[derive(Default)]
pub struct Contacts(BTreeMap<NodeId, Time>);

impl Contacts {
    /// At every tick, with the awaited devices. Returns those that have answered `span` after they were first present.
    pub fn review(&mut self, awaited: &IdSet, span: Time, replica: &Replica, now: Time) -> IdSet {
        let present = awaited.iter().map(NodeId).filter(|&device| replica.is_present(device));
        self.0 = present.map(|device| (device, self.0.get(&device).copied().unwrap_or(now))).collect();
        let heard = |device| replica.heard_at(device).max(Some(now - PRESENCE_LAG));
        let lasting = self.0.iter().filter(|&(&device, since)| heard(device) > Some(since + span));
        lasting.map(|(device, _)| device.0).collect()
    }
}
