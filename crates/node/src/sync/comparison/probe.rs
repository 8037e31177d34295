//! One step of a comparison: digests of adjoining ranges of records, and the other side's verdict on them.

use std::ops::Range;

use echelon_crdt::{MILLISECOND, Time};

use super::shared::Record;
use crate::peer::Key;
use crate::wire::{Asker, Remark, Section, Verdict};

/// The most that a round has under way at once on a short link.
pub const PROBES_MAX: usize = 8;
/// A peer that asks far more than a round ever does, and acknowledges nothing, must not fill our memory with answers.
pub const ANSWERS_MAX: usize = 32 * PROBES_MAX;

/// A few times what a probe takes on the air.
const TRIP_PER_RANGE: Time = 300 * MILLISECOND;

/// A sixteenth of the largest division, and a little more.
const WHOLE_RANGE_MAX: usize = 160;

/// The most ranges of a probe that is skipped.
const SKIPPED_MAX: usize = 4;

/// A long link holds more: one for each time that it takes to send one.
pub fn probes_max(round_trip: Time) -> usize {
    (PROBES_MAX + (round_trip / (50 * MILLISECOND)) as usize).min(4 * PROBES_MAX)
}

pub struct Probe {
    pub section: Section,
    pub leaf: bool,
    ranges: Vec<(Range<u64>, [u8; 4])>,
    /// In a leaf of our own, the records that it was made from.
    asked_about: Vec<Record>,
    /// In any of our own, how many of those were cards.
    cards: usize,
}

fn count_cards(records: &[Record]) -> usize {
    records.iter().filter(|record| matches!(record.key, Key::Card(_))).count()
}

/// Salted with its range, so that records whose hashes collide in one split are told apart in the next.
fn digest(records: &[Record], range: &Range<u64>) -> [u8; 4] {
    let sum = records.iter().fold(0u64, |sum, record| sum.wrapping_add(record.hash));
    ((sum.wrapping_mul(range.end.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1) >> 32) as u32).to_le_bytes()
}

/// Whether a mark covers it. Receipts change so often that no two nodes would agree on them for long.
pub fn is_marked(key: Key) -> bool {
    !matches!(key, Key::Receipts(..) | Key::Answer(..) | Key::Details(..))
}

/// The digest of a whole section that a mark carries.
pub fn mark_of(records: &[Record]) -> [u8; 8] {
    let marked = records.iter().filter(|record| is_marked(record.key));
    marked.fold(0u64, |sum, record| sum.wrapping_add(record.hash)).to_le_bytes()
}

pub fn within<'a>(records: &'a [Record], range: &Range<u64>) -> &'a [Record] {
    let index = |place| records.partition_point(|record| record.place < place);
    &records[index(range.start)..index(range.end)]
}

/// Multiples of the fan-out fill the leaves, where most of the probes are. No range keeps much over half, as one that
/// gains a record in every round trip would then never get smaller.
fn places_in_each_range(places: usize) -> usize {
    const FAN_OUT: usize = Remark::RANGES_MAX;
    if places <= FAN_OUT { 1 } else { (places.div_ceil(FAN_OUT * FAN_OUT) * FAN_OUT).min(places.div_ceil(2)) }
}

impl Probe {
    pub fn new(section: Section, whole: Range<u64>, records: &[Record], split: bool) -> Self {
        let places = || records.chunk_by(|one, other| one.place == other.place).map(|there| there[0].place);
        let step = if split { places_in_each_range(places().count()) } else { places().count().max(1) };
        let mut start = whole.start;
        let ends = places().step_by(step).skip(1).chain([whole.end]);
        let ranges = ends.map(|end| std::mem::replace(&mut start, end)..end);
        let ranges = ranges.map(|range| (range.clone(), digest(within(records, &range), &range))).collect();
        let leaf = step == 1;
        Self {
            section,
            leaf,
            ranges,
            asked_about: if leaf { records.to_vec() } else { Vec::new() },
            cards: count_cards(records),
        }
    }

    pub fn from_wire(section: Section, leaf: bool, mut start: u64, widths: Vec<(u64, [u8; 4])>) -> Self {
        let range = |(width, digest): (u64, _)| {
            let end = start.saturating_add(width.wrapping_sub(1));
            (std::mem::replace(&mut start, end)..end, digest)
        };
        Self { section, leaf, ranges: widths.into_iter().map(range).collect(), asked_about: Vec::new(), cards: 0 }
    }

    pub fn ranges(&self) -> impl Iterator<Item = &Range<u64>> {
        self.ranges.iter().map(|(range, _)| range)
    }

