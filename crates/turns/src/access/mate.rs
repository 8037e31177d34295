//! A crew-mate's part in reaching a stray. It speaks only in the slots of an [`Escort`], or once at a door for a stray that has named it.
//! So mates never speak at once for one stray.

use std::collections::BTreeMap;

use echelon_incident::{NodeId, Role};

use super::escorts::{ORDER_COPIES, USUAL_COPIES};
use super::roll_call::COPIES_MAX;
use super::{ALARM, Access, Need, PERIOD_STEP};
use crate::errands::{Escort, pack};
use crate::frame::{Call, Frame, Via};
use crate::timing::Size;
use crate::{MILLISECOND, SECOND, Time};

/// Too late a start would spoil the next slot too.
const LATE_MAX: Time = 40 * MILLISECOND;
/// A roll call's burst is no longer than this.
const BURST_MAX: Time = 900 * MILLISECOND;
/// A stray has pleaded again by then.
const PLEA_LASTS: Time = 2 * SECOND;
/// No turn of a stray has more.
const FRAMES_MAX: usize = 2;
/// A stray's turns are further apart than others', and more of them are lost.
const PERIODS: u8 = 2;
const PERIOD_MIN: Time = 3 * SECOND;

/// What a mate has yet to repeat for one stray.
#[derive(Default)]
struct Trip {
    /// When the first slot of its escort begins, and the second. With the caller's frame as the stray is to hear it.
    down: Option<(Time, Time, Frame)>,
    up: Option<(Time, Size)>,
    /// The stray's, and when the last came.
    frames: Vec<Frame>,
    heard_at: Time,
}

#[derive(Default)]
pub(super) struct Carrying {
    trips: BTreeMap<NodeId, Trip>,
    /// When the doors of the last call open, and when the last of them does.
    doors: Option<(Time, Time)>,
}

impl Access {
    /// For each frame that comes straight from a caller of this device's net.
    pub(super) fn overhear_caller(&mut self, now: Time, frame: &Frame) {
        if frame.call.is_some() || now > self.turns_at + self.timing.door() {
            self.carrying.doors = None;
            self.carrying.trips.retain(|_, trip| {
                (trip.down, trip.up) = (None, None);
                !trip.frames.is_empty() && now - trip.heard_at < self.timing.scaled(PLEA_LASTS)
            });
        }
        frame.call.iter().for_each(|call| self.find_escorts(now, frame, call));
        self.errands.collect(now, frame.from, &frame.letters);
    }

    fn find_escorts(&mut self, now: Time, frame: &Frame, call: &Call) {
        let (timing, gap) = (self.timing, Time::from(call.gap_ms) * MILLISECOND);
        let mut at = now + Time::from(call.lead_ms) * MILLISECOND;
        for (place, &(_, size)) in call.turns.iter().enumerate() {
            match Escort::read(&call.turns[place..]) {
                Some(escort) if escort.mate == self.me && self.errands.begin(now, escort.stray, self.me) => {
                    let speaks_at = at + timing.turn(escort.down) + gap;
                    let heading = self.heading_for(escort, frame, call);
                    let trip = self.carrying.trips.entry(escort.stray).or_default();
                    trip.down = (at >= self.sent_until).then_some((at, speaks_at, heading));
                    trip.up = Some((speaks_at + timing.turn(escort.out) + gap, escort.up));
                }
                Some(escort) => self.errands.end(escort.stray),
                None => {}
            }
            at += timing.turn(size) + gap;
        }
        self.carrying.doors = Some((at, at + Time::from(call.doors.saturating_sub(1)) * (timing.door() + gap)));
    }

    /// The caller's frame, with a call for the stray alone. It sends a turn twice, so it is given half of its slot.
    fn heading_for(&self, Escort { stray, up, .. }: Escort, frame: &Frame, call: &Call) -> Frame {
        let half = (0..=Size::FRAME.0).map(Size).rfind(|&size| self.twice(size) <= up).unwrap_or(Size(0));
        let size = if call.question.is_some() && up < Size::FRAME { up } else { half };
        let call = Call {
            lead_ms: 1 << 13,
            period: call.period.saturating_mul(PERIODS).max((PERIOD_MIN / PERIOD_STEP) as u8),
            is_crowded: call.is_crowded,
            question: call.question.clone(),
            turns: vec![(stray, size)],
            ..Call::default()
        };
        let via = Some(Via { mate: self.me, is_repeat: true });
        Frame { via, call: Some(call), letters: Vec::new(), ..frame.clone() }
    }

