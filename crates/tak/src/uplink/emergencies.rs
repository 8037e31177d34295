//! Opens and clears the maydays of alerts. When in doubt, it opens one and clears none.

use std::cmp::Reverse;
use std::time::Duration;

use echelon_api::{
    Apart, ApiError, Clearing, ErrorCode, Mayday, NewEvent, Position, Request, Stale, UnitQuery, Unplaced,
};
use echelon_daemon::CallError;
use serde::{Deserialize, Serialize};
use tracing::info;

use super::calls::{Call, Heard, Repeat, State};
use super::errands::Attempt;
use super::{coordinates, fitted};
use crate::cot::Alert;
use crate::feeds::End;
use crate::fingerprint;
use crate::node::{Node, ask, code};
use crate::sight::Listing;

/// An alert that has waited this long for the node no longer says where its sender is.
const LATE: Duration = Duration::from_secs(15);
/// New words in an alert open another mayday, but a beacon whose words always change must not fill command's list.
const OPEN_PER_ALERT_MAX: usize = 8;
/// For the points and the tag at the end of the text.
const ENDING_BYTES_MAX: usize = 96;
const TAG_START: &str = "(TAK ";
const WAS_AT: &str = " Was at ";
/// About 50 m, which is more than a receiver wanders while it stands still.
const SAME_PLACE_DEGREES: f64 = 0.0005;

#[derive(Clone, Serialize, Deserialize)]
pub struct Emergency {
    pub alert: Alert,
    /// The handset that is at its point now, if that is one of this device's. The node would take the point for the
    /// device's position, so otherwise it goes in the text.
    pub caller: Option<String>,
    /// The uid under which its first part was raised, if it stalled on its way.
    pub first_part: Option<String>,
    /// Whether it is another handset's or a casualty's, or came while another caller gave the device's position. It then gives no one
    /// that position, and its mayday stays at its point.
    #[serde(default)]
    pub is_passed_on: bool,
}

impl Emergency {
    /// What makes it the same emergency, and what to tell its sender of any loss.
    pub fn words(&self) -> (String, &'static str) {
        let Alert { what, callsign, remarks, is_damaged, .. } = &self.alert;
        let colon = if remarks.is_empty() { "" } else { ": " };
        let text = format!("{what} from {}{colon}{remarks}", callsign.as_deref().unwrap_or("a handset"));
        fitted(text, ENDING_BYTES_MAX, *is_damaged)
    }

    /// Whether a mayday of this alert has all its words.
    fn is_said_by(&self, mayday: &Mayday) -> bool {
        let Some(rest) = mayday.text.strip_prefix(&self.words().0) else { return false };
        let ending = rest.strip_suffix(&tag(&self.alert.uid)).unwrap_or(rest);
        ending == " "
            || (mayday.position.is_none() && ending.starts_with(WAS_AT))
            || Apart::in_text(&mayday.text).is_some_and(|apart| rest == apart.ending(&tag(&self.alert.uid)))
            || Unplaced::in_text(&mayday.text).is_some_and(|caller| rest == caller.ending(&tag(&self.alert.uid)))
    }

    /// Whether it is the alert of this mayday with the remarks left out.
    fn is_bare_form_of(&self, mayday: &Mayday) -> bool {
        self.alert.remarks.is_empty() && mayday.text.starts_with(&format!("{}: ", self.words().0))
    }

    fn is_here(&self, attempt: &Attempt) -> bool {
        self.caller.is_some() && !attempt.waiting.is_from_disk && attempt.waiting.heard_at.is_surely_within(LATE)
    }

    fn apart(&self, attempt: &Attempt) -> Option<Apart> {
        let point = self.alert.position.filter(|_| self.is_passed_on)?;
        Some(Apart { point, is_current: self.is_here(attempt), has_left: false })
    }

