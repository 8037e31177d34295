//! What goes with a caller to another strike team, beside its own open maydays.

use echelon_crdt::EventId;
use echelon_incident::NodeId;

use super::Replicating;
use super::spread::Way;
use crate::peer::{Class, Key};

impl Replicating<'_> {
    /// A team that this device has left may have kept a mayday of its own, and missed the clearing. No link sends a card ahead of its
    /// device's clearings, so that team does not list the mayday again.
    pub(super) fn bring_own_clearings(&mut self, crew: NodeId) {
        let Some(cleared) = self.replica.maydays.cleared().get(&self.me) else { return };
        let tree = &self.incident.tree;
        let visits = self.replica.card(self.me).past.visits;
        let has_left = visits.0.iter().any(|visit| tree.team_of(visit.crew) == tree.team_of(crew));
        if let Some(exchange) = self.peers.exchange_mut(crew).filter(|_| has_left) {
            let keys = cleared.latest().map(Key::Clearing);
            let unsent: Vec<Key> = keys.filter(|&key| !exchange.outbox.is_pending(key)).collect();
            unsent.into_iter().for_each(|key| exchange.outbox.mark(Class::Roster, key));
        }
    }

    /// A radio answers for the maydays of those that it replaces, so they follow it to any team.
    pub(super) fn send_inherited_maydays(&mut self, heir: NodeId) {
        let earlier = self.replica.amendments.with_predecessors(heir).filter(|&radio| radio != heir);
        let open: Vec<EventId> = earlier.flat_map(|radio| self.replica.maydays.open_of(radio)).collect();
        if open.is_empty() {
            return;
        }
        self.each_onward(None, |_, _, way, exchange| {
            let goes = way == Way::Down && exchange.interest.serves(heir);
            open.iter().filter(|_| goes).for_each(|&id| exchange.outbox.owe_mayday(id));
            goes
        });
    }
}
