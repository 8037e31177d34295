//! Checks a client's message, and adds it to a draft.

use echelon_api::{ApiError, ErrorCode, MESSAGE_BYTES_MAX, Message, NewMessage};
use echelon_crdt::{IdSet, Memo, MemoId};
use echelon_incident::Tier;

use super::{Draft, Drafting};
use crate::client::{Outcome, bad_request, check_length};
use crate::disk::{Effect, put_memo};
use crate::replica::{Filed, LogPoint, OPEN_MEMOS_MAX};

impl Drafting<'_> {
    pub(super) fn draft_memo(&self, draft: &mut Draft, message: &NewMessage) -> Outcome<Message> {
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
        let drafted = draft.own.effects.iter().filter(|effect| matches!(effect, Effect::Memo(_))).count();
        if self.replica.memos.open_of(self.me).count() + drafted >= OPEN_MEMOS_MAX {
            let refusal = format!(
                "{OPEN_MEMOS_MAX} of this node's messages are still being passed on, which lasts at least an hour after each \
                 reaches a command post; nothing was saved. Use voice"
            );
            return Err(ApiError::new(ErrorCode::Forbidden, refusal));
        }
        let id =
            MemoId { from: self.me, start: self.incarnation, number: self.replica.memos.sent + 1 + drafted as u32 };
        let mut memo = Memo {
            id,
            to,
            is_direct,
            text: message.text.clone(),
            at: Some(self.now),
            received: IdSet::default(),
            rulings: Default::default(),
        };
        memo.rulings.spared = self.replica.departures_followed_by(&memo).iter().map(|(known, _)| known.id()).collect();
        let (point, start, since) = (LogPoint::default(), self.incarnation, self.now);
        let filed =
            Filed { memo, point, start, since, is_shown: true, is_closed: false, spared_crews: IdSet::default() };
        let reply = self.show_memo(&filed.memo);
        draft.own.writes.extend(put_memo(&filed));
        draft.own.effects.push(Effect::Memo(filed.memo));
        Ok(reply)
    }
}
