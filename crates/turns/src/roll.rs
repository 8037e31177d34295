//! The stations that a caller gives turns to, and whose turn is next.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use echelon_incident::{NodeId, Role};

use crate::frame::{Call, Frame, Initial};
use crate::lag::{GUARD_MIN, Lag};
use crate::timing::{Size, Timing};
use crate::{LONG_AGO, MILLISECOND, Need, SECOND, Time};

/// Anyone can claim any name, so the roll is bounded.
const STATIONS_MAX: usize = 512;
/// At 30% loss, a station that is there misses so many turns in a row about once in a million times.
const ABSENT_AFTER_MISSES: u8 = 9;
/// An absent station is tried this often. One that hears calls again knocks sooner.
pub(crate) const ABSENT_PERIOD: Time = 8 * SECOND;
/// Misses come in runs, and quick rounds can use them all up within one fade. So while there is air to spare, a station that was
/// heard this lately is tried this often.
const FADE_MAX: Time = 20 * SECOND;
const FADED_PERIOD: Time = 500 * MILLISECOND;
/// One that is there is heard in so many short turns over 99 times in 100.
const BRIEF_TRIES: u8 = 3;
const FORGOTTEN_AFTER_MISSES: u8 = 14;
const UNHEARD_MISSES_MAX: u8 = 11;
/// The turns of one round take no longer than this, so that a door is never far off. After a long burst they take up to twice that.
const TURNS_FOR: Time = 750 * MILLISECOND;
/// A routine turn with its acknowledgment takes about so many bytes of air. With the turns that are lost, all stations' take
/// under half of the time if they are this many times as far apart as they are long.
const ROUTINE_TURN_BYTES: usize = 90;
const ROUTINE_SPACING: Time = 4;
/// Slow nets keep this spacing even beyond `ROUTINE_MAX`, or routine turns would leave no air for anything else.
const ROUTINE_SPACING_MIN: Time = 3;
/// With fewer turns, positions grow old.
pub(crate) const ROUTINE_MAX: Time = 7 * SECOND;
/// How far apart the turns of a resting station are. Each proves it present for a minute, which leaves time for a loss and for the
/// way up.
pub(crate) const REST: Time = 15 * SECOND;
/// A stray's turn takes the air of five, as it is sent twice over each of two hops.
pub(crate) const CARRIED_ROUTINE: Time = 7 * SECOND;
/// A station is overdue, and has a turn even in a roll call, once it has waited so many of its net's shortest routines, and half as
/// long again as the present one. Its positions and its report on who is present have a minute to cross two nets.
const OVERDUE_ROUTINES: Time = 6;
/// The most turns for old telemetry in one round of a crowded net.
const SPARE_TURNS_MAX: usize = 2;
/// A frame with an acknowledgment, and one with a short record too.
pub(crate) const ACKNOWLEDGMENT_BYTES: usize = 29;
const SHORT_LETTER_BYTES: usize = 40;
/// What a turn takes in the frame that calls it, with the caller's acknowledgment.
const CALLING_BYTES: usize = 21;
/// A crowd at the doors is heard only one by one, and would have been by the time that so many have gone by.
const NEWCOMERS_WITHIN_DOORS: u8 = 28;
/// A newcomer knocks about once in ten doors, so one that has no rivals gets six tries in this many.
const HEARD_WITHIN_FREE_DOORS: u8 = 64;
/// It knocks only once in a round, so more doors in one round are no further chance.
pub(crate) const FREE_DOORS_IN_A_ROUND_MAX: u8 = 8;
/// A station that is opening its session goes ahead of the others for so many turns, unless it misses this many in a row.
const OPENING_TURNS: u8 = 10;
const OPENING_MISSES_MAX: u8 = 4;
/// The losses that a broadcast allows for, which rest on the last 200 turns or so. A station that loses more is better served by letters.
const LOSS_MIN: f64 = 0.1;
const LOSS_MAX: f64 = 0.5;
const LOSS_KEPT: f64 = 0.995;
const WAIT_MAX: Time = 10 * SECOND;
/// A gap of one key-up lets the caller cut in with an order. Where that is longer than this, sending more copies costs less.
const CUTTING_IN_MAX: Time = 15 * MILLISECOND;

/// What a station's answer to a letter is worth.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reply {
    /// It can wait even for a station that rests.
    AtLeisure,
    /// It can wait for the station's next routine turn.
    InTime,
    Acknowledgment,
    /// The station is likely to have more to say.
    Full,
}

