//! Checks a client's message, and adds it to a draft.

use echelon_api::{ApiError, ErrorCode, MESSAGE_BYTES_MAX, Message, NewMessage, Reply};
use echelon_crdt::{Duty, IdSet, Memo, MemoId};
use echelon_incident::NodeId;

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
        let to = self.incident.tree.place(self.find(&message.to)?);
        if !self.replica.units_above().any(|unit| unit == to) {
            let above = Vec::from_iter(self.replica.units_above().map(|unit| self.name(unit)));
            let advice =
                if above.is_empty() { "give a notice".to_owned() } else { format!("name {}", above.join(" or ")) };
            let refusal = format!("{} is not a unit above {}; {advice}", message.to, self.name(self.me));
            return Err(ApiError::new(ErrorCode::Forbidden, refusal));
        }
        Ok(self.show_memo(&self.add_memo(draft, to, &message.text, None)?))
    }

    pub(super) fn draft_duty(&self, draft: &mut Draft, duty: echelon_api::Duty) -> Outcome<Reply> {
        self.require_device("goes off shift")?;
        let mut after = Vec::from_iter(self.replica.memos.duties_of(self.me).map(|memo| memo.id.start));
        after.dedup();
        after.truncate(Duty::STARTS_MAX);
        let top = self.replica.units_above().last().unwrap_or_default();
        self.add_memo(draft, top, "", Some(Duty { is_on: duty.on, after }))?;
        Ok(Reply::Duty(duty))
    }

    fn add_memo(&self, draft: &mut Draft, to: NodeId, text: &str, duty: Option<Duty>) -> Outcome<Memo> {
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
        let memo = Memo { id, to, text: text.to_owned(), at: Some(self.now), received: IdSet::default(), duty };
        let (point, start, since) = (LogPoint::default(), self.incarnation, self.now);
        let filed = Filed { memo: memo.clone(), point, start, since, is_shown: memo.duty.is_none(), is_closed: false };
        draft.own.writes.extend(put_memo(&filed));
        draft.own.effects.push(Effect::Memo(filed.memo));
        Ok(memo)
    }
}
