//! Whether maydays that an outage held back are still crossing.
//!
//! A device is present again with its first frame, and news of that can overtake its maydays on any link. So every frame says
//! whether the sender, or a neighbour beyond it, has such maydays still to deliver. No list passes for whole until they are in.

use echelon_crdt::{IdSet, Time, fingerprint};
use echelon_incident::{NodeId, Topology};

use super::{Class, DEAD_AFTER, Exchange, Key, Peer, Peers, Sessions};
use crate::period::Period;
use crate::replica::Replica;
use crate::wire::Item;

/// A longer backlog is not looked through for each frame.
const LOOKED_AT_MAX: usize = 32;

/// The most bytes that either mark takes.
const MARK_BYTES_MAX: usize = 5;

/// `None` if the device has too many to look through for each frame.
pub fn digest_of_open_maydays(replica: &Replica, device: NodeId) -> Option<[u8; 4]> {
    let open = Vec::from_iter(replica.maydays.open_of(device).take(LOOKED_AT_MAX + 1));
    (open.len() <= LOOKED_AT_MAX).then(|| (fingerprint(&open) as u32).to_le_bytes())
}

/// Whether a frame says that maydays are still to come. A device that turns to another crew can't tell which of its maydays that
/// crew has, and mostly it has them all.
pub fn says_held_back(payload: &[u8], replica: &Replica, from: NodeId) -> bool {
    match postcard::from_bytes(&payload[..payload.len().min(MARK_BYTES_MAX)]) {
        Ok(Item::HeldBack) => true,
        Ok(Item::HeldBackUnless(digest)) => digest_of_open_maydays(replica, from) != Some(digest),
        _ => false,
    }
}

impl Exchange {
    fn owes_old_mayday(&self, replica: &Replica, now: Time) -> bool {
        let is_old = |(place, key): (usize, Key)| {
            let call = key.event().and_then(|id| replica.maydays.open().get(&id));
            place == LOOKED_AT_MAX
                || call.is_some_and(|call| call.at.is_none_or(|at| now - at > DEAD_AFTER.at(Period::NONE)))
        };
        match self.interest.is_device() {
            true => self.outbox.owed(Class::Maydays).enumerate().any(is_old),
            // One that a unit has had goes to it again only to ask what has become of it.
            false => self.outbox.unheld_maydays(LOOKED_AT_MAX + 1).enumerate().any(is_old),
        }
    }
}

impl Peers {
    /// For each frame. Returns whether it is news.
    pub fn note_held_back(&mut self, id: NodeId, frame: u64, holds_back: bool) -> bool {
        let Some(exchange) = self.exchange_mut(id).filter(|with| frame >= with.latest_frame) else { return false };
        exchange.latest_frame = frame;
        let is_news = self.holding_back.contains(id.0) != holds_back;
        match holds_back {
            _ if !is_news => {}
            true => _ = self.holding_back.insert(id.0),
            false => self.holding_back.remove(id.0),
        }
        is_news
    }

    /// For a new session.
    pub fn keep_held_back(&mut self, id: NodeId, tree: &Topology, now: Time) {
        if tree.is_unit(id) && self.holding_back.contains(id.0) && self.get(&id).is_some_and(Peer::is_attached) {
            self.held_back_before.insert(id, now);
        }
    }

    /// The neighbours from which such maydays are to come. A crew may have found a device present that has turned to another.
    /// One below counts though its link is dead or its session over, since the callers still show as present.
    pub fn holding_back<'a>(&'a self, tree: &'a Topology) -> impl Iterator<Item = (NodeId, &'a Peer)> {
        let with_peer = |id: NodeId| Some((id, self.get(&id)?));
        let counts = |&(id, peer): &(NodeId, &Peer)| {
            tree.is_device(id) || peer.is_attached() || (peer.is_alive && peer.is_upstream)
        };
        let marked = self.holding_back.iter().map(NodeId).filter_map(with_peer).filter(counts);
        marked.chain(self.held_back_before.keys().copied().filter_map(with_peer))
    }

    /// Drops those marks of dead links and earlier sessions that are needless, by when each was last seen. Returns whether there were any.
    pub fn drop_held_back(&mut self, sessions: &Sessions, is_needless: impl Fn(NodeId, Time) -> bool) -> bool {
        let has_lapsed = |id: NodeId| {
            let is_alive = self.get(&id).is_some_and(|peer| peer.is_alive && !peer.is_spare());
            sessions.session(id).is_none_or(|session| !is_alive && is_needless(id, session.heard_at()))
        };
        let lapsed: IdSet = self.holding_back.iter().filter(|&id| has_lapsed(NodeId(id))).collect();
        self.holding_back = self.holding_back.minus(&lapsed);
        self.held_back_before.extract_if(.., |&id, at| is_needless(id, *at)).count() > 0 || !lapsed.is_empty()
    }

    /// Whether our next frame to a neighbour must say so.
    pub fn holds_back_from(&self, id: NodeId, replica: &Replica, me: NodeId, now: Time) -> bool {
        let Some((peer, exchange)) = self.get(&id).and_then(|peer| Some((peer, peer.exchange.as_ref()?))) else {
            return false;
        };
        // Only a comparison tells a device which of its maydays a crew lacks. Its own crew counts it as present in any case.
        if replica.is_of_device() {
            let has_all = |with: &Exchange| with.resync.is_level() && !with.owes_old_mayday(replica, now);
            let must_have_all = peer.is_upstream || id == replica.crew_of(me);
            let mut upstreams = self.live_upstreams().filter(|&(up, _)| up == id || !must_have_all);
            return replica.maydays.open_of(me).next().is_some()
                && !upstreams.any(|(_, peer)| peer.exchange.as_deref().is_some_and(has_all));
        }
        let passes_on = |(from, other): (NodeId, &Peer)| match peer.is_upstream {
            _ if from == id => false,
            true => !other.is_upstream,
            false => peer.is_attached() && exchange.interest.holds_commands_of(replica.tree(), replica.unit_of(from)),
        };
        exchange.owes_old_mayday(replica, now) || self.holding_back(replica.tree()).any(passes_on)
    }
}
