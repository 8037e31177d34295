//! How a mayday is told from other events, and how a notice or an event names the mayday whose clearing it tells of.

use echelon_api::is_mayday_kind;
use echelon_crdt::{Action, Clearing, CommandId, Entry, EventId, Sample, TrackId};
use echelon_incident::NodeId;

use crate::coding::{hex, parse_hex};

pub fn is_mayday(event: &Sample) -> bool {
    event.note.as_ref().and_then(|note| note.kind.as_deref()).is_some_and(is_mayday_kind)
}

/// For people: the text of the notice, or of the device's own event.
pub fn clearing_text(id: EventId, reason: &str) -> String {
    format!("Mayday {}.{} is cleared. {reason}", hex(id.track.incarnation), id.number).trim_end().to_owned()
}

/// The mayday and the reason.
pub fn parse_clearing(device: NodeId, text: &str) -> Option<(EventId, &str)> {
    let (name, reason) = text.strip_prefix("Mayday ")?.split_once(" is cleared.")?;
    let (incarnation, number) = name.split_once('.')?;
    let number = number.parse().ok().filter(|number| EventId::NUMBERS.contains(number))?;
    let id = TrackId { device, incarnation: parse_hex(incarnation)? }.event(number);
    // No node has ever spelled it in another way, as a person does who writes "Mayday 14.30 is cleared".
    text.starts_with(&clearing_text(id, "")).then_some((id, reason.trim_start()))
}

/// The mayday of whose clearing a notice tells, and the reason.
pub fn cleared_by(entry: &Entry) -> Option<(EventId, &str)> {
    let body = entry.body.as_deref()?;
    let is_of_old_release = body.action == Action::Notice && entry.header.expires_s.is_none();
    let clears = is_of_old_release || matches!(body.action, Action::Clear(_) | Action::ClearSealed(_));
    clears.then(|| parse_clearing(entry.header.target, &body.text))?
}

/// The clearing that a notice carries, with its signature unchecked.
pub fn clearing_in(id: CommandId, entry: &Entry) -> Option<(EventId, Clearing)> {
    let (mayday, reason) = cleared_by(entry)?;
    let (unit, text) = (id.issuer(), reason.to_owned());
    let clearing = match &entry.body.as_ref()?.action {
        Action::Clear(signature) => Clearing::ByUnit { unit, text, signature: **signature },
        Action::ClearSealed(sealed) => {
            Clearing::SealedByUnit { unit, text, seal: sealed.0, signature: sealed.1, copied_from: None }
        }
        _ => return None,
    };
    Some((mayday, clearing))
}
