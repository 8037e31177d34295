//! Joins [`Transfers`](crate::transfers::Transfers) to the rounds.

use echelon_incident::NodeId;

use super::{Access, Grant};
use crate::Time;
use crate::frame::{Frame, Letter};
use crate::load::Load;
use crate::parts::Lack;
use crate::roll::Reply;

const ROOMY_BYTES: usize = 100;
/// A station can't tell which transfers are for it, so it tells of the latest.
const LACKS_MAX: usize = 3;

impl Access {
    pub fn may_begin_transfer(&self) -> bool {
        self.transfers.has_room()
    }

    /// Adds a broadcast's first parts to a burst. `frames` has each listener, with a number that [`Self::review_transfers`] gives back.
    /// A listener has no more than this `risk` of needing further parts.
    pub fn begin_transfer(&mut self, grant: &mut Grant, letter: Letter, frames: Vec<(NodeId, u64)>, risk: f64) {
        let parts = self.transfers.begin(letter, grant.load.part_bytes(), frames, self.roll.loss(), risk);
        grant.load.add_parts(parts);
        self.ask_listeners();
    }

    /// Adds the parts that listeners have said they lack.
    pub fn resume_transfers(&mut self, grant: &mut Grant) {
        let parts = self.transfers.resume(self.roll.loss());
        grant.load.add_parts(parts);
        self.ask_listeners();
    }

    /// Returns the listeners that no transfer serves any longer: those whose frames are not awaited, those that have gone, and those
    /// that can't read theirs.
    pub fn review_transfers(&mut self, is_awaited: impl Fn(NodeId, u64) -> bool) -> Vec<(NodeId, u64)> {
        self.transfers.review(|id, frame| self.roll.misses(id).is_some() && is_awaited(id, frame))
    }

    /// When the first part was heard of a broadcast that has just become whole. It was sent no later than that.
    pub fn began_at(&self, from: NodeId, bytes: &[u8]) -> Option<Time> {
        self.parts.began_at(from, bytes)
    }

    fn ask_listeners(&mut self) {
        for (id, was_silent) in self.transfers.unheard() {
            self.roll.expect(id, if was_silent { Reply::Full } else { Reply::Acknowledgment });
        }
    }

    /// A knock and an answer have no room to say what is lacking.
    pub(super) fn hear_listener(&mut self, frame: &Frame) {
        if self.roll.has_answered(frame.from) {
            self.transfers.hear(frame.from, &Vec::from_iter(frame.letters.iter().filter_map(Lack::read)));
        }
    }

    /// Whether a turn of this length says what is lacking before its letters fill it. A shorter one says so only in what they leave.
    pub(super) fn is_roomy(&self, length: Time) -> bool {
        length >= self.timing.turn(self.timing.size_for(ROOMY_BYTES, false))
    }

    pub(super) fn tell_lacks(&mut self, load: &mut Load, caller: NodeId) {
        let room = (load.room(None) + Letter { to: None, bytes: Vec::new() }.length(None)) / Lack::BYTES;
        load.add_parts(self.parts.tell(caller, room.min(LACKS_MAX)).into_iter().map(Lack::write).collect());
    }
}
