//! How much one device can make others keep. A captured one could otherwise fill their memory and disks.
//!
//! A device refuses its client well before its neighbours would refuse the device, so that what it has confirmed is not turned
//! away. The room between is for its maydays, and for what it saves on an old or empty disk before it has caught up.

use echelon_crdt::{EventId, TrackId};
use echelon_incident::NodeId;

use super::Replica;

/// A device raises no more maydays while it has this many open.
pub const OWN_OPEN_MAX: usize = 4_000;
/// Past this many critical events and starts, a device takes none but maydays and clearings. The default load makes 15,552 events in 180 days.
pub const OWN_RECORDS_MAX: u64 = 50_000;
/// Once this many of its maydays have been cleared, a device leaves that to the units above it.
pub const OWN_CLEARED_MAX: u64 = 10_000;

const CLEARED_MAX: u64 = 2 * OWN_CLEARED_MAX;
const OPEN_MAX: usize = 2 * OWN_OPEN_MAX;
const RECORDS_MAX: u64 = 2 * OWN_RECORDS_MAX;

impl Replica {
    /// The device's starts and critical events that this node keeps.
    pub fn records_of(&self, device: NodeId) -> u64 {
        let in_memory = self.tracks.range(TrackId::all_of(device)).map(|(_, track)| 1 + track.criticals.len());
        in_memory.sum::<u64>() + self.pasts.get(&device).map_or(0, |past| past.records())
    }

    pub fn is_full_of_records(&self, device: NodeId) -> bool {
        self.records_of(device) >= RECORDS_MAX
    }

    pub fn cleared_count(&self, device: NodeId) -> u64 {
        self.maydays.cleared().get(&device).map_or(0, |cleared| cleared.count)
    }

    /// Only a unit can then clear the device's maydays.
    pub fn is_full_of_clearings(&self, device: NodeId) -> bool {
        self.cleared_count(device) >= CLEARED_MAX
    }

    /// If the device has as many maydays open here as it may, the one with the highest id.
    pub fn last_of_full_list(&self, device: NodeId) -> Option<EventId> {
        self.maydays.open_of(device).nth(OPEN_MAX - 1)?;
        self.maydays.open().range(EventId::all_of(device)).next_back().map(|(&id, _)| id)
    }
}
