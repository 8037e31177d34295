//! An issuer on an old or empty disk names devices by where it last knew them. A card may then show that one had left before the
//! issue, while a later card that brings it back is still on its way. So the name stays until that card has had its chance.
//! A cancellation drops no name, so if one comes first, it follows that device like any other that may have been a target.

use echelon_crdt::{IdSet, Receipts, SECOND, Time};

use crate::sync::Replicating;

/// News that a device is present can overtake its card.
const CARD_TAKES: Time = 10 * SECOND;

impl Replicating<'_> {
    /// At every tick. One that has gone to another unit can't be heard from here, so the target's own units must do.
    pub(in crate::sync) fn review_possible_targets(&mut self) {
        let (replica, tree) = (&*self.replica, &self.incident.tree);
        let open = replica.own_commands().filter_map(|(&id, entry)| Some((id, entry, replica.possible_targets(id)?)));
        let open = Vec::from_iter(open);
        let all = IdSet::union(open.iter().map(|(.., devices)| devices));
        let own = if all.is_empty() { all } else { replica.members(self.me).intersection(&all) };
        let silent = own.minus(&self.state.roll_calls.possible_contacts.review(&own, CARD_TAKES, replica, self.now));
        let verdicts = open.into_iter().filter_map(|(id, entry, devices)| {
            if entry.cancel.is_some() {
                return Some((id, Receipts::MAYBE, devices));
            }
            let unit = if tree.is_unit(entry.header.target) { entry.header.target } else { id.issuer() };
            let in_sight = replica.reach().intersection(&self.progress.caught_up);
            let is_heard = self.progress.heard.unheard(replica, unit).is_empty();
            (is_heard && tree.units_in(unit).minus(&in_sight).is_empty())
                .then(|| (id, Receipts::RULED_OUT, devices.minus(&silent)))
        });
        for (id, rung, devices) in Vec::from_iter(verdicts) {
            self.merge_receipts(id, rung, &devices, None);
        }
    }
}
