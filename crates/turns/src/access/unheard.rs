//! A relay's radio is often stronger than a handheld, so a device may hear a caller that does not hear it. Once it has knocked in vain
//! for long enough it is *unheard*, and that caller's frames no longer keep it from its crew-mates.
//!
//! With no mate to carry it, it joins a huddle, and goes on knocking. Once it has named a mate it is a stray like any other, and takes
//! nothing straight from the caller, until an escort says that the caller hears it again.

use echelon_incident::Role;

use super::{Access, Straying};
use crate::errands::Escort;
use crate::frame::Frame;
use crate::{SECOND, Time};

/// From its first knock. A device that is heard has a turn within a few knocks, and a session within a few turns.
const UNHEARD_AFTER: Time = 10 * SECOND;
const KNOCKS_MIN: u8 = 8;
/// A mate that has brought no escort in this time is of no use, and the caller may hear it by now.
const ESCORT_AWAITED_FOR: Time = 30 * SECOND;

#[derive(Default)]
pub(super) struct Unanswered {
    /// When it first knocked at a caller's door, since anything of its own was acknowledged, and how often it has.
    since: Option<Time>,
    knocks: u8,
    /// While it is unheard: when that began, or it was last carried.
    unheard_at: Option<Time>,
}

impl Unanswered {
    pub fn note_knock(&mut self, now: Time) {
        self.since.get_or_insert(now);
        self.knocks = self.knocks.saturating_add(1);
    }
}

impl Access {
    /// Tells a device, about once a second, whether any of its links is alive, and when it last had proof that one works both ways.
    pub fn set_linked(&mut self, now: Time, is_linked: bool, confirmed_at: Option<Time>) {
        let (is_astray, is_carried) = (self.is_astray(), self.straying.carrier(now).is_some());
        let (it, timing) = (&mut self.unanswered, self.timing);
        match it.unheard_at {
            Some(_) if is_astray && is_carried => it.unheard_at = Some(now),
            Some(at) if is_astray && now - at > timing.scaled(ESCORT_AWAITED_FOR) => self.turn_to_caller(now),
            Some(_) if is_astray => {}
            Some(_) if !is_linked => it.unheard_at = Some(now),
            // In a crowd, knocks are lost for want of doors, and escorts would only add to it.
            _ if confirmed_at >= it.since || is_astray || self.is_crowded || !self.may_carry => {
                *it = Unanswered::default()
            }
            _ => {
                let has_waited = it.since.is_some_and(|since| now - since >= timing.scaled(UNHEARD_AFTER));
                it.unheard_at = (!is_linked && has_waited && it.knocks >= KNOCKS_MIN).then_some(now);
            }
        }
    }

    fn turn_to_caller(&mut self, now: Time) {
        (self.unanswered, self.straying) = (Unanswered::default(), Straying::new(now));
    }

    /// Whether this frame comes straight from a caller that does not hear this device, or from a mate that is no better off.
    pub(super) fn is_of_no_help(&self, frame: &Frame) -> bool {
        let is_unserved = frame.role != Role::Child || frame.is_lost;
        self.unanswered.unheard_at.is_some() && frame.via.is_none() && frame.net == self.net && is_unserved
    }

    /// Whether this device is to take the frame as though it were out of range.
    pub(super) fn turns_deaf_ear(&mut self, now: Time, frame: &Frame) -> bool {
        if frame.role == Role::Child || !self.is_astray() || !self.is_of_no_help(frame) {
            return false;
        }
        let turns = frame.call.as_ref().map_or(&[][..], |call| &call.turns);
        if turns.windows(3).filter_map(Escort::read).any(|escort| escort.stray == self.me && escort.is_heard) {
            self.turn_to_caller(now);
        }
        true
    }
}
