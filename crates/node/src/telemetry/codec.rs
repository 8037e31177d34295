//! The format of events and snapshots: how they differ from what both ends expect, given a base that both hold.
//!
//! Each function both writes and reads (see [`Channel`]). A reader passes defaults for what it has yet to learn.

use std::borrow::Borrow;

use echelon_api::{KIND_BYTES_MAX, TEXT_BYTES_MAX};
use echelon_crdt::{Fix, Guess, Incarnation, MILLISECOND, Note, Point, Sample, Snapshot, Stamp, Time, Values};
use echelon_incident::{Catalogue, NodeId};

use super::badness;
use super::predict::{Model, Size};
use crate::coding::{Channel, Coded, Malformed, Odds, Reader, Spread, Writer, text};

pub const RUN_EVENTS_MAX: u32 = 32;
const TICK: Time = 125 * MILLISECOND;
/// The sender's clock serves only to predict, so when it wraps that costs a few bits and nothing else.
const CLOCK_BITS: u32 = 12;
/// A whole event's age is rounded at every hop, but a leap's usually once, and it is seconds old anyway.
const LEAP_AGE_TICKS: u32 = 4;
/// An item that was coded against another base passes once in 256 times, and each later one has the same odds.
const CHECK_BITS: u32 = 8;
/// The rotation's next device is seldom further on than this.
const NEAR_IDS: u32 = 128;

/// The state of one track that the next message about its device is coded against.
#[derive(Debug, Clone, Default)]
pub struct Base {
    pub incarnation: Incarnation,
    pub rank: u32,
    pub snapshot: Snapshot,
    model: Model,
}

/// How an entry leads on from the base.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Step {
    /// By whole telemetry events.
    Run,
    /// To the newest state, with the worst of what it leaps over.
    #[default]
    Leap,
    /// Likewise, but from nothing, for a track that is new to the link.
    Start,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Head {
    /// Or a unit, for its summary.
    pub device: NodeId,
    pub parity: bool,
    pub step: Step,
}

/// Each flag's odds are learned anew in each item, as any item may be lost.
#[derive(Clone, Copy)]
struct Flags {
    more: Odds,
    next_device: Odds,
    near_device: Odds,
    same_parity: Odds,
    run: Odds,
    start: Odds,
    recount: Odds,
    dated: Odds,
    located: Odds,
    rounded: Odds,
    older_fix: Odds,
    same_places: Odds,
    places: [[Odds; 2]; Catalogue::ENTRIES_MAX],
    worst: Odds,
    peaks: Odds,
    exact: Odds,
    unnamed: Odds,
    note: Odds,
    stamp: Odds,
}

const FLAGS: Flags = Flags {
    more: Odds::LIKELY,
    next_device: Odds::EVEN,
    near_device: Odds::LIKELY,
    same_parity: Odds::EVEN,
    run: Odds::EVEN,
    start: Odds::UNLIKELY,
    recount: Odds::UNLIKELY,
    dated: Odds::LIKELY,
    located: Odds::LIKELY,
    rounded: Odds::EVEN,
    older_fix: Odds::UNLIKELY,
    same_places: Odds::LIKELY,
    places: [[Odds::SELDOM, Odds::EVEN]; Catalogue::ENTRIES_MAX],
    worst: Odds::LIKELY,
    peaks: Odds::EVEN,
    exact: Odds::LIKELY,
    unnamed: Odds::UNLIKELY,
    note: Odds::UNLIKELY,
    stamp: Odds::UNLIKELY,
};

/// A device's first values are coded against the last ones in the item, as neighbours there are neighbours on the ground.
#[derive(Clone, Default)]
struct Neighbours {
    point: Option<Point>,
    distance: Size,
    age: Size,
    events: Size,
    readings: [(i32, Size); Catalogue::ENTRIES_MAX],
}

/// What runs through all the entries of one item.
#[derive(Clone)]
pub struct Coder<'a, C> {
    pub channel: C,
    pub catalogue: &'a Catalogue,
    /// Ages count back from here: the sender's now, and the receiver's bound on it.
    now: Time,
    /// That moment on the sender's clock, by which both ends measure the same spans between events.
    clock: u32,
    last: Head,
    neighbours: Neighbours,
    flags: Flags,
    /// A hash of the values that the entries have come to. It differs between the two ends if their bases do.
    check: u32,
}

