//! A *list* has a short print of each place that its sender holds in a span. Its verdict settles the whole span, however much
//! differs and whatever changes meanwhile. A search by digests takes a round trip for each split, and on a net those are seconds apart.
//!
//! Prints are so short that two may be alike, which would hide a difference. So the verdict has a digest of the places that seemed
//! to agree. If that is not ours, the span is listed again with another salt.

use std::ops::Range;

use super::{Record, salted_sum};
use crate::wire::Verdict;

/// A verdict has a bit for each.
pub const PLACES_MAX: usize = u64::BITS as usize;
/// Prints are two to the power of this apart on average, and take a bit and a half more than this. One difference in 500 then
/// goes unseen at the first try, and a strike team's cards fit one frame.
const SPACING_BITS: u32 = 9;

pub struct List {
    pub span: Range<u64>,
    pub salt: u8,
    /// Sorted.
    prints: Vec<u32>,
}

pub fn by_place(records: &[Record]) -> impl Iterator<Item = &[Record]> {
    records.chunk_by(|one, other| one.place == other.place)
}

fn print(there: &[Record], salt: u8, count: usize) -> u32 {
    ((u64::from(salted_sum(there, salt.into())) * count as u64) >> (32 - SPACING_BITS)) as u32
}

impl List {
    /// Also returns the places, in the order of their prints.
    pub fn new(span: Range<u64>, records: &[Record], salt: u8) -> (Self, Vec<u64>) {
        let count = by_place(records).count();
        let mut all = Vec::from_iter(by_place(records).map(|there| (print(there, salt, count), there[0].place)));
        all.sort_unstable();
        let (prints, places) = all.into_iter().unzip();
        (Self { span, salt, prints }, places)
    }

    /// `None` if they are too many.
    pub fn unpack(span: Range<u64>, salt: u8, bytes: &[u8]) -> Option<Self> {
        let mut bits = bytes.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        let mut last = 0u32;
        let next = || {
            let high = bits.position(|bit| !bit)? as u32;
            let step = (0..SPACING_BITS).try_fold(high, |step, _| Some(step << 1 | u32::from(bits.next()?)))?;
            last = last.saturating_add(step);
            Some(last)
        };
        let prints = Vec::from_iter(std::iter::from_fn(next).take(PLACES_MAX + 1));
        (prints.len() <= PLACES_MAX).then_some(Self { span, salt, prints })
    }

    /// Each print's distance from the last, in a Rice code.
    pub fn pack(&self) -> Vec<u8> {
        let (mut bits, mut last) = (Vec::new(), 0);
        for step in self.prints.iter().map(|&print| print - std::mem::replace(&mut last, print)) {
            bits.extend(std::iter::repeat_n(true, (step >> SPACING_BITS) as usize).chain([false]));
            bits.extend((0..SPACING_BITS).rev().map(|bit| step >> bit & 1 == 1));
        }
        bits.chunks(8).map(|bits| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit))).collect()
    }

    /// Which of the prints are that of a place.
    fn like(&self, there: &[Record]) -> Range<usize> {
        let print = print(there, self.salt, self.prints.len());
        self.prints.partition_point(|&it| it < print)..self.prints.partition_point(|&it| it <= print)
    }

    /// For the side that holds `records`: those that seem to agree, and the others.
    pub fn sort(&self, records: &[Record]) -> [Vec<Record>; 2] {
        let mut sorted = [Vec::new(), Vec::new()];
        by_place(records).for_each(|there| sorted[usize::from(self.like(there).is_empty())].extend(there));
        sorted
    }

    /// That side's verdict, and the records that it must send.
    pub fn answer(&self, serial: u32, records: &[Record]) -> (Verdict, Vec<Record>) {
        let [agreed, owed] = self.sort(records);
        let bits = |prints: Range<usize>| prints.fold(0u64, |bits, at| bits | 1 << at);
        let differs = by_place(&agreed).fold(bits(0..self.prints.len()), |left, there| left & !bits(self.like(there)));
        (Verdict { probe: serial, differs, detail: self.check(&agreed), is_early: false }, owed)
    }

    fn check(&self, agreed: &[Record]) -> u32 {
        salted_sum(agreed, !u64::from(self.salt))
    }

    /// Whether the places that a verdict says nothing against, which hold these of our records, truly agree.
    pub fn is_settled_by(&self, verdict: Verdict, agreed: &[Record]) -> bool {
        verdict.detail == self.check(agreed)
    }
}
