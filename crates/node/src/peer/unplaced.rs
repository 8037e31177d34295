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
    /// While it is unplaced, since when.
    since: Time,
    /// The version of an advert of this session that names a crew which the radio has left since.
    outdated_advert: Option<u32>,
}

impl Peer {
    /// One that names another crew and does not send up through us is for its own upstream to place.
    pub fn is_unplaced(&self, id: NodeId, me: NodeId, replica: &Replica) -> bool {
        let Some(exchange) = self.exchange.as_ref().filter(|_| replica.tree().is_device(id)) else { return false };
        let Some((version, advert)) = &exchange.theirs else { return replica.crew_of(id) != me };
        (advert.crew == Some(me) || self.is_attached())
            && advert.crew != Some(replica.crew_of(id))
            && self.placing.outdated_advert != Some(*version)
    }

    /// Before it has a new session or a new advert.
    pub fn expect_word_of_crew(&mut self, now: Time, id: NodeId, me: NodeId, replica: &Replica) {
        let since = if self.is_unplaced(id, me, replica) { self.placing.since } else { now };
        self.placing = Placing { since, outdated_advert: None };
    }

    /// Its card has come by some way, and shows that it has left these crews.
    pub fn note_crews_left(&mut self, mut crews: impl Iterator<Item = NodeId>) {
        if let Some((version, advert)) = self.exchange.as_ref().and_then(|with| with.theirs.as_ref())
            && crews.any(|crew| advert.crew == Some(crew))
        {
            self.placing.outdated_advert = Some(*version);
        }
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
