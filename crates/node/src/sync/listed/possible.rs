//! An issuer on an old or empty disk names devices by where it last knew them. A card may then show that one had left before the
//! issue, while a later card that brings it back is still on its way. So the name stays until that card has had its chance.
//! A cancellation drops no name, so if one comes first, it follows that device like any other that may have been a target.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, IdSet, Receipts, SECOND, Time};

use super::Contacts;
use crate::change::Change;
use crate::sync::Replicating;

/// Word that a device is present can overtake its card.
const CARD_TAKES: Time = 10 * SECOND;

#[derive(Default)]
pub struct PossibleTargets {
    /// For each of this node's commands, those that a card has moved out of it before their crews were heard.
    pub(in crate::sync) by_command: BTreeMap<CommandId, IdSet>,
    contacts: Contacts,
}

impl Replicating<'_> {
    /// At every tick. One that has gone to another unit can't be heard from here, so the target's own units must do.
    pub(in crate::sync) fn review_possible_targets(&mut self) {
        let commands = self.replica.commands();
        let is_cancelled = |id: &CommandId, _: &mut IdSet| commands.get(id).is_some_and(|entry| entry.cancel.is_some());
        for (id, devices) in Vec::from_iter(self.state.possible_targets.by_command.extract_if(.., is_cancelled)) {
            self.merge_receipts(id, Receipts::MAYBE, &devices, None);
        }
        let PossibleTargets { by_command, contacts } = &mut self.state.possible_targets;
        if by_command.is_empty() {
            return;
        }
        let (replica, tree) = (&*self.replica, &self.incident.tree);
        let own = replica.members(self.me).intersection(&IdSet::union(by_command.values()));
        let silent = own.minus(&contacts.review(&own, CARD_TAKES, replica, self.now));
        let in_sight = replica.reach().intersection(&self.progress.caught_up);
        let mut has_changed = false;
        by_command.retain(|id, devices| {
            let Some(entry) = replica.commands().get(id) else { return false };
            let unit = if tree.is_unit(entry.header.target) { entry.header.target } else { id.issuer() };
            if self.progress.heard.unheard(replica, unit).is_empty() && tree.units_in(unit).minus(&in_sight).is_empty()
            {
                has_changed |= !devices.minus(&silent).is_empty();
                *devices = devices.intersection(&silent);
            }
            !devices.is_empty()
        });
        self.changes.extend(has_changed.then_some(Change::Receipts { rung: Receipts::MAYBE }));
    }
}
