//! A start's rank comes from its disk, which may be old or empty. One start ends before the next begins, so a start that
//! runs after another has been heard of is the later, whatever their ranks. Any ancestor can tell that by the age of a report, and
//! a crew by its session too.

use std::collections::BTreeMap;

use echelon_crdt::{Fix, IdSet, Incarnation, Sighting, Time, Track, TrackId};
use echelon_incident::NodeId;

use super::Replica;

/// An old age may be short by this part of itself, as clocks run at different rates.
const DRIFT: Time = 1_000;

/// When this node heard of one device's starts.
#[derive(Clone, Copy)]
struct Heard {
    /// The last that was new here, and when that was.
    newest: Incarnation,
    newest_at: Time,
    /// All the others had begun by then. `None` once the newest has been put after them.
    others_by: Option<Time>,
    /// When any of them last brought news.
    news_at: Time,
}

pub struct StartsHeard {
    devices: BTreeMap<NodeId, Heard>,
    /// Of any other device, nothing has come since.
    rest_by: Time,
    /// Whether this device's own starts may be out of order.
    pub(crate) are_own_in_doubt: bool,
}

impl StartsHeard {
    pub fn new(started_at: Time) -> Self {
        Self { devices: BTreeMap::new(), rest_by: started_at, are_own_in_doubt: true }
    }

    pub fn forget(&mut self, device: NodeId) {
        self.rest_by = self.devices.remove(&device).map_or(self.rest_by, |heard| heard.news_at.max(self.rest_by));
    }
}

/// The ranks of some of a device's starts. Two share one only if they ran on different disks, and no one has put those in order.
#[derive(Debug, Clone, Default)]
pub(super) struct Ranks {
    pub taken: IdSet,
    /// Once for each start but the first that has it.
    pub shared: Vec<u32>,
}

impl Ranks {
    pub fn add(&mut self, rank: u32) {
        // Zero is for a start whose rank has yet to come.
        if rank > 0 && !self.taken.insert(rank) {
            self.shared.push(rank);
        }
    }

    pub fn remove(&mut self, rank: u32) {
        match self.shared.iter().position(|&shared| shared == rank) {
            Some(at) => _ = self.shared.swap_remove(at),
            None => self.taken = self.taken.minus(&IdSet::of(rank)),
        }
    }
}

fn is_after(at: Option<Time>, bound: Time, now: Time) -> bool {
    at.is_some_and(|at| at - (now - at).max(0) / DRIFT > bound)
}

impl Replica {
    /// For news of a track that is about to be joined. Gives the rank that it is to have.
    pub fn rank_by_age(&mut self, id: TrackId, track: &Track, now: Time) -> u32 {
        let is_new = self.tracks.get(&id).is_none_or(|held| held.rank == 0);
        let StartsHeard { devices, rest_by, .. } = &mut self.starts_heard;
        let blank = Heard { newest: id.incarnation, newest_at: *rest_by, others_by: None, news_at: now };
        let heard = devices.entry(id.device).or_insert(blank);
        if is_new {
            (heard.newest, heard.others_by, heard.newest_at) = (id.incarnation, Some(heard.newest_at), now);
        }
        heard.news_at = now;
        track.rank.max(self.rank_if_last(id, track.snapshot.at, now).unwrap_or(0))
    }

    /// A start was running at `ran_at` or later. The first time that this proves it to be the last, gives the rank that it needs.
    pub fn rank_if_last(&mut self, id: TrackId, ran_at: Option<Time>, now: Time) -> Option<u32> {
        let heard = self.starts_heard.devices.get_mut(&id.device).filter(|heard| heard.newest == id.incarnation)?;
        heard.others_by.take_if(|by| is_after(ran_at, *by, now))?;
        Some(self.rank_after_others(id))
    }

    /// The other starts of a device that are in memory, in order.
    pub fn earlier_starts(&self, own: TrackId) -> Vec<Incarnation> {
        let starts = self.tracks_in_order(own.device).into_iter().filter(|&(id, _)| id != own);
        starts.map(|(id, _)| id.incarnation).collect()
    }

    /// Whether a start on another of the device's disks may have a later position than this, which is the one that is shown.
    pub fn may_have_later_fix(&self, device: NodeId, fix: Fix, now: Time) -> bool {
        let StartsHeard { devices, rest_by, .. } = &self.starts_heard;
        let all_begun_by = devices.get(&device).map_or(*rest_by, |heard| heard.newest_at);
        // Without the tracks, nothing shows whether two starts have had one rank.
        let may_share = |rank| self.tracked_location(device).is_none() || self.ranks(device).taken.contains(rank);
        (!is_after(fix.at, all_begun_by, now) && !self.ranks(device).shared.is_empty())
            || self.untracked_callers(device).any(|(rank, came_at)| !is_after(fix.at, came_at, now) && may_share(rank))
    }

    /// A caller's position comes ahead of its track. If it was taken after all that the tracks have brought, it outranks them.
    pub fn location_by_age(&self, device: NodeId, told: Sighting, now: Time) -> Sighting {
        let StartsHeard { devices, rest_by, .. } = &self.starts_heard;
        let news_at = devices.get(&device).map_or(*rest_by, |heard| heard.news_at);
        let tracked = self.tracked_location(device).filter(|tracked| tracked.start != told.start);
        match tracked.filter(|tracked| told.rank <= tracked.rank && is_after(told.fix.at, news_at, now)) {
            Some(tracked) => Sighting { rank: tracked.rank.saturating_add(1), ..told },
            None => told,
        }
    }
}
