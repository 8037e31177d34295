//! What crosses a link while its upper node is still catching up.

use echelon_incident::NodeId;

use crate::peer::{Key, Part};
use crate::sync::Replicating;

/// The upper node holds these back, as it may be about to learn that they have ended.
pub(super) fn may_have_ended(key: Key) -> bool {
    matches!(key, Key::Command(_, Part::Body) | Key::Mayday(_))
}

impl Replicating<'_> {
    /// The upstream is about to get the rest from above, where its ends are known too.
    pub(super) fn goes_up_early(&self, upstream: NodeId, key: Key) -> bool {
        let side = &self.route.interest;
        match key {
            Key::Command(id, Part::Body) => side.has_over(self.replica.tree(), id.issuer()),
            Key::Mayday(id) => side.serves(id.device()),
            Key::Card(device) => side.serves(device) || self.is_in_our_slice(upstream, device),
            Key::Cleared(device, _) => side.serves(device),
            _ => true,
        }
    }
}
