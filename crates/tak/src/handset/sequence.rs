//! Keeps a handset's own order of events across its connections. One that has stalled can deliver after a newer one.

use std::collections::VecDeque;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::clock::{Clock, SLACK};
use crate::fingerprint;
use crate::moment::Moment;

const SUBJECTS_KEPT: usize = 1024;

/// Where an event stands among those of its handset.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    /// They count from 1, so 0 is one from before the gateway started.
    #[serde(skip)]
    connection: u64,
    /// By the handset's clock.
    time_ms: Option<i64>,
    #[serde(skip, default = "Moment::now")]
    arrived_at: Moment,
    /// How long it was held up at least, if earlier events on its connection show that, and since when those have agreed.
    #[serde(skip)]
    delay: Option<(Duration, Moment)>,
}

/// One connection.
pub struct Line {
    connection: u64,
    /// By its promptest event. A backlog does not set it back. With when it last leapt ahead, as it does while a backlog drains.
    clock: Option<(Clock, Moment)>,
}

impl Line {
    pub fn new(connection: u64) -> Self {
        Self { connection, clock: None }
    }

    pub fn hear(&mut self, time: Timestamp) {
        self.clock = Some(match self.clock {
            Some((clock, since)) if clock.now() > time => (clock, since),
            Some((clock, since)) if clock.agrees(time) => (Clock::reading(time), since),
            _ => (Clock::reading(time), Moment::now()),
        });
    }

    pub fn mark(&self, time: Option<Timestamp>) -> Mark {
        let delay = self
            .clock
            .zip(time)
            .map(|((clock, since), time)| (clock.now().duration_since(time).try_into().unwrap_or_default(), since));
        Mark {
            connection: self.connection,
            time_ms: time.map(Timestamp::as_millisecond),
            arrived_at: Moment::now(),
            delay,
        }
    }
}

impl Mark {
    /// How long it was held up at least, if its connection shows that. A clock that has been set back looks the same.
    pub fn delay(self) -> Option<Duration> {
        self.delay.map(|(delay, _)| delay)
    }

    /// Whether it was made before `other`, which arrived first. `now` is by the handset's clock.
    fn precedes(self, other: Self, now: Timestamp) -> bool {
        match self.time_ms.zip(other.time_ms) {
            _ if self.connection == other.connection => false,
            // The clock may have been set back between the two, so a later date alone proves nothing.
            Some((own, other_ms)) if self.connection < other.connection => {
                let gap = self.arrived_at.since(other.arrived_at);
                let is_of_one_clock =
                    Duration::from_millis(own.abs_diff(other_ms)).abs_diff(gap) <= SLACK.unsigned_abs();
                own <= other_ms
                    || match self.delay {
                        Some((delay, since)) if since.since(other.arrived_at).is_zero() || delay > gap => delay > gap,
                        // What it is measured against may have stalled along with it.
                        _ => !is_of_one_clock,
                    }
            }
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

    #[tokio::test(start_paused = true)]
    async fn an_event_that_stalled_is_overtaken_though_the_clock_was_set_back_meanwhile() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let pass = |seconds| tokio::time::advance(Duration::from_secs(seconds));
        for (set_back, has_spoken) in [(120, false), (120, true), (15, true)] {
            let (mut marks, mut old) = (Marks::default(), Line::new(1));
            has_spoken.then(|| old.hear(at(1_000)));
            pass(10).await;
            marks.note("alert", Line::new(2).mark(Some(at(1_010 - set_back))), at(0));
            pass(60).await;
            // A report had stalled ahead of it.
            has_spoken.then(|| old.hear(at(1_001)));
            assert!(marks.is_overtaken("alert", old.mark(Some(at(1_002))), at(1_001)), "{set_back} {has_spoken}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn events_that_stalled_together_do_not_vouch_for_each_other() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let pass = |seconds| tokio::time::advance(Duration::from_secs(seconds));
        // The old connection's report and cancel are dated 1,000 and 1,001. Only in the last row were they prompt.
        for (earlier, alert, gap, is_overtaken) in [
            (None, 890, 2, true),
            (None, 890, 300, true),
            (None, 995, 60, true),
            (Some(900), 890, 10, true),
            (None, 990, 11, false),
        ] {
            let (mut marks, mut old) = (Marks::default(), Line::new(1));
            earlier.inspect(|&second| old.hear(at(second)));
            marks.note("alert", Line::new(2).mark(Some(at(alert))), at(0));
            pass(gap).await;
            old.hear(at(1_000));
            assert_eq!(
                marks.is_overtaken("alert", old.mark(Some(at(1_001))), at(1_000)),
                is_overtaken,
                "{alert} {gap}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_event_is_overtaken_by_date_or_else_by_connection_but_not_by_a_clock_that_was_set_back() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let mut marks = Marks::default();
        marks.note("alert", Line::new(2).mark(Some(at(100))), at(100));
        tokio::time::advance(Duration::from_secs(10)).await;
        for (connection, second, now, is_overtaken) in [
            (1, Some(70), 70, true),
            (1, None, 110, true),
            (1, Some(110), 110, false),
            (2, Some(70), 110, false),
            (3, Some(70), 110, true),
            (3, Some(70), 70, false),
            (3, None, 110, false),
        ] {
            let mark = Line::new(connection).mark(second.map(at));
            assert_eq!(marks.is_overtaken("alert", mark, at(now)), is_overtaken, "{mark:?} at {now}");
            assert!(!marks.is_overtaken("another", mark, at(now)));
        }
    }
}
