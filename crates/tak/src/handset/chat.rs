//! Chat, as messages. Each unit above a radio is a contact of its handset's, and a chat with one is what is said to that unit.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use echelon_api::Message;

use super::Handset;
use crate::cot::write::{self, Contact};
use crate::fingerprint;
use crate::server::Gateway;

/// An app dates a chat by its arrival, so one that is older than this says so.
pub const FRESH_FOR: Duration = Duration::from_secs(30);

pub const UID_PREFIX: &str = "Echelon-";

pub fn contact_of(unit: &str) -> Contact {
    Contact { uid: format!("{UID_PREFIX}{}", fingerprint(&format!("unit {unit}"))), callsign: unit.to_owned() }
}

/// The unit that a chat in this room is for. What is said to everyone is for the crew.
pub fn unit_of_room(gateway: &Gateway, room: &str) -> Option<String> {
    let is_it = |unit: &&String| room == Contact::everyone().uid || room == contact_of(unit).uid;
    gateway.feeds.chain.borrow().iter().find(is_it).cloned()
}

/// Until the node has said which units are above it, a chat that may be for one is addressed to its room.
pub fn addressee(gateway: &Gateway, room: &str) -> Option<String> {
    let may_be_unit =
        room == Contact::everyone().uid || (room.starts_with(UID_PREFIX) && room != gateway.contact().uid);
    unit_of_room(gateway, room).or_else(|| (may_be_unit && gateway.role.borrow().is_none()).then(|| room.to_owned()))
}

pub fn contacts(gateway: &Gateway, handset: &Handset) -> Vec<String> {
    let chain = gateway.feeds.chain.borrow();
    chain.iter().filter(|_| gateway.is_device()).map(|unit| write::contact(&contact_of(unit), handset.now())).collect()
}

fn words(message: &Message, age: Option<Duration>) -> String {
    let when = match age {
        Some(age) if age <= FRESH_FOR => String::new(),
        Some(age) => format!(", {} min ago", age.as_secs().div_ceil(60)),
        None => ", at an unknown time".to_owned(),
    };
    format!("{} to {}{when}: {}", message.from, message.to, message.text)
}

/// For one of the radio's own. `None` while it is too soon to say.
fn receipt(message: &Message, age: Option<Duration>) -> Option<String> {
    let unit = (message.received != Some(true)).then(|| message.to.clone());
    let missing = Vec::from_iter(unit.into_iter().chain(message.pending.iter().flatten().cloned()));
    if message.is_delivered() {
        let limit =
            if message.direct_only { " and those who work directly for it, but NOT to all its radios" } else { "" };
        return Some(format!("DELIVERED to {}{limit}: \"{}\"", message.to, message.text));
    }
    let whom = if missing.is_empty() { "some whom this radio may not know of".to_owned() } else { missing.join(", ") };
    age.is_none_or(|age| age > FRESH_FOR)
        .then(|| format!("NOT YET RECEIVED by {whom}: \"{}\". Still trying. Use voice.", message.text))
}

/// The messages that a connection has been told of, each with whether it was then delivered.
#[derive(Default)]
pub struct Heard(HashMap<String, bool>);

impl Heard {
    /// They are direct chats, so they wait until the handset has named itself.
    pub fn news(&mut self, gateway: &Gateway, handset: &Handset) -> Vec<String> {
        let (talk, me, mut chats) = (gateway.feeds.talk.borrow(), gateway.node_name(), Vec::new());
        let Some(holder) = handset.contact() else { return chats };
        let ids: HashSet<_> = talk.recent().map(|(message, _)| &message.id).collect();
        self.0.retain(|id, _| ids.contains(id));
        for (message, age) in talk.recent() {
            let is_own = message.from == me;
            let is_delivered = is_own && message.is_delivered();
            let text = if is_own { receipt(message, age) } else { Some(words(message, age)) };
            if let Some(text) = text
                && self.0.insert(message.id.clone(), is_delivered) != Some(is_delivered)
            {
                let from = if gateway.is_device() { contact_of(&message.to) } else { gateway.contact() };
                chats.push(write::contact(&from, handset.now()));
                chats.push(write::chat(
                    &from,
                    &holder,
                    &format!("{} {is_delivered}", message.id),
                    &text,
                    handset.now(),
                ));
            }
        }
        chats
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_receipt_that_names_no_one_is_not_passed_over() {
        let fields =
            r#"{"id": "m", "from": "a", "to": "b", "text": "Go", "received": true, "pending": [], "stale": true}"#;
        let told = receipt(&serde_json::from_str(fields).unwrap(), Some(2 * FRESH_FOR));
        assert!(told.is_some_and(|text| text.starts_with("NOT YET RECEIVED")));
    }
}
