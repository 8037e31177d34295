//! Whether the handset that gives the position was still there when the radio's holder called.

use std::time::Duration;

use echelon_api::Mayday;
use serde::{Deserialize, Serialize};

use crate::moment::Moment;

/// Longer than a handset waits between two reports.
const GONE_AFTER: Duration = Duration::from_secs(60);
/// It is on disk, so it is renewed no more often than this.
const STEP: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    heard_at: Moment,
    /// Whether a hand placed it, so that the age of the node's position says nothing of it.
    pub is_by_hand: bool,
    /// It stays so through any restart, until a handset gives the position.
    pub is_gone: bool,
}

impl Presence {
    pub fn hear(&mut self) {
        if !self.heard_at.is_surely_within(STEP) {
            self.heard_at = Moment::now();
        }
        self.is_gone = false;
    }

    /// Whether nothing has placed this call since the machine booted, so that the handset may have gone long before.
    pub fn is_in_doubt_at(&self, call: &Mayday) -> bool {
        let is_since_boot = |age_ms| Duration::from_millis(age_ms) < self.heard_at.least_age();
        let is_placed = call.position.is_some() || call.last_position_age_ms.is_some_and(is_since_boot);
        !(self.is_gone || self.heard_at.is_surely_within(Duration::MAX) || is_placed)
    }

    /// Whether it had surely been silent for long at each of these calls, which have just been read, and is still.
    pub fn was_gone_at(&self, calls: &[&Mayday]) -> bool {
        let heard = self.heard_at.least_age().saturating_sub(STEP);
        // The gateway's own clock shows nothing from before the machine booted.
        let goes_by_node = !self.is_by_hand && !self.heard_at.is_surely_within(Duration::MAX);
        let was_gone = |call: &&Mayday| {
            let placed = call.last_position_age_ms.filter(|_| goes_by_node).map(Duration::from_millis);
            let silence = heard.max(placed.unwrap_or_default());
            call.age_ms.is_some_and(|age| silence.saturating_sub(Duration::from_millis(age)) > GONE_AFTER)
        };
        if calls.is_empty() { heard > GONE_AFTER } else { calls.iter().all(was_gone) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_boot_only_the_age_of_a_measured_position_shows_that_its_handset_had_gone() {
        for (is_by_hand, age_ms, last_position_age_ms, was_gone) in [
            (false, Some(9_000_000), Some(9_070_000), true),
            (false, Some(9_000_000), Some(9_050_000), false),
            (true, Some(9_000_000), Some(9_070_000), false),
            (false, None, Some(9_070_000), false),
            (false, Some(9_000_000), None, false),
        ] {
            let call = Mayday { age_ms, last_position_age_ms, ..Mayday::default() };
            assert_eq!(Presence { is_by_hand, ..Presence::default() }.was_gone_at(&[&call]), was_gone, "{call:?}");
        }
    }
}
