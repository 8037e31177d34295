//! The maydays that the gateway has raised, and the repeats of them that it has not.
//!
//! A radio learns late that a unit has cleared its mayday, so an alert that seems a repeat may be a new call. No length of contact rules
//! that out, as any unit that ever held the mayday may be cut off with a clearing. So the repeat is held until the mayday ends, and raised
//! after all if the clearing is the older of the two. A mayday that the radio has lost with its disk is raised again too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use echelon_api::Position;
use echelon_daemon::CallError;
use serde::{Deserialize, Serialize};
use tokio::sync::watch::Sender;
use tokio::time::{Instant, sleep};

use super::Emergency;
use crate::cot::Alert;
use crate::feeds::End;
use crate::handset::Notes;
use crate::moment::Moment;
use crate::node::RETRY;
use crate::server::Gateway;
use crate::sight::{self, Fate, Listing, Sight};

const OVER_KEPT: usize = 256;
/// How long the notice that dates a clearing is waited for.
const NOTICE_WAIT: Duration = Duration::from_secs(5);
/// How long a radio that is in contact, but can't hear everyone, is given to get a mayday back from its neighbours.
const RETURN_WAIT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum State {
    Open,
    /// By its handset.
    Cancelled,
    Cleared,
    /// With the radio's disk. A later call stands for it.
    Lost,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    /// Of its mayday.
    pub id: String,
    /// Of its alert.
    pub uid: String,
    /// Of the last errand that it stands for.
    pub serial: u64,
    pub point: Option<Position>,
    /// Only an older memory has it. `Callers` takes it over.
    #[serde(skip_serializing)]
    pub caller: Option<String>,
    /// Whether no handset of this device has made it itself.
    #[serde(default)]
    pub is_passed_on: bool,
    /// The alert that raised it, while it is open.
    pub first: Option<Heard>,
    /// The last start of the node that is known to hold it as open.
    pub boot: String,
    /// Whether command may have had it. An older memory has no other record of its holders.
    pub has_had_contact: bool,
    /// The units that have been above the radio and in reach since it was saved. Each may have had it.
    #[serde(default)]
    pub holders: BTreeSet<String>,
    pub state: State,
    pub repeat: Option<Repeat>,
}

impl Call {
    pub fn end(&mut self, state: State) {
        (self.state, self.first) = (state, None);
    }

    /// Whether a unit that may have had it could have cleared it unheard. That unit is out of reach, or the radio has left it.
    pub fn may_be_cleared(&self, sight: &Sight) -> bool {
        (self.has_had_contact && !sight.reaches_command) || !self.holders.is_subset(&sight.in_reach)
    }

    /// What raises it again: the words that were confirmed, at the newest point.
    pub fn take_alert(&mut self) -> Option<Heard> {
        let mut heard = match (self.first.take(), self.repeat.take().map(|repeat| repeat.alert)) {
            (Some(first), Some(mut repeat)) if repeat.emergency.alert.position.is_some() => {
                let Alert { position, error_m, .. } = repeat.emergency.alert;
                repeat.emergency.alert = Alert { position, error_m, ..first.emergency.alert };
                repeat
            }
            (Some(first), Some(Heard { handset, notes, .. })) => Heard { handset, notes, ..first },
            (first, repeat) => first.or(repeat)?,
        };
        (heard.emergency.alert.uid, heard.emergency.is_passed_on) = (self.uid.clone(), self.is_passed_on);
        Some(heard)
    }
}

/// An alert that may have to be raised later.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heard {
    pub emergency: Emergency,
    pub handset: Option<String>,
    #[serde(skip)]
    pub notes: Notes,
    #[serde(default)]
    pub heard_at: Moment,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Repeat {
    #[serde(flatten)]
    alert: Heard,
    /// Since when its mayday has been out of the list.
    #[serde(skip)]
    unlisted_since: Option<Instant>,
}

impl Repeat {
    pub fn new(alert: Heard) -> Self {
        Self { alert, unlisted_since: None }
    }
}

/// Since when one start of the node has had a unit in reach.
#[derive(Default)]
struct Contact(Option<(String, Instant)>);

impl Contact {
    /// Whether a mayday that the node lacks would have come back by now, had it ever left.
    fn has_lasted(&mut self, sight: &Sight) -> bool {
        let reaches_any = !sight.in_reach.is_empty();
        self.0.take_if(|(boot, _)| *boot != sight.boot || !reaches_any);
        let since = reaches_any.then(|| self.0.get_or_insert_with(|| (sight.boot.clone(), Instant::now())).1);
        !sight.is_stale || since.is_some_and(|since| since.elapsed() > RETURN_WAIT)
    }
}

/// Oldest first.
pub struct Calls(pub Sender<Vec<Call>>);

impl Calls {
    pub fn find(&self, id: &str) -> Option<Call> {
        self.0.borrow().iter().find(|call| call.id == id).cloned()
    }

    pub fn of_alert(&self, uid: &str) -> Vec<Call> {
        self.0.borrow().iter().filter(|call| call.uid == uid).cloned().collect()
    }

    pub fn is_cancelled(&self, id: &str) -> bool {
        self.0.borrow().iter().any(|call| call.id == id && call.state == State::Cancelled)
    }

    /// Whether it was lost, and the calls that stand for it have ended.
    pub fn is_outlived(&self, id: &str) -> bool {
        let Some(call) = self.find(id) else { return false };
        let later = self.of_alert(&call.uid).into_iter().filter(|other| other.serial > call.serial);
        let states: Vec<_> = later.map(|other| other.state).filter(|&state| state != State::Lost).collect();
        call.state == State::Cancelled
            || (call.state == State::Lost && !states.is_empty() && !states.contains(&State::Open))
    }

