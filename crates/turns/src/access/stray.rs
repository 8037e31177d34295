//! A device is *astray* once it has heard its crew-mates take turns in several rounds, and no caller. It then *pleads*: it knocks, or
//! raises an alarm, in a frame that names one of those mates. That mate takes the frame to the caller, whose turns for the stray come
//! back through it. The first frame that comes straight from a caller ends all that.

use echelon_incident::{NodeId, Role};
use rand::Rng;

use super::{Access, Grant, Need, Slot};
use crate::frame::{Frame, Via};
use crate::roll::{CARRIED_ROUTINE, REST};
use crate::timing::Size;
use crate::{LONG_AGO, MILLISECOND, SECOND, Time};

/// Each round has two copies of its call at least, so a device that is in range must lose over a dozen frames in a row.
const ASTRAY_AFTER: Time = 4_500 * MILLISECOND;
const ROUNDS_MIN: u8 = 4;
/// Where mates seldom speak, half as many rounds will do after so many times as long.
const QUIET_PATIENCE: Time = 3;
/// Between two pleas. It doubles after each so many that bring no turn.
const PLEA_GAP: Time = 600 * MILLISECOND;
const PLEAS_BEFORE_DOUBLING: u8 = 6;
const DOUBLINGS_MAX: u8 = 4;
/// No caller can sense an alarm, which spoils its bursts for the mates in range. So a stray raises only a few, and then knocks.
const ALARMS_MAX: u8 = 5;
/// After so many in vain it names another mate.
const PLEAS_TO_A_MATE: u8 = 3;
/// A mate may bring calls and withhold the letters.
const UNSERVED_PLEA_GAP: Time = 6 * SECOND;
/// How long a plea may wait for the end of a round, when it is in no one's way.
const DOOR_AWAITED_FOR: Time = 1_500 * MILLISECOND;
const DOOR_AWAITED_IN_HASTE_FOR: Time = 250 * MILLISECOND;
/// Even a stray that rests has another escort within this time.
const CARRIES_FOR: Time = 30 * SECOND;
/// With no sign of a mate for this long, there is none to plead with.
const ALONE_AFTER: Time = 45 * SECOND;

pub(super) struct Straying {
    /// When it last heard any caller itself.
    any_caller_at: Time,
    /// Since it last heard its own: when it first heard a mate's turn, in how many rounds it has, and when the last of those ends.
    since: Time,
    rounds: u8,
    round_until: Time,
    /// The one that its frames name, and the last other that it has heard.
    mate: Option<NodeId>,
    other: Option<NodeId>,
    mate_heard_at: Time,
    /// Whose its last escort was, and when that ended.
    escorted_by: Option<NodeId>,
    carried_until: Time,
    /// Those since then, when the last went, and when the next may.
    pleas: u8,
    pleaded_at: Time,
    may_plead_at: Time,
    /// Those that it has raised since it last had nothing urgent, and whether its last turn had something urgent.
    alarms: u8,
    has_told: bool,
}

impl Straying {
    pub fn new(now: Time) -> Self {
        Self {
            any_caller_at: now,
            since: now,
            rounds: 0,
            round_until: LONG_AGO,
            mate: None,
            other: None,
            mate_heard_at: LONG_AGO,
            escorted_by: None,
            carried_until: LONG_AGO,
            pleas: 0,
            pleaded_at: LONG_AGO,
            may_plead_at: LONG_AGO,
            alarms: 0,
            has_told: false,
        }
    }

    /// The mate that it pleads with may be gone, or of no use.
    pub fn carrier(&self, now: Time) -> Option<NodeId> {
        self.escorted_by.filter(|_| now - self.carried_until < CARRIES_FOR)
    }

    pub fn via(&self) -> Option<Via> {
        self.mate.map(|mate| Via { mate, is_repeat: false })
    }
}

impl Access {
    /// For a device, which may then be carried by its crew-mates, and carry them.
    pub fn join_crew_mates(&mut self) {
        self.may_carry = self.role == Role::Child;
    }