    /// Whether asking about each of its few ranges at once would be quicker than waiting for its verdict.
    /// `is_dense` is whether most of the ranges around it have differed.
    pub fn is_worth_skipping(&self, round_trip: Time, is_dense: bool) -> bool {
        let most = if is_dense { SKIPPED_MAX } else { SKIPPED_MAX.min((round_trip / TRIP_PER_RANGE) as usize) };
        !self.leaf && !self.is_answered_in_full() && (2..=most).contains(&self.ranges.len())
    }

    /// Whether a short range that differs is sent whole. On a net, one broadcast of its cards takes less air than each station's
    /// search of them.
    pub fn is_answered_in_full(&self) -> bool {
        self.section == Section::OtherTeams && self.ranges.len() > 1
    }

    /// How many more cards its span has, now that it has these records.
    pub fn cards_gained(&self, records: &[Record]) -> usize {
        count_cards(records).saturating_sub(self.cards)
    }

    pub fn span(&self) -> Range<u64> {
        self.ranges.first().zip(self.ranges.last()).map_or(0..0, |(first, last)| first.0.start..last.0.end)
    }

    pub fn to_wire(&self, asker: Asker) -> Remark {
        // Each width is sent as one more, so that a range which runs to the end takes one byte and not ten.
        let width = |range: &Range<u64>| if range.end == u64::MAX { 0 } else { range.end - range.start + 1 };
        let ranges = self.ranges.iter().map(|(range, digest)| (width(range), *digest)).collect();
        Remark::Probe { section: self.section, leaf: self.leaf, from: self.span().start, ranges, asker }
    }

    /// The verdict of the side that holds `records`, and those of them that it must send.
    pub fn answer(&self, serial: u32, records: &[Record]) -> (Verdict, Vec<Record>) {
        let mut verdict = Verdict { probe: serial, differs: 0, empty: 0, is_early: false };
        let mut owed = Vec::new();
        for (index, (range, theirs)) in self.ranges.iter().enumerate() {
            let records = within(records, range);
            if digest(records, range) == *theirs {
                continue;
            }
            let is_theirs = |record: &Record| self.leaf && digest(&[*record], range) == *theirs;
            verdict.differs |= u16::from(!records.iter().any(is_theirs)) << index;
            verdict.empty |= u16::from(records.is_empty()) << index;
            let goes_whole = self.is_answered_in_full() && records.len() <= WHOLE_RANGE_MAX;
            owed.extend(records.iter().filter(|record| (self.leaf || goes_whole) && !is_theirs(record)));
        }
        (verdict, owed)
    }

    /// Those of `records` that it shows its sender to have.
    pub fn agreed<'a>(&'a self, records: &'a [Record]) -> impl Iterator<Item = &'a Record> {
        let agreed = self.ranges.iter().filter(|(range, theirs)| digest(within(records, range), range) == *theirs);
        agreed.flat_map(|(range, _)| within(records, range))
    }

    /// A verdict on a leaf says nothing of a record that has come since. Most of those are its own answer, and the rest
    /// are on their way up already.
    pub fn covers(&self, record: &Record) -> bool {
        // A command's place is the same for each of its parts.
        let is_same = |asked: &Record| {
            asked.place == record.place && (asked.key == record.key || !matches!(record.key, Key::Command(..)))
        };
        !self.leaf || self.asked_about.iter().any(is_same)
    }

    pub fn findings(&self, verdict: Verdict) -> impl Iterator<Item = Finding<'_>> {
        let differing = self.ranges.iter().enumerate().filter(move |(index, _)| verdict.differs >> index & 1 == 1);
        differing.map(move |(index, (range, sent))| Finding {
            range,
            is_final: self.leaf || verdict.empty >> index & 1 == 1,
            sent: *sent,
        })
    }
}

/// A range that a verdict says differs.
pub struct Finding<'a> {
    pub range: &'a Range<u64>,
    /// Whether the other side lacks all that we hold there. Otherwise the range must be split.
    pub is_final: bool,
    sent: [u8; 4],
}

impl Finding<'_> {
    /// Whether these are still the records that were asked about.
    pub fn is_about(&self, records: &[Record]) -> bool {
        digest(records, self.range) == self.sent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_that_gains_records_while_it_is_split_still_comes_to_leaves() {
        for whole in 1..5_000 {
            let (mut places, mut trips) = (whole, 1);
            while places_in_each_range(places) > 1 {
                assert!(places.div_ceil(places_in_each_range(places)) <= Remark::RANGES_MAX);
                (places, trips) = (places_in_each_range(places) + 2, trips + 1);
                assert!(trips <= 5, "{whole} places");
            }
        }
    }
}
