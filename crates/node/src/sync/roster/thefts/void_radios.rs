//! An order that names a thief's radio was meant for its call sign, and only the void enrolment says which that is. So that enrolment
//! goes wherever the order does. A node takes one for each radio that its orders name and no others, as the thief can sign any number.

use std::sync::Arc;

use echelon_crdt::CommandId;
use echelon_incident::{Amendment, NodeId};

use super::Replicating;
use crate::change::Change;
use crate::disk::Row;
use crate::peer::{Class, Cue, Key, Source};
use crate::replica::names_radio;

impl Replicating<'_> {
    /// For an amendment whose signature does not count.
    pub(in crate::sync) fn receive_void_enrolment(&mut self, enrolment: &Arc<Amendment>, from: NodeId) {
        let (replica, radio) = (&*self.replica, enrolment.id().device);
        let is_lacking = enrolment.newcomer().is_some() && replica.amendments.void_enrolment(radio).is_none();
        if !(is_lacking && replica.tree().is_unit(from) && enrolment.is_by_thief(&replica.incident)) {
            return;
        }
        if !replica.commands().values().any(|entry| names_radio(entry, radio)) {
            // It may have overtaken its order.
            return self.peers.exchange_mut(from).into_iter().for_each(|it| it.resync.note(self.now, Cue::MayDiffer));
        }
        self.replica.refold_roster([enrolment.clone()], self.now);
        self.saver.mark(self.now, Row::Amendment(enrolment.id()));
        self.changes.extend([Change::Card, Change::Placed(self.replica.amendments.current_radio(radio))]);
        self.spread_void_enrolment(radio, Some(from));
    }

    /// For an order whose body is new here.
    pub(in crate::sync) fn send_void_enrolments_after(&mut self, id: CommandId, source: Source) {
        let (entry, void) = (&self.replica.commands()[&id], self.replica.amendments.void().keys());
        for radio in Vec::from_iter(void.map(|id| id.device).filter(|&radio| names_radio(entry, radio))) {
            self.spread_void_enrolment(radio, source);
        }
    }

    fn spread_void_enrolment(&mut self, radio: NodeId, source: Source) {
        let Some(id) = self.replica.amendments.void_enrolment(radio).map(|enrolment| enrolment.id()) else { return };
        self.spread(
            source,
            |replica, side| side.wants_void_enrolment_of(replica, radio),
            |outbox| outbox.mark(Class::Urgent, Key::Amendment(id)),
        );
    }
}
