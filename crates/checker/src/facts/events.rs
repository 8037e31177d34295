//! Every event that a device was asked to save. There may be a hundred million, so each is small.

use std::collections::BTreeMap;
use std::ops::Range;

use echelon_api::{CLEAR_KIND, Emitted, EventClass, NewEvent, Position, Readings, is_mayday_kind};
use echelon_incident::{Catalogue, NodeId};
use smallvec::SmallVec;

use super::shown::Holding;
use super::{Call, Fate, Setup};
use crate::findings::Findings;
use crate::history::Micros;
use crate::report::Promise;
use crate::rows::Rows;
use crate::spans::NEVER;
use crate::time::Secs;

/// A position in steps of 0.00001 degree.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Spot([i32; 2]);

impl Spot {
    const STEPS_PER_DEGREE: f64 = 1e5;
    const METRES_PER_STEP: f64 = 1.112;
    /// How far a saturated link may round a position.
    const ROUNDING_METRES_MAX: f64 = 10.0;
    /// Saves the four bytes of an `Option`.
    const NOWHERE: Self = Self([i32::MIN; 2]);

    pub fn new(position: Position) -> Self {
        Self([position.lat, position.lon].map(|degrees| (degrees * Self::STEPS_PER_DEGREE).round() as i32))
    }

    pub fn degrees(self) -> Position {
        let [lat, lon] = self.0.map(|steps| f64::from(steps) / Self::STEPS_PER_DEGREE);
        Position { lat, lon }
    }

    pub fn rounds_to(self, other: Self) -> bool {
        let [north, east] = [0, 1].map(|axis| f64::from(self.0[axis]) - f64::from(other.0[axis]));
        let east = east * (f64::from(self.0[0]) / Self::STEPS_PER_DEGREE).to_radians().cos();
        north.hypot(east) * Self::METRES_PER_STEP <= Self::ROUNDING_METRES_MAX
    }
}

impl std::fmt::Display for Spot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Position { lat, lon } = self.degrees();
        write!(f, "({lat:.5}, {lon:.5})")
    }
}

/// Readings as their place in the catalogue and their steps, in catalogue order.
pub type Steps = SmallVec<[(usize, i32); 4]>;

/// Readings that the catalogue lacks are left out.
pub fn quantise(catalogue: &Catalogue, readings: &Readings) -> Steps {
    let known = readings.iter().filter_map(|(name, &value)| {
        let index = usize::from(catalogue.reading(name)?);
        Some((index, catalogue.readings[index].quantise(value)?))
    });
    let mut steps: Steps = known.collect();
    steps.sort_unstable();
    steps
}

#[derive(Debug, Clone, Copy)]
pub struct Sample {
    pub sent: Micros,
    /// How long the call took, or `u32::MAX`.
    took: u32,
    spot: Spot,
    /// Which readings it has, and where their values start.
    mask: u32,
    offset: u32,
    /// The low bits of its number, enough to order calls that overlapped.
    rank: u16,
    pub class: EventClass,
    pub fate: Fate,
}

impl Sample {
    fn to_row(self) -> [i64; 8] {
        let Self { sent, took, spot: Spot([lat, lon]), mask, offset, rank, class, fate } = self;
        let flags = (fate as i64) << 1 | i64::from(class == EventClass::Critical);
        [sent as i64, took.into(), lat.into(), lon.into(), mask.into(), offset.into(), rank.into(), flags]
    }

    #[inline]
    fn from_row([sent, took, lat, lon, mask, offset, rank, flags]: [i64; 8]) -> Self {
        Self {
            sent: sent as Micros,
            took: took as u32,
            spot: Spot([lat as i32, lon as i32]),
            mask: mask as u32,
            offset: offset as u32,
            rank: rank as u16,
            class: if flags & 1 == 1 { EventClass::Critical } else { EventClass::Telemetry },
            fate: [Fate::Saved, Fate::Unknown, Fate::Refused][flags as usize >> 1],
        }
    }

    pub fn done(&self) -> Micros {
        if self.took == u32::MAX { NEVER } else { self.sent + Micros::from(self.took) }
    }

