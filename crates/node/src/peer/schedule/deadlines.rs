//! What a link sends while it passes only the odd frame.
//!
//! The answer to a frame that crossed may take many seconds, so nothing waits for one. What is nearest its deadline goes
//! again and again, and gives way as its unanswered copies make it likelier that one has crossed.

use std::collections::BTreeMap;

use echelon_crdt::{SECOND, Time};

use crate::peer::{Class, Key, Outbox};

/// How many keys of each class compete at once.
const KEYS_MAX: usize = 32;
/// How much later a key is due once its unanswered copies should, on average, have brought it across.
const PUT_OFF: Time = 25 * SECOND;
/// How much sooner than anything else an evacuation is due.
const HEAD_START: Time = 15 * SECOND;
/// What is due this much later than a frame's first key would only make the tries at that one fewer.
const RIDES_WITHIN: Time = 10 * SECOND;
/// Presence is due this long after the link was last confirmed. Its frames are short, so each puts it off by this share.
const CONFIRMED_FOR: Time = 4 * SECOND;
const PRESENCE_WEIGHT: f64 = 0.3;
/// One long gap makes the estimate far lower than that of any link that works.
const CHANCE_MIN: f64 = 0.05;
/// What has no deadline gets a frame after it has been passed over by this many.
const STARVED_BY: u8 = 15;

#[derive(Clone, Copy)]
pub enum Due {
    /// The keys that have a deadline.
    Keys,
    /// Only presence and an acknowledgment. Such a frame is short, so many can be tried.
    Presence,
    /// Whatever an ordinary link would send.
    Rest,
}

#[derive(Clone, Copy, Default)]
struct Waiting {
    since: Time,
    /// The copies of it whose fate is not known.
    unanswered: u32,
}

#[derive(Default)]
pub struct Deadlines {
    keys: BTreeMap<(Class, Key), Waiting>,
    presence: Waiting,
    passed_over: u8,
    chance: f64,
    /// Whether the first key did not fit, and so needs a frame with no presence in it.
    pub is_stuck: bool,
}

fn has_deadline(class: Class, key: Key) -> bool {
    match key {
        Key::Command(..) => class == Class::Orders,
        Key::Receipts(..) | Key::MaydayFix(_) => false,
        _ => class <= Class::Repair && !key.is_periodic(),
    }
}

impl Deadlines {
    fn due(&self, waiting: Waiting, weight: f64) -> Time {
        waiting.since + (weight * f64::from(waiting.unanswered) * self.chance * PUT_OFF as f64) as Time
    }

    /// `None` if a probe or an acknowledgment is all that may be due.
    pub fn choose(
        &mut self,
        now: Time,
        outbox: &mut Outbox,
        chance: f64,
        confirmed_at: Time,
        has_rest: bool,
    ) -> Option<Due> {
        self.chance = chance.max(CHANCE_MIN);
        self.take_stock(now, outbox);
        let since = confirmed_at + CONFIRMED_FOR;
        if self.presence.since != since {
            self.presence = Waiting { since, unanswered: 0 };
        }
        let first = self.keys.values().map(|&waiting| self.due(waiting, 1.0)).min();
        let seeks_presence = now - confirmed_at > CONFIRMED_FOR;
        let is_idle = first.is_none() && !seeks_presence;
        if has_rest && (is_idle || self.passed_over >= STARVED_BY) {
            self.passed_over = 0;
            return Some(Due::Rest);
        }
        self.passed_over += u8::from(has_rest);
        self.presence.unanswered += 1;
        match first {
            Some(first) if !seeks_presence || first <= self.due(self.presence, PRESENCE_WEIGHT) => Some(Due::Keys),
            _ => seeks_presence.then_some(Due::Presence),
        }
    }

    fn take_stock(&mut self, now: Time, outbox: &mut Outbox) {
        let known = std::mem::take(&mut self.keys);
        for class in Class::ALL.into_iter().filter(|&class| class <= Class::Repair) {
            let events = outbox.queued(class).filter(|key| key.event().is_some()).take(KEYS_MAX).count();
            _ = (events..KEYS_MAX).all(|_| outbox.next_critical(class).is_some());
            let keys = outbox.queued(class).filter(|&key| has_deadline(class, key)).take(KEYS_MAX);
            let waiting = |key| known.get(&(class, key)).copied().unwrap_or(Waiting { since: now, unanswered: 0 });
            self.keys.extend(keys.map(|key| ((class, key), waiting(key))));
        }
    }

