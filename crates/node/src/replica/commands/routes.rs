//! Keeps track of which evacuations are replaced. The rule itself is [`Routes`].

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{AccountId, CommandId, Entry, IdSet, Receipts, Routes, fingerprint};
use echelon_incident::NodeId;

use crate::replica::Replica;
use crate::signing::Statement;

/// An "unable" that stays on a roll call though the route has changed.
pub struct UnableBefore {
    pub device: NodeId,
    pub reason: String,
    /// An account that follows this knew of the answer.
    pub mark: AccountId,
}

impl Replica {
    pub fn routes(&self) -> Routes<'_> {
        Routes { log: &self.commands, replacements: &self.replacements, sweeps: &self.sweeps }
    }

    /// Those that stand, and the cancelled routes by which an evacuation goes on.
    pub fn evacuations_in_force(&self) -> impl Iterator<Item = (CommandId, &Entry)> {
        let withdrawn = self.replacements.all().into_iter().filter_map(|id| Some((id, self.commands.get(&id)?)));
        let withdrawn = withdrawn.filter(|(id, entry)| entry.is_dead() && self.routes().fate(*id).is_in_force());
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
    }

    /// A change of the tree may have told of a theft.
    pub(in crate::replica) fn review_replacements(&mut self) {
        let held = self.commands.iter().filter(|(_, entry)| !entry.replaces().is_empty());
        Vec::from_iter(held.map(|(&id, _)| id)).into_iter().for_each(|id| self.weigh_replacement(id));
    }

    /// Neither a thief nor a radio's claim of an expiry can end an order by way of its replacement.
    fn weigh_replacement(&mut self, id: CommandId) {
        let entry = self.commands.get(&id).filter(|entry| !entry.replaces().is_empty());
        let Some(entry @ Entry { header, body: Some(body), .. }) = entry else { return };
        let is_stolen =
            Statement::of_command(id, header, body).is_by_thief(&self.incident, id.issuer(), &body.signature);
        let olds = Vec::from_iter(entry.replaces().iter().flat_map(|&old| self.retries_of(old).chain([old])));
        self.replacements.set(id, &olds, !is_stolen && !self.is_only_said_expired(id));
        olds.into_iter().for_each(|old| self.mark_replaced(old));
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

    /// The radios that have shown an order which this one replaces.
    pub fn holders_of_old_route(&self, entry: &Entry) -> IdSet {
        let rungs = entry.replaces().iter().flat_map(|&old| [Receipts::APPLIED, Receipts::SHOWN].map(|it| (old, it)));
        IdSet::union(rungs.filter_map(|(old, rung)| self.receipts.get(&old)?.rung(rung)))
    }

    /// Those who said that they were unable to take another route of this evacuation, and have answered neither this order nor one that
    /// replaces the other.
    pub fn unable_before(&self, id: CommandId, entry: &Entry) -> Vec<UnableBefore> {
        let Some(&first) = entry.replaces().first() else { return Vec::new() };
        let is_later = |order| order == id || self.replacements.of(id).any(|new| new == order);
        let others = BTreeSet::from_iter(self.replacements.of(first).chain([first]).filter(|&order| !is_later(order)));
        let orders = others.iter().copied().chain([id]);
        let receipts = BTreeMap::from_iter(orders.filter_map(|order| Some((order, self.receipts_of(order)?))));
        let last_to_answer = |order: CommandId, device: NodeId| {
            let all = receipts.get(&order)?;
            self.amendments.with_replaced(device).filter(|&radio| all.answer(radio).is_some()).last()
        };
        let mut unable = Vec::new();
        for (&order, all) in receipts.iter().filter(|(order, _)| **order != id) {
            let on_rungs = all.ladder().filter(|&(rung, _)| Receipts::answer_on(rung) == Some(true));
            let radios = on_rungs.flat_map(|(_, radios)| radios.iter().map(NodeId));
            let radios = BTreeSet::from_iter(radios.chain(all.later_answers().map(|(radio, _)| radio)));
            for radio in radios.into_iter().filter(|&radio| all.answer(radio) == Some(true)) {
                let device = self.amendments.current_radio(radio);
                let mut later = self.replacements.of(order).chain([id]);
                if last_to_answer(order, device) == Some(radio)
                    && later.all(|new| last_to_answer(new, device).is_none())
                {
                    let said = all.said(radio).filter(|said| said.is_unable);
                    let [mark @ .., _, _] = fingerprint(&(order, radio, all.setbacks(radio))).to_be_bytes();
                    unable.push(UnableBefore {
                        device,
                        reason: said.map(|it| it.reason.to_string()).unwrap_or_default(),
                        mark,
                    });
                }
            }
        }
        unable
    }
}
