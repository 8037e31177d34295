//! One step of a comparison: digests of adjoining ranges of records, and the other side's verdict on them.

mod list;

use std::ops::Range;

use echelon_crdt::{MILLISECOND, Time};

use self::list::{List, PLACES_MAX, by_place};
use super::Record;
use crate::peer::Key;
use crate::wire::{Asker, Form, Remark, Section, Verdict};

/// The most that a round has under way at once on a short link.
pub const PROBES_MAX: usize = 8;
/// A peer that asks far more than a round ever does, and acknowledges nothing, must not fill our memory with answers.
pub const ANSWERS_MAX: usize = 32 * PROBES_MAX;

/// A few times what a probe takes on the air.
const TRIP_PER_RANGE: Time = 300 * MILLISECOND;

/// So many lists take less of a net's air than the further round trip of a search would.
const LISTS_MAX: usize = 3;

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
    /// A list is a leaf too. Only one of our own has ranges, which are its places in the order of their prints.
    list: Option<List>,
}

fn count_cards(records: &[Record]) -> usize {
    records.iter().filter(|record| matches!(record.key, Key::Card(_))).count()
}

/// Salted with its range, so that records whose hashes collide in one split are told apart in the next.
fn digest(records: &[Record], range: &Range<u64>) -> [u8; 4] {
    salted_sum(records, range.end).to_le_bytes()
}

fn salted_sum(records: &[Record], salt: u64) -> u32 {
    let sum = records.iter().fold(0u64, |sum, record| sum.wrapping_add(record.hash));
    (sum.wrapping_mul(salt.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1) >> 32) as u32
}

/// One more than it is, so that a range which runs to the end takes one byte and not ten.
fn width_of(range: &Range<u64>) -> u64 {
    if range.end == u64::MAX { 0 } else { range.end - range.start + 1 }
}

fn range_from(start: u64, width: u64) -> Range<u64> {
    start..start.saturating_add(width.wrapping_sub(1))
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
        let places = || by_place(records).map(|there| there[0].place);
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
            list: None,
        }
    }

    /// Lists that cover the range between them. There are none if it has too many places, or so few that a leaf is shorter.
    pub fn lists(section: Section, whole: Range<u64>, records: &[Record], salt: u8) -> Vec<Self> {
        let places = Vec::from_iter(by_place(records).map(|there| there[0].place));
        // Few of these cards ever differ, and no one is waiting for them.
        let most = if section == Section::OtherTeams && whole == (0..u64::MAX) { 1 } else { LISTS_MAX };
        if !(2..=most * PLACES_MAX).contains(&places.len()) {
            return Vec::new();
        }
        let step = places.len().div_ceil(places.len().div_ceil(PLACES_MAX));
        let mut start = whole.start;
        let list = |end| {
            let span = std::mem::replace(&mut start, end)..end;
            let records = within(records, &span);
            let (list, places) = List::new(span, records, salt);
            let ranges = places.into_iter().map(|place| place..place + 1);
            let ranges = ranges.map(|range| (range.clone(), digest(within(records, &range), &range))).collect();
            Self { section, leaf: true, ranges, asked_about: records.to_vec(), cards: 0, list: Some(list) }
        };
        places.into_iter().step_by(step).skip(1).chain([whole.end]).map(list).collect()
    }

    /// `None` for a list that is too long.
    pub fn from_wire(section: Section, form: Form, mut start: u64, widths: Vec<(u64, [u8; 4])>) -> Option<Self> {
        let leaf = form != Form::Digests;
        let list = match form {
            Form::List { width, salt, prints } => Some(List::unpack(range_from(start, width), salt, &prints)?),
            Form::Digests | Form::Leaf => None,
        };
        let range = |(width, digest): (u64, _)| {
            let range = range_from(start, width);
            start = range.end;
            (range, digest)
        };
        let ranges = widths.into_iter().map(range).collect();
        Some(Self { section, leaf, ranges, asked_about: Vec::new(), cards: 0, list })
    }

    pub fn is_list(&self) -> bool {
        self.list.is_some()
    }

    pub fn ranges(&self) -> impl Iterator<Item = &Range<u64>> {
        self.ranges.iter().map(|(range, _)| range)
    }

    /// Whether asking about each of its few ranges at once would be quicker than waiting for its verdict.
    /// `is_dense` is whether most of the ranges around it have differed.
    pub fn is_worth_skipping(&self, round_trip: Time, is_dense: bool) -> bool {
        let most = if is_dense { SKIPPED_MAX } else { SKIPPED_MAX.min((round_trip / TRIP_PER_RANGE) as usize) };
        !self.leaf && (2..=most).contains(&self.ranges.len())
    }

    /// How many more cards its span has, now that it has these records.
    pub fn cards_gained(&self, records: &[Record]) -> usize {
        count_cards(records).saturating_sub(self.cards)
    }

    pub fn span(&self) -> Range<u64> {
        if let Some(list) = &self.list {
            return list.span.clone();
        }
        self.ranges.first().zip(self.ranges.last()).map_or(0..0, |(first, last)| first.0.start..last.0.end)
    }

    pub fn to_wire(&self, asker: Asker) -> Remark {
        let form = match &self.list {
            Some(list) => Form::List { width: width_of(&list.span), salt: list.salt, prints: list.pack() },
            None if self.leaf => Form::Leaf,
            None => Form::Digests,
        };
        let ranges = self.ranges.iter().filter(|_| self.list.is_none());
        let ranges = ranges.map(|(range, digest)| (width_of(range), *digest)).collect();
        Remark::Probe { section: self.section, form, from: self.span().start, ranges, asker }
    }

    /// The verdict of the side that holds `records`, and those of them that it must send.
    pub fn answer(&self, serial: u32, records: &[Record]) -> (Verdict, Vec<Record>) {
        if let Some(list) = &self.list {
            return list.answer(serial, records);
        }
        let mut verdict = Verdict { probe: serial, differs: 0, detail: 0, is_early: false };
        let mut owed = Vec::new();
        for (index, (range, theirs)) in self.ranges.iter().enumerate() {
            let records = within(records, range);
            if digest(records, range) == *theirs {
                continue;
            }
            let is_theirs = |record: &Record| self.leaf && digest(&[*record], range) == *theirs;
            verdict.differs |= u64::from(!records.iter().any(is_theirs)) << index;
            verdict.detail |= u32::from(records.is_empty()) << index;
            owed.extend(records.iter().filter(|record| self.leaf && !is_theirs(record)));
        }
        (verdict, owed)
    }

    /// Whether a verdict may have missed a difference, as two prints of our list were alike.
    pub fn is_in_doubt(&self, verdict: Verdict) -> bool {
        let is_agreed = |record: &&Record| self.findings(verdict).all(|it| !it.range.contains(&record.place));
        let agreed = || Vec::from_iter(self.asked_about.iter().filter(is_agreed).copied());
        self.list.as_ref().is_some_and(|list| !list.is_settled_by(verdict, &agreed()))
    }

    /// Those of `records` that it shows its sender to have.
    pub fn agreed(&self, records: &[Record]) -> Vec<Record> {
        if let Some(list) = &self.list {
            let [agreed, _] = list.sort(records);
            return agreed;
        }
        let agreed = self.ranges.iter().filter(|(range, theirs)| digest(within(records, range), range) == *theirs);
        agreed.flat_map(|(range, _)| within(records, range)).copied().collect()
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
            is_final: self.leaf || verdict.detail >> index & 1 == 1,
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
