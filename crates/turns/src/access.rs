//! One radio's part in a net: when it may send, and how much. This file has its state and settings, and each job has a file in `access/`.

mod alarm;
mod caller;
mod escorts;
mod grants;
mod hearing;
mod huddle;
mod mate;
mod repeater;
mod rest;
mod roll_call;
mod standby;
mod station;
mod stations;
mod stray;
mod transfers;
mod unheard;

use echelon_incident::{NetSettings, NodeId, Role};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::alarm::Alarms;
use self::caller::REST;
pub use self::grants::{Grant, Need, Slot};
pub use self::hearing::Heard;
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
use crate::floor::{Floor, caller_name};
use crate::frame::{Frame, Initial};
use crate::incidents::{Incidents, Mark};
use crate::load::Load;
use crate::parts::Parts;
use crate::roll::Roll;
use crate::timing::{Size, Timing};
use crate::transfers::Transfers;
use crate::{LONG_AGO, MILLISECOND, SECOND, Time};

/// A child takes another net for its own once it has not heard its own for this long.
const NET_LEFT_AFTER: Time = 3 * SECOND;
/// The longest that an alarm takes.
const ALARM: Size = Size(Size::FRAME.0 + 1);
const PERIOD_STEP: Time = 250 * MILLISECOND;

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

    /// The longest letter that a full frame takes, whoever it is from and to.
    pub fn letter_bytes(&self) -> usize {
        let far = NodeId((1 << 21) - 1);
        Load::new(1, self.timing.frame_bytes, Frame { net: far, from: far, ..self.frame() }.length()).room(Some(far))
    }

    /// Whose call of this net was last heard.
    pub fn caller(&self) -> NodeId {
        self.caller
    }

    fn name(&self) -> NodeId {
        caller_name(&self.frame())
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
}
