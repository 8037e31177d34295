//! What the writer does about an evacuation whose route is changed. A device's inbox always has a route on show while the evacuation is
//! in force, and a unit cancels the earlier orders once it is over.

use echelon_api::{ApiError, ErrorCode};
use echelon_crdt::{Action, CommandId, Entry, Fate, Route};
use echelon_incident::NodeId;

use super::{Draft, Drafting, Own};
use crate::RequestId;
use crate::client::Outcome;
use crate::disk::{Effect, LineKind};
use crate::replica::Replica;

impl Own {
    /// Whether its holder has been shown an order that replaces this one.
    pub fn has_replacement(&self, replica: &Replica, id: CommandId) -> bool {
        replica.routes().replacements.of(id).any(|new| self.inbox.has(new))
    }

    /// Whether a client that has followed the inbox shows this order.
    fn is_on_show(&self, id: CommandId) -> bool {
        self.inbox.has(id) && !self.has_cancellation(id) && !self.superseded.contains(&id)
    }

    /// Whether a route's end is neither shown nor confirmed yet, as that would leave this device with no route.
    pub fn holds_back_end(&self, replica: &Replica, me: NodeId, id: CommandId) -> bool {
        let (routes, entry) = (replica.routes(), &replica.commands()[&id]);
        let is_untold = entry.is_dead() && !entry.expired && !self.has_cancellation(id);
        if !is_untold || !routes.evacuations.has(id) || self.has_replacement(replica, id) {
            return false;
        }
        let is_ours = |&order: &CommandId| {
            let entry = &replica.commands()[&order];
            self.inbox.has(order) || (replica.binds(order, entry, me) && !self.is_spared(order, entry))
        };
        let next = Vec::from_iter(routes.in_force(id).filter(is_ours));
        routes.fate(id).is_in_force() || !(next.is_empty() || next.iter().any(|&order| self.is_on_show(order)))
    }

    /// For a cancellation that waits for its batch, routes that its caller saw standing.
    pub fn note_rivals_seen(&mut self, request: RequestId, rivals: Vec<CommandId>) {
        if !rivals.is_empty() {
            self.rivals_seen.entry(request).or_default().extend(rivals);
        }
    }
}

impl Draft {
    /// Whether it gives or ends a route of this order's evacuation. The replica lacks that until the batch is saved.
    pub(super) fn changes_fate_of(&self, replica: &Replica, id: CommandId) -> bool {
        let is_route = |other| other == id || replica.routes().evacuations.others(id).any(|route| route == other);
        self.own.effects.iter().any(|effect| {
            matches!(effect, Effect::Command(other, entry) if is_route(*other) || is_route(entry.first_order(*other)))
        })
    }
}

