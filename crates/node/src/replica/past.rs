//! A device's earlier starts, folded into one record. Their tracks stay on disk, and come back when they are needed.

use std::ops::Range;

use echelon_crdt::{SECOND, Snapshot, Time, Track, TrackId, fingerprint};
use echelon_incident::NodeId;

use super::Replica;

#[derive(Debug, Clone, Default)]
pub struct Past {
    pub events: u64,
    /// The newest values, over the starts in order.
    pub latest: Snapshot,
    /// Of the tracks, and of the critical events held.
    pub digests: [u64; 2],
    starts: usize,
    /// When a comparison first found it to differ, lately.
    differed_at: Option<Time>,
}

/// A past of this many starts is dear to bring back: a link takes one in each round trip.
const LONG_PAST: usize = 8;
/// A difference that is found again after such a time was not just a track on its way.
const LASTING: Range<Time> = 20 * SECOND..150 * SECOND;

impl Past {
    pub(super) fn add(&mut self, snapshot: &Snapshot) {
        self.starts += 1;
        self.events += snapshot.events();
        self.latest.at = self.latest.at.max(snapshot.at);
        self.latest.fix = snapshot.fix.or(self.latest.fix);
        self.latest.readings.overlay(&snapshot.readings);
    }
}

impl Replica {
    /// A device's tracks in memory, from its earliest start to its latest.
    pub fn tracks_in_order(&self, device: NodeId) -> Vec<(TrackId, &Track)> {
        let mut tracks: Vec<_> = self.tracks.range(TrackId::all_of(device)).map(|(&id, track)| (id, track)).collect();
        tracks.sort_by_key(|(_, track)| track.rank);
        tracks
    }

    /// All but the device's latest start. It is the same whether they are in memory or not.
    pub fn past(&self, device: NodeId) -> Past {
        let mut past = self.pasts.get(&device).cloned().unwrap_or_default();
        let mut tracks = self.tracks_in_order(device);
        tracks.pop();
        for (id, track) in tracks {
            past.add(&track.snapshot);
            let holdings = if track.criticals.is_empty() { 0 } else { fingerprint(&(id, &track.criticals)) };
            let hashes = [fingerprint(&(id, track.rank, track.snapshot.events())), holdings];
            past.digests = [0, 1].map(|part| past.digests[part].wrapping_add(hashes[part]));
        }
        past
    }

    /// How many starts are on disk alone, if that is many.
    pub fn long_past(&self, device: NodeId) -> Option<usize> {
        self.pasts.get(&device).map(|past| past.starts).filter(|&starts| starts >= LONG_PAST)
    }

    /// A comparison has found the device's past to differ. Says whether to look beyond the tracks in memory.
    pub fn past_differs(&mut self, device: NodeId, now: Time) -> bool {
        let Some(past) = self.pasts.get_mut(&device).filter(|past| past.starts >= LONG_PAST) else { return true };
        past.differed_at.take_if(|at| now - *at >= LASTING.end);
        LASTING.contains(&(now - *past.differed_at.get_or_insert(now)))
    }

    /// The tracks must have been saved.
    pub fn fold_past(&mut self, device: NodeId) {
        let mut earlier: Vec<TrackId> = self.tracks_in_order(device).into_iter().map(|(id, _)| id).collect();
        earlier.pop();
        if !earlier.is_empty() {
            self.pasts.insert(device, self.past(device));
            earlier.iter().for_each(|id| _ = self.tracks.remove(id));
        }
    }

    /// For a device that is no longer below this node. The tracks must have been saved.
    pub fn drop_tracks(&mut self, device: NodeId) {
        self.pasts.remove(&device);
        self.tracks.extract_if(TrackId::all_of(device), |_, _| true).for_each(drop);
    }

    /// Forgets one start for good. None of the device's may be folded.
    pub fn drop_track(&mut self, id: TrackId) {
        self.tracks.remove(&id);
        self.recount(id.device);
    }

    /// Whether the disk may hold tracks of the device that memory does not.
    pub fn has_paged_out(&self, device: NodeId) -> bool {
        self.pasts.contains_key(&device) || self.tracks.range(TrackId::all_of(device)).next().is_none()
    }

    /// Takes back all of a device's tracks from the disk.
    pub fn unfold(&mut self, device: NodeId, saved: Vec<(TrackId, Track)>) {
        self.pasts.remove(&device);
        for (id, mut track) in saved {
            track.snapshot.forget_times();
            self.tracks.entry(id).or_insert(track);
        }
        self.recount(device);
    }
}
