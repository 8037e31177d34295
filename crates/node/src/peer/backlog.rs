//! The events of one class that a link has yet to send, and whose turn it is.
//!
//! This is start-time fair queueing: the device that has had the fewest bytes goes next, and one that has been idle
//! gains nothing by it.
//!
//! A log's new events go oldest first. Its earlier ones are mostly copies for the new ancestors of a device that has
//! moved, so they get few turns, and go newest first. Either way a backlog of any length is a few runs at both ends.

use std::collections::BTreeMap;

use echelon_crdt::{EventId, IdSet, Join, TrackId};
use echelon_incident::NodeId;

/// Charged as an event is taken, so that turns also pass when many are taken before any is sent.
const TAKEN_BYTES: u64 = 16;

/// The turns that a log's new events get for each of its earlier ones, which include any that were overtaken on the way here.
const NEW_TURNS: u8 = 7;

#[derive(Default)]
struct Log {
    new: IdSet,
    earlier: IdSet,
    /// The last of `new` to have gone.
    reached: u32,
    new_in_a_row: u8,
}

impl Log {
    fn is_empty(&self) -> bool {
        self.new.is_empty() && self.earlier.is_empty()
    }

    fn choose_next(&mut self) -> Option<u32> {
        let new = self.new.iter().next().filter(|_| self.new_in_a_row < NEW_TURNS || self.earlier.is_empty());
        self.new_in_a_row = if new.is_some() { NEW_TURNS.min(self.new_in_a_row + 1) } else { 0 };
        self.reached = new.unwrap_or(self.reached);
        new.or_else(|| self.earlier.iter().next_back())
    }
}

#[derive(Default)]
pub struct Backlog {
    owed: BTreeMap<TrackId, Log>,
    /// The bytes that each device has had, where that is more than `clock`.
    charged: BTreeMap<NodeId, u64>,
    /// What the last device to go had been charged by then.
    clock: u64,
}

impl Backlog {
    pub fn owe(&mut self, track: TrackId, numbers: &IdSet) {
        if !numbers.is_empty() {
            let log = self.owed.entry(track).or_default();
            log.new.join(&numbers.minus(&(0..log.reached).into()));
            log.earlier = IdSet::union([&log.earlier, numbers]).minus(&log.new);
        }
    }

    /// For what a comparison has found missing.
    pub fn owe_earlier(&mut self, track: TrackId, numbers: &IdSet) {
        if !numbers.is_empty() {
            let log = self.owed.entry(track).or_default();
            log.earlier.join(&numbers.minus(&log.new));
        }
    }

    pub fn owe_all(&mut self, other: &Self) {
        for (&track, log) in other.logs() {
            self.owe(track, &log.new);
            self.owe_earlier(track, &log.earlier);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.owed.is_empty()
    }

    pub fn contains(&self, id: EventId) -> bool {
        self.owed.get(&id.track).is_some_and(|log| log.new.contains(id.number) || log.earlier.contains(id.number))
    }

    fn logs(&self) -> impl Iterator<Item = (&TrackId, &Log)> {
        self.owed.iter()
    }

    pub fn events(&self) -> impl Iterator<Item = EventId> {
        self.logs().flat_map(|(track, log)| log.new.iter().chain(log.earlier.iter()).map(|n| track.event(n)))
    }

    /// Each track's numbers.
    pub fn by_track(&self) -> impl Iterator<Item = (TrackId, IdSet)> {
        self.logs().map(|(&track, log)| (track, IdSet::union([&log.new, &log.earlier])))
    }

    pub fn remove(&mut self, id: EventId) {
        let Some(log) = self.owed.get_mut(&id.track) else { return };
        log.new.remove(id.number);
        log.earlier.remove(id.number);
        if log.is_empty() {
            self.owed.remove(&id.track);
        }
    }

    fn charged_to(&self, device: NodeId) -> u64 {
        self.charged.get(&device).copied().unwrap_or(self.clock)
    }

    pub fn charge(&mut self, device: NodeId, bytes: u64) {
        *self.charged.entry(device).or_insert(self.clock) += bytes;
    }

    pub fn take(&mut self) -> Option<EventId> {
        let (&track, _) = self.logs().min_by_key(|(track, _)| self.charged_to(track.device))?;
        let id = track.event(self.owed.get_mut(&track)?.choose_next()?);
        self.remove(id);
        self.clock = self.charged_to(track.device);
        self.charged.retain(|_, charged| *charged > self.clock);
        self.charge(track.device, TAKEN_BYTES);
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn track(device: u32) -> TrackId {
        TrackId { device: NodeId(device), incarnation: [0; 4] }
    }

    #[test]
    fn devices_get_equal_bytes_whatever_their_ids_and_sizes_and_however_their_events_arrive() {
        let mut backlog = Backlog::default();
        backlog.owe(track(1), &(1..10_000).into());
        backlog.owe(track(2), &(1..10_000).into());
        let mut sent = [0u64; 3];
        for _ in 0..5_000 {
            // The first never has more than one waiting.
            backlog.owe(track(0), &IdSet::of(1));
            let device = backlog.take().unwrap().track.device;
            let bytes = [1_000, 1_000, 60][device.0 as usize];
            backlog.charge(device, bytes - TAKEN_BYTES);
            sent[device.0 as usize] += bytes;
        }
        assert!(sent.iter().all(|bytes| bytes.abs_diff(sent[0]) <= 1_000), "{sent:?}");
    }

    #[test]
    fn new_events_pass_a_history_that_a_comparison_has_queued_and_do_not_starve_it() {
        let mut backlog = Backlog::default();
        backlog.owe(track(1), &(101..110).into());
        backlog.owe_earlier(track(1), &(1..110).into());
        let mut taken = |count| (0..count).map(|_| backlog.take().unwrap().number).collect::<Vec<_>>();
        assert_eq!(taken(12), [101, 102, 103, 104, 105, 106, 107, 100, 108, 109, 99, 98]);
        // At a relay, both kinds simply arrive.
        backlog.owe(track(1), &IdSet::of(99));
        backlog.owe(track(1), &IdSet::of(110));
        assert_eq!([(); 3].map(|()| backlog.take().unwrap().number), [110, 99, 97]);
    }

    #[test]
    fn a_device_that_was_quiet_goes_next_and_then_takes_turns() {
        let mut backlog = Backlog::default();
        backlog.owe(track(1), &(1..100).into());
        (0..50).for_each(|_| _ = backlog.take());
        backlog.owe(track(2), &(1..100).into());
        let turns = [(); 4].map(|()| backlog.take().map(|id| (id.track.device.0, id.number)).unwrap());
        assert_eq!(turns, [(2, 1), (1, 51), (2, 2), (1, 52)]);
    }
}
