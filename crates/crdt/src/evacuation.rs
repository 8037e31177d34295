//! An evacuation is one thing, however many routes it has had: all the orders that are linked by replacing each other.
//!
//! A route belongs to it whether it stands, or is replaced, cancelled or void. Which of them stands is for [`Routes`](crate::Routes) to say.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use echelon_incident::NodeId;

use crate::CommandId;

#[derive(Debug, PartialEq, Eq)]
struct Evacuation {
    routes: BTreeSet<CommandId>,
    issuers: BTreeSet<NodeId>,
}

/// Those that have more than one route, by each of their routes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Evacuations(BTreeMap<CommandId, Arc<Evacuation>>);

impl Evacuations {
    /// These orders are routes of one evacuation.
    pub fn link(&mut self, id: CommandId, others: &[CommandId]) {
        if others.iter().all(|other| self.0.get(&id).is_some_and(|it| it.routes.contains(other))) {
            return;
        }
        let mut routes = BTreeSet::new();
        for &order in others.iter().chain([&id]) {
            if routes.insert(order) {
                routes.extend(self.others(order));
            }
        }
        let evacuation = Arc::new(Evacuation { issuers: routes.iter().map(|id| id.issuer()).collect(), routes });
        self.0.extend(evacuation.routes.iter().map(|&route| (route, evacuation.clone())));
    }

    /// Forgets an order's evacuation if none of its routes is held.
    pub fn forget(&mut self, id: CommandId, is_held: impl Fn(&CommandId) -> bool) {
        if let Some(evacuation) = self.0.get(&id).filter(|it| !it.routes.iter().any(is_held)).cloned() {
            evacuation.routes.iter().for_each(|route| _ = self.0.remove(route));
        }
    }

    /// Whether an order is one of several routes.
    pub fn has(&self, id: CommandId) -> bool {
        self.0.contains_key(&id)
    }

    /// The other routes of an order's evacuation, held or not.
    pub fn others(&self, id: CommandId) -> impl Iterator<Item = CommandId> + '_ {
        self.0.get(&id).into_iter().flat_map(|it| it.routes.iter().copied()).filter(move |&other| other != id)
    }

    /// The issuer of an order, and those of its evacuation's other routes.
    pub fn issuers(&self, id: CommandId) -> impl Iterator<Item = NodeId> + '_ {
        let all = self.0.get(&id).into_iter().flat_map(|it| it.issuers.iter().copied());
        [id.issuer()].into_iter().chain(all.filter(move |&other| other != id.issuer()))
    }
}
