//! When a standby takes over the rounds of a head that has gone silent.

use echelon_incident::Role;

use super::Access;
use crate::{MILLISECOND, Time};

/// The standby calls once it has heard nothing of the head's rounds for this long.
const HEAD_SILENT_AFTER: Time = 1_800 * MILLISECOND;
/// A head would have sent a fresh order at once.
const HEAD_SILENT_ON_ORDER_AFTER: Time = 900 * MILLISECOND;

impl Access {
    /// Whether this standby has a fresh order that its head should be sending.
    pub fn set_order_in_reserve(&mut self, now: Time, has_order: bool) {
        self.order_in_reserve = has_order.then(|| self.order_in_reserve.unwrap_or((now.max(self.round_until), false)));
    }

    /// Whether this is a standby that has to do its head's work.
    pub fn stands_in(&self, now: Time) -> bool {
        self.role == Role::Standby && now >= self.stands_in_at()
    }

    pub(super) fn stands_in_at(&self) -> Time {
        let hindrances = self.callers_beside() + Time::from(self.is_head_slow);
        let wait = |time| self.timing.scaled(time) * (1 + 2 * hindrances);
        let unsent = self.order_in_reserve.filter(|&(_, has_heard)| !has_heard);
        let for_order = unsent.map_or(Time::MAX, |(since, _)| since + wait(HEAD_SILENT_ON_ORDER_AFTER));
        for_order.min(self.head_heard_at + wait(HEAD_SILENT_AFTER))
    }
}