/// A time, and how many ticks ago it was.
type Moment = Option<(Time, u32)>;

impl Coder<'_, Writer> {
    /// Whether an item of entries that ends here takes at most `room` bytes.
    ///
    /// Its end is two symbols, which mostly take one word. The more entries there are, the less an end is expected, and
    /// from about fifty it may take two.
    pub fn can_end_within(&self, room: usize) -> bool {
        let spare = room.saturating_sub(self.channel.size());
        let fits_when_ended = || {
            let mut ended = self.clone();
            ended.head(None).is_ok() && ended.channel.size() <= room
        };
        spare >= 2 * Writer::WORD_BYTES || (spare > Writer::WORD_BYTES && fits_when_ended())
    }
}

impl<'a, C: Channel> Coder<'a, C> {
    fn new(channel: C, catalogue: &'a Catalogue, now: Time) -> Self {
        Self {
            channel,
            catalogue,
            now,
            clock: 0,
            last: Head::default(),
            neighbours: Neighbours::default(),
            flags: FLAGS,
            check: 0,
        }
    }

    /// For an item of entries, each a `head` and what its step calls for.
    pub fn for_entries(channel: C, catalogue: &'a Catalogue, now: Time) -> Coded<Self> {
        let mut coder = Self::new(channel, catalogue, now);
        coder.clock = coder.channel.raw(CLOCK_BITS, (now / TICK) as u32)?;
        Ok(coder)
    }

    /// For the values that an entry has come to from its base.
    pub fn check(&mut self, values: impl IntoIterator<Item = i64>) {
        let words = values.into_iter().map(|value| (value ^ value >> 32) as u32);
        self.check = words.fold(self.check, |hash, word| (hash.rotate_left(13) ^ word).wrapping_mul(0x9e37_79b1));
    }

    fn check_base(&mut self, Base { incarnation, rank, snapshot, .. }: &Base) {
        self.check([u32::from_be_bytes(*incarnation), *rank, snapshot.telemetry, snapshot.criticals].map(i64::from));
        self.check(snapshot.fix.iter().flat_map(|fix| [fix.point.lat, fix.point.lon]).map(i64::from));
        self.check(snapshot.readings.iter().map(|(_, value)| value.into()));
    }

    /// `None` ends the item. A reader then fails unless it has come to the same values as the writer.
    pub fn head(&mut self, head: Option<Head>) -> Coded<Option<Head>> {
        let Self { channel, flags, last, check, .. } = self;
        if !channel.flag(&mut flags.more, head.is_some())? {
            let ours = *check >> (u32::BITS - CHECK_BITS);
            return if channel.raw(CHECK_BITS, ours)? == ours { Ok(None) } else { Err(Malformed) };
        }
        let Head { device, parity, step } = head.unwrap_or_default();
        let gap = device.0.wrapping_sub(last.device.0);
        let gap = if last.device == NodeId::MIN {
            channel.unsigned(Spread::roughly(4_000.0), gap)?
        } else if channel.flag(&mut flags.next_device, gap == 1)? {
            1
        } else if channel.flag(&mut flags.near_device, (2..NEAR_IDS).contains(&gap))? {
            channel.unsigned(Spread { typical: 5.0, doubt: 0.15 }, gap.wrapping_sub(2))?.wrapping_add(2)
        } else {
            channel.signed(Spread::roughly(400.0), gap as i32)? as u32
        };
        last.device = NodeId(last.device.0.wrapping_add(gap));
        last.parity ^= !channel.flag(&mut flags.same_parity, parity == last.parity)?;
        last.step = match () {
            () if channel.flag(&mut flags.run, step == Step::Run)? => Step::Run,
            () if channel.flag(&mut flags.start, step == Step::Start)? => Step::Start,
            () => Step::Leap,
        };
        Ok(Some(*last))
    }

    /// `age` codes the age in steps of `ticks`, rounded up so that nothing looks fresher than it is.
    fn moment(&mut self, at: Option<Time>, ticks: u32, age: impl FnOnce(&mut C, u32) -> Coded<u32>) -> Coded<Moment> {
        let step = TICK * Time::from(ticks);
        let steps = at.and_then(|at| u32::try_from(((self.now - at).max(0) as u64).div_ceil(step as u64)).ok());
        if !self.channel.flag(&mut self.flags.dated, steps.is_some())? {
            return Ok(None);
        }
        let steps = age(&mut self.channel, steps.unwrap_or(0))?;
        Ok(Some((self.now - Time::from(steps) * step, steps.wrapping_mul(ticks))))
    }

