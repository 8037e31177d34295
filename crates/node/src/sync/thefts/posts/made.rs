//! What rested on a radio or a relay that a revoked post had made. No node keeps a void record, so each acts on it as it drops it.

use std::sync::Arc;

use echelon_crdt::{Clearing, Entry, IdSet, Receipts};
use echelon_incident::{Newcomer, TreeChange};

use super::Replicating;
use crate::wire::Forgery;

impl Replicating<'_> {
    /// An order that names a void radio was for its call sign. So it follows the radio that has that again.
    pub(super) fn pass_orders_back(&mut self, void: &Newcomer) {
        let replica = &*self.replica;
        if self.is_device || replica.amendments.current_radio(void.device) != void.device {
            return;
        }
        let radios = void.replaces.iter().map(|&radio| replica.amendments.current_radio(radio).0);
        let radios = replica.on_roster(&IdSet::from_iter(radios));
        let names_it = |entry: &Entry| !entry.is_reassignment() && entry.targets().any(|target| target == void.device);
        let orders = replica.commands().iter().filter(|(_, entry)| names_it(entry)).map(|(&id, _)| id);
        for id in Vec::from_iter(orders) {
            self.merge_receipts(id, Receipts::CARRIED_OFF, &radios, None);
        }
    }

    /// The key that a void change gave is a thief's. A post says so for all, and from then on it fares as any stolen relay's.
    /// But no post may have held that change, so each node that did undoes the clearings by itself.
    pub(super) fn disown_relay_if_void(&mut self, change: &TreeChange) {
        let tree = &self.incident.tree;
        if !tree.may_name_void_changes() || tree.change(change.id()).is_some() || change.is_genuine(self.incident) {
            return;
        }
        let Some(word) = change.disown(self.me, self.signing_key).map(Arc::new) else { return };
        if word.is_genuine(&self.replica.incident) {
            return self.merge_tree_change(&word, Some(self.now), None);
        }
        let told = self.replica.incident.with_tree(self.replica.tree().with_changes([word]));
        let is_its = |clearing: &Clearing| clearing.by_unit().is_some_and(|(by, _)| by == change.unit);
        let clearings = self.saver.clearings_where(&self.replica.maydays, is_its);
        self.counters.disk_errors += u64::from(clearings.is_err());
        for (id, clearing) in clearings.unwrap_or_default() {
            let forgery = Forgery::Clearing(id, clearing);
            if forgery.thief(&told).is_some() {
                self.reopen(id, forgery);
            }
        }
    }
}