    /// For an alert that can't say where its caller is now, if the radio's position is not its caller's.
    async fn unplaced(&self, attempt: &Attempt<'_>) -> Result<Option<Unplaced>, CallError> {
        let Attempt { gateway, waiting, device } = attempt;
        let is_anothers = self.is_passed_on || gateway.uplink.positions.may_be_anothers(waiting.handset.as_ref());
        let is_placed = self.alert.position.is_some() && (self.is_passed_on || self.is_here(attempt));
        if is_placed || !is_anothers {
            return Ok(None);
        }
        let query = UnitQuery { unit: Some(device.clone()), stale: Some(Stale::Ok) };
        let held = match ask!(gateway.node, Request::Positions(query) => Positions) {
            // The call matters more.
            Err(CallError::Refused(_)) => None,
            reply => reply?.features.first().map(|held| held.geometry.coordinates),
        };
        Ok(Some(Unplaced { radio: held.map(|[lon, lat]| Position { lat, lon }), is_followed: !self.is_passed_on }))
    }

    pub async fn raise(&self, attempt: &Attempt<'_>) -> Result<(), CallError> {
        let (gateway, waiting, uid) = (attempt.gateway, attempt.waiting, &self.alert.uid);
        let calls = &gateway.uplink.calls;
        // The gateway may have stopped between saving it and striking it off.
        let is_done = |call: &Call| call.serial == waiting.serial && call.state == State::Open;
        if waiting.is_from_disk && !waiting.is_repeated && calls.of_alert(uid).iter().any(is_done) {
            self.confirm(attempt);
            return Ok(());
        }
        if let Some(part) = self.first_part.as_ref().and_then(|uid| calls.of_alert(uid).pop()) {
            calls.change(|call| call.id == part.id, |call| call.uid.clone_from(uid));
        }
        let own = match Listing::of_unit(&gateway.node, &attempt.device).await {
            // Better twice than not at all.
            Err(CallError::Refused(_)) => Listing::default(),
            own => own?,
        };
        let (tag, open) = (tag(uid), self.open_calls(attempt, &own));
        let is_here = self.is_here(attempt) && !self.is_passed_on;
        let is_elsewhere = |mayday: &Mayday, call: &Call| {
            let point = Apart::in_text(&mayday.text).map(|apart| apart.point).or(call.point);
            !is_here && self.alert.position.is_some_and(|at| is_far(at, point))
        };
        // Command goes by the newest, so earlier words or an earlier place are news again.
        let raised = calls.of_alert(uid);
        let newest = open.first().filter(|_| is_first_newest(&open, &raised));
        // An alert's first words are its call for help. Later ones may say that all is well.
        let is_only = |mayday: &Mayday| open.len() == 1 && raised.iter().all(|call| call.id == mayday.id);
        let is_said = |mayday| self.is_said_by(mayday) || (self.is_bare_form_of(mayday) && is_only(mayday));
        let same = newest.filter(|(mayday, call)| is_said(mayday) && !is_elsewhere(mayday, call));
        // What the gateway raises by itself has been confirmed already.
        let is_full = open.len() >= OPEN_PER_ALERT_MAX && !waiting.is_late;
        let Some((_, call)) = same.or(open.first().filter(|_| is_full)) else {
            return self.open(attempt, &own).await;
        };
        let known = calls.of_alert(uid).pop().map_or(call.point, |last| last.point);
        // Some beacons repeat their first point for ever.
        if let Some(point) = self.alert.position.filter(|&point| is_here && known != Some(point)) {
            let lag = self.caller.as_ref().and_then(|uid| gateway.histories.with(uid, |past| past.lag()));
            gateway.uplink.positions.offer(point, self.alert.error_m, lag, &waiting.notes);
        }
        let point = self.alert.position.filter(|_| is_here).or(call.point);
        calls.put(Call {
            serial: waiting.serial,
            point,
            is_passed_on: call.is_passed_on && self.is_passed_on,
            repeat: Some(Repeat::new(self.heard(attempt))),
            ..call.clone()
        });
        if same.is_none() {
            let why = "your emergency's new words or place, as they have changed too often. Your mayday is open.";
            let place = self.alert.position.filter(|_| !is_here).map(coordinates);
            waiting.refuse(gateway, &format!("{tag} {} {place:?}", self.words().0), why);
        } else if waiting.notes.mention(&tag) || waiting.has_waited() {
            attempt.say(format!("Your mayday is open already, and stays up until cleared.{}", self.words().1));
        }
        Ok(())
    }

