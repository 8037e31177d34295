//! One radio's part in a net: when it may send, and how much.

use echelon_incident::{NetSettings, NodeId, Role};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::floor::Floor;
use crate::frame::{Call, Frame, Letter};
use crate::load::{Load, Packed};
use crate::parts::Parts;
use crate::roll::{Reply, Roll};
use crate::timing::Timing;
use crate::{LONG_AGO, MILLISECOND, SECOND, Size, Time};

/// How long an idle caller rests between rounds.
const REST: Time = 330 * MILLISECOND;
/// The standby calls once it has heard nothing of the head's rounds for this long.
const HEAD_SILENT_AFTER: Time = 1_800 * MILLISECOND;
/// A child takes another net for its own once it has not heard its own for this long, for each caller that it hears.
const NET_LEFT_AFTER: Time = 3 * SECOND;
/// A station that hears no call knocks about this often even so.
const BLIND_KNOCK_PERIOD: Time = 4 * SECOND;
/// A burst has so many frames of letters. With their copies it stays within the 2 kB that any modem queues.
const BURST_FRAMES: usize = 4;
const BURST_FRAMES_WITH_COPIES: usize = 8;
/// If letters that were to be sent as one have come out different.
const BURST_FRAMES_MAX: usize = 9;
/// An order has to wait for a long turn to end, so only a backlog gets one.
const OVERFLOWS_FOR_LONG_TURN: u8 = 3;
/// A station takes one door in so many, by how often it has knocked in vain. The highest suits two whole crews that move at once.
const KNOCK_ODDS: [u32; 9] = [1, 1, 1, 2, 3, 5, 8, 3, 8];
const PERIOD_STEP: Time = 250 * MILLISECOND;
/// After so many turns in a row with nothing heard, someone is likely to be talking, and the radio keeps all that it is given.
const HUSHED_AFTER_TURNS: usize = 10;

/// How much the owner wants the air.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Whatever it has can wait for a routine turn.
    #[default]
    None,
    Soon,
    /// A mayday, say. A station knocks at once.
    Urgent,
    /// A caller cuts into the round.
    Order,
}

/// Leave to send now. Fill its load, and give it to [`Access::send`].
#[derive(Debug)]
pub struct Grant {
    pub load: Load,
    /// Whose round it is.
    pub caller: NodeId,
    /// For a station's turn, its size. A knock has no room at all.
    pub size: Option<Size>,
    turns: Option<Vec<(NodeId, Size)>>,
}

/// What a frame has for this station.
#[derive(Debug)]
pub struct Heard {
    pub from: NodeId,
    pub letters: Vec<Letter>,
}

pub struct Access {
    timing: Timing,
    me: NodeId,
    role: Role,
    /// The head of the net that the radio should be on, and of the one that it is on.
    home: NodeId,
    net: NodeId,
    caller: NodeId,
    /// When a call of that net was last heard, and when anything of its head's rounds was.
    called_at: Time,
    head_heard_at: Time,
    need: Need,
    is_lost: bool,
    random: ChaCha8Rng,
    parts: Parts,

    /// Our next turn, or with no size a door, and who gave it.
    turn: Option<(Time, Option<Size>, NodeId)>,
    next_door: Option<Time>,
    turn_had_at: Time,
    sent_until: Time,
    wish: Size,
    /// Whether our last turn asked for another.
    has_asked: bool,
    /// How many turns in a row have been too small.
    overflows: u8,
    /// How often we have knocked since our last turn.
    knocks: u32,
    blind_knock_at: Time,
    period: Time,

