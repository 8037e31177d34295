//! Which neighbours a node keeps, and which of them are alive.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::{Directory, Greeting};
use rand::Rng;

use super::Routing;
use crate::change::Change;
use crate::peer::{Cue, DEAD_AFTER, Exchange, Peer};
use crate::period::{Period, Timer};
use crate::replica::Interest;

/// A neighbour that is not ours to keep is dropped after this much silence. If it comes back, it dials again.
const FORGOTTEN_AFTER: Time = 300 * SECOND;
/// What a net's frames say of it is not authenticated, so it keeps a link alive for no longer than this.
const DEAD_IN_CROWD_AFTER: Time = 45 * SECOND;
/// A relay that has a revocation gives all of it in its first comparison.
const RULING_WITHIN: Timer = Timer::new(15 * SECOND, 8);

pub struct Refused;

impl Routing<'_> {
    /// Those that this node's place in the tree gives it.
    pub(super) fn wanted_neighbours(&self) -> Vec<NodeId> {
        let (tree, me) = (&self.incident.tree, self.me);
        let parent = self.replica.parent();
        let mut wanted: Vec<NodeId> = parent.into_iter().chain(self.route.hosts.dialled.iter().copied()).collect();
        if self.is_device {
            wanted.extend(self.crews_beside(self.replica.crew_of(me)));
        } else {
            wanted
                .extend(tree.spare_neighbours(me).filter(|&id| self.incident.settings.neighbours || tree.is_post(id)));
        }
        wanted.extend(self.units_on_net().chain(self.route.found.iter()));
        wanted
    }

    pub fn choose_neighbours(&mut self) {
        self.review_nets();
        let (parent, wanted) =
            (self.replica.parent(), [self.wanted_neighbours(), self.route.old_ways.clone()].concat());
        for (id, _) in self.peers.extract_if(.., |id, peer| peer.is_dialled && !wanted.contains(id)) {
            self.endpoint.forget(id);
        }
        for id in wanted {
            let is_urgent = Some(id) == parent || self.route.hosts.dialled.contains(&id) || self.route.found.has(id);
            let delay = if is_urgent { 0 } else { self.random.random_range(0..2 * SECOND) };
            let peer = self.peers.entry(id).or_default();
            if !std::mem::replace(&mut peer.is_dialled, true) {
                peer.hello = Some((self.now + delay, 0));
            }
            peer.wake();
        }
        self.route.is_stale = true;
    }

    pub(super) fn review_peers(&mut self) {
        let (tree, me, now) = (&self.incident.tree, self.me, self.now);
        let callers: Vec<NodeId> = self.peers.holding_back(tree).map(|(id, _)| id).collect();
        let is_gone = |&id: &NodeId, peer: &mut Peer| {
            if peer.is_dialled || peer.is_alive || callers.contains(&id) {
                return false;
            }
            let silence = now - self.endpoint.session(id).map_or(now, |session| session.heard_at());
            let unit = self.replica.unit_of(id);
            let is_child = self.replica.parent_of(id) == Some(me);
            let has_walked_off = unit != id && tree.team_of(unit) != tree.team_of(me);
            !is_child && silence > if has_walked_off { 2 * DEAD_AFTER.at(peer.period()) } else { FORGOTTEN_AFTER }
        };
        for (id, _) in self.peers.extract_if(.., is_gone).collect::<Vec<_>>() {
            self.endpoint.forget(id);
            self.route.is_stale = true;
        }
        // Only a frame brings a link back to life.
        for id in self.peers.iter().filter(|(_, peer)| peer.is_alive).map(|(&id, _)| id).collect::<Vec<_>>() {
            self.review_liveness(id);
        }
        self.route.is_stale |= self.route.is_unsettled
            || self.route.is_poor != self.has_poor_upstream()
            || self.route.has_maydays != self.has_maydays()
            || self.replica.parent().is_some_and(|parent| self.is_losing(parent));
    }

    /// A relay that a revoked post made may be a thief's, and would then never pass on the rest of that revocation. So if that does
    /// not come, the unit's other relays are dialled. The session stays until one answers.
    pub(super) fn doubt_unruled_relays(&mut self) {
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_dialled) {
            let Some(with) = &mut peer.exchange else { continue };
            with.unruled_since = self.incident.awaits_ruling(id).then(|| with.unruled_since.unwrap_or(self.now));
            if with.unruled_since.is_some_and(|since| self.now - since >= RULING_WITHIN.at(with.period)) {
                peer.hello.get_or_insert((self.now, 0));
                peer.wake();
            }
        }
    }

    pub fn review_liveness(&mut self, id: NodeId) {
        let has_gone = self.has_gone_from_net(id);
        let least = if self.is_only_crowded(id) { DEAD_IN_CROWD_AFTER } else { 0 };
        let rested = self.endpoint.session(id).map_or(0, |session| self.peers.rested(id, session.confirmed_at()));
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_alive = self.endpoint.session(id).is_some_and(|session| {
            let limit = session.estimate().allow(DEAD_AFTER.at(Period::NONE)).max(DEAD_AFTER.at(peer.period()));
            session.unconfirmed_for(self.now) < limit.max(if peer.is_alive { least.max(limit + rested) } else { 0 })
                && !has_gone
        });
        if std::mem::replace(&mut peer.is_alive, is_alive) == is_alive {
            return;
        }
        if peer.is_spare() {
            return;
        }
        self.route.is_stale = true;
        self.changes.push_back(Change::Link);
        if let Some(exchange) = peer.exchange.as_mut().filter(|_| is_alive) {
            exchange.resync.note(self.now, Cue::LinkRevived);
            // What an outage held back must not hold up the picture, or the next critical event.
            exchange.outbox.demote_backlog();
        }
    }

    /// For a new session, unless it is refused. Returns the last one's exchange, if there was one.
    pub fn open_exchange(&mut self, id: NodeId, theirs: Greeting) -> Result<Option<Box<Exchange>>, Refused> {
        let tree = &self.incident.tree;
        // A device dials its links itself.
        if self.is_device && !self.peers.contains_key(&id) {
            self.counters.handshakes_refused += 1;
            self.endpoint.forget(id);
            return Err(Refused);
        }
        self.counters.sessions_opened += 1;
        self.peers.keep_held_back(id, tree, self.now);
        let interest = Interest::of_bystander(id, self.replica.unit_of(id));
        let mut exchange = Exchange { peer: id, interest, start: theirs.start, ..Exchange::default() };
        exchange.ours.1.crew = self.endpoint.greeting().crew;
        exchange.resync.note(self.now, Cue::NewRole);
        let peer = self.peers.entry(id).or_default();
        // No restart brings an earlier start back.
        let [latest, earlier] = peer.starts;
        if latest != Some(theirs.start) {
            peer.starts = [Some(theirs.start), latest];
            self.changes.extend((earlier == Some(theirs.start)).then_some(Change::Twin(id)));
        }
        let crew = theirs.crew.filter(|&crew| tree.is_device(id) && tree.is_crew(crew));
        peer.name_crew(self.now, id, self.me, self.replica, (0, crew));
        let last = peer.exchange.take();
        last.iter().filter(|_| peer.is_upstream).for_each(|last| exchange.outbox.inherit(&last.outbox));
        peer.exchange = Some(Box::new(exchange));
        peer.hello = None;
        peer.wake();
        self.route.is_stale = true;
        self.review_periods();
        Ok(last)
    }

    /// Ends a retired radio's session, and any that it is opening. It then dials again, and is told why.
    pub(super) fn shut_out(&mut self, radio: NodeId) {
        self.endpoint.forget(radio);
        if self.peers.remove(&radio).is_some() {
            self.route.is_stale = true;
            self.changes.push_back(Change::Link);
        }
    }
}
