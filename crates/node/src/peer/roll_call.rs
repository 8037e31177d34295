//! A net's roll call: which of its caller's rounds ask who has an order, and whom they ask.
//!
//! The caller says at each burst which stations it still awaits. So this keeps no answer of any station's, and decides only when to ask.
//! What a station has acknowledged is kept by its session, and its receipts are records like any other.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use echelon_crdt::{CommandId, IdSet, LONG_AGO, MILLISECOND, SECOND, Time};
use echelon_incident::NodeId;

use crate::wire::Question;

// These times suit 20 kbps. They are stretched for a slower radio.
/// For how long roll calls may have the net to themselves. After that they get half of it.
const CREDIT_MAX: Time = 5 * SECOND;
/// A repeater's roll call must first open every session, and its pass may be too short for anything else.
const REPEATERS_CREDIT_MAX: Time = 12 * SECOND;
/// A unit is asked in every round while it says that its own roll call goes on, for this long at most without a new receipt.
const UNIT_AWAITED_FOR: Time = 10 * SECOND;
/// The first rest of a station that has had its tries. Each is twice as long as the last.
const REST: Time = 500 * MILLISECOND;
/// An order other than an evacuation is asked about for this long at most.
const OTHERS_ASKED_FOR: Time = 5 * SECOND;
/// Longer than any order counts as fresh.
const KNOWN_FOR: Time = 60 * SECOND;

/// About one answer in 15 is lost, so a station that is there nearly never needs more.
const TRIES: u8 = 4;
/// After so many, its session brings its receipts.
const RESTS_MAX: u8 = 5;
/// A question must leave room in the call for its turns.
const RUNS_MAX: usize = 4;
/// An answer can come just after the next round has begun.
const QUESTIONS_KEPT: usize = 2;
/// A tag is short, so only so many answers of a station are tried in a round.
const GUESSES_MAX: u8 = 6;

/// A command, or its cancellation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Order {
    pub id: CommandId,
    pub is_cancellation: bool,
    pub is_evacuation: bool,
}

/// A station on whose side some have yet to confirm an order.
#[derive(Debug, Clone, Copy)]
pub struct Awaited {
    pub order: Order,
    pub station: NodeId,
    pub unconfirmed: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Round {
    pub question: Question,
    pub is_evacuation: bool,
    /// Whether its orders are fresh, and have yet to go.
    pub is_first: bool,
    /// Each with the numbers that it is awaited for.
    pub stations: BTreeMap<NodeId, IdSet>,
}

/// What the next answer of a station is likely to need.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Answering {
    /// The length of what it last said.
    pub bytes: Option<usize>,
    /// Whether its last answer could not be read, so that it needs a whole turn for its session.
    pub is_unreadable: bool,
    has_answered: bool,
    guesses: u8,
}

/// One station's part in the roll call of one order, since its last new receipt.
struct Wait {
    unconfirmed: u64,
    /// The rounds that have asked it in vain, and how long all have taken.
    tries: u8,
    asked_for: Time,
    asked_at: Time,
    rests: u8,
}

/// `Q` is what the answers to a round's question are opened with.
pub struct RollCall<Q> {
    /// How long this radio takes for what takes a second at 20 kbps.
    second: Time,
    /// The orders that have been taken up, each with when.
    known: BTreeMap<Order, Time>,
    /// Those of them that have yet to have a round.
    fresh: BTreeSet<Order>,
    waits: BTreeMap<(Order, NodeId), Wait>,
    answering: BTreeMap<NodeId, Answering>,
    /// The latest first.
    asked: VecDeque<(Round, Q)>,
    /// For how much longer rounds may be kept for roll calls.
    credit: Time,
    credit_max: Time,
    /// When the last burst began, and how long its round was if that was a roll call.
    burst_at: Time,
    took: Time,
    /// When the last fresh evacuation came.
    evacuated_at: Time,
}

impl Wait {
    fn new(unconfirmed: u64) -> Self {
        Self { unconfirmed, tries: 0, asked_for: 0, asked_at: LONG_AGO, rests: 0 }
    }
}

impl Order {
    pub fn is_among(self, question: &Question) -> bool {
        (self.id.stream, self.is_cancellation) == (question.stream, question.is_cancellation)
            && question.numbers.contains(self.id.number)
    }
}

impl Round {
    fn has(&self, order: Order, station: NodeId) -> bool {
        order.is_among(&self.question)
            && self.stations.get(&station).is_some_and(|numbers| numbers.contains(order.id.number))
    }
}

