//! What goes with a caller to another strike team, beside its own open maydays, and who keeps those when its crew is moved.

use echelon_crdt::{EventId, IdSet};
use echelon_incident::NodeId;

use crate::peer::{Class, Key, Outbox, Peer};
use crate::presence::PRESENT_FOR;
use crate::sync::Replicating;
use crate::sync::spread::Way;
use crate::wire::Remark;

impl Replicating<'_> {
    /// Whether a chain that a caller's crew has left still lists its maydays.
    pub(super) fn is_being_moved(&self, caller: NodeId) -> bool {
        self.replica.has_unsaved_move(caller) || self.replica.may_have_stayed_in(caller).next().is_some()
    }

    /// At every tick. A crew that has saved its move adds each caller who has answered since.
    pub(super) fn add_heard_callers(&mut self) {
        let me = self.me;
        let saved = self.replica.moves_of_crew(me).filter(|held| self.replica.tree().has_saved(me, held.change.id()));
        for (id, named) in Vec::from_iter(saved.map(|held| (held.change.id(), held.saved_by.clone()))) {
            let callers = IdSet::from_iter(self.replica.maydays.callers().map(|caller| caller.0)).minus(&named);
            self.merge_tree_saved(id, &callers.intersection(&self.radios_taken_along()), None);
        }
    }

    /// On a moved crew: all its radios, but for the callers who have not answered since it saved the move, and so may have left first.
    pub(in crate::sync) fn radios_taken_along(&self) -> IdSet {
        let (replica, since) = (&*self.replica, self.state.maydays.moved_at.max(self.started_at));
        let has_answered = |caller: NodeId| {
            let is_ours =
                |peer: &Peer| peer.has_given_all() && peer.advert().is_some_and(|it| it.crew == Some(self.me));
            let is_here = self.endpoint.session(caller).is_some_and(|session| session.confirmed_at() > since);
            (is_here && self.peers.get(&caller).is_some_and(is_ours))
                || (self.now - since > PRESENT_FOR && replica.is_present(caller))
        };
        let silent = replica.maydays.callers().filter(|&caller| replica.is_on_roster(caller) && !has_answered(caller));
        let radios = if replica.tree().is_crew(self.me) { replica.placed_in(self.me) } else { IdSet::default() };
        radios.minus(&silent.map(|caller| caller.0).collect())
    }

    /// The old chain still lists these, and no comparison covers them there. The answer to each is its clearing, if it has one.
    /// Nor does a caller's next card come there unasked.
    pub(super) fn ask_after_moving_callers(&mut self) {
        let maydays = &self.replica.maydays;
        let moving = maydays.callers().filter(|&caller| self.is_being_moved(caller) && self.is_stray(caller));
        self.ask_after(&self.newest_maydays(moving.flat_map(|caller| maydays.open_of(caller))));
    }

    /// A node that asks after a caller may lack the times by which this one knows that the caller was not left behind. Only a later
    /// card ends its doubt, and that does not come here unasked either.
    pub(in crate::sync) fn pass_on_question(&mut self, caller: NodeId, from: NodeId) {
        let is_ours_to_ask = !self.is_device && !self.is_from_above(Some(from)) && self.is_stray(caller);
        if let Some(id) =
            self.replica.maydays.newest_of(caller).filter(|_| is_ours_to_ask && !self.is_being_moved(caller))
        {
            self.ask_after(&[id]);
        }
    }

    fn ask_after(&mut self, ids: &[EventId]) {
        for upstream in Vec::from_iter(self.peers.live_upstreams().map(|(id, _)| id)) {
            ids.iter().for_each(|&id| self.repair(upstream, Key::Mayday(id)));
            for caller in ids.iter().map(|id| id.device()) {
                let is_unasked =
                    |outbox: &Outbox| outbox.count_remarks(|it| matches!(it, Remark::WhoIs(of) if *of == caller)) == 0;
                self.peers.post(self.now, upstream, Class::Roster, Remark::WhoIs(caller), is_unasked);
            }
        }
    }

    /// A team that this device has left may have kept a mayday of its own, and missed the clearing. No link sends a card ahead of its
    /// device's clearings, so that team does not list the mayday again.
    pub(in crate::sync) fn bring_own_clearings(&mut self, crew: NodeId) {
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
    pub(in crate::sync) fn send_inherited_maydays(&mut self, heir: NodeId) {
        let earlier = self.replica.amendments.with_replaced(heir).filter(|&radio| radio != heir);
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
