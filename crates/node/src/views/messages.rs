//! Clients' messages, in the order in which this node learned them.

use echelon_api::{ApiError, CursorQuery, Doubt, ErrorCode, Message, Messages};

use super::View;
use crate::client::{Outcome, bad_request};
use crate::replica::LogPoint;

const PAGE_MAX: u32 = 100;

impl View<'_> {
    /// The point from which to read, and whether that is earlier than was asked for.
    fn parse_message_cursor(&self, after: &str) -> Outcome<(LogPoint, bool)> {
        let (messages, unknown) = (&self.replica.messages, || {
            bad_request(format!(
                "after is {after:?}; give the `next` of an earlier reply, `now`, `recent` or `recent:N`"
            ))
        });
        let before_end =
            |count: u32| (LogPoint { count: messages.end.count.saturating_sub(count), ..messages.end }, false);
        Ok(match after.split_once([':', '.']).unwrap_or((after, "")) {
            ("now", "") => before_end(0),
            ("recent", "") => before_end(PAGE_MAX),
            ("recent", count) => before_end(count.parse().map_err(|_| unknown())?),
            (count, chain) => {
                let (count, chain) = count.parse().ok().zip(u64::from_str_radix(chain, 16).ok()).ok_or_else(unknown)?;
                let held = self.saver.message_in_log(messages, count)?.map(|(point, _)| point).unwrap_or_default();
                if held == (LogPoint { count, chain }) { (held, false) } else { (LogPoint::default(), true) }
            }
        })
    }

    pub(super) fn messages(&self, query: &CursorQuery) -> Outcome<Messages> {
        let (held, mut messages) = (&self.replica.messages, Vec::new());
        let cursor = query.after.as_deref().map(|after| self.parse_message_cursor(after));
        let (mut next, rewound) = cursor.transpose()?.unwrap_or_default();
        let counts = (next.count..held.end.count).map(|before| before + 1);
        let mut entries = counts.filter_map(|count| self.saver.message_in_log(held, count).transpose());
        for entry in entries.by_ref().take(PAGE_MAX as usize) {
            let (point, id) = entry?;
            let filed = self.saver.message(held, &self.incident.tree, id)?.filter(|filed| filed.is_shown);
            messages.extend(filed.map(|filed| self.show_message(&filed.message)));
            next = point;
        }
        let (next, more) = (format!("{}.{:x}", next.count, next.chain), entries.next().is_some());
        let doubts = self.doubts_of_store().into_iter().chain(self.doubt_of_unread_messages()).collect();
        Ok(Messages { messages, next, more, rewound, doubts })
    }

    fn doubt_of_unread_messages(&self) -> Option<Doubt> {
        let text = "This node has passed on messages that it can't list until its disk can be read. Ask another node, and check the disk.";
        let mut unread = self.saver.unread_messages.iter().filter_map(|&id| self.replica.messages.get(id));
        unread.any(|filed| filed.is_shown).then(|| Doubt::new("messages_unread", text))
    }

    pub(super) fn message(&self, name: &str) -> Outcome<Message> {
        let unknown = || ApiError::new(ErrorCode::NotFound, format!("this node holds no message {name:?}"));
        self.find_message(name)?.ok_or_else(unknown)
    }
}
