//! With no caller in range there are no turns. Crew-mates then speak to each other whenever their radios find the channel clear, in
//! frames that name their own sender as the mate.

use echelon_incident::Role;

use super::{Access, Heard, Need};
use crate::errands::pack;
use crate::frame::{Frame, Letter, Via};
use crate::{SECOND, Time};

/// A standby has stood in long before this.
const WITHOUT_CALLER_AFTER: Time = 4 * SECOND;
/// A modem drops what it has no room for.
const QUEUED_MAX: Time = 600_000;

impl Access {
    /// Whether this device has for some time heard nothing of any caller's rounds.
    pub fn is_without_caller(&self, now: Time) -> bool {
        self.may_carry && now - self.rounds_heard_at >= self.timing.scaled(WITHOUT_CALLER_AFTER)
    }

    /// How long the frames of a huddle that it has heard or sent since it was last asked were on the air.
    pub fn take_huddle_air(&mut self) -> Time {
        std::mem::take(&mut self.huddle_air)
    }

    /// For every frame of this incident.
    pub(super) fn listen_for_rounds(&mut self, now: Time, frame: &Frame) {
        if frame.via.map_or(frame.role != Role::Child || frame.taken > 0, |via| via.is_repeat) {
            (self.rounds_heard_at, self.huddle_air) = (now, 0);
        }
    }

    /// A letter to its own sender is for all, as is one with no addressee.
    pub(super) fn hear_huddle(&mut self, now: Time, frame: Frame) -> Heard {
        self.huddle_air += self.timing.air(frame.length());
        let (from, me) = (frame.from, self.me);
        let is_ours = |letter: &Letter| self.may_carry && letter.to.is_none_or(|to| to == me || to == from);
        let ours = Vec::from_iter(frame.letters.into_iter().filter(|(letter, _)| is_ours(letter)));
        let letters = ours.into_iter().filter_map(|(letter, part)| self.parts.add(now, from, letter, part)).collect();
        Heard { from, letters, is_from_child: true, has_restarted: false }
    }

    /// The frames to hand to the radio. There are none while it has much to send already.
    pub fn say_to_mates(&mut self, now: Time, letter: Letter, copies: usize) -> Vec<Vec<u8>> {
        if self.sent_until > now + self.timing.scaled(QUEUED_MAX) {
            return Vec::new();
        }
        let heading = Frame { via: Some(Via { mate: self.me, is_repeat: false }), need: Need::None, ..self.frame() };
        let frames = pack(&self.timing, &heading, &[letter], copies);
        self.sent_until = self.sent_until.max(now) + self.length_of(&frames);
        self.huddle_air += self.length_of(&frames);
        self.stamp(now, frames, now, now)
    }
}
