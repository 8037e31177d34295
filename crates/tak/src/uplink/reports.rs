//! Saves CASEVACs and markers as critical events. Their points go in the text, since an event's position is its device's.

use std::time::Duration;

use echelon_api::{ErrorCode, EventClass, NewEvent, Request};
use echelon_daemon::CallError;
use serde::{Deserialize, Serialize};
use tokio::sync::watch::Sender;

use super::errands::{Attempt, lateness};
use super::{coordinates, fitted};
use crate::cot::{Item, ItemClass};
use crate::fingerprint;
use crate::moment::Moment;
use crate::node::{ask, code};

/// No link may drop a critical event, so a map that is sent whole must not reach them. Twenty markers of 100 B are
/// about a second of one link's air.
const MARKERS_MAX: usize = 20;
const MARKERS_WITHIN: Duration = Duration::from_secs(60);
const REMEMBERED_MAX: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedReport {
    uid: String,
    /// Of its text, without any mention of a wait.
    fingerprint: String,
    /// Its idempotency key, and the id of its event, which is empty if the node's reply was lost.
    key: String,
    id: String,
    /// The limit goes by this, so that no wait for the node makes a flood of what came slowly.
    #[serde(skip)]
    heard_at: Option<Moment>,
}

/// What was saved lately, newest last. Apps can send a marker again every minute by themselves.
pub struct Reports(pub Sender<Vec<SavedReport>>);

impl Reports {
    pub async fn save(&self, item: &Item, from: Option<&str>, attempt: &Attempt<'_>) -> Result<(), CallError> {
        let (notes, heard_at) = (&attempt.waiting.notes, attempt.waiting.heard_at);
        let (label, is_casevac) = (label(item), item.class == ItemClass::Casevac);
        let place = item.position.map_or("an unknown place".into(), coordinates);
        let colon = if item.remarks.is_empty() { "" } else { ": " };
        let text = format!("{label} at {place}, from {}{colon}{}", from.unwrap_or("a handset"), item.remarks);
        let (dated, loss) = fitted(lateness(heard_at) + &text, 0, item.is_damaged);
        let (text, _) = fitted(text, 0, false);

        let fingerprint = fingerprint(&text);
        let last = self.0.borrow().iter().rfind(|saved| saved.uid == item.uid).cloned();
        let same = last.filter(|last| last.fingerprint == fingerprint);
        let is_recent =
            |saved: &&SavedReport| saved.heard_at.is_some_and(|at| at.is_shortly_before(heard_at, MARKERS_WITHIN));
        if !is_casevac && same.is_none() && self.0.borrow().iter().filter(is_recent).count() >= MARKERS_MAX {
            let why = format!("{label}. The radio takes {MARKERS_MAX} markers a minute. Send it later.");
            attempt.waiting.refuse(attempt.gateway, &item.uid, &why);
            return Ok(());
        }
        // Only the node knows whether it still has the first. If so, the same key saves nothing.
        let key = same.as_ref().map_or(&attempt.waiting.key, |same| &same.key).clone();
        let (class, kind) = (EventClass::Critical, Some(if is_casevac { "casevac" } else { "marker" }.into()));
        let event = NewEvent { readings: [].into(), kind, text: Some(dated), ..NewEvent::new(class) };
        let id = match ask!(attempt.gateway.node, Request::Emit { event, key: Some(key.clone()) } => Emitted) {
            // It was saved before, when it was more or less late.
            Err(error)
                if code(&error) == Some(ErrorCode::Conflict) && (same.is_some() || attempt.waiting.has_waited()) =>
            {
                None
            }
            emitted => Some(emitted?.id),
        };
        let is_news = notes.mention(&text) || attempt.waiting.has_waited();
        if same.is_some_and(|same| id.as_ref().is_none_or(|id| same.id == *id)) {
            if is_news {
                attempt.say(format!("{label} is saved on the radio already.{loss}"));
            }
            return Ok(());
        }
        let id = id.unwrap_or_default();
        self.0.send_modify(|all| {
            all.push(SavedReport { uid: item.uid.clone(), fingerprint, key, id, heard_at: Some(heard_at) });
            all.drain(..all.len().saturating_sub(REMEMBERED_MAX));
        });
        attempt.gateway.memory.flush().await;
        let advice = if is_casevac { " It is not a mayday: raise a 911 as well, or use voice." } else { "" };
        attempt.say(format!(
            "{label} is saved on the radio. It goes to command as a report, not to other maps.{advice}{loss}"
        ));
        Ok(())
    }
}

pub fn label(item: &Item) -> String {
    let name = item.name.as_ref().map(|name| format!(" {name}")).unwrap_or_default();
    match item.class {
        ItemClass::Casevac => format!("CASEVAC{name}"),
        _ => format!("Marker{name} ({})", item.kind),
    }
}
