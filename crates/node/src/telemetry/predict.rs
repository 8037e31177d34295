//! What both ends of a link expect of a device's next report, having seen the same ones before it.
//!
//! Nothing here knows what a reading means, or what kind of device gave it.

use smallvec::SmallVec;

use crate::coding::{Channel, Coded, Spread};

/// A trend is that of about this many ticks, and an error's size that of about this many reports.
const TREND_TICKS: f32 = 200.0;
const ERROR_REPORTS: u8 = 4;
/// An error this many times the usual is a turn or a jump. It ends the trend, and says little of later errors.
const SURPRISE: f32 = 3.5;
/// A guess at the first change of any series, in steps.
const FIRST_CHANGE: f32 = 10.0;

/// A running mean of magnitudes.
#[derive(Debug, Clone, Copy, Default)]
pub struct Size {
    mean: f32,
    seen: u8,
}

impl Size {
    fn spread(self, at_first: f32) -> Spread {
        match self.seen {
            0 => Spread::roughly(at_first),
            seen => Spread { typical: self.mean + 0.1 + 1.0 / f32::from(seen * seen), doubt: 0.12 / f32::from(seen) },
        }
    }

    /// Returns whether it was a surprise.
    fn learn(&mut self, magnitude: f32) -> bool {
        let limit = if self.seen < 3 { f32::MAX } else { SURPRISE * (self.mean + 1.0) };
        self.seen = (self.seen + 1).min(ERROR_REPORTS);
        self.mean += (magnitude.min(limit) - self.mean) / f32::from(self.seen);
        magnitude > limit
    }

    pub fn unsigned(&mut self, channel: &mut impl Channel, at_first: f32, value: u32) -> Coded<u32> {
        let value = channel.unsigned(self.spread(at_first), value)?;
        self.learn(value as f32);
        Ok(value)
    }

    /// Codes a number of grains.
    pub fn signed(&mut self, channel: &mut impl Channel, at_first: f32, grain: i32, grains: i32) -> Coded<i32> {
        let grains = channel.signed(self.spread(at_first).over(grain), grains)?;
        self.learn((grains as f32).abs() * grain as f32);
        Ok(grains)
    }
}

/// One number that changes over time. It is expected to hold, or to follow its trend, whichever has done better.
#[derive(Debug, Clone, Copy, Default)]
pub struct Series {
    /// The change for each tick, and how many ticks that is measured over.
    trend: f32,
    ticks: f32,
    holding: Size,
    following: Size,
}

impl Series {
    /// Codes its change over `span` ticks, as a number of grains.
    pub fn change(&mut self, channel: &mut impl Channel, span: u32, grain: i32, grains: i32) -> Coded<i32> {
        let (span, is_following) = (span as f32, self.following.seen > 0 && self.following.mean < self.holding.mean);
        let expected = self.trend * span;
        let (guess, errors) = if is_following { (expected, self.following) } else { (0.0, self.holding) };
        let guess = (guess / grain as f32).round() as i32;
        let grains =
            guess.wrapping_add(channel.signed(errors.spread(FIRST_CHANGE).over(grain), grains.wrapping_sub(guess))?);

        let change = grains as f32 * grain as f32;
        if self.holding.seen > 0 && self.following.learn((change - expected).abs()) {
            self.ticks = 0.0;
        }
        self.holding.learn(change.abs());
        self.trend = (self.trend * self.ticks + change) / (self.ticks + span).max(1.0);
        self.ticks = (self.ticks + span).min(TREND_TICKS);
        Ok(grains)
    }

    /// How far it strays between reports.
    pub fn spread(&self) -> Spread {
        self.holding.spread(FIRST_CHANGE)
    }
}

#[derive(Debug, Clone, Default)]
pub struct Model {
    /// The ticks of the sender's clock at the last event, and the last position.
    pub event_tick: Option<u16>,
    pub fix_tick: Option<u16>,
    /// How old events are when they are sent.
    pub age: Size,
    pub count: Series,
    pub axes: [Series; 2],
    readings: SmallVec<[(u8, Series); 1]>,
}

impl Model {
    pub fn reading(&mut self, place: u8) -> &mut Series {
        let index = self.readings.binary_search_by_key(&place, |&(known, _)| known).unwrap_or_else(|index| {
            self.readings.insert(index, (place, Series::default()));
            index
        });
        &mut self.readings[index].1
    }
}
