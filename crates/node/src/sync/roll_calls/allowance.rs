//! Limits on what one device can make other nodes keep. A captured one could otherwise invent records without end.

use std::collections::BTreeMap;

use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use crate::replica::Replica;

/// A receipt may come ahead of its command, or pass a node that has no need of the command. A device that has moved
/// brings a hundred or so.
const UNFOUNDED_RECEIPTS_MAX: u16 = 1_024;

/// For each device, how many receipts of its we hold for commands that we don't. It is exact after a recount, and in
/// between it only rises.
#[derive(Default)]
pub struct UnfoundedReceipts(BTreeMap<NodeId, u16>);

impl UnfoundedReceipts {
    pub fn recount(replica: &Replica) -> Self {
        let mut counts = Self::default();
        let unfounded = replica.receipts.iter().filter(|(id, _)| !replica.commands().contains_key(id));
        for (_, devices) in unfounded.flat_map(|(_, receipts)| receipts.rungs()) {
            counts.admit(devices);
        }
        counts
    }

    /// Counts one more for each device that is within its limit, and returns those.
    pub fn admit(&mut self, devices: &IdSet) -> IdSet {
        let is_admitted = |&device: &u32| {
            let count = self.0.entry(NodeId(device)).or_default();
            let has_room = *count < UNFOUNDED_RECEIPTS_MAX;
            *count += u16::from(has_room);
            has_room
        };
        devices.iter().filter(is_admitted).collect()
    }
}