    pub fn spot(&self) -> Option<Spot> {
        (self.spot != Spot::NOWHERE).then_some(self.spot)
    }

    /// Whether both were saved, and this one certainly later.
    pub fn outranks(&self, other: &Self) -> bool {
        let comparable = self.class == other.class && self.fate == Fate::Saved && other.fate == Fate::Saved;
        let overlapped = self.sent <= other.done() && other.sent <= self.done();
        comparable && overlapped && self.rank.wrapping_sub(other.rank) as i16 > 0
    }
}

/// What only some events have.
#[derive(Debug, Clone)]
pub struct Detail {
    pub due: Micros,
    pub label: Option<String>,
    pub kind: Option<String>,
    pub text: Option<String>,
    /// It clears a mayday, so the node writes its text.
    pub is_clearing: bool,
}

impl Detail {
    pub fn is_mayday(&self) -> bool {
        self.kind.as_deref().is_some_and(is_mayday_kind)
    }
}

/// One device's events, in the order of the calls.
#[derive(Debug, Clone, Default)]
pub struct Emissions {
    samples: Rows<8>,
    values: Rows<1>,
    /// For critical events, and those with a kind or text.
    pub details: BTreeMap<usize, Detail>,
    /// The samples whose outcome is unknown.
    pub doubtful: Vec<usize>,
    /// Of the calls that returned.
    pub longest_call: Micros,
    /// The readings that it was ever given, as bits.
    pub mask: u32,
    pub logs: Vec<Log>,
}

impl Emissions {
    pub fn count(&self) -> usize {
        self.samples.len()
    }

    #[inline]
    pub fn sample(&self, index: usize) -> Sample {
        Sample::from_row(self.samples.get(index))
    }

    pub fn samples(&self, indices: Range<usize>) -> impl DoubleEndedIterator<Item = Sample> + Clone + '_ {
        indices.map(|index| self.sample(index))
    }

    pub fn all(&self) -> impl DoubleEndedIterator<Item = Sample> + Clone + '_ {
        self.samples(0..self.count())
    }

    pub fn readings(&self, sample: &Sample) -> impl Iterator<Item = (usize, i32)> + use<'_> {
        let mask = sample.mask;
        let kinds = (0..(u32::BITS - mask.leading_zeros()) as usize).filter(move |kind| mask >> kind & 1 == 1);
        kinds.zip(sample.offset as usize..).map(|(kind, place)| (kind, self.values.get(place)[0] as i32))
    }

    pub fn reading(&self, sample: &Sample, kind: usize) -> Option<i32> {
        self.readings(sample).find(|reading| reading.0 == kind).map(|reading| reading.1)
    }

    /// How many calls were sent by `at`.
    pub fn sent_by(&self, at: Micros) -> usize {
        self.sent_before(at.saturating_add(1))
    }

    pub fn sent_before(&self, at: Micros) -> usize {
        self.samples.count_below(at.try_into().unwrap_or(i64::MAX))
    }

    fn end(&mut self, index: usize, call: Call, number: u64) -> Sample {
        self.doubtful.retain(|&doubtful| doubtful != index);
        self.longest_call = self.longest_call.max(call.done - call.sent);
        let took = (call.done - call.sent).try_into().unwrap_or(u32::MAX);
        let sample = Sample { took, fate: call.fate, rank: number as u16, ..self.sample(index) };
        self.samples.set(index, sample.to_row());
        sample
    }
}

#[derive(Debug, Clone)]
pub struct Log {
    pub name: String,
    pub class: EventClass,
    /// For each number from 1, its sample less the number, which seldom changes; or `UNKNOWN`.
    samples: Rows<1>,
    pub holdings: Vec<Holding>,
}

impl Log {
    const UNKNOWN: i64 = i64::MIN;

    pub fn sample(&self, number: u64) -> Option<usize> {
        let [lead] =
            (1..=self.samples.len() as u64).contains(&number).then(|| self.samples.get(number as usize - 1))?;
        (lead != Self::UNKNOWN).then(|| (number as i64 + lead) as usize)
    }