    /// The uids of the alerts whose maydays are open, but not those that were only passed on.
    pub fn own_open_alerts(&self) -> Vec<String> {
        self.0
            .borrow()
            .iter()
            .filter(|call| call.state == State::Open && !call.is_passed_on)
            .map(|call| call.uid.clone())
            .collect()
    }

    pub fn put(&self, call: Call) {
        self.0.send_modify(|calls| {
            calls.retain(|other| other.id != call.id);
            calls.push(call);
            let is_over = |call: &Call| call.state != State::Open && call.repeat.is_none();
            let excess = calls.iter().filter(|call| is_over(call)).count().saturating_sub(OVER_KEPT);
            calls.extract_if(.., |call| is_over(call)).take(excess).for_each(drop);
        });
    }

    pub fn change(&self, is_meant: impl Fn(&Call) -> bool, change: impl FnMut(&mut Call)) {
        self.0.send_modify(|calls| calls.iter_mut().filter(|call| is_meant(call)).for_each(change));
    }

    pub async fn watch(&self, gateway: &Gateway) {
        let is_live = |call: &Call| call.state == State::Open || call.repeat.is_some();
        let mut contact = Contact::default();
        while self.0.subscribe().wait_for(|calls| calls.iter().any(is_live)).await.is_ok() {
            sleep(RETRY).await;
            let calls: Vec<_> = self.0.borrow().iter().filter(|call| is_live(call)).cloned().collect();
            if gateway.role.borrow().is_some() {
                // The next review tries again.
                _ = self.review(gateway, calls, &mut contact).await;
            }
        }
    }

    async fn review(&self, gateway: &Gateway, calls: Vec<Call>, contact: &mut Contact) -> Result<(), CallError> {
        let device = gateway.node_name();
        let own = Listing::of_unit(&gateway.node, &device).await?;
        let is_own = |call: &Call| !gateway.feeds.maydays.borrow().is_revoked(&call.id);
        let fates = own.fates(&gateway.node, calls.iter().map(|call| (&call.id, is_own(call), &call.boot))).await?;
        let has_caught_up = contact.has_lasted(&own.sight);
        let is_in_question = |call: &Call| call.repeat.is_some() && !own.has(&call.id);
        let notices = match calls.iter().any(is_in_question) {
            true => sight::notices(&gateway.node).await.unwrap_or_default(),
            false => Vec::new(),
        };
        let (mut due, mut lost) = (Vec::new(), BTreeMap::new());
        // Words that wait for the node are newer than any that it has lost, so they are saved first and then raised again below.
        let waiting =
            BTreeSet::from_iter(gateway.uplink.errands.0.borrow().emergencies().map(|each| each.alert.uid.clone()));
        // One that an errand has touched meanwhile waits for the next review.
        let is_as_read = |call: &Call| calls.iter().any(|read| (&read.id, read.serial) == (&call.id, call.serial));
        self.change(is_as_read, |call| {
            call.has_had_contact |= own.sight.reaches_command;
            call.holders.extend(own.sight.in_reach.iter().cloned());
            if own.has(&call.id) {
                if !own.sight.is_stale {
                    call.boot.clone_from(&own.sight.boot);
                }
                call.repeat.iter_mut().for_each(|repeat| repeat.unlisted_since = None);
                return;
            }
            let (fate, is_open) = (fates.get(&call.id), call.state == State::Open);
            let is_over = fate == Some(&Fate::Cleared);
            let is_called_off = gateway.uplink.errands.last_cancel(&call.uid, u64::MAX) > Some(call.serial);
            if is_open && is_over {
                call.end(State::Cleared);
            } else if is_open && fate == Some(&Fate::Missing) && has_caught_up && !is_called_off {
                if waiting.contains(&call.uid) {
                    return;
                }
                if let Some(alert) = call.take_alert() {
                    due.push(alert);
                    lost.insert(call.uid.clone(), call.serial);
                }
                call.end(State::Lost);
                gateway.feeds.maydays.send_modify(|board| board.end(&call.id, End::OutOfView));
            }
            let Some(repeat) = &mut call.repeat else { return };
            let notice = notices.iter().find(|notice| notice.clears.as_ref() == Some(&call.id));
            let is_by_unit = notice.is_some() || own.list.cleared.iter().any(|cleared| cleared.id == call.id);
            let is_new_call = match notice.and_then(|notice| notice.age_ms) {
                Some(age_ms) => Duration::from_millis(age_ms) > repeat.alert.heard_at.least_age(),
                // The radio's own clearings take no time to reach it.
                None if is_over && !is_by_unit && call.boot == own.sight.boot => false,
                None if repeat.unlisted_since.get_or_insert_with(Instant::now).elapsed() < NOTICE_WAIT => return,
                None => true,
            };
            due.extend(call.repeat.take().filter(|_| is_new_call && !is_called_off).map(|repeat| repeat.alert));
        });
        // Command goes by the newest, so the caller's last words follow those that were lost.
        for (uid, serial) in lost {
            let later =
                self.of_alert(&uid).into_iter().filter(|call| call.state == State::Open && call.serial > serial);
            due.extend(later.max_by_key(|call| call.serial).and_then(|mut call| call.take_alert()));
        }
        for Heard { emergency, handset, notes, heard_at } in due {
            gateway.uplink.errands.raise_again(gateway, emergency, handset, notes, heard_at);
        }
        Ok(())
    }
}
