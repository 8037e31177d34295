//! Which enrolments, revocations and bans a side needs.

use echelon_crdt::Entry;
use echelon_incident::{Ban, NodeId};

use super::Interest;
use crate::replica::Replica;

pub fn names_radio(entry: &Entry, radio: NodeId) -> bool {
    entry.targets().any(|target| target == radio) || entry.movers().is_some_and(|it| it.devices().contains(radio.0))
}

impl Interest {
    pub fn wants_ban(&self, replica: &Replica, ban: &Ban) -> bool {
        !self.is_device() || self.serves(replica.amendments.current_radio(ban.by))
    }

    pub fn wants_void_enrolment_of(&self, replica: &Replica, radio: NodeId) -> bool {
        replica.commands().iter().any(|(&id, entry)| names_radio(entry, radio) && self.wants_body(replica, id, entry))
    }
}