struct Station {
    initial: Initial,
    heard_at: Time,
    /// When it was last heard in a turn as long as it wished, and the size of its last turn.
    served_at: Time,
    size: Size,
    /// As of that turn.
    rests: bool,
    called_at: Time,
    /// The turns that it has been given since it was last heard.
    misses: u8,
    wish: Size,
    need: Need,
    is_lost: bool,
    /// Whether it was last heard through a crew-mate.
    is_carried: bool,
    /// Whether it has been heard in this round's doors.
    has_knocked: bool,
    /// The reply that it owes.
    owes: Option<Reply>,
    /// When its turn in this round should be heard to begin.
    turn_at: Option<Time>,
    /// Whether it has come by a door or is being tried, and has yet to be heard in a turn.
    is_new: bool,
    /// Whether the owner says that it has yet to introduce itself, and the turns that it has had for either reason.
    is_stranger: bool,
    opening_turns: u8,
}

impl Station {
    fn is_present(&self) -> bool {
        self.misses < ABSENT_AFTER_MISSES
    }

    /// How far apart its routine turns are, on a net where those of busy stations are `routine` apart.
    fn routine(&self, routine: Time) -> Time {
        let routine = if self.is_carried { routine.max(CARRIED_ROUTINE) } else { routine };
        if self.rests && self.owes <= Some(Reply::AtLeisure) { routine.max(REST) } else { routine }
    }

    fn may_have_faded(&self, now: Time) -> bool {
        now - self.heard_at < FADE_MAX + REST * Time::from(self.rests)
    }

    fn is_opening(&self) -> bool {
        (self.is_new || self.is_stranger)
            && self.heard_at > LONG_AGO
            && self.opening_turns < OPENING_TURNS
            && self.misses <= OPENING_MISSES_MAX
    }

    /// Whether it has more than its routine to say.
    fn is_awaited(&self) -> bool {
        self.need >= Need::Soon || self.owes == Some(Reply::Full)
    }

    fn is_urgent(&self) -> bool {
        self.need == Need::Urgent && self.misses <= 3
    }

    fn is_pressing(&self) -> bool {
        self.is_present() && (self.need > Need::None || self.owes > Some(Reply::InTime))
    }
}

pub(crate) struct Roll {
    pub timing: Timing,
    /// How often a station that has asked for nothing has a turn.
    routine: Time,
    stations: BTreeMap<NodeId, Station>,
    pub lag: Lag,
    /// Of the recent turns of stations that had not just missed one, how many were heard from their first frame on.
    turns_heard: (f64, f64),
    /// How many doors there have been since a station was last heard that had been absent, or unknown.
    doors_since_newcomer: u8,
    /// How many of those were free: their rounds left out no station that had cause to knock.
    free_doors: u8,
    /// How long those who wanted a turn have lately had to wait.
    pub wait: Time,
    /// Whether the last round had no room for some who were due.
    has_left_some: bool,
    /// Whether any of those has cause to knock. On a crowded net, a station first waits for two periods.
    has_left_knockers: bool,
    /// Whether the last round was a roll call.
    pub is_roll_call: bool,
    /// When its turns should be heard to end.
    doors_at: Time,
}

impl Roll {
    pub fn new(timing: Timing, routine: Time) -> Self {
        Self {
            timing,
            routine,
            stations: BTreeMap::new(),
            lag: Lag::default(),
            turns_heard: (13.0, 20.0),
            doors_since_newcomer: u8::MAX,
            free_doors: u8::MAX,
            wait: 0,
            has_left_some: false,
            has_left_knockers: false,
            is_roll_call: false,
            doors_at: LONG_AGO,
        }
    }

    pub fn add(&mut self, id: NodeId) {
        if self.stations.len() < STATIONS_MAX {
            self.stations.entry(id).or_insert(Station {
                initial: None,
                heard_at: LONG_AGO,
                called_at: LONG_AGO,
                misses: 0,
                wish: Size::FRAME,
                need: Need::None,
                is_lost: false,
                is_carried: false,
                has_knocked: false,
                owes: None,
                served_at: LONG_AGO,
                size: Size::FRAME,
                rests: false,
                turn_at: None,
                is_new: false,
                is_stranger: false,
                opening_turns: 0,
            });
        }
    }

    pub fn seek(&mut self, id: NodeId) {
        if self.misses(id).is_none() {
            self.add(id);
            self.dismiss(id);
        }
    }

