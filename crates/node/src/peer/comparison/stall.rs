//! Notices that the questions on a link are getting no answers, so that they can be asked again. An answer waits for the
//! records that it calls for, so a link on which records are pouring in has not stalled.

use echelon_crdt::{MILLISECOND, SECOND, Time};

use crate::period::{Period, Timer};
use crate::wire::{Item, Remark};

/// Far more than a question and its answer take on a link that has nothing else to do.
const PATIENCE: Timer = Timer::new(20 * SECOND, 12);
/// How much longer each record makes it wait. A backlog brings several in this time, and everyday traffic fewer than one.
const FOR_EACH_RECORD: Time = 700 * MILLISECOND;
/// Asking again discards the answers that are on their way. So each time in a row it waits twice as long, up to this often.
const DOUBLINGS_MAX: u32 = 5;

#[derive(Default)]
pub(super) struct Stall {
    /// While a question is open, since when nothing has come.
    since: Option<Time>,
    /// How often it has asked again since the last answer.
    repeats: u32,
}

impl Stall {
    /// For each item that the peer sends.
    pub fn note(&mut self, item: &Item) {
        match item {
            Item::Remark { remark: Remark::Verdict(_) | Remark::Stock(..), .. } => self.since = None,
            Item::Advert { .. }
            | Item::Crew { .. }
            | Item::Presence(_)
            | Item::Summary { .. }
            | Item::HeldBack
            | Item::HeldBackUnless(_) => {}
            Item::Readings(_) | Item::Backfill { .. } | Item::Watermark { .. } => {}
            _ => self.since = self.since.map(|since| since + FOR_EACH_RECORD),
        }
    }

    /// An answer has come in time to be of use.
    pub fn end(&mut self) {
        *self = Self::default();
    }

    /// Whether to ask again now. `is_waiting` is whether the peer has had a question, and owes the answer.
    pub fn review(&mut self, now: Time, period: Period, is_waiting: bool) -> bool {
        self.since = is_waiting.then(|| self.since.map_or(now, |since| since.min(now)));
        let has_stalled = self.since.take_if(|since| now - *since > PATIENCE.at(period) << self.repeats).is_some();
        self.repeats = (self.repeats + u32::from(has_stalled)).min(DOUBLINGS_MAX);
        has_stalled
    }
}
