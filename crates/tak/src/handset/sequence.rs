//! Keeps a handset's own order of events across its connections. One that has stalled can deliver after a newer one.

use std::collections::VecDeque;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::fingerprint;

const SUBJECTS_KEPT: usize = 1024;

/// Where an event stands among those of its handset.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    /// They count from 1, so 0 is one from before the gateway started.
    #[serde(skip)]
    connection: u64,
    /// By the handset's clock.
    time_ms: Option<i64>,
}

impl Mark {
    pub fn new(connection: u64, time: Option<Timestamp>) -> Self {
        Self { connection, time_ms: time.map(Timestamp::as_millisecond) }
    }

    /// Whether it was made before `other`, which arrived first. `now` is by the handset's clock.
    fn precedes(self, other: Self, now: Timestamp) -> bool {
        match self.time_ms.zip(other.time_ms) {
            _ if self.connection == other.connection => false,
            Some((own, other_ms)) if self.connection < other.connection => own <= other_ms,
            // Dates say nothing if the clock has been set back since.
            Some((own, other_ms)) => own < other_ms && other_ms <= now.as_millisecond(),
            None => self.connection < other.connection,
        }
    }
}

/// The newest event on each subject, such as an alert's uid. The most recent subject is last.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Marks(VecDeque<(String, Mark)>);

impl Marks {
    pub fn is_overtaken(&self, subject: &str, mark: Mark, now: Timestamp) -> bool {
        let subject = fingerprint(subject);
        self.0.iter().any(|(other, newest)| *other == subject && mark.precedes(*newest, now))
    }

    pub fn note(&mut self, subject: &str, mark: Mark, now: Timestamp) {
        if !self.is_overtaken(subject, mark, now) {
            let subject = fingerprint(subject);
            self.0.retain(|(other, _)| *other != subject);
            self.0.push_back((subject, mark));
            self.0.drain(..self.0.len().saturating_sub(SUBJECTS_KEPT));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_is_overtaken_by_date_or_else_by_connection_but_not_by_a_clock_that_was_set_back() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let mut marks = Marks::default();
        marks.note("alert", Mark::new(2, Some(at(100))), at(100));
        for (connection, second, now, is_overtaken) in [
            (1, Some(70), 70, true),
            (1, None, 110, true),
            (1, Some(110), 110, false),
            (2, Some(70), 110, false),
            (3, Some(70), 110, true),
            (3, Some(70), 70, false),
            (3, None, 110, false),
        ] {
            let mark = Mark::new(connection, second.map(at));
            assert_eq!(marks.is_overtaken("alert", mark, at(now)), is_overtaken, "{mark:?} at {now}");
            assert!(!marks.is_overtaken("another", mark, at(now)));
        }
    }
}
