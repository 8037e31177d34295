//! When a link may claim a watermark.

use echelon_crdt::{SECOND, Time};

use crate::replica::Watermark;

/// How often a link claims one, at most.
const PERIOD: Time = 5 * SECOND;

/// A watermark that held for this node at some time holds for its peer once all news up to that time is acknowledged.
#[derive(Default)]
pub struct Tide {
    rising: Option<(Time, Watermark)>,
    pub reached: Option<Watermark>,
}

impl Tide {
    /// Returns whether a new one has been reached.
    pub fn advance(&mut self, now: Time, owes_from: impl Fn(Time) -> bool, ours: impl Fn() -> Watermark) -> bool {
        let reached = self.rising.take_if(|(since, _)| now - *since >= PERIOD && !owes_from(*since));
        self.rising.get_or_insert_with(|| (now, ours()));
        reached.map(|(_, watermark)| self.reached = Some(watermark)).is_some()
    }
}
