//! Finds the new fixes in gpsd's lines, and dates them.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use echelon_api::Position;
use gpsd_proto::{Mode, Tpv};
use serde::Deserialize;

/// In gpsd's words: dead reckoning alone, a point that was typed in or surveyed once, and a simulated fix.
const UNMEASURED: [i32; 3] = [5, 7, 8];

/// The radios are sized for one event a second from each device.
pub(super) const POLL_GAP: Duration = Duration::from_secs(1);
/// While gpsd builds a receiver's next report, it can show no fix for the same part of every second. Polls at this gap leave that
/// part. They also never see twice running the fix that gpsd can show for a moment when there is none.
const SEARCH_GAP: Duration = Duration::from_millis(300);

#[derive(Deserialize)]
#[serde(tag = "class", rename_all = "UPPERCASE")]
enum Line {
    /// The last report of each receiver.
    Poll { tpv: Vec<Tpv> },
    #[serde(other)]
    Other,
}

/// For each receiver, its last time and its least [`Lag`].
pub(super) type Clocks = Vec<(Option<String>, (i64, i64))>;

/// What gpsd has said.
#[derive(Default)]
pub struct GpsReports {
    before: Vec<Tpv>,
    /// The receivers that have given a fix.
    heard: HashSet<Option<String>>,
    lag: Lag,
}

pub struct Polled {
    pub has_receiver: bool,
    /// One that the last poll lacked, and the uptime by which it had been made.
    pub fix: Option<(Position, u64)>,
    /// How far out gpsd says that it may be.
    pub error_m: Option<f64>,
    /// How long to wait before the next poll.
    pub pause: Duration,
}

impl GpsReports {
    /// The machine's own clock said `time` at the uptime `now`.
    pub fn new(time: jiff::Timestamp, now: u64) -> Self {
        let lag = Lag { of_machine: Some(now.cast_signed() - time.as_millisecond()), ..Lag::default() };
        Self { lag, ..Self::default() }
    }

    /// The machine's clock at the uptime `now`, if the kernel says that it is synchronised.
    pub(super) fn set_true_time(&mut self, time: Option<jiff::Timestamp>, now: u64) {
        self.lag.of_true_time = time.map(|time| now.cast_signed() - time.as_millisecond());
    }

    pub(super) fn clocks(&self) -> Clocks {
        Vec::from_iter(self.lag.of_receivers.clone())
    }

    /// Takes up those of an earlier start in this boot of the machine.
    pub(super) fn resume(&mut self, clocks: Clocks) {
        self.lag.lost.extend(clocks.iter().map(|(receiver, _)| receiver.clone()));
        self.lag.of_receivers.extend(clocks);
    }

    /// The next poll may show a fix of any age, and any receiver may have lost its fix unseen.
    pub fn reconnect(&mut self) {
        self.before.clear();
        self.lag.lost.extend(self.heard.drain());
    }

    /// `None` for a line that answers no poll. `now` is the machine's uptime in milliseconds.
    pub fn read(&mut self, line: &str, now: u64) -> serde_json::Result<Option<Polled>> {
        let Line::Poll { tpv } = serde_json::from_str(line)? else { return Ok(None) };
        self.lag.lost.extend(tpv.iter().filter(|it| matches!(it.mode, Mode::NoFix)).map(|it| it.device.clone()));
        let read = |report: &Tpv| {
            let is_first = !self.heard.contains(&report.device);
            let fix = (new_fix(report, &self.before, is_first)?, self.lag.made_by(report, now)?);
            self.heard.insert(report.device.clone());
            Some((fix, error_m(report)))
        };
        // Each receiver's lag is followed, though only the first one's fix is used.
        let (fix, error_m) = tpv.iter().filter_map(read).reduce(|first, _| first).unzip();
        let is_steady = tpv.iter().any(|report| steady_since(report, &self.before).is_some());
        let pause = if is_steady || tpv.is_empty() { POLL_GAP } else { SEARCH_GAP };
        self.before = tpv;
        Ok(Some(Polled { has_receiver: !self.before.is_empty(), fix, error_m: error_m.flatten(), pause }))
    }
}

/// A receiver may give its horizontal error as a whole, by its parts, or both.
fn error_m(report: &Tpv) -> Option<f64> {
    let by_parts = report.epx.into_iter().chain(report.epy).reduce(f32::hypot);
    by_parts.into_iter().chain(report.eph).reduce(f32::max).map(f64::from)
}

