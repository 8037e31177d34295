//! Writes a post's lists of those who have gone home, and keeps their records out of the way of all else (`replica/gone.rs`).

use std::sync::Arc;

use echelon_incident::TreeChange;

use crate::peer::Key;
use crate::replica::Interest;
use crate::sync::Replicating;

impl Replicating<'_> {
    /// After a batch, and at every tick.
    pub(super) fn list_gone(&mut self) {
        let tree = self.replica.tree();
        if !(self.progress.ready && tree.is_post(self.me)) || self.state.roster.has_listed_gone {
            return;
        }
        let key = self.signing_key.verifying_key().to_bytes();
        let is_own = |change: &TreeChange| change.by == self.me && change.is_under(&key);
        match tree.list_of_gone(&self.replica.named_by_open_business(), is_own) {
            Some((division, act)) => {
                let list = TreeChange::sign_unmarked(division, self.me, act, self.signing_key);
                self.merge_tree_change(&Arc::new(list), Some(self.now), None);
            }
            None => self.state.roster.has_listed_gone = true,
        }
    }

    /// Orders end, and radios confirm their retirements.
    pub(in crate::sync) fn look_for_gone_again(&mut self) {
        self.state.roster.has_listed_gone = false;
    }

    /// Whether a record is of those who have gone, and a side can do without it. Only comparisons bring such a one, behind all else.
    pub(in crate::sync) fn is_history(&self, key: Key, side: &Interest) -> bool {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let gone = |node: echelon_incident::NodeId| tree.listed_as_gone().contains(node.0).then(|| side.gone(replica));
        match key {
            Key::TreeChange(id) | Key::TreeSaved(id) => {
                gone(id.unit).zip(tree.change(id)).is_some_and(|(gone, held)| gone.has_change(&held.change))
            }
            Key::Departure(key) => {
                gone(key.0.crew).zip(tree.departure(key)).is_some_and(|(gone, it)| gone.has_departure(it))
            }
            Key::Amendment(id) => gone(id.device).is_some_and(|gone| gone.has_amendment(replica, id)),
            Key::Card(radio) => gone(radio).is_some_and(|gone| gone.has_radio(radio)),
            _ => false,
        }
    }
}
