//! The radios that an evacuation follows, as their unit's move took them out of it (`sync/listed/carried.rs`).

use echelon_crdt::{CommandId, IdSet, Receipts};

use crate::replica::{Interest, Replica};

impl Replica {
    pub fn carried_off(&self, id: CommandId) -> IdSet {
        self.receipts.get(&id).and_then(|all| all.rung(Receipts::CARRIED_OFF)).cloned().unwrap_or_default()
    }
}

impl Interest {
    /// Those on its roll calls whose word that they are outside an area holds only while they are present.
    pub fn carried_outsiders(&self, replica: &Replica) -> IdSet {
        let held =
            replica.orders_to_areas().filter(|&(id, entry, _)| !entry.is_dead() && self.holds_roll_call(replica, id));
        IdSet::union(held.map(|(id, ..)| replica.carried_off(id)))
    }

    pub fn serves_carried_off(&self, replica: &Replica, id: CommandId) -> bool {
        let carried = replica.carried_off(id);
        self.served().any(|served| served.meets(&carried))
    }
}
