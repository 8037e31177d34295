//! Works out afresh all that the replica keeps which depends on the tree.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{CommandId, IdSet, Member, Rollup, fingerprint};
use echelon_incident::{NodeId, Topology};

use super::Replica;
use super::borders::Borders;

/// What is otherwise kept up by difference, as it follows from the records alone.
pub(super) struct Recount {
    pub rollup: Rollup,
    pub borders: Borders,
    pub standing: BTreeMap<(NodeId, CommandId), Option<NodeId>>,
}

impl Replica {
    /// For one that a change of the tree has made invalid, just before a valid one is joined, which might otherwise lose to it.
    pub fn drop_cancel(&mut self, id: CommandId) {
        self.commands.entry(id).and_modify(|entry| entry.cancel = None);
    }

    /// For a tree in which everyone has the same place.
    pub fn set_tree(&mut self, tree: Topology) {
        self.incident = Arc::new(self.incident.with_tree(tree));
        self.taken_along.get_mut().clear();
        self.review_replacements();
        self.moves += 1;
    }

    /// The tree must be of this incident. No record changes.
    pub fn retree(&mut self, tree: Topology) {
        if tree != *self.tree() {
            self.set_tree(tree);
        }
        self.amendments.follow_tree(&self.incident.tree);
        let Recount { rollup, borders, standing } = self.recount_all();
        (self.rollup, self.borders, self.standing) = (rollup.into(), borders, standing);
    }

    pub(super) fn recount_all(&self) -> Recount {
        let (tree, before) = (self.tree(), self.rollup.borrow());
        let mut rollup = Rollup::new(&self.incident, self.me);
        for device in self.members(self.me).iter().map(NodeId) {
            let Some(row) = self.row(device, &before) else { continue };
            // When it was last heard is in no record. A track's time can also be made closer without its row being told.
            let heard = before.member(device).map_or(row.heard, |old| old.heard);
            rollup.set(tree, device, Member { heard, ..row });
        }
        let mut standing = BTreeMap::new();
        for (&id, entry) in self.commands.iter().filter(|(_, entry)| entry.standing().is_some()) {
            let scope = self.scope(id, entry);
            standing.insert((entry.header.target, id), scope);
            scope.into_iter().for_each(|unit| rollup.add_command(tree, unit, fingerprint(&id)));
        }
        Recount { rollup, borders: self.recount_borders(), standing }
    }

    pub(super) fn recount_borders(&self) -> Borders {
        let (tree, retired) = (self.tree(), self.amendments.retired());
        let not_at_home = IdSet::union([&self.away.keys().map(|device| device.0).collect(), retired]);
        let crossings = not_at_home.iter().map(NodeId).map(|device| {
            let now_in = if retired.contains(device.0) { tree.top() } else { self.crew_of(device) };
            (device, [self.home_crew(device), now_in])
        });
        self.borders.recounted(tree, crossings)
    }
}
