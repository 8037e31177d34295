//! A caller's part: its burst, and the call that ends it.

use echelon_incident::{NodeId, Role};
use rand::Rng;

use super::station::LONG_PERIOD;
use super::{ALARM, Access, Grant, Need, PERIOD_STEP, Slot};
use crate::frame::{Call, Frame};
use crate::load::{Load, Packed};
use crate::roll::{FREE_DOORS_IN_A_ROUND_MAX, ROUTINE_MAX};
use crate::timing::Size;
use crate::{LONG_AGO, MILLISECOND, SECOND, Time};

/// How long an idle caller rests between rounds. All of that time is doors.
pub(super) const REST: Time = 400 * MILLISECOND;
/// A crowd that knocks at one door is never heard, so even a busy caller opens a few this often.
const DOORS_PERIOD: Time = 3 * SECOND;
const DOORS_MAX: Time = 63;
/// A busy caller has one door in every stretch that is so many times as long.
const DOOR_SPACING: Time = 11;
/// A large crowd can spoil every door, which sounds like silence. So one round in this many is *thin*: few of a crowd knock in it.
/// So is every round of a roll call, whose one door is for maydays.
const THIN_EVERY: u8 = 4;
const FEW_DOORS: u8 = 4;
const DOORS_FOR_NEWCOMERS: u8 = 14;
/// After so many turns in a row with nothing heard, someone is likely to be talking, and the radio keeps all that it is given.
const HUSHED_AFTER_TURNS: usize = 8;
const HUSHED_REST_MAX: Time = SECOND;
/// No one talks for longer. Until then, no station is taken for absent.
pub(super) const HUSHED_FOR: Time = 20 * SECOND;
const CROWDED_AFTER: Time = 8 * SECOND;
/// Timers allow for routine turns that are so many periods apart.
const ROUTINE_PERIODS: Time = 3;
/// A longer debt would keep a caller's orders waiting for many rounds.
const OWED_MAX: Time = 2 * SECOND;
/// A burst has so many frames of letters, unless its owner makes room for more.
const BURST_FRAMES: usize = 4;
const SPOILT_IN_GAPS: usize = 2;

impl Access {
    /// When we next begin a round, or go on with our burst.
    pub(super) fn round_at(&self) -> Option<Time> {
        let from = match self.role {
            _ if self.burst.is_under_way() => return Some(self.burst_until),
            Role::Child => return None,
            Role::Head if self.is_idle_repeater() => return None,
            Role::Standby if self.net == self.me => return None,
            Role::Standby if self.roll.present() == 0 => self.stands_in_at(),
            Role::Standby | Role::Head => LONG_AGO,
        };
        if self.need == Need::Order && self.may_cut_in() {
            let is_free_at = match self.role {
                Role::Standby if !self.is_covering => {
                    // Its head has the order too, and must be heard to cut in first.
                    let heard_by =
                        self.order_in_reserve.map_or(LONG_AGO, |(since, _)| since + self.timing.scaled(REST));
                    self.floor.taken_until.max(heard_by).min(self.stands_in_at())
                }
                _ => LONG_AGO,
            };
            return Some(from.max(self.burst_until).max(is_free_at));
        }
        let rest = match () {
            () if self.is_hushed() => {
                self.floor.jitter() + ((self.round_until - self.heard_at) / 4).min(HUSHED_REST_MAX)
            }
            // A head that has taken the last door must be heard before another long burst begins.
            () if self.role == Role::Standby && self.is_crowded => self.timing.turn(Size(Size::FRAME.0 + 1)),
            () if self.is_busy() => 0,
            () => self.floor.jitter() / 4,
        };
        Some(self.floor.free_at(self.round_until).max(self.round_until + rest).max(from))
    }

    fn is_busy(&self) -> bool {
        (self.need > Need::None && self.roll.present() > 0)
            || self.roll.is_pressing()
            || self.is_calling_roll()
            || self.roll.has_waiting()
            || self.transfers.has_parts_due()
            || self.floor.callers() > 1
    }

