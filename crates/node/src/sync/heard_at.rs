//! Takes a radio's address to its crew, which may have to summon it before it has ever heard it.

use echelon_incident::NodeId;

use super::Replicating;
use super::spread::Way;
use crate::disk::Row;
use crate::peer::Class;
use crate::wire::Message;

/// On one link. The sender tells again while it hears the radio.
const QUEUED_MAX: usize = 32;

impl Replicating<'_> {
    pub(crate) fn save_heard_at(&mut self, radio: NodeId, address: String) {
        if self.replica.notes.heard_at.insert(radio, address.clone()) != Some(address) {
            self.saver.mark(self.now, Row::HeardAt(radio));
        }
    }

    pub(super) fn receive_heard_at(&mut self, crew: NodeId, radio: NodeId, address: String, from: NodeId) {
        let now = self.now;
        if crew == self.me && self.endpoint.session(radio).is_none() {
            return self.save_heard_at(radio, address);
        }
        let is_below = self.is_device || self.route.below.contains(crew.0);
        self.each_onward(Some(from), |replica, _, way, exchange| {
            let leads_there = match way {
                Way::Up => !is_below,
                Way::Down => exchange.interest.has_over(replica.tree(), crew),
                Way::Spare => false,
            };
            let goes =
                leads_there && exchange.outbox.count_messages(|it| matches!(it, Message::HeardAt { .. })) < QUEUED_MAX;
            if goes {
                exchange.outbox.post(
                    now,
                    Class::Repair,
                    Message::HeardAt { to: crew, radio, address: address.clone() },
                );
            }
            goes
        });
    }
}