impl Drafting<'_> {
    /// The orders on show that a route replaces without naming them, as it names their twins.
    fn unnamed_by(&self, id: CommandId) -> impl Iterator<Item = CommandId> {
        let (routes, named) =
            (self.replica.routes(), self.replica.commands().get(&id).map_or(&[][..], Entry::replaces));
        let on_show = routes.evacuations.others(id).filter(|&old| self.own.is_on_show(old) && !named.contains(&old));
        on_show.filter(move |&old| routes.replacements.of(old).any(|new| new == id))
    }

    /// An order's action, as its entry gives it. That names all that a client must stop showing.
    pub(super) fn action_to_show(&self, id: CommandId, action: &Action) -> Action {
        let Action::Routed(route) = action else { return action.clone() };
        let mut replaces = Vec::from_iter(route.replaces.iter().copied().chain(self.unnamed_by(id)));
        replaces.drain(..replaces.len().saturating_sub(Route::REPLACES_MAX));
        Action::Routed(Route { replaces: replaces.into(), ..Route::clone(route) }.into())
    }

    /// The entries that no new order brings: for a route that stands again as its replacement is void, for one that turns out to replace
    /// more than its entry said, and for the first of the routes that were each cancelled in favour of another, if none is on show.
    pub(super) fn draft_routes_in_force(&self, draft: &mut Draft) {
        let (replica, routes) = (self.replica, self.replica.routes());
        for (id, entry) in replica.evacuations_in_force().filter(|&(id, _)| routes.evacuations.has(id)) {
            let is_due = match routes.fate(id) {
                Fate::Standing => {
                    let is_void = |other| self.own.inbox.has(other) && replica.is_void_route(other);
                    let is_back = self.own.superseded.contains(&id) && routes.evacuations.others(id).any(is_void);
                    (is_back && !replica.is_void_route(id))
                        || (self.own.is_on_show(id) && self.unnamed_by(id).next().is_some())
                }
                Fate::LostRivals => {
                    routes.in_force(id).next() == Some(id)
                        && !routes.in_force(id).any(|route| self.own.is_on_show(route))
                        && (self.own.inbox.has(id) || self.takes(id, entry))
                }
                _ => false,
            };
            if let Some(body) = entry.body.as_ref().filter(|_| is_due && self.may_show(id)) {
                self.draft_line(draft, LineKind::OrderUnknown, id, body);
                self.draft_receipts_for(draft, id);
            }
        }
    }

    /// Cancels an order with its twins. If no rival stands, and its caller saw none, that calls the evacuation off, and its earlier orders
    /// are cancelled too. So are the routes that were each cancelled in favour of another, this time for good.
    pub(super) fn draft_end(&self, draft: &mut Draft, id: CommandId, entry: &Entry) -> Outcome<Entry> {
        let (routes, mut seen) = (self.replica.routes(), std::mem::take(&mut draft.rivals_seen));
        // Only a route of the same evacuation is a rival, and a void order has none.
        seen.retain(|&rival| !self.replica.is_void_route(id) && routes.evacuations.others(id).any(|it| it == rival));
        let is_new = self.valid_cancel(id, entry).is_none();
        if is_new && !entry.expired && !seen.is_empty() && self.replica.rivals_of(id).is_empty() {
            // A leader's cancellation may be minutes old, and counts as that of a unit which was out of touch.
            let is_withdrawn = |rival| self.replica.withdrawn_routes().any(|(other, _)| other == rival);
            if draft.leader.is_none() || !seen.iter().copied().any(is_withdrawn) {
                let message = format!(
                    "{} has ended meanwhile, so {} is the only route, and nothing was changed; cancel it again to call the \
                     evacuation off",
                    self.command_names(seen).join(" and "),
                    self.command_name(id)
                );
                return Err(ApiError::new(ErrorCode::Conflict, message));
            }
        }
        for (id, entry) in self.replica.twins(id).chain([(id, entry)]) {
            let has_lost_rivals = seen.is_empty() && routes.fate(id) == Fate::LostRivals;
            let cancelled = self.cancelled(id, entry, &seen);
            let is_off = has_lost_rivals || (is_new && cancelled.rivals_left().is_empty());
            draft.add_entry(id, cancelled);
            let ended = routes.in_force(id).filter(|_| has_lost_rivals).chain(routes.left_open(id).filter(|_| is_off));
            ended.for_each(|other| self.draft_last_end(draft, other, &[]));
        }
        Ok(self.cancelled(id, entry, &seen))
    }

    /// In place of any cancellation that it has.
    fn draft_last_end(&self, draft: &mut Draft, id: CommandId, rivals: &[CommandId]) {
        let held = self.replica.commands().get(&id);
        if let Some(entry) = held.filter(|_| self.incident.tree.has_ever_commanded(self.me, id.issuer())) {
            draft.add_entry(id, Entry { cancel: Some(self.signed_cancel(id, entry, rivals.into())), ..entry.clone() });
        }
    }

    /// A replacement may expire, or be cancelled by a unit that lacks an order which it replaces. Its own issuer then ends
    /// that order, and no other: a replacement may yet turn out to be a thief's, and an honest unit's signature would outlast that news.
    pub(super) fn end_replaced_orders(&self, draft: &mut Draft) {
        let routes = self.replica.routes();
        for old in routes.replacements.replaced() {
            let is_ours = |new: CommandId| new.issuer() == self.me;
            let is_open = self.replica.commands().get(&old).is_some_and(|it| it.cancel.is_none() && !it.expired);
            if is_open && routes.replaced_by(old).any(is_ours) && routes.in_force(old).next().is_none() {
                self.draft_last_end(draft, old, routes.has_run_out(old).then_some(old).as_slice());
            }
        }
    }
}
