//! Events and snapshots as differences from a snapshot that both ends hold.

use echelon_api::{KIND_BYTES_MAX, TEXT_BYTES_MAX};
use echelon_crdt::{Fix, Incarnation, MILLISECOND, Note, Point, Sample, Snapshot, Time, Values};
use echelon_incident::Catalogue;

use super::bits::{Bits, Reader};
use super::{Malformed, badness};

const AGE_STEP: Time = 125 * MILLISECOND;
/// The orders of the codes, each near the size of a typical difference.
const AGE: u32 = 3;
const COUNT: u32 = 2;
const DISTANCE: u32 = 4;
const READING: u32 = 3;
const PLACE_BITS: u32 = Catalogue::ENTRIES_MAX.ilog2();

/// The state of one track that the next message about its device is coded against.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Base {
    pub incarnation: Incarnation,
    pub rank: u32,
    pub snapshot: Snapshot,
}

/// What runs through all the entries of one item.
#[derive(Clone, Copy)]
pub struct Coder<'a> {
    catalogue: &'a Catalogue,
    /// Ages count back from here: the sender's now, and the receiver's bound on it.
    now: Time,
    /// The last position coded. Neighbours in an item are neighbours on the ground.
    near: Point,
}

impl<'a> Coder<'a> {
    pub fn new(catalogue: &'a Catalogue, now: Time) -> Self {
        Self { catalogue, now, near: Point::default() }
    }

    fn put_time(&self, bits: &mut Bits, at: Option<Time>) {
        let steps = at.and_then(|at| u32::try_from(((self.now - at).max(0) as u64).div_ceil(AGE_STEP as u64) + 1).ok());
        bits.unsigned(AGE, steps.unwrap_or(0).into());
    }

    fn get_time(&self, reader: &mut Reader) -> Result<Option<Time>, Malformed> {
        Ok(reader.unsigned(AGE)?.checked_sub(1).map(|steps| self.now - Time::from(steps) * AGE_STEP))
    }

    fn put_point(&mut self, bits: &mut Bits, base: &Snapshot, point: Option<Point>) {
        bits.flag(point.is_some());
        if let Some(point) = point {
            let from = base.fix.map_or(self.near, |fix| fix.point);
            bits.signed(DISTANCE, point.lat.wrapping_sub(from.lat));
            bits.signed(DISTANCE, point.lon.wrapping_sub(from.lon));
            self.near = point;
        }
    }

    fn get_point(&mut self, reader: &mut Reader, base: &Snapshot) -> Result<Option<Point>, Malformed> {
        if !reader.flag()? {
            return Ok(None);
        }
        let from = base.fix.map_or(self.near, |fix| fix.point);
        let lat = from.lat.wrapping_add(reader.signed(DISTANCE)?);
        self.near = Point { lat, lon: from.lon.wrapping_add(reader.signed(DISTANCE)?) };
        Ok(Some(self.near))
    }

    fn put_readings(&self, bits: &mut Bits, base: &Values, readings: &Values) {
        if !bits.flag(readings.places().eq(base.places())) {
            bits.unsigned(0, readings.places().count() as u64);
            readings.places().for_each(|place| bits.fixed(PLACE_BITS, place.into()));
        }
        for (place, value) in readings.iter() {
            bits.signed(READING, value.wrapping_sub(base.get(place).unwrap_or(0)));
        }
    }

    fn get_readings(&self, reader: &mut Reader, base: &Values) -> Result<Values, Malformed> {
        let places: Vec<u8> = if reader.flag()? {
            base.places().collect()
        } else {
            (0..reader.unsigned(0)?).map(|_| Ok(reader.fixed(PLACE_BITS)? as u8)).collect::<Result<_, _>>()?
        };
        let value = |place| Ok((place, base.get(place).unwrap_or(0).wrapping_add(reader.signed(READING)?)));
        let readings: Values = places.into_iter().map(value).collect::<Result<_, _>>()?;
        if readings.fits(self.catalogue.readings.len()) { Ok(readings) } else { Err(Malformed) }
    }

