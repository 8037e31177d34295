//! Others' critical events, from when they arrive until they can be read from the disk.
//!
//! They are saved in order of arrival, so each one's place in the log is known before it is written. Once the disk
//! has refused one, or has stalled, clients read it from here.

use std::collections::{BTreeMap, VecDeque};

use echelon_crdt::{EventId, Sample};

/// Once this many wait, a device may add to them only until it has `SHARE`, so that its flood keeps no one else out.
const CROWDED: usize = 1_024;
const SHARE: usize = 16;
const HELD_MAX: usize = 2 * CROWDED;

#[derive(Default)]
pub struct UnsavedCriticals {
    events: BTreeMap<EventId, Sample>,
    order: VecDeque<EventId>,
    /// How many of the first are shown unsaved.
    shown: usize,
}

impl UnsavedCriticals {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn shown(&self) -> usize {
        self.shown
    }

    /// Returns whether that is more than before.
    pub fn show_first(&mut self, count: usize) -> bool {
        let is_more = count > self.shown;
        self.shown = self.shown.max(count);
        is_more
    }

    pub fn get(&self, id: EventId) -> Option<&Sample> {
        self.events.get(&id)
    }

    /// In order of arrival.
    pub fn iter(&self) -> impl Iterator<Item = (EventId, &Sample)> {
        self.order.iter().map(|id| (*id, &self.events[id]))
    }

    /// Returns false if too many are waiting already.
    pub(super) fn add(&mut self, id: EventId, event: Sample) -> bool {
        let has_had_share = || self.events.range(EventId::all_of(id.device())).nth(SHARE - 1).is_some();
        let has_room = self.len() < CROWDED || (self.len() < HELD_MAX && !has_had_share());
        if has_room && self.events.insert(id, event).is_none() {
            self.order.push_back(id);
        }
        has_room
    }

    /// The first `count` have been saved.
    pub fn drop_first(&mut self, count: usize) {
        self.order.drain(..count).for_each(|id| _ = self.events.remove(&id));
        self.shown = self.shown.saturating_sub(count);
        self.order.shrink_to_fit();
    }
}
