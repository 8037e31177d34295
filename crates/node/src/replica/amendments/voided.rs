//! The roster only grows, but for this: the authority can void what a stolen post has signed.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{AmendmentId, Topology};

use super::Amendments;
use crate::period::Timer;
use crate::replica::Replica;

/// How often a revoked radio asks whether it still is, and for how long.
const ASKS_EVERY: Time = 300 * SECOND;
const ASKS_FOR: Timer = Timer::new(15 * SECOND, 12);

impl Replica {
    /// `tree` may lack changes that this one has.
    pub fn take_back(&mut self, tree: Topology, void: &[AmendmentId], now: Time) {
        self.voided_at = now;
        let Amendments { records, enrolled, retired, shut_out, contested, by_name, revoked_names, successors, .. } =
            &mut self.amendments;
        (*enrolled, *retired, *shut_out, *contested, *by_name, *revoked_names, *successors) = Default::default();
        void.iter().for_each(|id| _ = records.remove(id));
        std::mem::take(records).into_values().for_each(|amendment| self.amendments.insert(amendment));
        void.iter().for_each(|&id| self.resting.drop_enrolment(id));
        self.resting.enrolments(0..u32::MAX).for_each(|id| self.amendments.leave_to_disk(id));
        self.amendments.follow_tree(&tree);
        let Amendments { retired, retired_by, .. } = &mut self.amendments;
        retired_by.retain(|radio, _| retired.contains(radio.0));
        self.moves += 1;
        self.retree(tree);
    }

    /// Whether this radio knows that it is revoked, and so would only be told so again. Its revocation may be a thief's, so it still
    /// dials after each start, and now and then.
    pub fn keeps_silent(&self, now: Time) -> bool {
        let asks_for = ASKS_FOR.at(self.path_period);
        let since = || self.amendments.retired_by.get(&self.me).map_or(self.started_at, |told| told - asks_for);
        self.amendments.shut_out.contains(self.me.0) && (now - since()) % ASKS_EVERY >= asks_for
    }
}
