//! Where each caller was last known to be. A position comes with its maydays and in its tracks, and the two race.
//!
//! Times can't put two positions in order, as each is only a bound. Within one start the count of events does. Between starts
//! the ranks do, unless a disk was lost. But a position that was taken after another had come is certainly the later, and so is its whole
//! start, which then takes a rank above the other's wherever it is passed on.
//!
//! A mayday that names a source follows only that. No track has its position, so that goes up by itself.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Caller, EventId, Fix, Sighting, Time, TrackId};
use echelon_incident::NodeId;

use super::Maydays;
use crate::replica::Replica;

/// It has only the devices that have a mayday open.
#[derive(Default)]
pub(super) struct Locations {
    /// Each with when it first came.
    latest: BTreeMap<Caller, (Sighting, Time)>,
    /// The ranks that have come with maydays, for the nodes that get no tracks.
    ranks: BTreeMap<TrackId, u32>,
    /// When each came, unless that was before this start.
    ranked_at: BTreeMap<TrackId, Time>,
}

impl Locations {
    pub(super) fn forget(&mut self, device: NodeId) {
        self.latest.retain(|caller, _| caller.device != device);
        self.ranks.extract_if(TrackId::all_of(device), |_, _| true).for_each(drop);
        self.ranked_at.extract_if(TrackId::all_of(device), |_, _| true).for_each(drop);
    }

    /// The later of this and the one held. Where nothing tells them apart, it is this one.
    fn later(&self, caller: Caller, other: Sighting) -> Sighting {
        let Some(&(held, came_at)) = self.latest.get(&caller) else { return other };
        if !held.is_of_start_of(&other) {
            return match other.rank {
                rank if rank > held.rank => other,
                _ if other.fix.at > Some(came_at) => Sighting { rank: held.rank.saturating_add(1), ..other },
                rank if rank == held.rank => other,
                _ => held,
            };
        }
        // A point on the grid may have been rounded.
        let order = |one: &Sighting| (one.events, !one.fix.point.is_on_grid(), one.fix.at);
        Sighting { rank: held.rank.max(other.rank), ..if order(&held) > order(&other) { held } else { other } }
    }
}

impl Maydays {
    /// Whom an open mayday follows.
    pub fn caller(&self, id: EventId) -> Caller {
        Caller { device: id.device(), source: self.open.get(&id).and_then(|open| open.source) }
    }

    /// Whom a device's open maydays follow.
    pub fn callers_on(&self, device: NodeId) -> impl Iterator<Item = Caller> {
        let open = self.open.range(EventId::all_of(device));
        BTreeSet::from_iter(open.map(|(_, open)| Caller { device, source: open.source })).into_iter()
    }

    pub fn located_callers(&self) -> usize {
        self.locations.latest.len()
    }

    /// Returns whether the caller has moved on.
    pub fn locate(&mut self, now: Time, caller: Caller, sighting: Sighting) -> bool {
        if !self.open_of(caller.device).any(|id| caller.source.is_none() || self.caller(id) == caller) {
            return false;
        }
        let later = self.locations.later(caller, sighting);
        let undated = |one: &Sighting| Sighting { fix: Fix { at: None, ..one.fix }, ..*one };
        let same = self.locations.latest.get(&caller).copied().filter(|(held, _)| undated(held) == undated(&later));
        self.locations.latest.insert(caller, (later, same.map_or(now, |(_, came_at)| came_at)));
        same.is_none()
    }

    /// For the start that raised an open mayday. Returns whether that is news.
    pub fn note_rank(&mut self, id: EventId, rank: u32, came_at: Option<Time>) -> bool {
        let is_news = self.open.contains_key(&id) && rank > self.locations.ranks.get(&id.track).copied().unwrap_or(0);
        self.locations.ranks.extend(is_news.then_some((id.track, rank)));
        came_at.filter(|_| is_news).inspect(|&at| _ = self.locations.ranked_at.entry(id.track).or_insert(at));
        is_news
    }
}

impl Replica {
    /// For a radio, the later of what its tracks say and what came with its maydays.
    pub fn location(&self, caller: impl Into<Caller>) -> Option<Sighting> {
        let (locations, caller) = (&self.maydays.locations, caller.into());
        let tracked = self.tracked_location(caller.device).filter(|_| caller.source.is_none());
        tracked.map(|tracked| locations.later(caller, tracked)).or_else(|| Some(locations.latest.get(&caller)?.0))
    }

    /// Whether its location has a rank that none of its tracks has reached, so that telemetry will not correct it above.
    pub fn is_located_beyond_tracks(&self, device: NodeId) -> bool {
        self.tracked_location(device).zip(self.location(device)).is_some_and(|(tracked, best)| best.rank > tracked.rank)
    }

    /// The starts that are known only by their calls, and whose positions have lost to another's. Each gives its rank, and when it
    /// had begun by.
    pub(in crate::replica) fn untracked_callers(&self, device: NodeId) -> impl Iterator<Item = (u32, Time)> {
        let Locations { ranks, ranked_at, .. } = &self.maydays.locations;
        let has_lost = move |start: &TrackId| {
            self.tracks().get(start).map_or_else(|| self.tracked_location(device).is_none(), |track| track.rank == 0)
                && self.location(device).is_some_and(|shown| shown.start != start.incarnation)
        };
        let begun_by = |start| ranked_at.get(start).copied().unwrap_or(self.started_at);
        ranks
            .range(TrackId::all_of(device))
            .filter(move |(start, _)| has_lost(start))
            .map(move |(start, &rank)| (rank, begun_by(start)))
    }

    /// `None` if no neighbour has said.
    pub fn rank_of_start(&self, start: TrackId) -> Option<u32> {
        let Locations { latest, ranks, .. } = &self.maydays.locations;
        let located = latest.get(&start.device.into()).filter(|(held, _)| held.start == start.incarnation);
        let known =
            [self.tracks().get(&start).map(|it| it.rank), ranks.get(&start).copied(), located.map(|it| it.0.rank)];
        known.into_iter().max().flatten().filter(|&rank| rank > 0)
    }

    /// The call's own position, which is all that a team-mate can pass on. `None` if this node's track of its start has passed it.
    pub fn location_of_call(&self, id: EventId, fix: Fix) -> Option<Sighting> {
        let known = self.tracks().get(&id.track).map(|track| &track.snapshot);
        let (rank, start) = (self.rank_of_start(id.track).unwrap_or(0), id.track.incarnation);
        let events = u64::from(id.number) + known.map_or(0, |known| u64::from(known.telemetry));
        known.is_none_or(|known| known.criticals < id.number).then_some(Sighting { start, rank, events, fix })
    }
}
