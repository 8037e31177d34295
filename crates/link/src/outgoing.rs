//! The frames that have gone out: which arrived, which were lost, and what that says of the link.

use std::collections::VecDeque;
use std::ops::Range;

use crate::channel::{Channel, Departure};
use crate::estimate::{Crossing, Estimate, QUICK};
use crate::packet::{Ack, Ask};
use crate::{SECOND, Time};

/// Departures kept for timing. Past this the middle ones are thinned: after an outage, the peer's highest is nearly
/// always one of the first or the last.
const DEPARTURES_MAX: usize = 64;
/// On a lossy link it may be any.
const DEPARTURES_MAX_IF_LOSSY: usize = 512;
/// After a burst, a link keeps room for no more frames than this.
const RESTING_FRAMES: usize = 4;
/// On a lossy link most acknowledgments are lost too, so they are waited for this much longer.
const LOSSY_PATIENCE: Time = 3 * SECOND;

/// On a net, the peer's next turn nearly always tells what was lost. Failing that, a frame is waited for this long.
const PERIODS_AWAITED: Time = 8;

/// Over a longer hold, as across an outage, the two clocks drift apart by more than a trip takes.
pub const TIMED_FOR: Time = 30 * SECOND;
/// A longer trip has met a pause or a deep queue, at one end or the other.
pub const SHARP_WITHIN: Time = 5 * SECOND;

/// What became of a frame. One that is given up as lost stays lost, even if its acknowledgment comes after all.
#[derive(Debug, PartialEq, Eq)]
pub struct Fate<T> {
    pub number: u64,
    pub delivered: bool,
    pub token: T,
}

struct Awaited<T> {
    number: u64,
    sent_at: Time,
    /// When its acknowledgment is due, the round trip aside.
    due: Time,
    /// Whether it is still being sent, so that nothing shows it to be lost.
    is_held: bool,
    token: T,
}

pub struct Outgoing<T> {
    pub next_number: u64,
    /// The number after the highest that the peer has acknowledged.
    pub confirmed: u64,
    /// When that frame left, or earlier. The link worked both ways at some time since.
    pub confirmed_at: Time,
    /// Since when a frame has waited for an acknowledgment with none at all coming.
    pub unanswered_since: Option<Time>,
    /// Whether frames have been seen out of order on this link.
    pub reorders: bool,
    /// The air time of all frames sent, and of those up to the highest acknowledged.
    air: Range<Time>,
    departures: VecDeque<(u64, Departure)>,
    awaited: VecDeque<Awaited<T>>,
    pub fates: VecDeque<Fate<T>>,
}

/// The wait allowed for an acknowledgment once it is due. There is no backing off: loss is not congestion.
pub fn patience(link: &Estimate) -> Time {
    link.trips.longest() + if link.is_lossy() { LOSSY_PATIENCE } else { 0 }
}

impl<T> Outgoing<T> {
    /// `began` is when our half of the handshake first left.
    pub fn new(began: Time) -> Self {
        Self {
            next_number: 0,
            confirmed: 0,
            confirmed_at: began,
            unanswered_since: None,
            reorders: false,
            air: 0..0,
            departures: VecDeque::new(),
            awaited: VecDeque::new(),
            fates: VecDeque::new(),
        }
    }

    pub fn sent(&mut self, link: &Estimate, frame: Departure, ask: Ask, token: T) {
        let number = self.next_number;
        self.next_number += 1;
        if self.departures.len() >= if link.is_lossy() { DEPARTURES_MAX_IF_LOSSY } else { DEPARTURES_MAX } {
            let (mut index, count) = (0, self.departures.len());
            self.departures.retain(|_| {
                index += 1;
                !(12..count - 20).contains(&index) || index % 2 == 1
            });
        }
        self.air.end = frame.air_so_far;
        self.departures.push_back((number, frame));
        if let Some(delay) = ask.delay() {
            self.unanswered_since.get_or_insert(frame.at + delay);
            let due = frame.at + frame.air_time + delay;
            self.awaited.push_back(Awaited { number, sent_at: frame.at, due, is_held: false, token });
        }
    }

