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
const QUEUED_MAX: Time = 400_000;

impl Access {
    /// Whether this device has for some time heard nothing of any caller's rounds.
    pub fn is_without_caller(&self, now: Time) -> bool {
        self.may_carry && now - self.rounds_heard_at >= self.timing.scaled(WITHOUT_CALLER_AFTER)
    }

    /// Whether it has since heard a mate that has no caller either, or has a mayday or the like. A radio that is alone stays quiet.
    pub fn has_cause_to_huddle(&self) -> bool {
        self.lost_mate_at > self.rounds_heard_at || self.need >= Need::Urgent
    }

    /// For every frame of this incident.
    pub(super) fn listen_for_rounds(&mut self, now: Time, frame: &Frame) {
        match frame.via {
            None if frame.role != Role::Child || frame.taken > 0 => self.rounds_heard_at = now,
            Some(via) if via.is_repeat => self.rounds_heard_at = now,
            _ => self.lost_mate_at = now,
        }
    }

    pub(super) fn hear_huddle(&mut self, now: Time, frame: Frame) -> Heard {
        let ours = frame.letters.into_iter().filter(|(it, _)| self.may_carry && it.to.is_none_or(|to| to == self.me));
        let letters =
            Vec::from_iter(ours).into_iter().filter_map(|(it, part)| self.parts.add(now, frame.from, it, part));
        Heard { from: frame.from, letters: letters.collect(), is_from_child: true, has_restarted: false }
    }

    /// The frames to hand to the radio. There are none while it has much to send already.
    pub fn say_to_mates(&mut self, now: Time, letter: Letter, copies: usize) -> Vec<Vec<u8>> {
        if self.sent_until > now + self.timing.scaled(QUEUED_MAX) {
            return Vec::new();
        }
        let heading = Frame { via: Some(Via { mate: self.me, is_repeat: false }), need: Need::None, ..self.frame() };
        let frames = pack(&self.timing, &heading, &[letter], copies);
        self.sent_until = self.sent_until.max(now) + self.length_of(&frames);
        self.stamp(now, frames, now, now)
    }
}