impl<Q> RollCall<Q> {
    pub fn new(second: Time) -> Self {
        Self {
            second,
            known: BTreeMap::new(),
            fresh: BTreeSet::new(),
            waits: BTreeMap::new(),
            answering: BTreeMap::new(),
            asked: VecDeque::new(),
            credit: CREDIT_MAX * second / SECOND,
            credit_max: CREDIT_MAX * second / SECOND,
            burst_at: LONG_AGO,
            took: 0,
            evacuated_at: LONG_AGO,
        }
    }

    fn stretched(&self, time: Time) -> Time {
        time * self.second / SECOND
    }

    /// Whether a fresh order is worth the rest of the round. It is only once, and no other order breaks into an evacuation's roll call.
    pub fn cuts_in(&self, order: Order) -> bool {
        let is_evacuating = self.took > 0 && self.asked.front().is_some_and(|(round, _)| round.is_evacuation);
        !self.known.contains_key(&order) && (order.is_evacuation || (!is_evacuating && self.has_credit_for(order)))
    }

    /// Other orders leave most of it for an evacuation.
    pub fn set_on_repeater(&mut self) {
        self.credit_max = self.stretched(REPEATERS_CREDIT_MAX);
        self.credit = self.credit_max;
    }

    fn has_credit_for(&self, order: Order) -> bool {
        self.credit > if order.is_evacuation { 0 } else { self.credit_max * 2 / 3 }
    }

    /// For each fresh order, before a burst is planned.
    pub fn take_up(&mut self, now: Time, order: Order) {
        if self.known.contains_key(&order) {
            return;
        }
        self.known.insert(order, now);
        self.fresh.insert(order);
        if order.is_evacuation {
            // What older orders have spent must not hold it up, unless evacuations keep coming.
            let since = now - std::mem::replace(&mut self.evacuated_at, now);
            let most = self.credit_max;
            self.credit = if since >= most { self.credit.max(most.min(since / 2)) } else { self.credit };
        }
    }

    /// The orders to look for awaited stations of, besides the standing evacuations.
    pub fn others(&self, now: Time) -> impl Iterator<Item = Order> {
        let since = now - self.stretched(OTHERS_ASKED_FOR);
        self.known.iter().filter(move |&(order, &at)| !order.is_evacuation && at > since).map(|(&order, _)| order)
    }

    fn is_due(&self, now: Time, wait: &Wait) -> bool {
        wait.tries < TRIES || (wait.rests < RESTS_MAX && now - wait.asked_at >= self.stretched(REST) << wait.rests)
    }

    fn review(&mut self, now: Time, callers: usize, awaited: &[Awaited]) {
        let ours = (now - std::mem::replace(&mut self.burst_at, now)) / callers as Time;
        let earned = if std::mem::take(&mut self.took) > 0 { 0 } else { ours };
        self.credit = self.credit.saturating_add(earned).min(self.credit_max);
        let mut before = std::mem::take(&mut self.waits);
        for &each in awaited {
            let last = before.remove(&(each.order, each.station)).filter(|wait| wait.unconfirmed <= each.unconfirmed);
            let wait = Wait { unconfirmed: each.unconfirmed, ..last.unwrap_or(Wait::new(each.unconfirmed)) };
            self.waits.insert((each.order, each.station), wait);
            self.known.entry(each.order).or_insert(now);
        }
        let is_awaited = |order: &Order| awaited.iter().any(|each| each.order == *order);
        self.fresh.retain(is_awaited);
        self.known.retain(|order, at| now - *at < KNOWN_FOR || is_awaited(order));
        self.answering.retain(|station, _| awaited.iter().any(|each| each.station == *station));
        if self.waits.is_empty() {
            self.asked = VecDeque::new();
        }
    }

