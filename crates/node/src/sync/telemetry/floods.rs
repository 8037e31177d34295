//! Tells a device's odd critical event from a flood of them.
//!
//! A critical event goes ahead of the roster, the readings and others' backlogs. That suits a few. A device that sends
//! more is made to share with those, until it slows down. This is the generic cell rate algorithm.

use std::collections::BTreeMap;

use echelon_crdt::{SECOND, Sample, Time};
use echelon_incident::NodeId;

/// A fourteenth of a link.
const BYTES_PER_SECOND: Time = 125;
/// Two of the longest events, or forty of the shortest.
const BURST: Time = 20 * SECOND;
/// An event without its text.
const EVENT_BYTES: usize = 60;

/// For each device that has sent any lately, when they would all have gone at the rate allowed.
#[derive(Default)]
pub struct Floods(BTreeMap<NodeId, Time>);

impl Floods {
    /// Counts the event, and says whether it is part of a flood.
    pub(super) fn count(&mut self, now: Time, device: NodeId, event: &Sample) -> bool {
        let cost = (EVENT_BYTES + event.text().len()) as Time * SECOND / BYTES_PER_SECOND;
        let until = self.0.entry(device).or_insert(now);
        *until = (now.max(*until) + cost).min(now + 2 * BURST);
        *until > now + BURST
    }

    pub fn drop_old(&mut self, now: Time) {
        self.0.retain(|_, until| *until > now);
    }
}
