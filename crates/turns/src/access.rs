//! One radio's part in a net: when it may send, and how much.

mod alarm;
mod caller;
mod escorts;
mod huddle;
mod mate;
mod repeater;
mod rest;
mod roll_call;
mod station;
mod stray;
mod transfers;
mod unheard;

use echelon_incident::{NetSettings, NodeId, Role};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::alarm::Alarms;
use self::caller::{HUSHED_FOR, REST};
use self::huddle::Huddling;
pub use self::huddle::Plight;
use self::mate::Carrying;
pub use self::repeater::Overheard;
use self::repeater::Repeating;
use self::roll_call::Asking;
pub use self::roll_call::Seat;
use self::station::BLIND_KNOCK_PERIOD;
use self::stray::Straying;
use self::unheard::Unanswered;
use crate::burst::Burst;
use crate::errands::Errands;
use crate::floor::{Floor, caller_name, skips};
use crate::frame::{Frame, Initial, Letter};
use crate::incidents::{Incidents, Mark};
use crate::load::Load;
use crate::parts::Parts;
use crate::roll::{Reply, Roll};
use crate::timing::{RADIO_HEADER_BYTES, Size, Timing};
use crate::transfers::Transfers;
use crate::{LONG_AGO, MILLISECOND, SECOND, Time};

/// The standby calls once it has heard nothing of the head's rounds for this long.
const HEAD_SILENT_AFTER: Time = 1_800 * MILLISECOND;
/// A head would have sent a fresh order at once.
const HEAD_SILENT_ON_ORDER_AFTER: Time = 900 * MILLISECOND;
/// A head may still leave pauses for a standby that last called this long ago.
const WAITED_ON_FOR: Time = 10 * SECOND;
/// A child takes another net for its own once it has not heard its own for this long, or so many times as long if they share a channel.
const NET_LEFT_AFTER: Time = 3 * SECOND;
const SHARED_PATIENCE: Time = 4;
const NET_LEFT_AFTER_MAX: Time = 25 * SECOND;
/// The longest that an alarm takes.
const ALARM: Size = Size(Size::FRAME.0 + 1);
const PERIOD_STEP: Time = 250 * MILLISECOND;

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
    length: Time,
    goes_twice: bool,
    /// Whether the station had something urgent as it began.
    was_urgent: bool,
    /// Whether it is a knock that follows no call.
    is_blind: bool,
    /// For a caller, whether it is for an order, and the turns that follow if the burst ends with it.
    is_order: bool,
    turns: Option<Vec<(NodeId, Size)>>,
}

/// What a frame has for this station.
#[derive(Debug)]
pub struct Heard {
    pub from: NodeId,
    pub letters: Vec<Letter>,
    /// From a child, a letter with no addressee is an answer in a roll call. A child has letters from another only in a huddle.
    pub is_from_child: bool,
    /// Whether it is from this child's head, and that seems to have started again.
    pub has_restarted: bool,
}

pub struct Access {
    timing: Timing,
    me: NodeId,
    role: Role,
    /// The head of the net that the radio should be on, and of the one that it is on.
    home: NodeId,
    net: NodeId,
    caller: NodeId,
    /// Our own, and that of the head that we last followed.
    initial: Initial,
    net_initial: Initial,
    /// When the radio seems to have left that net, unless it hears more of it, and when it last heard anything of its head's rounds.
    leaves_at: Time,
    head_heard_at: Time,
    /// When it last heard that net's head or standby itself.
    caller_heard_at: Time,
    /// Whether the head then had a crowd or this standby to wait for.
    is_head_slow: bool,
    /// When another net was last heard on the channel.
    beside_at: Time,
    need: Need,
    is_lost: bool,
    /// Since when this standby has had a fresh order, and whether it has heard its head since.
    order_in_reserve: Option<(Time, bool)>,
    random: ChaCha8Rng,
    parts: Parts,
    incidents: Incidents,