    /// One or more whole telemetry events in a row, each against the one before.
    pub fn put_samples(&mut self, bits: &mut Bits, base: &Snapshot, samples: &[&Sample]) {
        let mut state = base.clone();
        bits.unsigned(0, samples.len() as u64 - 1);
        for sample in samples {
            self.put_time(bits, sample.at);
            self.put_point(bits, &state, sample.point);
            self.put_readings(bits, &state.readings, &sample.readings);
            bits.flag(sample.note.is_some());
            if let Some(note) = &sample.note {
                bits.text(note.kind.as_deref());
                bits.text(note.text.as_deref());
            }
            state.observe(sample);
        }
    }

    /// Moves `state` on past the events.
    pub fn get_samples(&mut self, reader: &mut Reader, state: &mut Snapshot) -> Result<Vec<Sample>, Malformed> {
        let mut samples = Vec::new();
        for _ in 0..=reader.unsigned(0)? {
            let (at, point) = (self.get_time(reader)?, self.get_point(reader, state)?);
            let mut sample = Sample { at, point, readings: self.get_readings(reader, &state.readings)?, note: None };
            if reader.flag()? {
                let kind = reader.text(KIND_BYTES_MAX)?;
                sample.note = Some(Box::new(Note { kind, text: reader.text(TEXT_BYTES_MAX)? }));
            }
            state.observe(&sample);
            state.telemetry = state.telemetry.checked_add(1).ok_or(Malformed)?;
            samples.push(sample);
        }
        Ok(samples)
    }

    /// A leap to the newest state, with the worst of what it leaps over.
    pub fn put_leap(&mut self, bits: &mut Bits, from: &Base, to: &Base, worst: &Values) {
        let (base, snapshot) = (&from.snapshot, &to.snapshot);
        if bits.flag((to.rank, snapshot.criticals) != (from.rank, base.criticals)) {
            bits.unsigned(0, to.rank.into());
            bits.unsigned(0, snapshot.criticals.into());
        }
        bits.unsigned(COUNT, snapshot.telemetry.wrapping_sub(base.telemetry).into());
        self.put_time(bits, snapshot.at);
        self.put_point(bits, base, snapshot.fix.map(|fix| fix.point));
        if let Some(fix) = snapshot.fix
            && bits.flag(fix.at != snapshot.at)
        {
            self.put_time(bits, fix.at);
        }
        self.put_readings(bits, &base.readings, &snapshot.readings);
        for (place, newest) in badness(self.catalogue, &snapshot.readings).iter() {
            bits.flag(worst.get(place).is_some());
            worst.get(place).into_iter().for_each(|worst| bits.signed(READING, worst.wrapping_sub(newest)));
        }
    }

    pub fn get_leap(&mut self, reader: &mut Reader, from: &Base) -> Result<(Base, Values), Malformed> {
        let base = &from.snapshot;
        let (rank, criticals) =
            if reader.flag()? { (reader.unsigned(0)?, reader.unsigned(0)?) } else { (from.rank, base.criticals) };
        let telemetry = base.telemetry.wrapping_add(reader.unsigned(COUNT)?);
        let at = self.get_time(reader)?;
        let fix = match self.get_point(reader, base)? {
            Some(point) => Some(Fix { point, at: if reader.flag()? { self.get_time(reader)? } else { at } }),
            None => None,
        };
        let readings = self.get_readings(reader, &base.readings)?;
        let mut worst = Values::default();
        for (place, newest) in badness(self.catalogue, &readings).iter() {
            if reader.flag()? {
                worst.set(place, newest.wrapping_add(reader.signed(READING)?));
            }
        }
        let snapshot = Snapshot { telemetry, criticals, at, fix, readings };
        Ok((Base { incarnation: from.incarnation, rank, snapshot }, worst))
    }
}

/// Events that stand alone: a critical one, or telemetry to fill in a coarsened range.
pub fn encode_samples(catalogue: &Catalogue, now: Time, samples: &[&Sample]) -> Vec<u8> {
    let mut bits = Bits::default();
    Coder::new(catalogue, now).put_samples(&mut bits, &Snapshot::default(), samples);
    bits.into_bytes()
}

pub fn decode_samples(catalogue: &Catalogue, built_at: Time, bytes: &[u8]) -> Result<Vec<Sample>, Malformed> {
    Coder::new(catalogue, built_at).get_samples(&mut Reader::new(bytes), &mut Snapshot::default())
}