    pub fn dismiss(&mut self, id: NodeId) {
        self.stations.entry(id).and_modify(|station| station.misses = ABSENT_AFTER_MISSES);
    }

    pub fn try_briefly(&mut self, id: NodeId) {
        if !self.stations.contains_key(&id) {
            self.add(id);
            self.stations.entry(id).and_modify(|it| (it.misses, it.is_new) = (ABSENT_AFTER_MISSES - BRIEF_TRIES, true));
        }
    }

    pub fn remove(&mut self, id: NodeId) {
        self.stations.remove(&id);
    }

    /// For a standby whose head is calling.
    pub fn keep_only_lost(&mut self) {
        self.stations.retain(|_, station| station.is_lost);
    }

    /// If it begins a station's turn, returns how much later that is than was expected.
    pub fn hear(&mut self, now: Time, frame: &Frame, length: usize) -> Option<Time> {
        let has_knocked = self.stations.get(&frame.from).is_none_or(|station| station.turn_at.is_none());
        let is_new = has_knocked && frame.role == Role::Child && self.misses(frame.from).is_none();
        if is_new {
            (self.doors_since_newcomer, self.free_doors) = (0, 0);
        }
        self.add(frame.from);
        let station = self.stations.get_mut(&frame.from)?;
        if is_new {
            (station.is_new, station.opening_turns) = (true, 0);
        }
        station.has_knocked |= has_knocked && frame.need >= Need::Soon && now > self.doors_at;
        if frame.is_first && station.misses == 1 && station.turn_at.is_some() {
            self.turns_heard.0 += 1.0;
        }
        (station.heard_at, station.misses, station.initial) = (now, 0, frame.initial);
        // A slot in a roll call has no room for its letters.
        if station.turn_at.is_some_and(|at| at <= now) && !(self.is_roll_call && station.size < Size::FRAME) {
            (station.owes, station.is_new, station.rests) = (None, false, frame.wish == Size::RESTING);
            station.served_at = if station.size >= station.wish.min(Size::FRAME) { now } else { station.served_at };
        }
        let wish =
            if frame.wish == Size::RESTING { self.timing.size_for(SHORT_LETTER_BYTES, false) } else { frame.wish };
        (station.wish, station.need, station.is_lost) = (wish, frame.need, frame.is_lost);
        station.is_carried = frame.via.is_some();
        let began_at = now - self.timing.key_up - self.timing.air(length);
        let late_by = station.turn_at.filter(|_| frame.is_first).map(|at| began_at - at);
        late_by.into_iter().for_each(|late_by| self.lag.hear_turn(late_by));
        station.turn_at.take_if(|at| *at <= now);
        // The standby needs a turn of its own to acknowledge a record.
        let records = frame.letters.iter().filter(|(letter, _)| letter.bytes.len() > ACKNOWLEDGMENT_BYTES);
        records.filter_map(|(letter, _)| letter.to).for_each(|to| self.expect(to, Reply::InTime));
        late_by
    }

    /// That of the relay which was last heard under this id.
    pub fn initial(&self, id: NodeId) -> Initial {
        self.stations.get(&id)?.initial
    }

    pub fn expect(&mut self, id: NodeId, reply: Reply) {
        self.stations.entry(id).and_modify(|station| station.owes = station.owes.max(Some(reply)));
    }

    pub fn note_strangers(&mut self, is_stranger: impl Fn(NodeId) -> bool) {
        for (&id, station) in &mut self.stations {
            station.is_stranger = is_stranger(id);
            station.opening_turns *= u8::from(station.is_new || station.is_stranger);
        }
    }

    pub fn openings(&self) -> impl Iterator<Item = NodeId> {
        self.stations.iter().filter(|(_, station)| station.is_opening()).map(|(&id, _)| id)
    }

    pub fn has_knocked(&self, id: NodeId) -> bool {
        self.stations.get(&id).is_some_and(|station| station.has_knocked)
    }

    pub fn has_answered(&self, id: NodeId) -> bool {
        self.stations.get(&id).is_some_and(|station| station.owes.is_none())
    }

    /// `None` for one that is absent.
    pub fn misses(&self, id: NodeId) -> Option<u8> {
        self.stations.get(&id).filter(|station| station.is_present()).map(|station| station.misses)
    }

    pub fn is_resting(&self, id: NodeId) -> bool {
        self.stations.get(&id).is_some_and(|station| station.rests && station.is_present())
    }

