//! A device's earlier starts, folded into one record. Their tracks stay on disk, and come back when they are needed.

use std::ops::Range;

use echelon_crdt::{SECOND, Snapshot, Time, Track, TrackId, fingerprint};
use echelon_incident::NodeId;
use smallvec::SmallVec;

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

    fn fold(&mut self, id: TrackId, track: &Track) {
        self.add(&track.snapshot);
        let holdings = if track.criticals.is_empty() { 0 } else { fingerprint(&(id, &track.criticals)) };
        let hashes = [fingerprint(&(id, track.rank, track.snapshot.telemetry, track.snapshot.criticals)), holdings];
        self.digests = [0, 1].map(|part| self.digests[part].wrapping_add(hashes[part]));
    }

    /// Whether it has a value for everything that the snapshot has one for.
    fn covers(&self, snapshot: &Snapshot) -> bool {
        (snapshot.fix.is_none() || self.latest.fix.is_some())
            && snapshot.readings.places().all(|place| self.latest.readings.get(place).is_some())
    }
}

impl Replica {
    /// A device's tracks in memory, from its earliest start to its latest.
    pub fn tracks_in_order(&self, device: NodeId) -> SmallVec<[(TrackId, &Track); 2]> {
        // An open range takes one search, and this runs for every event.
        let onward = self.tracks.range(TrackId::all_of(device).start()..).map(|(&id, track)| (id, track));
        let mut tracks: SmallVec<[_; 2]> = onward.take_while(|(id, _)| id.device == device).collect();
        tracks.sort_by_key(|(_, track)| track.rank);
        tracks
    }

    /// All but the device's latest start. It is the same whether they are in memory or not.
    pub fn past(&self, device: NodeId) -> Past {
        let mut past = self.pasts.get(&device).cloned().unwrap_or_default();
        let mut tracks = self.tracks_in_order(device);
        tracks.pop();
        tracks.into_iter().for_each(|(id, track)| past.fold(id, track));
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

    /// Takes a track from the disk, where a device's starts lie in no order. Only the values depend on their order, so a
    /// start is folded as soon as later ones have replaced all of its values. That leaves one start for each value at most.
    pub fn load_track(&mut self, id: TrackId, track: Track) {
        self.tracks.insert(id, track);
        let (mut later, mut replaced) = (Past::default(), Vec::new());
        for (id, track) in self.tracks_in_order(id.device).into_iter().rev() {
            replaced.extend((later.starts > 0 && later.covers(&track.snapshot)).then_some(id));
            later.add(&track.snapshot);
        }
        for (id, track) in replaced.into_iter().filter_map(|id| self.tracks.remove_entry(&id)) {
            self.pasts.entry(id.device).or_default().fold(id, &track);
        }
        self.recount(id.device);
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use echelon_crdt::{Fix, IdSet, Point};
    use echelon_incident::{Authority, Incident, Settings, Tier, Tree};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn starts_loaded_in_any_order_take_little_room_and_add_up_as_they_do_in_order() {
        let tree = Tree::from_shape("1x1x1x1".parse().unwrap());
        let incident = Arc::new(Incident::new(tree, Settings::default(), &Authority::from_seed([1; 32])).unwrap());
        let device = incident.tree.below(NodeId::IC, Tier::Device).next().unwrap();
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..200 {
            let [mut loaded, mut whole] = [(); 2].map(|()| Replica::new(incident.clone(), NodeId::IC, 0));
            for _ in 0..random.random_range(1..60) {
                let fix = Fix { point: Point { lat: random.random_range(0..1_000), lon: 0 }, at: None };
                let readings = (0..3).map(|place| (place, random.random())).filter(|(_, value)| value % 5 == 0);
                let snapshot = Snapshot { readings: readings.collect(), telemetry: 1, ..Snapshot::default() };
                let track = Track {
                    rank: random.random_range(0..40),
                    snapshot: Snapshot { fix: random.random_bool(0.2).then_some(fix), ..snapshot },
                    criticals: IdSet::of(random.random_range(1..9)),
                    ..Track::default()
                };
                let id = TrackId { device, incarnation: random.random() };
                whole.join_track(id, &track);
                loaded.load_track(id, track);
                assert!(loaded.tracks().len() <= 5, "the latest, the position and three readings");
            }
            loaded.fold_past(device);
            assert_eq!(loaded.latest(device), whole.latest(device));
            assert_eq!(loaded.past(device).digests, whole.past(device).digests);
            assert_eq!(loaded.tracks_in_order(device).pop(), whole.tracks_in_order(device).pop());
        }
    }
}
