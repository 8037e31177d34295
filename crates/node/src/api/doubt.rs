//! A device whose disk was old or empty can't tell which of the commands from before that start it has applied.

use echelon_crdt::{SECOND, Time};

use crate::Node;
use crate::disk::Row;

/// Time for a unit in reach to have sent all its headers.
const IN_STEP_AFTER: Time = 30 * SECOND;

impl Node {
    /// A neighbour remembers something of this device that its disk does not.
    pub(crate) fn doubt_own_disk(&mut self) {
        (self.own.inquiry, self.own.inbox_may_grow) = (None, true);
        if self.own.inbox.doubt(self.started_at) {
            self.counters.rollbacks_found += 1;
            self.saver.save_soon(self.now);
        }
    }

    /// At every tick. A device's clock stands still while it is off, so by their ages alone, the commands of every later
    /// night would seem to be from before its lost disk.
    pub(crate) fn review_doubt(&mut self) {
        let in_step_since = std::mem::take(&mut self.own.in_step_since);
        if self.own.inbox.doubt_before().is_none() || !self.is_device() || !self.is_level_with_upstream() {
            return;
        }
        for issuer in self.replica.units_above().filter(|unit| self.replica.reach().contains(unit.0)) {
            let since = in_step_since.get(&issuer).copied().unwrap_or(self.now);
            if self.own.inbox.doubted.contains_key(&issuer) {
                continue;
            } else if self.now - since < IN_STEP_AFTER {
                self.own.in_step_since.insert(issuer, since);
            } else {
                self.own.inbox.narrow_doubt(self.replica.commands(), issuer);
                self.saver.mark(self.now, Row::Doubted);
                self.saver.save_soon(self.now);
            }
        }
    }
}
