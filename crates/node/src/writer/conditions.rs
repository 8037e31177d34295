//! The conditional write. An answer or an account says what its giver knew, and is refused if it would undo what was said later.
//!
//! A condition is no part of its request, so each try of one key may have another, and gets the first result if that was saved.

mod accounts;
mod answers;

use std::collections::BTreeMap;

pub use answers::Spoken;
use echelon_api::{ApiError, ErrorCode, Given, Reply, Request};

use super::{Draft, Drafting};
use crate::client::Outcome;

/// That of the write which is being drafted.
#[derive(Default)]
pub(super) struct Condition {
    given: Option<Given>,
    seen_unable: Option<BTreeMap<String, String>>,
}

impl Condition {
    pub(super) fn take_from(request: &mut Request) -> Self {
        match request {
            Request::Answer { answer, .. } => Self { given: answer.given.take(), ..Self::default() },
            Request::Account { account, .. } => Self { seen_unable: account.seen_unable.take(), ..Self::default() },
            _ => Self::default(),
        }
    }
}

fn overtaken(message: String) -> ApiError {
    ApiError::new(ErrorCode::Overtaken, message)
}

impl Drafting<'_> {
    pub(super) fn draft_on_condition(&self, draft: &mut Draft, request: &Request) -> Outcome<Reply> {
        let Request::Answer { id, answer, .. } = request else { return self.draft_write(draft, request) };
        let Some(id) = self.parse_command_id(id).filter(|&id| self.own.inbox.has(id)) else {
            return self.draft_write(draft, request);
        };
        self.check_answer(draft, id, answer)?;
        let mut reply = self.draft_write(draft, request)?;
        if let Reply::Answered(answered) = &mut reply {
            (answered.answer_mark, answered.note) = (self.note_answer(draft, id), self.note_of_end(id));
        }
        Ok(reply)
    }
}
