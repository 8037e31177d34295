//! Telemetry that can't be merged yet. Its frame has been acknowledged, and it would not come again.
//!
//! Its track may be on a disk that can't be read just now. Or it is whole events that have overtaken their track's
//! tally: were they shown, and the tally then lost with the device's disk, no summary would ever count them.

use std::collections::BTreeMap;

use echelon_crdt::{Join, Sample, Time, TrackId};

use crate::peer::Source;
use crate::sync::Replicating;
use crate::telemetry::{Recent, Update};

/// Past this many, a track's news is coarsened into its last, and there is no room for other tracks. Whole events that
/// only fill in a range may take half of it.
const PARKED_MAX: usize = 1_024;

pub(super) enum News {
    Update(Update),
    /// Numbered from `first`.
    Backfill {
        first: u32,
        samples: Vec<Sample>,
        came_at: Time,
    },
}

#[derive(Default)]
pub struct Parked {
    tracks: BTreeMap<TrackId, Vec<(News, Source)>>,
    count: usize,
}

impl Parked {
    fn add(&mut self, id: TrackId, news: News, source: Source) {
        if self.count < if matches!(news, News::Update(_)) { PARKED_MAX } else { PARKED_MAX / 2 } {
            self.count += 1;
            return self.tracks.entry(id).or_default().push((news, source));
        }
        let (News::Update(update), Some(parked)) = (news, self.tracks.get_mut(&id)) else { return };
        if let Some((News::Update(last), _)) = parked.iter_mut().rfind(|(news, _)| matches!(news, News::Update(_))) {
            last.track.join(&update.track);
            last.samples.clear();
        }
    }

    fn take(&mut self, id: TrackId) -> Vec<(News, Source)> {
        let parked = self.tracks.remove(&id).unwrap_or_default();
        self.count -= parked.len();
        parked
    }
}

impl Replicating<'_> {
    /// Merges it after all that was parked before it, or parks it.
    pub(super) fn merge_news(&mut self, id: TrackId, news: News, source: Source) {
        self.ask_name(id.device, source);
        if self.unpark(id) {
            self.join_or_park(id, news, source);
        } else if !self.replica.is_full_of_records(id.device) {
            self.state.telemetry.parked.add(id, news, source);
        }
    }

    fn join_or_park(&mut self, id: TrackId, news: News, source: Source) {
        let counted = || self.replica.tracks().get(&id).map_or(0, |track| track.snapshot.telemetry);
        match &news {
            News::Backfill { first, samples, came_at }
                if first.saturating_add(samples.len() as u32) - 1 > counted() =>
            {
                if self.now - came_at < Recent::KEPT_FOR {
                    self.state.telemetry.parked.add(id, news, source);
                }
            }
            _ => self.join_news(id, news, source),
        }
    }

    fn unpark(&mut self, id: TrackId) -> bool {
        let is_admitted = self.admit_start(id);
        if is_admitted {
            self.state
                .telemetry
                .parked
                .take(id)
                .into_iter()
                .for_each(|(news, source)| self.join_or_park(id, news, source));
        } else if self.replica.is_full_of_records(id.device) {
            // It would wait for good, in room that all devices share.
            self.state.telemetry.parked.take(id);
        }
        is_admitted
    }

    /// At every tick.
    pub(in crate::sync) fn retry_parked(&mut self) {
        self.state
            .telemetry
            .parked
            .tracks
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|id| _ = self.unpark(id));
    }
}
