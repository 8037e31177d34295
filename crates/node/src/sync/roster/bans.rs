//! Spreads the bans of TAK certificates. A ban is an amendment that changes no roster, and is signed by the node whose gateway it is for.
//!
//! Every unit keeps every ban, as they are few, and a replacement radio may join any crew. A device keeps those of its own name.
//! They are compared with the roster, so a node that has heard a unit since its start has all that this unit held for it.

use std::sync::Arc;

use echelon_incident::{Amendment, AmendmentId, Ban, NodeId};

use crate::disk::Row;
use crate::peer::{Class, Key, Source};
use crate::sync::Replicating;

impl Replicating<'_> {
    pub(super) fn merge_ban(&mut self, amendment: &Arc<Amendment>, ban: &Ban, source: Source) {
        let id = amendment.id();
        if !self.replica.join_amendment(amendment) {
            return;
        }
        let dropped = self.replica.amendments.drop_excess_ban(ban.by);
        if dropped == Some(id) {
            return;
        }
        dropped.into_iter().chain([id]).for_each(|id| self.saver.mark(self.now, Row::Amendment(id)));
        self.saver.save_soon(self.now);
        self.spread_ban(id, ban, source);
    }

    /// For a new radio, which may have compared with this node before this node knew whose place it takes.
    pub(super) fn bequeath_bans(&mut self, heir: NodeId) {
        let amendments = &self.replica.amendments;
        let bans = amendments.with_replaced(heir).flat_map(|radio| amendments.bans_by(radio));
        for (id, ban) in Vec::from_iter(bans.map(|(id, ban)| (id, ban.clone()))) {
            self.spread_ban(id, &ban, None);
        }
    }

    fn spread_ban(&mut self, id: AmendmentId, ban: &Ban, source: Source) {
        self.spread(
            source,
            |replica, side| side.wants_ban(replica, ban),
            |outbox| outbox.mark(Class::Roster, Key::Amendment(id)),
        );
    }
}
