//! The last few minutes of whole telemetry, kept to send on and to fill in short outages.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use echelon_crdt::{SECOND, Sample, Time, TrackId};
use echelon_incident::Tier;

pub struct Recent {
    samples: BTreeMap<(TrackId, u32), Sample>,
    arrivals: VecDeque<(Time, TrackId, u32)>,
    bytes: usize,
    bytes_max: usize,
}

/// About what a sample takes in memory, with its keys.
fn weight(sample: &Sample) -> usize {
    128 + sample.note.as_ref().and_then(|note| note.text.as_ref()).map_or(0, String::len)
}

impl Recent {
    /// An outage of 60 s, the time to notice its end, and the time to drain what it held back.
    pub const KEPT_FOR: Time = 180 * SECOND;

    pub fn new(tier: Tier) -> Self {
        // Above a strike team, more than this would never fit the uplink.
        let bytes_max = match tier {
            Tier::Device => 768 << 10,
            Tier::Crew | Tier::Strike => 2 << 20,
            Tier::Division | Tier::Ic => 4 << 20,
        };
        Self { samples: BTreeMap::new(), arrivals: VecDeque::new(), bytes: 0, bytes_max }
    }

    /// Returns whether it is new here.
    pub fn insert(&mut self, now: Time, track: TrackId, number: u32, sample: &Sample) -> bool {
        if self.samples.contains_key(&(track, number)) {
            return false;
        }
        self.samples.insert((track, number), sample.clone());
        self.arrivals.push_back((now, track, number));
        self.bytes += weight(sample);
        self.drop_old(now);
        true
    }

    pub fn drop_old(&mut self, now: Time) {
        while let Some((_, track, number)) =
            self.arrivals.pop_front_if(|(at, ..)| now - *at > Self::KEPT_FOR || self.bytes > self.bytes_max)
        {
            self.bytes -= self.samples.remove(&(track, number)).as_ref().map_or(0, weight);
        }
    }

    pub fn range(&self, track: TrackId, numbers: Range<u32>) -> impl DoubleEndedIterator<Item = (u32, &Sample)> {
        self.samples.range((track, numbers.start)..(track, numbers.end)).map(|(&(_, number), sample)| (number, sample))
    }

    pub fn all(&self) -> impl Iterator<Item = (TrackId, u32)> + '_ {
        self.samples.keys().copied()
    }
}
