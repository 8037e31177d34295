//! A device's disk may have lost a move, and its first comparison of commands would bring that back. But a host in another
//! division has no card of it until the units above have passed that down, and no card compares equal to an empty disk.

use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use super::{ORDERS_HELD_FOR, Progress, Recovering};
use crate::change::Change;

impl Progress {
    /// Whether it has compared commands only with hosts that may lack its card.
    pub fn awaits_own_card(&self) -> bool {
        self.host_awaited_since.is_some() && !self.may_apply
    }
}

impl Recovering<'_> {
    pub(super) fn note_orders_compared(&mut self, crew: NodeId) {
        let tree = &self.incident.tree;
        let holds_card = |node| tree.division_of(node) == tree.division_of(crew);
        self.progress.may_apply |= holds_card(self.me) || holds_card(self.replica.crew_of(self.me));
        self.progress.host_awaited_since.get_or_insert(self.now);
    }

    /// A host's word on a unit inside the device's division comes behind that division's roster. There may never be one, if
    /// `ic` has heard none of them since its start. Its card has then had as long to come as a unit waits for commands.
    /// With no way to any unit above it, no card can come and no order is owed, so that time does not count.
    pub(super) fn review_own_card(&mut self) {
        let tree = &self.incident.tree;
        let Some(since) = self.progress.host_awaited_since.filter(|_| !self.progress.may_apply) else { return };
        let division = tree.division_of(self.replica.crew_of(self.me));
        let inside = tree.units_in(division).minus(&IdSet::of(division.0));
        let mut told = self.peers.live_upstreams().filter_map(|(_, peer)| peer.own_level_advert());
        let has_word = told.any(|advert| advert.word.heard.meets(&inside));
        let has_way = self.peers.live_upstreams().any(|(_, peer)| peer.leads_to_post(tree))
            || self.replica.units_above().any(|unit| self.replica.reach().contains(unit.0));
        let since = if has_way { since } else { self.now };
        self.progress.host_awaited_since = Some(since);
        if has_word || self.now - since > ORDERS_HELD_FOR.at(self.replica.path_period) {
            self.progress.may_apply = true;
            self.changes.push_back(Change::OwnCardKnown);
        }
    }
}
