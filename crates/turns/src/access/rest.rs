//! A station that has had nothing to report *rests*: its routine turns are far apart, and only prove that it is there.
//!
//! It says so by wishing for the shortest turn, and knocks as soon as it has anything. Both ends allow for the silence, for as long
//! as the station hears its head call and the head has not given it up.

use echelon_incident::NodeId;

use super::Access;
use crate::Time;
use crate::roll::REST;

impl Access {
    /// Whether this station expects to have nothing for its next turn.
    pub fn set_idle(&mut self, is_idle: bool) {
        self.is_idle = is_idle;
    }

    /// As its last turn said. A knock may go unheard, so only a turn ends a rest.
    pub fn is_resting(&self) -> bool {
        self.rests
    }

    /// How much of the time `since` then a rest explains: ours if `other` is our head, and otherwise that of `other`. A letter is
    /// acknowledged with the call of its station's next turn, so two rests can go by before that station has later proof.
    pub fn rested(&self, other: NodeId, since: Time) -> Time {
        match other == self.net {
            true => (self.rested_until - since).clamp(0, 2 * REST),
            false => REST * Time::from(self.roll.is_resting(other)),
        }
    }
}
