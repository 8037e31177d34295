//! A device's earlier starts, folded into one record. Their tracks stay on disk, and come back when they are needed.

mod sums;

use std::ops::Range;

use echelon_crdt::{IdSet, SECOND, Sighting, Snapshot, Time, Track, TrackId, fingerprint};
use echelon_incident::NodeId;
use smallvec::SmallVec;
pub use sums::{Hashing, Sum, hash_of_latest};

use super::Replica;
use super::start_order::Ranks;

#[derive(Debug, Clone, Default)]
pub struct Past {
    pub events: u64,
    /// The newest values, over the starts in order.
    pub latest: Snapshot,
    /// That position, among the starts that have been folded.
    located: Option<Sighting>,
    /// Of the tracks, and of the critical events held.
    pub digests: [u64; 2],
    starts: usize,
    ranks: Ranks,
    /// How many critical events are held of those that are on disk alone.
    criticals: u64,
    /// Whether some of those values are in no track in memory. No earlier start may then come back by itself.
    has_newest: bool,
    /// When a comparison first found it to differ, lately.
    differed_at: Option<Time>,
}

/// Up to this many of a device's starts come back into memory together.
pub const FEW_STARTS: usize = 8;
/// A difference that is found again after such a time was not just a track on its way.
const LASTING: Range<Time> = 4 * SECOND..150 * SECOND;

fn hashes(id: TrackId, track: &Track) -> [u64; 2] {
    let holdings = if track.criticals.is_empty() { 0 } else { fingerprint(&(id, &track.criticals)) };
    let Snapshot { telemetry, criticals, fix, readings, guess, .. } = &track.snapshot;
    // The counts tell all of a true copy, but guesses at the same events may differ.
    let doubt = guess.as_ref().map_or(0, |guess| fingerprint(&(id, guess, fix.map(|fix| fix.point), readings)));
    [fingerprint(&(id, track.rank, telemetry, criticals)) ^ doubt, holdings]
}

fn sighting(id: TrackId, Track { rank, snapshot, .. }: &Track) -> Option<Sighting> {
    Some(Sighting { start: id.incarnation, rank: *rank, events: snapshot.located_after(), fix: snapshot.fix? })
}

/// Of a device's starts in order, those whose every value a later one has replaced. The rest are one for each value at most.
pub fn replaced<'a>(starts: impl DoubleEndedIterator<Item = (TrackId, &'a Track)>) -> Vec<TrackId> {
    let (mut later, mut replaced) = (Past::default(), Vec::new());
    for (id, track) in starts.rev() {
        replaced.extend((later.starts > 0 && later.covers(&track.snapshot)).then_some(id));
        later.add(track);
    }
    replaced.reverse();
    replaced
}

/// Takes a device's starts from the disk, where they lie in no order, and keeps only a few.
#[derive(Default)]
pub struct Unfolding {
    past: Past,
    kept: Vec<(TrackId, Track)>,
}

impl Unfolding {
    /// `past` has only starts whose every value has been replaced.
    pub fn after(past: Past) -> Self {
        Self { past, kept: Vec::new() }
    }

    pub fn add(&mut self, id: TrackId, mut track: Track) {
        track.snapshot.forget_times();
        self.kept.push((id, track));
        if self.kept.len() > FEW_STARTS {
            self.kept.sort_by_key(|(id, track)| (track.rank, *id));
            if let Some(&first) = replaced(self.kept.iter().map(|(id, track)| (*id, track))).first() {
                self.kept.extract_if(.., |(id, _)| *id == first).for_each(|(id, track)| self.past.fold(id, &track));
            }
        }
    }
}

impl Past {
    pub(super) fn add(&mut self, Track { snapshot, .. }: &Track) {
        self.starts += 1;
        self.events += snapshot.events();
        self.latest.at = self.latest.at.max(snapshot.at);
        self.latest.fix = snapshot.fix.or(self.latest.fix);
        self.latest.readings.overlay(&snapshot.readings);
    }

    pub fn fold(&mut self, id: TrackId, track: &Track) {
        self.add(track);
        self.ranks.add(track.rank);
        self.located = sighting(id, track).or(self.located);
        self.criticals += track.criticals.len();
        let hashes = hashes(id, track);
        self.digests = [0, 1].map(|part| self.digests[part].wrapping_add(hashes[part]));
    }

