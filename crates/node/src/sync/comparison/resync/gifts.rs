//! Which of a unit's pushes its own picture need not wait for.
//!
//! A push may draw a correction that no comparison finds: the end of a command that the upstream did not know to concern
//! our side, a sweep, or a later card. So we are not informed until it has crossed. A *gift* is a push that can draw none.
//! Most of a backlog is such: the commands of our own units, and the receipts of those for our side.

use echelon_crdt::Time;

use crate::peer::Key;
use crate::sync::Replicating;
use crate::sync::orders::sweep::KEPT_FOR;

/// A command of this age can't have been swept, with room for any error in the age.
const SURELY_UNSWEPT: Time = KEPT_FOR / 2;

impl Replicating<'_> {
    pub(super) fn is_gift(&self, key: Key) -> bool {
        let (Key::Command(id, _)
        | Key::Receipts(id, _)
        | Key::Answer(id, _)
        | Key::Details(id, _)
        | Key::Account(id, _)) = key
        else {
            return false;
        };
        let Some(entry) = self.replica.commands().get(&id).filter(|_| !self.is_device) else { return false };
        let (tree, side, target) = (self.replica.tree(), &self.route.interest, entry.header.target);
        // The upstream lists these for us by the tree alone, whatever cards and receipts it lacks.
        let is_always_compared =
            side.has_over(tree, id.issuer()) || (tree.is_unit(target) && side.holds_commands_of(tree, target));
        // An upstream that has swept a command lacks the command too, and that push draws the sweep.
        let may_draw_sweep = matches!(key, Key::Command(..))
            && entry.issued.known().is_none_or(|issued| self.now - issued > SURELY_UNSWEPT);
        is_always_compared && !may_draw_sweep
    }
}
