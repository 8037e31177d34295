//! A post adds a repeater. It is re-addressed, replaced and retired like any other unit.

use echelon_api::{NewUnit, UnitAdded};
use echelon_crdt::fingerprint;

use super::read_address;
use crate::client::{Outcome, bad_request};
use crate::writer::enrol::conflict;
use crate::writer::{Draft, Drafting};

impl Drafting<'_> {
    /// The name is free.
    pub(super) fn draft_repeater(&self, draft: &mut Draft, name: &str, new: &NewUnit) -> Outcome<UnitAdded> {
        let (tree, top) = (&self.incident.tree, self.incident.tree.top());
        let is_post = |parent: &str| self.replica.find(parent).is_some_and(|parent| tree.is_post(parent));
        if new.tier.is_some() || !new.parent.as_deref().is_none_or(is_post) {
            return Err(bad_request("a repeater dials each post and serves every unit; leave out `parent` and `tier`"));
        }
        let unit = tree.free_repeater_id(self.me, fingerprint(&self.incarnation));
        let unit = unit.ok_or_else(|| conflict("this post has given out all its ids for a new repeater".to_owned()))?;
        let address = new.address.as_deref().map(read_address).transpose()?;
        let rate = self.read_rate(new.kbps, name, tree.tier(unit), Some(top))?;
        let addition = self.draft_tree_change(draft, unit, self.credentials.for_new_unit(unit, top, name, address).0);
        let tree = tree.with_changes(rate.map(|rate| self.draft_tree_change(draft, unit, rate)));
        Ok(self.added_in(&tree, &addition).expect("it is an addition"))
    }
}