    pub fn is_astray(&self) -> bool {
        self.straying.mate.is_some()
    }

    /// For each frame that comes straight from a station of this incident.
    pub(super) fn hear_straight(&mut self, now: Time, frame: &Frame, may_serve: impl Fn(NodeId) -> bool) {
        if frame.role == Role::Child {
            self.errands.end(frame.from);
        }
        match frame.role {
            _ if !self.may_carry => {}
            // No mate carries for a repeater.
            Role::Child if self.is_repeater(frame.net) => {}
            Role::Child if frame.taken > 0 && !frame.is_lost && may_serve(frame.net) => self.hear_mate(now, frame),
            Role::Child => {}
            // The standby's own turns are too rare to go by.
            Role::Standby if frame.call.is_none() => {}
            _ if frame.net != self.net => self.straying.any_caller_at = now,
            _ => {
                self.straying = Straying::new(now);
                self.overhear_caller(now, frame);
            }
        }
    }

    fn hear_mate(&mut self, now: Time, frame: &Frame) {
        let wait = (2 * self.period).clamp(self.timing.scaled(ASTRAY_AFTER), self.timing.scaled(2 * ASTRAY_AFTER));
        let Straying { any_caller_at, mate_heard_at, carried_until, .. } = self.straying;
        if frame.net != self.net {
            // Its knob has been turned to a net whose caller it does not hear.
            let quiet_for = if frame.net == self.home { wait } else { wait + REST };
            if now - any_caller_at.max(mate_heard_at).max(carried_until) <= quiet_for || now - self.heard_at > REST {
                return;
            }
            self.move_to(frame.net);
            (self.caller, self.straying) = (frame.net, Straying::new(any_caller_at));
        }
        let (it, until) = (&mut self.straying, now + Time::from(frame.taken) * self.timing.step());
        it.since = if it.rounds == 0 { now } else { it.since };
        it.rounds = it.rounds.saturating_add((now > it.round_until + self.timing.door()).into());
        (it.round_until, it.mate_heard_at) = (until, now);
        let has_waited = |rounds, wait| it.rounds >= rounds && now - it.since >= wait;
        if it.mate.is_none() && (has_waited(ROUNDS_MIN, wait) || has_waited(ROUNDS_MIN / 2, QUIET_PATIENCE * wait)) {
            it.mate = Some(frame.from);
        }
        it.other = Some(frame.from).filter(|&from| Some(from) != it.mate).or(it.other);
    }

    /// For a caller's frame that a mate has repeated. Returns whether it is for this stray.
    pub(super) fn note_escort(&mut self, now: Time, frame: &Frame, mate: NodeId) -> bool {
        let turn = frame.call.as_ref().and_then(|call| Some((call.lead_ms, *call.turns.first()?)));
        let Some((lead_ms, (_, size))) = turn.filter(|&(_, (station, _))| station == self.me) else {
            return frame.letters.iter().any(|(letter, _)| letter.to == Some(self.me));
        };
        let slots = 2 * self.timing.turn(self.twice(size.min(Size::FRAME)));
        self.huddling.note_served();
        let it = &mut self.straying;
        it.escorted_by = Some(mate);
        it.other = it.mate.replace(mate).filter(|&last| last != mate).or(it.other);
        (it.carried_until, it.pleas, it.may_plead_at) = (now + Time::from(lead_ms) * MILLISECOND + slots, 0, now);
        true
    }