    /// At each burst of a caller that shares its channel with so many in all. `None` leaves the round to other traffic.
    pub fn plan(&mut self, now: Time, callers: usize, awaited: &[Awaited]) -> Option<Round> {
        self.review(now, callers, awaited);
        let is_due =
            |&(&(order, _), wait): &(&(Order, NodeId), &Wait)| self.has_credit_for(order) && self.is_due(now, wait);
        let due =
            Vec::from_iter(self.waits.iter().filter(is_due).map(|(&(order, station), wait)| (order, station, wait)));
        let rank = |order: Order| (order.is_evacuation, self.fresh.contains(&order));
        let &(lead, ..) = due.iter().max_by_key(|&&(order, _, wait)| (rank(order), Reverse(wait.asked_at)))?;
        let goes_with = |order: Order| {
            (order.id.stream, order.is_cancellation, rank(order)) == (lead.id.stream, lead.is_cancellation, rank(lead))
        };
        let due = Vec::from_iter(due.into_iter().filter(|&(order, ..)| goes_with(order)));
        let numbers: IdSet = due.iter().map(|(order, ..)| order.id.number).collect();
        // A station shows them in order, so the first are the ones that it can confirm.
        let numbers: IdSet = numbers.runs().take(RUNS_MAX).flatten().take(Question::NUMBERS_MAX).collect();
        let mut stations = BTreeMap::<_, IdSet>::new();
        for (order, station, _) in due.into_iter().filter(|(order, ..)| numbers.contains(order.id.number)) {
            stations.entry(station).or_default().insert(order.id.number);
        }
        let question = Question { stream: lead.id.stream, numbers, is_cancellation: lead.is_cancellation };
        Some(Round { question, is_evacuation: lead.is_evacuation, is_first: rank(lead).1, stations })
    }

    /// Whether no round has asked the station since its session opened, or it came back.
    pub fn is_unasked(&self, station: NodeId) -> bool {
        !self.answering.contains_key(&station)
    }

    pub fn answering(&self, station: NodeId) -> Answering {
        self.answering.get(&station).copied().unwrap_or_default()
    }

    /// For the round that was planned, less any stations that it had no room for. It takes so long.
    pub fn note_round(&mut self, now: Time, round: Round, key: Q, took: Time) {
        for (key, mut wait) in std::mem::take(&mut self.waits) {
            if round.has(key.0, key.1) {
                wait.rests += u8::from(wait.tries >= TRIES);
                wait.tries = wait.tries.saturating_add(1);
                (wait.asked_at, wait.asked_for) = (now + took, wait.asked_for + took);
            }
            self.waits.insert(key, wait);
        }
        self.fresh.retain(|&order| !order.is_among(&round.question));
        for &station in round.stations.keys() {
            let bytes = self.answering(station).bytes;
            self.answering.insert(station, Answering { bytes, ..Answering::default() });
        }
        (self.credit, self.took) = (self.credit - took, took);
        self.asked.truncate(QUESTIONS_KEPT - 1);
        self.asked.push_front((round, key));
    }

    /// For what may be an answer, and is `bytes` long. Gives the round that it answers, and what `open` has made of it.
    /// Further copies give nothing.
    pub fn hear<T>(
        &mut self,
        station: NodeId,
        bytes: usize,
        mut open: impl FnMut(&Q) -> Option<T>,
    ) -> Option<(&Round, T)> {
        let answering = self.answering.get_mut(&station).filter(|it| !it.has_answered && it.guesses < GUESSES_MAX)?;
        let mut rounds = self.asked.iter().enumerate().filter(|(_, (round, _))| round.stations.contains_key(&station));
        let opened = rounds.find_map(|(age, (round, key))| Some((age, round, open(key)?)));
        (answering.guesses, answering.is_unreadable) = (answering.guesses + 1, opened.is_none());
        let (age, round, said) = opened?;
        (answering.bytes, answering.has_answered) = (Some(bytes), age == 0);
        Some((round, said))
    }

    /// For a unit whose answer says that its own roll call goes on.
    pub fn await_more(&mut self, station: NodeId) {
        let most = self.stretched(UNIT_AWAITED_FOR);
        let waits = self.waits.iter_mut().filter(|((_, other), wait)| *other == station && wait.asked_for < most);
        waits.for_each(|(_, wait)| (wait.tries, wait.rests) = (0, 0));
    }

    /// Whether it is about to ask about one of these orders, or is still asking in every round.
    pub fn is_calling(&self, question: &Question) -> bool {
        let lively = self.waits.iter().filter(|(_, wait)| wait.tries < TRIES).map(|(&(order, _), _)| order);
        lively.chain(self.fresh.iter().copied()).any(|order| order.is_among(question))
    }

    /// For a station's hello, and again when its new session opens. It may have lost all that it had.
    pub fn begin_afresh(&mut self, station: NodeId) {
        self.waits.retain(|&(_, other), _| other != station);
        self.answering.remove(&station);
    }
}
