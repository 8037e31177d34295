//! Old news that a radio of another division has come. A unit drops such a card once its radio has gone, so it can't tell a late
//! arrival from a visit that is long over. No list ever shrinks, so the radio stays off them while `ic` has time to correct the card.

use echelon_crdt::{Card, SECOND, Time, Visit};
use echelon_incident::NodeId;

use crate::replica::LastMove;
use crate::sync::Replicating;

/// A move that is no older is news.
const FRESH_FOR: Time = 20 * SECOND;
/// For the card to go up to `ic`, and a later one to come back.
const CORRECTED_WITHIN: Time = 30 * SECOND;

impl Replicating<'_> {
    /// Before a card replaces `held`. Gives the stays that are over, and that no list has been told of.
    pub(in crate::sync) fn new_visits(
        &mut self,
        device: NodeId,
        card: &Card,
        held: &Card,
        moved: LastMove,
    ) -> Vec<Visit> {
        if self.state.unproved_visitors.remove(&device).is_some() {
            // That stay may be one that this node had heard of, and forgotten.
            self.replica.past_visitors.insert(device.0);
            return card.past.visits.0.to_vec();
        }
        let tree = &self.incident.tree;
        let is_visitor = !tree.is_command(self.me)
            && tree.contains(self.me, card.crew.value)
            && !tree.contains(tree.division_of(self.me), device);
        if is_visitor && held.crew.version == 0 && moved.earliest() < Some(self.now - FRESH_FOR) {
            self.state.unproved_visitors.insert(device, self.now + CORRECTED_WITHIN);
        }
        card.visits_beyond(held)
    }

    /// At every tick, and before these radios are retired, which would take them out of every target.
    pub(in crate::sync) fn review_visitors(&mut self, retiring: &[NodeId]) {
        let is_settled = |device: &NodeId, until: &mut Time| *until <= self.now || retiring.contains(device);
        let settled: Vec<_> = self.state.unproved_visitors.extract_if(.., is_settled).collect();
        settled.into_iter().for_each(|(device, _)| self.follow_in_roll_calls(device));
    }
}
