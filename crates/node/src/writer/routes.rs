//! What the writer does about an evacuation whose route is changed: a device goes on showing the route that it has until the next is in
//! its inbox, and a unit cancels the earlier orders once the evacuation is over.

use echelon_crdt::{CommandId, Entry, Fate};
use echelon_incident::NodeId;

use super::{Draft, Drafting, Own};
use crate::replica::Replica;

impl Own {
    /// Whether its holder has been shown an order that replaces this one.
    pub fn has_replacement(&self, replica: &Replica, id: CommandId) -> bool {
        replica.routes().replacements.of(id).any(|new| self.inbox.has(new))
    }

    /// Whether this order is replaced or cancelled, and the one that is to take its place on this device is not in the inbox yet.
    pub fn awaits_route(&self, replica: &Replica, me: NodeId, id: CommandId) -> bool {
        let (routes, entry) = (replica.routes(), &replica.commands()[&id]);
        if routes.replacements.is_empty()
            || entry.expired
            || self.has_cancellation(id)
            || self.has_replacement(replica, id)
        {
            return false;
        }
        let is_ours = |&order: &CommandId| {
            let entry = &replica.commands()[&order];
            self.inbox.has(order) || (replica.binds(order, entry, me) && !self.is_spared(order, entry))
        };
        let in_force = Vec::from_iter(routes.in_force(id).filter(is_ours));
        let is_shown_instead = |&order: &CommandId| {
            let is_better = routes.fate(order) == Fate::Standing || !in_force.contains(&id);
            is_better && self.inbox.has(order) && !self.has_cancellation(order)
        };
        entry.is_dead() && !in_force.is_empty() && !in_force.iter().any(is_shown_instead)
    }
}

impl Drafting<'_> {
    /// Cancels an order with its twins. If no rival stands, that calls the evacuation off, and its earlier orders are cancelled too. So are
    /// the routes that were each cancelled in favour of another, this time for good.
    pub(super) fn draft_end(&self, draft: &mut Draft, id: CommandId, entry: &Entry) -> Entry {
        let routes = self.replica.routes();
        let is_new = self.valid_cancel(id, entry).is_none();
        for (id, entry) in self.replica.twins(id).chain([(id, entry)]) {
            let has_lost_rivals = routes.fate(id) == Fate::LostRivals;
            let cancelled = self.cancelled(id, entry);
            let is_off = has_lost_rivals || (is_new && cancelled.rivals_left().is_empty());
            draft.add_entry(id, cancelled);
            let ended = routes.in_force(id).filter(|_| has_lost_rivals).chain(routes.left_open(id).filter(|_| is_off));
            ended.for_each(|other| self.draft_last_end(draft, other, &[]));
        }
        self.cancelled(id, entry)
    }

    /// In place of any cancellation that it has.
    fn draft_last_end(&self, draft: &mut Draft, id: CommandId, rivals: &[CommandId]) {
        let held = self.replica.commands().get(&id);
        if let Some(entry) = held.filter(|_| self.incident.tree.has_ever_commanded(self.me, id.issuer())) {
            draft.add_entry(id, Entry { cancel: Some(self.signed_cancel(id, entry, rivals.into())), ..entry.clone() });
        }
    }

    /// A replacement may expire, or be cancelled by a unit that lacks an order which it replaces. Either issuer then ends that order.
    pub(super) fn end_replaced_orders(&self, draft: &mut Draft) {
        let routes = self.replica.routes();
        for old in routes.replacements.replaced() {
            let is_ours = |new: CommandId| [old, new].iter().any(|id| id.issuer() == self.me);
            let is_open = self.replica.commands().get(&old).is_some_and(|it| it.cancel.is_none() && !it.expired);
            if is_open && routes.replacements.of(old).any(is_ours) && routes.in_force(old).next().is_none() {
                self.draft_last_end(draft, old, routes.has_run_out(old).then_some(old).as_slice());
            }
        }
    }
}
