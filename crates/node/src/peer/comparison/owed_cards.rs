//! Other teams' cards, which go to a child on a net after all else.

use echelon_crdt::IdSet;

use crate::wire::Section;

/// The cards that a child has yet to be sent.
#[derive(Default)]
pub struct OwedCards {
    pub devices: IdSet,
    /// Whether its first probe showed an empty disk. It then needs every card, and no search for them.
    is_peer_empty: bool,
    pub has_listed_all: bool,
}

impl OwedCards {
    /// Whether a verdict on this section may vouch for a card that has yet to be queued.
    pub fn holds_up(&self, section: Section) -> bool {
        section == Section::OtherTeams && !self.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.devices.is_empty() && self.has_listed_all == self.is_peer_empty
    }

    pub fn note_empty_peer(&mut self) {
        self.is_peer_empty = true;
    }

    pub fn is_peer_empty(&self) -> bool {
        self.is_peer_empty
    }
}
