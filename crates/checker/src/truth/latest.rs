//! What a device's latest values and tally of events may be at the check.

use std::ops::RangeInclusive;

use echelon_incident::NodeId;

use crate::chart::TOP;
use crate::facts::events::{Emissions, Log, Sample, Spot};
use crate::facts::faults::NodeFaults;
use crate::facts::{Facts, Fate};

/// The values that something may have. There is one, unless calls overlapped, went unanswered or were lost.
#[derive(Debug, Clone)]
pub struct Choice<T> {
    pub values: Vec<T>,
    /// If not, it may have no value at all.
    pub certain: bool,
}

impl<T: PartialEq> Choice<T> {
    pub fn allows(&self, shown: Option<T>) -> bool {
        shown.map_or(!self.certain, |shown| self.values.contains(&shown))
    }
}

pub struct Latest {
    pub spot: Choice<Spot>,
    /// By place in the catalogue, for the readings that the device was ever given.
    pub readings: Vec<(usize, Choice<i32>)>,
    pub events: RangeInclusive<u64>,
}

pub fn is_durable(sample: &Sample, faults: &NodeFaults) -> bool {
    sample.fate == Fate::Saved && faults.keeps(sample.done())
}

fn choice<T>(emissions: &Emissions, faults: &NodeFaults, value: impl Fn(&Sample) -> Option<T>) -> Choice<T> {
    let has_value = |sample: &Sample| sample.fate != Fate::Refused && value(sample).is_some();
    let mut durable = emissions.all().rev().filter(has_value).filter(|sample| is_durable(sample, faults));
    let newest = durable.next();
    let cutoff = newest.map_or(0, |newest| newest.sent);
    let rivals: Vec<_> = newest.into_iter().chain(durable.take_while(|sample| sample.done() >= cutoff)).collect();
    let candidates = emissions.all().filter(|sample| faults.over_by(sample.sent, sample.done()) >= cutoff);
    let unbeaten = candidates.filter(has_value).filter(|sample| !rivals.iter().any(|rival| rival.outranks(sample)));
    Choice { values: unbeaten.filter_map(|sample| value(&sample)).collect(), certain: newest.is_some() }
}

impl Latest {
    pub fn new(facts: &Facts, device: NodeId) -> Self {
        let (emissions, faults) = (facts.events.of(device), facts.faults.of(device));
        let kinds = (0..u32::BITS as usize).filter(|kind| emissions.mask >> kind & 1 == 1);
        let readings = kinds.map(|kind| (kind, choice(emissions, faults, |sample| emissions.reading(sample, kind))));
        // A radio that was replaced takes its events out of the tally.
        let own_from =
            emissions.sent_before(faults.losses.iter().rfind(|loss| loss.is_new_radio).map_or(0, |loss| loss.started));
        let is_own = |log: &&Log| own_from == 0 || log.numbered().any(|(_, index)| index >= own_from);
        // What `ic` ends up showing was saved, whatever became of the call or the disk.
        let least = emissions.logs.iter().filter(is_own).map(|log| {
            let durable = log.numbered().rfind(|&(_, index)| is_durable(&emissions.sample(index), faults));
            let shown = log.holding(TOP).map_or(0, |holding| holding.final_covered.total());
            shown.max(durable.map_or(0, |(number, _)| number))
        });
        let most =
            emissions.samples(own_from..emissions.count()).filter(|sample| sample.fate != Fate::Refused).count() as u64;
        Self {
            spot: choice(emissions, faults, Sample::spot),
            readings: readings.collect(),
            events: least.sum::<u64>().min(most)..=most,
        }
    }
}
