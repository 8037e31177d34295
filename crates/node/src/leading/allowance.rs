//! Limits what a relay passes on for each leader, so that a captured one can't hold up the maydays that its calls travel with.

use std::collections::BTreeMap;

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use crate::wire::{Call, Lane};

/// A sixth of what a link delivers.
const BYTES_PER_S: Time = 300;

/// How far a lane may run ahead of that. All pay from one purse, and orders have a part that the others can't touch.
fn burst(lane: Lane) -> Time {
    let one_call = Call::REQUEST_BYTES_MAX as Time + 2_000;
    let bytes = match lane {
        Lane::Accounts => one_call,
        Lane::Reads => one_call + 1_000,
        Lane::Orders => 2 * one_call + 1_000,
    };
    bytes * SECOND / BYTES_PER_S
}

/// For each neighbour and leader, when all that has come is paid for. No neighbour can spend what another needs.
#[derive(Default)]
pub struct Allowances(BTreeMap<[NodeId; 2], Time>);

impl Allowances {
    pub fn admit(&mut self, now: Time, sender: [NodeId; 2], lane: Lane, bytes: usize) -> bool {
        self.0.retain(|_, paid_at| *paid_at > now);
        let paid_at = self.0.get(&sender).unwrap_or(&now) + bytes as Time * SECOND / BYTES_PER_S;
        (paid_at <= now + burst(lane)).then(|| self.0.insert(sender, paid_at)).is_some()
    }
}
