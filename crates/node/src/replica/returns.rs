//! An order to an area goes after each radio that has had it, wherever that radio goes.
//!
//! Only a radio sees all its own fixes, so only it can withdraw its "safe" for the issuer. For that it needs the area, even after a lost disk.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts};
use echelon_incident::NodeId;

use super::Replica;

impl Replica {
    /// The radios that have had a standing order to an area. `None` for any other order.
    pub fn may_return_into(&self, id: CommandId, entry: &Entry) -> Option<&IdSet> {
        entry.area().filter(|_| !entry.is_dead())?;
        self.receipts.get(&id)?.rung(Receipts::APPLIED)
    }

    pub fn areas_to_keep_out_of(&self, device: NodeId) -> impl Iterator<Item = CommandId> + '_ {
        let has_had = move |id: &CommandId| {
            self.may_return_into(*id, &self.commands[id]).is_some_and(|radios| radios.contains(device.0))
        };
        self.outsiders.orders.iter().copied().filter(has_had)
    }
}
