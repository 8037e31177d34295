//! What a unit saves about radios, mostly for the sake of its own commands' roll calls. Only the mark of arrears is replicated.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, IdSet, Incarnation, Receipts, Time};
use echelon_incident::NodeId;

use super::{HiddenSpan, Replica};

#[derive(Default)]
pub struct IssuerNotes {
    /// For each retired radio, the newest of this unit's commands when it heard of that. A restart loses times, but not this order.
    pub newest_at_retirement: BTreeMap<NodeId, Option<CommandId>>,
    /// How many cancellations each radio had yet to confirm when they were swept.
    pub unconfirmed: BTreeMap<NodeId, u32>,
    /// Where this start has heard the radios that the next may have to summon.
    pub heard_at: BTreeMap<NodeId, String>,
    /// When each of this unit's cancellations was made, or last found to be outstanding. The hour until its sweep counts from then.
    pub settled_at: BTreeMap<CommandId, Time>,
    pub hidden_places: Vec<HiddenSpan>,
    /// The present start of each post that it hears, and any that is yet to be saved, each with when it was heard.
    pub post_starts: Vec<(Incarnation, Time)>,
    /// The radios that its orders are to shut out, each with since when, and the latest first.
    pub just_shut_out: Vec<(NodeId, Time)>,
}

impl Replica {
    /// The radios that this command marks for swept cancellations, and that it still awaits.
    pub fn in_arrears_on(&self, id: CommandId) -> IdSet {
        let rung = |rung| self.receipts.get(&id)?.rung(rung);
        let Some(marked) = rung(Receipts::IN_ARREARS) else { return IdSet::default() };
        let gone = self.amendments.retired().minus(&self.leaving());
        marked.minus(&gone).minus(&rung(Receipts::ENDED).cloned().unwrap_or_default())
    }

    /// The same for all of this unit's commands.
    pub fn in_arrears(&self) -> IdSet {
        IdSet::union(self.own_commands().map(|(&id, _)| self.in_arrears_on(id)))
    }
}