    pub fn time(&mut self, at: Option<Time>) -> Coded<Option<Time>> {
        let moment = self.moment(at, 1, |channel, age| channel.unsigned(Spread::roughly(10.0), age))?;
        Ok(moment.map(|(at, _)| at))
    }

    /// The ticks from `last`, which it moves on. Bounds on times may fall a little out of order, and that is no span.
    fn span(&self, last: &mut Option<u16>, moment: Moment) -> u32 {
        let tick = moment.map(|(_, ago)| self.clock.wrapping_sub(ago) as u16);
        let span = std::mem::replace(last, tick).zip(tick).map_or(0, |(last, tick)| tick.wrapping_sub(last));
        Some(u32::from(span) % (1 << CLOCK_BITS)).filter(|&span| span < (1 << CLOCK_BITS) - 64).unwrap_or(0)
    }

    fn point(&mut self, base: &mut Base, moment: Moment, point: Point) -> Coded<Point> {
        let span = self.span(&mut base.model.fix_tick, moment);
        let (Self { channel, flags, neighbours, .. }, known) = (self, base.snapshot.fix.map(|fix| fix.point));
        let is_rounded = channel.flag(&mut flags.rounded, point.is_on_grid())?;
        let (grain, from) = match known.or(neighbours.point).unwrap_or_default() {
            from if is_rounded => (Point::GRID, from.rounded()),
            from => (1, from),
        };
        let mut axis = |axis: usize, from: i32, to: i32| {
            let grains = (to / grain).wrapping_sub(from / grain);
            let grains = match (known, neighbours.point) {
                (Some(_), _) if span > 0 => base.model.axes[axis].change(channel, span, grain, grains),
                // The same position again, or now exact, which says nothing of its course.
                (Some(_), _) => channel.signed(Spread::roughly(3.0).over(grain), grains),
                (None, Some(_)) => neighbours.distance.signed(channel, 150.0, grain, grains),
                (None, None) => channel.signed(Spread::roughly(6e6).over(grain), grains),
            };
            grains.map(|grains| from.wrapping_add(grains.wrapping_mul(grain)))
        };
        let point = Point { lat: axis(0, from.lat, point.lat)?, lon: axis(1, from.lon, point.lon)? };
        neighbours.point = Some(point);
        Ok(point)
    }

    fn readings(&mut self, base: &mut Base, span: u32, readings: &Values) -> Coded<Values> {
        let (Self { channel, flags, catalogue, neighbours, .. }, known) = (self, &base.snapshot.readings);
        let has_same_places =
            !known.is_empty() && channel.flag(&mut flags.same_places, readings.places().eq(known.places()))?;
        let (mut coded, mut is_there) = (Values::default(), false);
        for (place, odds) in (0..catalogue.readings.len() as u8).zip(&mut flags.places) {
            let (from, to) = (known.get(place), readings.get(place));
            // Readings that go together tend to be together in a catalogue.
            let odds = &mut odds[usize::from(is_there)];
            is_there = if has_same_places { from.is_some() } else { channel.flag(odds, to.is_some())? };
            if is_there {
                let (neighbour, difference) = &mut neighbours.readings[usize::from(place)];
                let start = from.unwrap_or(*neighbour);
                let change = to.unwrap_or(0).wrapping_sub(start);
                *neighbour = start.wrapping_add(match from {
                    Some(_) => base.model.reading(place).change(channel, span, 1, change)?,
                    None if *neighbour == 0 => channel.signed(Spread::roughly(600.0), change)?,
                    None => difference.signed(channel, 200.0, 1, change)?,
                });
                coded.set(place, *neighbour);
            }
        }
        Ok(coded)
    }

    fn note(&mut self, note: Option<&Note>) -> Coded<Option<Box<Note>>> {
        if !self.channel.flag(&mut self.flags.note, note.is_some())? {
            return Ok(None);
        }
        let kind = text::code(&mut self.channel, KIND_BYTES_MAX, note.and_then(|note| note.kind.as_deref()))?;
        let text = text::code(&mut self.channel, TEXT_BYTES_MAX, note.and_then(|note| note.text.as_deref()))?;
        let Stamp { token, seal, proof } = note.map(|note| note.stamp).unwrap_or_default();
        let stamp = Stamp { token: self.hash(token)?, seal: self.hash(seal)?, proof: self.hash(proof)? };
        // Only a mayday has a seal, so no other event pays for this.
        let source = if stamp.seal.is_some() { self.hash(note.and_then(|note| note.source))? } else { None };
        Ok(Some(Box::new(Note { kind, text, stamp, source })))
    }