    fn is_hushed(&self) -> bool {
        self.unheard_turns >= HUSHED_AFTER_TURNS && self.roll.present() > 0
    }

    /// If our radio had to wait for an alarm, or for longer than we thought to cut in, the whole round is late. Its doors must stay free.
    pub(super) fn hear_station(&mut self, now: Time, frame: &Frame, length: usize) {
        let Some(late_by) = self.roll.hear(now, frame, length).filter(|_| now < self.round_until) else { return };
        let slipped = if late_by > self.roll.gap(false) { late_by.min(self.timing.turn(ALARM)) } else { 0 };
        self.round_until += slipped - std::mem::replace(&mut self.slipped, slipped);
    }

    /// Sends no more of a long burst that is under way.
    pub fn drop_sequel(&mut self) {
        self.burst.cut();
    }

    pub(super) fn grant_burst(&mut self, now: Time) -> Grant {
        let is_order = self.need == Need::Order && self.burst.may_be_cut();
        let has_cut_burst = is_order && self.burst.is_under_way();
        if is_order {
            self.transfers.take_back(self.burst.parts());
            self.burst.cut();
        }
        if now < self.round_until {
            self.unheard_turns = 0;
        }
        if self.stands_in(now) {
            self.floor.forget_head(self.net, self.net_initial);
        }
        // Voice silences a head too.
        if self.stands_in(now) && self.heard_at <= self.head_heard_at {
            self.unheard_turns = HUSHED_AFTER_TURNS;
        }
        let slot = if self.burst.is_under_way() { Slot::Sequel } else { Slot::Burst };
        self.asking.take_if(|_| slot == Slot::Burst);
        let frames = if is_order || (slot == Slot::Burst && !self.is_hushed()) { BURST_FRAMES } else { 0 };
        let load =
            Load::new(frames, self.timing.frame_bytes, self.frame().length()).with_gaps(self.timing.between_bytes());
        Grant {
            load,
            caller: self.me,
            slot,
            question: None,
            is_tight: self.owed > self.timing.scaled(REST),
            has_cut_burst,
            spoilt_frames: self.spoilt_frames(now),
            length: 0,
            goes_twice: false,
            was_urgent: false,
            is_blind: false,
            is_order,
            turns: None,
        }
    }

    /// A station does not sense our radio until that has keyed up. If the gap between turns is shorter, the next turn goes ahead.
    fn spoilt_frames(&self, now: Time) -> usize {
        let is_overrun = now < self.round_until && self.timing.key_up > self.roll.gap(self.roll.is_roll_call);
        let turn = if is_overrun { self.roll.longest_turn_after(now + self.timing.delay) } else { 0 };
        // Stations that have yet to hear us also start their turns between our frames, if our modem keys up for each.
        let in_gaps = if now < self.round_until && self.timing.between > 0 { SPOILT_IN_GAPS } else { 0 };
        in_gaps
            + ((turn - self.timing.key_up).max(0) as u64).div_ceil(self.timing.air(self.timing.frame_bytes) as u64)
                as usize
    }

    /// If our burst ends with this grant, settles who has a turn after it, other than a slot for an answer. Those stations take all
    /// that is not acknowledged by then for lost.
    pub fn plan(&mut self, now: Time, grant: &mut Grant) -> Option<Vec<NodeId>> {
        let is_roll_call = self.is_calling_roll();
        if grant.turns.is_none()
            && self.burst.ends_with(&self.timing, grant.load.air_bytes(), grant.is_order || is_roll_call)
        {
            grant.turns = Some(match &self.asking {
                Some(asking) => asking.turns.clone(),
                None if self.gives_way(now) => self.urgent_turns(Size(Size::FRAME.0 + 1)),
                None if self.is_hushed() && !grant.is_order => self.roll.sound(),
                None => self.roll.plan(now, self.floor.callers(), self.need < Need::Soon, self.is_crowded, self.owed),
            });
        }
        let whole = grant.turns.as_ref()?.iter().filter(|&&(_, size)| !is_roll_call || size >= Size::FRAME);
        Some(whole.map(|&(station, _)| station).collect())
    }