    /// Its starts, and their critical events.
    pub(super) fn records(&self) -> u64 {
        self.starts as u64 + self.criticals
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

    /// The newest position in a device's tracks.
    pub(super) fn tracked_location(&self, device: NodeId) -> Option<Sighting> {
        let in_memory = self.tracks_in_order(device).into_iter().rev().find_map(|(id, track)| sighting(id, track));
        in_memory.or_else(|| self.pasts.get(&device)?.located)
    }

    /// The starts that are on disk alone.
    pub(super) fn folded_past(&self, device: NodeId) -> Past {
        self.pasts.get(&device).map(|past| Past::clone(past)).unwrap_or_default()
    }

    /// All but the device's latest start. It is the same whether they are in memory or not.
    pub fn past(&self, device: NodeId) -> Past {
        let mut past = self.folded_past(device);
        let mut tracks = self.tracks_in_order(device);
        tracks.pop();
        tracks.into_iter().for_each(|(id, track)| past.fold(id, track));
        past
    }

    /// Of all its starts, in memory or not.
    pub(super) fn ranks(&self, device: NodeId) -> Ranks {
        let mut ranks = self.pasts.get(&device).map(|past| past.ranks.clone()).unwrap_or_default();
        self.tracks_in_order(device).iter().for_each(|(_, track)| ranks.add(track.rank));
        ranks
    }

    /// Whether any of the device's starts are on disk alone.
    pub fn has_past(&self, device: NodeId) -> bool {
        self.pasts.contains_key(&device)
    }

    /// A comparison has found the device's past to differ. Says whether to look beyond the tracks in memory. A long past
    /// is dear to send, so that takes two such comparisons.
    pub fn past_differs(&mut self, device: NodeId, now: Time) -> bool {
        let Some(past) = self.pasts.get_mut(&device).filter(|past| past.starts > FEW_STARTS) else { return true };
        past.differed_at.take_if(|at| now - *at >= LASTING.end);
        past.differed_at.get_or_insert(now);
        past.differed_at.take_if(|at| LASTING.contains(&(now - *at))).is_some()
    }

    /// The tracks must have been saved.
    pub fn fold_past(&mut self, device: NodeId) {
        let mut earlier: Vec<TrackId> = self.tracks_in_order(device).into_iter().map(|(id, _)| id).collect();
        earlier.pop();
        if !earlier.is_empty() {
            self.pasts.insert(device, Past { has_newest: true, ..self.past(device) }.into());
            earlier.iter().for_each(|id| _ = self.tracks.remove(id));
        }
    }

    /// A device's tracks in memory that none of its newest values come from, the earliest first.
    pub fn replaced_tracks(&self, device: NodeId) -> Vec<TrackId> {
        replaced(self.tracks_in_order(device).into_iter())
    }

    /// It must be one of those, and have been saved.
    pub fn fold_track(&mut self, id: TrackId) {
        if let Some(track) = self.tracks.remove(&id) {
            self.pasts.entry(id.device).or_default().fold(id, &track);
        }
    }

    /// Whether this is a unit, and the device has started so often that a start should not read all its tracks.
    pub fn has_long_past(&self, device: NodeId) -> bool {
        let folded = self.pasts.get(&device).map_or(0, |past| past.starts);
        !self.is_of_device() && folded + self.tracks.range(TrackId::all_of(device)).count() > FEW_STARTS + 1
    }

    /// Takes the sum of a device's old tracks at a start, before its others.
    pub fn load_past(&mut self, device: NodeId, past: Past) {
        self.pasts.extend((past.starts > 0).then(|| (device, past.into())));
    }

    /// Takes a track from the disk at a start, after the cards.
    pub fn load_track(&mut self, id: TrackId, track: Track) {
        if self.is_stranger(id.device) {
            self.past_visitors.insert(id.device.0);
        }
        self.tracks.insert(id, track);
        self.replaced_tracks(id.device).into_iter().for_each(|id| self.fold_track(id));
        self.recount(id.device);
    }

    /// For a device that is no longer below this node. The tracks must have been saved.
    pub fn drop_tracks(&mut self, device: NodeId) {
        self.forget_tracks(device);
        self.dropped.insert(device.0);
    }

    pub(super) fn forget_tracks(&mut self, device: NodeId) {
        self.pasts.remove(&device);
        self.starts_heard.forget(device);
        self.dropped.remove(device.0);
        self.tracks.extract_if(TrackId::all_of(device), |_, _| true).for_each(drop);
    }

    /// The devices whose tracks are all on disk alone.
    pub fn dropped_devices(&self) -> IdSet {
        IdSet::union([&self.dropped, &self.resting.asleep])
    }

    /// Whether the device was once below this node, and has been compacted away.
    pub fn has_dropped(&self, device: NodeId) -> bool {
        self.dropped.contains(device.0) || (self.is_asleep(device) && self.is_stranger(device))
    }

    fn is_stranger(&self, device: NodeId) -> bool {
        !self.tree().contains(self.me, device) && self.cards.get(&device).is_none()
    }

    /// Whether any of the device's newest values may be in a track that is on disk alone.
    pub fn needs_unfolding(&self, device: NodeId) -> bool {
        self.pasts.get(&device).is_some_and(|past| past.has_newest)
            || self.dropped.contains(device.0)
            || self.is_asleep(device)
    }

    /// Takes all of a device's tracks that were on disk alone.
    pub fn unfold(&mut self, device: NodeId, Unfolding { past, kept }: Unfolding) {
        let differed_at = self.pasts.remove(&device).and_then(|past| past.differed_at);
        self.pasts.extend((past.starts > 0).then(|| (device, Past { differed_at, ..past }.into())));
        self.dropped.remove(device.0);
        self.resting.asleep.remove(device.0);
        self.tracks.extend(kept);
        self.recount(device);
    }

    /// Takes one more back from the disk, once the device's have been unfolded.
    pub fn recall(&mut self, id: TrackId, mut track: Track) {
        let Some(past) = self.pasts.get_mut(&id.device) else { return };
        let hashes = hashes(id, &track);
        past.digests = [0, 1].map(|part| past.digests[part].wrapping_sub(hashes[part]));
        past.events = past.events.saturating_sub(track.snapshot.events());
        past.criticals = past.criticals.saturating_sub(track.criticals.len());
        past.ranks.remove(track.rank);
        past.starts -= 1;
        if past.starts == 0 {
            self.pasts.remove(&id.device);
        }
        track.snapshot.forget_times();
        self.tracks.insert(id, track);
    }

    /// The rank that puts a start after all its device's others.
    pub fn rank_after_others(&self, start: TrackId) -> u32 {
        let earlier = self.tracks.range(TrackId::all_of(start.device)).filter(|&(&id, _)| id != start);
        earlier.map(|(_, track)| track.rank).max().unwrap_or(0).saturating_add(1)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use echelon_crdt::{Fix, IdSet, Point};
    use echelon_incident::{Authority, Incident, Settings, Tree};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn starts_loaded_in_any_order_take_little_room_and_add_up_as_they_do_in_order() {
        let tree = Tree::from_shape("1x1x1x1".parse().unwrap());
        let incident = Arc::new(Incident::new(tree, Settings::default(), &Authority::from_seed([1; 32])).unwrap());
        let device = incident.tree.find("d1-s1-c1-u1").unwrap();
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..200 {
            let [mut loaded, mut whole] = [(); 2].map(|()| Replica::new(incident.clone(), incident.tree.top(), 0));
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
            assert_eq!(loaded.records_of(device), whole.records_of(device));
            assert_eq!(loaded.past(device).digests, whole.past(device).digests);
            assert_eq!(loaded.tracks_in_order(device).pop(), whole.tracks_in_order(device).pop());

            let mut unfolding = Unfolding::default();
            let on_disk = |loaded: &Replica| {
                let tracks = whole.tracks().clone().into_iter();
                tracks.filter(|(id, _)| !loaded.tracks().contains_key(id)).collect::<Vec<_>>()
            };
            on_disk(&loaded).into_iter().for_each(|(id, track)| unfolding.add(id, track));
            loaded.unfold(device, unfolding);
            assert!(loaded.tracks().len() <= 1 + FEW_STARTS);
            for (id, track) in on_disk(&loaded) {
                loaded.recall(id, track);
                assert_eq!(loaded.records_of(device), whole.records_of(device));
                assert_eq!(loaded.latest(device), whole.latest(device));
                assert_eq!(loaded.past(device).digests, whole.past(device).digests);
            }
            assert!(!loaded.has_past(device));
        }
    }
}
