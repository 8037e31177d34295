//! What a radio in a huddle says to all: beacons with the labels of what it can give, and the records that are asked for.

use echelon_crdt::{MILLISECOND, SECOND, Time};
use echelon_link::Ask;
use echelon_turns::Letter;

use super::{Huddle, Stock, WANTS_MAX};
use crate::wire::{Label, Talk};

/// The time between beacons grows up to the last of these. It starts at the first for a record of the radio's own, and at the second
/// for one that most mates have been given too.
const BEACON_GAPS: [Time; 3] = [700 * MILLISECOND, 1_500 * MILLISECOND, 12 * SECOND];
/// For a mate that has just been heard for the first time, and while its labels take several beacons.
pub(super) const GREETED_WITHIN: Time = 4 * SECOND;
/// A label goes in every beacon for this long, and later takes turns with the rest.
const FRESH_FOR: Time = 15 * SECOND;
/// With the key, a beacon then fits the shortest frame.
const LABELS_MAX: usize = 14;
/// The key takes most of a beacon. Once it has a session with every mate that it knows, only one in so many has that.
const KEY_EVERY: u32 = 3;
/// Others who lack the same record ask meanwhile, and are given the key to the broadcast.
const GIVEN_AFTER: Time = 250 * MILLISECOND;

impl Huddle {
    pub fn set_stock(&mut self, now: Time, stock: Stock) {
        self.offered_at.retain(|label, _| stock.offers.contains_key(label));
        self.proofs.retain(|label, _| stock.held.contains(label));
        let new = Vec::from_iter(stock.offers.iter().filter(|(label, _)| !self.offered_at.contains_key(label)));
        for (&label, &(_, is_own)) in new {
            self.offered_at.insert(label, now);
            // What it held as the huddle began, its mates mostly hold too.
            if is_own || !self.mates.is_empty() {
                self.beacon_within(now, BEACON_GAPS[usize::from(!is_own)]);
            }
            if is_own {
                self.asked_for.insert(label);
                self.give_at = now;
            }
        }
        (self.stock, self.stocked_at) = (stock, now);
    }

    pub(super) fn beacon_within(&mut self, now: Time, gap: Time) {
        self.beacon_gap = self.beacon_gap.min(gap);
        self.beacon_at = self.beacon_at.min(now + self.about(gap));
    }

    /// If a beacon is due, its labels, and whether it is to have the key. Mates that have a caller say nothing until they hear a radio
    /// that `is_stranded`.
    pub fn poll_beacon(&mut self, now: Time, is_stranded: bool) -> Option<(Vec<Label>, bool)> {
        if now < self.beacon_at {
            return None;
        }
        let most = if is_stranded || self.offered_at.len() > LABELS_MAX { GREETED_WITHIN } else { BEACON_GAPS[2] };
        self.beacon_gap = (self.beacon_gap * 3 / 2).min(most);
        self.beacon_at = now + self.about(self.beacon_gap);
        let mut fresh = Vec::from_iter(self.offered_at.iter().filter(|(_, at)| now - **at < self.stretched(FRESH_FOR)));
        fresh.sort_by_key(|&(&label, &at)| (!self.stock.offers[&label].1, -at, label));
        let mut labels = Vec::from_iter(fresh.into_iter().map(|(&label, _)| label).take(LABELS_MAX / 2));
        let (earlier, later): (Vec<Label>, Vec<Label>) =
            self.offered_at.keys().filter(|it| !labels.contains(it)).partition(|&&it| Some(it) <= self.last_offered);
        labels.extend(later.into_iter().chain(earlier).take(LABELS_MAX - labels.len()));
        self.last_offered = labels.last().copied();
        self.beacons = self.beacons.wrapping_add(1);
        let knows_all = !self.mates.is_empty() && self.mates.keys().all(|&id| self.has_session(id));
        Some((labels, !knows_all || self.beacons.is_multiple_of(KEY_EVERY)))
    }

    /// For a mate's question.
    pub fn note_wanted(&mut self, now: Time, labels: &[Label]) {
        if self.asked_for.len() < LABELS_MAX * WANTS_MAX && !labels.is_empty() {
            self.asked_for.extend(labels.iter().take(WANTS_MAX));
            self.give_at = self.give_at.min(now + self.about(GIVEN_AFTER));
        }
    }

    /// The record that is to go now, if one is. The ends of orders go first.
    pub fn poll_gift(&mut self, now: Time) -> Option<Label> {
        if now < self.give_at {
            return None;
        }
        let label = self.asked_for.pop_first();
        self.give_at = if self.asked_for.is_empty() { Time::MAX } else { now + self.about(GIVEN_AFTER) };
        label
    }

    /// For every mate that has been sent this radio's key to broadcasts. That is replaced when one of them is dropped.
    pub fn seal_for_all(&mut self, now: Time, talk: &Talk) -> Option<Letter> {
        let listeners = self.mates.keys().filter(|&&id| self.sessions.can_broadcast_to(now, id));
        let frames = Vec::from_iter(listeners.map(|&id| (id, Ask::Never, ())));
        let payload = postcard::to_stdvec(talk).ok().filter(|_| !frames.is_empty())?;
        Some(Letter { to: None, bytes: self.sessions.seal_broadcast(now, &payload, frames) })
    }
}
