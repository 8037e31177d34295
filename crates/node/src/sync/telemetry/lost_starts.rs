//! What a device and its crew put right after a lost disk: the order of its starts, and their tallies.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Track, TrackId};
use echelon_incident::NodeId;

use crate::sync::Replicating;

use crate::DiskError;
use crate::replica::FEW_STARTS;
use crate::telemetry::Update;

impl Replicating<'_> {
    /// At every tick, once it has caught up.
    pub(in crate::sync) fn mend_own_tracks(&mut self) {
        self.count_lost_criticals();
        self.outrank_lost_starts();
    }

    /// Once in each start, as the last may have ended before it had counted them.
    pub(in crate::sync) fn recall_uncounted_criticals(&mut self) {
        let mut uncounted = Vec::new();
        let read = self.saver.each_track(self.me, |id, track| uncounted.extend(track.uncounted_critical().map(|_| id)));
        self.counters.disk_errors += u64::from(read.is_err());
        uncounted.into_iter().for_each(|id| _ = self.admit_start(id));
    }

    /// Takes out of `spare` the tracks that may yet be mended.
    pub(super) fn keep_tracks_to_mend(&self, spare: &mut Vec<TrackId>) {
        spare.retain(|id| self.replica.tracks()[id].uncounted_critical().is_none());
    }

    /// A critical event travels ahead of its track, so a lost disk can leave it uncounted.
    fn count_lost_criticals(&mut self) {
        let mend = |(&id, track): (&TrackId, &Track)| {
            let last = track.uncounted_critical()?;
            let (mut track, at) = (track.clone(), track.snapshot.at);
            track.snapshot.observe(&self.saver.critical(id.event(last)).ok()??);
            // Telemetry that turns up later is dated by this time, and came before the critical event.
            (track.snapshot.criticals, track.snapshot.at) = (last, at);
            Some(Update { id, track, samples: Vec::new() })
        };
        let mended: Vec<Update> = self.replica.tracks().range(TrackId::all_of(self.me)).filter_map(mend).collect();
        mended.into_iter().for_each(|update| self.merge_update(update, None));
    }

    /// Two starts share a rank if the device lost its disk between them, and stopped again before a neighbour had told it
    /// so. The one on the present disk is the later, so it and those after it are raised above all that were lost. Most
    /// starts are on disk alone, and any of them may be the one that shows it.
    fn outrank_lost_starts(&mut self) {
        if !std::mem::take(&mut self.replica.starts_heard.are_own_in_doubt) {
            return;
        }
        let Ok(raised) = self.starts_to_raise() else {
            self.replica.starts_heard.are_own_in_doubt = true;
            return self.counters.disk_errors += 1;
        };
        // Memory takes only so many at once, so it looks again.
        self.replica.starts_heard.are_own_in_doubt = !raised.is_empty();
        raised.into_iter().take(FEW_STARTS).for_each(|(id, rank)| self.raise_rank(id, rank));
        self.outrank_earlier_starts();
    }

    /// Those of this disk's earlier starts that rank too low, the earliest first, each with the rank that it needs.
    fn starts_to_raise(&self) -> Result<Vec<(TrackId, u32)>, DiskError> {
        let mut ranks = BTreeMap::new();
        self.saver.each_track(self.me, |id, track| _ = ranks.insert(id, track.rank))?;
        ranks.extend(self.replica.tracks().range(TrackId::all_of(self.me)).map(|(&id, track)| (id, track.rank)));
        let (mut kept, mut lost) = (Vec::new(), BTreeSet::new());
        for (id, rank) in ranks.into_iter().filter(|&(id, _)| id != self.own_track) {
            if self.saver.has_run(id.incarnation) {
                // What each start left on the disk gives their order, which a relay that raised one of them did not know.
                let left = self.saver.shared_with(id.incarnation)?;
                kept.push((left.chunks + left.criticals, rank, id));
            } else {
                lost.insert(rank);
            }
        }
        kept.sort_unstable();
        let (mut raised, mut floor, mut saved) = (Vec::new(), 0, 0);
        for (left, rank, id) in kept {
            // A start that saved no event has no values to put in order.
            let has_events = std::mem::replace(&mut saved, left) < left;
            if lost.contains(&rank) {
                floor = floor.max(lost.last().copied().unwrap_or(0));
            }
            if rank <= floor && (has_events || lost.contains(&rank)) {
                raised.push((id, floor.saturating_add(1)));
                floor = floor.saturating_add(1);
            }
            floor = floor.max(rank);
        }
        Ok(raised)
    }

    /// On a crew, at every tick.
    pub(in crate::sync) fn rank_running_starts(&mut self) {
        let radios = self.peers.iter().map(|(&id, _)| id).filter(|&id| self.incident.tree.is_device(id));
        Vec::from_iter(radios).into_iter().for_each(|radio| self.rank_running_start(radio));
    }

    /// Ages are too loose to order two starts that are seconds apart, but the one that still answers is the later.
    fn rank_running_start(&mut self, device: NodeId) {
        let Some(incarnation) = self.peers.get(&device).and_then(|peer| peer.start()) else { return };
        let id = TrackId { device, incarnation };
        let ran_at = self.endpoint.session(device).map(|session| session.confirmed_at());
        if let Some(rank) = self.replica.rank_if_last(id, ran_at, self.now)
            && self.replica.tracks().get(&id).is_some_and(|track| track.rank < rank)
        {
            self.raise_rank(id, rank);
        }
    }

    fn raise_rank(&mut self, id: TrackId, rank: u32) {
        self.merge_update(Update { id, track: Track { rank, ..Track::default() }, samples: Vec::new() }, None);
    }

    /// Keeps this start's track above every earlier one, also those that the disk has forgotten.
    pub(super) fn outrank_earlier_starts(&mut self) {
        let id = self.own_track;
        let rank = self.replica.rank_after_others(self.own_track);
        if self.replica.tracks().get(&id).is_some_and(|own| own.rank < rank) {
            self.raise_rank(id, rank);
        }
    }
}
