//! The writes that wait for the node. Each stays until it is saved or refused for good, even if its handset has gone.

use std::collections::HashMap;
use std::time::Duration;

use echelon_api::{Answer, ApiError, Command, Duty, ErrorCode, Given, NewMessage, Position, Request, Tallies};
use echelon_daemon::CallError;
use serde::{Deserialize, Serialize};
use tokio::sync::watch::Sender;
use tokio::time::{Instant, timeout};
use tracing::warn;

use super::emergencies::{self, Emergency};
use super::{answers, reports};
use crate::cot::{Item, ItemClass};
use crate::handset::Notes;
use crate::moment::Moment;
use crate::node::{RETRY, ask, code, may_pass};
use crate::revocations::Standing;
use crate::server::Gateway;
use crate::words;

const WAITING_MAX: usize = 256;
/// What takes longer to come from a handset has been held up.
const DELAY_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub enum Errand {
    Raise(Emergency),
    /// With the uids that may be its alert's.
    Cancel(Vec<String>),
    /// With its reason.
    Answer(Command, Answer, #[serde(default)] Option<String>),
    Say(NewMessage),
    SetDuty(Duty),
    /// With the call sign of its sender.
    Report(Item, Option<String>),
}

impl Errand {
    /// The lowest goes first.
    fn rank(&self) -> u8 {
        match self {
            Self::Raise(_) | Self::Cancel(_) => 0,
            Self::Report(item, _) if item.class == ItemClass::Casevac => 1,
            Self::Answer(..) => 2,
            Self::Say(_) | Self::SetDuty(_) => 3,
            Self::Report(..) => 4,
        }
    }

    /// Whether only the radio's own holder can say it.
    fn is_holders_word(&self) -> bool {
        matches!(self, Self::Answer(..) | Self::Say(_) | Self::SetDuty(_))
    }

    fn subjects(&self) -> &[String] {
        std::slice::from_ref(match self {
            Self::Cancel(uids) => return uids,
            Self::SetDuty(_) => return &[],
            Self::Raise(emergency) => &emergency.alert.uid,
            Self::Answer(order, ..) => &order.id,
            Self::Say(message) => &message.to,
            Self::Report(item, _) => &item.uid,
        })
    }

    /// Whether the two must be saved in the order in which they came.
    fn is_related(&self, other: &Self) -> bool {
        matches!((self, other), (Self::SetDuty(_), Self::SetDuty(_)))
            || (self.rank() == other.rank() && self.subjects().iter().any(|subject| other.subjects().contains(subject)))
    }

    /// Whether saving either does for both, if they are related.
    fn repeats(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Raise(one), Self::Raise(other)) => one.words() == other.words(),
            (Self::Cancel(one), Self::Cancel(other)) => one == other,
            (Self::Report(one, one_from), Self::Report(other, other_from)) => (one, one_from) == (other, other_from),
            _ => false,
        }
    }

    fn name(&self) -> String {
        match self {
            Self::Raise(_) => "your emergency".into(),
            Self::Cancel(_) => "the cancelling of your emergency".into(),
            Self::SetDuty(duty) => format!("your going {}", words::shift(*duty)),
            Self::Say(message) if message.to.starts_with(crate::handset::UID_PREFIX) => "your message".into(),
            Self::Say(message) => format!("your message to {}", message.to),
            Self::Answer(order, ..) => format!("your answer to order {}", words::number(order)),
            Self::Report(item, _) => reports::label(item),
        }
    }
}

/// When and where a handset's holder said something, and after what.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// How long it took to reach the gateway, as far as the handset's clock shows.
    pub delay: Duration,
    pub position: Option<Position>,
    /// This and the next are as in an answer's `given`.
    pub seen: Option<String>,
    pub follows: Vec<String>,
}

impl Origin {
    fn is_blank(&self) -> bool {
        *self == Self::default()
    }

    pub fn was_held_up(&self) -> bool {
        self.delay > DELAY_MAX
    }
}