    fn hash<const N: usize>(&mut self, hash: Option<[u8; N]>) -> Coded<Option<[u8; N]>> {
        if !self.channel.flag(&mut self.flags.stamp, hash.is_some())? {
            return Ok(None);
        }
        let mut bytes = hash.unwrap_or([0; N]);
        for byte in &mut bytes {
            *byte = self.channel.raw(8, (*byte).into())? as u8;
        }
        Ok(Some(bytes))
    }

    /// One or more whole telemetry events in a row, past which it moves `base`.
    pub fn run(&mut self, base: &mut Base, samples: &[impl Borrow<Sample>]) -> Coded<Vec<Sample>> {
        let more = self.channel.unsigned(Spread::roughly(0.5), (samples.len() as u32).saturating_sub(1))?;
        if more >= RUN_EVENTS_MAX {
            return Err(Malformed);
        }
        let (unknown, mut before, mut run) = (Sample::default(), None::<u32>, Vec::with_capacity(more as usize + 1));
        for index in 0..=more as usize {
            let sample = samples.get(index).map_or(&unknown, Borrow::borrow);
            let moment = self.moment(sample.at, 1, |channel, age| match before {
                Some(before) => channel
                    .signed(Spread::roughly(5.0), before.wrapping_sub(age) as i32)
                    .map(|gap| before.wrapping_sub(gap as u32)),
                None => channel.unsigned(Spread::roughly(8.0), age),
            })?;
            before = moment.map(|(_, ago)| ago);
            let span = self.span(&mut base.model.event_tick, moment);
            let is_located = self.channel.flag(&mut self.flags.located, sample.point.is_some())?;
            let sample = Sample {
                at: moment.map(|(at, _)| at),
                point: is_located.then(|| self.point(base, moment, sample.point.unwrap_or_default())).transpose()?,
                readings: self.readings(base, span, &sample.readings)?,
                note: self.note(sample.note.as_deref())?,
            };
            base.snapshot.observe(&sample);
            base.snapshot.telemetry = base.snapshot.telemetry.checked_add(1).ok_or(Malformed)?;
            run.push(sample);
        }
        self.check_base(base);
        Ok(run)
    }

    /// The empty base from which a [`Step::Start`] leaps.
    pub fn start(&mut self, incarnation: Incarnation) -> Coded<Base> {
        let incarnation = self.channel.raw(32, u32::from_be_bytes(incarnation))?.to_be_bytes();
        Ok(Base { incarnation, ..Base::default() })
    }

    /// Moves `base` to a rank and snapshot, and returns the worst readings on the way.
    pub fn leap(&mut self, base: &mut Base, rank: u32, to: &Snapshot, worst: &Values) -> Coded<Values> {
        let mut counts = [base.rank, base.snapshot.marked_criticals()];
        if self.channel.flag(&mut self.flags.recount, counts != [rank, to.marked_criticals()])? {
            for (count, to) in counts.iter_mut().zip([rank, to.marked_criticals()]) {
                *count = count.wrapping_add(self.channel.unsigned(Spread::roughly(0.5), to.wrapping_sub(*count))?);
            }
        }
        let (criticals, is_guess) = Snapshot::unmark(counts[1]);
        let guess = is_guess.then(|| self.guess(to.guess.as_deref().unwrap_or(&Guess::OF_ORDER))).transpose()?;
        // A first leap may span any time, so it says nothing of later ones.
        let is_first = base.snapshot.events() == 0;
        let mut ages = if is_first { self.neighbours.age } else { base.model.age };
        let moment = self.moment(to.at, LEAP_AGE_TICKS, |channel, age| ages.unsigned(channel, 5.0, age))?;
        *if is_first { &mut self.neighbours.age } else { &mut base.model.age } = ages;
        let span = self.span(&mut base.model.event_tick, moment);
        let events = to.telemetry.wrapping_sub(base.snapshot.telemetry);
        let events = if is_first {
            self.neighbours.events.unsigned(&mut self.channel, 6.0, events)?
        } else {
            base.model.count.change(&mut self.channel, span, 1, events as i32)? as u32
        };
        let is_located = self.channel.flag(&mut self.flags.located, to.fix.is_some())?;
        let fix = is_located.then(|| self.fix(base, moment, to)).transpose()?;
        let readings = self.readings(base, span, &to.readings)?;

        let mut coded = Values::default();
        for (place, newest) in badness(self.catalogue, &readings).iter() {
            let excess = worst.get(place).map(|worst| worst.wrapping_sub(newest));
            if self.channel.flag(&mut self.flags.worst, excess.is_some())? {
                let spread = base.model.reading(place).spread();
                coded.set(place, newest.wrapping_add(self.channel.signed(spread, excess.unwrap_or(0))?));
            }
        }
        let (telemetry, at) = (base.snapshot.telemetry.wrapping_add(events), moment.map(|(at, _)| at));
        (base.rank, base.snapshot) = (counts[0], Snapshot { telemetry, criticals, at, fix, readings, guess });
        self.check_base(base);
        Ok(coded)
    }

