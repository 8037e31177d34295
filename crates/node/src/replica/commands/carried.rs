//! The radios that an evacuation follows, as their unit's move took them out of it (`sync/listed/carried.rs`).

use echelon_crdt::{CommandId, IdSet, Receipts};

use crate::replica::{Interest, Replica};

impl Replica {
    /// Those of these radios that have neither confirmed an order, nor found themselves outside its area.
    pub fn yet_to_have(&self, id: CommandId, radios: IdSet) -> IdSet {
        let rungs = [Receipts::APPLIED, Receipts::OUTSIDE].into_iter();
        rungs.filter_map(|rung| self.receipts.get(&id)?.rung(rung)).fold(radios, |rest, have| rest.minus(have))
    }

    /// The order follows a call sign, until one of its radios has it.
    pub fn carried_off(&self, id: CommandId) -> IdSet {
        let Some(all) = self.receipts.get(&id).and_then(|all| all.rung(Receipts::CARRIED_OFF)) else {
            return IdSet::default();
        };
        let lacking = self.yet_to_have(id, all.clone());
        self.yet_to_have(id, IdSet::union([self.amendments.successors_of(&lacking), lacking]))
    }
}

impl Interest {
    pub fn serves_carried_off(&self, replica: &Replica, id: CommandId) -> bool {
        let carried = replica.carried_off(id);
        self.served().any(|served| served.meets(&carried))
    }
}
