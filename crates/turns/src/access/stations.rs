//! What a caller's owner may ask and say about the stations on its roll.

use echelon_incident::NodeId;

use super::Access;
use crate::roll::Reply;

impl Access {
    /// Whether this caller's stations want more air than its last round gave them.
    pub fn has_waiting(&self) -> bool {
        self.roll.has_waiting()
    }

    /// Whether so many free doors have gone by since this caller last heard a newcomer that it would have heard any other.
    pub fn has_heard_all_newcomers(&self) -> bool {
        self.roll.has_heard_all_newcomers()
    }

    /// The share of frames that are lost between this caller and its stations.
    pub fn loss(&self) -> f64 {
        self.roll.loss()
    }

    /// Gives turns to a station that has yet to ask for one.
    pub fn invite(&mut self, station: NodeId) {
        self.roll.add(station);
    }

    /// Gives a few short turns to a station that may have come, unless it has had some lately.
    pub fn try_briefly(&mut self, station: NodeId) {
        self.roll.try_briefly(station);
    }

    /// Now and then gives a turn to a station that should be here, though it has not been heard.
    pub fn seek(&mut self, station: NodeId) {
        self.roll.seek(station);
    }

    /// For each letter that a station must acknowledge. It is given turns until it is heard.
    pub fn expect(&mut self, station: NodeId, reply: Reply) {
        self.roll.expect(station, reply);
    }

    /// Tells a caller which stations have yet to introduce themselves. Each goes first for a few turns.
    pub fn note_strangers(&mut self, is_stranger: impl Fn(NodeId) -> bool) {
        self.roll.note_strangers(is_stranger);
    }

    /// Those that are having such turns. Each step takes a round, so bursts should be short meanwhile.
    pub fn openings(&self) -> impl Iterator<Item = NodeId> {
        self.roll.openings()
    }

    /// For a station that is known to have left. It counts as absent until it is heard.
    pub fn dismiss(&mut self, station: NodeId) {
        self.roll.dismiss(station);
    }

    /// How many turns in a row a station has missed. `None` unless we call it, and it seems to be there.
    pub fn misses(&self, station: NodeId) -> Option<u8> {
        self.roll.misses(station)
    }

    /// Whether a station has been heard at a door since the last call.
    pub fn has_knocked(&self, station: NodeId) -> bool {
        self.roll.has_knocked(station)
    }

    /// Whether a station has been heard in a turn since it was last expected.
    pub fn has_answered(&self, station: NodeId) -> bool {
        self.roll.has_answered(station)
    }
}
