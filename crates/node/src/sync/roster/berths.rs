//! Only a crew serves radios, and a single resource may reach none but the one that its dead relay ran. So any other unit that a
//! radio dials adds a hosted crew of its own, its *berth*. It needs no post for that, as it may reach none.

use std::sync::Arc;

use echelon_incident::TreeChange;

use crate::sync::Replicating;

impl Replicating<'_> {
    pub(crate) fn add_berth(&mut self) {
        for addition in TreeChange::berth(&self.incident.tree, self.me, self.signing_key) {
            self.merge_tree_change(&Arc::new(addition), Some(self.now), None);
        }
    }
}
