//! Whose roll calls are held up on their way to the units above their issuer.
//!
//! Those copies go in a slow class, so on a full link they can be minutes behind with no outage at all. The link's lower end is
//! alone in knowing that. It names the issuers in its advert, and each unit above passes the names on until it has sent what came.
//!
//! The deputy's copies of critical events go down, so the upper end of each link on their way names the top while they are held up.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::NodeId;

use super::Recovering;
use crate::change::Change;
use crate::peer::{Class, Key, Peer};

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
    /// Whether the deputy's critical events are held up here, or further up.
    pub for_deputy: bool,
    /// Since when a backlog of those has been waiting here.
    backlog_since: Option<Time>,
    /// On the deputy: whether it has compared them with its upstream, and news of any backlog has had time to come.
    pub has_compared: bool,
    compared_since: Option<Time>,
}

impl Recovering<'_> {
    /// The issuers on our side whose receipts or answers an upstream has yet to acknowledge.
    fn issuers_of_owed_copies(&self) -> IdSet {
        let links = self.peers.values().filter(|peer| peer.is_upstream).flat_map(|peer| &peer.exchange);
        let owed =
            links.flat_map(|link| [Class::Roster, Class::Archive].map(|class| link.outbox.owed(class))).flatten();
        let issuers = owed.filter_map(|key| match key {
            Key::Receipts(id, _) | Key::Answer(id, _) | Key::Account(id, _) => Some(id.issuer()),
            _ => None,
        });
        issuers.filter(|&issuer| self.route.interest.has_over(&self.incident.tree, issuer)).map(|it| it.0).collect()
    }

    /// Whenever an advert may have come, or a link has died. A unit that has gone to another parent may never take its last advert
    /// back. If it has not gone, its roll calls are partial as it is out of reach.
    pub(super) fn hear_of_late_copies(&mut self) {
        let below = self.peers.values().filter(|peer| peer.is_alive && peer.is_attached()).filter_map(Peer::advert);
        let late = &mut self.progress.late_copies;
        late.below = IdSet::union(below.map(|advert| &advert.word.late_copies));
        late.told.insert_all(&late.below);
    }

    fn review_copies_for_deputy(&mut self) {
        let Some(deputy) = self.incident.tree.deputy() else { return };
        let link = self.peers.values().find(|peer| peer.is_alive && peer.carries(deputy));
        let outbox = link.and_then(|peer| peer.exchange.as_ref()).map(|with| &with.outbox);
        let late = &mut self.progress.late_copies;
        let mut upstreams = self.peers.live_upstreams().flat_map(|(_, peer)| &peer.exchange);
        let is_compared = upstreams.any(|with| with.strays.has_offered_criticals);
        late.compared_since = is_compared.then(|| late.compared_since.unwrap_or(self.now));
        late.has_compared = late.compared_since.is_some_and(|since| self.now - since > LATE_AFTER);
        let has_backlog = outbox.is_some_and(|outbox| outbox.owes_criticals(Class::Urgent));
        late.backlog_since = has_backlog.then(|| late.backlog_since.unwrap_or(self.now));
        let is_late = late.backlog_since.is_some_and(|since| self.now > since)
            || outbox.is_some_and(|outbox| outbox.owed(Class::Repair).any(|key| key.event().is_some()))
            || self
                .peers
                .live_upstreams()
                .filter_map(|(_, peer)| peer.advert())
                .any(|it| !it.word.late_copies.is_empty());
        if std::mem::replace(&mut late.for_deputy, is_late) != is_late {
            self.changes.push_back(Change::Readiness);
        }
    }

    /// For a neighbour that sends up through us.
    pub(super) fn late_copies_for(&self, peer: &Peer) -> IdSet {
        let tree = &self.incident.tree;
        let is_told = self.progress.late_copies.for_deputy && peer.carries(tree.deputy_id());
        if is_told { IdSet::of(tree.top().0) } else { IdSet::default() }
    }

    /// At every tick.
    pub(super) fn review_late_copies(&mut self) {
        self.review_copies_for_deputy();
        let (owed, now) = (self.issuers_of_owed_copies(), self.now);
        let LateCopies { below, told, waiting, .. } = &mut self.progress.late_copies;
        *waiting = owed.iter().map(NodeId).map(|it| (it, waiting.get(&it).copied().unwrap_or(now))).collect();
        let overdue = waiting.iter().filter(|&(_, since)| now - since > LATE_AFTER).map(|(issuer, _)| issuer.0);
        let late = IdSet::union([&overdue.collect(), &told.intersection(&owed), &*below]);
        if std::mem::replace(told, late) != *told {
            self.changes.push_back(Change::Readiness);
        }
    }
}
