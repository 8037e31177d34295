//! Checks a client's message, and adds it to a draft.

use echelon_api::{ApiError, ErrorCode, MESSAGE_BYTES_MAX, Message, NewMessage};
use echelon_crdt::{IdSet, MessageId};
use echelon_incident::Tier;

use super::{Draft, Drafting};
use crate::client::{Outcome, bad_request, check_length};
use crate::disk::{Effect, put_message};
use crate::replica::{Filed, LogPoint, OPEN_MESSAGES_MAX};

impl Drafting<'_> {
    pub(super) fn draft_message(&self, draft: &mut Draft, message: &NewMessage) -> Outcome<Message> {
        check_length("text", &message.text, MESSAGE_BYTES_MAX)?;
        if message.text.trim().is_empty() {
            return Err(bad_request("the message has no text"));
        }
        let tree = &self.incident.tree;
        let to = tree.place(self.find_near(&message.to)?);
        if !self.replica.units_above().any(|unit| unit == to) {
            let named = self.replica.units_above().filter(|&unit| !tree.is_hosted(unit));
            let above = Vec::from_iter(named.map(|unit| self.name(unit)));
            let advice =
                if above.is_empty() { "give a notice".to_owned() } else { format!("name {}", above.join(" or ")) };
            let refusal = format!("{} is not a unit above {}; {advice}", message.to, self.name(self.me));
            return Err(ApiError::new(ErrorCode::Forbidden, refusal));
        }
        // Rosters give that unit as this device's crew, so each of its radios must have it. But only a post speaks to every division.
        let crew = self.replica.unit_of(self.me);
        let is_direct = self.is_device && tree.host_of(crew) == to && tree.tier(to) < Tier::Strike;
        let to = if is_direct { tree.division_of(crew) } else { to };
        let drafted = draft.own.effects.iter().filter(|effect| matches!(effect, Effect::Message(_))).count();
        if self.replica.messages.open_of(self.me).count() + drafted >= OPEN_MESSAGES_MAX {
            let refusal = format!(
                "{OPEN_MESSAGES_MAX} of this node's messages are still being passed on, which lasts at least an hour after each \
                 reaches a command post; nothing was saved. Use voice"
            );
            return Err(ApiError::new(ErrorCode::Forbidden, refusal));
        }
        let id = MessageId {
            from: self.me,
            start: self.incarnation,
            number: self.replica.messages.sent + 1 + drafted as u32,
        };
        let mut message = echelon_crdt::Message {
            id,
            to,
            is_direct,
            text: message.text.clone(),
            at: Some(self.now),
            received: IdSet::default(),
            rulings: Default::default(),
        };
        message.rulings.spared =
            self.replica.departures_followed_by(&message).iter().map(|(known, _)| known.id()).collect();
        let (point, start, since) = (LogPoint::default(), self.incarnation, self.now);
        let filed =
            Filed { message, point, start, since, is_shown: true, is_closed: false, spared_crews: IdSet::default() };
        let reply = self.show_message(&filed.message);
        draft.own.writes.extend(put_message(&filed));
        draft.own.effects.push(Effect::Message(filed.message));
        Ok(reply)
    }
}