    pub(super) fn send_burst(&mut self, now: Time, grant: Grant) -> Vec<Vec<u8>> {
        let (held_until, stood_in) = (self.round_until.max(now), self.stands_in(now));
        let frames = self.burst_frames(now, grant);
        // A head that waits for our round to end has not fallen silent.
        if !stood_in && self.floor.has_head(self.net, self.net_initial) {
            let held = self.round_until - held_until;
            self.head_heard_at += held;
            self.order_in_reserve.iter_mut().for_each(|(since, _)| *since += held);
        }
        frames
    }

    fn burst_frames(&mut self, now: Time, mut grant: Grant) -> Vec<Vec<u8>> {
        self.plan(now, &mut grant);
        let timing = self.timing;
        // If we cut in, our radio waits for the turn that is on the air, and the next station's waits for us.
        let hole = match () {
            () if now < self.round_until => self.roll.longest_turn_after(now + timing.delay),
            () if now < self.floor.taken_until && grant.slot == Slot::Burst => timing.turn(Size::FRAME),
            () => 0,
        };
        self.roll.excuse(if now < self.round_until { now - hole } else { now });
        self.is_covering &= self.is_calling_roll();
        (self.turn, self.slipped) = (None, 0);
        let packed = self.burst.next(&timing, grant.load.into_frames(), grant.turns.is_some(), self.asking.is_some());
        self.note_for_mates(now, &packed);
        if let Some(turns) = grant.turns {
            let turns = self.add_escorts(now, turns);
            return self.call(now, packed, turns, hole);
        }
        let frames = Vec::from_iter(packed.into_iter().map(|letters| Frame { letters, ..self.frame() }));
        self.burst_until = now + self.length_of(&frames) + hole + self.roll.lag.guard();
        self.round_until = self.burst_until;
        self.owed += self.burst_until - now;
        self.stamp(now, frames, 0, self.burst_until + timing.scaled(2 * REST))
    }

    pub(super) fn length_of(&self, frames: &[Frame]) -> Time {
        self.timing.transmission(frames.iter().map(Frame::length))
    }

    fn count_doors(&mut self, now: Time, is_thin: bool) -> u8 {
        // The longer it is since the last doors, the more stations are waiting for these.
        let since = (now - std::mem::replace(&mut self.called_at, now)) / self.floor.callers();
        let earned = (since / (DOOR_SPACING * self.timing.door())).clamp(1, 7) as u8;
        let resting =
            (self.timing.scaled(REST) / (self.timing.door() + self.roll.gap(false))).clamp(1, DOORS_MAX) as u8;
        let doors = match () {
            // The next caller is waiting to send its order.
            () if self.asking.as_ref().is_some_and(|asking| asking.turns.is_empty()) => 1,
            // The next round has no room for more newcomers.
            () if self.roll.openings().nth(FEW_DOORS.into()).is_some() => earned.min(FEW_DOORS),
            () if self.roll.expects_newcomers() && now - self.doors_at >= self.timing.scaled(SECOND) => {
                DOORS_FOR_NEWCOMERS.min(2 * resting.max(FEW_DOORS))
            }
            () if self.is_calling_roll() && now - self.doors_at < 2 * self.timing.scaled(DOORS_PERIOD) => 1,
            () if self.is_hushed() || !self.is_busy() => resting,
            // A crew vouches for no later time until enough free doors have gone by, so those go ahead of old telemetry.
            () if self.is_crowded && self.roll.wants_free_doors() && !is_thin => FREE_DOORS_IN_A_ROUND_MAX,
            () if now - self.doors_at >= self.timing.scaled(DOORS_PERIOD) * self.floor.callers() => FEW_DOORS,
            () => earned,
        };
        self.roll.count_doors(doors, !self.is_hushed() && !is_thin);
        self.doors_at = if doors >= FEW_DOORS.min(resting) { now } else { self.doors_at };
        doors
    }

