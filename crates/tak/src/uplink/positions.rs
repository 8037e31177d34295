//! Saves the device's position and battery, as one of its handsets gives them.

use std::time::Duration;

use echelon_api::{ErrorCode, EventClass, NewEvent, Position, Request};
use tokio::sync::watch::Sender;
use tokio::time::{Instant, sleep};
use tracing::{debug, warn};

use crate::handset::Notes;
use crate::node::{Node, code};
use crate::places::SILENCE_MAX;

/// The radios are sized for one event a second from each device.
const REPORT_GAP: Duration = Duration::from_secs(1);
/// A position does not wait longer for the node: saved late, it would look fresher than it is.
const WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Fix {
    New(Position),
    /// Placed by hand, and reported before. It is saved only if the device is not there yet.
    Standing(Position),
    /// Measured, and reported before.
    Repeated,
}

pub struct Sample {
    pub fix: Option<Fix>,
    pub battery_pct: Option<f64>,
}

/// A device is in one place, so one handset speaks for it until that loses its fix, leaves or falls silent.
struct Carrier {
    uid: String,
    notes: Notes,
    /// When it sent its last report, if that had a fix.
    fixed_at: Option<Instant>,
}

/// Only the newest of each waits.
#[derive(Default)]
struct Unsaved {
    position: Option<(Position, Instant, Notes)>,
    /// Whether the position is saved even if the last one was the same.
    is_new: bool,
    battery_pct: Option<f64>,
}

#[derive(Default)]
pub struct Positions {
    carrier: Sender<Option<Carrier>>,
    unsaved: Sender<Unsaved>,
    /// The last position that the node confirmed.
    saved: Sender<Option<Position>>,
}

impl Positions {
    /// Returns whether this handset speaks for the device. A `caller` does, even with no fix or no connection.
    pub fn report(&self, uid: &str, Sample { fix, battery_pct }: Sample, caller: Option<&str>, notes: &Notes) -> bool {
        let is_taken = match caller {
            Some(caller) => caller != uid,
            None => self.carrier.borrow().as_ref().is_some_and(|carrier| {
                carrier.uid != uid && carrier.fixed_at.is_some_and(|at| at.elapsed() < SILENCE_MAX)
            }),
        };
        if !is_taken {
            self.set_carrier(uid, notes, fix.is_some());
            self.unsaved.send_modify(|unsaved| {
                if let Some(Fix::New(at) | Fix::Standing(at)) = fix {
                    unsaved.position = Some((at, Instant::now(), notes.clone()));
                    unsaved.is_new |= matches!(fix, Some(Fix::New(_)));
                }
                unsaved.battery_pct = battery_pct;
            });
        }
        !is_taken
    }

    /// For the new point of an alert whose mayday is open.
    pub fn offer(&self, point: Position, notes: &Notes) {
        self.unsaved.send_modify(|unsaved| {
            (unsaved.position, unsaved.is_new) = (Some((point, Instant::now(), notes.clone())), true);
        });
    }

    pub fn hand_to(&self, uid: &str, notes: &Notes) {
        if !self.is_carrier(uid) {
            self.unsaved.send_replace(Unsaved::default());
            self.saved.send_replace(None);
        }
        self.set_carrier(uid, notes, true);
    }

    fn set_carrier(&self, uid: &str, notes: &Notes, has_fix: bool) {
        let fixed_at = has_fix.then(Instant::now);
        self.carrier.send_replace(Some(Carrier { uid: uid.to_owned(), notes: notes.clone(), fixed_at }));
    }

    pub fn is_carrier(&self, uid: &str) -> bool {
        self.carrier.borrow().as_ref().is_some_and(|carrier| carrier.uid == uid)
    }

    /// The connection with these notes has ended.
    pub fn leave(&self, notes: &Notes) {
        self.carrier.send_modify(|carrier| _ = carrier.take_if(|carrier| carrier.notes.is_same(notes)));
    }

    pub async fn carry(&self, node: &Node) {
        let (mut changes, mut takes_battery) = (self.unsaved.subscribe(), true);
        while changes.wait_for(|unsaved| unsaved.position.is_some() || unsaved.battery_pct.is_some()).await.is_ok() {
            let Unsaved { mut position, is_new, battery_pct } = self.unsaved.send_replace(Unsaved::default());
            if let Some((.., notes)) = position.take_if(|(at, ..)| !is_new && *self.saved.borrow() == Some(*at)) {
                notes.position(Ok(()));
            }
            if let Some((.., notes)) = position.take_if(|(_, at, _)| at.elapsed() > WAIT_MAX) {
                notes.position(Err("the radio was too slow to take it.".into()));
            }
            let (at, battery_pct) = (position.as_ref().map(|&(at, ..)| at), battery_pct.filter(|_| takes_battery));
            if at.is_none() && battery_pct.is_none() {
                continue;
            }
            let save = |battery_pct: Option<f64>| {
                let readings = battery_pct.map(|pct| ("battery_pct".to_owned(), pct)).into_iter().collect();
                let event = NewEvent { class: EventClass::Telemetry, position: at, readings, kind: None, text: None };
                node.call(Request::Emit { event, key: None })
            };
            let mut saved = save(battery_pct).await;
            if let (Err(error), Some(_), Some(_)) = (&saved, battery_pct, at)
                && code(error) == Some(ErrorCode::BadRequest)
            {
                warn!(%error, "trying positions without the battery");
                saved = save(None).await;
                takes_battery = saved.is_err();
            }
            let saved = saved.map(drop).inspect_err(|error| debug!(%error, "a position was not saved"));
            if at.is_some() {
                self.saved.send_replace(at.filter(|_| saved.is_ok()));
            }
            position.inspect(|(.., notes)| notes.position(saved.map_err(|error| format!("{error}."))));
            sleep(REPORT_GAP).await;
        }
    }
}