    /// The maydays of this alert that command can be relied on to have open, or to get. The last that it raised is first.
    fn open_calls<'a>(&self, attempt: &Attempt, own: &'a Listing) -> Vec<(&'a Mayday, Call)> {
        let (uplink, waiting, sight) = (&attempt.gateway.uplink, attempt.waiting, &own.sight);
        let (tag, cancel) = (tag(&self.alert.uid), uplink.errands.last_cancel(&self.alert.uid, waiting.serial));
        // One of the radio that this one replaces would not follow its caller.
        let tagged = own.list.maydays.iter().filter(|mayday| mayday.text.ends_with(&tag) && !mayday.revoked);
        // Nor would one from before its caller gave the radio's position.
        let tagged = tagged.filter(|mayday| self.is_passed_on || is_followed(mayday));
        let open = tagged.filter_map(|mayday| {
            let call = match uplink.calls.find(&mayday.id) {
                Some(call) => call,
                // After a failed try it may be this errand's own, which its key will show.
                None if sight.is_current() && !waiting.has_waited() => {
                    self.call(attempt, &mayday.id, 0, mayday.position, own)
                }
                None => return None,
            };
            let is_called_off = call.state != State::Open || cancel.is_some_and(|cancel| cancel > call.serial);
            let may_be_from_old_disk = sight.is_stale && call.boot != sight.boot;
            (!(is_called_off || may_be_from_old_disk || call.may_be_cleared(sight))).then_some((mayday, call))
        });
        let mut open = Vec::from_iter(open);
        // The node's list is in no true order once it can't date them.
        open.sort_by_key(|(_, call)| Reverse(call.serial));
        open
    }

    async fn open(&self, attempt: &Attempt<'_>, own: &Listing) -> Result<(), CallError> {
        let (gateway, waiting, words) = (attempt.gateway, attempt.waiting, self.words().0);
        let tag = tag(&self.alert.uid);
        let unplaced = self.unplaced(attempt).await?.map(|unplaced| unplaced.ending(&tag));
        let (position, ending) = match (self.apart(attempt), self.alert.position) {
            (Some(apart), _) => (None, apart.ending(&tag)),
            (_, Some(point)) if unplaced.is_some() || !self.is_here(attempt) => {
                (None, format!("{WAS_AT}{}.{}", coordinates(point), unplaced.unwrap_or(format!(" {tag}"))))
            }
            _ if let Some(unplaced) = unplaced => (None, unplaced),
            (_, position) => (position, format!(" {tag}")),
        };
        let text = format!("{words}{ending}");
        let (error_m, source) =
            (position.and(self.alert.error_m), (!self.is_passed_on).then(|| gateway.uplink.source.clone()));
        // An alert carries whatever point the app has.
        let event = NewEvent { error_m, estimated: true, source, ..NewEvent::mayday(text.clone(), position) };
        let write = self.emit(attempt, event);
        let id = gateway.uplink.positions.give(position.and(self.caller.as_ref()), write).await?;
        info!(id, "saved a mayday");

        let calls = &gateway.uplink.calls;
        calls.change(
            |call| call.uid == self.alert.uid && call.serial < waiting.serial,
            |call| {
                // This one stands for them, should they turn out to be lost.
                call.first.take_if(|first| first.emergency.words().0 == words);
                call.repeat = None;
            },
        );
        // An earlier try may have saved it, and it may have been cleared before the alert was last heard.
        let repeat = (waiting.has_waited() && waiting.is_repeated).then(|| Repeat::new(self.heard(attempt)));
        calls.put(Call { repeat, ..self.call(attempt, &id, waiting.serial, self.alert.position, own) });
        waiting.handset.iter().for_each(|uid| gateway.post.owe_ends(uid, [id.clone()]));
        let mayday =
            Mayday { id, device: attempt.device.clone(), text, position, age_ms: Some(0), ..Mayday::default() };
        gateway.feeds.maydays.send_if_modified(|board| {
            board.add(mayday, own.sight.boot.clone());
            // The next list will say where to draw it.
            false
        });
        gateway.memory.flush().await;
        self.confirm(attempt);
        Ok(())
    }

    fn confirm(&self, attempt: &Attempt) {
        let loss = self.words().1;
        let unplaced = match self.alert.position {
            None => " It had no position that could be read.",
            Some(_) if self.is_passed_on && self.caller.is_some() => {
                " Another caller has this radio, so yours is drawn where you are now. If you move, call again."
            }
            Some(_) => "",
        };
        attempt.say(format!(
            "MAYDAY saved on the radio. It goes to command by any path there is, and stays up until cleared.{unplaced}{loss}"
        ));
    }

    /// Returns the mayday's id.
    async fn emit(&self, attempt: &Attempt<'_>, event: NewEvent) -> Result<String, CallError> {
        let (gateway, mut key) = (attempt.gateway, attempt.waiting.key.clone());
        let emit = async |key| ask!(gateway.node, Request::Emit { event: event.clone(), key: Some(key) } => Emitted);
        match emit(key.clone()).await {
            Err(error) if code(&error) == Some(ErrorCode::Conflict) => {}
            saved => return Ok(saved?.id),
        }
        // An earlier try was saved, with the point as it was then.
        let own = Listing::of_unit(&gateway.node, &attempt.device).await?.list.maydays;
        let is_it = |mayday: &Mayday| self.is_said_by(mayday) && gateway.uplink.calls.find(&mayday.id).is_none();
        match own.into_iter().find(is_it) {
            Some(mayday) if !attempt.waiting.has_moved => Ok(mayday.id),
            _ => {
                key += &fingerprint(&format!("{event:?}"));
                Ok(emit(key).await?.id)
            }
        }
    }

    fn call(
        &self,
        attempt: &Attempt,
        id: &str,
        serial: u64,
        point: Option<Position>,
        Listing { sight, .. }: &Listing,
    ) -> Call {
        Call {
            id: id.to_owned(),
            uid: self.alert.uid.clone(),
            serial,
            point,
            caller: None,
            is_passed_on: self.is_passed_on,
            first: Some(self.heard(attempt)),
            boot: sight.boot.clone(),
            has_had_contact: sight.reaches_command,
            holders: sight.in_reach.clone(),
            state: State::Open,
            repeat: None,
        }
    }

    fn heard(&self, Attempt { waiting, .. }: &Attempt) -> Heard {
        Heard {
            emergency: self.clone(),
            handset: waiting.handset.clone(),
            notes: waiting.notes.clone(),
            heard_at: waiting.heard_at,
        }
    }
}

