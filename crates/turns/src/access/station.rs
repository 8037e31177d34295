//! A station's part in a round: it finds its turn in the call, or knocks at a door.

use echelon_incident::NodeId;
use rand::Rng;

use super::roll_call::COPIES_MAX;
use super::{Access, Grant, Need, PERIOD_STEP, Slot};
use crate::frame::{Call, Frame};
use crate::roll::{ABSENT_PERIOD, ACKNOWLEDGMENT_BYTES, REST};
use crate::timing::Size;
use crate::{LONG_AGO, MILLISECOND, SECOND, Time};

/// A lost child that hears no call knocks about this often even so, for the standby may hear it.
pub(super) const BLIND_KNOCK_PERIOD: Time = 4 * SECOND;
/// How many others a station takes to want the doors, by how often it has knocked in vain. The last two alternate,
/// as the last of a crowd has the doors to itself.
const RIVALS: [u32; 8] = [1, 1, 2, 3, 6, 10, 4, 16];
/// Newcomers often come as a crew, and one knock that is heard is all that the caller needs to open more doors.
const RIVALS_OF_NEWCOMERS: [u32; 4] = [5, 8, 5, 14];
/// Long rounds are few chances, so luck alone could keep a newcomer silent for half a minute.
const KNOCKS_WITHIN: Time = 5 * SECOND;
/// A crowded net has few doors, so there a newcomer takes its first chances. A crowd loses only so many rounds by that.
const SURE_KNOCKS: usize = 2;
/// A newcomer that has knocked in vain may be in a crowd, and is so many times less likely to knock at a *thin* door. One in twenty
/// of those then has a single knock even among 500 radios, which is as many as a caller takes.
const THINNING: [u32; 3] = [1, 4, 12];
/// What someone waits for goes twice if it is this short, as its loss would cost a whole turn.
const DOUBLED_BYTES_MAX: usize = 70;
/// With turns so far apart, a few losses in a row would make a station seem absent.
pub(super) const LONG_PERIOD: Time = 5 * SECOND;
/// With so many doors a knock is likely to be heard, and is in no mayday's way.
const MANY_DOORS: u8 = 4;
/// Of those, a crowded net keeps the first for what is urgent.
const URGENT_DOORS: u8 = 2;
/// A head and its standby call in turn, so between two of the standby's rounds there is one of the head's.
const HEAD_GONE_AFTER_ROUNDS: u8 = 6;
const HEAD_SILENT_AFTER_ROUNDS: u8 = 3;

impl Access {
    /// Whether this child has long heard the standby call, and nothing of the head. Voice would have silenced both.
    pub fn is_head_gone(&self) -> bool {
        self.rounds_without_head >= HEAD_GONE_AFTER_ROUNDS
    }

    /// Whether the head has missed a round or two, so that it is unlikely to hear what is said in the standby's.
    pub fn is_head_silent(&self) -> bool {
        self.rounds_without_head >= HEAD_SILENT_AFTER_ROUNDS
    }

    pub fn head_back_at(&self) -> Time {
        self.head_back_at
    }