    /// Our next turn, or with no size a door, and who gave it.
    turn: Option<(Time, Option<Size>, NodeId)>,
    next_door: Option<Time>,
    /// When the turns of the last call began.
    turns_at: Time,
    turn_had_at: Time,
    is_idle: bool,
    rests: bool,
    /// When we last heard our head call while we were resting.
    rested_until: Time,
    /// Whether that was such a turn as absent stations get. If the caller missed it, the next is far off.
    seems_absent: bool,
    sent_until: Time,
    wish: Size,
    /// Whether that allows for a second copy, as turns are so far apart.
    wishes_twice: bool,
    backlog_bytes: usize,
    /// How soon our last turn asked for another.
    asked: Need,
    /// How many doors the last call had, its question if it had one, and whether our door in it is thin.
    doors: u8,
    question: Option<Vec<u8>>,
    is_thin: bool,
    /// How many of the standby's rounds we have heard since any frame of the head's, and when the turns of the last began.
    rounds_without_head: u8,
    standby_turns_at: Time,
    /// When the head was last heard after it had seemed gone, and the mark of its start.
    head_back_at: Time,
    head_start: Option<Size>,
    /// How often we have knocked since our last turn.
    knocks: u32,
    blind_knock_at: Time,
    alarms: Alarms,
    /// When [`Self::grant`] was last called.
    polled_at: Time,
    period: Time,

    roll: Roll,
    floor: Floor,
    /// By how much the turns of our round have turned out later than was planned.
    slipped: Time,
    /// When our last burst has left the air, and when its round ends.
    burst_until: Time,
    round_until: Time,
    /// How many calls we have made, besides roll calls. It wraps.
    calls: u8,
    /// When we last called, and when a round last had several doors.
    called_at: Time,
    doors_at: Time,
    /// When we last had air to spare, and whether the last call said that this was long ago.
    rested_at: Time,
    is_crowded: bool,
    /// By how much our bursts have been longer than the turns, while stations have been waiting.
    owed: Time,
    /// When anyone was last heard, and the turns that we have given since.
    heard_at: Time,
    unheard_turns: usize,
    burst: Burst,
    transfers: Transfers,
    asking: Option<Asking>,
    /// When the net's head last started, if this is that head or a standby that knew an earlier start, and whether this standby is
    /// calling the roll for it.
    head_started_at: Time,
    is_covering: bool,

    /// Whether it is a device, which crew-mates carry when it hears no caller.
    may_carry: bool,
    straying: Straying,
    unanswered: Unanswered,
    carrying: Carrying,
    errands: Errands,
    repeating: Repeating,
    huddling: Huddling,
}

impl Access {
    /// As a caller it gives each station a turn in every `routine`, and others when they ask.
    pub fn new(net: &NetSettings, me: NodeId, role: Role, home: NodeId, routine: Time, seed: u64, now: Time) -> Self {
        let (timing, mut random) = (Timing::new(net), ChaCha8Rng::seed_from_u64(seed));
        Self {
            timing,
            me,
            role,
            home,
            net: home,
            caller: home,
            initial: None,
            net_initial: None,
            leaves_at: now + timing.scaled(NET_LEFT_AFTER),
            head_heard_at: now,
            caller_heard_at: now,
            is_head_slow: false,
            beside_at: LONG_AGO,
            need: Need::None,
            is_lost: false,
            order_in_reserve: None,
            parts: Parts::default(),
            incidents: Incidents::default(),
            turn: None,
            next_door: None,
            turns_at: LONG_AGO,
            turn_had_at: now,
            is_idle: false,
            rests: false,
            rested_until: LONG_AGO,
            seems_absent: false,
            sent_until: now,
            // A head asks for no turn, so its wish tells its starts apart.
            wish: if role == Role::Head { Size(random.random_range(0..=Size::MAX.0)) } else { Size::FRAME },
            wishes_twice: false,
            backlog_bytes: 0,
            asked: Need::None,
            doors: 1,
            question: None,
            is_thin: false,
            rounds_without_head: 0,
            standby_turns_at: LONG_AGO,
            head_back_at: LONG_AGO,
            head_start: None,
            knocks: 0,
            blind_knock_at: now + timing.scaled(BLIND_KNOCK_PERIOD),
            alarms: Alarms::default(),
            polled_at: now,
            period: timing.scaled(SECOND),
            roll: Roll::new(timing, routine),
            // It listens first, as its standby may be calling.
            floor: Floor::new(timing, now + timing.scaled(random.random_range(REST / 2..2 * REST))),
            slipped: 0,
            burst_until: LONG_AGO,
            round_until: now,
            calls: 0,
            called_at: now,
            doors_at: now,
            rested_at: LONG_AGO,
            is_crowded: false,
            owed: 0,
            heard_at: now,
            unheard_turns: 0,
            burst: Burst::default(),
            transfers: Transfers::default(),
            asking: None,
            head_started_at: if role == Role::Head { now } else { LONG_AGO },
            is_covering: false,
            may_carry: false,
            straying: Straying::new(now),
            unanswered: Unanswered::default(),
            carrying: Carrying::default(),
            errands: Errands::default(),
            repeating: Repeating::default(),
            huddling: Huddling::new(now),
            random,
        }
    }