/// Whom an errand is from.
#[derive(Default)]
pub struct Giver {
    pub handset: Option<String>,
    pub notes: Notes,
    /// Its certificate, if that has not been checked.
    pub unchecked: Option<String>,
    pub origin: Origin,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Waiting {
    /// Its place among all that have come.
    pub serial: u64,
    /// The idempotency key of each of its tries.
    pub key: String,
    errand: Errand,
    pub handset: Option<String>,
    /// The fingerprint of its handset's certificate, if that had not been checked.
    #[serde(default)]
    unchecked: Option<String>,
    /// Whether it has been sent again while it waited, and whether from another place.
    pub is_repeated: bool,
    pub has_moved: bool,
    #[serde(default, skip_serializing_if = "Origin::is_blank")]
    pub origin: Origin,
    /// For a change of duty, the version of the node's duty when it came.
    #[serde(default)]
    pub follows_version: Option<u32>,
    /// Whether a going off shift waited when it came, and so may have been saved since.
    #[serde(default)]
    follows_own: bool,
    #[serde(skip)]
    pub notes: Notes,
    #[serde(default)]
    pub heard_at: Moment,
    /// Whether the gateway raises it by itself, for an alert that came earlier.
    #[serde(skip)]
    pub is_late: bool,
    /// Whether it came before the gateway started.
    #[serde(skip, default = "yes")]
    pub is_from_disk: bool,
    /// Set once it has failed.
    #[serde(skip)]
    retry_at: Option<Instant>,
}

/// It can't follow from the event alone: an alert that is sent again after a clearing is a new call.
fn new_key() -> String {
    format!("tak-{:x}", rand::random::<u128>())
}

fn yes() -> bool {
    true
}

impl Waiting {
    pub fn has_waited(&self) -> bool {
        self.is_from_disk || self.retry_at.is_some()
    }

    /// Whether it was surely said after something of this age.
    fn is_newer_than(&self, age_ms: u64) -> bool {
        Duration::from_millis(age_ms)
            .checked_sub(self.origin.delay)
            .is_some_and(|age| self.heard_at.is_surely_within(age))
    }

    /// Tells the handset how it has ended.
    fn say(&self, gateway: &Gateway, text: String) {
        if self.has_waited() || self.origin.was_held_up() || self.is_late {
            self.post(gateway, text)
        } else {
            self.notes.say(text)
        }
    }

    pub fn refuse(&self, gateway: &Gateway, subject: &str, why: &str) {
        self.notes.refusal(subject, why).into_iter().for_each(|text| self.say(gateway, text));
    }

    /// Says it on any later connection of the handset too, until it is known to have arrived.
    fn post(&self, gateway: &Gateway, text: String) {
        self.notes.say(&text);
        self.handset.iter().for_each(|uid| gateway.post.send(uid, text.clone(), &self.notes));
    }
}

/// One try to save an errand.
pub struct Attempt<'a> {
    pub gateway: &'a Gateway,
    pub waiting: &'a Waiting,
    pub device: String,
}