    fn call(&mut self, now: Time, packed: Vec<Packed>, turns: Vec<(NodeId, Size)>, hole: Time) -> Vec<Vec<u8>> {
        let (timing, gap, is_hushed) = (self.timing, self.roll.gap(self.is_calling_roll()), self.is_hushed());
        let next = self.floor.hand_on(now, self.name(), self.random.random());
        let least = if self.is_crowded { ROUTINE_MAX / ROUTINE_PERIODS } else { 0 };
        self.period = (self.roll.rotation() * self.floor.callers()).max(self.roll.wait).max(least);
        let period = u8::try_from(self.period / PERIOD_STEP + 1).unwrap_or(u8::MAX);
        self.calls = self.calls.wrapping_add((!self.is_calling_roll()).into());
        let is_thin = self.is_calling_roll() || self.calls.is_multiple_of(THIN_EVERY);
        // A roll call shows nothing of whether there is air to spare.
        self.rested_at += if self.roll.is_roll_call { now - self.called_at } else { 0 };
        let doors = self.count_doors(now, is_thin);
        // A third copy saves one turn in 16.
        let turns_for: Time = turns.iter().map(|&(_, size)| timing.turn(size) + gap).sum();
        let copies = match () {
            () if is_hushed => 1,
            () if next.is_some() || self.is_calling_roll() || turns_for > 24 * timing.air(Frame::BYTES_MIN) => 3,
            () => 1 + usize::from(!turns.is_empty()),
        };
        let is_full = self.need > Need::Spare || self.roll.has_waiting() || self.period > LONG_PERIOD;
        self.rested_at = if is_full || self.is_calling_roll() { self.rested_at } else { now };
        self.is_crowded = now - self.rested_at > CROWDED_AFTER;
        // Until the true lead is known, one that is as long on the air stands in for it.
        let call = Call {
            lead_ms: 1 << 13,
            gap_ms: (gap / MILLISECOND) as u8,
            period,
            doors,
            is_crowded: self.is_crowded,
            question: self.asking.as_ref().map(|asking| asking.question.clone()),
            is_thin,
            next,
            initials: turns.iter().map(|&(station, _)| self.roll.initial(station)).collect(),
            turns,
        };
        let with_call = |letters| {
            let frame = Frame { letters, call: Some(call.clone()), ..self.frame() };
            if frame.length() <= timing.frame_bytes { frame } else { Frame { call: None, ..frame } }
        };
        let mut frames: Vec<Frame> = packed.into_iter().map(with_call).collect();
        let carried = frames.iter().filter(|frame| frame.call.is_some()).count();
        frames.extend((carried..copies).map(|_| with_call(Vec::new())));

        let (ends, is_fair) = (now + self.length_of(&frames), !is_hushed || now - self.heard_at > HUSHED_FOR);
        let lag = self.roll.lag.begin_round(frames.len(), hole > 0).max((now - ends) * 3 / 4 - 2 * timing.delay);
        let door = self.roll.call(now, &call, ends + hole + 2 * timing.delay + lag, is_fair);
        (self.burst_until, self.round_until) =
            (ends + 2 * hole, door + Time::from(doors) * (timing.door() + gap) + hole / 2);
        self.owed = if self.roll.has_waiting() { (self.owed + ends - now - turns_for).clamp(0, OWED_MAX) } else { 0 };
        self.unheard_turns += call.turns.len();
        // Those who hear a frame early or late count from then.
        // With no turns to protect, the hole is only a wait of our own radio's.
        let (first_turn, own) = if call.turns.is_empty() { (ends, hole + hole / 2) } else { (ends + hole, 0) };
        self.stamp(now, frames, first_turn + timing.delay, self.round_until - lag.min(lag / 2) - own)
    }
}
