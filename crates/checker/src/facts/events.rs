//! Every event that a device was asked to save. There may be a hundred million, so each is small.

use std::collections::{BTreeMap, HashMap};

use echelon_api::{Emitted, EventClass, NewEvent, Position, Readings};
use echelon_incident::{Catalogue, NodeId};

use super::shown::Holding;
use super::{Call, Fate, Setup};
use crate::findings::Findings;
use crate::history::Micros;
use crate::report::Promise;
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

    pub fn rounds_to(self, other: Self) -> bool {
        let [north, east] = [0, 1].map(|axis| f64::from(self.0[axis]) - f64::from(other.0[axis]));
        let east = east * (f64::from(self.0[0]) / Self::STEPS_PER_DEGREE).to_radians().cos();
        north.hypot(east) * Self::METRES_PER_STEP <= Self::ROUNDING_METRES_MAX
    }
}

impl std::fmt::Display for Spot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [lat, lon] = self.0.map(|steps| f64::from(steps) / Self::STEPS_PER_DEGREE);
        write!(f, "({lat:.5}, {lon:.5})")
    }
}

/// Readings as their place in the catalogue and their steps, in catalogue order. Others are left out.
pub fn quantise(catalogue: &Catalogue, readings: &Readings) -> Vec<(usize, i32)> {
    let kinds = catalogue.readings.iter().enumerate();
    kinds.filter_map(|(index, kind)| Some((index, kind.quantise(*readings.get(&kind.name)?)?))).collect()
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
}

/// One device's events, in the order of the calls.
#[derive(Debug, Clone, Default)]
pub struct Emissions {
    pub samples: Vec<Sample>,
    values: Vec<i32>,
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
    pub fn readings(&self, sample: &Sample) -> impl Iterator<Item = (usize, i32)> + use<'_> {
        let mask = sample.mask;
        let kinds = (0..(u32::BITS - mask.leading_zeros()) as usize).filter(move |kind| mask >> kind & 1 == 1);
        kinds.zip(self.values[sample.offset as usize..].iter().copied())
    }

    pub fn reading(&self, sample: &Sample, kind: usize) -> Option<i32> {
        self.readings(sample).find(|reading| reading.0 == kind).map(|reading| reading.1)
    }

    /// How many calls were sent by `at`.
    pub fn sent_by(&self, at: Micros) -> usize {
        self.samples.partition_point(|sample| sample.sent <= at)
    }

    fn end(&mut self, index: usize, call: Call) -> &mut Sample {
        self.doubtful.retain(|&doubtful| doubtful != index);
        self.longest_call = self.longest_call.max(call.done - call.sent);
        let sample = &mut self.samples[index];
        sample.took = (call.done - call.sent).try_into().unwrap_or(u32::MAX);
        sample.fate = call.fate;
        sample
    }
}

#[derive(Debug, Clone)]
pub struct Log {
    pub name: String,
    pub class: EventClass,
    /// The sample of each number from 1, or `u32::MAX`.
    samples: Vec<u32>,
    pub holdings: Vec<Holding>,
}

impl Log {
    pub fn sample(&self, number: u64) -> Option<usize> {
        let index = *self.samples.get(usize::try_from(number).ok()?.checked_sub(1)?)?;
        (index != u32::MAX).then_some(index as usize)
    }

    /// Each number that is known, with its sample.
    pub fn numbered(&self) -> impl DoubleEndedIterator<Item = (u64, usize)> + '_ {
        (1..=self.samples.len() as u64).filter_map(|number| Some((number, self.sample(number)?)))
    }

    /// `number` must be from 1 to the count of the device's calls.
    pub fn assign(&mut self, number: u64, sample: usize) {
        self.samples.resize(self.samples.len().max(number as usize), u32::MAX);
        self.samples[number as usize - 1] = sample as u32;
    }
}

pub struct Events {
    devices: Vec<Emissions>,
    /// The place of each of a device's logs in its list.
    log_places: Vec<HashMap<String, [Option<usize>; 2]>>,
    pub saved: u64,
    pub refused: u64,
}

impl Events {
    pub fn new(nodes: usize) -> Self {
        Self {
            devices: vec![Emissions::default(); nodes],
            log_places: vec![HashMap::new(); nodes],
            saved: 0,
            refused: 0,
        }
    }

    pub fn of(&self, device: NodeId) -> &Emissions {
        &self.devices[device.0 as usize]
    }

    pub fn of_mut(&mut self, device: NodeId) -> &mut Emissions {
        &mut self.devices[device.0 as usize]
    }

    /// The place of a log in its device's list, to which it is added if it is new.
    pub fn log(&mut self, device: NodeId, name: &str, class: EventClass) -> usize {
        let places = &mut self.log_places[device.0 as usize];
        if let Some(place) = places.get(name).and_then(|places| places[class as usize]) {
            return place;
        }
        let logs = &mut self.devices[device.0 as usize].logs;
        places.entry(name.to_owned()).or_default()[class as usize] = Some(logs.len());
        logs.push(Log { name: name.to_owned(), class, samples: Vec::new(), holdings: Vec::new() });
        logs.len() - 1
    }

    pub fn call(&mut self, setup: &Setup, call: Call, due: Micros, label: Option<&String>, event: &NewEvent) -> usize {
        let device = self.of_mut(call.node);
        let (index, readings) = (device.samples.len(), quantise(&setup.header.catalogue, &event.readings));
        let mask = readings.iter().fold(0, |mask, reading| mask | 1 << reading.0);
        if index == device.samples.capacity() {
            // Doubling would waste gigabytes over 40,000 devices.
            device.samples.reserve_exact(index / 8 + 16);
        }
        device.samples.push(Sample {
            sent: call.sent,
            took: u32::MAX,
            spot: event.position.map_or(Spot::NOWHERE, Spot::new),
            mask,
            offset: device.values.len() as u32,
            rank: 0,
            class: event.class,
            fate: Fate::Unknown,
        });
        device.mask |= mask;
        device.values.extend(readings.iter().map(|reading| reading.1));
        device.doubtful.push(index);
        if event.class == EventClass::Critical || event.kind.is_some() || event.text.is_some() {
            let detail = Detail { due, label: label.cloned(), kind: event.kind.clone(), text: event.text.clone() };
            device.details.insert(index, detail);
        }
        index
    }

    pub fn refuse(&mut self, call: Call, index: usize) {
        self.refused += 1;
        self.of_mut(call.node).end(index, call);
    }

    pub fn save(&mut self, setup: &Setup, call: Call, index: usize, emitted: &Emitted, findings: &mut Findings) {
        self.saved += 1;
        let (number, sample) = (emitted.number, self.of_mut(call.node).end(index, call));
        sample.rank = number as u16;
        let class = sample.class;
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
