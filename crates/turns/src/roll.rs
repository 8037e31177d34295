//! The stations that a caller gives turns to, and whose turn is next.

use std::collections::BTreeMap;

use echelon_incident::NodeId;

use crate::frame::Frame;
use crate::timing::Timing;
use crate::{LONG_AGO, MILLISECOND, SECOND, Size, Time};

/// Anyone can claim any name, so the roll is bounded.
const STATIONS_MAX: usize = 512;
/// At 30% loss, a station that is there misses so many turns in a row once in 10,000 times.
const ABSENT_AFTER_MISSES: u8 = 9;
/// An absent station is tried this often. One that hears calls again knocks sooner.
const ABSENT_PERIOD: Time = 8 * SECOND;
const FORGOTTEN_AFTER_MISSES: u8 = 14;
/// The turns of one round take no longer than this, so that a door is never far off.
const TURNS_FOR: Time = 620 * MILLISECOND;
const NEWCOMERS_WITHIN: Time = 4 * SECOND;
const FEW_ANSWERS: usize = 5;
const WAIT_MAX: Time = 10 * SECOND;
const GUARD_MIN: Time = 2 * MILLISECOND;
const GUARD_MAX: Time = 120 * MILLISECOND;
/// A gap of one key-up lets the caller cut in with an order. Where that is longer than this, losing a copy costs less.
const CUTTING_IN_MAX: Time = 15 * MILLISECOND;

/// What a station's answer to a letter is worth.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reply {
    /// It can wait for the station's next routine turn.
    InTime,
    Acknowledgment,
    /// The station is likely to have more to say.
    Full,
}

struct Station {
    heard_at: Time,
    /// When it was last heard in more than a short turn, and the size of its last turn.
    served_at: Time,
    size: Size,
    called_at: Time,
    /// The turns that it has been given since it was last heard.
    misses: u8,
    wish: Size,
    has_more: bool,
    is_urgent: bool,
    /// The answer that it owes, and until when receipts are likely to follow.
    owes: Option<Reply>,
    watched_until: Time,
    /// When its turn in this round should be heard to begin.
    turn_at: Option<Time>,
}

impl Station {
    fn is_present(&self) -> bool {
        self.misses < ABSENT_AFTER_MISSES
    }

    fn is_answering(&self, now: Time) -> bool {
        self.is_present() && now < self.watched_until
    }

    fn is_pressing(&self, now: Time) -> bool {
        self.is_answering(now) || (self.is_present() && (self.has_more || self.owes > Some(Reply::InTime)))
    }
}

pub(crate) struct Roll {
    timing: Timing,
    /// How often a station that has asked for nothing has a turn.
    routine: Time,
    stations: BTreeMap<NodeId, Station>,
    /// How far from their times turns have lately been heard.
    jitter: Time,
    /// When a station was last heard that had been absent, or unknown.
    newcomer_at: Time,
    /// How long those who wanted a turn have lately had to wait.
    pub wait: Time,
}

impl Roll {
    pub fn new(timing: Timing, routine: Time) -> Self {
        Self { timing, routine, stations: BTreeMap::new(), jitter: 0, newcomer_at: LONG_AGO, wait: 0 }
    }

    pub fn add(&mut self, id: NodeId) {
        if self.stations.len() < STATIONS_MAX {
            self.stations.entry(id).or_insert(Station {
                heard_at: LONG_AGO,
                called_at: LONG_AGO,
                misses: 0,
                wish: Size::Full,
                has_more: false,
                is_urgent: false,
                owes: None,
                served_at: LONG_AGO,
                size: Size::Short,
                watched_until: LONG_AGO,
                turn_at: None,
            });
        }
    }

    pub fn remove(&mut self, id: NodeId) {
        self.stations.remove(&id);
    }

    pub fn hear(&mut self, now: Time, frame: &Frame, length: usize) {
        if self.misses(frame.from).is_none() {
            self.newcomer_at = now;
        }
        self.add(frame.from);
        let Some(station) = self.stations.get_mut(&frame.from) else { return };
        (station.heard_at, station.misses) = (now, 0);
        if station.turn_at.is_some_and(|at| at <= now) {
            station.owes = None;
            station.served_at = if station.size > Size::Short { now } else { station.served_at };
        }
        // No one wants a short turn, so to ask for one is to ask for a full one ahead of the others.
        (station.is_urgent, station.has_more) = (frame.wish == Size::Short, frame.has_more);
        station.wish = if station.is_urgent { Size::Full } else { frame.wish };
        let error = station
            .turn_at
            .take_if(|at| *at <= now)
            .map(|at| (now - at - self.timing.key_up - self.timing.air(length)).abs());
        // A frame that is further out has waited for a carrier, or was a knock.
        if let Some(error) = error.filter(|&error| error < GUARD_MAX && !frame.letters.is_empty()) {
            self.jitter += (error.min(2 * self.jitter + 4 * GUARD_MIN) - self.jitter) / 8;
        }
    }

