//! What a unit saves about radios for the sake of its own commands' roll calls. None of it is replicated.

use std::collections::BTreeMap;

use echelon_crdt::CommandId;
use echelon_incident::NodeId;

#[derive(Default)]
pub struct IssuerNotes {
    /// For each retired radio, the newest of this unit's commands when it heard of that. A restart loses times, but not this order.
    pub newest_at_retirement: BTreeMap<NodeId, Option<CommandId>>,
    /// How many cancellations each radio had yet to confirm when they were swept.
    pub unconfirmed: BTreeMap<NodeId, u32>,
}