    /// Finds our turn in a call, or else its door.
    pub(super) fn follow(&mut self, now: Time, caller: NodeId, call: &Call) {
        let period = Time::from(call.period.max(1)) * PERIOD_STEP;
        if caller == self.net || self.is_head_silent() {
            (self.period, self.is_crowded) = (period, call.is_crowded);
        }
        self.period = self.period.max(period);
        self.rested_until = if caller == self.net && self.is_resting() { now } else { self.rested_until };
        (self.caller, self.doors) = (caller, call.doors.max(1));
        self.question.clone_from(&call.question);
        let turns_at = now + Time::from(call.lead_ms) * MILLISECOND;
        self.turns_at = turns_at;
        // All copies of a call give the same time.
        if caller != self.net && turns_at > self.standby_turns_at + self.timing.door() {
            (self.rounds_without_head, self.standby_turns_at) = (self.rounds_without_head.saturating_add(1), turns_at);
        }
        self.put_off_blind_knock(now);
        self.review_alarms();
        let is_ours = |(&(station, _), &initial)| (station, initial) == (self.me, self.initial);
        let (place, gap) =
            (call.turns.iter().zip(&call.initials).position(is_ours), Time::from(call.gap_ms) * MILLISECOND);
        let before = call.turns[..place.unwrap_or(call.turns.len())].iter();
        let wait: Time = before.map(|&(_, size)| self.timing.turn(size) + gap).sum();
        let is_eager = place.is_none() && self.turn_had_at == LONG_AGO && call.doors > MANY_DOORS && self.knocks == 0;
        let doors = match self.need {
            _ if !call.is_crowded || self.doors < MANY_DOORS => 0..self.doors,
            Need::Urgent | Need::Order => 0..URGENT_DOORS,
            _ => URGENT_DOORS..self.doors,
        };
        let door =
            if place.is_none() { self.random.random_range(doors.start..doors.end - u8::from(is_eager)) } else { 0 };
        // However few rounds a busy net has, each leaves a crowd one door at which it may be heard.
        self.is_thin = call.is_thin || (door > 0 && door + 1 == self.doors);
        let at = turns_at + wait + Time::from(door) * (self.timing.door() + gap);
        self.next_door = is_eager.then(|| at + self.timing.door() + gap);
        // The first turn may have begun just before the call's last copy is heard.
        self.turn = (at >= self.sent_until).then(|| (at, place.map(|place| call.turns[place].1), caller));
    }

    fn put_off_blind_knock(&mut self, now: Time) {
        let wait = self.timing.scaled(BLIND_KNOCK_PERIOD).max(2 * self.period);
        self.blind_knock_at = now + self.random.random_range(wait..2 * wait);
    }

    pub(super) fn wants_door(&self, at: Time) -> bool {
        let waited = at - self.turn_had_at;
        match self.need {
            _ if self.seems_absent => true,
            Need::Urgent | Need::Order => self.asked < Need::Urgent || waited > self.period,
            Need::Soon if self.asked < Need::Soon => {
                (self.doors >= MANY_DOORS && !self.is_crowded) || waited > 2 * self.period
            }
            Need::Soon => waited > 3 * self.period,
            Need::None | Need::Spare if self.is_resting() => waited > REST + 4 * self.period,
            Need::None | Need::Spare => waited > self.timing.scaled(3 * SECOND) + 4 * self.period,
        }
    }

    /// Many may want one door, so knocks that bring no turn make the next less likely.
    pub(super) fn knocks_now(&mut self, at: Time) -> bool {
        let is_newcomer = self.turn_had_at == LONG_AGO;
        let all: &[u32] = if is_newcomer { &RIVALS_OF_NEWCOMERS } else { &RIVALS };
        let knocks = self.knocks as usize;
        if is_newcomer && self.is_crowded && knocks < SURE_KNOCKS {
            return self.wants_door(at);
        }
        let is_good_chance = is_newcomer && knocks > 0 && !self.is_thin && self.doors >= MANY_DOORS;
        let is_overdue = is_good_chance && at - self.sent_until > self.timing.scaled(KNOCKS_WITHIN);
        let rivals = if is_overdue { 1 } else { all[knocks.min(all.len() - 2 + knocks % 2)] };
        let thinning = if self.is_thin && is_newcomer { THINNING[knocks.min(THINNING.len() - 1)] } else { 1 };
        self.wants_door(at) && self.random.random_ratio(rivals.min(self.doors.into()), rivals * thinning)
    }

    /// Of a frame of so many bytes, in a slot of this length.
    fn copies_in(&self, length: Time, bytes: usize) -> usize {
        let fits = |&copies: &usize| self.timing.transmission(std::iter::repeat_n(bytes, copies)) <= length;
        (2..=COPIES_MAX).rfind(fits).unwrap_or(1)
    }