    /// For a link that is not lossy just now.
    pub fn drop_delivered(&mut self, outbox: &Outbox) {
        self.keys.retain(|&(_, key), _| outbox.is_pending(key));
        if self.keys.is_empty() {
            self.keys.clear();
        }
    }

    /// The keys for the next frame, in order. However new they are, maydays are due as soon as anything below them, and
    /// orders as soon as maydays.
    pub fn next(&mut self, is_evacuation: impl Fn(Key) -> bool) -> Vec<(Class, Key)> {
        let rank = |&(class, key): &(Class, Key)| match class {
            Class::Orders if is_evacuation(key) => 3,
            Class::Orders => 2,
            Class::Maydays => 1,
            _ => 0,
        };
        let (mut keys, mut earliest) = (Vec::new(), Time::MAX);
        for (level, head_start) in [0, 0, 0, HEAD_START].into_iter().enumerate() {
            let ranked = || self.keys.iter().filter(|(key, _)| rank(key) == level);
            let Some(oldest) = ranked().map(|(_, waiting)| waiting.since).min() else { continue };
            earliest = oldest.min(earliest - head_start);
            keys.extend(ranked().map(|(&key, &waiting)| (self.due(waiting, 1.0) - oldest + earliest, key)));
        }
        keys.sort_unstable();
        self.is_stuck = !keys.is_empty();
        let last = keys.first().map_or(0, |&(due, _)| due + RIDES_WITHIN);
        keys.into_iter().take_while(|&(due, _)| due <= last).map(|(_, key)| key).collect()
    }

    pub fn went(&mut self, class: Class, key: Key) {
        self.keys.entry((class, key)).and_modify(|waiting| waiting.unanswered += 1);
    }

    pub fn answered(&mut self, class: Class, key: Key) {
        self.keys.entry((class, key)).and_modify(|waiting| waiting.unanswered = waiting.unanswered.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use echelon_crdt::{Incarnation, TrackId};
    use echelon_incident::NodeId;

    use super::*;

    const OLD: (Class, Key) = (Class::Roster, Key::Card(NodeId(8)));
    const NEW: (Class, Key) = (Class::Roster, Key::Card(NodeId(7)));

    /// `OLD` has waited for half a minute, on a link that passes one frame in ten, when `new` joins it.
    fn joined_by(new: (Class, Key)) -> Deadlines {
        let (mut deadlines, mut outbox) = (Deadlines::default(), Outbox::default());
        for (now, (class, key)) in [(0, OLD), (30 * SECOND, new)] {
            outbox.mark(class, key);
            deadlines.choose(now, &mut outbox, 0.1, now, false);
        }
        deadlines
    }

    #[test]
    fn the_oldest_goes_alone_until_it_has_likely_crossed_and_again_once_it_is_known_not_to_have() {
        let mut deadlines = joined_by(NEW);
        assert_eq!(deadlines.next(|_| false), [OLD]);
        (0..13).for_each(|_| deadlines.went(OLD.0, OLD.1));
        assert_eq!(deadlines.next(|_| false), [NEW, OLD]);
        (0..13).for_each(|_| deadlines.answered(OLD.0, OLD.1));
        assert_eq!(deadlines.next(|_| false), [OLD]);
    }

    #[test]
    fn a_new_mayday_goes_before_what_has_waited_longer() {
        let track = TrackId { device: NodeId(9), incarnation: Incarnation::default() };
        let mayday = (Class::Maydays, Key::Mayday(track.event(1)));
        assert_eq!(joined_by(mayday).next(|_| false), [mayday, OLD]);
    }

    #[test]
    fn what_has_no_deadline_is_not_starved() {
        let (mut deadlines, mut outbox) = (Deadlines::default(), Outbox::default());
        outbox.mark(OLD.0, OLD.1);
        let is_rest = |_: &usize| matches!(deadlines.choose(0, &mut outbox, 0.1, 0, true), Some(Due::Rest));
        assert_eq!((0..160).filter(is_rest).count(), 10);
    }
}
