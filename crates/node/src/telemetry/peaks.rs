//! When a track's worst readings came, so that a range is given the worst of its own events and not of the whole start.
//!
//! A link's first entry for a track can't tell which events the peer has. So it lists each reading that nothing later has
//! equalled, and the peer takes the first of those that is past its own count. They are few, as each is milder than the last.
//!
//! A worst value is never milder than the truth, but it may be that of an event before the range. So each goes with a number that
//! its event is known to come after, and a range says when it can't prove its own.

use std::ops::Range;

use echelon_crdt::{Join, SECOND, Sample, Time, Track, TrackId, Values};
use echelon_incident::{Catalogue, NodeId};
use rustc_hash::FxHashMap;

use super::badness;
use crate::coding::{Channel, Coded, Malformed, Odds, Spread};

/// For each reading. Past this the two nearest in value become one, which makes no range look milder than it was.
const STEPS_MAX: usize = 8;
/// Those of a device that has been silent for this long are dropped.
const KEPT_FOR: Time = 3_600 * SECOND;

/// No event after the step before this one, up to the number `until`, is worse than `value`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Step {
    place: u8,
    until: u32,
    value: i32,
    /// An event after this number has that very value.
    after: u32,
}

/// The worst readings of some events.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Worst {
    pub values: Values,
    /// Each is the value of an event after this number. It says nothing while there are none.
    after: u32,
}

impl Worst {
    pub fn new(values: Values, after: u32) -> Self {
        Self { values, after }
    }

    /// Whether each is known to be the value of an event after the first `count`, and not just a bound on those.
    pub fn is_exact_after(&self, count: u32) -> bool {
        self.values.is_empty() || self.after >= count
    }

    pub fn join(&mut self, other: &Self) {
        let after = if self.values.is_empty() { other.after } else { self.after.min(other.after) };
        if self.values.join(&other.values) {
            self.after = after;
        }
    }
}

/// Of the first `count` telemetry events of one track. The steps are in order of place, and then of number.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Peaks {
    count: u32,
    steps: Vec<Step>,
}

/// The number, place and value of each step. Then, if known, how far before each number its event may lie.
pub type SavedPeaks = (Vec<(u32, u8, i32)>, Vec<u32>);

impl Peaks {
    /// With no knowledge of when any came.
    pub fn of(track: &Track) -> Self {
        let mut peaks = Self::default();
        peaks.add_range(0, track.snapshot.telemetry, &track.worst);
        peaks
    }

    /// Whether they make any range milder than the track alone would.
    pub fn add_to(&self, track: &Track) -> bool {
        let plain = Self::of(track);
        self.count != plain.count || self.to_saved().0 != plain.to_saved().0
    }

    pub fn to_saved(&self) -> SavedPeaks {
        self.steps.iter().map(|step| ((step.until, step.place, step.value), step.until - step.after)).unzip()
    }

    /// They are built afresh, so that a damaged row gives sound ones too.
    pub fn from_saved((steps, spans): SavedPeaks, track: &Track) -> Self {
        let (mut peaks, count) = (Self::default(), track.snapshot.telemetry);
        let mut saved: Vec<_> = steps.into_iter().zip(spans.into_iter().chain(std::iter::repeat(u32::MAX))).collect();
        saved.retain(|&((until, place, _), _)| until <= count && track.worst.get(place).is_some());
        saved.sort_unstable();
        for ((until, place, value), span) in saved {
            peaks.add_range(until.saturating_sub(span), until, &Values::from_iter([(place, value)]));
        }
        Self { count, ..peaks }
    }

    /// `worst` is that of the event `number`.
    pub fn add(&mut self, number: u32, worst: &Values) {
        self.add_range(number.saturating_sub(1), number, worst);
    }

    /// `worst` bounds the events that take the count to `until`, and each value is that of an event after `after`.
    fn add_range(&mut self, after: u32, until: u32, worst: &Values) {
        self.count = until;
        for (place, value) in worst.iter() {
            self.steps.retain(|step| step.place != place || step.value > value);
            let [first, end] = [false, true]
                .map(|is_end| self.steps.partition_point(|step| step.place < place || (is_end && step.place == place)));
            self.steps.reserve_exact(1);
            self.steps.insert(end, Step { place, until, value, after: after.min(until) });
            let fall = |&at: &usize| self.steps[at].value.abs_diff(self.steps[at + 1].value);
            if let Some(at) = (first..end).min_by_key(fall).filter(|_| end - first >= STEPS_MAX) {
                self.steps[at].until = self.steps.remove(at + 1).until;
            }
        }
    }

