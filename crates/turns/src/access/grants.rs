//! Gives the owner leave to send, and takes back what it has filled that with.

use echelon_incident::{NodeId, Role};

use super::{ALARM, Access};
use crate::frame::Frame;
use crate::load::Load;
use crate::timing::{RADIO_HEADER_BYTES, Size};
use crate::{MILLISECOND, Time};

/// How much the owner wants the air.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Whatever it has can wait for a routine turn.
    #[default]
    None,
    /// It could use air that no one else wants.
    Spare,
    Soon,
    /// A mayday, say. A station sends it at the next door.
    Urgent,
    /// A caller cuts into the round.
    Order,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Slot {
    /// The start of a caller's burst, and each later part of a long one.
    Burst,
    Sequel,
    /// It has no room at all.
    Knock,
    /// A knock that takes what is urgent with it.
    Alarm,
    /// A station's slot in a roll call, which is for its answer alone.
    Answer,
    Turn,
}

/// Leave to send now. Fill its load, and give it to [`Access::send`].
#[derive(Debug)]
pub struct Grant {
    pub load: Load,
    /// Whose round it is.
    pub caller: NodeId,
    pub slot: Slot,
    /// For a station, the question of the roll call that its turn is in.
    pub question: Option<Vec<u8>>,
    /// Whether a caller should keep its burst short, as it has had more of the air than its stations, and they are waiting.
    pub is_tight: bool,
    /// Whether the rest of a caller's last burst was dropped for this one, so that most of that is lost.
    pub has_cut_burst: bool,
    /// How many of a burst's first frames are likely to collide with a turn of the round that it cuts into.
    pub spoilt_frames: usize,
    /// For a station, how long it lasts, and whether half of that is kept for a second copy.
    pub(super) length: Time,
    pub(super) goes_twice: bool,
    /// Whether the station had something urgent as it began.
    pub(super) was_urgent: bool,
    /// Whether it is a knock that follows no call.
    pub(super) is_blind: bool,
    /// For a caller, whether it is for an order, and the turns that follow if the burst ends with it.
    pub(super) is_order: bool,
    pub(super) turns: Option<Vec<(NodeId, Size)>>,
}

impl Access {
    /// When [`Self::grant`] may next give something.
    pub fn due(&self) -> Time {
        let turn = self.turn.filter(|&(at, size, _)| size.is_some() || self.wants_door(at)).map(|(at, ..)| at);
        let other =
            if self.is_lost { self.blind_knock_at } else { self.round_beside_repeater_at().unwrap_or(Time::MAX) };
        [turn, self.alarm_at(), self.plea_at(), self.carry_at()].into_iter().flatten().fold(other, Time::min)
    }

    pub fn grant(&mut self, now: Time) -> Option<Grant> {
        self.polled_at = now;
        let is_plea = self.begin_plea(now);
        let is_alarm = self.alarm_at().is_some_and(|at| at <= now) || (is_plea && self.pleads_with_alarm());
        let (caller, size) = match self.turn.take_if(|&mut (at, ..)| at <= now) {
            // Too late a start would spoil the next turn too.
            Some((at, Some(size), caller)) if now - at < self.timing.scaled(40 * MILLISECOND) => {
                (Some(caller), Some(size))
            }
            _ if is_alarm || is_plea => (Some(self.caller), None),
            Some((at, None, caller)) if now - at < self.timing.door() && self.knocks_now(at) => (Some(caller), None),
            _ if self.round_beside_repeater_at().is_some_and(|at| at <= now) => return Some(self.grant_burst(now)),
            _ if self.is_lost && self.blind_knock_at <= now => (None, None),
            _ => return None,
        };
        let (slot, length) = match size {
            Some(size) if self.question.is_some() && size < Size::FRAME => (Slot::Answer, self.timing.turn(size)),
            Some(size) => (Slot::Turn, self.timing.turn(size)),
            None if is_alarm => (Slot::Alarm, self.timing.turn(ALARM)),
            None => (Slot::Knock, self.timing.door()),
        };
        let (frames, bytes) = size.map_or((is_alarm.into(), self.timing.frame_bytes), |size| self.timing.frames(size));
        let goes_twice =
            self.wishes_twice && size >= Some(self.wish) && self.need < Need::Urgent && self.question.is_none();
        let (frames, bytes) = match frames {
            1 if goes_twice => (1, (bytes - RADIO_HEADER_BYTES) / 2),
            _ => (frames >> u8::from(goes_twice), bytes),
        };
        let mut load = Load::new(frames, bytes, self.frame().length()).with_gaps(self.timing.between_bytes());
        let (caller, is_blind) = (caller.unwrap_or(self.net), caller.is_none());
        if slot == Slot::Turn && self.is_roomy(length) {
            self.tell_lacks(&mut load, caller);
        }
        Some(Grant {
            load,
            caller,
            slot,
            question: self.question.clone().filter(|_| size.is_some()),
            is_tight: false,
            has_cut_burst: false,
            spoilt_frames: 0,
            length,
            goes_twice,
            was_urgent: self.need >= Need::Urgent,
            is_blind,
            is_order: false,
            turns: None,
        })
    }

    /// The frames to hand to the radio, all at once. `has_rest` is whether anything found no room in a station's turn.
    pub fn send(&mut self, now: Time, grant: Grant, has_rest: bool) -> Vec<Vec<u8>> {
        match grant.slot {
            Slot::Burst | Slot::Sequel => self.send_burst(now, grant),
            Slot::Knock | Slot::Alarm | Slot::Answer | Slot::Turn => self.send_turn(now, grant, has_rest),
        }
    }

    /// Has each frame say how long after it the first turn begins, and the round ends.
    pub(super) fn stamp(&self, now: Time, frames: Vec<Frame>, first_turn: Time, until: Time) -> Vec<Vec<u8>> {
        let mut heard_at = now + self.timing.shared_key_up() + self.timing.delay;
        let stamp = |mut frame: Frame| {
            heard_at += self.timing.between + self.timing.air(frame.length().max(Frame::BYTES_MIN));
            // A child repeats what it has heard, so that would grow with each turn if it were rounded up.
            let rounding = if self.role == Role::Child { 0 } else { self.timing.step() - 1 };
            let steps = (until - heard_at + rounding) / self.timing.step();
            frame.taken = steps.clamp(0, u8::MAX.into()) as u8;
            if let Some(call) = &mut frame.call {
                call.lead_ms = ((first_turn - heard_at) / MILLISECOND) as u32;
            }
            frame.to_bytes(self.incidents.ours)
        };
        frames.into_iter().map(stamp).collect()
    }
}
