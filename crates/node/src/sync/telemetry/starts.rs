//! A device may start many thousands of times. The disk has the track of every start, and memory has a few of them.
//!
//! Readings take one of them across a link in each round trip. Where more wait, they are sent straight from the disk.

use std::collections::BTreeSet;

use echelon_crdt::{IdSet, Track, TrackId};
use echelon_incident::NodeId;

use crate::disk::Row;
use crate::peer::{Class, Key};
use crate::replica::FEW_STARTS;
use crate::sync::Replicating;

/// With more of a device's starts than this in memory, they are paged out without waiting for a compaction.
const CROWDED: usize = 2 * FEW_STARTS;
/// A slow or failing disk may let them come to this many. More are then left to a later comparison.
const HELD_MAX: usize = 256;
/// How many of a device's starts may wait to go as readings, which keeps their times.
const AS_READINGS_MAX: usize = 2;
/// How many of those on disk a link has under way.
const QUEUED_MAX: usize = 64;

/// The devices that have too many starts in memory.
#[derive(Default)]
pub struct Crowded(BTreeSet<NodeId>);

impl Replicating<'_> {
    /// Brings back as many of a device's tracks as its newest values need. Returns false if the disk can't be read.
    pub(in crate::sync) fn unfold_tracks(&mut self, device: NodeId) -> bool {
        if !self.replica.needs_unfolding(device) {
            return true;
        }
        let read = self.saver.unfolding(self.now, self.replica, device).inspect_err(|_| self.counters.disk_errors += 1);
        read.map(|unfolding| self.replica.unfold(device, unfolding)).is_ok()
    }

    /// Brings a start into memory if it is on disk, and says whether it may be changed now.
    pub(super) fn admit_start(&mut self, id: TrackId) -> bool {
        if self.replica.tracks().contains_key(&id) {
            return true;
        }
        let is_unfolded = self.unfold_tracks(id.device);
        if id == self.own_track || self.replica.tracks().contains_key(&id) {
            return true;
        }
        let held = self.replica.tracks().range(TrackId::all_of(id.device)).count();
        if held > AS_READINGS_MAX && self.replica.has_long_past(id.device) {
            self.saver.attic.restarted.insert(id.device.0);
        }
        if held >= CROWDED {
            self.state.telemetry.crowded.0.insert(id.device);
            self.saver.save_soon(self.now);
        }
        self.counters.starts_dropped += u64::from(held >= HELD_MAX);
        if !(is_unfolded && held < HELD_MAX && (!self.replica.has_past(id.device) || self.recall_track(id))) {
            return false;
        }
        let is_over_limit = !self.replica.tracks().contains_key(&id) && self.replica.is_full_of_records(id.device);
        self.counters.records_over_limit += u64::from(is_over_limit);
        !is_over_limit
    }

    fn recall_track(&mut self, id: TrackId) -> bool {
        let saved = self.saver.track(self.replica, id).inspect_err(|_| self.counters.disk_errors += 1);
        if matches!(saved, Ok(Some(_))) && self.saver.attic.is_used {
            self.saver.attic.recalled.insert(id);
        }
        saved.map(|saved| saved.into_iter().for_each(|track| self.replica.recall(id, track))).is_ok()
    }

    /// At every tick, and after every batch.
    pub(in crate::sync) fn page_out_starts(&mut self) {
        for device in std::mem::take(&mut self.state.telemetry.crowded.0) {
            let mut spare = self.replica.replaced_tracks(device);
            spare.retain(|&id| self.saver.has_saved_row(Row::Track(id)));
            if device == self.me {
                self.keep_tracks_to_mend(&mut spare);
            }
            spare.into_iter().for_each(|id| self.page_out_start(id));
            if self.replica.tracks().range(TrackId::all_of(device)).count() > CROWDED {
                self.state.telemetry.crowded.0.insert(device);
            }
        }
    }

    /// A link that has yet to send it will read it from the disk.
    fn page_out_start(&mut self, id: TrackId) {
        if self.peers.exchanges_mut().any(|exchange| exchange.telemetry.is_in_flight(id)) {
            return;
        }
        for peer in self.peers.values_mut() {
            if let Some(exchange) = &mut peer.exchange
                && exchange.telemetry.withdraw(id)
            {
                exchange.starts.owe(id);
                peer.wake();
            }
        }
        self.replica.fold_track(id);
    }

    /// At every tick.
    pub(in crate::sync) fn divert_queued_starts(&mut self) {
        let (replica, saver) = (&self.replica, &self.saver);
        let is_earlier =
            |id: TrackId| replica.tracks_in_order(id.device).last().is_some_and(|&(latest, _)| latest != id);
        for peer in self.peers.values_mut() {
            let Some(exchange) = &mut peer.exchange else { continue };
            let mut queued = exchange.telemetry.queued_starts(AS_READINGS_MAX);
            queued.retain(|&id| is_earlier(id) && saver.has_saved_row(Row::Track(id)));
            for &id in &queued {
                exchange.telemetry.withdraw(id);
                exchange.starts.owe(id);
            }
            if !queued.is_empty() {
                peer.wake();
            }
        }
    }

    pub(in crate::sync) fn queue_owed_starts(&mut self, peer: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(peer).filter(|to| !to.starts.is_empty()) else { return };
        let queued = [Class::Roster, Class::Archive].into_iter().flat_map(|class| exchange.outbox.queued(class));
        let mut count = queued.filter(|key| matches!(key, Key::Start(_) | Key::Holdings(..))).count();
        while count < QUEUED_MAX && !exchange.starts.is_empty() {
            let Ok(keys) = exchange.starts.take(self.saver) else { return self.counters.disk_errors += 1 };
            count += keys.len();
            keys.into_iter().for_each(|key| exchange.outbox.mark(key.classes()[0], key));
        }
    }
}

/// An earlier start as it crosses a link. Its times are of no use by then, and each end has its own holdings.
pub fn bare(mut track: Track) -> Track {
    track.snapshot.forget_times();
    Track { whole: IdSet::default(), criticals: IdSet::default(), ..track }
}