    /// The worst of the events after the first `count`.
    pub fn after(&self, count: u32) -> Worst {
        let mut worst = Worst::default();
        for step in self.steps.iter().filter(|step| step.until > count) {
            worst.join(&Worst::new(Values::from_iter([(step.place, step.value)]), step.after));
        }
        worst
    }

    /// Events after the first `count` are known to have these values.
    fn prove(&mut self, count: u32, values: impl Iterator<Item = (u8, i32)>) {
        for pair in values {
            let same = self.steps.iter_mut().find(|step| (step.place, step.value) == pair && step.until > count);
            same.into_iter().for_each(|step| step.after = step.after.max(count));
        }
    }

    /// Writes these, or reads them. Both ends have the track's count and its worst. Of a step's event, it tells only whether that is
    /// the step's last.
    pub(super) fn code(&self, channel: &mut impl Channel, count: u32, worst: &Values) -> Coded<Self> {
        let mut coded = Self { count, steps: Vec::new() };
        for (place, top) in worst.iter() {
            let ours = || self.steps.iter().filter(|step| step.place == place);
            let until = ours().filter(|step| step.value >= top).map(|step| step.until).next_back().unwrap_or(0);
            let until = count.checked_sub(channel.unsigned(Spread::roughly(30.0), count.saturating_sub(until))?);
            let mut last = Step { place, until: until.ok_or(Malformed)?, value: top, after: 0 };
            coded.steps.push(last);
            let milder: Vec<Step> = ours().filter(|step| step.value < top).copied().collect();
            let more =
                if last.until < count { channel.unsigned(Spread::roughly(3.0), milder.len() as u32)? } else { 0 };
            for index in 0..Some(more as usize).filter(|&more| more <= STEPS_MAX).ok_or(Malformed)? {
                let next = milder.get(index).unwrap_or(&last);
                let left = count - last.until;
                let ago = channel.unsigned(Spread::roughly(left as f32 / 3.0 + 1.0), count - next.until)?;
                let fall = channel.unsigned(Spread::roughly(20.0), last.value.abs_diff(next.value))?;
                let until = count.checked_sub(ago).ok_or(Malformed)?;
                last = Step { place, until, value: last.value.wrapping_sub_unsigned(fall), after: 0 };
                coded.steps.push(last);
            }
        }
        let mut odds = Odds::EVEN;
        for step in &mut coded.steps {
            let exact = Step { after: step.until.saturating_sub(1), ..*step };
            if channel.flag(&mut odds, self.steps.contains(&exact))? {
                *step = exact;
            }
        }
        Ok(coded)
    }
}

/// Those of one track, and when it last had news.
type Held = (TrackId, Time, Peaks);

#[derive(Default)]
pub struct AllPeaks {
    /// For each device, those of the track that last had news.
    latest: FxHashMap<NodeId, Held>,
    /// Those that another track has displaced. A start's last events may have yet to cross when the next one reports.
    earlier: FxHashMap<NodeId, Held>,
    /// Of the item that is being merged, the leaps whose worst readings are those of their own events.
    pub exact_leaps: Vec<(TrackId, Range<u32>)>,
}

impl AllPeaks {
    fn held(&self, id: TrackId, count: u32) -> Option<&Peaks> {
        let mut both = [&self.latest, &self.earlier].into_iter().filter_map(|all| all.get(&id.device));
        both.find(|(held, _, peaks)| *held == id && peaks.count == count).map(|(.., peaks)| peaks)
    }

    fn take(&mut self, id: TrackId) -> Option<Peaks> {
        let has_it = |all: &&mut FxHashMap<NodeId, Held>| all.get(&id.device).is_some_and(|held| held.0 == id);
        [&mut self.latest, &mut self.earlier].into_iter().find(has_it)?.remove(&id.device).map(|held| held.2)
    }

    /// It holds none of that track.
    fn put(&mut self, now: Time, id: TrackId, peaks: Peaks) {
        let displaced = self.latest.insert(id.device, (id, now, peaks));
        self.earlier.extend(displaced.map(|held| (id.device, held)));
    }

