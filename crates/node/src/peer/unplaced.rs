//! A crew hears a radio before it has that radio's card, and on a busy net the card can be many seconds behind. Such a radio is
//! *unplaced*. What the crew says of who is where holds only up to when it first heard one.

mod knocking;

use echelon_crdt::Time;
use echelon_incident::NodeId;

pub use self::knocking::Knocking;
use super::{DEAD_AFTER, Peer, Peers, Sessions};
use crate::replica::Replica;

#[derive(Default)]
pub struct Placing {
    /// The crew that a radio says it is in, and the version of its advert that says so. Every frame that it sends shows this to be
    /// current: the hello has it, and after a move the frames have it until one is acknowledged.
    crew: Option<NodeId>,
    version: u32,
    /// Whether its card shows that it has left that crew since.
    has_left: bool,
    /// While it is unplaced, since when.
    since: Time,
}

impl Peer {
    pub fn named_crew(&self) -> Option<NodeId> {
        self.placing.crew.filter(|_| !self.placing.has_left)
    }

    pub fn named_version(&self) -> u32 {
        self.placing.version
    }

    /// One that names another crew is for its own upstream to place, and only its advert can show that we are not that upstream.
    pub fn is_unplaced(&self, id: NodeId, me: NodeId, replica: &Replica) -> bool {
        let theirs = self.exchange.as_ref().and_then(|with| with.theirs.as_ref());
        let may_be_guest = self.is_attached() || theirs.is_none_or(|&(version, _)| version < self.placing.version);
        self.named_crew().is_some_and(|crew| crew != replica.crew_of(id) && (crew == me || may_be_guest))
    }

    pub fn name_crew(
        &mut self,
        now: Time,
        id: NodeId,
        me: NodeId,
        replica: &Replica,
        (version, crew): (u32, Option<NodeId>),
    ) {
        let since = if self.is_unplaced(id, me, replica) { self.placing.since } else { now };
        self.placing = Placing { crew, version, has_left: false, since };
    }

    /// Its card has come by some way, and shows that it has left these crews.
    pub fn note_crews_left(&mut self, mut crews: impl Iterator<Item = NodeId>) {
        self.placing.has_left |= crews.any(|crew| self.placing.crew == Some(crew));
    }
}

impl Peers {
    /// Whether a radio has been heard so lately that its card is still awaited.
    pub fn hears(&self, now: Time, id: NodeId, sessions: &Sessions) -> bool {
        let link = self.get(&id).zip(sessions.session(id));
        link.is_some_and(|(peer, session)| now - session.heard_at() < 2 * DEAD_AFTER.at(peer.period()))
    }

    /// Since when some such radio has been unplaced.
    pub fn unplaced_since(&self, now: Time, me: NodeId, replica: &Replica, sessions: &Sessions) -> Option<Time> {
        let counts =
            |&(&id, peer): &(&NodeId, &Peer)| peer.is_unplaced(id, me, replica) && self.hears(now, id, sessions);
        self.iter().filter(counts).map(|(_, peer)| peer.placing.since).chain(self.knocking_since(me, replica)).min()
    }
}
