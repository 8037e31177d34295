//! Holds back our word on one link, until the records that it vouches for have crossed.

use std::ops::RangeInclusive;

use echelon_crdt::{Receipts, Time};

use super::{Class, Exchange, Key};
use crate::wire::{CaughtUp, Word};

#[derive(Default)]
pub struct Fence {
    word: Held<Word>,
    /// This changes at every return, and must not hold up the rest.
    caught_up: Held<CaughtUp>,
    pub challenged: Option<Received>,
    pub returns: Returns,
    pub muster: MusterOnLink,
}

#[derive(Default)]
struct Held<T> {
    said: T,
    /// What may be said once these have been acknowledged.
    next: Option<(T, Vec<Key>)>,
}

impl<T: PartialEq> Held<T> {
    /// What is no longer so is taken back at once. `owed` gives `None` while nothing new can be vouched for.
    /// Returns the records that it has just begun to wait for.
    fn offer(&mut self, new: T, common: impl Fn(&T, &T) -> T, owed: impl Fn() -> Option<Vec<Key>>) -> &[Key] {
        for held in [&mut self.said].into_iter().chain(self.next.as_mut().map(|(next, _)| next)) {
            *held = common(held, &new);
        }
        if self.next.is_some() || self.said == new {
            return &[];
        }
        self.next = owed().map(|owed| (new, owed));
        self.next.as_ref().map_or(&[], |(_, owed)| owed)
    }

    fn advance(&mut self, link: &Exchange) -> bool {
        if let Some((_, owed)) = &mut self.next {
            link.drop_delivered(owed);
            owed.shrink_to_fit();
        }
        self.next.take_if(|(_, owed)| owed.is_empty()).map(|(next, _)| self.said = next).is_some()
    }
}

fn is_of_picture(key: &Key) -> bool {
    matches!(key, Key::Command(..) | Key::Card(_) | Key::Amendment(_) | Key::Mayday(_) | Key::Clearing(_))
        || matches!(key, Key::TreeChange(_) | Key::TreeSaved(_) | Key::Departure(_))
        // Either can end a "safe".
        || matches!(key, Key::Answer(..) | Key::Account(..))
        // Only an issuer's lists have the targets that have left.
        || matches!(key, Key::Receipts(_, Receipts::LISTED | Receipts::MAYBE | Receipts::CARRIED_OFF | Receipts::POSSIBLE))
}

impl Exchange {
    pub fn note_challenge(&mut self, now: Time) {
        let since = self.advert().and_then(|advert| Some(advert.word.challenge.as_ref()?.since));
        if since > self.fence.challenged.map(|known| known.since) {
            self.fence.challenged = since.map(|since| Received { since, at: now });
        }
    }

    /// As much of the word as may be said now.
    pub fn vouch(&mut self, mut word: Word) -> Word {
        // A word that is on its way out would keep this one from being offered, and nothing would offer it again.
        self.advance_fence();
        let (challenge, caught_up) = (word.challenge.take(), std::mem::take(&mut word.caught_up));
        let (late_copies, muster) = (std::mem::take(&mut word.late_copies), word.muster.take());
        let owed = || {
            let classes = Class::ALL.into_iter().filter(|&class| ![Class::Maydays, Class::Backfill].contains(&class));
            // In the archive, any other record of the picture is of those who have gone home.
            let is_awaited =
                |class, key| class != Class::Archive || matches!(key, Key::Command(..) | Key::Receipts(..));
            let owed = classes.flat_map(|class| self.outbox.queued(class).filter(move |&key| is_awaited(class, key)));
            let owed = owed.chain(self.outbox.owed(Class::Maydays));
            // No comparison covers strays.
            let are_all_queued = self.strays.are_offered(self.resync.is_level());
            are_all_queued
                .then(|| owed.chain(self.outbox.in_pieces()).chain(self.outbox.held()).filter(is_of_picture).collect())
        };
        let common = |held: &CaughtUp, new: &CaughtUp| CaughtUp { units: held.units.intersection(&new.units), ..*held };
        self.fence.caught_up.offer(caught_up, common, owed);
        // A whole picture is stale until the word comes.
        self.fence.word.offer(word, Word::intersection, owed).iter().for_each(|&key| self.outbox.promote(key));
        self.advance_fence();
        let Fence { word, caught_up, returns, .. } = &self.fence;
        self.scheduler.shares.are_copies_awaited = caught_up.next.is_some() || !late_copies.is_empty();
        Word {
            challenge,
            caught_up: caught_up.said.clone(),
            returns: returns.count,
            late_copies,
            muster,
            ..word.said.clone()
        }
    }

    /// Whether any of our word waits for records to be acknowledged.
    pub fn holds_back_word(&self) -> bool {
        self.fence.word.next.is_some() || self.fence.caught_up.next.is_some()
    }

    /// Returns whether there is more to say.
    pub fn advance_fence(&mut self) -> bool {
        if !self.holds_back_word() {
            return false;
        }
        let mut fence = std::mem::take(&mut self.fence);
        let has_more = fence.word.advance(self) | fence.caught_up.advance(self);
        self.fence = fence;
        has_more
    }
}

/// The latest challenge on one link: its `since`, and when it came by our own clock.
#[derive(Clone, Copy)]
pub struct Received {
    pub since: Time,
    pub at: Time,
}

/// How often a link has come back to life since it took its present role.
#[derive(Default)]
pub struct Returns {
    pub count: u8,
    pub was_alive: Option<bool>,
}

#[derive(Default)]
pub struct MusterOnLink {
    pub proof: Option<Box<Proof>>,
    /// The times of the earliest and the latest move that have been sent ahead of the comparison.
    pub moves_offered: Option<Box<RangeInclusive<Time>>>,
}

/// What has come of a neighbour's early word.
#[derive(Clone, Default)]
pub struct Proof {
    /// As much as a digest has proved.
    pub caught_up: CaughtUp,
    pub differs: bool,
}