    /// For a stray's frame that names this device.
    pub(super) fn take_for_caller(&mut self, now: Time, frame: Frame) {
        // A copy that is heard while we repeat the first is of no use.
        if !self.may_carry || self.is_astray() || now < self.sent_until || !self.errands.begin(now, frame.from, self.me)
        {
            return;
        }
        let trip = self.carrying.trips.entry(frame.from).or_default();
        trip.frames.retain(|other| !other.letters.is_empty() && other.letters != frame.letters);
        trip.frames.drain(..(trip.frames.len() + 1).saturating_sub(FRAMES_MAX));
        trip.frames.push(Frame { via: Some(Via { mate: self.me, is_repeat: true }), call: None, ..frame });
        trip.heard_at = now;
    }

    fn trip_due(&self, trip: &Trip) -> Option<Time> {
        let at_door = || {
            let (first, last) = self.carrying.doors.filter(|_| !trip.frames.is_empty())?;
            Some(first.max(self.sent_until).max(trip.heard_at)).filter(|&at| at <= last)
        };
        trip.down.as_ref().map(|&(at, ..)| at).or(trip.up.map(|(at, _)| at)).or_else(at_door)
    }

    /// When [`Self::carry`] next has something.
    pub(super) fn carry_at(&self) -> Option<Time> {
        self.carrying.trips.values().filter_map(|trip| self.trip_due(trip)).min()
    }

    /// The frames that this device repeats now, to or from a stray. They go to the radio all at once.
    pub fn carry(&mut self, now: Time) -> Vec<Vec<u8>> {
        let is_due = |(_, trip): &(&NodeId, &Trip)| self.trip_due(trip).is_some_and(|at| at <= now);
        let Some((&stray, _)) = self.carrying.trips.iter().find(is_due) else { return Vec::new() };
        let mut trip = self.carrying.trips.remove(&stray).expect("it is due");
        let is_late = |at: Time| now - at >= self.timing.scaled(LATE_MAX);
        let (frames, speaks_at) = match (trip.down.take(), trip.up) {
            (Some((at, ..)), _) if is_late(at) => (Vec::new(), now),
            (Some((_, speaks_at, heading)), _) => (self.repeat_down(now, stray, &heading, speaks_at), speaks_at),
            (None, Some((at, _))) if is_late(at) => (Vec::new(), trip.up.take().map_or(now, |_| now)),
            (None, Some((_, size))) => (self.repeat_up(&mut trip, size, COPIES_MAX), now),
            (None, None) if self.carrying.doors.is_some_and(|(_, last)| is_late(last)) => {
                self.carrying.doors = None;
                (Vec::new(), now)
            }
            (None, None) => {
                let is_urgent = trip.frames.iter().any(|frame| frame.need >= Need::Urgent);
                (self.repeat_up(&mut trip, ALARM, if is_urgent { COPIES_MAX } else { USUAL_COPIES }), now)
            }
        };
        if trip.up.is_some() || !trip.frames.is_empty() {
            self.carrying.trips.insert(stray, trip);
        }
        if !frames.is_empty() {
            self.sent_until = now + self.length_of(&frames);
        }
        self.stamp(now, frames, speaks_at, self.floor.taken_until)
    }

    /// As many copies as are heard before the stray speaks. If that is only one, the oldest letters give way.
    fn repeat_down(&mut self, now: Time, stray: NodeId, heading: &Frame, speaks_at: Time) -> Vec<Frame> {
        let is_asked = heading.call.as_ref().is_some_and(|call| call.question.is_some());
        let letters = self.errands.take(stray, is_asked.then_some(self.turns_at - self.timing.scaled(BURST_MAX)));
        let choices = (0..=letters.len()).flat_map(|dropped| {
            let least = if dropped + 1 < letters.len() { USUAL_COPIES } else { 1 };
            (least..=ORDER_COPIES).rev().map(move |copies| (dropped, copies))
        });
        let mut all = choices.map(|(dropped, copies)| pack(&self.timing, heading, &letters[dropped..], copies));
        all.find(|frames| now + self.length_of(frames) + self.timing.delay <= speaks_at).unwrap_or_default()
    }

    fn repeat_up(&self, trip: &mut Trip, slot: Size, copies_max: usize) -> Vec<Frame> {
        let (own, mut frames) = (std::mem::take(&mut trip.frames), Vec::new());
        for frame in own.iter().rev().cycle().take(copies_max * own.len()) {
            frames.push(Frame { is_first: frames.is_empty(), role: Role::Child, ..frame.clone() });
            if self.length_of(&frames) > self.timing.turn(slot) {
                frames.pop();
                break;
            }
        }
        trip.up = None;
        frames
    }
}
