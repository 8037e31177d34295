//! The row of a revocation that `ic` has made. It also shuts out any earlier radio of that name that turns up.

use echelon_incident::NodeId;
use echelon_incident::layout::layouts;

use super::layouts::Stored;

pub struct OpenRevocation {
    pub radio: NodeId,
    /// That of its amendment.
    pub tag: [u8; 4],
}

layouts! { Stored:
    struct OpenRevocation { radio: NodeId, tag: [u8; 4] }
}
