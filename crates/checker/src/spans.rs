//! Sets of times, or of event numbers.

use smallvec::SmallVec;

/// Later than every time.
pub const NEVER: u64 = u64::MAX;

/// Sorted half-open ranges, none empty and no two touching. Nearly every set is one range, which needs no allocation.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Spans(SmallVec<[(u64, u64); 1]>);

impl Spans {
    pub fn of(start: u64, end: u64) -> Self {
        Self((start < end).then_some((start, end)).into_iter().collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, u64)> + '_ {
        self.0.iter().copied()
    }

    /// Every start and every end.
    pub fn edges(&self) -> impl Iterator<Item = u64> + '_ {
        self.iter().flat_map(|(start, end)| [start, end]).filter(|&edge| edge != NEVER)
    }

    pub fn first(&self) -> Option<u64> {
        self.0.first().map(|span| span.0)
    }

    pub fn total(&self) -> u64 {
        self.iter().map(|(start, end)| end - start).sum()
    }

    pub fn insert(&mut self, start: u64, end: u64) {
        if start >= end {
            return;
        }
        let from = self.0.partition_point(|span| span.1 < start);
        let to = self.0.partition_point(|span| span.0 <= end);
        let merged = self.0[from..to].iter().fold((start, end), |all, span| (all.0.min(span.0), all.1.max(span.1)));
        if from == to {
            self.0.insert(from, merged);
        } else {
            self.0[from] = merged;
            self.0.drain(from + 1..to);
        }
    }

    /// Includes, or leaves out, everything from `at` on. `at` must not be before an earlier call's.
    pub fn switch(&mut self, at: u64, on: bool) {
        if on {
            self.insert(at, NEVER);
        } else if let Some((start, end)) = self.0.pop() {
            self.insert(start, end.min(at));
        }
    }

    /// The range that holds `at`.
    pub fn around(&self, at: u64) -> Option<(u64, u64)> {
        self.0.get(self.0.partition_point(|span| span.1 <= at)).copied().filter(|span| span.0 <= at)
    }

    pub fn contains(&self, at: u64) -> bool {
        self.around(at).is_some()
    }

    /// Whether it holds all of `from..=to`.
    pub fn covers(&self, from: u64, to: u64) -> bool {
        self.around(from).is_some_and(|span| span.1 > to)
    }

    /// Whether it holds any of `from..=to`.
    pub fn touches(&self, from: u64, to: u64) -> bool {
        self.0.get(self.0.partition_point(|span| span.1 <= from)).is_some_and(|span| span.0 <= to)
    }

    /// `at` if it is a member, or else the end of the last range before it.
    pub fn latest(&self, at: u64) -> Option<u64> {
        self.0[..self.0.partition_point(|span| span.0 <= at)].last().map(|span| span.1.min(at))
    }

    pub fn complement(&self) -> Self {
        let starts = [0].into_iter().chain(self.iter().map(|span| span.1));
        let ends = self.iter().map(|span| span.0).chain([NEVER]);
        Self(starts.zip(ends).filter(|(start, end)| start < end).collect())
    }

    pub fn or(mut self, other: &Self) -> Self {
        other.iter().for_each(|(start, end)| self.insert(start, end));
        self
    }

    pub fn and(&self, other: &Self) -> Self {
        let overlaps = self.iter().flat_map(|(start, end)| {
            let rest = &other.0[other.0.partition_point(|span| span.1 <= start)..];
            rest.iter().take_while(move |span| span.0 < end).map(move |span| (span.0.max(start), span.1.min(end)))
        });
        Self(overlaps.collect())
    }

    pub fn minus(&self, other: &Self) -> Self {
        self.and(&other.complement())
    }

    pub fn within(&self, start: u64, end: u64) -> Self {
        self.and(&Self::of(start, end))
    }
}

impl FromIterator<(u64, u64)> for Spans {
    fn from_iter<I: IntoIterator<Item = (u64, u64)>>(ranges: I) -> Self {
        let mut spans = Self::default();
        ranges.into_iter().for_each(|(start, end)| spans.insert(start, end));
        spans
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn spans_behave_as_sets(
            left in prop::collection::vec((0..40u64, 0..40u64), 0..5),
            right in prop::collection::vec((0..40u64, 0..40u64), 0..5),
            width in 0..6u64,
        ) {
            let has = |ranges: &[(u64, u64)], at| ranges.iter().any(|&(start, end)| (start..end).contains(&at));
            let (a, b): (Spans, Spans) = (left.iter().copied().collect(), right.iter().copied().collect());
            for at in 0..42 {
                let (in_a, in_b) = (has(&left, at), has(&right, at));
                prop_assert_eq!(a.and(&b).contains(at), in_a && in_b);
                prop_assert_eq!(a.clone().or(&b).contains(at), in_a || in_b);
                prop_assert_eq!(a.minus(&b).contains(at), in_a && !in_b);
                prop_assert_eq!(a.covers(at, at + width), (at..=at + width).all(|at| has(&left, at)));
                prop_assert_eq!(a.touches(at, at + width), (at..=at + width).any(|at| has(&left, at)));
            }
        }
    }
}