    pub fn present(&self) -> usize {
        self.stations.values().filter(|station| station.is_present()).count()
    }

    pub fn all_present(&self) -> impl Iterator<Item = NodeId> {
        self.stations.iter().filter(|(_, station)| station.is_present()).map(|(&id, _)| id)
    }

    /// Those that have a mayday or the like, the one that has waited longest first.
    pub fn urgent(&self) -> Vec<NodeId> {
        let mut all = Vec::from_iter(self.stations.iter().filter(|(_, it)| it.is_urgent()).map(|(&id, _)| id));
        all.sort_by_key(|id| self.stations[id].served_at);
        all
    }

    /// The one that has waited longest first.
    pub fn overdue(&self, now: Time, callers: Time) -> Vec<NodeId> {
        let routine = self.spacing(callers);
        let is_overdue = |it: &Station| {
            let limit = (it.routine(routine) * 3 / 2).max(OVERDUE_ROUTINES * self.routine);
            it.misses <= 3 && it.served_at > LONG_AGO && now - it.served_at >= limit
        };
        let mut all = Vec::from_iter(self.stations.iter().filter(|(_, it)| is_overdue(it)).map(|(&id, _)| id));
        all.sort_by_key(|id| self.stations[id].served_at);
        all
    }

    pub fn is_pressing(&self) -> bool {
        self.stations.values().any(Station::is_pressing)
    }

    /// Whether the stations want more air than the last round gives them.
    pub fn has_waiting(&self) -> bool {
        let has_backlog = |it: &Station| it.misses <= 2 && it.need >= Need::Soon && it.wish > Size::FRAME;
        self.has_left_some || self.stations.values().any(has_backlog)
    }

    /// A turn is also missed when all the copies of its call are, which is about one miss in ten. Too low a figure costs more than
    /// too high a one, so it is raised by its standard error.
    pub fn loss(&self) -> f64 {
        let (heard, turns) = (self.turns_heard.0 / self.turns_heard.1, self.turns_heard.1);
        let error = (heard * (1.0 - heard) / turns).max(0.0).sqrt();
        (0.9 * (1.0 - heard + error)).clamp(LOSS_MIN, LOSS_MAX)
    }

    /// People come in groups.
    pub fn expects_newcomers(&self) -> bool {
        self.doors_since_newcomer < NEWCOMERS_WITHIN_DOORS
    }

    /// For each round. Its doors are no chance to be heard unless it `is_fair`.
    pub fn count_doors(&mut self, doors: u8, is_fair: bool) {
        self.doors_since_newcomer = self.doors_since_newcomer.saturating_add(doors);
        if is_fair && !self.has_left_knockers {
            self.free_doors = self.free_doors.saturating_add(doors.min(FREE_DOORS_IN_A_ROUND_MAX));
        }
    }

    /// Whether this round's doors would be free, and more of those must go by.
    pub fn wants_free_doors(&self) -> bool {
        !(self.has_heard_all_newcomers() || self.has_left_knockers)
    }

    pub fn has_heard_all_newcomers(&self) -> bool {
        self.free_doors >= HEARD_WITHIN_FREE_DOORS
    }

    /// Between two turns. A roll call is seldom cut into, and leaves no room for that.
    pub fn gap(&self, is_roll_call: bool) -> Time {
        let is_worth_it = !is_roll_call && self.timing.key_up <= self.timing.scaled(CUTTING_IN_MAX);
        let cutting_in = if is_worth_it { self.timing.key_up } else { 0 };
        self.lag.guard().max(GUARD_MIN + cutting_in) / MILLISECOND * MILLISECOND
    }

    /// How long a full turn for everyone takes.
    pub fn rotation(&self) -> Time {
        (self.present() as Time + 2) * (self.timing.key_up + self.timing.air(self.timing.frame_bytes) + self.gap(false))
            + 2 * self.timing.delay
    }

    /// The turns from this time on were no fair chance to be heard.
    pub fn excuse(&mut self, from: Time) {
        for station in self.stations.values_mut() {
            let is_excused = station.turn_at.take().is_some_and(|at| at >= from);
            station.misses = station.misses.saturating_sub(is_excused.into());
        }
    }