impl Attempt<'_> {
    /// Tells the handset how it has ended.
    pub fn say(&self, text: String) {
        self.waiting.say(self.gateway, text);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Queue {
    /// Oldest first.
    waiting: Vec<Waiting>,
    count: u64,
}

impl Queue {
    pub fn emergencies(&self) -> impl Iterator<Item = &Emergency> {
        self.waiting.iter().filter_map(|waiting| match &waiting.errand {
            Errand::Raise(emergency) => Some(emergency),
            _ => None,
        })
    }
}

pub struct Errands(pub Sender<Queue>);

impl Errands {
    pub fn add(&self, gateway: &Gateway, errand: Errand, giver: Giver) {
        self.insert(gateway, errand, giver, None);
    }

    pub fn raise_again(
        &self,
        gateway: &Gateway,
        emergency: Emergency,
        handset: Option<String>,
        notes: Notes,
        heard_at: Moment,
    ) {
        self.insert(gateway, Errand::Raise(emergency), Giver { handset, notes, ..Giver::default() }, Some(heard_at));
    }

    /// `earlier` is when it was heard, if that is not now.
    fn insert(&self, gateway: &Gateway, errand: Errand, giver: Giver, earlier: Option<Moment>) {
        let Giver { handset, notes, unchecked, mut origin } = giver;
        let (heard_at, key) = (earlier.unwrap_or_else(Moment::now), new_key());
        self.0.send_modify(|Queue { waiting: queue, count }| {
            if let Errand::Answer(order, ..) = &errand {
                gateway.uplink.answers.note(&order.id, &handset, &key, &mut origin);
                // One from the disk may wait for the radio to catch up, and this one replaces it, unless it may be a thief's or the older.
                let is_replaced = |earlier: &mut Waiting| {
                    unchecked.is_none()
                        && !origin.was_held_up()
                        && earlier.is_from_disk
                        && earlier.errand.is_related(&errand)
                };
                let replaced = Vec::from_iter(queue.extract_if(.., is_replaced).map(|earlier| earlier.key));
                origin.follows = replaced.into_iter().chain(origin.follows).take(Given::FOLLOWS_MAX).collect();
            }
            let is_prompt_duty = matches!(errand, Errand::SetDuty(_)) && !origin.was_held_up();
            let follows_version = gateway.uplink.duty_version.borrow().filter(|_| is_prompt_duty);
            match queue.iter_mut().rfind(|earlier| earlier.errand.is_related(&errand)) {
                Some(last) if earlier.is_none() && last.errand.repeats(&errand) && last.notes.is_same(&notes) => {
                    if let (Errand::Raise(before), Errand::Raise(Emergency { alert, .. })) = (&last.errand, &errand) {
                        last.has_moved |=
                            alert.position.is_some_and(|at| emergencies::is_far(at, before.alert.position));
                    }
                    // It now covers the maydays that were raised while it waited, too.
                    if matches!(errand, Errand::Cancel(_)) {
                        *count += 1;
                        last.serial = *count;
                    }
                    // An app sends a report again by itself, which makes its words no newer.
                    if !matches!(errand, Errand::Report(..)) {
                        last.heard_at = heard_at;
                    }
                    (last.errand, last.is_repeated) = (errand, true);
                }
                _ => {
                    *count += 1;
                    let follows_own =
                        queue.iter().any(|earlier| matches!(earlier.errand, Errand::SetDuty(Duty { on: false })));
                    queue.push(Waiting {
                        follows_own,
                        serial: *count,
                        key,
                        errand,
                        handset,
                        unchecked,
                        is_repeated: false,
                        has_moved: false,
                        origin,
                        follows_version,
                        notes,
                        heard_at,
                        is_late: earlier.is_some(),
                        is_from_disk: false,
                        retry_at: None,
                    });
                }
            }
            if queue.len() > WAITING_MAX {
                let dropped = queue.remove(least_urgent(queue));
                let why = format!("{}. Too much is waiting for the radio. Use voice.", dropped.errand.name());
                match &dropped.errand {
                    Errand::Report(item, _) if item.class == ItemClass::Marker => {
                        dropped.refuse(gateway, &item.uid, &why)
                    }
                    _ => dropped.post(gateway, format!("NOT SENT: {why}")),
                }
            }
        });
    }

    /// The serial of the last cancel of this alert that waits, of those that came before `serial`.
    pub fn last_cancel(&self, uid: &String, serial: u64) -> Option<u64> {
        let queue = self.0.borrow();
        let earlier = queue.waiting.iter().filter(|waiting| waiting.serial < serial);
        let cancels = earlier.filter(|waiting| matches!(&waiting.errand, Errand::Cancel(uids) if uids.contains(uid)));
        cancels.map(|waiting| waiting.serial).max()
    }

    /// Whether a related one has come after it, with the same certificate or one that had been checked.
    pub fn is_followed(&self, Waiting { serial, errand, unchecked, handset, .. }: &Waiting) -> bool {
        let is_later = |other: &Waiting| {
            other.serial > *serial
                && (other.unchecked.is_none() || other.unchecked == *unchecked)
                && (other.handset == *handset || !other.origin.was_held_up())
        };
        self.0.borrow().waiting.iter().any(|other| is_later(other) && other.errand.is_related(errand))
    }

    pub fn drop_words(&self, gateway: &Gateway, why: &str) {
        self.0.send_modify(|queue| {
            for dropped in queue.waiting.extract_if(.., |waiting| waiting.errand.is_holders_word()) {
                dropped.post(gateway, format!("NOT SENT: {}. {why}", dropped.errand.name()));
            }
        });
    }

    pub async fn carry(&self, gateway: &Gateway) {
        let mut changes = self.0.subscribe();
        while changes.wait_for(|queue| !queue.waiting.is_empty()).await.is_ok() {
            let next = next(&changes.borrow_and_update().waiting).cloned();
            let Some(waiting) = next else {
                _ = timeout(RETRY, changes.changed()).await;
                continue;
            };
            let outcome = save(gateway, &waiting).await;
            let count = self.0.borrow().count;
            if outcome.is_err() && self.0.borrow().waiting.iter().any(|waiting| waiting.retry_at.is_none()) {
                // Their handsets are about to be promised more tries.
                gateway.memory.flush().await;
            }
            self.settle(gateway, &waiting, outcome, count);
        }
    }

    /// Those after the serial `kept` may not be on disk yet.
    fn settle(&self, gateway: &Gateway, tried: &Waiting, outcome: Result<(), CallError>, kept: u64) {
        self.0.send_modify(|Queue { waiting: queue, .. }| match outcome {
            Err(error) if may_pass(&error) => {
                // A node that gives no answer would give none to the others, and a holder's choice waits behind an earlier one.
                let is_held_too = |waiting: &Waiting| {
                    code(&error).is_none()
                        || (tried.errand.is_holders_word() && waiting.errand.is_related(&tried.errand))
                };
                for waiting in queue
                    .iter_mut()
                    .filter(|waiting| waiting.key == tried.key || (is_held_too(waiting) && waiting.serial <= kept))
                {
                    if waiting.retry_at.replace(Instant::now() + RETRY).is_none() {
                        let name = waiting.errand.name();
                        warn!(%error, what = name, "not saved yet");
                        waiting.notes.say(format!("NOT SENT YET: {name}: {error}. Still trying. Use voice."));
                    }
                }
            }
            Ok(()) => queue.retain_mut(|waiting| {
                // An alert that came again during the try may be from a new place, and a cancel may cover more.
                let is_again = waiting.key == tried.key
                    && waiting.heard_at != tried.heard_at
                    && matches!(waiting.errand, Errand::Raise(_) | Errand::Cancel(_));
                if is_again {
                    (waiting.key, waiting.retry_at) = (new_key(), None);
                }
                waiting.key != tried.key
            }),
            Err(error) => {
                queue.retain(|waiting| waiting.key != tried.key);
                let name = tried.errand.name();
                warn!(%error, what = name, "the node refused");
                tried.post(gateway, format!("NOT SENT: the radio refused {name}: {error}. Use voice."));
            }
        });
    }
}

/// One that keeps failing holds up only those that are related to it.
fn next(queue: &[Waiting]) -> Option<&Waiting> {
    let ready = queue.iter().filter(|waiting| {
        waiting.retry_at.is_none_or(|at| at <= Instant::now()) && !queue.iter().any(|other| goes_before(other, waiting))
    });
    ready.min_by_key(|waiting| (waiting.errand.rank(), waiting.retry_at))
}

/// Related errands keep their order, but nothing waits behind a cancel that is in trouble.
fn goes_before(one: &Waiting, other: &Waiting) -> bool {
    let is_in_trouble = one.has_waited() || other.has_waited();
    one.errand.is_related(&other.errand)
        && match (&one.errand, &other.errand) {
            (Errand::Raise(_), Errand::Cancel(_)) if is_in_trouble => true,
            (Errand::Cancel(_), Errand::Raise(_)) if is_in_trouble => false,
            (Errand::Cancel(_), Errand::Cancel(_)) => false,
            _ => one.serial < other.serial,
        }
}

/// Of the last rank, the newest of the handset that has the most waiting.
fn least_urgent(queue: &[Waiting]) -> usize {
    let mut counts = HashMap::<_, usize>::new();
    queue.iter().for_each(|waiting| *counts.entry(&waiting.handset).or_default() += 1);
    let ranked = queue.iter().enumerate().max_by_key(|(_, waiting)| (waiting.errand.rank(), counts[&waiting.handset]));
    ranked.map_or(0, |(index, _)| index)
}

/// A node dates a message or a report by when it saves it, so its words must tell of a wait here.
pub fn lateness(heard_at: Moment) -> String {
    if heard_at.is_surely_within(crate::handset::FRESH_FOR) {
        String::new()
    } else if heard_at.is_surely_within(Duration::MAX) {
        format!("({} min late) ", heard_at.least_age().as_secs().div_ceil(60))
    } else {
        "(from before a restart) ".to_owned()
    }
}

/// Only the version or the age of the node's duty can show that an `off` is the earlier.
async fn may_have_gone_off_since(Attempt { gateway, waiting, .. }: &Attempt<'_>) -> Result<bool, CallError> {
    let Tallies { duty_version, duty_age_ms, .. } = answers::tallies(&gateway.node).await?;
    let is_earlier =
        duty_version == waiting.follows_version || duty_age_ms.is_some_and(|age_ms| waiting.is_newer_than(age_ms));
    Ok(!is_earlier && !waiting.follows_own && ask!(gateway.node, Request::Status => Status)?.off_shift)
}

/// For a change of duty that was held up on its way here, or lay unread. The node's age of its duty is of its present start.
async fn is_duty_overtaken(duty: Duty, Attempt { gateway, waiting, .. }: &Attempt<'_>) -> Result<bool, CallError> {
    let age_ms = answers::tallies(&gateway.node).await?.duty_age_ms;
    let status = ask!(gateway.node, Request::Status => Status)?;
    Ok(status.off_shift == duty.on && !waiting.is_newer_than(age_ms.unwrap_or(status.uptime_ms)))
}

async fn save(gateway: &Gateway, waiting: &Waiting) -> Result<(), CallError> {
    let role = gateway.role.borrow().clone();
    let device = role.ok_or_else(|| CallError::Unreachable("it has not answered yet".into()))?.name;
    let attempt = Attempt { gateway, waiting, device };
    if waiting.errand.is_holders_word() || matches!(waiting.errand, Errand::Cancel(_)) {
        let refuse = |code, why| Err(CallError::Refused(ApiError::new(code, why)));
        match gateway.standing(waiting.unchecked.as_ref()) {
            Standing::Unconfirmed if matches!(waiting.errand, Errand::Cancel(_)) => {
                return refuse(ErrorCode::CatchingUp, words::UNCONFIRMED);
            }
            Standing::Good | Standing::Unconfirmed => {}
            Standing::Unchecked => return refuse(ErrorCode::CatchingUp, words::UNCHECKED),
            Standing::Revoked => return refuse(ErrorCode::Forbidden, "your certificate is revoked"),
        }
    }
    match &waiting.errand {
        Errand::Raise(emergency) => emergency.raise(&attempt).await,
        Errand::Cancel(uids) => emergencies::cancel(uids, &attempt).await,
        Errand::Report(item, from) => gateway.uplink.reports.save(item, from.as_deref(), &attempt).await,
        Errand::Answer(order, reply, reason) => answers::save(order, *reply, reason.clone(), &attempt).await,
        // The holder may have gone back on shift meanwhile, of which a radio that is on shift keeps no trace.
        Errand::SetDuty(Duty { on: false }) if waiting.has_waited() => {
            if !ask!(gateway.node, Request::Status => Status)?.off_shift {
                attempt.say(
                    "NOT SENT: your going off shift had to wait, and may be out of date. If it still holds, say it again.".into(),
                );
            }
            Ok(())
        }
        Errand::SetDuty(_) if waiting.has_waited() && may_have_gone_off_since(&attempt).await? => {
            attempt.say(
                "NOT SENT: your going on shift had to wait, and the radio may have been put off shift since. If you are on shift, say it again.".into(),
            );
            Ok(())
        }
        Errand::SetDuty(duty) if waiting.origin.was_held_up() && is_duty_overtaken(*duty, &attempt).await? => {
            attempt.say(format!(
                "NOT SENT: your going {} came late, and the radio may have been told otherwise since. If it still holds, say it again.",
                words::shift(*duty)
            ));
            Ok(())
        }
        Errand::SetDuty(duty) => {
            gateway.node.call(Request::SetDuty(*duty)).await?;
            attempt.say(format!("Saved on the radio: you are {}. Orders reach you either way.", words::shift(*duty)));
            Ok(())
        }
        Errand::Say(NewMessage { to, text }) => {
            let unit = crate::handset::unit_of_room(gateway, to).filter(|_| gateway.is_device());
            let is_checked = gateway.standing(waiting.unchecked.as_ref()) == Standing::Good;
            let text = if is_checked { text.clone() } else { format!("{} {text}", words::UNCHECKED_MARK) };
            let (to, (text, loss)) =
                (unit.as_ref().unwrap_or(to), super::shortened(lateness(waiting.heard_at) + &text));
            let (message, key) = (NewMessage { to: to.clone(), text }, Some(waiting.key.clone()));
            match gateway.node.call(Request::Say { message, key }).await {
                // An earlier try was saved, when it was less late.
                Err(error) if code(&error) == Some(ErrorCode::Conflict) && waiting.has_waited() => {}
                outcome => _ = outcome?,
            }
            attempt.say(format!("Saved on the radio: your message to {to}.{loss}"));
            Ok(())
        }
    }
}
