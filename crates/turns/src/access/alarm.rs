//! A station that has a mayday does not knock and wait for a turn. It sends the mayday itself at the next door, in several copies,
//! whoever's round that is. Such an *alarm* may outlast the doors, and the next caller's radio then waits for it.
//!
//! Alarms that collide waste far more air than knocks do. So a station raises only a few, and then knocks as for anything else.

use echelon_incident::Role;
use rand::Rng;

use super::{Access, Need};
use crate::frame::{Call, Frame};
use crate::{LONG_AGO, MILLISECOND, Time};

const ALARMS_MAX: u8 = 2;
/// Stations that have one at the same moment draw among so many of a round's first doors.
const DOORS_DRAWN: u8 = 2;

pub(super) struct Alarms {
    /// The first and the last moment at which one may begin in this round.
    doors: (Time, Time),
    /// How many have gone since the station last had nothing urgent.
    raised: u8,
    /// Whether what is urgent has gone, and no call has come since to show that it was lost.
    has_gone: bool,
}

impl Default for Alarms {
    fn default() -> Self {
        Self { doors: (LONG_AGO, LONG_AGO), raised: 0, has_gone: false }
    }
}

impl Alarms {
    /// For a turn that began with something urgent. If some is left, the caller knows, and gives more turns.
    pub fn note_turn(&mut self, took_all: bool) {
        (self.has_gone, self.raised) = (true, if took_all { self.raised } else { ALARMS_MAX });
    }

    pub fn note_alarm(&mut self) {
        (self.raised, self.has_gone, self.doors) = (self.raised + 1, true, (LONG_AGO, LONG_AGO));
    }
}

impl Access {
    /// For any frame on the channel, which says that its round ends `until`.
    pub(super) fn find_doors(&mut self, now: Time, frame: &Frame, until: Time) {
        // A frame's time is rounded up, and a station's turn is heard a little after it begins.
        let last = until - self.timing.step() - self.timing.delay - self.timing.door();
        match &frame.call {
            Some(call) => {
                let door = self.timing.door() + Time::from(call.gap_ms) * MILLISECOND;
                let drawn = Time::from(self.random.random_range(0..call.doors.clamp(1, DOORS_DRAWN)));
                let first = now + self.turns_end_after(call) + drawn * door;
                self.alarms.doors = (first, last.max(first + self.timing.key_up));
            }
            // One that has missed the call knows only that the round ends with a door.
            None if frame.role == Role::Child && frame.is_first && self.alarms.doors.1 < now && last > now => {
                self.alarms.doors = (last, last + self.timing.key_up);
            }
            None if frame.role == Role::Head => self.alarms.doors = (LONG_AGO, LONG_AGO),
            None => {}
        }
    }

    fn turns_end_after(&self, call: &Call) -> Time {
        let gap = Time::from(call.gap_ms) * MILLISECOND;
        Time::from(call.lead_ms) * MILLISECOND
            + call.turns.iter().map(|&(_, size)| self.timing.turn(size) + gap).sum::<Time>()
    }

    /// For each call of our own net. It would have brought an acknowledgment or a turn.
    pub(super) fn review_alarms(&mut self) {
        self.alarms.has_gone = false;
        self.alarms.raised *= u8::from(self.need >= Need::Urgent);
    }

    /// When this station next raises one. A turn that is sooner may do instead.
    pub(super) fn alarm_at(&self) -> Option<Time> {
        let Alarms { doors: (first, last), raised, has_gone } = self.alarms;
        let is_wanted = self.role == Role::Child && self.need >= Need::Urgent && raised < ALARMS_MAX && !has_gone;
        Some(first.max(self.sent_until).max(self.polled_at)).filter(|&at| is_wanted && !self.is_astray() && at <= last)
    }
}
