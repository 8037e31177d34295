//! When each absent device was last heard, by this node's own clock. Presence is lost at a restart, and this is saved.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::NodeId;

use super::Replica;

/// Times are rounded up to this, so that those who fell silent together share one.
const GRAIN: Time = 10 * SECOND;

/// Each time, with the devices that have not been heard after it.
pub type Silences = Vec<(Time, IdSet)>;

impl Replica {
    /// Returns whether anything has changed. A device that is not on record may have been heard until the start.
    pub fn review_silences(&mut self) -> bool {
        let (mut unplaced, mut all) = (self.absent_in(self.me), BTreeMap::<Time, IdSet>::new());
        let everyone = (self.started_at, unplaced.clone());
        for (at, devices) in self.silences.iter().chain([&everyone]) {
            for device in devices.intersection(&unplaced).iter() {
                let heard = self.heard_at(NodeId(device)).map_or(*at, |heard| heard.max(*at));
                all.entry((heard + GRAIN - 1) / GRAIN * GRAIN).or_default().insert(device);
            }
            unplaced = unplaced.minus(devices);
        }
        let all = Silences::from_iter(all);
        std::mem::replace(&mut self.silences, all) != self.silences
    }

    /// The absent devices that may have been heard at this time or later.
    pub fn fell_silent_since(&self, time: Time) -> IdSet {
        IdSet::union(self.silences.iter().filter(|(at, _)| *at >= time).map(|(_, devices)| devices))
    }
}
