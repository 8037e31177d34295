//! A link carries an issuer's commands in their order. But those that an evacuation follows may be long, and for others than most of
//! its targets. Then their headers go first, which tell each radio whether it must wait for them, and the evacuation passes their bodies.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, Entry};
use echelon_incident::NodeId;

use crate::peer::{Class, Exchange, Key, Outbox, Part};
use crate::replica::Replica;

/// What a body adds to its header, besides its text.
const BODY_BYTES: usize = 70;
/// Less crosses the usual link in about a second.
const PASSED_BYTES_MIN: usize = 2_000;

/// The commands whose headers have been queued on one link, and whose bodies wait there for its evacuations.
pub type Overtaken = BTreeSet<CommandId>;

fn queued_bodies<'a>(replica: &'a Replica, outbox: &'a Outbox) -> impl Iterator<Item = (CommandId, &'a Entry)> {
    outbox.queued(Class::Orders).filter_map(|key| match key {
        Key::Command(id, Part::Body) => Some((id, replica.commands().get(&id)?)),
        _ => None,
    })
}

fn is_evacuation(entry: &Entry) -> bool {
    entry.standing().is_some_and(|body| body.action.is_evacuation())
}

pub(super) fn evacuating_issuers(replica: &Replica, outbox: &Outbox) -> BTreeSet<NodeId> {
    queued_bodies(replica, outbox).filter(|(_, entry)| is_evacuation(entry)).map(|(id, _)| id.issuer()).collect()
}

impl Exchange {
    /// Before each frame of orders.
    pub(super) fn let_evacuations_pass(&mut self, replica: &Replica) {
        let evacuations = Vec::from_iter(queued_bodies(replica, &self.outbox).filter(|(_, it)| is_evacuation(it)));
        if evacuations.is_empty() || self.interest.is_device() {
            return self.scheduler.overtaken.clear();
        }
        let can_be_passed = |(id, entry): &(CommandId, &Entry)| {
            let covers = |node| replica.tree().contains(entry.header.target, node);
            let mut later = evacuations.iter().filter(|(other, _)| other.issuer() == id.issuer() && other > id);
            !is_evacuation(entry)
                && !self.interest.tops().iter().copied().all(covers)
                && later.any(|(_, evacuation)| !covers(evacuation.header.target))
        };
        let passed = Vec::from_iter(queued_bodies(replica, &self.outbox).filter(can_be_passed));
        let bodies = passed.iter().filter_map(|(_, entry)| entry.standing());
        if bodies.map(|body| BODY_BYTES + body.text.len()).sum::<usize>() < PASSED_BYTES_MIN {
            return;
        }
        let passed = Overtaken::from_iter(passed.into_iter().map(|(id, _)| id));
        for &id in passed.difference(&self.scheduler.overtaken) {
            self.outbox.mark(Class::Orders, Key::Command(id, Part::Header));
        }
        self.scheduler.overtaken = passed;
    }

    pub(super) fn is_overtaken(&self, key: Key) -> bool {
        matches!(key, Key::Command(id, Part::Body) if self.scheduler.overtaken.contains(&id))
    }
}
