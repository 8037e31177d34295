//! Compares codes for a saturated uplink: `codes SWEEP_S FILE...`, in bits for each device that a sweep refreshes.
//!
//! A file has an event on each line, in order of time: device, microseconds, lat, lon, and `place:steps` for each reading.
#![allow(dead_code)]

#[path = "../src/telemetry/codec.rs"]
mod codec;
#[path = "../src/telemetry/entropy.rs"]
mod entropy;
#[path = "../src/telemetry/predict.rs"]
mod predict;
#[path = "../src/telemetry/text.rs"]
mod text;

use codec::{Base, Coder, Head, Step};
use echelon_crdt::{Join, Point, SECOND, Sample, Snapshot, Time, Values};
use echelon_incident::{Catalogue, NodeId};
use entropy::{Channel, Coded, Odds, Spread, Writer};

#[derive(Debug)]
pub struct Malformed;

fn badness(catalogue: &Catalogue, readings: &Values) -> Values {
    let sign = |place: u8| catalogue.readings[usize::from(place)].worst.sign();
    readings.iter().filter_map(|(place, value)| Some((place, value * sign(place)?))).collect()
}

const VARINT: u8 = 0;
const FIXED_GOLOMB: u8 = 1;
const ADAPTIVE_GOLOMB: u8 = 2;

trait Measured: Channel + Default {
    fn bits(self) -> usize;
}

impl Measured for Writer {
    fn bits(self) -> usize {
        8 * self.size()
    }
}

/// Counts the bits of a prefix code.
#[derive(Default)]
struct Prefix<const CODE: u8, const PREDICTS: bool>(usize);

impl<const CODE: u8, const PREDICTS: bool> Measured for Prefix<CODE, PREDICTS> {
    fn bits(self) -> usize {
        self.0.next_multiple_of(8)
    }
}

impl<const CODE: u8, const PREDICTS: bool> Channel for Prefix<CODE, PREDICTS> {
    const PREDICTS: bool = PREDICTS;

    fn symbol(&mut self, count: u32, _: impl Fn(u32) -> f32, value: u32) -> Coded<u32> {
        self.0 += count.ilog2() as usize;
        Ok(value)
    }

    /// Flags that are nearly always as expected would be gathered under one bit, so they are free until they are not.
    fn flag(&mut self, odds: &mut Odds, value: bool) -> Coded<bool> {
        self.0 += match () {
            () if *odds == Odds::EVEN || *odds == Odds::SELDOM => 1,
            () if (*odds == Odds::LIKELY) == value => 0,
            () => 8,
        };
        Ok(value)
    }

    fn unsigned(&mut self, spread: Spread, value: u32) -> Coded<u32> {
        let order = if CODE == FIXED_GOLOMB { 3 } else { (spread.typical as u32).max(1).ilog2() };
        let length = match CODE {
            VARINT => 8 * (value.max(1).ilog2() / 7 + 1),
            _ => 2 * (u64::from(value) + (1 << order)).ilog2() + 1 - order,
        };
        self.0 += length as usize;
        Ok(value)
    }

    fn signed(&mut self, spread: Spread, value: i32) -> Coded<i32> {
        self.unsigned(Spread { typical: 2.0 * spread.typical, ..spread }, (value << 1 ^ value >> 31) as u32)?;
        Ok(value)
    }
}

#[derive(Default)]
struct Unpredicted(Writer);

impl Measured for Unpredicted {
    fn bits(self) -> usize {
        self.0.bits()
    }
}

impl Channel for Unpredicted {
    const PREDICTS: bool = false;

    fn symbol(&mut self, count: u32, below: impl Fn(u32) -> f32, value: u32) -> Coded<u32> {
        self.0.symbol(count, below, value)
    }
}

/// Bits for each entry in the first three sweeps, and in all the later ones.
fn measure<C: Measured>(events: &[(usize, Sample)], period: Time, is_rounded: bool) -> String {
    const ITEM_ENTRIES: usize = 40;
    let catalogue = Catalogue::default();
    let count = events.iter().map(|event| event.0).max().unwrap() + 1;
    let mut devices = vec![(Base::default(), Snapshot::default(), Values::default()); count];
    let (mut events, mut totals, mut now) = (events.iter().peekable(), [(0, 0); 4], period / 2);
    for sweep in 0.. {
        for first in (0..count).step_by(ITEM_ENTRIES) {
            now += period / count.div_ceil(ITEM_ENTRIES) as Time;
            while let Some((device, sample)) = events.next_if(|event| event.1.at < Some(now - SECOND)) {
                let (_, snapshot, worst) = &mut devices[*device];
                let point = sample.point.map(|point| if is_rounded { point.rounded() } else { point });
                snapshot.observe(&Sample { point, ..sample.clone() });
                snapshot.telemetry += 1;
                worst.join(&badness(&catalogue, &sample.readings));
            }
            let (mut coder, total) =
                (Coder::for_entries(C::default(), &catalogue, now).unwrap(), &mut totals[sweep.min(3)]);
            for (device, (base, snapshot, worst)) in devices.iter_mut().enumerate().skip(first).take(ITEM_ENTRIES) {
                if snapshot.telemetry > base.snapshot.telemetry {
                    // Parities drift apart, as devices miss sweeps.
                    let parity = echelon_crdt::fingerprint(&(device, sweep)).is_multiple_of(2);
                    coder.head(Some(Head { device: NodeId(device as u32 + 242), parity, step: Step::Leap })).unwrap();
                    coder.leap(base, 0, snapshot, &std::mem::take(worst)).unwrap();
                    total.1 += 1;
                }
            }
            coder.head(None).unwrap();
            total.0 += coder.channel.bits();
        }
        if events.peek().is_none() {
            break;
        }
    }
    totals.map(|(bits, entries)| format!("{:6.1}", bits as f64 / f64::from(entries))).concat()
}

fn parse(line: &str) -> (usize, Sample) {
    let fields: Vec<i64> = line.split([' ', ':']).map(|field| field.parse().unwrap()).collect();
    let readings = fields[4..].chunks(2).map(|pair| (pair[0] as u8, pair[1] as i32)).collect();
    let point = Some(Point { lat: fields[2] as i32, lon: fields[3] as i32 });
    (fields[0] as usize, Sample { at: Some(fields[1]), point, readings, note: None })
}

fn main() {
    let period = std::env::args().nth(1).unwrap().parse::<Time>().unwrap() * SECOND;
    for path in std::env::args().skip(2) {
        let events: Vec<_> = std::fs::read_to_string(&path).unwrap().lines().map(parse).collect();
        println!("{path}");
        println!("{} varints", measure::<Prefix<VARINT, false>>(&events, period, false));
        println!("{} Exp-Golomb of one order", measure::<Prefix<FIXED_GOLOMB, false>>(&events, period, false));
        println!("{} adaptive Exp-Golomb, predicted", measure::<Prefix<ADAPTIVE_GOLOMB, true>>(&events, period, false));
        println!("{} range coded", measure::<Unpredicted>(&events, period, false));
        println!("{} range coded, predicted", measure::<Writer>(&events, period, false));
        println!("{} range coded, predicted, rounded to 10 m", measure::<Writer>(&events, period, true));
    }
}
