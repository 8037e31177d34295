//! What a link has done for a track, which tells a comparison whether to look at the track's state.
//!
//! A device's latest track changes all the time, and the two ends of a link that keeps up with it seldom have the same state. But a copy
//! that came by another way, or before the peer's side needed it, is owed to no one, and the peer's may be behind it for good. So each end
//! leaves the state out of its digest only if this link has carried it or is about to.

use echelon_crdt::{Snapshot, TrackId};

use super::{Receiver, Sender};

/// Both directions of one link.
#[derive(Clone, Copy)]
pub struct Carriage<'a> {
    pub out: &'a Sender,
    pub back: &'a Receiver,
}

impl Carriage<'_> {
    /// Whether the peer has this state of the track or a later one, is being sent it, or is to go without.
    pub fn sees_to(self, id: TrackId, ours: &Snapshot) -> bool {
        let mut crossed = [self.out.acknowledged(id.device), self.back.last_of(id.device)].into_iter().flatten();
        self.out.is_confined
            || self.out.is_pending(id)
            || crossed.any(|state| state.incarnation == id.incarnation && !ours.is_ahead_of(&state.snapshot))
    }
}
