//! How up to date a peer's rows are. Their own times can't say, as a quiet device looks like one whose news is held up.

use echelon_crdt::{IdSet, Join, SECOND, Time};

/// How often a link claims one, at most.
const PERIOD: Time = 5 * SECOND;

/// All the readings that these units held at this time have crossed the link.
#[derive(Debug, Clone)]
pub struct Watermark {
    pub units: IdSet,
    pub at: Time,
}

impl Watermark {
    /// What is true of both.
    pub fn with(mut self, other: &Self) -> Self {
        self.units.join(&other.units);
        Self { at: self.at.min(other.at), ..self }
    }
}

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
