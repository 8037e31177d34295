//! Where a person was last seen. That is at their radio, unless it is a spare that may not have reached them.

use echelon_api::{Doubt, Position};
use echelon_crdt::{CommandId, Fix, IdSet, Receipts};
use echelon_incident::NodeId;

use super::View;
use crate::client::position;

impl View<'_> {
    /// With its age.
    pub(super) fn last_position(&self, device: NodeId) -> (Option<Position>, Option<u64>) {
        let fix = self.fix_before_spare(device).unwrap_or_else(|| self.replica.latest(device).1.fix);
        (fix.map(|fix| position(fix.point)), self.age_ms(fix.and_then(|fix| fix.at)))
    }

    /// `None` unless its holder is sought by an earlier radio: that has a mayday open, or was replaced during an evacuation which
    /// the spare has not answered, and in which no one has accounted for them. A call from the spare shows that they have it.
    fn fix_before_spare(&self, device: NodeId) -> Option<Option<Fix>> {
        let (replica, maydays) = (self.replica, &self.replica.maydays);
        let earlier = Vec::from_iter(replica.amendments.with_replaced(device).filter(|&radio| radio != device));
        if earlier.is_empty() || maydays.open_of(device).next().is_some() {
            return None;
        }
        if let Some(call) = earlier.iter().rev().find_map(|&radio| maydays.newest_of(radio)) {
            return Some(self.fix_of_caller(call));
        }
        let has_answered =
            |route: &CommandId, radio| replica.receipts_of(*route).is_some_and(|all| all.answer(radio).is_some());
        let was_on = |route: &CommandId, radio| {
            [Receipts::LISTED, Receipts::APPLIED].iter().any(|&rung| replica.has_receipt(*route, rung, radio))
        };
        let mut sought = None;
        for (id, entry) in replica.evacuations_in_force() {
            let routes = [entry.replaces(), &[id]].concat();
            let Some(first) = earlier.iter().position(|&radio| routes.iter().any(|route| was_on(route, radio))) else {
                continue;
            };
            if routes.iter().any(|route| has_answered(route, device)) {
                return None;
            }
            if !self.accounts(id, &replica.answers_of(id), &IdSet::of(device.0)).is_empty() {
                continue;
            }
            let held = earlier[first..].iter().rfind(|&&radio| routes.iter().any(|route| has_answered(route, radio)));
            sought = sought.or(Some(*held.unwrap_or(&earlier[first])));
        }
        // A unit that the old radio was never in knows only the spare.
        let (radio, fix) = sought.map(|radio| (radio, replica.location(radio).map(|seen| seen.fix)))?;
        (fix.is_some() || self.is_below(radio)).then_some(fix)
    }

    /// For the roll call of an evacuation. `earlier_radios` are those of its targets.
    pub(super) fn doubt_of_spares(&self, earlier_radios: &IdSet) -> Option<Doubt> {
        let spares = earlier_radios.iter().map(|radio| self.replica.amendments.current_radio(NodeId(radio)));
        let differs = |&spare: &NodeId| {
            self.fix_before_spare(spare).is_some_and(|fix| fix.is_some() || self.replica.latest(spare).1.fix.is_some())
        };
        let spares = IdSet::from_iter(spares.filter(differs).map(|spare| spare.0));
        let text =
            "These have new radios, which may not have reached them. Each is shown where the old radio last was.";
        (!spares.is_empty()).then(|| Doubt::new("maybe_without_spare", text).about(self.sorted_names(&spares)))
    }
}
