//! Which caller has the channel. Each round names the next caller, in the order of their ids. If that one does not begin, the
//! others wait a random time, or two that had collided once would do so for ever.

use std::collections::BTreeMap;

use echelon_incident::{NodeId, Role};

use crate::frame::{Frame, Initial};
use crate::timing::Timing;
use crate::{MILLISECOND, SECOND, Time};

/// A caller that has not been heard for this long, and as long again for each of the others, has stopped.
const RIVAL_FOR: Time = 5 * SECOND;
/// A busy caller that does not know of us leaves no pause. So after this long for each caller, we cut in.
const KEPT_OUT_FOR: Time = 4 * SECOND;
/// A caller whose roll call began so long ago has had its chance of another round.
const ROLL_CALL_AWAITED_FOR: Time = 3 * SECOND;
const RIVALS_MAX: usize = 64;
/// By then, two frames of the caller that was named would have been heard.
const HANDED_OVER_WITHIN: Time = 300 * MILLISECOND;

/// A relay may call on one channel both as a head and as a standby, so each role has a name of its own.
pub(crate) fn caller_name(frame: &Frame) -> NodeId {
    if frame.role == Role::Standby { standbys_name(frame.net) } else { heads_name(frame.net, frame.net_initial) }
}

/// A replaced head that runs on is one more caller on the channel.
fn heads_name(net: NodeId, initial: Initial) -> NodeId {
    NodeId((net.0 << 1).wrapping_add(initial.map_or(0, |it| u32::from(it) + 1) << 23))
}

fn standbys_name(net: NodeId) -> NodeId {
    NodeId(net.0 << 1 | 1)
}

/// Whether a caller that names this one as next leaves `me` out.
pub(crate) fn skips(from: NodeId, next: Option<NodeId>, me: NodeId) -> bool {
    next.is_none_or(|next| me.0.wrapping_sub(from.0) < next.0.wrapping_sub(from.0))
}

pub(crate) struct Floor {
    timing: Timing,
    /// The other callers, each with when its round was last heard, and whether it has been heard itself.
    rivals: BTreeMap<NodeId, (Time, bool)>,
    /// When the last round of another's ends.
    pub taken_until: Time,
    /// The caller that the last call named, and who made that call.
    named: Option<(NodeId, NodeId)>,
    is_ours_next: bool,
    /// Whether that is by more than presumption.
    is_named: bool,
    /// When a head that the last call left out cuts in.
    takes_at: Option<Time>,
    /// The callers of other nets whose latest round was a roll call, each with when that began.
    roll_calls: BTreeMap<NodeId, Time>,
    /// From 0 to 1, drawn again for each round.
    luck: f64,
}

impl Floor {
    pub fn new(timing: Timing, taken_until: Time) -> Self {
        Self {
            timing,
            rivals: BTreeMap::new(),
            taken_until,
            named: None,
            is_ours_next: true,
            is_named: false,
            takes_at: None,
            roll_calls: BTreeMap::new(),
            luck: 0.0,
        }
    }

    pub fn callers(&self) -> Time {
        self.rivals.len() as Time + 1
    }

    /// Those of other nets.
    pub fn callers_beside(&self, net: NodeId, initial: Initial) -> Time {
        self.rivals.keys().filter(|name| ![heads_name(net, initial), standbys_name(net)].contains(name)).count() as Time
    }

    /// A standby that lets its round go by has no more to do. Nor is a head here whose station had only just turned its knob.
    fn pass_on(&mut self, from: NodeId, next: Option<NodeId>) {
        let last = std::mem::replace(&mut self.named, next.map(|next| (next, from)));
        let may_stop =
            |named: NodeId| named.0 & 1 == 1 || self.rivals.get(&named).is_some_and(|&(_, is_heard)| !is_heard);
        if let Some((named, _)) = last.filter(|&(named, by)| may_stop(named) && ![named, by].contains(&from)) {
            self.rivals.remove(&named);
        }
    }

    fn forget_stopped(&mut self, now: Time) {
        let lasts = self.timing.scaled(RIVAL_FOR) * self.callers();
        self.rivals.retain(|_, (at, _)| now - *at < lasts);
    }

    pub fn hear_call(&mut self, now: Time, from: NodeId, next: Option<NodeId>, me: NodeId, luck: f64) {
        self.pass_on(from, next);
        self.forget_stopped(now);
        self.hear_caller(now, from);
        (self.is_ours_next, self.is_named, self.luck) = (next == Some(me), next == Some(me), luck);
    }