    /// When this stray next pleads.
    pub(super) fn plea_at(&self) -> Option<Time> {
        let (it, timing) = (&self.straying, self.timing);
        it.mate?;
        let patience = match self.need {
            Need::Urgent | Need::Order if it.has_told => self.period / 2,
            Need::Urgent | Need::Order => 0,
            Need::Soon if self.asked < Need::Soon => timing.scaled(SECOND),
            Need::Soon => self.period,
            Need::None | Need::Spare => self.period + if self.is_resting() { REST } else { CARRIED_ROUTINE },
        };
        let unserved_at = if self.is_lost { it.pleaded_at + timing.scaled(UNSERVED_PLEA_GAP) } else { Time::MAX };
        let from = (it.carried_until + patience).min(unserved_at);
        let from = from.max(it.carried_until).max(it.may_plead_at).max(self.sent_until);
        // The caller can't sense it, so it must be over before the next burst begins.
        let is_urgent = self.pleads_with_alarm();
        let door = it.round_until - timing.delay - if is_urgent { timing.turn(Size::FRAME) } else { 2 * timing.door() };
        let has_door = door >= from && door + timing.door() >= self.polled_at;
        Some(match is_urgent {
            true if has_door && door - from.max(self.polled_at) < timing.scaled(DOOR_AWAITED_IN_HASTE_FOR) => door,
            true => from,
            false if has_door => door,
            false => from.max(it.mate_heard_at) + timing.scaled(DOOR_AWAITED_FOR),
        })
    }

    /// Whether it pleads now.
    pub(super) fn begin_plea(&mut self, now: Time) -> bool {
        self.straying.alarms *= u8::from(self.need >= Need::Urgent);
        if self.plea_at().is_none_or(|at| at > now) {
            return false;
        }
        let it = &mut self.straying;
        if now - it.mate_heard_at.max(it.carried_until) > ALONE_AFTER {
            *it = Straying::new(it.any_caller_at);
            return false;
        }
        let is_in_vain = if it.pleas == 0 { self.is_lost } else { it.pleas.is_multiple_of(PLEAS_TO_A_MATE) };
        if is_in_vain && it.other.is_some() {
            std::mem::swap(&mut it.mate, &mut it.other);
        }
        let gap = self.timing.scaled(PLEA_GAP) << (it.pleas / PLEAS_BEFORE_DOUBLING).min(DOUBLINGS_MAX);
        (it.pleas, it.pleaded_at) = (it.pleas.checked_add(1).unwrap_or(u8::MAX / 2), now);
        it.may_plead_at = now + self.random.random_range(gap..3 * gap / 2);
        true
    }

    /// A stray's longest turn is two copies of one frame, and a small frame can't hold a hello. So that takes the air of both, in parts.
    /// Returns whether it does.
    pub fn make_room_for_hello(&self, grant: &mut Grant, to: NodeId, bytes: usize) -> bool {
        let is_longest = grant.slot == Slot::Turn && grant.length >= self.timing.turn(Size::FRAME);
        let is_needed =
            self.is_astray() && is_longest && grant.load.is_empty() && bytes > grant.load.room_in_parts(Some(to));
        if is_needed {
            grant.load.make_room(2);
        }
        is_needed
    }

    /// A stray's frames have two hops to cross, so each goes twice. Answers and alarms have their copies already.
    /// Only an escort brings it an acknowledgment, so it asks for one after anything urgent.
    pub(super) fn as_stray_sends(&mut self, frames: Vec<Frame>, slot: Slot, was_urgent: bool) -> Vec<Frame> {
        if !self.is_astray() {
            return frames;
        }
        self.straying.alarms += u8::from(slot == Slot::Alarm);
        self.straying.has_told = was_urgent && slot == Slot::Turn;
        let is_cut = frames.iter().flat_map(|frame| &frame.letters).any(|(_, part)| part.is_some());
        let times = if matches!(slot, Slot::Turn | Slot::Knock) && !is_cut { 2 } else { 1 };
        let least = if self.straying.has_told { Need::Soon } else { Need::None };
        let all = frames.iter().cycle().take(times * frames.len());
        all.map(|frame| Frame { need: frame.need.max(least), ..frame.clone() }).collect()
    }

    /// Whether its next plea takes what is urgent with it.
    pub(super) fn pleads_with_alarm(&self) -> bool {
        self.need >= Need::Urgent && self.straying.alarms < ALARMS_MAX
    }
}
