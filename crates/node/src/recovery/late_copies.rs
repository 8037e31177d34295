//! Whose roll calls are held up on their way to the units above their issuer.
//!
//! Those copies go in a slow class, so on a full link they can be minutes behind with no outage at all. The link's lower end is
//! alone in knowing that. It names the issuers in its advert, and each unit above passes the names on until it has sent what came.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::NodeId;

use super::Recovering;
use crate::change::Change;
use crate::peer::{Class, Key};

/// As long as it takes to tell that a link is dead.
const LATE_AFTER: Time = 10 * SECOND;

#[derive(Default)]
pub struct LateCopies {
    /// The issuers of whose roll calls this node's own copies are behind.
    pub below: IdSet,
    /// Those, and the ones that are held up here.
    pub(super) told: IdSet,
    /// Since when some of each issuer's receipts have been waiting for the way up.
    waiting: BTreeMap<NodeId, Time>,
}

impl Recovering<'_> {
    /// The issuers on our side whose receipts or answers an upstream has yet to acknowledge.
    fn issuers_of_owed_copies(&self) -> IdSet {
        let links = self.peers.values().filter(|peer| peer.is_upstream).flat_map(|peer| &peer.exchange);
        let owed =
            links.flat_map(|link| [Class::Roster, Class::Archive].map(|class| link.outbox.owed(class))).flatten();
        let issuers = owed.filter_map(|key| match key {
            Key::Receipts(id, _) | Key::Answer(id, _) => Some(id.issuer()),
            _ => None,
        });
        issuers.filter(|&issuer| self.route.interest.has_over(&self.incident.tree, issuer)).map(|it| it.0).collect()
    }

    /// Whenever an advert may have come.
    pub(super) fn hear_of_late_copies(&mut self) {
        let below = self.peers.values().filter(|peer| peer.is_attached()).filter_map(|peer| peer.advert());
        let late = &mut self.progress.late_copies;
        late.below = IdSet::union(below.map(|advert| &advert.word.late_copies));
        late.told.insert_all(&late.below);
    }

    /// At every tick.
    pub(super) fn review_late_copies(&mut self) {
        let (owed, now) = (self.issuers_of_owed_copies(), self.now);
        let LateCopies { below, told, waiting } = &mut self.progress.late_copies;
        *waiting = owed.iter().map(NodeId).map(|it| (it, waiting.get(&it).copied().unwrap_or(now))).collect();
        let overdue = waiting.iter().filter(|&(_, since)| now - since > LATE_AFTER).map(|(issuer, _)| issuer.0);
        let late = IdSet::union([&overdue.collect(), &told.intersection(&owed), &*below]);
        if std::mem::replace(told, late) != *told {
            self.changes.push_back(Change::Readiness);
        }
    }
}
