//! What two neighbours tell each other of their sides, which is no record. Nothing of it is saved or compared, and it lasts only as
//! long as one sends up through the other.

use echelon_crdt::{MILLISECOND, SECOND, Time};

use super::Peer;

/// After a report a link rests for this long, and then some more for each run of nodes in it. That keeps it under about 10 B/s.
const REST: Time = 2 * SECOND;
const REST_PER_RUN: Time = 300 * MILLISECOND;

/// Each report has a version, as frames can pass each other.
#[derive(Default)]
pub struct Told<T> {
    pub(super) ours: (u32, T),
    pub(super) theirs: (u32, T),
    rests_until: Time,
    /// Whether our last report may have left the link's queue unsent.
    pub(super) is_owed: bool,
}

impl<T: PartialEq> Told<T> {
    pub(super) fn hear(&mut self, version: u32, report: T) {
        if self.theirs.0 < version {
            self.theirs = (version, report);
        }
    }

    /// Returns whether it is to be queued now.
    pub(super) fn revise(&mut self, now: Time, runs: usize, report: T) -> bool {
        let is_due = (self.is_owed || report != self.ours.1) && now >= self.rests_until;
        if is_due {
            (self.is_owed, self.rests_until) = (false, now + REST + REST_PER_RUN * runs as Time);
            self.ours = (self.ours.0 + 1, report);
        }
        is_due
    }
}

impl Peer {
    /// Whether what it has told still holds.
    pub(super) fn is_on_tree(&self) -> bool {
        self.is_alive && (self.is_upstream || self.is_attached())
    }
}
