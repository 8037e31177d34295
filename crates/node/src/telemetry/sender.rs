//! The sending end of a link's readings: a cursor for each device, and a sweep over those that have news.
//!
//! One message for a device is in flight at a time. A lost one is never sent again; the device's newest state is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use echelon_crdt::{IdSet, Incarnation, Join, MILLISECOND, Sample, Time, Track, TrackId, Values};
use echelon_incident::NodeId;

use super::Recent;
use super::bits::Bits;
use super::codec::{Base, Coder};
use crate::replica::Replica;

/// News that has waited this long shows a link without room for whole events.
const PATIENCE: Time = 2_000 * MILLISECOND;
const RUN_EVENTS_MAX: u32 = 32;
/// As many as could fit a frame.
const BATCH_MAX: usize = 64;
/// Past this, gaps in what is owed are filled, which only sends some events twice.
const OWED_RUNS_MAX: usize = 8;

#[derive(Default)]
struct Cursor {
    parity: bool,
    incarnation: Incarnation,
    /// The state that the peer has acknowledged, and the worst readings since.
    base: Option<Base>,
    worst: Values,
    /// The last event that `worst` covers. Events that came while the peer didn't need them leave it behind.
    covered: u32,
    flight: Option<Box<Flight>>,
}

struct Flight {
    state: Base,
    whole: Range<u32>,
    worst_since: Values,
}

#[derive(Default)]
pub struct Sender {
    cursors: BTreeMap<NodeId, Cursor>,
    /// The tracks with news, and since when.
    news: BTreeMap<TrackId, Time>,
    /// Lost ones go before the sweep goes on, or they would wait a whole turn.
    retries: BTreeSet<TrackId>,
    swept: Option<TrackId>,
    /// Whole events that the peer lacks: those that may yet go with the news, and those that the news has passed.
    ahead: BTreeMap<TrackId, IdSet>,
    behind: BTreeMap<TrackId, IdSet>,
    filled: Option<TrackId>,
    pub sent_at: Time,
}

fn owe(owed: &mut BTreeMap<TrackId, IdSet>, id: TrackId, numbers: &IdSet) {
    if !numbers.is_empty() {
        let all = owed.entry(id).or_default();
        all.join(numbers);
        all.fill_gaps_beyond(OWED_RUNS_MAX);
    }
}

impl Sender {
    pub fn mark(&mut self, now: Time, id: TrackId) {
        self.news.entry(id).or_insert(now);
    }

    /// `delta` takes the track on from event `from`.
    pub fn advance(&mut self, now: Time, id: TrackId, from: u32, delta: &Track) {
        self.mark(now, id);
        let worst = &delta.worst;
        if let Some(cursor) = self.cursors.get_mut(&id.device).filter(|cursor| cursor.incarnation == id.incarnation) {
            if from <= cursor.covered {
                cursor.covered = cursor.covered.max(delta.snapshot.telemetry);
            }
            cursor.worst.join(worst);
            cursor.flight.iter_mut().for_each(|flight| _ = flight.worst_since.join(worst));
        }
    }

    /// Call after any `advance` for the same events.
    pub fn owe_whole(&mut self, id: TrackId, numbers: Range<u32>) {
        let owed = if self.is_pending(id) { &mut self.ahead } else { &mut self.behind };
        owe(owed, id, &numbers.into());
    }

    pub fn is_pending(&self, id: TrackId) -> bool {
        let in_flight = |cursor: &Cursor| cursor.incarnation == id.incarnation && cursor.flight.is_some();
        self.news.contains_key(&id) || self.cursors.get(&id.device).is_some_and(in_flight)
    }

    pub fn cursor_count(&self) -> usize {
        self.cursors.len()
    }

    /// Drops all that is owed. The cursors stay, as the receiver's do.
    pub fn clear(&mut self) {
        *self = Self { cursors: std::mem::take(&mut self.cursors), ..Self::default() };
    }

