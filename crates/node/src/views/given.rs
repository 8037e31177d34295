//! The critical events that a reader has been given beyond its place in the log.
//!
//! An event that is shown unsaved has no lasting place: after a restart it comes again, among others and in any order.
//! So a cursor stops at the end of what is saved, and names those that it has passed beyond that.

use std::collections::BTreeMap;

use echelon_crdt::{EventId, IdSet, TrackId};
use echelon_incident::NodeId;

use crate::coding::{hex, parse_hex};

/// Each takes about 20 bytes of a request's head.
const RUNS_MAX: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Given(BTreeMap<TrackId, IdSet>);

impl Given {
    /// Takes them off the end of a cursor. One that makes no sense is left whole.
    pub fn split_from(cursor: Option<&str>) -> (Option<&str>, Self) {
        let split = || {
            let (rest, runs) = cursor?.split_once('_')?;
            let mut given = Self::default();
            for run in runs.split('_') {
                let [device, start, first, end] = run.split('.').collect::<Vec<_>>().try_into().ok()?;
                let track = TrackId { device: NodeId(device.parse().ok()?), incarnation: parse_hex(start)? };
                let numbers = Some(first.parse().ok()?..end.parse().ok()?).filter(|numbers| !numbers.is_empty())?;
                given.0.entry(track).or_default().insert_run(numbers);
            }
            Some((Some(rest), given))
        };
        split().unwrap_or((cursor, Self::default()))
    }

    pub fn has(&self, id: EventId) -> bool {
        self.0.get(&id.track).is_some_and(|numbers| numbers.contains(id.number))
    }

    pub fn insert(&mut self, id: EventId) {
        self.0.entry(id.track).or_default().insert(id.number);
    }

    pub fn remove(&mut self, id: EventId) {
        self.0.entry(id.track).and_modify(|numbers| numbers.remove(id.number));
    }

    /// `None` if there are too many for a cursor.
    pub fn suffix(&self) -> Option<String> {
        let runs = self.0.iter().flat_map(|(track, numbers)| {
            let (device, start) = (track.device.0, hex(track.incarnation));
            numbers.runs().map(move |run| format!("_{device}.{start}.{}.{}", run.start, run.end))
        });
        Some(Vec::from_iter(runs)).filter(|runs| runs.len() <= RUNS_MAX).map(|runs| runs.concat())
    }
}