/// The receiver's report in the last poll, if both have a fix. One that the last poll lacked may be showing a fix of any age, and
/// between two sentences of a receiver that has no fix, gpsd can show one for a moment.
fn steady_since<'a>(report: &Tpv, before: &'a [Tpv]) -> Option<&'a Tpv> {
    let is_measured =
        |it: &Tpv| !matches!(it.mode, Mode::NoFix) && !UNMEASURED.contains(&it.status.unwrap_or_default());
    before.iter().find(|last| last.device == report.device).filter(|last| is_measured(last) && is_measured(report))
}

fn new_fix(report: &Tpv, before: &[Tpv], is_first: bool) -> Option<Position> {
    let last = steady_since(report, before)?;
    let position = Position { lat: report.lat?, lon: report.lon? };
    let is_new = if report.time.is_some() {
        report.time != last.time
    } else {
        is_first || (report.lat, report.lon) != (last.lat, last.lon)
    };
    is_new.then_some(position)
}

/// The least by which the machine's uptime has been ahead of one receiver's clock. A fix that comes with more has waited in some buffer.
#[derive(Default)]
struct Lag {
    /// Each one's last time, and that least.
    of_receivers: HashMap<Option<String>, (i64, i64)>,
    /// The same for the machine's clock as it was at first, since the receiver may set it.
    of_machine: Option<i64>,
    /// The same for the true time, while the machine has that. It shows a wait that has been there since the first fix.
    of_true_time: Option<i64>,
    /// The receivers that have been without a fix since their last. gpsd does not show a clock that is set meanwhile.
    lost: HashSet<Option<String>>,
}

/// A prompt fix is at most this old at the poll that first has it.
const PROMPT_MS: i64 = 2_000;
/// That is a poor crystal. It counts over a long break.
const DRIFTS_BY_ONE_IN: i64 = 30_000;
/// A receiver that is further behind the true time has the wrong date, as old ones do once their count of weeks has wrapped.
const BACKLOG_MAX_MS: i64 = 24 * 3_600_000;

