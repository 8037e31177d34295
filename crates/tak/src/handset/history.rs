//! Tells a handset's new fixes from old and lost ones, by what it has sent before. Only a new one goes to the node,
//! with the age that it had when it came.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use echelon_api::Position;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::sync::watch::Sender;

use super::clock::Clock;
use crate::cot::{NoPosition, Report, Source};

/// A fix that is older than this when it arrives is not passed off as new.
const AGE_MAX: SignedDuration = SignedDuration::from_secs(10);
/// A backlog drains, and only a clock stays the same distance behind for this long.
const BACKLOG_MAX: Duration = Duration::from_secs(30);
const HANDSETS_KEPT: usize = 1024;

/// What tells a lost fix or a standing point from a new one. It seldom changes, so it is kept on disk.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Reception {
    Good,
    LostAt(Position),
    /// The last point that counted was placed by hand.
    PlacedAt(Position),
}

pub type Receptions = BTreeMap<String, Reception>;

pub struct Histories {
    /// By uid, so that connecting again makes nothing new. The most recently heard is last.
    all: Mutex<VecDeque<(String, History)>>,
    pub receptions: Sender<Receptions>,
}

impl Histories {
    pub fn new(receptions: Receptions) -> Self {
        let all = receptions.iter().map(|(uid, &each)| {
            let counted = if let Reception::PlacedAt(point) = each { Some(point) } else { None };
            (uid.clone(), History { reception: Some(each), counted, ..History::default() })
        });
        Self { all: Mutex::new(all.collect()), receptions: Sender::new(receptions) }
    }