    /// For a net on which no one has been heard for a while: two stations at a time.
    pub fn sound(&self) -> Vec<(NodeId, Size)> {
        let present = self.stations.iter().filter(|(_, station)| station.is_present());
        let mut all = Vec::from_iter(present.map(|(&id, station)| (station.called_at, id)));
        all.sort_unstable();
        all.into_iter().take(2).map(|(_, id)| (id, self.timing.size_for(SHORT_LETTER_BYTES, true))).collect()
    }

    /// How far apart routine turns are, on a channel with so many callers.
    fn spacing(&self, callers: Time) -> Time {
        let turn = self.timing.key_up + self.timing.air(ROUTINE_TURN_BYTES) + self.gap(false);
        let spaced = |times: Time, most| (times * self.present() as Time * turn * callers).min(most);
        self.routine.max(spaced(ROUTINE_SPACING, ROUTINE_MAX)).max(spaced(ROUTINE_SPACING_MIN, REST))
    }

    /// The turns of the next round. Those who have waited longest go first. A newcomer's first turns put off all that can wait.
    /// The channel is shared by so many `callers`, and the stations are `owed` so much of it.
    pub fn plan(
        &mut self,
        now: Time,
        callers: Time,
        has_air_to_spare: bool,
        is_crowded: bool,
        owed: Time,
    ) -> Vec<(NodeId, Size)> {
        self.stations.retain(|_, it| {
            it.may_have_faded(now)
                || it.misses < if it.heard_at == LONG_AGO { UNHEARD_MISSES_MAX } else { FORGOTTEN_AFTER_MISSES }
        });
        let (timing, gap) = (self.timing, self.gap(false));
        let routine = self.spacing(callers);
        let routine = if self.expects_newcomers() { routine + 2 * SECOND } else { routine };
        // Telemetry gives way.
        let routine = if is_crowded { routine.max(ROUTINE_MAX) } else { routine };
        let for_two = timing.size_for(SHORT_LETTER_BYTES, true);
        let modest_max = Size(Size::FRAME.0 + u8::from(timing.key_up > timing.air(timing.frame_bytes)));
        let shortest = timing.size_for(ACKNOWLEDGMENT_BYTES, false);
        // A call costs as much as a turn or two, so those who are nearly due share one.
        let is_due = |station: &Station| station.misses == 0 && now - station.served_at >= station.routine(routine);
        let goes_early = !is_crowded && self.stations.values().any(is_due);
        let has_openings = self.openings().next().is_some();
        // Each step of catching up takes a round, so rounds stay short meanwhile.
        let is_lull = has_air_to_spare
            && self.has_heard_all_newcomers()
            && !self.stations.values().any(|it| it.is_awaited() && it.misses <= 3);
        // Where a round takes seconds, a second copy is the best use of air that no one else wants.
        let goes_twice = has_air_to_spare && !is_crowded && timing.scaled(SECOND) > 2 * SECOND;
        let turn = |(&id, station): (&NodeId, &Station)| {
            let (waited, modest) = (now - station.served_at, station.wish.min(modest_max));
            let (routine, owes_acknowledgment) =
                (station.routine(routine), station.owes == Some(Reply::Acknowledgment));
            let (rank, size) = match () {
                () if !station.is_present() && station.may_have_faded(now) && has_air_to_spare && !is_crowded => {
                    (now - station.called_at >= timing.scaled(FADED_PERIOD)).then_some((2, for_two))?
                }
                () if !station.is_present() => (now - station.called_at >= ABSENT_PERIOD).then_some((1, shortest))?,
                () if station.is_new && station.heard_at == LONG_AGO => (0, for_two),
                () if station.is_opening() => (0, Size(Size::FRAME.0 + 1)),
                () if station.is_urgent() && has_openings => (0, modest.max(for_two)),
                () if station.owes == Some(Reply::Full) => (1, station.wish.max(Size::FRAME)),
                () if station.need >= Need::Soon => (1, station.wish),
                () if station.need == Need::Spare && has_air_to_spare && !is_crowded => {
                    (1 + u8::from(waited < routine && !owes_acknowledgment), station.wish)
                }
                () if waited >= routine - if goes_early || station.misses > 0 { routine / 4 } else { 0 } => {
                    (1, if station.need == Need::Spare { modest } else { station.wish })
                }
                () if owes_acknowledgment => (1, modest),
                // Old telemetry takes only what is left of a round. More than one frame would draw further turns for its losses.
                () => (station.need == Need::Spare && is_lull && station.misses == 0).then_some((3, Size::FRAME))?,
            };
            // One that may have gone is given less and less, but room to say twice that it is there.
            let twice = size.max(timing.size_for(timing.frames(station.wish).1, true));
            let size = match station.misses {
                // A second copy costs less than a third round.
                1..3 if size <= Size::FRAME && rank > 0 => twice,
                0 if size < Size::FRAME && goes_twice => twice,
                // Its wish is too old to go by.
                0..3 if waited > ROUTINE_MAX && rank > 0 => size.max(for_two),
                0..3 => size,
                3..5 => size.min(Size::FRAME).max(for_two),
                _ if station.is_present() => for_two,
                _ => size,
            };
            // One that has lost a turn keeps its place for a few more tries.
            let since =
                if (1..=3).contains(&station.misses) || station.is_new { station.heard_at } else { station.called_at };
            let lead =
                Time::from(station.need == Need::Urgent) + Time::from(station.is_awaited() && station.misses <= 3);
            let lead = lead + Time::from(station.is_new);
            Some((rank, since - lead * self.routine, id, size))
        };
        let may_speak = |(_, it): &(&NodeId, &Station)| {
            !has_openings || it.is_opening() || it.need >= Need::Urgent || now - it.served_at >= ROUTINE_MAX
        };
        let mut due: Vec<_> = self.stations.iter().filter(may_speak).filter_map(turn).collect();
        due.sort_unstable();
        due.truncate(due.partition_point(|(rank, ..)| *rank < 3) + SPARE_TURNS_MAX);
        let backlogs = due.iter().filter(|(.., size)| *size > Size::FRAME).count();
        let (mut left, longest) = (
            timing.scaled(TURNS_FOR) + owed.min(TURNS_FOR),
            Size(
                Size::MAX.0 + 1
                    - backlogs.clamp(1, if 2 * (timing.key_up + gap) > timing.turn(Size::FRAME) { 2 } else { 3 }) as u8,
            ),
        );
        let fit = |(.., id, size): (u8, Time, NodeId, Size)| {
            let size = (left > 0).then_some(size.min(longest))?;
            left -= timing.turn(size) + gap;
            Some((id, size))
        };
        let wanted = due.iter().filter(|(rank, ..)| *rank < 2).count();
        let turns = Vec::from_iter(due.iter().copied().map_while(fit).take(timing.frame_bytes / CALLING_BYTES));
        self.has_left_some = turns.len() < wanted;
        let may_knock =
            |it: &Station| !is_crowded || it.need >= Need::Urgent || now - it.called_at > 2 * self.rotation();
        let mut left_out = due.iter().take(wanted).skip(turns.len());
        self.has_left_knockers = left_out.any(|(_, _, id, _)| may_knock(&self.stations[id]));
        turns
    }

