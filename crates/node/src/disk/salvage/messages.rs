//! Makes the log of messages, and the list of those that are open, again from the messages themselves.

use super::Mending;
use crate::DiskError;
use crate::disk::messages::{is_sound, write_message};
use crate::disk::{MessageRow, Table, get, put};
use crate::replica::{Filed, LogPoint, Messages};

impl Mending<'_> {
    /// The log differs from the first message that is lost, so a reader whose cursor is past that is rewound.
    pub(super) fn number_messages(&mut self) -> Result<(), DiskError> {
        self.keep(Table::OpenMessages, |_, (): ()| false)?;
        self.keep(Table::MessageLog, |_, (): ()| false)?;
        let (tree, mut open, mut logged) = (self.tree, Vec::new(), Vec::new());
        self.keep(Table::Messages, |key, filed: Filed| {
            let id = filed.message.id;
            let is_kept = is_sound(tree, &filed) && key == MessageRow::Whole.key(id);
            open.extend((is_kept && !filed.is_closed).then(|| put(MessageRow::Open.key(id), &id)));
            logged.extend((is_kept && filed.point.count > 0).then_some((filed.point.count, id)));
            is_kept
        })?;
        self.writes.append(&mut open);
        logged.sort_unstable();
        let mut messages = Messages::default();
        for (_, id) in logged {
            let Some(filed) = get::<Filed>(self.disk, &MessageRow::Whole.key(id))? else { continue };
            let before = filed.point;
            let open = [(id, Filed { point: LogPoint::default(), ..filed })].into();
            messages = Messages { open, end: messages.end, ..Messages::default() };
            self.writes.extend(messages.log(id).and_then(|_| write_message(&messages, id, MessageRow::InLog)));
            self.writes.extend(write_message(&messages, id, MessageRow::Whole).filter(|_| messages.end != before));
        }
        Ok(())
    }
}