    fn is_free(&self, id: &TrackId) -> bool {
        self.cursors.get(&id.device).is_none_or(|cursor| cursor.flight.is_none())
    }

    /// How many tracks could go now, counting no further than `enough`.
    pub fn ready(&self, enough: usize) -> usize {
        self.news.keys().filter(|id| self.is_free(id)).take(enough).count()
    }

    /// An item of at most `room` bytes and the devices in it, or one entry of any size if `must`.
    pub fn encode(
        &mut self,
        replica: &Replica,
        recent: &Recent,
        now: Time,
        room: usize,
        must: bool,
    ) -> Option<(Vec<u8>, Vec<NodeId>)> {
        let resume = self.swept.unwrap_or(*TrackId::all_of(NodeId::IC).start());
        let sweep = self.news.range(resume..).chain(self.news.range(..resume)).map(|(id, _)| id);
        let turn: Vec<TrackId> =
            self.retries.iter().chain(sweep).filter(|id| self.is_free(id)).take(BATCH_MAX).copied().collect();

        let (mut bits, mut devices) = (Bits::default(), Vec::new());
        let mut coder = Coder::new(&replica.incident.settings.catalogue, now);
        for id in turn {
            let Some(&since) = self.news.get(&id).filter(|_| self.is_free(&id)) else { continue };
            let cursor = self.cursors.entry(id.device).or_default();
            if cursor.incarnation != id.incarnation {
                *cursor = Cursor { parity: cursor.parity, incarnation: id.incarnation, ..Cursor::default() };
            }
            let track = &replica.tracks()[&id];
            let state = Base { incarnation: id.incarnation, rank: track.rank, snapshot: track.snapshot.clone() };
            if std::mem::replace(&mut cursor.covered, state.snapshot.telemetry) < state.snapshot.telemetry {
                cursor.worst.join(&track.worst);
            }
            if cursor.base.as_ref() == Some(&state) {
                self.pass(id, u32::MAX);
            } else {
                let previous = devices.last().map_or(replica.tree().unit_count(), |device: &NodeId| device.0);
                let run = cursor.whole_run(id, &state, recent, now - since < PATIENCE);
                let entry_of = |run: &[&Sample]| {
                    let (mut entry, mut coder) = (Bits::default(), coder);
                    entry.flag(true);
                    entry.signed(0, id.device.0.wrapping_sub(previous) as i32);
                    cursor.put(&mut entry, &mut coder, &state, track, run);
                    (entry, coder, run.len() as u32)
                };
                let mut entry = entry_of(&run);
                if devices.is_empty() && bits.bytes_with(&entry.0) >= room {
                    if !must {
                        break;
                    }
                    entry = entry_of(&[]);
                } else if bits.bytes_with(&entry.0) >= room {
                    break;
                }
                bits.append(entry.0);
                coder = entry.1;
                let end = state.snapshot.telemetry.saturating_add(1);
                cursor.flight =
                    Some(Box::new(Flight { state, whole: end - entry.2..end, worst_since: Values::default() }));
                devices.push(id.device);
            }
            self.news.remove(&id);
            if !self.retries.remove(&id) {
                self.swept = Some(TrackId { device: NodeId(id.device.0 + 1), incarnation: [0; 4] });
            }
        }
        bits.flag(false);
        (!devices.is_empty()).then(|| (bits.into_bytes(), devices))
    }

    pub fn settle(&mut self, now: Time, device: NodeId, delivered: bool) {
        let Some(cursor) = self.cursors.get_mut(&device) else { return };
        let Some(flight) = cursor.flight.take() else { return };
        let id = TrackId { device, incarnation: cursor.incarnation };
        if delivered {
            let Flight { state, whole, worst_since } = *flight;
            // With no more news to go, the peer has the rest of the state from elsewhere.
            let passed = if self.news.contains_key(&id) { state.snapshot.telemetry } else { u32::MAX };
            (cursor.parity, cursor.base, cursor.worst) = (!cursor.parity, Some(state), worst_since);
            self.ahead.get_mut(&id).into_iter().for_each(|owed| owed.remove_run(whole.clone()));
            self.pass(id, passed);
        } else {
            self.news.entry(id).or_insert(now);
            self.retries.insert(id);
        }
    }

