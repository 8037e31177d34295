//! Saves the handsets' positions and emergencies on the node.

use std::collections::VecDeque;
use std::time::Duration;

use echelon_api::{Clearing, ErrorCode, EventClass, Mayday, MaydaysQuery, NewEvent, Position, Request};
use echelon_daemon::CallError;
use tokio::sync::watch::Sender;
use tokio::time::{Instant, sleep};
use tracing::{debug, info, warn};

use crate::cot::Alert;
use crate::fingerprint;
use crate::handset::Notes;
use crate::node::{Node, RETRY, ask, code};

/// The radios are sized for one event a second from each device.
const REPORT_GAP: Duration = Duration::from_secs(1);
/// A handset that stands still reports every three minutes.
const CARRIER_SILENCE: Duration = Duration::from_secs(200);
/// An alert that has waited this long for the node no longer says where its sender is.
const LATE: Duration = Duration::from_secs(15);
const SIGNALS_MAX: usize = 256;

pub struct Sample {
    pub handset: String,
    pub position: Option<Position>,
    pub battery_pct: Option<f64>,
}

#[derive(Clone)]
pub enum Signal {
    Raise(Alert),
    /// With the alert's uid.
    Cancel(String),
}

impl Signal {
    fn uid(&self) -> &str {
        match self {
            Self::Raise(Alert { uid, .. }) | Self::Cancel(uid) => uid,
        }
    }

    /// Ends the text of the alert's maydays, so that the node's own list says which are open. A phone number stays off
    /// the air.
    fn tag(&self) -> String {
        format!("(TAK {})", &fingerprint(self.uid())[..8])
    }

    fn text(&self) -> Option<String> {
        let Self::Raise(Alert { what, callsign, .. }) = self else { return None };
        Some(format!("{what} from {} {}", callsign.as_deref().unwrap_or("a handset"), self.tag()))
    }
}

#[derive(Default)]
pub struct Uplink {
    /// Only the newest waits, and not for a node that is down: saved late, it would look fresher than it is.
    newest: Sender<Option<(Sample, Instant)>>,
    /// The first stays until it is saved, whether or not its handset is still there.
    signals: Sender<VecDeque<(Signal, Notes, Instant)>>,
}

impl Uplink {
    /// A device is in one place, so one handset speaks for it until that loses its fix, leaves or falls silent.
    /// Returns whether this one does.
    pub fn report(&self, sample: Sample) -> bool {
        self.newest.send_if_modified(|newest| {
            let is_taken = newest.as_ref().is_some_and(|(last, at)| {
                last.handset != sample.handset && last.position.is_some() && at.elapsed() < CARRIER_SILENCE
            });
            if !is_taken {
                *newest = Some((sample, Instant::now()));
            }
            !is_taken
        })
    }

    pub fn is_carrier(&self, handset: &str) -> bool {
        self.newest.borrow().as_ref().is_some_and(|(sample, _)| sample.handset == handset)
    }

    pub fn leave(&self, handset: &str) {
        self.newest.send_if_modified(|newest| newest.take_if(|(sample, _)| sample.handset == handset).is_some());
    }

    pub fn signal(&self, signal: Signal, notes: Notes) {
        self.signals.send_modify(|queue| {
            let has_room = queue.len() < SIGNALS_MAX;
            match queue.iter_mut().rfind(|(earlier, ..)| earlier.uid() == signal.uid()) {
                Some(last) if last.0.text() == signal.text() => *last = (signal, notes, Instant::now()),
                _ if has_room => queue.push_back((signal, notes, Instant::now())),
                _ => notes.say("NOT SENT: too many emergencies are waiting for the radio. Use voice."),
            }
        });
    }

    pub async fn carry(&self, node: &Node) {
        tokio::join!(self.carry_reports(node), self.carry_signals(node));
    }

    async fn carry_reports(&self, node: &Node) {
        let (mut newest, mut takes_battery) = (self.newest.subscribe(), true);
        while newest.changed().await.is_ok() {
            let Some((position, battery_pct)) = (newest.borrow_and_update().as_ref())
                .filter(|(_, at)| at.elapsed() <= 2 * REPORT_GAP)
                .map(|(sample, _)| (sample.position, sample.battery_pct.filter(|_| takes_battery)))
            else {
                continue;
            };
            let readings = battery_pct.map(|pct| ("battery_pct".to_owned(), pct)).into_iter().collect();
            let event = NewEvent { class: EventClass::Telemetry, position, readings, kind: None, text: None };
            match node.call(Request::Emit { event, key: None }).await {
                Err(error) if battery_pct.is_some() && code(&error) == Some(ErrorCode::BadRequest) => {
                    warn!(%error, "positions will go without the battery");
                    takes_battery = false;
                    newest.mark_changed();
                }
                Err(error) => debug!(%error, "a position was not saved"),
                Ok(_) => sleep(REPORT_GAP).await,
            }
        }
    }

    async fn carry_signals(&self, node: &Node) {
        let mut queue = self.signals.subscribe();
        let mut has_failed = false;
        while let Ok((signal, notes, at)) =
            queue.wait_for(|queue| !queue.is_empty()).await.map(|queue| queue[0].clone())
        {
            match save(node, &signal, at).await {
                Ok(outcome) => {
                    outcome.into_iter().for_each(|text| notes.say(text));
                    self.signals.send_modify(|queue| _ = queue.pop_front());
                    has_failed = false;
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        warn!(%error, "an emergency is not saved yet");
                        notes.say(format!("NOT SENT YET: {error}. Still trying. Use voice."));
                    }
                    sleep(RETRY).await;
                }
            }
        }
    }
}

/// Safe to repeat, as it goes by what is open on the node. Returns what to tell the handset.
async fn save(node: &Node, signal: &Signal, heard_at: Instant) -> Result<Option<&'static str>, CallError> {
    let list = ask!(node, Request::Maydays(MaydaysQuery::default()) => Maydays)?;
    let open: Vec<Mayday> = list.maydays.into_iter().filter(|mayday| mayday.text.ends_with(&signal.tag())).collect();
    match (signal, signal.text()) {
        (Signal::Raise(alert), Some(text)) => {
            if open.iter().any(|mayday| mayday.text.ends_with(&text)) {
                return Ok(None);
            }
            // The node would date the position from now.
            let (position, text) = match alert.position {
                Some(Position { lat, lon }) if heard_at.elapsed() > LATE => {
                    (None, format!("Was at {lat:.5}, {lon:.5}: {text}"))
                }
                position => (position, text),
            };
            let event = NewEvent::mayday(text, position);
            let saved = ask!(node, Request::Emit { event, key: None } => Emitted)?;
            info!(id = saved.id, "saved a mayday");
            Ok(Some("MAYDAY saved on the radio. It goes to command by any path there is, and stays up until cleared."))
        }
        _ if open.is_empty() => Ok(Some("Nothing to cancel: this radio knows of no open mayday from this handset.")),
        _ => {
            for Mayday { id, .. } in open {
                let clearing = Clearing { text: "Cancelled on the handset.".into() };
                node.call(Request::ClearMayday { id: id.clone(), clearing, key: None }).await?;
                info!(id, "cleared a mayday");
            }
            Ok(Some("Your mayday is cancelled."))
        }
    }
}