    pub(super) fn send_turn(&mut self, now: Time, grant: Grant, has_rest: bool) -> Vec<Vec<u8>> {
        let Grant { mut load, caller, slot, length, goes_twice, was_urgent, is_blind, .. } = grant;
        if slot == Slot::Turn && !self.is_roomy(length) {
            self.tell_lacks(&mut load, caller);
        }
        self.put_off_blind_knock(now);
        let is_knock = matches!(slot, Slot::Knock | Slot::Alarm);
        // The caller gives a turn again if it hears none of it. Of a long one it hears some, and about a third must go again.
        let likely_lost = if load.first_frames() > 1 { load.bytes() / 3 } else { 0 };
        let (bytes, header) = (self.backlog_bytes + likely_lost, self.frame().length());
        let bytes = bytes + header * bytes.div_ceil(self.timing.frame_bytes - header);
        let is_idle = self.is_idle && !has_rest && self.need == Need::None;
        self.wishes_twice = !is_idle
            && self.period > LONG_PERIOD
            && self.timing.air(bytes) < 2 * self.timing.shared_key_up()
            && (Frame::BYTES_MIN..=self.timing.frame_bytes).contains(&bytes);
        let wish = self.timing.size_for(
            bytes,
            self.need >= Need::Urgent || self.wishes_twice || (self.need == Need::Soon && bytes <= DOUBLED_BYTES_MAX),
        );
        let wish = if is_idle { Size::RESTING } else { wish.max(Size(Size::RESTING.0 + 1)) };
        // The backlog is only an estimate, so a turn that was too small is followed by a longer one.
        let growth = if self.wish < Size::FRAME { Size::FRAME.0 } else { self.wish.0 + 2 };
        self.wish = match has_rest {
            // These take none of its readings, so they don't show whether its wish was too large.
            _ if matches!(slot, Slot::Answer | Slot::Alarm) => wish.max(self.wish),
            true if length >= self.timing.turn(self.wish) && load.frames_left() == 0 => {
                wish.max(Size(growth).min(Size::MAX))
            }
            true => wish.max(self.wish),
            false => wish,
        };
        self.rests = if slot == Slot::Turn { self.wish == Size::RESTING } else { self.rests };
        let wants_more = is_knock || (has_rest && slot == Slot::Turn) || likely_lost > 0;
        let frame = Frame { need: self.need.max(if wants_more { Need::Soon } else { Need::None }), ..self.frame() };
        self.knocks += 1;
        if is_knock && !is_blind {
            self.unanswered.note_knock(now);
        }
        // A newcomer's first knock is made again at the next door.
        let next_door = self.next_door.take().filter(|_| slot == Slot::Knock && self.knocks == 1);
        self.turn = next_door.filter(|&at| at > now).map(|at| (at, None, caller));
        match slot {
            Slot::Alarm => self.alarms.note_alarm(),
            // One that was too short for a mayday does not spare it the alarm.
            Slot::Turn if was_urgent && (self.need < Need::Urgent || length >= self.timing.turn(Size::FRAME)) => {
                self.alarms.note_turn(self.need < Need::Urgent)
            }
            _ => {}
        }
        if !is_knock {
            let shortest = self.timing.turn(self.timing.size_for(ACKNOWLEDGMENT_BYTES, false));
            self.seems_absent = slot == Slot::Turn
                && length <= shortest
                && now - self.turn_had_at >= ABSENT_PERIOD.max(2 * self.period);
            (self.turn_had_at, self.knocks, self.asked) = (now, 0, frame.need);
        }
        let (count, copies) = (load.first_frames(), 1 + usize::from(goes_twice || load.fits_twice()));
        let copies = if matches!(slot, Slot::Answer | Slot::Alarm) {
            self.copies_in(length, header + load.bytes())
        } else {
            copies
        };
        let packed = load.into_frames().take(count).flat_map(|letters| std::iter::repeat_n(letters, copies));
        let frames = Vec::from_iter(packed.enumerate().map(|(at, letters)| Frame {
            letters,
            is_first: at == 0,
            ..frame.clone()
        }));
        let has_room_for_two = length >= self.timing.transmission([Frame::BYTES_MIN; 2].into_iter());
        let frames = if frames.is_empty() { vec![frame; 1 + usize::from(has_room_for_two)] } else { frames };
        let frames = self.as_stray_sends(frames, slot, was_urgent);
        let ends = now + self.length_of(&frames);
        self.sent_until = if slot == Slot::Alarm { ends } else { now + length };
        // Others take a round's end for a sign that this net has a caller.
        let until = match slot {
            Slot::Alarm => self.floor.taken_until.max(ends + self.timing.delay),
            _ if is_blind => now,
            _ => self.floor.taken_until,
        };
        self.stamp(now, frames, 0, until)
    }
}
