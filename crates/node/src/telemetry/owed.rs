//! The whole events that a link's peer lacks.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use echelon_crdt::{IdSet, Join, Sample, TrackId};

use super::Recent;
use super::codec::RUN_EVENTS_MAX;

/// Past this, gaps in what is owed are filled, which only sends some events twice.
const RUNS_MAX: usize = 8;

#[derive(Default)]
pub struct Owed {
    /// Those that may yet go with the news, and those that the news has passed.
    ahead: BTreeMap<TrackId, IdSet>,
    behind: BTreeMap<TrackId, IdSet>,
    filled: Option<TrackId>,
}

fn owe(owed: &mut BTreeMap<TrackId, IdSet>, id: TrackId, numbers: &IdSet) {
    if !numbers.is_empty() {
        let all = owed.entry(id).or_default();
        all.join(numbers);
        all.fill_gaps_beyond(RUNS_MAX);
    }
}

impl Owed {
    pub fn add(&mut self, id: TrackId, numbers: Range<u32>, may_go_with_news: bool) {
        owe(if may_go_with_news { &mut self.ahead } else { &mut self.behind }, id, &numbers.into());
    }

    /// The peer got `whole`, and its state has passed all events before `end`, so the rest of those must be filled in.
    pub fn pass(&mut self, id: TrackId, whole: Range<u32>, end: u32) {
        let Some(mut owed) = self.ahead.remove(&id) else { return };
        owed.remove_run(whole);
        let passed = owed.intersection(&(0..end).into());
        owe(&mut self.ahead, id, &owed.minus(&passed));
        owe(&mut self.behind, id, &passed);
    }

    pub fn has_backfill(&self) -> bool {
        !self.behind.is_empty()
    }

    /// Takes some consecutive events to fill in, and the number of the first.
    pub fn take_backfill(&mut self, recent: &Recent) -> Option<(TrackId, u32, Vec<Sample>)> {
        loop {
            // Each track in turn, newest first, so that the last outage is filled in before older history.
            let after = self.filled.map_or(Bound::Unbounded, Bound::Excluded);
            let id = *self.behind.range((after, Bound::Unbounded)).chain(&self.behind).next()?.0;
            self.filled = Some(id);
            let owed = self.behind.get_mut(&id)?;
            let run = owed.runs().next_back()?;
            let end = recent.last_within(id, run.clone()).map_or(run.start, |last| last + 1);
            let samples = recent.run_before(id, run.start.max(end.saturating_sub(RUN_EVENTS_MAX))..end);
            let first = end - samples.len() as u32;
            owed.remove_run(first..run.end);
            if owed.is_empty() {
                self.behind.remove(&id);
            }
            if !samples.is_empty() {
                return Some((id, first, samples));
            }
        }
    }
}
