//! Release 0.2 listed no targets for its reassignments of units.

use echelon_crdt::{CommandId, IdSet, Receipts};

use crate::replica::Replica;

impl Replica {
    /// At the first start on a disk of that release, lists the targets of this node's own. Returns those commands.
    pub(super) fn list_old_reassignments(&mut self) -> Vec<CommandId> {
        let own = self.own_commands().filter(|(_, entry)| self.names_no_one(entry) && !entry.is_dead());
        let lists: Vec<(CommandId, IdSet)> = own.map(|(&id, entry)| (id, self.members(entry.header.target))).collect();
        lists.iter().for_each(|(id, members)| _ = self.receipts.entry(*id).or_default().add(Receipts::LISTED, members));
        lists.into_iter().map(|(id, _)| id).collect()
    }
}
