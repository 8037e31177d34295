//! A repeater on a crew's channel. It heads a net of its own there, and is silent until it hears a device say that it is *cut off*.
//!
//! Such a device keeps to its own net, whose head may be alive and have orders of its own. It also takes turns in the repeater's rounds,
//! as it would in a standby's, and its frames in those name the repeater's net. So all others take those rounds for a net that shares the
//! channel, whether or not they hear the repeater itself. A device that has another way up again ignores the repeater, which drops it.

use std::ops::Range;

use echelon_incident::{NodeId, Role};

use super::Access;
use crate::frame::{Frame, Initial};
use crate::{SECOND, Time};

/// A device follows no other repeater until its own has been silent for this long.
const FOLLOWED_FOR: Time = 6 * SECOND;
/// An aircraft that circles comes back within this time, and its session is then still of use.
const AWAITED_FOR: Time = 60 * SECOND;

#[derive(Default)]
pub(super) struct Repeating {
    /// Those that repeaters have.
    ids: Range<u32>,
    /// Whether this node lacks a way up.
    is_cut_off: bool,
    /// On a device: the repeater whose rounds it takes part in, and when that was last heard.
    followed: Option<(NodeId, Initial, Time)>,
}

impl Access {
    pub fn set_repeater_ids(&mut self, ids: Range<u32>) {
        self.repeating.ids = ids;
    }

    pub fn is_repeater(&self, node: NodeId) -> bool {
        self.repeating.ids.contains(&node.0)
    }

    /// A device that is cut off says so in its frames. A repeater that is takes no one on.
    pub fn set_cut_off(&mut self, now: Time, is_cut_off: bool) {
        self.repeating.is_cut_off = is_cut_off;
        self.repeating.followed.take_if(|&mut (.., at)| !is_cut_off || now - at > self.timing.scaled(AWAITED_FOR));
        // A knock that follows no call is for the standby too.
        if self.is_repeater(self.caller) && self.role == Role::Child {
            let has_ended = self.repeater().is_none() || now + SECOND >= self.blind_knock_at;
            (self.caller, self.turn) = if has_ended { (self.net, None) } else { (self.caller, self.turn) };
        }
    }

    /// The one whose rounds this device takes part in.
    pub fn repeater(&self) -> Option<NodeId> {
        self.repeating.followed.map(|(repeater, ..)| repeater)
    }

    /// Whether this is a repeater that has no one to call.
    pub(super) fn is_idle_repeater(&self) -> bool {
        self.is_repeater(self.me) && self.roll.present() == 0
    }

    /// Returns the frame as this station is to take it.
    pub(super) fn hear_beside_repeater(&mut self, now: Time, frame: Frame) -> Frame {
        let Repeating { is_cut_off, followed, .. } = self.repeating;
        if self.is_repeater(self.me) && !is_cut_off && frame.is_cut_off && frame.via.is_none_or(|via| !via.is_repeat) {
            self.take_on(now, frame.from);
        }
        let is_free =
            followed.is_none_or(|(it, _, at)| it == frame.from || now - at > self.timing.scaled(FOLLOWED_FOR));
        if self.role == Role::Child && is_cut_off && is_free && frame.role == Role::Head && self.is_repeater(frame.from)
        {
            self.repeating.followed = Some((frame.from, frame.initial, now));
            return Frame { net: self.net, role: Role::Standby, ..frame };
        }
        frame
    }

    fn take_on(&mut self, now: Time, station: NodeId) {
        // The time for which it was silent is no wait for the channel, and no sign of a crowd.
        if self.is_idle_repeater() {
            (self.round_until, self.called_at, self.rested_at) = (self.round_until.max(now), now, now);
        }
        if self.roll.misses(station).is_none() {
            self.roll.remove(station);
            self.roll.add(station);
        }
    }

    /// For a child's frame on another net, whether it takes turns in this caller's rounds even so.
    pub(super) fn shares_station(&self, frame: &Frame) -> bool {
        if self.is_repeater(self.me) { frame.is_cut_off } else { self.is_repeater(frame.net) }
    }

    /// For each frame that this station makes.
    pub(super) fn with_repeater(&self, frame: Frame) -> Frame {
        match self.repeating.followed.filter(|&(repeater, ..)| repeater == self.caller) {
            Some((net, net_initial, _)) => Frame { net, net_initial, ..frame },
            None => Frame { is_cut_off: self.role == Role::Child && self.repeating.is_cut_off, ..frame },
        }
    }
}