    /// What tells this incident's frames from another's.
    pub fn set_mark(&mut self, mark: Mark) {
        self.incidents.ours = mark;
    }

    /// Whether the modem keys up for each frame, and not once for all that it is given together.
    pub fn set_key_ups(&mut self, for_each_frame: bool) {
        self.timing.between = if for_each_frame { self.timing.key_up } else { 0 };
        self.roll.timing = self.timing;
    }

    /// For a relay that has replaced another.
    pub fn set_initial(&mut self, initial: Initial) {
        self.initial = initial;
        if self.role == Role::Head {
            self.net_initial = initial;
        }
    }

    /// The head of the net that the radio seems to be on.
    pub fn net(&self) -> NodeId {
        self.net
    }

    /// When the radio seems to have left its net, unless it hears more of that.
    pub fn leaves_at(&self) -> Time {
        self.leaves_at
    }

    /// A child keeps to the net that it hears until it hears this one.
    pub fn set_home(&mut self, home: NodeId) {
        self.home = home;
        if self.role != Role::Child {
            self.net = home;
        }
    }

    /// How long a station may have to wait for a turn.
    pub fn period(&self) -> Time {
        self.period
    }

    /// Whether the net has long had no air to spare.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// Whether this caller's stations want more air than its last round gave them.
    pub fn has_waiting(&self) -> bool {
        self.roll.has_waiting()
    }

    /// Whether so many free doors have gone by since this caller last heard a newcomer that it would have heard any other.
    pub fn has_heard_all_newcomers(&self) -> bool {
        self.roll.has_heard_all_newcomers()
    }

    /// How many share the channel with their rounds, counting this one.
    pub fn callers(&self) -> usize {
        self.floor.callers() as usize
    }

    /// Those of other nets.
    fn callers_beside(&self) -> Time {
        self.floor.callers_beside(self.net, self.net_initial)
    }

    pub fn set_need(&mut self, need: Need) {
        self.need = need;
    }

    /// How many bytes of letters a station expects to have for its next turn.
    pub fn set_backlog(&mut self, bytes: usize) {
        self.backlog_bytes = bytes;
    }

    /// The share of frames that are lost between this caller and its stations.
    pub fn loss(&self) -> f64 {
        self.roll.loss()
    }

    /// How long so many bytes are on the air.
    pub fn air_time(&self, bytes: usize) -> Time {
        self.timing.air(bytes)
    }