    pub fn with<T>(&self, uid: &str, action: impl FnOnce(&mut History) -> T) -> T {
        let mut all = self.all.lock().expect("no holder panics");
        let known = all.iter().rposition(|(other, _)| other == uid).and_then(|index| all.remove(index));
        let (uid, mut history) = known.unwrap_or_else(|| (uid.to_owned(), History::default()));
        let before = history.reception;
        let result = action(&mut history);
        let has_changed = history.reception != before;
        all.push_back((uid, history));
        if all.len() > HANDSETS_KEPT {
            all.pop_front();
        }
        if has_changed {
            self.receptions
                .send_replace(all.iter().filter_map(|(uid, each)| Some((uid.clone(), each.reception?))).collect());
        }
        result
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Trouble {
    NoFix,
    Rough,
    Unreadable,
    Old,
}

#[derive(Default)]
pub struct History {
    clock: Clock,
    /// The clock that the last event would show, if that seemed late.
    set_back: Option<Clock>,
    /// The time of the last event that was not late.
    newest: Option<Timestamp>,
    /// Whether the late events since then may have been held up on their way.
    may_be_backlog: bool,
    /// The clock from before one that may be a steady backlog was adopted.
    unproved_from: Option<Clock>,
    /// The point of the last report that had one.
    last: Option<Position>,
    /// Of the last fix that counted.
    start: Option<Timestamp>,
    /// Its point.
    counted: Option<Position>,
    /// A fix stays lost until the point moves.
    reception: Option<Reception>,
    is_in_trouble: bool,
    /// How old the last event was when it came, or the fix in it.
    lag: Duration,
}

impl History {
    /// Returns whether an event of this time is late. One event can't tell that from a clock that is behind, but the
    /// next can: a clock keeps running at the same distance.
    pub fn hear(&mut self, time: Option<Timestamp>) -> bool {
        self.lag = Duration::ZERO;
        let Some(time) = time else { return false };
        let behind = self.clock.now().duration_since(time);
        // A backlog comes faster than a clock runs, or goes on from where the prompt events stopped.
        self.may_be_backlog |= self.set_back.is_some_and(|clock| clock.is_outrun_by(time))
            || self.newest.is_some_and(|newest| newest <= time);
        match self.set_back.take().filter(|clock| clock.agrees(time)) {
            _ if behind.is_negative() => self.clock.follow(time),
            _ if behind <= AGE_MAX => {}
            Some(clock) if clock.has_run_to(time) && (!self.may_be_backlog || clock.has_run_for(BACKLOG_MAX)) => {
                // Only a time that has gone back from a prompt one proves that the clock was set.
                if self.newest.is_none() || self.may_be_backlog {
                    self.unproved_from.get_or_insert(self.clock);
                }
                (self.clock, self.start) = (clock, None)
            }
            clock => self.set_back = Some(clock.unwrap_or(Clock::reading(time))),
        }
        if self.set_back.is_none() {
            (self.newest, self.may_be_backlog) = (Some(time), false);
        }
        self.lag = self.age_of(time);
        self.set_back.is_some()
    }

    fn age_of(&self, time: Timestamp) -> Duration {
        self.clock.now().duration_since(time).try_into().unwrap_or_default()
    }

    /// How late an event of this time is, by the handset's clock as it is now believed to run.
    pub fn lateness(&self, time: Timestamp) -> Option<Duration> {
        (!self.may_be_held_up()).then(|| self.age_of(time))
    }

    /// Its point, unless its last report had none that counts.
    pub fn position(&self) -> Option<Position> {
        self.counted.filter(|_| !self.is_in_trouble)
    }

    /// How old the last event's point was when it came, if that is known. A clock that is a little slow looks the same.
    pub fn lag(&self) -> Option<Duration> {
        (!self.may_be_held_up()).then_some(self.lag)
    }

    /// Whether its events keep their distance behind, which is either a slow clock or a long way.
    fn may_be_held_up(&self) -> bool {
        let is_behind = |now: Timestamp| now.duration_since(self.clock.now()) > AGE_MAX;
        self.unproved_from.is_some_and(|before| is_behind(before.now())) && !self.clock.agrees(Timestamp::now())
    }

    /// Gives the position if it is new, and nothing if it has been given before.
    pub fn report(&mut self, report: &Report, time: Option<Timestamp>) -> Result<Option<Position>, Trouble> {
        let outcome = self.judge(report, time);
        self.is_in_trouble = outcome.is_err();
        outcome
    }

    fn judge(&mut self, report: &Report, time: Option<Timestamp>) -> Result<Option<Position>, Trouble> {
        let is_late = self.hear(time);
        let position = report.position.map_err(|why| match why {
            NoPosition::NoFix => Trouble::NoFix,
            NoPosition::Rough => Trouble::Rough,
            NoPosition::Unreadable => Trouble::Unreadable,
        })?;
        self.last = Some(position);
        let lost = Some(Reception::LostAt(position));
        self.reception = match report.source {
            Source::Receiver => Some(Reception::Good),
            Source::ReceiverEstimate if [Some(Reception::Good), lost].contains(&self.reception) => lost,
            _ => self.reception.filter(|was| matches!(was, Reception::PlacedAt(_))),
        };
        if self.reception == lost || report.source == Source::Nowhere {
            return Err(Trouble::NoFix);
        }

        let now = time.unwrap_or_else(|| self.clock.now());
        let is_stale = report.stale.is_some_and(|stale| stale < now);
        // A date in the future would make every later fix seem older.
        let start = report.start.or(time).map(|start| start.min(now));
        let is_old = start.is_some_and(|start| now.duration_since(start) > AGE_MAX);
        let is_overtaken = start.zip(self.start).is_some_and(|(start, newest)| start < newest);
        if is_late || is_stale || is_old || is_overtaken {
            return Err(Trouble::Old);
        }
        let is_measured_again = report.source != Source::Hand && start != self.start;
        self.start = start;
        self.lag += start.map_or(Duration::ZERO, |start| now.duration_since(start).unsigned_abs());
        if report.source != Source::Receiver {
            self.reception = (report.source == Source::Hand).then_some(Reception::PlacedAt(position));
        }
        let is_elsewhere = self.counted.replace(position) != Some(position);
        Ok((is_elsewhere || is_measured_again).then_some(position))
    }

    /// Whether an alert's point is no fix to go by: an alert carries whatever point the app has. If it is rough or only seems
    /// late, which a wrong clock would explain, and the handset has given no fix, it is kept. The caller would otherwise be on no map.
    pub fn doubts(&mut self, point: Position, is_rough: bool, time: Option<Timestamp>) -> bool {
        let is_lost =
            (self.is_in_trouble && self.last == Some(point)) || self.reception == Some(Reception::LostAt(point));
        let has_given_fix = self.counted.is_some() || self.reception == Some(Reception::Good);
        if self.hear(time) { self.counted.is_some() } else { is_lost || (is_rough && has_given_fix) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cot::Source::{Hand, Nowhere, Receiver, ReceiverEstimate};

    /// A report: the seconds since the last, its latitude and source, and how old its `time` and its `start` are.
    type Step = (u64, f64, Source, i64, i64);

    /// One letter for each: New, Undated, the Same again, Lost or Old.
    async fn verdicts(steps: &[Step]) -> String {
        let (mut history, mut verdicts) = (History::default(), String::new());
        let clock = history.clock;
        for &(pause_s, lat, source, late_s, age_s) in steps {
            tokio::time::advance(Duration::from_secs(pause_s)).await;
            let [time, start] = [late_s, age_s].map(|s| Some(clock.now() - SignedDuration::from_secs(s)));
            let (uid, position) = (String::new(), Ok(Position { lat, lon: 1.0 }));
            let report = Report {
                uid,
                position,
                error_m: None,
                source,
                start,
                stale: None,
                battery_pct: None,
                has_remarks: false,
            };
            verdicts.push(match history.report(&report, time) {
                Ok(Some(_)) if history.may_be_held_up() => 'U',
                Ok(Some(_)) => 'N',
                Ok(None) => 'S',
                Err(Trouble::Old) => 'O',
                Err(_) => 'L',
            });
        }
        verdicts
    }

    fn prompt(lat: f64, source: Source) -> Step {
        (2, lat, source, 0, 0)
    }

    #[tokio::test(start_paused = true)]
    async fn a_point_that_stands_still_is_new_only_while_a_receiver_measures_it() {
        let [fix, estimate, hand] = [Receiver, ReceiverEstimate, Hand].map(|source| prompt(1.0, source));
        assert_eq!(verdicts(&[fix, fix, (2, 1.0, Receiver, 0, 2)]).await, "NNS");
        assert_eq!(verdicts(&[estimate, estimate]).await, "NN");
        assert_eq!(verdicts(&[fix, estimate, estimate, fix]).await, "NLLN");
        assert_eq!(verdicts(&[fix, prompt(2.0, ReceiverEstimate), estimate, estimate]).await, "NLNN");
        assert_eq!(verdicts(&[fix, hand, prompt(2.0, Hand), prompt(2.0, Hand)]).await, "NSNS");
        assert_eq!(verdicts(&[prompt(1.0, Nowhere)]).await, "L");
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_fix_is_never_new_and_a_wrong_clock_costs_one_report() {
        let dated = |pause_s, lat, age_s| (pause_s, lat, Receiver, age_s, age_s);
        assert_eq!(verdicts(&[(0, 1.0, Receiver, 0, 600), (2, 2.0, Receiver, 0, 600)]).await, "OO");
        let backlog: Vec<_> = (0..5).map(|n| dated(0, n.into(), 600 - i64::from(n))).collect();
        assert_eq!(verdicts(&backlog).await, "OOOOO");
        assert_eq!(verdicts(&[dated(0, 1.0, 600), dated(1, 1.0, 601), dated(1, 2.0, 0)]).await, "OON");
        assert_eq!(verdicts(&[dated(0, 1.0, 0), dated(0, 2.0, 5)]).await, "NO");
        assert_eq!(verdicts(&[dated(0, 1.0, 0), dated(2, 2.0, 3600), dated(2, 3.0, 3600)]).await, "NON");
        assert_eq!(verdicts(&[dated(0, 1.0, -3600), dated(2, 2.0, 0), dated(2, 3.0, 0)]).await, "NON");
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_old_however_it_trickles_and_a_date_in_the_future_blocks_nothing() {
        let dated = |pause_s, lat, age_s| (pause_s, lat, Receiver, age_s, age_s);
        assert_eq!(
            verdicts(&[dated(0, 1.0, 0), dated(90, 2.0, 89), dated(1, 3.0, 89), dated(1, 4.0, 89)]).await,
            "NOOO"
        );
        assert_eq!(verdicts(&[dated(0, 1.0, 90), dated(0, 2.0, 89), dated(1, 3.0, 89)]).await, "OOO");
        assert_eq!(verdicts(&[dated(0, 1.0, 0), dated(90, 2.0, 60), dated(40, 3.0, 60)]).await, "NOU");
        assert_eq!(
            verdicts(&[dated(0, 1.0, 600), dated(2, 2.0, 600), dated(2, 3.0, 600), dated(2, 4.0, 0)]).await,
            "OUUN"
        );
        assert_eq!(verdicts(&[(0, 1.0, Receiver, 0, -3600), dated(2, 2.0, 0)]).await, "NN");
    }

    #[test]
    fn an_alerts_point_is_doubted_if_it_is_lost_or_comes_late_after_a_fix() {
        let (point, now) = (Position { lat: 1.0, lon: 1.0 }, Timestamp::now());
        let late = now - SignedDuration::from_hours(1);
        for (has_had_fix, is_in_trouble, time, is_doubted) in
            [(true, false, now, false), (true, false, late, true), (false, true, now, true), (false, true, late, false)]
        {
            let (clock, counted) = (Clock::reading(now), has_had_fix.then_some(point));
            let mut history = History { clock, last: Some(point), counted, is_in_trouble, ..History::default() };
            assert_eq!(history.doubts(point, false, Some(time)), is_doubted);
        }
    }
}
