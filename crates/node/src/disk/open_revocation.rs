//! The row of a revocation that `ic` has made. It also shuts out any earlier radio of that name that turns up.

use echelon_incident::NodeId;
use echelon_incident::layout::{Tail, layouts};

use super::layouts::Stored;

pub struct OpenRevocation {
    pub radio: NodeId,
    /// That of its amendment.
    pub tag: [u8; 4],
    /// The seconds since 1970 by this post's clock. Earlier releases kept none.
    pub clock_s: Tail<Option<u32>>,
}

layouts! { Stored:
    struct OpenRevocation { radio: NodeId, tag: [u8; 4], clock_s: Tail<Option<u32>> }
}
