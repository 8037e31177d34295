//! A set of many short runs, at about a byte for each. The edge of an area cuts through crews, so its receipts never join up.

use echelon_crdt::IdSet;
use serde::{Deserialize, Serialize};

/// Half a byte that has this stands for the next of the long numbers.
const LONG: u8 = 15;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DenseSet {
    /// For each run, half a byte for its distance from the last, and half for its length.
    runs: Vec<u8>,
    long: Vec<u32>,
}

impl From<&IdSet> for DenseSet {
    fn from(set: &IdSet) -> Self {
        let (mut long, mut end) = (Vec::new(), 0);
        let mut half = |number: u32| {
            long.extend((number >= LONG.into()).then_some(number));
            number.min(LONG.into()) as u8
        };
        let runs = set
            .runs()
            .map(|run| half(run.start - std::mem::replace(&mut end, run.end)) << 4 | half(run.end - run.start));
        Self { runs: runs.collect(), long }
    }
}

impl DenseSet {
    /// `None` if it is malformed.
    pub fn expand(&self) -> Option<IdSet> {
        let (mut long, mut end) = (self.long.iter().copied(), 0u32);
        let mut number = |half: u8| if half == LONG { long.next() } else { Some(half.into()) };
        let run = |&byte: &u8| {
            let start = end.checked_add(number(byte >> 4)?)?;
            end = start.checked_add(number(byte & LONG)?)?;
            Some(start..end)
        };
        self.runs.iter().map(run).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_set_survives_the_trip(ids in vec(40_000..40_400u32, 0..300)) {
            let set = IdSet::from_iter(ids);
            prop_assert_eq!(DenseSet::from(&set).expand(), Some(set));
        }
    }

    #[test]
    fn a_missing_or_huge_number_is_malformed() {
        assert_eq!(DenseSet { runs: vec![0xf1], long: Vec::new() }.expand(), None);
        assert_eq!(DenseSet { runs: vec![0xf1], long: vec![u32::MAX] }.expand(), None);
    }
}
