//! What a node knows of the commands that it has no need of: only that they are for others.
//!
//! A device must tell whether a number that it has not seen is one to wait for. A gap says so for any count of numbers in
//! a few bytes, and stays true wherever the device moves.

use std::collections::BTreeMap;

use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use crate::{IdSet, Join, StreamId};

/// The most gaps kept apart for one stream. More are joined, which leaves them true but less telling.
const GAPS_MAX: usize = 6;
/// Past this many runs of targets, a kept gap is exact only around the targets that matter here.
const TARGET_RUNS_MAX: usize = 128;
/// Each run of numbers but the last ends at a command that the node holds, so only a liar's gap comes near this.
const NUMBER_RUNS_MAX: usize = 1 << 16;
/// The most runs of numbers that are sent at once. The rest are asked for.
const SENT_RUNS_MAX: usize = 1_024;
/// Up to this many runs of targets are sent as they are.
const EXACT_RUNS_MAX: usize = 6;

/// Each of these numbers of a stream has ended, or is a command to one of these targets.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub numbers: IdSet,
    pub targets: IdSet,
}

impl Join for Gap {
    fn join(&mut self, other: &Self) -> bool {
        self.numbers.join(&other.numbers) | self.targets.join(&other.targets)
    }
}

impl Gap {
    pub fn of(number: u32, target: NodeId) -> Self {
        Self { numbers: IdSet::of(number), targets: IdSet::of(target.0) }
    }

    /// Whether it tells those whose targets are `concerns` that none of its numbers is for them.
    pub fn is_apart_from(&self, concerns: &IdSet) -> bool {
        !self.targets.meets(concerns)
    }

    /// A shorter one that says as much to those whose targets are `concerns`.
    pub fn shortened(&self, concerns: impl FnOnce() -> IdSet) -> Self {
        let mut short = self.clone();
        if self.targets.runs().len() > EXACT_RUNS_MAX {
            short.join_targets_around(&concerns());
        }
        short.bound(SENT_RUNS_MAX);
        short
    }

    /// Joins neighbouring runs of targets that have none of `concerns` between them.
    fn join_targets_around(&mut self, concerns: &IdSet) {
        let between = self.targets.runs().zip(self.targets.runs().skip(1)).map(|(low, high)| low.end..high.start);
        let filling: IdSet = between.filter(|ids| concerns.runs_meeting(ids.clone()).next().is_none()).collect();
        self.targets.join(&filling);
    }

    /// Only numbers can be left out. Any target that was filled in might be the one that the gap is meant for.
    fn bound(&mut self, runs_max: usize) {
        let excess = self.numbers.runs().nth(runs_max);
        excess.into_iter().for_each(|run| self.numbers.remove_run(run.start..u32::MAX));
    }
}

/// They are kept in memory alone, as a neighbour can always tell them again. A command needs those of all earlier streams
/// at once, so none is dropped to make room for another.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Gaps(BTreeMap<StreamId, Vec<Gap>>);

impl Gaps {
    /// Returns whether it is news. `concerns` are the targets that matter here now.
    pub fn add(&mut self, stream: StreamId, mut gap: Gap, concerns: &IdSet) -> bool {
        gap.bound(NUMBER_RUNS_MAX);
        let gaps = self.0.entry(stream).or_default();
        let as_telling = gaps.iter().filter(|known| known.targets.minus(&gap.targets).is_empty());
        if gap.numbers.minus(&IdSet::union(as_telling.map(|known| &known.numbers))).is_empty() {
            return false;
        }
        if gaps.len() == GAPS_MAX {
            // Those from before a move would spoil the ones that they were joined with.
            gaps.retain(|known| known.is_apart_from(concerns));
        }
        if gaps.len() == GAPS_MAX {
            // The smallest pair, so that old gaps stay apart from new ones, and go whole when they are swept.
            let size = |&place: &usize| gaps[place - 1].numbers.len() + gaps[place].numbers.len();
            let place = (1..gaps.len()).min_by_key(size).expect("there are several");
            let later = gaps.remove(place);
            let joined = &mut gaps[place - 1];
            joined.join(&later);
            if joined.targets.runs().len() > TARGET_RUNS_MAX {
                joined.join_targets_around(concerns);
            }
            joined.bound(NUMBER_RUNS_MAX);
        }
        gaps.push(gap);
        true
    }

    /// All that is known to be for none of `concerns`.
    pub fn apart_from(&self, stream: StreamId, concerns: &IdSet) -> Gap {
        let mut all = Gap::default();
        let gaps = self.0.get(&stream).into_iter().flatten();
        gaps.filter(|gap| gap.is_apart_from(concerns)).for_each(|gap| _ = all.join(gap));
        all
    }

    pub fn streams(&self) -> impl ExactSizeIterator<Item = StreamId> + '_ {
        self.0.keys().copied()
    }

    pub fn forget(&mut self, stream: StreamId, numbers: &IdSet) {
        let Some(gaps) = self.0.get_mut(&stream) else { return };
        gaps.iter_mut().for_each(|gap| gap.numbers = gap.numbers.minus(numbers));
        gaps.retain(|gap| !gap.numbers.is_empty());
        if gaps.is_empty() {
            self.0.remove(&stream);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(StreamId) -> bool) {
        self.0.retain(|&stream, _| is_kept(stream));
    }
}