    roll: Roll,
    floor: Floor,
    /// When our last burst has left the air, and when its round ends.
    burst_until: Time,
    round_until: Time,
    /// The longest turn of that round.
    longest_turn: Time,
    /// The turns that we have given since anyone was heard.
    unheard_turns: usize,
    /// The parts of a long letter that did not fit in its burst.
    sequel: Vec<Packed>,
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
            called_at: now,
            head_heard_at: now,
            need: Need::None,
            is_lost: false,
            parts: Parts::default(),
            turn: None,
            next_door: None,
            turn_had_at: now,
            sent_until: now,
            wish: Size::Full,
            has_asked: false,
            overflows: 0,
            knocks: 0,
            blind_knock_at: now + timing.scaled(BLIND_KNOCK_PERIOD),
            period: timing.scaled(SECOND),
            roll: Roll::new(timing, timing.scaled(routine)),
            // It listens first, as its standby may be calling.
            floor: Floor::new(timing, now + timing.scaled(random.random_range(REST / 2..2 * REST))),
            burst_until: LONG_AGO,
            round_until: now,
            longest_turn: 0,
            unheard_turns: 0,
            sequel: Vec::new(),
            random,
        }
    }

    /// The head of the net that the radio seems to be on.
    pub fn net(&self) -> NodeId {
        self.net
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

    pub fn set_need(&mut self, need: Need) {
        self.need = need;
    }

    /// Whether this child wants turns from the standby, as its head does not serve it.
    pub fn set_lost(&mut self, is_lost: bool) {
        self.is_lost = is_lost;
    }

    /// The longest letter that a full frame takes, whoever it is from and to.
    pub fn letter_bytes(&self) -> usize {
        let far = NodeId((1 << 21) - 1);
        Load::new(1, self.timing.frame_bytes - Frame { net: far, from: far, ..self.frame() }.length()).room(Some(far))
    }

    /// Gives turns to a station that has yet to ask for one.
    pub fn invite(&mut self, station: NodeId) {
        self.roll.add(station);
    }

    /// For each letter that a station must acknowledge. It is given turns until it is heard.
    pub fn expect(&mut self, station: NodeId, reply: Reply) {
        self.roll.expect(station, reply);
    }

    /// Gives a station a short turn in every round until this time.
    pub fn watch(&mut self, station: NodeId, until: Time) {
        self.roll.watch(station, until);
    }

    /// Whether any station is being given those.
    pub fn is_in_roll_call(&self, now: Time) -> bool {
        self.roll.is_answering(now)
    }

    /// How many turns in a row a station has missed. `None` unless we call it, and it seems to be there.
    pub fn misses(&self, station: NodeId) -> Option<u8> {
        self.roll.misses(station)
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
        self.head_heard_at + self.timing.scaled(HEAD_SILENT_AFTER) * (self.floor.callers() - 1).max(1)
    }

    /// `None` for what is not a frame of ours. A child only joins a net whose head `may_serve` it.
    pub fn hear(&mut self, now: Time, bytes: &[u8], may_serve: impl Fn(NodeId) -> bool) -> Option<Heard> {
        let frame = Frame::parse(bytes)?;
        let has_left = now - self.called_at > self.timing.scaled(NET_LEFT_AFTER).max(2 * self.period);
        if self.role == Role::Child && frame.call.is_some() && (frame.net == self.home || has_left) {
            let net = if may_serve(frame.net) { frame.net } else { self.net };
            if std::mem::replace(&mut self.net, net) != net {
                (self.turn_had_at, self.knocks) = (LONG_AGO, 0);
            }
        }
        let (is_ours, until) = (frame.net == self.net, now + Time::from(frame.taken) * self.timing.step());
        let is_in_our_round = is_ours && frame.call.is_none() && now <= self.round_until;
        if !is_in_our_round {
            self.floor.taken_until = self.floor.taken_until.max(until);
        }
        if is_ours && (frame.role == Role::Head || (frame.taken > 0 && now > self.round_until + self.period)) {
            self.head_heard_at = now;
        }
        self.unheard_turns = 0;
        if let Some(call) = &frame.call {
            self.floor.hear_call(now, caller_name(&frame), call.next == Some(self.name()), self.random.random());
            // Whoever has cut in, the rest of the last round is void.
            self.turn = None;
            if is_ours && self.role != Role::Head {
                self.follow(now, frame.from, call);
            }
        }
        match self.role {
            Role::Head if is_ours && frame.call.is_none() => self.roll.hear(now, &frame, bytes.len()),
            Role::Standby if is_ours && frame.role == Role::Child && (frame.is_lost || self.stands_in(now)) => {
                self.roll.hear(now, &frame, bytes.len())
            }
            Role::Head if is_ours => {}
            _ if frame.role == Role::Child => self.roll.remove(frame.from),
            _ => {}
        }
        let is_for_us = |to: Option<NodeId>| is_ours && frame.role != self.role && to.is_none_or(|to| to == self.me);
        let letters: Vec<_> = frame.letters.iter().filter(|(letter, _)| is_for_us(letter.to)).cloned().collect();
        let letters = letters.into_iter().filter_map(|(letter, part)| self.parts.add(frame.from, letter, part));
        Some(Heard { from: frame.from, letters: letters.collect() })
    }

    fn name(&self) -> NodeId {
        caller_name(&self.frame())
    }

    /// Finds our turn in a call, or else its door.
    fn follow(&mut self, now: Time, caller: NodeId, call: &Call) {
        (self.called_at, self.period) = (now, Time::from(call.period.max(1)) * PERIOD_STEP);
        self.caller = caller;
        self.put_off_blind_knock(now);
        let place = call.turns.iter().position(|&(station, _)| station == self.me);
        let before = call.turns[..place.unwrap_or(call.turns.len())].iter();
        let wait: Time = before.map(|&(_, size)| self.timing.turn(size) + Time::from(call.gap_ms) * MILLISECOND).sum();
        let is_eager = place.is_none() && self.need >= Need::Urgent && self.knocks == 0 && call.doors > 1;
        let door = if place.is_none() && !is_eager { self.random.random_range(0..call.doors.max(1)) } else { 0 };
        let wait = wait + Time::from(door) * (self.timing.door() + Time::from(call.gap_ms) * MILLISECOND);
        let at = now + Time::from(call.lead_ms) * MILLISECOND + wait;
        self.next_door = is_eager.then(|| at + self.timing.door() + Time::from(call.gap_ms) * MILLISECOND);
        // The first turn may have begun just before the call's last copy is heard.
        self.turn = (at >= self.sent_until).then(|| (at, place.map(|place| call.turns[place].1), caller));
    }

    fn put_off_blind_knock(&mut self, now: Time) {
        let wait = self.timing.scaled(BLIND_KNOCK_PERIOD).max(2 * self.period);
        self.blind_knock_at = now + self.random.random_range(wait..2 * wait);
    }

    fn wants_door(&self, at: Time) -> bool {
        let waited = at - self.turn_had_at;
        match self.need {
            Need::Urgent | Need::Order => true,
            Need::Soon if !self.has_asked => waited > self.period,
            Need::Soon => waited > 3 * self.period,
            Need::None => waited > self.timing.scaled(3 * SECOND) + 3 * self.period,
        }
    }

    /// When we next begin a round.
    fn round_at(&self) -> Option<Time> {
        let from = match self.role {
            Role::Child => return None,
            Role::Standby if self.net == self.me => return None,
            Role::Standby if self.roll.present() == 0 => self.stands_in_at(),
            Role::Standby | Role::Head => LONG_AGO,
        };
        let is_busy = self.need > Need::None || self.roll.is_pressing(self.round_until) || self.floor.callers() > 1;
        let rest = match () {
            () if self.need == Need::Order => return Some(from.max(self.burst_until)),
            () if self.is_hushed() => self.timing.scaled(REST) + self.floor.jitter(),
            () if is_busy || self.has_sequel() => 0,
            () => self.timing.scaled(REST) + self.floor.jitter() / 4,
        };
        Some(self.floor.free_at(self.round_until).max(self.round_until + rest).max(from))
    }

    fn has_sequel(&self) -> bool {
        !self.sequel.is_empty()
    }

    /// Sends no more of a long letter that is under way.
    pub fn drop_sequel(&mut self) {
        self.sequel = Vec::new();
    }

    fn is_hushed(&self) -> bool {
        self.unheard_turns >= HUSHED_AFTER_TURNS + self.roll.in_round()
    }

    /// When [`Self::grant`] may next give something.
    pub fn due(&self) -> Time {
        let turn = self.turn.filter(|&(at, size, _)| size.is_some() || self.wants_door(at)).map(|(at, ..)| at);
        let other = if self.role == Role::Child { self.blind_knock_at } else { self.round_at().unwrap_or(Time::MAX) };
        turn.map_or(other, |at| at.min(other))
    }

    pub fn grant(&mut self, now: Time) -> Option<Grant> {
        let (caller, size) = match self.turn.take_if(|&mut (at, ..)| at <= now) {
            // Too late a start would spoil the next turn too.
            Some((at, Some(size), caller)) if now - at < self.timing.scaled(40 * MILLISECOND) => (caller, Some(size)),
            Some((at, None, caller)) if now - at < self.timing.door() && self.knocks_now(at) => (caller, None),
            _ if self.round_at().is_some_and(|at| at <= now) => (self.me, None),
            _ if self.role == Role::Child && self.blind_knock_at <= now => (self.net, None),
            _ => return None,
        };
        let (frames, bytes) = match size {
            Some(size) => self.timing.frames(size),
            None if caller == self.me && (self.need == Need::Order || !(self.is_hushed() || self.has_sequel())) => {
                (BURST_FRAMES, self.timing.frame_bytes)
            }
            None => (0, self.timing.frame_bytes),
        };
        if caller == self.me && now < self.round_until {
            self.unheard_turns = 0;
            self.roll.excuse(now - self.longest_turn);
        }
        Some(Grant { load: Load::new(frames, bytes - self.frame().length()), caller, size, turns: None })
    }

    /// Many may want one door, so knocks that bring no turn make the next less likely, for a while.
    fn knocks_now(&mut self, at: Time) -> bool {
        let odds = KNOCK_ODDS[(self.knocks as usize).min(KNOCK_ODDS.len() - 2 + self.knocks as usize % 2)];
        self.wants_door(at) && self.random.random_ratio(1, odds)
    }

    /// For a round of ours, settles who has a turn in it. Those stations take all that is not acknowledged by then for lost.
    pub fn plan(&mut self, now: Time, grant: &mut Grant) -> Vec<NodeId> {
        // A station that answered in the middle of a long letter would seem to have lost it.
        let is_long = grant.load.frames() > BURST_FRAMES_WITH_COPIES && grant.load.has_parts();
        let is_midway = is_long || (self.sequel.len() > BURST_FRAMES_WITH_COPIES && grant.load.is_empty());
        let mut turns = if grant.caller == self.me && !is_midway { self.roll.plan(now) } else { Vec::new() };
        turns.truncate(if self.is_hushed() { 2 } else { usize::MAX });
        grant.turns.insert(turns).iter().map(|&(station, _)| station).collect()
    }

    fn frame(&self) -> Frame {
        Frame {
            net: self.net,
            from: self.me,
            role: self.role,
            wish: if self.need >= Need::Urgent && self.overflows == 0 { Size::Short } else { self.wish },
            has_more: self.need > Need::None,
            is_lost: self.is_lost,
            taken: 0,
            call: None,
            letters: Vec::new(),
        }
    }

    /// The frames to hand to the radio, all at once. `has_rest` is whether anything found no room.
    pub fn send(&mut self, now: Time, mut grant: Grant, has_rest: bool) -> Vec<Vec<u8>> {
        if grant.caller == self.me {
            if grant.turns.is_none() {
                self.plan(now, &mut grant);
            }
            return self.call(now, grant.load, grant.turns.unwrap_or_default());
        }
        self.put_off_blind_knock(now);
        self.sent_until = now + grant.size.map_or(self.timing.door(), |size| self.timing.turn(size));
        let is_light = grant.load.bytes() + self.frame().length() < self.timing.frames(Size::Medium).1;
        if grant.size > Some(Size::Short) {
            self.overflows = if has_rest { self.overflows.saturating_add(1) } else { 0 };
        }
        self.wish = match grant.size {
            Some(Size::Short) | None => self.wish,
            Some(_) if self.overflows >= OVERFLOWS_FOR_LONG_TURN => Size::Long,
            Some(_) if has_rest => Size::Full,
            Some(_) if is_light => Size::Medium,
            Some(_) => Size::Full,
        };
        let mut frames = vec![Frame { has_more: grant.size.is_none() || self.need > Need::None, ..self.frame() }];
        self.knocks += 1;
        // A first knock for something urgent is made again at the next door.
        let next_door = self.next_door.take().filter(|_| grant.size.is_none() && self.knocks == 1);
        self.turn = next_door.filter(|&at| at > now).map(|at| (at, None, grant.caller));
        if let Some(size) = grant.size {
            (self.turn_had_at, self.knocks) = (now, 0);
            frames[0].has_more |= has_rest && size > Size::Short;
            self.has_asked = frames[0].has_more;
            if !grant.load.is_empty() {
                let count = if grant.load.fits_twice() { 2 } else { grant.load.first_frames() };
                let packed = grant.load.into_frames().take(count);
                frames = packed.map(|letters| Frame { letters, ..frames[0].clone() }).collect();
            }
        }
        self.stamp(now, frames, 0, self.floor.taken_until)
    }

    fn call(&mut self, now: Time, load: Load, turns: Vec<(NodeId, Size)>) -> Vec<Vec<u8>> {
        let (timing, gap) = (self.timing, self.roll.gap());
        let next = self.floor.hand_on(now, self.name(), self.random.random());
        self.period = (self.roll.rotation() * self.floor.callers()).max(self.roll.wait);
        let period = u8::try_from(self.period / PERIOD_STEP + 1).unwrap_or(u8::MAX);
        let doors = 1 + u8::from(turns.len() > 3 || turns.is_empty()) + self.roll.doors_for_newcomers(now);
        // Until the true lead is known, one that is as long on the air stands in for it.
        let call = Call { lead_ms: 1 << 13, gap_ms: (gap / MILLISECOND) as u8, period, doors, next, turns };
        let count =
            if load.has_parts() { 0 } else { load.first_frames() }.clamp(BURST_FRAMES_WITH_COPIES, BURST_FRAMES_MAX);
        if !load.is_empty() {
            let kept = if load.has_parts() { usize::MAX } else { count };
            self.sequel = load.into_frames().take(kept).collect();
        }
        let later = self.sequel.split_off(self.sequel.len().min(count));
        let packed = std::mem::replace(&mut self.sequel, later);
        if self.has_sequel() {
            // Stations must not take the wait for a failure of their head.
            self.roll.wait = self.roll.wait.max(5 * self.roll.rotation() / 2);
        }
        let with_call = |letters| {
            let frame = Frame { letters, call: Some(call.clone()), ..self.frame() };
            if frame.length() <= timing.frame_bytes { frame } else { Frame { call: None, ..frame } }
        };
        let mut frames: Vec<Frame> = packed.into_iter().map(with_call).collect();
        let copies = match call.turns.len() {
            _ if self.is_hushed() => 1,
            _ if next.is_some() => 3,
            0 => 1,
            1..=3 => 2,
            _ => 3,
        };
        let carried = frames.iter().filter(|frame| frame.call.is_some()).count();
        frames.extend((carried..copies).map(|_| with_call(Vec::new())));

        // If we cut in, our radio waits for the turn that is on the air, and the next station's waits for us.
        let hole = match () {
            () if now < self.round_until => self.longest_turn,
            () if now < self.floor.taken_until => timing.turn(Size::Full),
            () => 0,
        };
        let air: Time = frames.iter().map(|frame| timing.air(frame.length().max(Frame::BYTES_MIN))).sum();
        let ends = now + timing.key_up + air;
        let door = self.roll.call(now, &call.turns, ends + hole + 2 * timing.delay);
        (self.burst_until, self.round_until) =
            (ends + 2 * hole, door + Time::from(doors) * (timing.door() + gap) + hole / 2);
        self.longest_turn = call.turns.iter().map(|&(_, size)| timing.turn(size)).max().unwrap_or(0);
        self.unheard_turns += call.turns.len();
        self.turn = None;
        self.stamp(now, frames, ends + hole + timing.delay, self.round_until)
    }

    /// Has each frame say how long after it the first turn begins, and the round ends.
    fn stamp(&self, now: Time, frames: Vec<Frame>, first_turn: Time, until: Time) -> Vec<Vec<u8>> {
        let mut heard_at = now + self.timing.key_up + self.timing.delay;
        let stamp = |mut frame: Frame| {
            heard_at += self.timing.air(frame.length().max(Frame::BYTES_MIN));
            let steps = (until - heard_at + self.timing.step() - 1) / self.timing.step();
            frame.taken = steps.clamp(0, u8::MAX.into()) as u8;
            if let Some(call) = &mut frame.call {
                call.lead_ms = ((first_turn - heard_at) / MILLISECOND) as u32;
            }
            frame.to_bytes()
        };
        frames.into_iter().map(stamp).collect()
    }
}

/// A relay may call on one channel both as a head and as a standby, so each role has a name of its own.
fn caller_name(frame: &Frame) -> NodeId {
    NodeId(frame.net.0 << 1 | u32::from(frame.role == Role::Standby))
}
