//! Three ways for the lower side of a link to find which records only one side holds, on a link that loses nothing.

use std::collections::{BTreeSet, VecDeque};

use echelon_node::resync::{PROBES_MAX, Probe, Record, within};
use echelon_node::wire::{Item, Remark, Section};

use crate::riblt::{Decoder, Encoder, SYMBOL_BYTES};

pub struct Outcome {
    /// Both directions together.
    pub bytes: usize,
    pub trips: usize,
    /// The hashes of the records that either side would then send.
    pub found: BTreeSet<u64>,
}

fn hashes(records: &[Record]) -> BTreeSet<u64> {
    records.iter().map(|record| record.hash).collect()
}

pub fn difference(lower: &[Record], upper: &[Record]) -> BTreeSet<u64> {
    &hashes(lower) ^ &hashes(upper)
}

fn size(value: &impl serde::Serialize) -> usize {
    postcard::to_stdvec(value).unwrap().len()
}

/// Each record's distance from the last, and two bytes for its version. The answer has a bit for each.
pub fn list(lower: &[Record], upper: &[Record]) -> Outcome {
    let mut last = 0;
    let entries: Vec<_> =
        lower.iter().map(|record| (record.place - std::mem::replace(&mut last, record.place), [0u8; 2])).collect();
    Outcome { bytes: size(&entries) + entries.len().div_ceil(8), trips: 1, found: difference(lower, upper) }
}

/// The node's own probes and verdicts, with as many under way at once as it allows.
pub fn ranges(lower: &[Record], upper: &[Record]) -> Outcome {
    let mut outcome = Outcome { bytes: 0, trips: 0, found: BTreeSet::new() };
    let mut unasked = VecDeque::from([(0..u64::MAX, false)]);
    while !unasked.is_empty() {
        outcome.trips += 1;
        for (range, split) in unasked.drain(..unasked.len().min(PROBES_MAX)).collect::<Vec<_>>() {
            let probe = Probe::new(Section::Orders, range.clone(), within(lower, &range), split);
            let (verdict, owed) = probe.answer(0, upper);
            let remarks = [probe.to_wire(Default::default()), Remark::Verdict(verdict)];
            outcome.bytes += remarks.map(|remark| size(&Item::Remark { serial: 0, remark })).iter().sum::<usize>();
            outcome.found.extend(hashes(&owed));
            for finding in probe.findings(verdict) {
                if finding.is_final {
                    outcome.found.extend(hashes(within(lower, finding.range)));
                } else {
                    unasked.push_back((finding.range.clone(), true));
                }
            }
        }
    }
    outcome
}

/// Symbols until the upper side has decoded them. It then asks for each record that it lacks, by four bytes of its hash.
pub fn rateless(lower: &[Record], upper: &[Record]) -> Outcome {
    let (mut encoder, mut decoder) = (Encoder::of(hashes(lower)), Decoder::against(hashes(upper)));
    let mut symbols = 1;
    while !decoder.take(encoder.next_symbol()) {
        symbols += 1;
    }
    let asked = decoder.found.difference(&hashes(upper)).count();
    Outcome { bytes: symbols * SYMBOL_BYTES + 4 * asked, trips: 1, found: decoder.found }
}
