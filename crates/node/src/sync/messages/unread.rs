//! A memo that comes while the disk can't be read may be one that this node has already put away. It is passed on as a new one,
//! which is the safe side. But it is neither logged nor saved until the disk has answered, so that no reader gets it twice.

use echelon_crdt::{Join, MemoId};

use crate::change::Change;
use crate::replica::{Filed, Memos};
use crate::sync::Replicating;

impl Replicating<'_> {
    pub(super) fn note_unread_memo(&mut self, id: MemoId) {
        self.counters.disk_errors += 1;
        self.saver.unread_memos.insert(id);
        self.changes.push_back(Change::Memos);
    }

    /// At every tick, in the order in which they came.
    pub(super) fn look_up_unread_memos(&mut self) {
        let mut ids = Vec::from_iter(self.saver.unread_memos.iter().copied());
        ids.sort_by_key(|&id| self.replica.memos.get(id).map(|filed| filed.since));
        for id in ids {
            match self.saver.memo(&Memos::default(), &self.incident.tree, id) {
                Ok(earlier) => self.settle_memo(id, earlier),
                Err(_) => self.counters.disk_errors += 1,
            }
        }
    }

    fn settle_memo(&mut self, id: MemoId, earlier: Option<Filed>) {
        self.saver.unread_memos.remove(&id);
        self.changes.push_back(Change::Memos);
        let memos = &mut self.replica.memos;
        let is_open = memos.open.contains_key(&id);
        let held = memos.open.remove(&id).or_else(|| memos.leaving.remove(&id));
        // Whoever still has a closed one open is told so at the next comparison.
        let Some(mut filed) = held.filter(|_| !earlier.as_ref().is_some_and(|it| it.is_closed)) else { return };
        if let Some(Filed { memo, point, is_shown, .. }) = earlier {
            (filed.point, filed.is_shown) = (point, filed.is_shown || is_shown);
            filed.memo.received.insert_all(&memo.received);
            filed.memo.rulings.join(&memo.rulings);
        }
        let is_closed = std::mem::take(&mut filed.is_closed);
        memos.open.insert(id, filed);
        self.log_memo(id);
        if !is_open {
            self.put_away(id, is_closed);
        }
    }
}