    /// The peer's state has passed event `number`, so what it lacks up to there must be filled in.
    fn pass(&mut self, id: TrackId, number: u32) {
        let Some(owed) = self.ahead.remove(&id) else { return };
        let passed = owed.intersection(&(0..number.saturating_add(1)).into());
        owe(&mut self.ahead, id, &owed.minus(&passed));
        owe(&mut self.behind, id, &passed);
    }

    pub fn has_backfill(&self) -> bool {
        !self.behind.is_empty()
    }

    /// Takes some consecutive events to fill in, and the number of the first. Give back what is not sent.
    pub fn take_backfill<'a>(&mut self, recent: &'a Recent) -> Option<(TrackId, u32, Vec<&'a Sample>)> {
        loop {
            // Each track in turn, newest first, so that the last outage is filled in before older history.
            let after = self.filled.map_or(Bound::Unbounded, Bound::Excluded);
            let id = *self.behind.range((after, Bound::Unbounded)).chain(&self.behind).next()?.0;
            self.filled = Some(id);
            let owed = self.behind.get_mut(&id)?;
            let run = owed.runs().next_back()?;
            let mut newest_first = recent.range(id, run.clone()).rev().take(RUN_EVENTS_MAX as usize).peekable();
            let end = newest_first.peek().map_or(run.start, |(number, _)| number + 1);
            let unbroken = newest_first.zip((0..end).rev()).take_while(|((number, _), next)| number == next);
            let mut samples: Vec<&Sample> = unbroken.map(|((_, sample), _)| sample).collect();
            samples.reverse();
            let first = end - samples.len() as u32;
            owed.remove_run(first..run.end);
            if owed.is_empty() {
                self.behind.remove(&id);
            }
            if !samples.is_empty() {
                return Some((id, first, samples));
            }
        }
    }

    pub fn give_back(&mut self, id: TrackId, numbers: Range<u32>) {
        owe(&mut self.behind, id, &numbers.into());
    }
}

impl Cursor {
    /// The events that lead from the base to `state`, if they alone do and are worth sending whole.
    fn whole_run<'a>(&self, id: TrackId, state: &Base, recent: &'a Recent, has_room: bool) -> Vec<&'a Sample> {
        let Some(base) = &self.base else { return Vec::new() };
        let (from, to) = (base.snapshot.telemetry, state.snapshot.telemetry);
        let count = to.wrapping_sub(from);
        let only_telemetry = (base.rank, base.snapshot.criticals) == (state.rank, state.snapshot.criticals);
        if !only_telemetry || to < from || to == u32::MAX || count > if has_room { RUN_EVENTS_MAX } else { 1 } {
            return Vec::new();
        }
        let run: Vec<&Sample> = recent.range(id, from + 1..to + 1).map(|(_, sample)| sample).collect();
        if run.len() == count as usize { run } else { Vec::new() }
    }

    fn put(&self, bits: &mut Bits, coder: &mut Coder, state: &Base, track: &Track, run: &[&Sample]) {
        bits.flag(self.parity);
        bits.flag(!run.is_empty());
        match &self.base {
            Some(base) if !run.is_empty() => coder.put_samples(bits, &base.snapshot, run),
            Some(base) => {
                bits.flag(true);
                coder.put_leap(bits, base, state, &self.worst);
            }
            None => {
                bits.flag(false);
                bits.fixed(32, u32::from_be_bytes(state.incarnation).into());
                coder.put_leap(bits, &Base::default(), state, &track.worst);
            }
        }
    }
}