    /// The longer of the turn that is on the air at this time and the next.
    pub fn longest_turn_after(&self, time: Time) -> Time {
        let turns =
            self.stations.values().filter_map(|station| Some((station.turn_at?, self.timing.turn(station.size))));
        let mut left = Vec::from_iter(turns.filter(|&(at, length)| at + length > time));
        left.sort_unstable();
        left.into_iter().take(2).map(|(_, length)| length).max().unwrap_or(0)
    }

    /// `first` is when the first turn should be heard to begin. Returns the same for the door. Only a turn that `is_fair` can be missed.
    pub fn call(&mut self, now: Time, call: &Call, first: Time, is_fair: bool) -> Time {
        self.is_roll_call = call.question.is_some();
        let (mut at, gap) = (first, self.gap(self.is_roll_call));
        self.wait -= self.wait / 32;
        self.stations.values_mut().for_each(|station| (station.turn_at, station.has_knocked) = (None, false));
        for (place, &(id, size)) in call.turns.iter().enumerate() {
            if let Some(station) = self.stations.get_mut(&id) {
                if station.misses == 0 && station.need >= Need::Soon {
                    self.wait += ((now - station.heard_at).min(WAIT_MAX) - self.wait) / 8;
                }
                (station.called_at, station.turn_at, station.size) = (now + place as Time, Some(at), size);
                if station.misses == 0 && is_fair {
                    self.turns_heard = (self.turns_heard.0 * LOSS_KEPT, self.turns_heard.1 * LOSS_KEPT + 1.0);
                }
                station.opening_turns += u8::from(is_fair && station.is_opening() && !self.is_roll_call);
                station.misses += u8::from(is_fair);
            }
            at += self.timing.turn(size) + gap;
        }
        self.doors_at = at;
        at
    }
}