    pub fn note_roll_call(&mut self, now: Time, from: NodeId, is_roll_call: bool) {
        self.roll_calls.retain(|&other, _| other != from && self.rivals.contains_key(&other));
        self.roll_calls.extend(is_roll_call.then_some((from, now)));
    }

    pub fn is_roll_being_called(&self, now: Time) -> bool {
        self.roll_calls.values().any(|&at| now - at < self.timing.scaled(ROLL_CALL_AWAITED_FOR))
    }

    /// Whether the last call that was heard or made was this caller's.
    pub fn has_floor(&self, caller: NodeId) -> bool {
        self.named.map_or(self.rivals.len() <= 1, |(_, by)| by == caller)
    }

    /// For any frame of a burst.
    pub fn hear_caller(&mut self, now: Time, from: NodeId) {
        self.takes_at = None;
        self.add_rival(now, from, true);
    }

    /// A turn on another net shows that it has a caller, though that may have gone unheard.
    pub fn hear_turn(&mut self, now: Time, net: NodeId, initial: Initial) {
        if !self.rivals.contains_key(&standbys_name(net)) {
            self.add_rival(now, heads_name(net, initial), false);
        }
    }

    /// For a round of that net's whose call was missed. Callers go in a fixed order, so it is known whom that named.
    pub fn presume_call(&mut self, net: NodeId, initial: Initial, me: NodeId) {
        let head = heads_name(net, initial);
        if self.named.is_some_and(|(named, by)| named == head && by != head) && self.is_first_after(head, me) {
            (self.named, self.is_ours_next, self.is_named) = (Some((me, head)), true, true);
        }
    }

    /// Whether we know of no caller that comes between these two.
    pub fn is_first_after(&self, from: NodeId, me: NodeId) -> bool {
        !self.rivals.keys().any(|&other| other != from && skips(from, Some(me), other))
    }

    fn add_rival(&mut self, now: Time, from: NodeId, is_heard: bool) {
        if self.rivals.len() < RIVALS_MAX || self.rivals.contains_key(&from) {
            let rival = self.rivals.entry(from).or_default();
            *rival = (now, rival.1 || is_heard);
        }
    }

    pub fn has_head(&self, net: NodeId, initial: Initial) -> bool {
        self.rivals.contains_key(&heads_name(net, initial))
    }

    pub fn forget_head(&mut self, net: NodeId, initial: Initial) {
        self.rivals.remove(&heads_name(net, initial));
    }

    pub fn take_at(&mut self, at: Time) {
        self.takes_at = Some(at);
    }

    /// For a round of ours. Returns who is next.
    pub fn hand_on(&mut self, now: Time, me: NodeId, luck: f64) -> Option<NodeId> {
        self.forget_stopped(now);
        self.takes_at = None;
        // Our own last call is no copy of this one.
        self.named = self.named.map(|(named, _)| (named, named));
        self.pass_on(me, None);
        let next = self.rivals.range(me..).chain(&self.rivals).map(|(&id, _)| id).next();
        self.pass_on(me, next);
        (self.is_ours_next, self.is_named, self.luck) = (next.is_none(), false, luck);
        next
    }

    /// A random wait, which keeps callers that don't know of each other out of step.
    pub fn jitter(&self) -> Time {
        (self.timing.scaled(HANDED_OVER_WITHIN) as f64 * self.luck) as Time
    }

    /// When we may begin a round, if our last ends at this time.
    pub fn free_at(&self, ours_until: Time) -> Time {
        let (handing_over, callers) = (self.timing.scaled(HANDED_OVER_WITHIN), self.callers() as f64);
        // One that had the last round waits for longer than any that has only missed being named.
        let was_last = self.taken_until < ours_until + handing_over / 2;
        let wait = handing_over as f64
            * match was_last {
                // A standby that lets its round go by has no more to do, and no one else is waiting.
                true if self.rivals.len() == 1 && self.named.is_some_and(|(named, _)| named.0 & 1 == 1) => 1.0,
                true => 1.5 + 2.0 * self.luck * callers,
                false => 1.0 + self.luck * callers,
            };
        let is_ours = self.is_ours_next || (!was_last && self.rivals.len() == 1);
        let in_turn = self.taken_until.max(ours_until)
            + match () {
                () if !is_ours => wait as Time,
                () if was_last || self.is_named => 0,
                // Others that it does not know of may have heard the same round end.
                () => 2 * self.jitter(),
            };
        let kept_out_until = ours_until + self.timing.scaled(KEPT_OUT_FOR) * self.callers() + wait as Time;
        in_turn.min(self.takes_at.unwrap_or(kept_out_until))
    }
}
