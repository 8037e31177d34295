//! Saves the device's position and battery, as one of its handsets gives them.

mod dating;
mod presence;
mod standing;

use std::time::Duration;

use echelon_api::{ErrorCode, EventClass, Mayday, NewEvent, Position, Request};
use tokio::sync::watch::Sender;
use tokio::time::sleep;
use tracing::{debug, warn};

pub use self::presence::Presence;
pub use self::standing::Placing;
use self::standing::{Standing, Verdict};
use super::Right;
use crate::feeds::publish;
use crate::handset::Notes;
use crate::moment::Moment;
use crate::node::{Node, ask, code};
use crate::places::SILENCE_MAX;
use crate::sight;

/// The radios are sized for one event a second from each device.
const REPORT_GAP: Duration = Duration::from_secs(1);
/// A position does not wait longer for the node: saved late, it would look fresher than it is.
const WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Fix {
    New(Position),
    /// Placed by hand, and reported before. It is saved only for the handset that speaks for the device, if it is later than
    /// the node's position, or there is none.
    Standing(Position),
    /// Measured, and reported before.
    Repeated,
}

pub struct Sample {
    pub fix: Option<Fix>,
    pub error_m: Option<f64>,
    pub is_by_hand: bool,
    /// How old the fix was when it came, if that is known.
    pub lag: Option<Duration>,
    pub battery_pct: Option<f64>,
}

pub enum Refusal {
    /// Another handset speaks for the device.
    Taken,
    /// A caller with no name does, and this may be that one.
    Unproved,
    /// Another has given a position since this one was placed by hand.
    Outdated,
}

/// Only the newest of each waits.
#[derive(Default)]
struct Unsaved {
    position: Option<(Position, Moment, Notes)>,
    error_m: Option<f64>,
    /// Whether it was placed by hand, or is the point of an alert, which may be any that the app has.
    is_estimated: bool,
    /// Whether the position is saved even if the last one was the same.
    is_new: bool,
    lag: Option<Duration>,
    /// Whether it is that of a handset whose call is open.
    is_callers: bool,
    battery_pct: Option<f64>,
}

#[derive(Default)]
pub struct Positions {
    /// A device is in one place, so one handset speaks for it. Once that has lost its fix, left or fallen silent, another takes
    /// over with a new fix.
    pub carrier: Sender<Option<String>>,
    pub presence: Sender<Presence>,
    pub placing: Sender<Placing>,
    /// The handsets whose position the node may hold: the last whose was saved, and up to two that were tried since.
    pub givers: Sender<Vec<String>>,
    /// The carrier's connection, and when it sent its last report, if that had a fix and was not a standing point.
    fixed: Sender<Option<(Notes, Moment)>>,
    unsaved: Sender<Unsaved>,
}

impl Positions {
    pub fn new(carrier: Option<String>, presence: Presence, placing: Placing, givers: Vec<String>) -> Self {
        Self {
            carrier: Sender::new(carrier),
            presence: Sender::new(presence),
            placing: Sender::new(placing),
            givers: Sender::new(givers),
            ..Self::default()
        }
    }

    pub fn report(
        &self,
        uid: &str,
        Sample { fix, error_m, is_by_hand, lag, battery_pct }: Sample,
        right: Right,
        notes: &Notes,
    ) -> Result<(), Refusal> {
        let is_held =
            !self.is_carrier(uid) && self.fixed.borrow().as_ref().is_some_and(|(_, at)| at.least_age() < SILENCE_MAX);
        if right == Right::Unproved {
            return Err(Refusal::Unproved);
        }
        if right == Right::None || (right == Right::Equal && is_held) {
            return Err(Refusal::Taken);
        }
        if right == Right::Sole || self.is_carrier(uid) || matches!(fix, Some(Fix::New(_))) {
            self.set_carrier(uid, notes, matches!(fix, Some(Fix::New(_) | Fix::Repeated)));
        } else if matches!(fix, Some(Fix::Standing(_))) {
            return Err(Refusal::Outdated);
        }
        if matches!(fix, Some(Fix::New(_))) {
            publish(&self.placing, if is_by_hand { Placing::now() } else { Placing::default() });
            self.change_presence(|presence| presence.is_by_hand = is_by_hand);
        }
        self.unsaved.send_modify(|unsaved| {
            if let Some(Fix::New(at) | Fix::Standing(at)) = fix {
                unsaved.position = Some((at, Moment::now(), notes.clone()));
                (unsaved.lag, unsaved.error_m, unsaved.is_estimated) = (lag, error_m, is_by_hand);
                unsaved.is_callers = right == Right::Sole;
                unsaved.is_new |= matches!(fix, Some(Fix::New(_)));
            }
            unsaved.battery_pct = battery_pct;
        });
        Ok(())
    }

