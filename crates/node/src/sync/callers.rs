//! What goes with a caller to another strike team, beside its own open maydays.

use echelon_crdt::EventId;
use echelon_incident::NodeId;

use super::Replicating;
use super::spread::Way;
use crate::peer::{Class, Key, Peer};
use crate::presence::PRESENT_FOR;

impl Replicating<'_> {
    /// Whether a node's unit is still bound by a chain that it has been moved out of.
    pub(super) fn is_being_moved(&self, node: NodeId) -> bool {
        let tree = self.replica.tree();
        tree.lineage(self.replica.unit_of(node)).any(|unit| tree.also_under(unit).next().is_some())
    }

    /// At every tick.
    pub(super) fn note_own_move(&mut self) {
        let since = self.state.mayday_watch.moving_since.unwrap_or(self.now);
        self.state.mayday_watch.moving_since = self.is_being_moved(self.me).then_some(since);
    }

    /// A moved crew's word takes its people's maydays off its old chain's lists. A caller who is silent may have left it first,
    /// so each must have answered since the move.
    pub(super) fn has_heard_own_callers(&self) -> bool {
        let has_answered = |caller: NodeId| {
            let Some(since) = self.state.mayday_watch.moving_since else { return false };
            let is_ours =
                |peer: &Peer| peer.has_given_all() && peer.advert().is_some_and(|it| it.crew == Some(self.me));
            let is_here = self.endpoint.session(caller).is_some_and(|session| session.confirmed_at() >= since);
            (is_here && self.peers.get(&caller).is_some_and(is_ours))
                || (self.now - since > PRESENT_FOR && self.replica.is_present(caller))
        };
        let members = self.replica.members(self.me);
        !self.is_being_moved(self.me)
            || self.replica.maydays.callers().filter(|it| members.contains(it.0)).all(has_answered)
    }

    /// The old chain still lists these, and no comparison covers them there. The answer to each is its clearing, if it has one.
    pub(super) fn ask_after_moving_callers(&mut self) {
        let maydays = &self.replica.maydays;
        let moving = maydays.callers().filter(|&caller| self.is_being_moved(caller) && self.is_stray(caller));
        let ids = self.newest_maydays(moving.flat_map(|caller| maydays.open_of(caller)));
        for upstream in Vec::from_iter(self.peers.live_upstreams().map(|(id, _)| id)) {
            ids.iter().for_each(|&id| self.repair(upstream, Key::Mayday(id)));
        }
    }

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
