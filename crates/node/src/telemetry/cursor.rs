//! Where a link's peer stands on one device. One entry is in flight at a time, and a lost one is never sent again.

use std::ops::Range;

use echelon_crdt::{Incarnation, Sample, Snapshot, Time, Track, TrackId};

use super::Recent;
use super::codec::{Base, Coder, Head, Step};
use super::peaks::{Peaks, Worst};
use crate::coding::{Coded, Writer};

const ROUNDED_FROM_EVENTS: u64 = 2;

#[derive(Default)]
pub struct Cursor {
    parity: bool,
    pub incarnation: Incarnation,
    /// The state that the peer has acknowledged, and the worst readings since.
    pub(super) base: Option<Base>,
    worst: Worst,
    /// The last event that `worst` covers. Events that came while the peer didn't need them leave it behind.
    covered: u32,
    pub flight: Option<Box<InFlight>>,
    /// Since when the news in flight had waited.
    pub since: Time,
    /// The time of its newest position, and until when its news goes ahead of the rotation.
    pub located_at: Option<Time>,
    pub hurried_until: Option<Time>,
}

pub struct InFlight {
    state: Base,
    whole: Range<u32>,
    pub is_rounded: bool,
    worst_since: Worst,
}

impl Cursor {
    /// `delta` takes the track on from event `from`.
    pub fn advance(&mut self, from: u32, delta: &Track, worst: &Worst) {
        if from <= self.covered {
            self.covered = self.covered.max(delta.snapshot.telemetry);
        }
        self.worst.join(worst);
        self.flight.iter_mut().for_each(|flight| flight.worst_since.join(worst));
    }

    /// The time of the newest event that the peer has of a track, if it has any.
    pub fn shown_at(&self, id: TrackId) -> Option<Time> {
        self.base.as_ref().filter(|base| base.incarnation == id.incarnation && base.snapshot.events() > 0)?.snapshot.at
    }

    /// Whether the peer has a position of the track.
    pub fn is_located(&self) -> bool {
        self.base.as_ref().is_some_and(|base| base.snapshot.fix.is_some())
    }

    /// Turns to a track of its device. Returns whether the peer has it as it is.
    pub fn turn_to(&mut self, id: TrackId, track: &Track, recent: &Recent) -> bool {
        if self.incarnation != id.incarnation {
            *self = Self { parity: self.parity, incarnation: id.incarnation, ..Self::default() };
        }
        let covered = std::mem::replace(&mut self.covered, track.snapshot.telemetry);
        if covered < track.snapshot.telemetry {
            self.worst.join(&recent.peaks.get(id, track).after(covered));
        }
        self.base.as_ref().is_some_and(|base| (base.rank, &base.snapshot) == (track.rank, &track.snapshot))
    }

    /// The events that lead from the base to `track`, if they alone do and are `most` or fewer.
    pub fn whole_run(&self, id: TrackId, track: &Track, recent: &Recent, most: u32) -> Vec<Sample> {
        let Some(base) = &self.base else { return Vec::new() };
        let (from, to) = (base.snapshot.telemetry, track.snapshot.telemetry);
        let only_telemetry = (base.rank, base.snapshot.criticals) == (track.rank, track.snapshot.criticals);
        let is_guess = base.snapshot.guess.is_some() || track.snapshot.guess.is_some();
        if !only_telemetry || is_guess || to < from || to == u32::MAX || to - from > most {
            return Vec::new();
        }
        let run = recent.run_before(id, from + 1..to + 1);
        if run.len() == (to - from) as usize { run } else { Vec::new() }
    }

    /// Writes an entry: `run`, or a leap if that is empty.
    pub fn write(
        &self,
        coder: &mut Coder<Writer>,
        id: TrackId,
        track: &Track,
        run: &[Sample],
        may_round: bool,
        peaks: impl FnOnce() -> Peaks,
    ) -> Coded<InFlight> {
        let step = match &self.base {
            None => Step::Start,
            Some(_) if run.is_empty() => Step::Leap,
            Some(_) => Step::Run,
        };
        coder.head(Some(Head { device: id.device, parity: self.parity, step }))?;
        let mut state = self.base.clone().map_or_else(|| coder.start(id.incarnation), Ok)?;
        if step == Step::Run {
            coder.run(&mut state, run)?;
        } else {
            let mut to = track.snapshot.clone();
            // A rounded position must be followed by an exact one, which is a saving only if another is due anyway.
            // Nor is a start rounded: two tracks of one device would then put each other out of the cursor for ever.
            if may_round
                && step == Step::Leap
                && (!self.is_located() || to.events() >= state.snapshot.events() + ROUNDED_FROM_EVENTS)
            {
                to.fix.iter_mut().for_each(|fix| fix.point = fix.point.rounded());
            }
            let worst = if step == Step::Start { &track.worst } else { &self.worst.values };
            let is_exact = self.worst.is_exact_after(state.snapshot.telemetry);
            let worst = coder.leap(&mut state, track.rank, &to, worst)?;
            if step == Step::Start {
                let peaks = Some(peaks()).filter(|peaks| !worst.is_empty() && peaks.add_to(track));
                coder.has_peaks(peaks.is_some())?;
                peaks.map(|peaks| peaks.code(&mut coder.channel, to.telemetry, &worst)).transpose()?;
            } else if !worst.is_empty() {
                coder.is_exact(is_exact)?;
            }
        }
        // The times that crossed were rounded. Ours are kept, to tell whether the track has changed since.
        let Snapshot { at, fix, telemetry, .. } = track.snapshot;
        state.snapshot.at = at;
        state.snapshot.fix.iter_mut().zip(fix).for_each(|(sent, ours)| sent.at = ours.at);
        let (end, is_rounded) = (telemetry.saturating_add(1), state.snapshot.fix != fix);
        Ok(InFlight { state, whole: end - run.len() as u32..end, is_rounded, worst_since: Worst::default() })
    }

    /// The peer has acknowledged `flight`. Returns the events that it had whole, which end with its newest.
    pub fn land(&mut self, flight: InFlight) -> Range<u32> {
        (self.parity, self.base, self.worst) = (!self.parity, Some(flight.state), flight.worst_since);
        flight.whole
    }
}