    /// For the new point of an alert whose mayday is open.
    pub fn offer(&self, point: Position, error_m: Option<f64>, lag: Option<Duration>, notes: &Notes) {
        self.unsaved.send_modify(|unsaved| {
            // The report of the same point says more of it.
            if unsaved.is_new && unsaved.position.as_ref().is_some_and(|&(waiting, ..)| waiting == point) {
                return;
            }
            (unsaved.lag, unsaved.error_m, unsaved.is_estimated) = (lag, error_m, true);
            (unsaved.position, unsaved.is_new) = (Some((point, Moment::now(), notes.clone())), true);
        });
    }

    /// For a handset that calls. What another has given and is not yet saved must not follow the mayday.
    pub fn hand_to(&self, uid: &str, notes: &Notes) {
        if !self.is_carrier(uid) {
            self.unsaved.send_replace(Unsaved::default());
        }
        self.set_carrier(uid, notes, false);
    }

    /// A connection's handset has turned out to be `uid`, and not the tracker whose reports came first on it.
    pub fn rename(&self, uid: &str, notes: &Notes) {
        if self.fixed.borrow().as_ref().is_some_and(|(carriers, _)| carriers.is_same(notes)) {
            self.hand_to(uid, notes);
        }
    }

    fn set_carrier(&self, uid: &str, notes: &Notes, has_fix: bool) {
        if !self.is_carrier(uid) {
            publish(&self.placing, Placing::now());
        }
        publish(&self.carrier, Some(uid.to_owned()));
        self.change_presence(Presence::hear);
        self.fixed.send_replace(has_fix.then(|| (notes.clone(), Moment::now())));
    }

    fn change_presence(&self, change: impl FnOnce(&mut Presence)) {
        self.presence.send_if_modified(|presence| {
            let before = *presence;
            change(presence);
            *presence != before
        });
    }

    /// The carrier, unless it had gone long before any call of the radio's holder.
    pub fn present_carrier(&self) -> Option<String> {
        self.carrier.borrow().clone().filter(|_| !self.presence.borrow().is_gone)
    }

    /// `calls` are the holder's open maydays, and `connected` the handsets that are.
    pub fn review_carrier(&self, calls: &[&Mayday], connected: &[String]) {
        match self.present_carrier() {
            Some(carrier) if connected.contains(&carrier) => self.change_presence(Presence::hear),
            Some(_) => self.change_presence(|presence| presence.is_gone = presence.was_gone_at(calls)),
            None => {}
        }
    }

    pub fn is_carrier(&self, uid: &str) -> bool {
        self.carrier.borrow().as_deref() == Some(uid)
    }

    /// Whether the node's position may be that of a handset other than this one.
    pub fn may_be_anothers(&self, handset: Option<&String>) -> bool {
        self.givers.borrow().iter().any(|giver| Some(giver) != handset)
    }

    /// For a write that has this handset's position.
    pub async fn give<T, E>(&self, giver: Option<&String>, write: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let Some(giver) = giver else { return write.await };
        self.givers.send_if_modified(|givers| {
            let is_new = givers.len() < 3 && !givers.contains(giver);
            givers.extend(is_new.then(|| giver.clone()));
            is_new
        });
        write.await.inspect(|_| publish(&self.givers, vec![giver.clone()]))
    }

