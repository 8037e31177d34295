//! Reports a device's own fixes, from gpsd.
//!
//! It polls, as a stream's reports could lie in the socket through a sleep and then pass for new. A fix that one poll has and the
//! one before lacked is no older than that earlier poll, whatever any clock says.

mod note;
mod reports;

use std::convert::Infallible;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use echelon_api::{EventClass, NewEvent, Request, body_of};
use hyper::http::uri::Authority;
pub use reports::{GpsReports, Polled};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use self::note::Note;
use self::reports::POLL_GAP;
use crate::clock;
use crate::handle::Handle;

const USUAL_PORT: u16 = 2947;
const PATIENCE: Duration = Duration::from_secs(5);
/// The node judges each fix as it comes, saved or not, so a stalled disk must not keep the next from it.
const SAVING_WAIT: Duration = Duration::from_secs(2);
const LINE_BYTES_MAX: u64 = 256 * 1024;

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

async fn poll(stream: &mut BufReader<TcpStream>, reports: &mut GpsReports, now: u64) -> Result<Polled, Failure> {
    stream.write_all(b"?POLL;\n").await?;
    loop {
        let mut line = String::new();
        if stream.take(LINE_BYTES_MAX).read_line(&mut line).await? == 0 {
            return Err("gpsd closed the connection".into());
        }
        if let Some(polled) = reports.read(&line, now)? {
            return Ok(polled);
        }
    }
}

struct Follower {
    node: Handle,
    /// What the log last said was wrong.
    trouble: Option<String>,
    /// It outlasts a connection, as a buffer before gpsd does.
    reports: GpsReports,
    clocks: Note,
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
        self.reports.reconnect();
        let (mut asked_at, mut fixed_at) = (0, 0);
        loop {
            let now = self.node.call(Request::Status).await.map(body_of!(Status))?.uptime_ms;
            let (reports, since_boot) = (&mut self.reports, clock::now() / 1000);
            reports.set_true_time(clock::is_synchronised().then(jiff::Timestamp::now), since_boot);
            let Polled { has_receiver, fix, error_m, pause } =
                timeout(PATIENCE, poll(&mut stream, reports, since_boot)).await??;
            self.clocks.keep(self.reports.clocks());
            let is_recent = |at: u64| Duration::from_millis(now.abs_diff(at)) < PATIENCE;
            if let Some((point, made_by)) = fix.filter(|_| is_recent(asked_at)) {
                let made_by = now.saturating_sub(since_boot.saturating_sub(made_by));
                let (class, position, uptime_ms) = (EventClass::Telemetry, Some(point), Some(asked_at.min(made_by)));
                let latest_uptime_ms = Some(made_by);
                let event = NewEvent { position, error_m, uptime_ms, latest_uptime_ms, ..NewEvent::new(class) };
                self.note(match timeout(SAVING_WAIT, self.node.call(Request::Emit { event, key: None })).await {
                    Ok(saved) => saved.err().map(|refusal| refusal.message),
                    Err(_) => Some("the disk is slow to save it".into()),
                });
                fixed_at = now;
            } else if !is_recent(fixed_at) {
                self.note(Some(if has_receiver { "it has no new fix" } else { "gpsd has no receiver" }.into()));
            }
            asked_at = now;
            sleep(pause).await;
        }
    }
}

pub async fn follow(GpsAddress(place): GpsAddress, node: Handle, data: PathBuf) {
    let place = format!("{}:{}", place.host(), place.port_u16().unwrap_or(USUAL_PORT));
    let ((clocks, earlier), mut reports) =
        (Note::open(&data), GpsReports::new(jiff::Timestamp::now(), clock::now() / 1000));
    reports.resume(earlier);
    let mut follower = Follower { node, trouble: Some(String::new()), reports, clocks };
    loop {
        let Err(error) = follower.converse(&place).await;
        follower.note(Some(format!("can't read gpsd at {place}: {error}")));
        sleep(POLL_GAP).await;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tokio::net::TcpListener;

    use super::*;
    use crate::handle::Message;

    /// Its receiver has moved at every poll.
    async fn serve_as_gpsd(listener: TcpListener) {
        let (mut stream, mut lat) = (BufReader::new(listener.accept().await.unwrap().0), 39.0);
        while stream.read_line(&mut String::new()).await.is_ok_and(|bytes| bytes > 0) {
            lat += 0.001;
            let poll = json!({"class": "POLL", "tpv": [{"mode": 3, "lat": lat, "lon": -121.5}]});
            stream.write_all(format!("{poll}\n").as_bytes()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_fix_that_waits_for_the_disk_holds_back_no_later_one() {
        let (listener, data) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), tempfile::tempdir().unwrap());
        let address = format!("gpsd://{}", listener.local_addr().unwrap()).parse().unwrap();
        let ((node, mut messages), mut unanswered) = (Handle::new(), Vec::new());
        tokio::spawn(serve_as_gpsd(listener));
        tokio::spawn(follow(address, node, data.path().to_owned()));
        let status = json!({"status": {"node": "u1", "tier": "device", "state": "ready", "counters": {}, "links": []}});
        let take_two_fixes = async {
            while unanswered.len() < 2 {
                match messages.recv().await.unwrap() {
                    Message::Call(_, request, responder) if *request == Request::Status => {
                        _ = responder.send(Ok(serde_json::from_value(status.clone()).unwrap()));
                    }
                    Message::Call(_, request, responder) => {
                        // Its earliest time alone would make it look older than another source's fix.
                        assert!(matches!(*request, Request::Emit { event, .. } if event.latest_uptime_ms.is_some()));
                        unanswered.push(responder);
                    }
                    _ => {}
                }
            }
        };
        timeout(Duration::from_secs(60), take_two_fixes).await.expect("a second fix comes");
    }
}
