//! Reports a device's own fixes, from gpsd.
//!
//! It polls, as a stream's reports could lie in the socket through a sleep and then pass for new. A fix that one poll has and the
//! one before lacked is no older than that earlier poll, whatever any clock says.

use std::collections::HashMap;
use std::convert::Infallible;
use std::str::FromStr;
use std::time::Duration;

use echelon_api::{EventClass, NewEvent, Position, Request, body_of};
use gpsd_proto::{Mode, Tpv};
use hyper::http::uri::Authority;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::handle::Handle;

const USUAL_PORT: u16 = 2947;
/// The radios are sized for one event a second from each device.
const POLL_GAP: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);
const LINE_BYTES_MAX: u64 = 256 * 1024;
/// In gpsd's words: dead reckoning alone, and a simulated fix.
const UNMEASURED: [i32; 2] = [5, 8];

type Failure = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct GpsAddress(Authority);

impl FromStr for GpsAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let place = text.strip_prefix("gpsd://").and_then(|rest| rest.trim_end_matches('/').parse::<Authority>().ok());
        let is_plain = |place: &Authority| {
            let port = place.port_u16().filter(|&port| port > 0).map(|port| format!(":{port}"));
            !place.host().is_empty() && *place == format!("{}{}", place.host(), port.unwrap_or_default())
        };
        place.filter(is_plain).map(Self).ok_or_else(|| format!("{text:?} is not of the form gpsd://HOST:PORT"))
    }
}

impl TryFrom<String> for GpsAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<GpsAddress> for String {
    fn from(address: GpsAddress) -> Self {
        format!("gpsd://{}", address.0)
    }
}

#[derive(Deserialize)]
#[serde(tag = "class", rename_all = "UPPERCASE")]
enum Line {
    /// The last report of each receiver.
    Poll { tpv: Vec<Tpv> },
    #[serde(other)]
    Other,
}

async fn poll(stream: &mut BufReader<TcpStream>) -> Result<Vec<Tpv>, Failure> {
    stream.write_all(b"?POLL;\n").await?;
    loop {
        let mut line = String::new();
        if stream.take(LINE_BYTES_MAX).read_line(&mut line).await? == 0 {
            return Err("gpsd closed the connection".into());
        }
        if let Line::Poll { tpv } = serde_json::from_str(&line)? {
            return Ok(tpv);
        }
    }
}

/// A receiver that the last poll lacked may be showing a fix of any age.
fn new_fix(report: &Tpv, before: &[Tpv]) -> Option<Position> {
    let last = before.iter().find(|last| last.device == report.device)?;
    let is_measured =
        |it: &Tpv| !matches!(it.mode, Mode::NoFix) && !UNMEASURED.contains(&it.status.unwrap_or_default());
    let position = Position { lat: report.lat?, lon: report.lon? };
    // Between two sentences of a receiver that has no fix, gpsd can show one for a moment.
    (is_measured(last) && is_measured(report) && report.time.is_some() && report.time != last.time).then_some(position)
}

/// The least by which the node's uptime has been ahead of one receiver's clock. A fix that comes with more has waited in some buffer.
#[derive(Default)]
struct Lag(HashMap<Option<String>, (i64, i64)>);

impl Lag {
    /// The uptime by which the report had been made.
    fn made_by(&mut self, report: &Tpv, now: u64) -> Option<u64> {
        let time = report.time.as_ref()?.parse::<jiff::Timestamp>().ok()?.as_millisecond();
        let ahead = now.cast_signed() - time;
        let (last, least) = self.0.entry(report.device.clone()).or_insert((time, ahead));
        // Clocks drift, and one that goes back has been set.
        (*last, *least) = (time, if time < *last { ahead } else { ahead.min(*least + 1) });
        Some((time + *least).try_into().unwrap_or(0))
    }
}

struct Follower {
    node: Handle,
    /// What the log last said was wrong.
    trouble: Option<String>,
}

impl Follower {
    fn note(&mut self, trouble: Option<String>) {
        match &trouble {
            _ if trouble == self.trouble => {}
            Some(cause) => warn!(cause, "no position from the GPS"),
            None => info!("the GPS has a fix"),
        }
        self.trouble = trouble;
    }

    async fn converse(&mut self, place: &str) -> Result<Infallible, Failure> {
        let mut stream = BufReader::new(timeout(PATIENCE, TcpStream::connect(place)).await??);
        // This wakes the receivers, and asks for no stream.
        stream.write_all(b"?WATCH={\"enable\":true};\n").await?;
        let (mut before, mut asked_at, mut fixed_at, mut lag) = (Vec::new(), 0, 0, Lag::default());
        loop {
            let now = self.node.call(Request::Status).await.map(body_of!(Status))?.uptime_ms;
            let reports = timeout(PATIENCE, poll(&mut stream)).await??;
            let is_recent = |at: u64| Duration::from_millis(now.abs_diff(at)) < PATIENCE;
            let fix = reports.iter().find_map(|report| Some((new_fix(report, &before)?, lag.made_by(report, now)?)));
            if let Some((point, made_by)) = fix.filter(|_| is_recent(asked_at)) {
                let (class, position, uptime_ms) = (EventClass::Telemetry, Some(point), Some(asked_at.min(made_by)));
                let event = NewEvent { class, position, uptime_ms, readings: [].into(), kind: None, text: None };
                let saved = self.node.call(Request::Emit { event, key: None }).await;
                self.note(saved.err().map(|refusal| refusal.message));
                fixed_at = now;
            } else if !is_recent(fixed_at) {
                self.note(Some(if reports.is_empty() { "gpsd has no receiver" } else { "it has no new fix" }.into()));
            }
            (before, asked_at) = (reports, now);
            sleep(POLL_GAP).await;
        }
    }
}

pub async fn follow(GpsAddress(place): GpsAddress, node: Handle) {
    let place = format!("{}:{}", place.host(), place.port_u16().unwrap_or(USUAL_PORT));
    let mut follower = Follower { node, trouble: Some(String::new()) };
    loop {
        let Err(error) = follower.converse(&place).await;
        follower.note(Some(format!("can't read gpsd at {place}: {error}")));
        sleep(POLL_GAP).await;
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
}
