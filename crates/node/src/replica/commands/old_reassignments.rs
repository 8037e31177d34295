//! Release 0.2's reassignments of units. They name no devices, and were for whoever was in the unit.
//!
//! So one is for those whom that release left there, and who have yet to get it. Every later move leaves a tag on the
//! card, which tells a device that has come since from one that was there.

use echelon_crdt::{Action, CommandId, Entry, OWN_MOVE, Receipts};
use echelon_incident::NodeId;

use crate::replica::Replica;

impl Replica {
    pub fn names_no_one(&self, entry: &Entry) -> bool {
        self.tree().is_unit(entry.header.target)
            && entry.body.as_ref().is_some_and(|body| matches!(body.action, Action::ReassignUnlisted { .. }))
    }

    /// If it is for this radio, the version that the radio's crew has after the move.
    pub(super) fn version_in_old_reassignment(&self, id: CommandId, unit: NodeId, radio: NodeId) -> Option<u64> {
        let (tree, card) = (self.tree(), self.card(radio));
        if card.past.order == Some(id.mark()) {
            return Some(card.crew.version);
        }
        // A new radio does not get the receipts of those that it replaces, and every node must come to the answer that it does.
        let present = self.amendments.current_radio(radio);
        if self.has_receipt(id, Receipts::APPLIED, present) {
            // It can still move a device that has had it only if a lost disk has put that back at home.
            return (radio == present && !tree.is_spare(radio) && tree.contains(unit, radio)).then_some(1);
        }
        let is_earlier = |earlier: CommandId| {
            let place = |id: CommandId| (id.stream.epoch, id.number);
            earlier.issuer() == id.issuer() && place(earlier) < place(id) && self.names_no_one(&self.commands[&earlier])
        };
        let was_there = || match card.last_move() {
            // A radio that has never moved may have been enrolled since. One that has a heritage was, and is listed as an heir.
            None if tree.is_spare(radio) && card.crew.version == 0 => {
                self.amendments.heritage(radio).is_none() && self.has_receipt(id, Receipts::LISTED, radio)
            }
            // Some builds also tagged a card for its capabilities. Its holder's move would have raised its version.
            None if card.tag.is_some() => card.crew.version < OWN_MOVE && self.has_receipt(id, Receipts::LISTED, radio),
            None => true,
            Some(_) => card.cause_in(&self.commands).is_some_and(is_earlier),
        };
        (tree.contains(unit, card.crew.value) && was_there()).then(|| card.crew.version.saturating_add(1))
    }

    /// Whether a radio that has never moved has had it. Release 0.2 left no sign of a move to the crew that it was in.
    pub fn was_obeyed_in_place(&self, id: CommandId, radio: NodeId) -> bool {
        let (crew, action) = (self.card(radio).crew, self.commands[&id].body.as_ref().map(|body| &body.action));
        matches!(action, Some(&Action::ReassignUnlisted { to, .. }) if to == crew.value)
            && crew.version == 0
            && self.has_receipt(id, Receipts::APPLIED, radio)
    }

    /// Whether one of these radios has had it, and has obeyed it. Only an enrolment can tell the next radio so.
    pub(in crate::replica) fn is_old_and_done(&self, id: CommandId, radios: &[NodeId]) -> bool {
        let is_done =
            |&radio: &NodeId| self.has_receipt(id, Receipts::APPLIED, radio) && self.card(radio).crew.version > 0;
        (self.names_no_one(&self.commands[&id]) && radios.iter().any(is_done))
            || radios.iter().any(|&radio| self.was_obeyed_in_place(id, radio))
    }
}