    fn guess(&mut self, guess: &Guess) -> Coded<Box<Guess>> {
        Ok(Box::new(Guess {
            as_of: self.channel.raw(u32::BITS, guess.as_of)?,
            has_later_fix: self.channel.raw(1, guess.has_later_fix.into())? == 1,
            later_readings: self.channel.raw(u32::BITS, guess.later_readings)?,
        }))
    }

    /// Whether a track's first entry goes on to say when its worst readings came.
    pub fn has_peaks(&mut self, has: bool) -> Coded<bool> {
        self.channel.flag(&mut self.flags.peaks, has)
    }

    /// Whether a leap's worst readings are those of its own events, and not just bounds on them.
    pub fn is_exact(&mut self, is_exact: bool) -> Coded<bool> {
        self.channel.flag(&mut self.flags.exact, is_exact)
    }

    /// Whether the values were saved by a release that did not record their names. `disk/old/inherited.rs` has more.
    pub fn is_unnamed(&mut self, is_unnamed: bool) -> Coded<bool> {
        self.channel.flag(&mut self.flags.unnamed, is_unnamed)
    }

    /// A snapshot's position, which is usually that of its newest event.
    fn fix(&mut self, base: &mut Base, newest: Moment, to: &Snapshot) -> Coded<Fix> {
        let Fix { point, at } = to.fix.unwrap_or(Fix { point: Point::default(), at: None });
        let moment = if self.channel.flag(&mut self.flags.older_fix, at != to.at)? {
            self.moment(at, LEAP_AGE_TICKS, |channel, age| channel.unsigned(Spread::roughly(10.0), age))?
        } else {
            newest
        };
        Ok(Fix { point: self.point(base, moment, point)?, at: moment.map(|(at, _)| at) })
    }
}

/// Events that stand alone: a critical one, or telemetry to fill in a coarsened range.
pub fn encode_samples(catalogue: &Catalogue, now: Time, samples: &[impl Borrow<Sample>]) -> Vec<u8> {
    encode_marked(catalogue, now, samples, false)
}

/// For events that may come ahead of their track, and so say themselves whether their values are unnamed.
pub fn encode_marked(catalogue: &Catalogue, now: Time, samples: &[impl Borrow<Sample>], is_unnamed: bool) -> Vec<u8> {
    let mut coder = Coder::new(Writer::default(), catalogue, now);
    // An event that breaks a limit can only have come from a damaged disk. The peer refuses it at the same point.
    _ = coder.run(&mut Base::default(), samples).and_then(|_| coder.is_unnamed(is_unnamed));
    coder.channel.into_bytes()
}

pub fn decode_samples(catalogue: &Catalogue, built_at: Time, bytes: &[u8]) -> Coded<Vec<Sample>> {
    Ok(decode_marked(catalogue, built_at, bytes)?.0)
}

pub fn decode_marked(catalogue: &Catalogue, built_at: Time, bytes: &[u8]) -> Coded<(Vec<Sample>, bool)> {
    let mut coder = Coder::new(Reader::new(bytes)?, catalogue, built_at);
    Ok((coder.run(&mut Base::default(), NO_SAMPLES)?, coder.is_unnamed(false)?))
}

/// What a reader passes for a run.
pub const NO_SAMPLES: &[Sample] = &[];
