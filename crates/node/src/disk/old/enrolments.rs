//! Releases before records 3 kept nothing that puts an enrolment before or after a command's expiry.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts};
use echelon_incident::NodeId;

use crate::replica::Replica;

impl Replica {
    /// At `ic`'s first start on a disk of such a release. Returns the commands whose receipts have changed.
    pub(super) fn mark_old_enrolments(&mut self) -> Vec<CommandId> {
        let expired = self.commands().iter().filter(|(_, entry)| entry.expired && entry.body.is_some());
        let lists = expired.map(|(&id, entry)| (id, self.undated_enrolments(id, entry)));
        let lists = Vec::from_iter(lists.filter(|(_, radios)| !radios.is_empty()));
        lists.iter().for_each(|(id, radios)| _ = self.receipts.entry(*id).or_default().add(Receipts::UNDATED, radios));
        lists.into_iter().map(|(id, _)| id).collect()
    }

    fn undated_enrolments(&self, id: CommandId, entry: &Entry) -> IdSet {
        let lacks_it = |radio| !self.has_receipt(id, Receipts::APPLIED, radio);
        // Then the name is awaited, whenever it got its new radio.
        let was_awaited = |radio| {
            let radios = || self.amendments.with_predecessors(radio);
            radios().all(lacks_it)
                && radios().any(|first| self.tree().is_listed(first) && self.binds_where_left(id, entry, first))
        };
        let enrolled = self.bound_by(id, entry).intersection(self.amendments.enrolled());
        enrolled.iter().filter(|&radio| lacks_it(NodeId(radio)) && !was_awaited(NodeId(radio))).collect()
    }
}