    pub fn expect(&mut self, id: NodeId, reply: Reply) {
        self.stations.entry(id).and_modify(|station| station.owes = station.owes.max(Some(reply)));
    }

    pub fn watch(&mut self, id: NodeId, until: Time) {
        self.stations.entry(id).and_modify(|station| station.watched_until = until);
    }

    pub fn has_answered(&self, id: NodeId) -> bool {
        self.stations.get(&id).is_some_and(|station| station.owes.is_none())
    }

    /// `None` for one that is absent.
    pub fn misses(&self, id: NodeId) -> Option<u8> {
        self.stations.get(&id).filter(|station| station.is_present()).map(|station| station.misses)
    }

    pub fn present(&self) -> usize {
        self.stations.values().filter(|station| station.is_present()).count()
    }

    /// How many turns of the last round have not been heard, or not yet.
    pub fn in_round(&self) -> usize {
        self.stations.values().filter(|station| station.turn_at.is_some()).count()
    }

    pub fn is_pressing(&self, now: Time) -> bool {
        self.stations.values().any(|station| station.is_pressing(now))
    }

    pub fn is_answering(&self, now: Time) -> bool {
        self.stations.values().any(|station| station.is_answering(now))
    }

    /// People come in groups.
    pub fn doors_for_newcomers(&self, now: Time) -> u8 {
        if now - self.newcomer_at < self.timing.scaled(NEWCOMERS_WITHIN) { 5 } else { 0 }
    }

    pub fn gap(&self) -> Time {
        let guard = GUARD_MIN + (3 * self.jitter).min(GUARD_MAX);
        guard.max(GUARD_MIN + self.timing.key_up.min(CUTTING_IN_MAX)) / MILLISECOND * MILLISECOND
    }

    /// How long a full turn for everyone takes.
    pub fn rotation(&self) -> Time {
        (self.present() as Time + 2) * (self.timing.key_up + self.timing.air(self.timing.frame_bytes) + self.gap())
            + 2 * self.timing.delay
    }

    /// The turns from this time on were no fair chance to be heard.
    pub fn excuse(&mut self, from: Time) {
        for station in self.stations.values_mut() {
            let is_excused = station.turn_at.take().is_some_and(|at| at >= from);
            station.misses = station.misses.saturating_sub(is_excused.into());
        }
    }

    /// The turns of the next round. Those who have waited longest go first, and a roll call puts the routine off.
    pub fn plan(&mut self, now: Time) -> Vec<(NodeId, Size)> {
        self.stations.retain(|_, station| station.misses < FORGOTTEN_AFTER_MISSES);
        let is_roll_call = self.is_answering(now);
        let routine = if is_roll_call { 2 * self.routine + SECOND } else { self.routine };
        let answering = self.stations.values().filter(|station| station.is_answering(now)).count();
        // With so few, a turn that holds two copies costs less than another round.
        let for_receipts = if answering <= FEW_ANSWERS { Size::Medium } else { Size::Short };
        let turn = |(&id, station): (&NodeId, &Station)| {
            let size = match () {
                () if !station.is_present() => (now - station.called_at >= ABSENT_PERIOD).then_some(Size::Short)?,
                () if station.is_answering(now) && !station.has_more && now - station.served_at < 2 * routine => {
                    for_receipts
                }
                () if station.is_answering(now) => station.wish.min(Size::Full),
                () if station.has_more || now - station.served_at >= routine => station.wish,
                () if station.owes == Some(Reply::Full) => station.wish.min(Size::Full),
                () => (station.owes == Some(Reply::Acknowledgment)).then_some(Size::Short)?,
            };
            // One that has lost a turn keeps its place for another try.
            let since = if station.misses == 1 { station.heard_at } else { station.called_at };
            Some((since - if station.is_urgent { self.routine } else { 0 }, id, size))
        };
        let mut due: Vec<_> = self.stations.iter().filter_map(turn).collect();
        due.sort_unstable();
        let (mut left, gap) = (self.timing.scaled(TURNS_FOR), self.gap());
        let fits = |&(_, size): &(NodeId, Size)| {
            let has_room = left > 0;
            left -= self.timing.turn(size) + gap;
            has_room
        };
        due.into_iter().map(|(_, id, size)| (id, size)).take_while(fits).collect()
    }

    /// `first` is when the first turn should be heard to begin. Returns the same for the door.
    pub fn call(&mut self, now: Time, turns: &[(NodeId, Size)], first: Time) -> Time {
        let (mut at, gap) = (first, self.gap());
        self.wait -= self.wait / 32;
        self.stations.values_mut().for_each(|station| station.turn_at = None);
        for &(id, size) in turns {
            if let Some(station) = self.stations.get_mut(&id) {
                if station.misses == 0 && station.has_more {
                    self.wait += ((now - station.heard_at).min(WAIT_MAX) - self.wait) / 8;
                }
                (station.called_at, station.turn_at, station.size) = (now, Some(at), size);
                station.misses += 1;
            }
            at += self.timing.turn(size) + gap;
        }
        at
    }
}
