//! A few integers, each under its place in the incident's catalogue.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Join;

type Pairs = SmallVec<[(u8, i32); 2]>;

/// Sorted by place.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Pairs")]
pub struct Values(Pairs);

impl From<Pairs> for Values {
    fn from(pairs: Pairs) -> Self {
        pairs.into_iter().collect()
    }
}

impl FromIterator<(u8, i32)> for Values {
    fn from_iter<I: IntoIterator<Item = (u8, i32)>>(pairs: I) -> Self {
        let mut values = Self::default();
        for (place, value) in pairs {
            values.set(place, value);
        }
        values
    }
}

impl Values {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u8, i32)> + '_ {
        self.0.iter().copied()
    }

    pub fn places(&self) -> impl Iterator<Item = u8> + '_ {
        self.iter().map(|(place, _)| place)
    }

    pub fn get(&self, place: u8) -> Option<i32> {
        self.iter().find_map(|(known, value)| (known == place).then_some(value))
    }

    pub fn set(&mut self, place: u8, value: i32) {
        match self.0.binary_search_by_key(&place, |&(known, _)| known) {
            Ok(index) => self.0[index].1 = value,
            Err(index) => self.0.insert(index, (place, value)),
        }
    }

    pub fn overlay(&mut self, newer: &Self) {
        for (place, value) in newer.iter() {
            self.set(place, value);
        }
    }

    /// Whether every place is in a catalogue of this many entries.
    pub fn fits(&self, entries: usize) -> bool {
        self.places().all(|place| usize::from(place) < entries)
    }
}

/// The highest value in each place.
impl Join for Values {
    fn join(&mut self, other: &Self) -> bool {
        let mut rose = false;
        for (place, value) in other.iter() {
            if self.get(place) < Some(value) {
                self.set(place, value);
                rose = true;
            }
        }
        rose
    }
}