impl Lag {
    /// The uptime by which the report had been made.
    fn made_by(&mut self, report: &Tpv, now: u64) -> Option<u64> {
        // A receiver that sends only GGA gives no date, so nothing shows how long its fix has waited.
        let Some(time) = &report.time else { return Some(0) };
        let time = time.parse::<jiff::Timestamp>().ok()?.as_millisecond();
        let ahead = now.cast_signed() - time;
        let is_back = self.lost.remove(&report.device);
        let is_witnessed = is_back && self.of_machine.is_some_and(|machine| (ahead - machine).abs() < PROMPT_MS);
        let (last, least) = self.of_receivers.entry(report.device.clone()).or_insert((time, ahead));
        // Clocks drift. One has been set if it goes back, or returns in step with the machine's.
        let drift = 1 + (time - *last) / DRIFTS_BY_ONE_IN;
        (*last, *least) = (time, if time < *last || is_witnessed { ahead } else { ahead.min(*least + drift) });
        let by_true_time = self.of_true_time.filter(|truth| ahead - truth < BACKLOG_MAX_MS);
        Some((time + by_true_time.map_or(*least, |truth| truth.min(*least))).try_into().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixes_that_follow_a_stall_are_dated_by_the_receivers_clock() {
        let mut lag = Lag::default();
        for (second, now, made_by) in
            [(10, 5_000, 5_000), (11, 26_000, 6_001), (33, 28_000, 28_000), (1, 29_000, 29_000)]
        {
            let report = serde_json::json!({"mode": 3, "time": format!("2026-08-14T12:00:{second:02}Z")});
            assert_eq!(lag.made_by(&serde_json::from_value(report).unwrap(), now), Some(made_by));
        }
    }

    fn poll(reports: &mut GpsReports, report: serde_json::Value, now: u64) -> Option<(Position, u64)> {
        reports.read(&serde_json::json!({"class": "POLL", "tpv": [report]}).to_string(), now).unwrap().unwrap().fix
    }

    #[test]
    fn a_receiver_with_no_date_gives_undated_fixes_as_it_moves() {
        let mut reports = GpsReports::default();
        let fixes = [39.7, 39.8, 39.8]
            .map(|lat| poll(&mut reports, serde_json::json!({"mode": 3, "lat": lat, "lon": -121.5}), 50_000));
        assert_eq!(fixes, [None, Some((Position { lat: 39.8, lon: -121.5 }, 0)), None]);
    }

    #[test]
    fn a_receiver_with_no_date_that_stands_still_gives_its_point_once() {
        let mut reports = GpsReports::default();
        let fixes =
            [(); 3].map(|()| poll(&mut reports, serde_json::json!({"mode": 3, "lat": 39.7, "lon": -121.5}), 50_000));
        assert_eq!(fixes, [None, Some((Position { lat: 39.7, lon: -121.5 }, 0)), None]);
    }

    #[test]
    fn the_machines_clock_tells_a_correction_during_a_lost_fix_from_a_backlog() {
        for (machine, made_by) in [("2026-08-14T12:00:00Z", 27_000), ("2026-08-14T12:00:18Z", 9_001)] {
            let mut reports = GpsReports::new(machine.parse().unwrap(), 0);
            let [.., last] =
                [(3, 18, 0), (3, 19, 1), (1, 20, 2), (3, 26, 26), (3, 27, 27)].map(|(mode, second, now)| {
                    let time = format!("2026-08-14T12:00:{second}Z");
                    poll(
                        &mut reports,
                        serde_json::json!({"mode": mode, "time": time, "lat": 39.7, "lon": -121.5}),
                        now * 1_000,
                    )
                });
            assert_eq!(last.unwrap().1, made_by);
        }
    }

    #[test]
    fn a_second_receivers_lag_is_known_by_the_time_that_the_first_loses_its_fix() {
        let mut reports = GpsReports::default();
        let [.., last] = [(3, 1, 1), (3, 2, 2), (3, 3, 3), (1, 4, 24)].map(|(mode, second, now)| {
            let time = format!("2026-08-14T12:00:0{second}Z");
            let fix = |device, mode| serde_json::json!({"device": device, "mode": mode, "time": time, "lat": 39.7, "lon": -121.5});
            let line = serde_json::json!({"class": "POLL", "tpv": [fix("a", mode), fix("b", 3)]}).to_string();
            reports.read(&line, now * 1_000).unwrap().unwrap().fix
        });
        assert_eq!(last.unwrap().1, 4_001);
    }

    /// How many fixes a minute of polls gives, if gpsd shows one only in that part of each second.
    fn fixes_in_a_minute(shown_ms: std::ops::Range<u64>, first_poll: u64) -> usize {
        let (mut reports, mut now, mut count) = (GpsReports::default(), first_poll, 0);
        while now < 60_000 {
            let (mode, time) =
                (if shown_ms.contains(&(now % 1000)) { 3 } else { 1 }, format!("2026-08-14T12:00:{:02}Z", now / 1000));
            let line =
                serde_json::json!({"class": "POLL", "tpv": [{"mode": mode, "time": time, "lat": 39.7, "lon": -121.5}]});
            let polled = reports.read(&line.to_string(), now).unwrap().unwrap();
            count += usize::from(polled.fix.is_some());
            now += polled.pause.as_millis() as u64;
        }
        count
    }

    #[test]
    fn polls_keep_step_neither_with_a_moment_that_lacks_the_fix_nor_with_one_that_shows_a_false_one() {
        for first_poll in (0..1000).step_by(10) {
            for shown_ms in [200..1000, 500..1000] {
                assert!((56..=60).contains(&fixes_in_a_minute(shown_ms, first_poll)), "from {first_poll}");
            }
            assert_eq!(fixes_in_a_minute(0..250, first_poll), 0, "from {first_poll}");
        }
    }

    #[test]
    fn the_true_time_shows_a_wait_from_the_first_fix_on_but_is_no_judge_of_a_wrong_date() {
        for (time, made_by) in
            [("2026-08-14T12:00:00Z", 20_000), ("2026-08-14T12:00:48Z", 50_000), ("2006-12-29T12:00:30Z", 50_000)]
        {
            let mut reports = GpsReports::default();
            reports.set_true_time("2026-08-14T12:00:30Z".parse().ok(), 50_000);
            let report = serde_json::from_value(serde_json::json!({"mode": 3, "time": time})).unwrap();
            assert_eq!(reports.lag.made_by(&report, 50_000), Some(made_by), "{time}");
        }
    }

    #[test]
    fn a_fix_has_the_largest_error_that_gpsd_states() {
        for (errors, expected) in
            [("", None), (r#","eph":70,"epx":30"#, Some(70.0)), (r#","epx":30,"epy":40"#, Some(50.0))]
        {
            let report = serde_json::from_str(&format!(r#"{{"mode":2{errors}}}"#)).unwrap();
            assert_eq!(error_m(&report), expected);
        }
    }

    #[test]
    fn a_point_that_was_typed_in_reckoned_or_simulated_is_no_fix() {
        for status in 1..=9 {
            let mut reports = GpsReports::default();
            let [_, second] = [1, 2].map(|second| {
                let time = format!("2026-08-14T12:00:0{second}Z");
                let report = serde_json::json!({"mode": 3, "status": status, "time": time, "lat": 39.7, "lon": -121.5});
                let line = serde_json::json!({"class": "POLL", "tpv": [report]}).to_string();
                reports.read(&line, second * 1_000).unwrap().unwrap().fix
            });
            assert_eq!(second.is_none(), [5, 7, 8].contains(&status), "status {status}");
        }
    }
}
