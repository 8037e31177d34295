//! A set of numbers kept as runs. Ids are handed out down the tree, so "all of this division" is one run.

use std::borrow::Borrow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Sorted, with a gap between each run and the next. `u32::MAX` is never a member.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Steps", into = "Steps")]
pub struct IdSet(SmallVec<[(u32, u32); 2]>);

/// The stored form: each run's distance from the one before, and its length.
type Steps = SmallVec<[(u32, u32); 4]>;

impl From<IdSet> for Steps {
    fn from(set: IdSet) -> Self {
        set.steps().collect()
    }
}

impl TryFrom<Steps> for IdSet {
    type Error = &'static str;

    fn try_from(steps: Steps) -> Result<Self, Self::Error> {
        let mut set = Self::default();
        let mut end = 0u32;
        for (gap, length) in steps {
            let start = end.checked_add(gap).ok_or("a run starts out of range")?;
            end = start.checked_add(length).ok_or("a run ends out of range")?;
            set.insert_run(start..end);
        }
        Ok(set)
    }
}

impl From<Range<u32>> for IdSet {
    fn from(run: Range<u32>) -> Self {
        std::iter::once(run).collect()
    }
}

impl FromIterator<Range<u32>> for IdSet {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(runs: I) -> Self {
        let mut set = Self::default();
        for run in runs {
            set.insert_run(run);
        }
        set
    }
}

impl FromIterator<u32> for IdSet {
    fn from_iter<I: IntoIterator<Item = u32>>(ids: I) -> Self {
        ids.into_iter().map(single).collect()
    }
}

/// Up to this many runs are put in or taken out one by one, each of which moves all that follow. More take one pass.
const FEW_RUNS: usize = 16;

fn single(id: u32) -> Range<u32> {
    id..id.saturating_add(1)
}

impl IdSet {
    pub fn of(id: u32) -> Self {
        single(id).into()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|(start, end)| u64::from(end - start)).sum()
    }

    pub fn runs(&self) -> impl DoubleEndedIterator<Item = Range<u32>> + ExactSizeIterator + '_ {
        self.0.iter().map(|&(start, end)| start..end)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = u32> + '_ {
        self.runs().flatten()
    }

    /// The whole runs that share a member with `range`.
    pub fn runs_meeting(&self, range: Range<u32>) -> impl Iterator<Item = Range<u32>> + '_ {
        let first = self.0.partition_point(|&(_, end)| end <= range.start);
        self.0[first..].iter().take_while(move |&&(start, _)| start < range.end).map(|&(start, end)| start..end)
    }

    pub fn contains(&self, id: u32) -> bool {
        self.runs_meeting(single(id)).next().is_some()
    }

    pub fn is_within(&self, range: Range<u32>) -> bool {
        self.0.first().zip(self.0.last()).is_none_or(|(first, last)| range.start <= first.0 && last.1 <= range.end)
    }

    /// How many members come before this one, if it is a member.
    pub fn position(&self, id: u32) -> Option<usize> {
        let mut skipped = 0;
        for run in self.runs() {
            if run.contains(&id) {
                return Some(skipped + (id - run.start) as usize);
            }
            skipped += run.len();
        }
        None
    }

    pub fn insert(&mut self, id: u32) -> bool {
        self.insert_run(single(id))
    }

    /// Returns whether any member is new.
    pub fn insert_run(&mut self, run: Range<u32>) -> bool {
        if run.is_empty() {
            return false;
        }
        // Sets are mostly built in order.
        match self.0.last_mut() {
            Some((start, end)) if (*start..=*end).contains(&run.start) => {
                let grows = run.end > *end;
                *end = run.end.max(*end);
                return grows;
            }
            Some((_, end)) if *end > run.start => {}
            _ => {
                self.0.push((run.start, run.end));
                return true;
            }
        }
        let first = self.0.partition_point(|&(_, end)| end < run.start);
        let after = self.0.partition_point(|&(start, _)| start <= run.end);
        if first == after {
            self.0.insert(first, (run.start, run.end));
            return true;
        }
        let merged = (self.0[first].0.min(run.start), self.0[after - 1].1.max(run.end));
        self.0.drain(first + 1..after);
        std::mem::replace(&mut self.0[first], merged) != merged
    }

    /// Returns whether any member is new.
    pub fn insert_all(&mut self, other: &Self) -> bool {
        if other.0.len().min(self.0.len()) <= FEW_RUNS {
            return other.runs().fold(false, |grew, run| self.insert_run(run) | grew);
        }
        let first = self.0.partition_point(|&(_, end)| end < other.0[0].0);
        let ours = Self(self.0.drain(first..).collect());
        let mut theirs = other.runs().peekable();
        for run in ours.runs() {
            while let Some(earlier) = theirs.next_if(|next| next.start < run.start) {
                self.insert_run(earlier);
            }
            self.insert_run(run);
        }
        theirs.for_each(|run| _ = self.insert_run(run));
        self.0[first..] != ours.0[..]
    }

    pub fn remove(&mut self, id: u32) {
        self.remove_run(single(id));
    }

    pub fn remove_run(&mut self, run: Range<u32>) {
        let first = self.0.partition_point(|&(_, end)| end <= run.start);
        let after = self.0.partition_point(|&(start, _)| start < run.end);
        if !run.is_empty() && first < after {
            let rest = [(self.0[first].0, run.start), (run.end, self.0[after - 1].1)];
            self.0.drain(first..after);
            self.0.insert_many(first, rest.into_iter().filter(|(start, end)| start < end));
        }
    }

    pub fn minus(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        for mut run in self.runs() {
            for met in other.runs_meeting(run.clone()) {
                rest.insert_run(std::mem::replace(&mut run.start, met.end)..met.start);
            }
            rest.insert_run(run);
        }
        rest
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.runs()
            .flat_map(|run| {
                other.runs_meeting(run.clone()).map(move |met| met.start.max(run.start)..met.end.min(run.end))
            })
            .collect()
    }

    pub fn meets(&self, other: &Self) -> bool {
        self.runs().any(|run| other.runs_meeting(run).next().is_some())
    }

    pub fn union(sets: impl IntoIterator<Item = impl Borrow<Self>>) -> Self {
        sets.into_iter().fold(Self::default(), |mut all, set| {
            all.insert_all(set.borrow());
            all
        })
    }

    fn steps(&self) -> impl Iterator<Item = (u32, u32)> + '_ {
        let mut previous = 0;
        self.runs().map(move |run| (run.start - std::mem::replace(&mut previous, run.end), run.end - run.start))
    }

    /// As many of the first runs as can be stored in the room, which is reduced by their bytes.
    pub fn fitting(&self, room: &mut usize) -> Self {
        let fits = |step: &(u32, u32)| {
            let bytes = postcard::experimental::serialized_size(step).expect("numbers serialise");
            room.checked_sub(bytes).map(|left| *room = left).is_some()
        };
        self.runs().take(self.steps().take_while(fits).count()).collect()
    }

    /// Bounds the set's size by filling its lowest gaps.
    pub fn fill_gaps_beyond(&mut self, runs_max: usize) {
        if let Some(excess) = self.0.len().checked_sub(runs_max) {
            self.insert_run(self.0[0].0..self.0[excess].1);
        }
    }
}