    /// The connection with these notes has ended.
    pub fn leave(&self, notes: &Notes) {
        self.fixed.send_modify(|fixed| _ = fixed.take_if(|(carriers, _)| carriers.is_same(notes)));
    }

    /// The node has a point that `giver` gave as the carrier.
    fn settle(&self, giver: &Option<String>) {
        if *self.carrier.borrow() == *giver && !self.unsaved.borrow().is_new {
            self.placing.send_if_modified(|placing| std::mem::take(&mut placing.is_owed));
        }
    }

    pub async fn carry(&self, node: &Node, source: &str) {
        let (mut changes, mut takes_battery, mut standing) = (self.unsaved.subscribe(), true, Standing::default());
        while changes.wait_for(|unsaved| unsaved.position.is_some() || unsaved.battery_pct.is_some()).await.is_ok() {
            let Unsaved { mut position, error_m, is_estimated, is_new, lag, is_callers, battery_pct } =
                self.unsaved.send_replace(Unsaved::default());
            let giver = self.carrier.borrow().clone();
            if let Some((at, _, notes)) = position.as_ref().filter(|_| !is_new) {
                let placing = *self.placing.borrow();
                // A node that does not answer is taken to be as it was.
                let unknown = if placing.is_owed { Verdict::Save } else { Verdict::Settled };
                let outcome = match standing.judge(node, *at, placing, is_callers).await.unwrap_or(unknown) {
                    Verdict::Save => None,
                    Verdict::Withheld(why) => Some(Err(why.to_owned())),
                    Verdict::Settled => {
                        self.settle(&giver);
                        Some(Ok(()))
                    }
                };
                if let Some(outcome) = outcome {
                    notes.position(outcome);
                    position = None;
                }
            }
            if let Some((.., notes)) = position.take_if(|(_, at, _)| at.least_age() > WAIT_MAX) {
                notes.position(Err("the radio was too slow to take it.".into()));
            }
            let (at, battery_pct) = (position.as_ref().map(|&(at, ..)| at), battery_pct.filter(|_| takes_battery));
            if at.is_none() && battery_pct.is_none() {
                continue;
            }
            // The machine may fall asleep before the node reads the request.
            let [uptime_ms, latest_uptime_ms] = match &position {
                Some((_, heard, _)) => dating::uptimes(node, *heard, lag).await.map(Some),
                None => [None; 2],
            };
            let save = |battery_pct: Option<f64>| {
                let readings = battery_pct.map(|pct| ("battery_pct".to_owned(), pct)).into_iter().collect();
                let event = NewEvent {
                    position: at,
                    error_m,
                    estimated: is_estimated,
                    source: Some(source.to_owned()),
                    uptime_ms,
                    latest_uptime_ms,
                    readings,
                    ..NewEvent::new(EventClass::Telemetry)
                };
                self.give(at.and(giver.as_ref()), async { ask!(node, Request::Emit { event, key: None } => Emitted) })
            };
            standing.last_sent = at.or(standing.last_sent);
            let mut saved = save(battery_pct).await;
            if let (Err(error), Some(_), Some(_)) = (&saved, battery_pct, at)
                && code(error) == Some(ErrorCode::BadRequest)
            {
                warn!(%error, "trying positions without the battery");
                saved = save(None).await;
                takes_battery = saved.is_err();
            }
            let saved = match saved.inspect_err(|error| debug!(%error, "a position was not saved")) {
                Ok(emitted) if emitted.ignored.iter().any(|why| why == NewEvent::POSITION_IS_KEPT) => {
                    Err(format!("{}. Your emergencies are still sent.", NewEvent::POSITION_IS_KEPT))
                }
                saved => saved.map(drop).map_err(|error| format!("{error}.")),
            };
            if let Some(at) = at {
                if saved.is_ok() {
                    self.settle(&giver);
                }
                let boot = if saved.is_ok() { sight::boot(node).await.ok() } else { None };
                standing.settled = boot.map(|boot| (at, boot));
            }
            position.inspect(|(.., notes)| notes.position(saved));
            sleep(REPORT_GAP).await;
        }
    }
}
