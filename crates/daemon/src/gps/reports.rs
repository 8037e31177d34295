//! Finds the new fixes in gpsd's lines, and dates them.

use std::collections::HashMap;

use echelon_api::Position;
use gpsd_proto::{Mode, Tpv};
use serde::Deserialize;

/// In gpsd's words: dead reckoning alone, a point that was typed in or surveyed once, and a simulated fix.
const UNMEASURED: [i32; 3] = [5, 7, 8];

#[derive(Deserialize)]
#[serde(tag = "class", rename_all = "UPPERCASE")]
enum Line {
    /// The last report of each receiver.
    Poll { tpv: Vec<Tpv> },
    #[serde(other)]
    Other,
}

/// What one connection to gpsd has said.
#[derive(Default)]
pub struct GpsReports {
    before: Vec<Tpv>,
    lag: Lag,
}

pub struct Polled {
    pub has_receiver: bool,
    /// One that the last poll lacked, and the uptime by which it had been made.
    pub fix: Option<(Position, u64)>,
    /// How far out gpsd says that it may be.
    pub error_m: Option<f64>,
}

impl GpsReports {
    /// `None` for a line that answers no poll. `now` is the node's uptime in milliseconds.
    pub fn read(&mut self, line: &str, now: u64) -> serde_json::Result<Option<Polled>> {
        let Line::Poll { tpv } = serde_json::from_str(line)? else { return Ok(None) };
        let read = |report| Some(((new_fix(report, &self.before)?, self.lag.made_by(report, now)?), error_m(report)));
        let (fix, error_m) = tpv.iter().find_map(read).unzip();
        self.before = tpv;
        Ok(Some(Polled { has_receiver: !self.before.is_empty(), fix, error_m: error_m.flatten() }))
    }
}

/// A receiver may give its horizontal error as a whole, by its parts, or both.
fn error_m(report: &Tpv) -> Option<f64> {
    let by_parts = report.epx.into_iter().chain(report.epy).reduce(f32::hypot);
    by_parts.into_iter().chain(report.eph).reduce(f32::max).map(f64::from)
}

/// A receiver that the last poll lacked may be showing a fix of any age.
fn new_fix(report: &Tpv, before: &[Tpv]) -> Option<Position> {
    let last = before.iter().find(|last| last.device == report.device)?;
    let is_measured =
        |it: &Tpv| !matches!(it.mode, Mode::NoFix) && !UNMEASURED.contains(&it.status.unwrap_or_default());
    let position = Position { lat: report.lat?, lon: report.lon? };
    // Between two sentences of a receiver that has no fix, gpsd can show one for a moment.
    let is_new =
        if report.time.is_some() { report.time != last.time } else { (report.lat, report.lon) != (last.lat, last.lon) };
    (is_measured(last) && is_measured(report) && is_new).then_some(position)
}

/// The least by which the node's uptime has been ahead of one receiver's clock. A fix that comes with more has waited in some buffer.
#[derive(Default)]
struct Lag(HashMap<Option<String>, (i64, i64)>);

impl Lag {
    /// The uptime by which the report had been made.
    fn made_by(&mut self, report: &Tpv, now: u64) -> Option<u64> {
        // A receiver that sends only GGA gives no date, so nothing shows how long its fix has waited.
        let Some(time) = &report.time else { return Some(0) };
        let time = time.parse::<jiff::Timestamp>().ok()?.as_millisecond();
        let ahead = now.cast_signed() - time;
        let (last, least) = self.0.entry(report.device.clone()).or_insert((time, ahead));
        // Clocks drift, and one that goes back has been set.
        (*last, *least) = (time, if time < *last { ahead } else { ahead.min(*least + 1) });
        Some((time + *least).try_into().unwrap_or(0))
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
    #[should_panic(expected = "bug 2075")]
    fn open_a_clock_that_is_corrected_while_the_fix_is_lost_leaves_fixes_fresh() {
        let mut reports = GpsReports::default();
        let [.., last] = [(3, 18, 0), (3, 19, 1), (1, 20, 2), (3, 26, 26), (3, 27, 27)].map(|(mode, second, now)| {
            let time = format!("2026-08-14T12:00:{second}Z");
            poll(&mut reports, serde_json::json!({"mode": mode, "time": time, "lat": 39.7, "lon": -121.5}), now * 1_000)
        });
        assert!(last.unwrap().1 > 26_000, "bug 2075");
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
