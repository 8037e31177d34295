//! Gets each command and its end to all that need them, and takes them out of memory afterwards.

mod arrival;
mod couriers;
pub(super) mod dates;
mod gaps;
mod hearsay;
mod merge;
mod missing;
mod outstanding;
mod own_writes;
mod passes;
mod reopening;
mod strays;
pub(super) mod sweep;

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, Time};

use crate::period::Period;
use crate::replica::Replica;

pub use dates::dates_item;
pub use hearsay::Hearsay;

pub struct Orders {
    recent_commands: reopening::RecentCommands,
    missing: missing::Missing,
    words_asked: missing::WordsAsked,
    arrival: Option<arrival::Arrival>,
    hearsay: Hearsay,
    outstanding: outstanding::Outstanding,
    /// When each loosely dated command stops waiting for a closer date.
    dates_due_at: BTreeMap<CommandId, Time>,
    /// The streams whose evacuations it has asked the ages of.
    ages_asked: std::collections::BTreeSet<echelon_crdt::StreamId>,
    /// The last command that this start has issued.
    last_issued: Option<CommandId>,
}

impl Orders {
    pub(super) fn new(replica: &Replica, now: Time) -> Self {
        Self {
            recent_commands: Default::default(),
            missing: Default::default(),
            words_asked: Default::default(),
            arrival: None,
            hearsay: Hearsay::of_disk(replica, now),
            outstanding: Default::default(),
            dates_due_at: BTreeMap::new(),
            ages_asked: Default::default(),
            last_issued: None,
        }
    }

    pub(super) fn tick(&mut self, now: Time, path: Period) {
        self.recent_commands.drop_old(now, path);
    }

    /// Whether this device has joined another strike team, and has yet to compare commands there.
    pub fn is_arriving(&self) -> bool {
        self.arrival.is_some()
    }

    pub(super) fn note_spread(&mut self, now: Time, id: CommandId) {
        self.recent_commands.add(now, id);
    }

    pub(super) fn note_compared(&mut self) {
        self.arrival = None;
    }
}