    /// Returns the earliest that the peer can have built the frame that carried `ack`, and whether that is sharp.
    pub fn acknowledged(
        &mut self,
        now: Time,
        ack: Ack,
        link: &mut Estimate,
        channel: &mut Channel,
    ) -> Option<(Time, bool)> {
        let highest = ack.highest().filter(|&highest| highest < self.next_number)?;
        let known = self.departures.partition_point(|&(number, _)| number <= highest);
        let last = known.checked_sub(1).map(|index| self.departures[index]);
        // A frame that left just before the highest may only have been overtaken.
        let overtaken_after = last.filter(|_| self.reorders).map(|(_, frame)| frame.at - 2 * link.trips.variation());
        self.settle(ack, highest, overtaken_after.unwrap_or(Time::MAX));
        let (number, frame) = last?;
        let sharp = number == highest;
        let earliest = (frame.at + ack.held()).min(now);
        let built_at = Some((earliest, sharp && now - earliest <= SHARP_WITHIN));
        if highest < self.confirmed {
            return built_at;
        }
        // The highest came for sure, so it is a fair sample only if all since the last are told of.
        let sample = if ack.floor() > self.confirmed { ack.floor()..highest } else { self.confirmed..highest + 1 };
        let share = sample.clone().filter(|&number| ack.covers(number)).count() as f64 / sample.count() as f64;
        link.outward.record(frame.at - self.confirmed_at, highest + 1 - self.confirmed, share);
        if link.is_on_net {
            link.trips.record(now, (now - earliest).min(link.period));
        } else if sharp && ack.held() < TIMED_FOR {
            self.time(now, ack, known, link, channel);
        }
        (self.confirmed, self.confirmed_at) = (highest + 1, frame.at);
        // The peer's highest may be one of those that were thinned out.
        self.air.start = self.departures.get(known).filter(|_| !sharp).map_or(frame, |&(_, next)| next).air_so_far;
        self.unanswered_since = self.awaited.iter().find(|frame| !frame.is_held).map(|frame| frame.due);
        // A few stay for acknowledgments that come out of order.
        self.departures.drain(..known.saturating_sub(RESTING_FRAMES));
        if self.awaited.is_empty() && self.awaited.capacity() > RESTING_FRAMES {
            self.awaited.shrink_to_fit();
            self.fates.shrink_to_fit();
            self.departures.shrink_to(2 * RESTING_FRAMES);
        }
        built_at
    }

    /// For an acknowledgment that names only a few frames. The others go on waiting.
    pub fn acknowledged_in_part(&mut self, ack: Ack) {
        ack.highest().into_iter().for_each(|highest| self.settle(ack, highest, Time::MIN));
    }

    fn settle(&mut self, ack: Ack, highest: u64, overtaken_after: Time) {
        let mut index = 0;
        while let Some(frame) = self.awaited.get(index).filter(|frame| frame.number <= highest) {
            let delivered = ack.covers(frame.number);
            if delivered || (frame.sent_at < overtaken_after && !frame.is_held) {
                let Awaited { number, token, .. } = self.awaited.remove(index).expect("it was just read");
                self.fates.push_back(Fate { number, delivered, token });
            } else {
                index += 1;
            }
        }
    }

    /// Learns from how long the highest took, which is the last of the first `known` departures.
    fn time(&self, now: Time, ack: Ack, known: usize, link: &mut Estimate, channel: &mut Channel) {
        let unconfirmed = self.departures.range(..known).filter(|&&(number, _)| number >= self.confirmed);
        let frames: Vec<Departure> = unconfirmed.map(|&(_, frame)| frame).collect();
        let frame = self.departures[known - 1].1;
        let left_at = frame.at + frame.air_time;
        let trip = (now - left_at - ack.held()).max(0);
        let way = ack.arrived.map_or(trip.min(QUICK), |arrived| link.trips.way_there(left_at, arrived, trip));
        let (took, is_timed) = (frame.air_time + way, ack.arrived.is_some());
        let crossing = Crossing { frame, took, is_timed, way_back: trip - way, others_air: channel.others_air() };
        let queued = link.crossed(now, crossing, &frames);
        channel.crossed(now, link, frame, trip, queued);
        link.trips.record(now, trip);
    }

    /// How many frames may still be in the radio's queue, and their air time.
    pub fn unconfirmed(&self) -> (u64, Time) {
        (self.next_number - self.confirmed, self.air.end - self.air.start)
    }

    /// While frames keep going out, a later acknowledgment will tell of the earlier ones, so they wait for it.
    pub fn timeout(&self, link: &Estimate) -> Option<Time> {
        let (first, last) = (self.awaited.iter().find(|frame| !frame.is_held)?, self.awaited.back()?);
        if link.is_on_net {
            return Some(first.sent_at + PERIODS_AWAITED * link.period + patience(link));
        }
        Some((last.due + patience(link)).min(first.due + 4 * patience(link)))
    }

    pub fn give_up_overdue(&mut self, now: Time, link: &Estimate) {
        while self.timeout(link).is_some_and(|timeout| timeout <= now) {
            self.give_up(1);
        }
    }

    /// Gives up the oldest frames that are not held, so many at most.
    pub fn give_up(&mut self, count: usize) {
        for _ in 0..count {
            let Some(index) = self.awaited.iter().position(|frame| !frame.is_held) else { return };
            self.lose(index);
        }
    }

    fn lose(&mut self, index: usize) {
        let lost = self.awaited.remove(index);
        self.fates.extend(lost.map(|Awaited { number, token, .. }| Fate { number, delivered: false, token }));
    }

    pub fn hold_last(&mut self) -> Option<u64> {
        let last = self.awaited.back_mut().filter(|frame| frame.number + 1 == self.next_number)?;
        last.is_held = true;
        Some(last.number)
    }

    pub fn held(&self, number: u64) -> Option<usize> {
        self.awaited.iter().position(|frame| frame.is_held && frame.number == number)
    }

    pub fn give_up_held(&mut self, number: u64) {
        self.held(number).into_iter().for_each(|index| self.lose(index));
    }

    pub fn awaited(&self) -> usize {
        self.awaited.iter().filter(|frame| !frame.is_held).count()
    }
}
