//! With no caller in range there are no turns. Crew-mates then speak to each other whenever their radios find the channel clear, in
//! frames that name their own sender as the mate. A repeater makes itself known in such frames too.

use echelon_incident::Role;

use super::{Access, Heard, Need};
use crate::errands::pack;
use crate::frame::{Frame, Letter, Via};
use crate::{LONG_AGO, SECOND, Time};

/// A standby has stood in long before this.
const WITHOUT_CALLER_AFTER: Time = 4 * SECOND;
/// A modem drops what it has no room for.
const QUEUED_MAX: Time = 600_000;

/// A stray has had several escorts in this time, or has found a mate to carry it.
const STRANDED_AFTER: Time = 25 * SECOND;
/// A mate that is in range has been heard in this time, though it rests.
const HEARD_WITHIN: Time = 60 * SECOND;

/// Why a device is in a huddle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Plight {
    /// It hears nothing of any caller's rounds.
    Alone,
    /// It hears mates that take turns, and none carries it. They may be strays themselves, or be with a repeater.
    Stranded,
    /// It has a caller, and hears a mate that is stranded. It speaks out of turn, and only with such mates.
    Helping,
}

pub(super) struct Huddling {
    rounds_heard_at: Time,
    /// Since it last had anything of a caller's, when it first and last heard a mate that has turns.
    beside_served: Option<(Time, Time)>,
    stranded_heard_at: Time,
    /// For how long it has heard a huddle.
    air: Time,
}

impl Huddling {
    pub fn new(now: Time) -> Self {
        Self { rounds_heard_at: now, beside_served: None, stranded_heard_at: LONG_AGO, air: 0 }
    }

    pub fn note_served(&mut self) {
        self.beside_served = None;
    }
}

impl Access {
    /// `None` unless this device has cause to be in a huddle.
    pub fn plight(&self, now: Time) -> Option<Plight> {
        let (it, timing) = (&self.huddling, self.timing);
        let is_recent = |at: Time| now - at < timing.scaled(HEARD_WITHIN);
        let is_stranded = |(first, last)| is_recent(last) && last - first >= timing.scaled(STRANDED_AFTER);
        match () {
            () if !self.may_carry => None,
            () if it.beside_served.is_some_and(is_stranded) => Some(Plight::Stranded),
            () if now - it.rounds_heard_at >= timing.scaled(WITHOUT_CALLER_AFTER) => Some(Plight::Alone),
            () => is_recent(it.stranded_heard_at).then_some(Plight::Helping),
        }
    }

    /// How long the frames of a huddle that it has heard or sent since it was last asked were on the air.
    pub fn take_huddle_air(&mut self) -> Time {
        std::mem::take(&mut self.huddling.air)
    }

    /// For every frame of this incident.
    pub(super) fn listen_for_rounds(&mut self, now: Time, frame: &Frame) {
        let (it, lately) = (&mut self.huddling, now - self.timing.scaled(HEARD_WITHIN));
        if frame.via.map_or(frame.role != Role::Child || frame.taken > 0, |via| via.is_repeat) {
            (it.rounds_heard_at, it.air) = (now, 0);
        }
        if frame.role != Role::Child && frame.via.is_none() {
            it.note_served();
        } else if frame.taken > 0 {
            let first = it.beside_served.filter(|&(_, last)| last > lately).map_or(now, |(first, _)| first);
            it.beside_served = Some((first, now));
        }
    }

    /// A letter to its own sender is for all, as is one with no addressee.
    pub(super) fn hear_huddle(&mut self, now: Time, frame: Frame) -> Heard {
        self.huddling.air += self.timing.air(frame.length());
        if frame.is_lost {
            self.huddling.stranded_heard_at = now;
        }
        let is_heeded = self.is_repeater(frame.from)
            || self.plight(now).is_some_and(|plight| plight != Plight::Helping || frame.is_lost);
        let (from, me) = (frame.from, self.me);
        let is_ours = |letter: &Letter| is_heeded && letter.to.is_none_or(|to| to == me || to == from);
        let ours = Vec::from_iter(frame.letters.into_iter().filter(|(letter, _)| is_ours(letter)));
        let letters = ours.into_iter().filter_map(|(letter, part)| self.parts.add(now, from, letter, part)).collect();
        Heard { from, letters, is_from_child: true, has_restarted: false }
    }

    /// The frames to hand to the radio. There are none while it has much to send already.
    pub fn say_to_mates(&mut self, now: Time, letter: Letter, copies: usize) -> Vec<Vec<u8>> {
        if self.sent_until > now + self.timing.scaled(QUEUED_MAX) {
            return Vec::new();
        }
        let is_lost = self.plight(now) == Some(Plight::Stranded);
        let via = Some(Via { mate: self.me, is_repeat: false });
        let heading = Frame { role: Role::Child, via, is_lost, need: Need::None, ..self.frame() };
        let frames = pack(&self.timing, &heading, &[letter], copies);
        self.sent_until = self.sent_until.max(now) + self.length_of(&frames);
        self.huddling.air += self.length_of(&frames);
        self.stamp(now, frames, now, now)
    }
}
