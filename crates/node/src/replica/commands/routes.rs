//! Keeps track of which evacuations are replaced. The rule itself is [`Routes`].

#[cfg(test)]
mod model;

use echelon_crdt::{CommandId, Entry, IdSet, Receipts, Routes};
use echelon_incident::NodeId;

use crate::replica::Replica;
use crate::signing::Statement;

impl Replica {
    pub fn routes(&self) -> Routes<'_> {
        Routes { log: &self.commands, replacements: &self.replacements, sweeps: &self.sweeps }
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

    /// Neither a thief nor a radio's word of an expiry can end an order by way of its replacement.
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

    /// Those who said that they were unable to obey an earlier order of this evacuation, and have answered no later one. Each is with
    /// that order. The answer is that of a call sign's last radio to give one.
    pub fn unable_before(&self, id: CommandId) -> Vec<(NodeId, CommandId)> {
        let Some(entry) = self.commands.get(&id) else { return Vec::new() };
        let answer = |order: CommandId, device: NodeId| {
            let receipts = self.receipts_of(order)?;
            self.amendments.with_replaced(device).filter_map(|radio| receipts.answer(radio)).last()
        };
        let mut all = Vec::new();
        for &old in entry.replaces() {
            let Some(receipts) = self.receipts.get(&old) else { continue };
            let on_rungs = receipts.ladder().filter(|&(rung, _)| Receipts::answer_on(rung) == Some(true));
            let said = receipts.later_answers().filter(|(_, said)| said.is_unable).map(|(radio, _)| radio);
            let radios = on_rungs.flat_map(|(_, radios)| radios.iter().map(NodeId)).chain(said);
            let is_open = |&device: &NodeId| {
                let mut later = self.replacements.of(old).filter(|new| *new == id || entry.replaces().contains(new));
                answer(old, device) == Some(true) && later.all(|new| answer(new, device).is_none())
            };
            let devices = radios.map(|radio| self.amendments.current_radio(radio));
            all.extend(devices.filter(is_open).map(|device| (device, old)));
        }
        all
    }
}