    /// From the disk, at a start.
    pub fn recall(&mut self, now: Time, id: TrackId, peaks: Peaks) {
        self.latest.insert(id.device, (id, now, peaks));
    }

    pub fn get(&self, id: TrackId, track: &Track) -> Peaks {
        self.held(id, track.snapshot.telemetry).cloned().unwrap_or_else(|| Peaks::of(track))
    }

    /// Takes those that a neighbour has sent, ahead of the delta that they came with.
    pub fn learn(&mut self, now: Time, id: TrackId, peaks: Peaks) {
        let ours = self.take(id).filter(|ours| ours.count >= peaks.count);
        self.put(now, id, ours.unwrap_or(peaks));
    }

    /// Follows a delta that takes a track past `known`, and returns the worst of the events that are new.
    pub fn advance(
        &mut self,
        now: Time,
        id: TrackId,
        known: &Track,
        delta: &Track,
        samples: &[Sample],
        catalogue: &Catalogue,
    ) -> Worst {
        let (from, to) = (known.snapshot.telemetry, delta.snapshot.telemetry);
        let held = self.held(id, to).is_some();
        let mut peaks = self.take(id).filter(|peaks| held || peaks.count == from).unwrap_or_else(|| Peaks::of(known));
        if !held {
            let folded = to - samples.len() as u32;
            if folded > from {
                let leap = self.exact_leaps.iter().find(|(leapt, counts)| *leapt == id && counts.end == folded);
                let after = leap.map_or(0, |(_, counts)| counts.start);
                // Where the leap starts before `from`, as after a lost acknowledgment, we may know that those events were milder.
                let before = peaks.after(after).values;
                peaks.add_range(after, folded, &delta.worst);
                peaks.prove(from, delta.worst.iter().filter(|&(place, value)| Some(value) > before.get(place)));
            }
            for (number, sample) in (folded.saturating_add(1)..=to).zip(samples).filter(|&(number, _)| number > from) {
                peaks.add(number, &badness(catalogue, &sample.readings));
            }
        }
        let records: Values =
            delta.worst.iter().filter(|&(place, value)| Some(value) > known.worst.get(place)).collect();
        peaks.prove(from, records.iter());
        if delta.snapshot.criticals == known.snapshot.criticals {
            let [newest, before] = [delta, known].map(|track| badness(catalogue, &track.snapshot.readings));
            peaks.prove(from, newest.iter().filter(|&(place, value)| before.get(place) != Some(value)));
        }
        let mut worst = peaks.after(from);
        self.put(now, id, peaks);
        // A new worst of the whole start must go on, even if a critical event brought it.
        worst.join(&Worst::new(records, 0));
        worst
    }

    pub fn forget(&mut self, device: NodeId) {
        self.latest.remove(&device);
        self.earlier.remove(&device);
    }

    pub fn drop_old(&mut self, now: Time) {
        for all in [&mut self.latest, &mut self.earlier] {
            all.retain(|_, (_, at, _)| now - *at < KEPT_FOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::coding::{Reader, Writer};

    proptest! {
        #[test]
        fn no_range_looks_milder_than_it_was_and_few_peaks_are_exact(values in proptest::collection::vec(-40..40, 1..80)) {
            let mut peaks = Peaks::default();
            (1..).zip(&values).for_each(|(number, &value)| peaks.add(number, &Values::from_iter([(4, value)])));
            let (count, mut writer) = (values.len() as u32, Writer::default());
            peaks.code(&mut writer, count, &peaks.after(0).values).unwrap();
            let bytes = writer.into_bytes();
            let read = Peaks::default().code(&mut Reader::new(&bytes).unwrap(), count, &peaks.after(0).values).unwrap();
            prop_assert_eq!(read.to_saved().0, peaks.to_saved().0);
            let mut track = Track { worst: peaks.after(0).values, ..Track::default() };
            track.snapshot.telemetry = count;
            prop_assert_eq!(&Peaks::from_saved(peaks.to_saved(), &track), &peaks);
            for from in 0..values.len() {
                let (worst, truth) = (read.after(from as u32), values[from..].iter().copied().max());
                let (shown, is_exact) = (worst.values.get(4), worst.is_exact_after(from as u32));
                prop_assert!((is_exact && shown == truth) || (!is_exact && values.len() > STEPS_MAX));
                prop_assert!(shown == truth || (shown > truth && values.len() > STEPS_MAX));
            }
        }
    }
}
