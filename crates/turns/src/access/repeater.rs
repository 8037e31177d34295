//! A repeater on a crew's channel. It heads a net of its own there, and is silent until it hears a device say that it is *cut off*.
//!
//! Such a device keeps to its own net, whose head may be alive and have orders of its own. It also takes turns in the repeater's rounds,
//! as it would in a standby's, and its frames in those name the repeater's net. So all others take those rounds for a net that shares the
//! channel, whether or not they hear the repeater itself. A device that has another way up again ignores the repeater, which drops it.
//!
//! A repeater and a head that don't hear each other would begin their bursts together, and each would talk into the other's long ones.
//! So the devices say when they hear both, and each caller then waits for a turn in the other's round before it calls again.

use std::collections::BTreeMap;
use std::ops::Range;

use echelon_incident::{NodeId, Role};
use rand::Rng;

use super::Access;
use crate::frame::{CutOff, Frame, Initial};
use crate::{MILLISECOND, SECOND, Time};

/// A device follows no other repeater until its own has been silent for this long.
const FOLLOWED_FOR: Time = 6 * SECOND;
/// An aircraft that circles comes back within this time, and its session is then still of use.
const AWAITED_FOR: Time = 60 * SECOND;
/// A repeater is silent until it hears a knock, so a device that is cut off and hears no call knocks within about this long.
const KNOCKS_WITHIN: Time = 3 * SECOND;
/// The longest that a head waits for a repeater's burst, and a repeater for a head's, which has less to say.
const REPEATERS_BURST_MAX: Time = 2_500 * MILLISECOND;
const HEADS_BURST_MAX: Time = 1_200 * MILLISECOND;
/// The copies of a repeater's first call take no longer than this.
const FIRST_CALL: Time = 160 * MILLISECOND;

/// Anyone can claim any name in a frame.
const OVERHEARD_MAX: usize = 64;

/// What a repeater has heard of a station on its channel.
#[derive(Debug, Clone, Copy)]
pub struct Overheard {
    /// The head of its net.
    pub net: NodeId,
    /// Whether it says that it is cut off, or seems to have no caller.
    pub is_in_need: bool,
}

#[derive(Default)]
pub(super) struct Repeating {
    /// Those that repeaters have.
    ids: Range<u32>,
    /// Whether this node lacks a way up.
    is_cut_off: bool,
    /// On a device: the repeater whose rounds it takes part in, and when that was last heard.
    followed: Option<(NodeId, Initial, Time)>,
    /// On a caller: when a device that hears a repeater last had a turn on its own net, and when a turn of the other caller was last heard.
    shared_at: Option<Time>,
    other_heard_at: Option<Time>,
    overheard: BTreeMap<NodeId, Overheard>,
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
        let within = self.timing.scaled(KNOCKS_WITHIN);
        if is_cut_off && self.is_lost && now - self.turns_at > within && self.blind_knock_at > now + within {
            self.blind_knock_at = now + self.random.random_range(within / 3..within);
        }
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

    /// On a repeater, the stations that it has heard since it was last asked.
    pub fn take_overheard(&mut self) -> BTreeMap<NodeId, Overheard> {
        std::mem::take(&mut self.repeating.overheard)
    }

    /// Whether this is a repeater that has no one to call.
    pub(super) fn is_idle_repeater(&self) -> bool {
        self.is_repeater(self.me) && self.roll.present() == 0
    }

    /// When we next begin a round, or go on with our burst.
    pub(super) fn round_beside_repeater_at(&self) -> Option<Time> {
        let (at, Repeating { shared_at, other_heard_at, .. }) = (self.round_at()?, &self.repeating);
        let is_awaited = *shared_at > Some(self.round_until - self.timing.scaled(FOLLOWED_FOR))
            && *other_heard_at < Some(self.round_until)
            && !self.burst.is_under_way()
            && at >= self.round_until;
        let patience = if self.is_repeater(self.me) { HEADS_BURST_MAX } else { REPEATERS_BURST_MAX };
        Some(if is_awaited { at.max(self.round_until + self.timing.scaled(patience)) } else { at })
    }

    /// On a caller.
    fn note_other_caller(&mut self, now: Time, frame: &Frame) {
        let is_repeater = self.is_repeater(self.me);
        let in_round = frame.cut_off.filter(|_| frame.taken > 0);
        if in_round.is_some_and(|it| it.hears_repeater) && (is_repeater || frame.net == self.net) {
            self.repeating.shared_at = Some(now);
        }
        if frame.taken > 0 && self.is_repeater(frame.net) != is_repeater {
            self.repeating.other_heard_at = Some(now);
        }
        // Until a device has heard it, the head leaves it no pause, so it calls in the last door.
        let is_unknown = self.repeating.shared_at < Some(now - self.timing.scaled(FOLLOWED_FOR));
        if is_repeater && is_unknown && in_round.is_some() {
            let until = now + Time::from(frame.taken) * self.timing.step();
            self.floor.take_at(until - self.timing.scaled(FIRST_CALL));
        }
    }

    /// Returns the frame as this station is to take it.
    pub(super) fn hear_beside_repeater(&mut self, now: Time, frame: Frame) -> Frame {
        let Repeating { is_cut_off, followed, .. } = self.repeating;
        let is_direct = frame.via.is_none_or(|via| !via.is_repeat);
        if self.is_repeater(self.me) && !is_cut_off && frame.cut_off.is_some() && is_direct {
            self.take_on(now, frame.from);
        }
        if self.is_repeater(self.me)
            && frame.role == Role::Child
            && is_direct
            && self.repeating.overheard.len() < OVERHEARD_MAX
        {
            let is_in_huddle = frame.via.is_some_and(|via| via.mate == frame.from);
            let is_in_need = frame.cut_off.is_some()
                || self.is_repeater(frame.net)
                || is_in_huddle
                || (frame.is_lost && frame.taken == 0);
            self.repeating.overheard.insert(frame.from, Overheard { net: frame.net, is_in_need });
        }
        if self.role != Role::Child {
            self.note_other_caller(now, &frame);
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
        if self.is_repeater(self.me) { frame.cut_off.is_some() } else { self.is_repeater(frame.net) }
    }

    /// For each frame that this station makes.
    pub(super) fn with_repeater(&self, frame: Frame) -> Frame {
        match self.repeating.followed.filter(|&(repeater, ..)| repeater == self.caller) {
            Some((net, net_initial, _)) => Frame { net, net_initial, ..frame },
            None if self.role == Role::Child && self.repeating.is_cut_off => {
                let is_recent = |(.., at): (_, _, Time)| self.polled_at - at < self.timing.scaled(FOLLOWED_FOR);
                Frame {
                    cut_off: Some(CutOff { hears_repeater: self.repeating.followed.is_some_and(is_recent) }),
                    ..frame
                }
            }
            None => frame,
        }
    }
}
