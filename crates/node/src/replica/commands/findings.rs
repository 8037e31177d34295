//! A unit is not sent the cards of those who have left its division, and they stay on its roll calls. So a post, which has every card,
//! puts what follows from those in the order's receipts.

use echelon_crdt::{CommandId, IdSet, Receipts};
use echelon_incident::NodeId;
use serde::Serialize;

use crate::replica::Replica;

#[derive(Clone, Copy, Serialize)]
pub enum Finding {
    /// This unit has been above the holder of that radio, so its account counts.
    WasAbove(NodeId, NodeId),
    /// A radio that [went home](Receipts::WENT_HOME) has joined a serving crew, or has gone home again. They take turns, from 0.
    Turned(NodeId, u32),
}

impl Replica {
    pub fn has_finding(&self, id: CommandId, finding: Finding) -> bool {
        self.has_receipt(id, Receipts::FINDINGS, NodeId(Receipts::mark_of(finding)))
    }

    /// How often a radio that went home has been found to turn round.
    pub fn turns_of(&self, id: CommandId, radio: NodeId) -> u32 {
        (0..u32::MAX).take_while(|&turn| self.has_finding(id, Finding::Turned(radio, turn))).count() as u32
    }

    /// The retired radios that an evacuation has followed, and that are at home by a post's last word.
    pub fn gone_home(&self, id: CommandId) -> IdSet {
        let is_home = |&radio: &u32| self.turns_of(id, NodeId(radio)).is_multiple_of(2);
        self.rung_of(id, Receipts::WENT_HOME).iter().filter(is_home).collect()
    }

    /// On a post, for the accounts that an issuer below may be unable to weigh.
    pub fn findings_for_accounts(&self, id: CommandId) -> IdSet {
        let (tree, mut marks) = (self.tree(), IdSet::default());
        let accounts = self.receipts.get(&id).map_or(&[][..], Receipts::accounts);
        for account in accounts.iter().filter(|it| !it.is_removal && !tree.has_ever_commanded(it.unit, id.issuer())) {
            let (named, is_near) =
                (self.with_heirs(account.devices.clone()), tree.contains(tree.division_of(id.issuer()), account.unit));
            let movers = if is_near { named.intersection(self.travelled()) } else { named };
            for device in movers.iter().map(NodeId) {
                let finding = Finding::WasAbove(account.unit, device);
                if !self.has_finding(id, finding) && self.has_been_above(account.unit, device) {
                    marks.insert(Receipts::mark_of(finding));
                }
            }
        }
        marks
    }
}