    /// Whether this child wants turns from the standby, as its head does not serve it.
    pub fn set_lost(&mut self, is_lost: bool) {
        self.is_lost = is_lost;
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// Whether this standby has a fresh order that its head should be sending.
    pub fn set_order_in_reserve(&mut self, now: Time, has_order: bool) {
        self.order_in_reserve = has_order.then(|| self.order_in_reserve.unwrap_or((now.max(self.round_until), false)));
    }

    /// The longest letter that a full frame takes, whoever it is from and to.
    pub fn letter_bytes(&self) -> usize {
        let far = NodeId((1 << 21) - 1);
        Load::new(1, self.timing.frame_bytes, Frame { net: far, from: far, ..self.frame() }.length()).room(Some(far))
    }

    /// Gives turns to a station that has yet to ask for one.
    pub fn invite(&mut self, station: NodeId) {
        self.roll.add(station);
    }

    /// Gives a few short turns to a station that may have come, unless it has had some lately.
    pub fn try_briefly(&mut self, station: NodeId) {
        self.roll.try_briefly(station);
    }

    /// Now and then gives a turn to a station that should be here, though it has not been heard.
    pub fn seek(&mut self, station: NodeId) {
        self.roll.seek(station);
    }

    /// For each letter that a station must acknowledge. It is given turns until it is heard.
    pub fn expect(&mut self, station: NodeId, reply: Reply) {
        self.roll.expect(station, reply);
    }

    /// Tells a caller which stations have yet to introduce themselves. Each goes first for a few turns.
    pub fn note_strangers(&mut self, is_stranger: impl Fn(NodeId) -> bool) {
        self.roll.note_strangers(is_stranger);
    }

    /// Those that are having such turns. Each step takes a round, so bursts should be short meanwhile.
    pub fn openings(&self) -> impl Iterator<Item = NodeId> {
        self.roll.openings()
    }

    /// For a station that is known to have left. It counts as absent until it is heard.
    pub fn dismiss(&mut self, station: NodeId) {
        self.roll.dismiss(station);
    }

    /// How many turns in a row a station has missed. `None` unless we call it, and it seems to be there.
    pub fn misses(&self, station: NodeId) -> Option<u8> {
        self.roll.misses(station)
    }

    /// Whether a station has been heard at a door since the last call.
    pub fn has_knocked(&self, station: NodeId) -> bool {
        self.roll.has_knocked(station)
    }

    /// Whether a station has been heard in a turn since it was last expected.
    pub fn has_answered(&self, station: NodeId) -> bool {
        self.roll.has_answered(station)
    }

    /// Whose call of this net was last heard.
    pub fn caller(&self) -> NodeId {
        self.caller
    }

    /// Whether this is a standby that has to do its head's work.
    pub fn stands_in(&self, now: Time) -> bool {
        self.role == Role::Standby && now >= self.stands_in_at()
    }

    fn stands_in_at(&self) -> Time {
        let hindrances = self.callers_beside() + Time::from(self.is_head_slow);
        let wait = |time| self.timing.scaled(time) * (1 + 2 * hindrances);
        let unsent = self.order_in_reserve.filter(|&(_, has_heard)| !has_heard);
        let for_order = unsent.map_or(Time::MAX, |(since, _)| since + wait(HEAD_SILENT_ON_ORDER_AFTER));
        for_order.min(self.head_heard_at + wait(HEAD_SILENT_AFTER))
    }

    /// `None` for what is not a frame of ours. A child only joins a net whose head `may_serve` it. A relay that
    /// `is_replaced` counts as a station of another net on this channel.
    pub fn hear(
        &mut self,
        now: Time,
        bytes: &[u8],
        may_serve: impl Fn(NodeId) -> bool,
        is_replaced: impl Fn(NodeId, Initial) -> bool,
    ) -> Option<Heard> {
        let (frame, is_of_incident) = self.incidents.read(bytes)?;
        let (has_left, is_heeded) = (now > self.leaves_at, is_of_incident && !is_replaced(frame.from, frame.initial));
        if is_heeded && self.turns_deaf_ear(now, &frame) {
            return Some(Heard { from: frame.from, letters: Vec::new(), is_from_child: false, has_restarted: false });
        }
        let is_of_no_help = self.is_of_no_help(&frame);
        if is_of_incident && !is_of_no_help {
            self.listen_for_rounds(now, &frame);
        }
        let frame = if is_heeded { self.hear_beside_repeater(now, frame) } else { frame };
        let frame = match frame.via {
            Some(via) => match self.hear_carried(now, frame, via, is_heeded) {
                Ok(frame) => frame,
                Err(heard) => return is_of_incident.then_some(heard),
            },
            None => frame,
        };
        let may_move = self.role == Role::Child && frame.call.is_some() && is_heeded && may_serve(frame.net);
        if may_move && frame.net != self.net && (frame.net == self.home || has_left) {
            self.move_to(frame.net);
        }
        if is_heeded && frame.via.is_none() && !is_of_no_help {
            self.hear_straight(now, &frame, may_serve);
        }
        // A head leaves alone those who follow its successor, but not those who have yet to hear of it.
        let may_be_ours = || frame.net_initial == self.initial || is_replaced(frame.net, frame.net_initial);
        let is_on_our_net = is_of_incident && frame.net == self.net && (self.role != Role::Head || may_be_ours());
        let (is_ours, until) = (is_on_our_net && is_heeded, now + Time::from(frame.taken) * self.timing.step());
        if is_ours {
            self.caller_heard_at = if frame.role == Role::Child { self.caller_heard_at } else { now };
            // Hearing a net that shares the channel is no sign that the knob has been turned. A crew-mate can show that it is
            // shared, but not that a caller is in range.
            let is_shared = now - self.beside_at < NET_LEFT_AFTER_MAX;
            let wait =
                self.timing.scaled(NET_LEFT_AFTER).max(self.period) * if is_shared { SHARED_PATIENCE } else { 1 };
            self.leaves_at = self.caller_heard_at + wait.min(NET_LEFT_AFTER_MAX);
        }
        self.beside_at = if frame.net == self.net { self.beside_at } else { now };
        // Of two callers whose long bursts have begun together, one waits for the other's round.
        if self.burst.is_under_way()
            && frame.role != Role::Child
            && caller_name(&frame).0.wrapping_sub(self.name().0).cast_signed() < 0
        {
            self.burst_until = self.burst_until.max(until);
        }
        let is_in_our_round = is_ours && frame.call.is_none() && frame.role != Role::Head && now <= self.round_until;
        let is_of_unknown_round = until > self.floor.taken_until.max(self.round_until) + self.timing.door();
        // A caller may cut its own round short.
        if frame.call.is_some() && self.floor.has_floor(caller_name(&frame)) {
            self.floor.taken_until = until;
        } else if !is_in_our_round {
            self.floor.taken_until = self.floor.taken_until.max(until);
        }
        if self.role == Role::Child {
            self.find_doors(now, &frame, until);
        }
        // A burst that begins after the turns did has cut in, though its call is still to come.
        if is_ours && frame.role == Role::Head && frame.call.is_none() && now > self.turns_at + self.timing.door() {
            self.turn = None;
        }
        if is_ours && (frame.role == Role::Head || (frame.taken > 0 && now > self.round_until + self.period)) {
            self.head_heard_at = now;
        }
        let mut has_restarted = false;
        if is_ours && frame.role == Role::Head && self.role != Role::Head {
            let is_new_start = self.head_start.replace(frame.wish).is_some_and(|it| it != frame.wish);
            has_restarted = is_new_start && self.role == Role::Child;
            self.head_started_at = if is_new_start { now } else { self.head_started_at };
            self.head_back_at = if self.is_head_gone() { now } else { self.head_back_at };
            self.order_in_reserve.iter_mut().for_each(|(_, has_heard)| *has_heard = true);
            (self.rounds_without_head, self.net_initial) = (0, frame.initial);
            self.is_head_slow = self.is_crowded || now < self.burst_until + self.timing.scaled(WAITED_ON_FOR);
            if !self.is_covering {
                self.roll.keep_only_lost();
            }
            if self.roll.present() == 0 {
                self.burst.cut();
            }
        }
        // After an outage, the knocks that it made in vain are no sign of rivals, nor of a head that will not serve it.
        if self.role == Role::Child && now - self.heard_at > HUSHED_FOR {
            (self.turn_had_at, self.knocks, self.head_back_at) = (LONG_AGO, 0, now);
        }
        (self.heard_at, self.unheard_turns) = (now, 0);
        if frame.role == Role::Head {
            self.floor.hear_caller(now, caller_name(&frame));
        } else if frame.role == Role::Child && frame.is_first && !is_on_our_net {
            self.floor.hear_turn(now, frame.net, frame.net_initial);
            if is_of_unknown_round {
                self.floor.presume_call(frame.net, frame.net_initial, self.name());
            }
        }
        if let Some(call) = &frame.call {
            self.floor.note_roll_call(now, caller_name(&frame), call.question.is_some() && !is_on_our_net);
            self.floor.hear_call(now, caller_name(&frame), call.next, self.name(), self.random.random());
            // A caller that does not know of this head leaves it no pause, so the head takes its last door. Several may want to.
            let is_passed_over = skips(caller_name(&frame), call.next, self.name());
            let odds = if self.floor.is_first_after(caller_name(&frame), self.name()) { 7 } else { 2 };
            if self.role == Role::Head && is_passed_over && (is_ours || self.random.random_ratio(odds, 8)) {
                self.floor.take_at(until - self.timing.door() - 2 * self.timing.delay);
            }
            // Whoever has cut in, the rest of the last round is void. But no one takes turns from a replaced head, and one that
            // can't hear its successor calls into every round.
            if is_ours || !is_on_our_net {
                self.turn = None;
            }
            if is_ours && self.role != Role::Head {
                self.follow(now, frame.from, call);
            }
        }
        match self.role {
            Role::Head if is_ours && frame.call.is_none() => self.hear_station(now, &frame, bytes.len()),
            Role::Standby
                if is_ours
                    && frame.role == Role::Child
                    && (frame.is_lost || self.is_covering || self.stands_in(now)) =>
            {
                self.hear_station(now, &frame, bytes.len())
            }
            _ if frame.role == Role::Child && is_heeded && !self.shares_station(&frame) => self.roll.remove(frame.from),
            _ => {}
        }
        if is_ours && frame.call.is_none() {
            self.hear_listener(&frame);
        }
        // A relay that seems replaced may bring the proof that it is not.
        let is_for_us =
            |to: Option<NodeId>| is_on_our_net && frame.role != self.role && to.is_none_or(|to| to == self.me);
        let letters: Vec<_> = frame.letters.iter().filter(|(letter, _)| is_for_us(letter.to)).cloned().collect();
        let letters = letters.into_iter().filter_map(|(letter, part)| self.parts.add(now, frame.from, letter, part));
        let is_from_child = frame.role == Role::Child;
        is_of_incident.then_some(Heard { from: frame.from, letters: letters.collect(), is_from_child, has_restarted })
    }

    fn move_to(&mut self, net: NodeId) {
        (self.net, self.turn_had_at, self.knocks, self.rounds_without_head) = (net, LONG_AGO, 0, 0);
        (self.head_start, self.beside_at, self.unanswered) = (None, LONG_AGO, Unanswered::default());
    }

    fn name(&self) -> NodeId {
        caller_name(&self.frame())
    }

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

    fn frame(&self) -> Frame {
        self.with_repeater(Frame {
            net: self.net,
            from: self.me,
            net_initial: self.net_initial,
            initial: self.initial,
            role: self.role,
            wish: self.wish,
            need: self.need,
            is_lost: self.is_lost,
            cut_off: None,
            is_first: false,
            taken: 0,
            via: self.straying.via(),
            call: None,
            letters: Vec::new(),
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
    fn stamp(&self, now: Time, frames: Vec<Frame>, first_turn: Time, until: Time) -> Vec<Vec<u8>> {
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
