//! Whom an order names, whether it has one target or a list.

mod ground;

use echelon_crdt::{CommandId, Entry, IdSet, Receipts};
use echelon_incident::NodeId;

use super::Replica;

impl Replica {
    pub fn possible_targets(&self, id: CommandId) -> Option<IdSet> {
        let rung = |rung| self.receipts.get(&id)?.rung(rung);
        let open = rung(Receipts::POSSIBLE)?.minus(rung(Receipts::RULED_OUT).unwrap_or(&IdSet::default()));
        (!open.is_empty()).then_some(open)
    }

    /// The units that it names, and the devices by their present radios.
    pub fn targets_of(&self, entry: &Entry) -> impl Iterator<Item = NodeId> {
        entry.targets().map(|target| self.amendments.current_radio(target))
    }

    pub fn units_named_by(&self, entry: &Entry) -> impl Iterator<Item = NodeId> {
        entry.targets().filter(|&target| self.tree().is_unit(target))
    }

    /// Whichever radios on the roster have those names, wherever they are.
    pub fn devices_named_by(&self, entry: &Entry) -> IdSet {
        IdSet::union(self.targets_of(entry).filter(|&it| self.tree().is_device(it)).map(|device| self.members(device)))
    }

    pub fn members_of_targets(&self, entry: &Entry) -> IdSet {
        match entry.list() {
            Some(list) => {
                let devices = self.on_roster(&list.intersection(&self.tree().devices()));
                IdSet::union(self.units_named_by(entry).map(|unit| self.members(unit)).chain([devices]))
            }
            None => self.members(entry.header.target),
        }
    }

    /// A radio that has saved its retirement takes only the orders that had been waiting for it, that follow it, or that go by its
    /// claim that it is outside their areas.
    pub fn still_takes(&self, id: CommandId) -> bool {
        !self.tree().is_retired(self.me)
            || [Receipts::LISTED, Receipts::OUTSIDE].iter().any(|&rung| self.has_receipt(id, rung, self.me))
            || self.leaving().contains(self.me.0)
            || self.followed(id).contains(self.me.0)
    }

    /// All that a new order is for, with its twins, if they are in any area that it has.
    pub fn addressed_by(&self, id: CommandId, entry: &Entry) -> IdSet {
        let namesakes = entry.targets().map(|target| self.members_of_rivals(target));
        let olds = || entry.replaces().iter().copied();
        let holders = olds().next_back().map(|old| self.holders(old));
        let of_old_route = self.on_roster(&IdSet::union(olds().map(|old| self.taken_along(old)).chain(holders)));
        IdSet::union(namesakes.chain([self.bound_by(id, entry), self.leaving_under(id, entry), of_old_route]))
    }

    /// No one can move out of the incident, so `ic` needs no list for the main order, nor for one to a device. It lists only the revoked.
    pub fn needs_list(&self, id: CommandId, entry: &Entry) -> bool {
        !self.tree().is_post(entry.first_order(id).issuer())
            || self.units_named_by(entry).any(|unit| !self.tree().is_top(unit))
    }
}
