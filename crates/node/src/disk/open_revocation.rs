//! The row of a revocation that `ic` has made. It also shuts out any earlier radio of that name that turns up.

use echelon_crdt::Incarnation;
use echelon_incident::NodeId;
use echelon_incident::layout::{Tail, layouts};

use super::layouts::Stored;

pub struct OpenRevocation {
    pub radio: NodeId,
    /// That of its amendment.
    pub tag: [u8; 4],
    /// The start that made it, and those on other disks that are known to have come later. Earlier releases kept neither.
    pub starts: Tail<Option<(Incarnation, Vec<Incarnation>)>>,
}

layouts! { Stored:
    struct OpenRevocation { radio: NodeId, tag: [u8; 4], starts: Tail<Option<(Incarnation, Vec<Incarnation>)>> }
}
