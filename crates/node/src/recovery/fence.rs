//! Holds back our word on one link, until the records that it vouches for have crossed.

use echelon_crdt::Time;

use crate::wire::Word;

use crate::peer::Exchange;
use crate::peer::{Class, Key};

#[derive(Default)]
pub struct Fence {
    said: Word,
    /// What may be said once these have been acknowledged.
    next: Option<(Word, Vec<Key>)>,
    pub(super) challenged: Option<Received>,
}

fn is_of_picture(key: &Key) -> bool {
    matches!(key, Key::Command(..) | Key::Card(_) | Key::Amendment(_) | Key::Mayday(_) | Key::Clearing(_))
}

impl Exchange {
    pub(super) fn note_challenge(&mut self, now: Time) {
        let since = self.advert().and_then(|advert| Some(advert.word.challenge.as_ref()?.since));
        if since > self.fence.challenged.map(|known| known.since) {
            self.fence.challenged = since.map(|since| Received { since, at: now });
        }
    }

    /// As much of the word as may be said now.
    pub fn vouch(&mut self, mut word: Word) -> Word {
        let challenge = word.challenge.take();
        let fence = &mut self.fence;
        for held in [&mut fence.said].into_iter().chain(fence.next.as_mut().map(|(next, _)| next)) {
            *held = held.intersection(&word);
        }
        // No comparison covers strays.
        if fence.next.is_none() && fence.said != word && self.strays.are_offered(self.resync.is_level) {
            let classes = Class::ALL.into_iter().filter(|&class| ![Class::Maydays, Class::Backfill].contains(&class));
            let owed = classes.flat_map(|class| self.outbox.queued(class)).chain(self.outbox.owed(Class::Maydays));
            fence.next = Some((word, owed.chain(self.outbox.in_pieces()).filter(is_of_picture).collect()));
            self.advance_fence();
        }
        Word { challenge, ..self.fence.said.clone() }
    }

    /// Returns whether there is more to say.
    pub fn advance_fence(&mut self) -> bool {
        let Some((word, mut owed)) = self.fence.next.take() else { return false };
        self.drop_delivered(&mut owed);
        let has_crossed = owed.is_empty();
        if has_crossed {
            self.fence.said = word
        } else {
            self.fence.next = Some((word, owed))
        }
        has_crossed
    }
}

/// The latest challenge on one link: its `since`, and when it came by our own clock.
#[derive(Clone, Copy)]
pub(super) struct Received {
    pub since: Time,
    pub at: Time,
}