/// Whether the first of an alert's `open` maydays is surely its newest. `raised` are all that the gateway has a record of, and one that
/// it has none of has the serial 0.
fn is_first_newest(open: &[(&Mayday, Call)], raised: &[Call]) -> bool {
    let [(first, call), others @ ..] = open else { return false };
    let is_older = |other: &Mayday| first.age_ms.zip(other.age_ms).map_or(call.serial > 0, |(age, other)| age <= other);
    raised.iter().all(|other| other.serial <= call.serial)
        && others.iter().all(|(other, call)| call.serial > 0 || is_older(other))
}

/// Whether some gateway raised it.
pub fn is_of_an_alert(Mayday { text, .. }: &Mayday) -> bool {
    text.ends_with(')') && text.contains(TAG_START)
}

pub fn is_followed(Mayday { text, .. }: &Mayday) -> bool {
    Apart::in_text(text).is_none() && Unplaced::in_text(text).is_none_or(|caller| caller.is_followed)
}

pub fn is_far(point: Position, from: Option<Position>) -> bool {
    from.is_none_or(|from| (point.lat - from.lat).abs().max((point.lon - from.lon).abs()) > SAME_PLACE_DEGREES)
}

/// Clears the maydays of the first of these uids that is an alert's, but none that was raised after the cancel came.
pub async fn cancel(uids: &[String], attempt: &Attempt<'_>) -> Result<(), CallError> {
    let (gateway, waiting) = (attempt.gateway, attempt.waiting);
    let calls = &gateway.uplink.calls;
    // A team-mate's may have the same tag, if the handset has changed radios.
    let own = Listing::of_unit(&gateway.node, &attempt.device).await?;
    let tagged = |uid: &str| {
        let tag = tag(uid);
        own.list.maydays.iter().filter(move |mayday| mayday.text.ends_with(&tag)).map(|mayday| mayday.id.clone())
    };
    let mut ids = Vec::new();
    if let Some(uid) = uids.iter().find(|uid| !calls.of_alert(uid).is_empty() || tagged(uid).next().is_some()) {
        let is_earlier = |call: &Call| call.uid == *uid && call.serial < waiting.serial;
        calls.change(is_earlier, |call| call.repeat = None);
        // One that was lost is cleared if it ever comes back.
        calls.change(|call| is_earlier(call) && call.state == State::Lost, |call| call.end(State::Cancelled));
        let may_be_open = |call: &Call| own.has(&call.id) || call.state == State::Open;
        ids.extend(calls.of_alert(uid).into_iter().filter(is_earlier).filter(may_be_open).map(|call| call.id));
        // A cancel from the gateway's disk may be from a backup, and older than a mayday that the gateway has no record of.
        ids.extend(tagged(uid).filter(|id| !waiting.is_from_disk && calls.find(id).is_none()));
    }
    let mut is_behind = false;
    for id in &ids {
        match clear(&gateway.node, id).await {
            Err(error) if code(&error) != Some(ErrorCode::NotFound) => return Err(error),
            Err(_) if own.sight.is_stale => is_behind = true,
            // One that a current radio lacks is lost, and must not be raised again.
            _ => {
                info!(id, "cleared a mayday");
                calls.change(|call| call.id == *id, |call| call.end(State::Cancelled));
                gateway.feeds.maydays.send_modify(|board| board.end(id, End::Cleared));
            }
        }
    }
    if is_behind {
        let why = "the radio has yet to get that mayday back from its neighbours";
        return Err(CallError::Refused(ApiError::new(ErrorCode::CatchingUp, why)));
    }
    if !ids.is_empty() {
        attempt.say("Your mayday is cancelled.".into());
    } else if waiting.notes.mention(&format!("cancel {uids:?} {}", own.list.total)) {
        let text = match own.list.total {
            0 if own.sight.is_stale => {
                "Nothing to cancel that this radio knows of, but it has not caught up. If you called, ask command to clear it."
            }
            0 => "Nothing to cancel: this radio knows of no open mayday from this handset.",
            _ => "NOT CANCELLED: that names no open mayday. This radio still has one open; ask command to clear it.",
        };
        attempt.say(text.into());
    }
    Ok(())
}

/// It is safe to repeat.
pub async fn clear(node: &Node, id: &str) -> Result<(), CallError> {
    let clearing = Clearing { text: "Cancelled on the handset.".into() };
    node.call(Request::ClearMayday { id: id.to_owned(), clearing, key: None }).await.map(drop)
}

/// Ends the text of an alert's maydays, so that the node's own list says which are open. A phone number stays off the air.
fn tag(uid: &str) -> String {
    format!("{TAG_START}{})", &fingerprint(uid)[..8])
}
