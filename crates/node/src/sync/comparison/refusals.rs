//! Only the tree says whose key and authority hold, so an honest record is refused if it overtakes a change to the tree, or names a unit
//! that has gone home, whose history no comparison brings. The sender is asked for that unit, and the next change is followed by a
//! comparison, which brings the record again.

use echelon_crdt::{CommandId, Header};
use echelon_incident::NodeId;

use crate::peer::Cue;
use crate::sync::Replicating;

impl Replicating<'_> {
    pub(in crate::sync) fn is_within_authority(&self, id: CommandId, header: &Header) -> bool {
        let tree = &self.incident.tree;
        // A void unit has no key, so all that can hold of its order is a post's cancellation.
        let is_void = || tree.may_name_void_changes() && self.incident.keys.unit(tree, id.issuer()).is_none();
        tree.is_device(header.target) || tree.has_ever_commanded(id.issuer(), header.target) || is_void()
    }

    pub(in crate::sync) fn ask_for_units_of(&mut self, id: CommandId, header: &Header, sender: NodeId) {
        let target = Some(header.target).filter(|&unit| unit != id.issuer() && self.incident.tree.is_unit(unit));
        target.into_iter().chain([id.issuer()]).for_each(|unit| self.ask_for_unit(unit, Some(sender)));
    }

    /// After a change to the tree. Only a post makes one, so no forger can keep a node comparing.
    pub(in crate::sync) fn compare_for_refused(&mut self) {
        let refusals = self.counters.signatures_refused + self.counters.items_unauthorised;
        if std::mem::replace(&mut self.state.comparisons.refusals_before_tree, refusals) != refusals {
            self.peers.exchanges_mut().for_each(|exchange| exchange.resync.note(self.now, Cue::MayDiffer));
        }
    }
}
