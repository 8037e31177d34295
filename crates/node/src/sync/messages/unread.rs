//! A message that comes while the disk can't be read may be one that this node has already put away. It is passed on as a new one,
//! which is the safe side. But it is neither logged nor saved until the disk has answered, so that no reader gets it twice.

use echelon_crdt::{Join, MessageId};

use crate::change::Change;
use crate::replica::{Filed, Messages};
use crate::sync::Replicating;

impl Replicating<'_> {
    pub(super) fn note_unread_message(&mut self, id: MessageId) {
        self.counters.disk_errors += 1;
        self.saver.unread_messages.insert(id);
        self.changes.push_back(Change::Messages);
    }

    /// At every tick, in the order in which they came.
    pub(super) fn look_up_unread_messages(&mut self) {
        let mut ids = Vec::from_iter(self.saver.unread_messages.iter().copied());
        ids.sort_by_key(|&id| self.replica.messages.get(id).map(|filed| filed.since));
        for id in ids {
            match self.saver.message(&Messages::default(), &self.incident.tree, id) {
                Ok(earlier) => self.settle_message(id, earlier),
                Err(_) => self.counters.disk_errors += 1,
            }
        }
    }

    fn settle_message(&mut self, id: MessageId, earlier: Option<Filed>) {
        self.saver.unread_messages.remove(&id);
        self.changes.push_back(Change::Messages);
        let messages = &mut self.replica.messages;
        let is_open = messages.open.contains_key(&id);
        let held = messages.open.remove(&id).or_else(|| messages.leaving.remove(&id));
        // Whoever still has a closed one open is told so at the next comparison.
        let Some(mut filed) = held.filter(|_| !earlier.as_ref().is_some_and(|it| it.is_closed)) else { return };
        if let Some(Filed { message, point, is_shown, .. }) = earlier {
            (filed.point, filed.is_shown) = (point, filed.is_shown || is_shown);
            filed.message.received.insert_all(&message.received);
            filed.message.rulings.join(&message.rulings);
        }
        let is_closed = std::mem::take(&mut filed.is_closed);
        messages.open.insert(id, filed);
        self.log_message(id);
        if !is_open {
            self.put_away(id, is_closed);
        }
    }
}
