//! The radios that an evacuation follows, as their unit's move took them out of it (`sync/listed/carried.rs`).

use echelon_crdt::{CommandId, Entry, IdSet, Receipts};
use echelon_incident::NodeId;

use crate::replica::{Interest, Replica};

impl Replica {
    pub fn rung_of(&self, id: CommandId, rung: u8) -> IdSet {
        self.receipts.get(&id).and_then(|all| all.rung(rung)).cloned().unwrap_or_default()
    }

    pub fn carried_off(&self, id: CommandId) -> IdSet {
        self.rung_of(id, Receipts::CARRIED_OFF)
    }

    pub fn standing_evacuations(&self) -> impl Iterator<Item = (CommandId, &Entry)> {
        self.standing().map(|id| (id, &self.commands[&id])).filter(|(_, entry)| entry.is_evacuation())
    }

    /// Those that have ended too, as their roll calls go on.
    pub fn evacuations(&self) -> impl Iterator<Item = (CommandId, &Entry)> {
        self.commands.iter().filter(|(_, entry)| entry.is_evacuation()).map(|(&id, entry)| (id, entry))
    }

    /// Whether a crew has answered a command, or its cancellation.
    pub fn has_word_of_crew(&self, id: CommandId, crew: NodeId) -> bool {
        self.has_receipt(id, Receipts::CREWS, crew) || self.has_receipt(id, Receipts::CREWS_ENDED, crew)
    }

    /// The crews that were moved out of an evacuation, and have yet to answer it.
    pub fn awaited_gone_crews(&self, id: CommandId) -> IdSet {
        let asked = self.rung_of(id, Receipts::CREWS_ASKED);
        asked.iter().filter(|&crew| !self.has_word_of_crew(id, NodeId(crew))).collect()
    }

    /// Whether a crew has been moved out of an evacuation that it may have had a radio for. One that confirmed a cancellation in time had not.
    pub fn is_gone_from(&self, id: CommandId, crew: NodeId) -> bool {
        let has = |rung| self.has_receipt(id, rung, crew);
        (has(Receipts::CREWS_ASKED) || (has(Receipts::CREWS) && !has(Receipts::CREWS_ENDED)))
            && self.commands.get(&id).is_some_and(|entry| !self.binds_anyone_in(id, entry, crew))
    }
}

impl Interest {
    /// Those on its roll calls whose word that they are outside an area holds only while they are present.
    pub fn carried_outsiders(&self, replica: &Replica) -> IdSet {
        let held =
            replica.orders_to_areas().filter(|&(id, entry, _)| !entry.is_dead() && self.holds_roll_call(replica, id));
        IdSet::union(held.map(|(id, ..)| replica.carried_off(id)))
    }

    pub fn has_awaited_gone_crew(&self, replica: &Replica, id: CommandId) -> bool {
        replica.awaited_gone_crews(id).iter().any(|crew| self.has_over(replica.tree(), NodeId(crew)))
    }

    pub fn serves_carried_off(&self, replica: &Replica, id: CommandId) -> bool {
        let carried = replica.carried_off(id);
        self.served().any(|served| served.meets(&carried))
    }
}
