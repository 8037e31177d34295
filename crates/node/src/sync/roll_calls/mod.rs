//! Keeps track of whom each command is for, and brings back their receipts and answers.

mod accounts;
mod allowance;
mod answers;
mod crews;
mod leavers;
pub(super) mod listed;
mod receipts;
mod retirees;
mod returns;

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{CommandId, Time};
use echelon_incident::NodeId;

use super::contacts::Contacts;
use crate::replica::Replica;

pub use answers::key_of_answer;
pub use leavers::{Departure, Leavers};
pub use listed::{to_list, to_list_on_release};

pub struct RollCalls {
    unfounded: allowance::UnfoundedReceipts,
    possible_contacts: Contacts,
    mover_contacts: Contacts,
    /// Against every evacuation, since a radio last went home or joined a moved crew.
    are_departures_weighed: bool,
    /// On a crew. Each is with when its link was found dead, and the version of the card that was held then.
    lost_newcomers: BTreeMap<NodeId, (Time, u64)>,
    /// On a crew, its own receipts that wait for a newcomer's card, by command and rung. Each is with since when.
    held_answers: BTreeMap<(CommandId, u8), Time>,
    /// The commands of its own that its disk held at the start.
    issued_on_disk: BTreeSet<CommandId>,
    /// On a device, for each evacuation, the route that this start has answered last.
    last_answered: BTreeSet<CommandId>,
}

impl RollCalls {
    pub(super) fn new(replica: &Replica) -> Self {
        Self {
            unfounded: allowance::UnfoundedReceipts::recount(replica),
            possible_contacts: Default::default(),
            mover_contacts: Default::default(),
            are_departures_weighed: false,
            lost_newcomers: BTreeMap::new(),
            held_answers: BTreeMap::new(),
            last_answered: BTreeSet::new(),
            issued_on_disk: replica.own_commands().map(|(&id, _)| id).collect(),
        }
    }

    pub(super) fn weigh_departures_again(&mut self) {
        self.are_departures_weighed = false;
    }

    pub(super) fn recount_unfounded(&mut self, replica: &Replica) {
        self.unfounded = allowance::UnfoundedReceipts::recount(replica);
    }
}
