//! A link that has been level resumes from its *cursor*: each end sends what it has changed since, unasked. The comparison
//! then has only to prove that, and still finds whatever an old, empty or damaged disk lacks.

use std::collections::BTreeMap;

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::{Key, Part};
use crate::sync::Replicating;
use crate::sync::shared::Record;

/// What the peer had acknowledged this long before may not have reached its disk.
const UNSAVED_FOR: Time = 5 * SECOND;
/// An older cursor is left to the comparison.
const KEPT_FOR: Time = 120 * SECOND;

/// When each record last changed here.
#[derive(Default)]
pub struct Stamps(BTreeMap<Key, Time>);

fn whole(key: Key) -> Key {
    if let Key::Command(id, _) = key { Key::Command(id, Part::Header) } else { key }
}

impl Stamps {
    pub fn stamp(&mut self, now: Time, key: Key) {
        self.0.insert(whole(key), now);
    }

    pub fn drop_old(&mut self, now: Time) {
        self.0.retain(|_, at| now - *at < KEPT_FOR);
    }
}

impl Replicating<'_> {
    /// Queues those of these that have changed since the cursor, and returns them.
    pub(super) fn resume(&mut self, id: NodeId, cursor: Time, records: &[Record]) -> Vec<Key> {
        let is_later = |key: &Key| self.state.stamps.0.get(&whole(*key)).is_some_and(|&at| at > cursor - UNSAVED_FOR);
        let keys: Vec<Key> = records.iter().map(|record| record.key).filter(is_later).collect();
        keys.iter().for_each(|&key| self.repair(id, key));
        keys
    }
}
