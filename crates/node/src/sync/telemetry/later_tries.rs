//! Keeps a critical event that was saved twice, on either side of a lost disk, from counting twice.
//!
//! Each try is in the tally of its own start. Around a move a unit may have both tallies and only one of the events, so what must be
//! taken off goes on the device's card. Each node's count is a lower bound, and the highest wins.

use echelon_incident::NodeId;

use crate::sync::Replicating;

impl Replicating<'_> {
    /// At every tick.
    pub(super) fn count_later_tries(&mut self) {
        let mut devices = std::mem::take(&mut self.state.telemetry.tries_to_count);
        devices.retain(|&device| !self.count_later_tries_of(device));
        self.state.telemetry.tries_to_count = devices;
    }

    /// Returns whether it could. A radio's first card comes from its enrolment.
    fn count_later_tries_of(&mut self, device: NodeId) -> bool {
        if self.replica.lacks_enrolment(device) {
            return false;
        }
        let Ok(Some(count)) = self.saver.later_tries(device) else { return false };
        let mut card = self.replica.card(device);
        if count > card.past.later_tries {
            card.past.later_tries = count;
            self.merge_card(device, &card, self.replica.last_move(device), None);
        }
        true
    }
}
