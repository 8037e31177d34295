//! Keeps track of which evacuations are replaced. The rule itself is [`Routes`].

#[cfg(test)]
mod model;

use echelon_crdt::{Body, CommandId, Entry, Routes};

use crate::replica::Replica;
use crate::signing::{is_thiefs_route, may_replace};

impl Replica {
    pub fn routes(&self) -> Routes<'_> {
        Routes {
            log: &self.commands,
            replacements: &self.replacements,
            evacuations: &self.evacuations,
            sweeps: &self.sweeps,
        }
    }

    /// The routes that were cancelled in favour of others.
    pub fn withdrawn_routes(&self) -> impl Iterator<Item = (CommandId, &Entry)> {
        self.withdrawn.iter().filter_map(|&id| Some((id, self.commands.get(&id)?)))
    }

    /// Those that stand, and the cancelled routes by which an evacuation goes on.
    pub fn evacuations_in_force(&self) -> impl Iterator<Item = (CommandId, &Entry)> {
        let withdrawn = self.withdrawn_routes().filter(|&(id, _)| self.routes().fate(id).is_in_force());
        self.standing_evacuations().chain(withdrawn)
    }

    /// Whenever a command has changed. It may be a replacement, or be replaced, or show that a retry of it is.
    pub(super) fn review_replacement(&mut self, id: CommandId) {
        if !self.replacements.is_empty() && self.commands[&id].is_evacuation() {
            let same = self.retries_of(id).chain([id]);
            Vec::from_iter(same.flat_map(|old| self.replacements.of(old)))
                .into_iter()
                .for_each(|new| self.weigh_replacement(new));
        }
        self.weigh_replacement(id);
        self.mark_replaced(id);
        self.withdrawn.remove(&id);
        self.withdrawn.extend(self.commands[&id].is_withdrawn(id).then_some(id));
    }

    pub(super) fn forget_route(&mut self, id: CommandId) {
        self.withdrawn.remove(&id);
        if self.evacuations.has(id) {
            self.replacements.forget(|id| self.commands.contains_key(id));
            self.evacuations.forget(id, |id| self.commands.contains_key(id));
        }
    }

    /// A change of the tree may have told of a theft.
    pub(in crate::replica) fn review_replacements(&mut self) {
        let held = self.commands.iter().filter(|(_, entry)| !entry.replaces().is_empty());
        Vec::from_iter(held.map(|(&id, _)| id)).into_iter().for_each(|id| self.weigh_replacement(id));
    }

    /// Neither a thief nor a radio's claim of an expiry can end an order by way of its replacement.
    fn weigh_replacement(&mut self, id: CommandId) {
        let entry = self.commands.get(&id).filter(|entry| !entry.replaces().is_empty());
        let Some(entry) = entry else { return };
        let olds = Vec::from_iter(entry.replaces().iter().flat_map(|&old| self.retries_of(old).chain([old])));
        self.evacuations.link(id, &olds);
        self.replacements.set(id, &olds, !self.is_void_route(id) && !self.is_only_said_expired(id));
        olds.into_iter().for_each(|old| self.mark_replaced(old));
    }

    /// Whether it is a replacement that a stolen relay has signed.
    pub fn is_void_route(&self, id: CommandId) -> bool {
        let signed = self.commands.get(&id).and_then(|entry| Some((&entry.header, entry.body.as_ref()?)));
        signed.is_some_and(|(header, body)| is_thiefs_route(&self.incident, id, header, body))
    }

    /// For a thief's order that is refused here. Others have taken it, and their answers count.
    pub fn link_refused_route(&mut self, id: CommandId, body: &Body) {
        if may_replace(&self.incident, id, body) {
            self.evacuations.link(id, body.action.replaces());
        }
    }

    /// Whether an order is to be obeyed, though it may have been cancelled in favour of another route.
    pub fn is_in_force(&self, id: CommandId, entry: &Entry) -> bool {
        !entry.is_dead() || (self.withdrawn.contains(&id) && self.routes().fate(id).is_in_force())
    }

    fn mark_replaced(&mut self, id: CommandId) {
        let is_replaced = self.replacements.has_replaced(id);
        if let Some(entry) = self.commands.get_mut(&id).filter(|entry| entry.replaced != is_replaced) {
            entry.replaced = is_replaced;
            self.recount_command(id);
        }
    }

    /// Its twins that have the same target.
    fn retries_of(&self, id: CommandId) -> impl Iterator<Item = CommandId> {
        let target = self.commands.get(&id).map(|entry| entry.header.target);
        self.twins(id).filter(move |(_, twin)| Some(twin.header.target) == target).map(|(twin, _)| twin)
    }

    /// The other replacements that stand beside this one, with one for each set of twins.
    pub fn rivals_of(&self, id: CommandId) -> Vec<CommandId> {
        if self.replacements.has_replaced(id) {
            return Vec::new();
        }
        let (routes, twins) = (self.routes(), Vec::from_iter(self.twins(id).map(|(twin, _)| twin)));
        let all = Vec::from_iter(routes.others_standing(id).filter(|other| !twins.contains(other)));
        all.iter().copied().filter(|&other| !self.is_lesser_twin(other, |twin| all.contains(&twin))).collect()
    }

    /// Whether this replacement has ended, and is still the only record that ends an earlier order. Whoever holds that one needs it.
    pub fn is_end_of_another(&self, id: CommandId) -> bool {
        let routes = self.routes();
        !self.commands[&id].replaces().is_empty()
            && routes.left_open(id).next().is_some()
            && !self.replacements.has_replaced(id)
            && routes.others_standing(id).next().is_none()
    }
}