    /// Each number that is known, with its sample.
    pub fn numbered(&self) -> impl DoubleEndedIterator<Item = (u64, usize)> + '_ {
        (1..=self.samples.len() as u64).filter_map(|number| Some((number, self.sample(number)?)))
    }

    /// `number` must be from 1 to the count of the device's calls.
    pub fn assign(&mut self, number: u64, sample: usize) {
        (self.samples.len()..number as usize).for_each(|_| self.samples.push([Self::UNKNOWN]));
        self.samples.set(number as usize - 1, [sample as i64 - number as i64]);
    }
}

pub struct Events {
    devices: Vec<Emissions>,
    pub saved: u64,
    pub refused: u64,
}

impl Events {
    pub fn new(nodes: usize) -> Self {
        Self { devices: vec![Emissions::default(); nodes], saved: 0, refused: 0 }
    }

    pub fn of(&self, device: NodeId) -> &Emissions {
        &self.devices[device.0 as usize]
    }

    pub fn of_mut(&mut self, device: NodeId) -> &mut Emissions {
        &mut self.devices[device.0 as usize]
    }

    /// The place of a log in its device's list, to which it is added if it is new.
    pub fn log(&mut self, device: NodeId, name: &str, class: EventClass) -> usize {
        let logs = &mut self.devices[device.0 as usize].logs;
        if let Some(place) = logs.iter().rposition(|log| log.class == class && log.name == name) {
            return place;
        }
        logs.push(Log { name: name.to_owned(), class, samples: Rows::default(), holdings: Vec::new() });
        logs.len() - 1
    }

    pub fn call(&mut self, setup: &Setup, call: Call, due: Micros, label: Option<&String>, event: &NewEvent) -> usize {
        let device = self.of_mut(call.node);
        let (index, readings) = (device.samples.len(), quantise(&setup.header.catalogue, &event.readings));
        let mask = readings.iter().fold(0, |mask, reading| mask | 1 << reading.0);
        let class = if event.kind.as_deref().is_some_and(is_mayday_kind) { EventClass::Critical } else { event.class };
        let sample = Sample {
            sent: call.sent,
            took: u32::MAX,
            spot: event.position.map_or(Spot::NOWHERE, Spot::new),
            mask,
            offset: device.values.len() as u32,
            rank: 0,
            class,
            fate: Fate::Unknown,
        };
        device.samples.push(sample.to_row());
        device.mask |= mask;
        readings.iter().for_each(|&(_, steps)| device.values.push([steps.into()]));
        device.doubtful.push(index);
        if event.class == EventClass::Critical || event.kind.is_some() || event.text.is_some() {
            let detail = Detail {
                due,
                label: label.cloned(),
                kind: event.kind.clone(),
                text: event.text.clone(),
                is_clearing: false,
            };
            device.details.insert(index, detail);
        }
        index
    }

    /// A device's own clearing of a mayday may save an event, whose number no reply gives.
    pub fn call_clearing(&mut self, setup: &Setup, call: Call, due: Micros, reason: &str) -> usize {
        let event = NewEvent { kind: Some(CLEAR_KIND.to_owned()), ..NewEvent::mayday(reason.to_owned(), None) };
        let index = self.call(setup, call, due, None, &event);
        self.of_mut(call.node).details.entry(index).and_modify(|detail| detail.is_clearing = true);
        index
    }

    pub fn refuse(&mut self, call: Call, index: usize) {
        self.refused += 1;
        self.of_mut(call.node).end(index, call, 0);
    }

    pub fn save(&mut self, setup: &Setup, call: Call, index: usize, emitted: &Emitted, findings: &mut Findings) {
        self.saved += 1;
        let number = emitted.number;
        let class = self.of_mut(call.node).end(index, call, number).class;
        let log = self.log(call.node, &emitted.log, class);
        let device = self.of_mut(call.node);
        let fresh = (1..=device.samples.len() as u64).contains(&number) && device.logs[log].sample(number).is_none();
        if findings.check(Promise::CaughtUp, fresh, || {
            let (name, log, at) = (setup.tree.name(call.node), &emitted.log, Secs(call.done));
            format!("{name} at {at} gave an event number {number} of log {log}, which is taken or out of sequence")
        }) {
            device.logs[log].assign(number, index);
        }
    }
}
