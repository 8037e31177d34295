//! What a radio learns from each frame that it hears: its net, who has the floor, and its letters.

use echelon_incident::{NodeId, Role};
use rand::Rng;

use super::caller::HUSHED_FOR;
use super::unheard::Unanswered;
use super::{Access, NET_LEFT_AFTER};
use crate::floor::{caller_name, skips};
use crate::frame::{Initial, Letter};
use crate::{LONG_AGO, SECOND, Time};

/// A head may still leave pauses for a standby that last called this long ago.
const WAITED_ON_FOR: Time = 10 * SECOND;
/// A child waits so many times as long for its own net if that shares a channel.
const SHARED_PATIENCE: Time = 4;
const NET_LEFT_AFTER_MAX: Time = 25 * SECOND;

/// What a frame has for this station.
#[derive(Debug)]
pub struct Heard {
    pub from: NodeId,
    pub letters: Vec<Letter>,
    /// From a child, a letter with no addressee is an answer in a roll call. A child has letters from another only in a huddle.
    pub is_from_child: bool,
    /// Whether it is from this child's head, and that seems to have started again.
    pub has_restarted: bool,
}

impl Access {
    /// `None` for what is not a frame of ours. A child only joins a net whose head `may_serve` it. A relay that
    /// `is_replaced` counts as a station of another net on this channel.
    pub fn hear(
        &mut self,
        now: Time,
        bytes: &[u8],
        may_serve: impl Fn(NodeId) -> bool,
        is_replaced: impl Fn(NodeId, Initial) -> bool,
    ) -> Option<Heard> {
        let (frame, is_of_incident) = self.incidents.read(bytes)?;
        let (has_left, is_heeded) = (now > self.leaves_at, is_of_incident && !is_replaced(frame.from, frame.initial));
        if is_heeded && self.turns_deaf_ear(now, &frame) {
            return Some(Heard { from: frame.from, letters: Vec::new(), is_from_child: false, has_restarted: false });
        }
        let is_of_no_help = self.is_of_no_help(&frame);
        if is_of_incident && !is_of_no_help {
            self.listen_for_rounds(now, &frame);
        }
        let frame = if is_heeded { self.hear_beside_repeater(now, frame) } else { frame };
        let frame = match frame.via {
            Some(via) => match self.hear_carried(now, frame, via, is_heeded) {
                Ok(frame) => frame,
                Err(heard) => return is_of_incident.then_some(heard),
            },
            None => frame,
        };
        let may_move = self.role == Role::Child && frame.call.is_some() && is_heeded && may_serve(frame.net);
        if may_move && frame.net != self.net && (frame.net == self.home || has_left) {
            self.move_to(frame.net);
        }
        if is_heeded && frame.via.is_none() && !is_of_no_help {
            self.hear_straight(now, &frame, may_serve);
        }
        // A head leaves alone those who follow its successor, but not those who have yet to hear of it.
        let may_be_ours = || frame.net_initial == self.initial || is_replaced(frame.net, frame.net_initial);
        let is_on_our_net = is_of_incident && frame.net == self.net && (self.role != Role::Head || may_be_ours());
        let (is_ours, until) = (is_on_our_net && is_heeded, now + Time::from(frame.taken) * self.timing.step());
        if is_ours {
            self.caller_heard_at = if frame.role == Role::Child { self.caller_heard_at } else { now };
            // Hearing a net that shares the channel is no sign that the knob has been turned. A crew-mate can show that it is
            // shared, but not that a caller is in range.
            let is_shared = now - self.beside_at < NET_LEFT_AFTER_MAX;
            let wait =
                self.timing.scaled(NET_LEFT_AFTER).max(self.period) * if is_shared { SHARED_PATIENCE } else { 1 };
            self.leaves_at = self.caller_heard_at + wait.min(NET_LEFT_AFTER_MAX);
        }
        self.beside_at = if frame.net == self.net { self.beside_at } else { now };
        // Of two callers whose long bursts have begun together, one waits for the other's round.
        if self.burst.is_under_way()
            && frame.role != Role::Child
            && caller_name(&frame).0.wrapping_sub(self.name().0).cast_signed() < 0
        {
            self.burst_until = self.burst_until.max(until);
        }
        let is_in_our_round = is_ours && frame.call.is_none() && frame.role != Role::Head && now <= self.round_until;
        let is_of_unknown_round = until > self.floor.taken_until.max(self.round_until) + self.timing.door();
        // A caller may cut its own round short.
        if frame.call.is_some() && self.floor.has_floor(caller_name(&frame)) {
            self.floor.taken_until = until;
        } else if !is_in_our_round {
            self.floor.taken_until = self.floor.taken_until.max(until);
        }
        if self.role == Role::Child {
            self.find_doors(now, &frame, until);
        }
        // A burst that begins after the turns did has cut in, though its call is still to come.
        if is_ours && frame.role == Role::Head && frame.call.is_none() && now > self.turns_at + self.timing.door() {
            self.turn = None;
        }
        if is_ours && (frame.role == Role::Head || (frame.taken > 0 && now > self.round_until + self.period)) {
            self.head_heard_at = now;
        }
        let mut has_restarted = false;
        if is_ours && frame.role == Role::Head && self.role != Role::Head {
            let is_new_start = self.head_start.replace(frame.wish).is_some_and(|it| it != frame.wish);
            has_restarted = is_new_start && self.role == Role::Child;
            self.head_started_at = if is_new_start { now } else { self.head_started_at };
            self.head_back_at = if self.is_head_gone() { now } else { self.head_back_at };
            self.order_in_reserve.iter_mut().for_each(|(_, has_heard)| *has_heard = true);
            (self.rounds_without_head, self.net_initial) = (0, frame.initial);
            self.is_head_slow = self.is_crowded || now < self.burst_until + self.timing.scaled(WAITED_ON_FOR);
            if !self.is_covering {
                self.roll.keep_only_lost();
            }
            if self.roll.present() == 0 {
                self.burst.cut();
            }
        }
        // After an outage, the knocks that it made in vain are no sign of rivals, nor of a head that will not serve it.
        if self.role == Role::Child && now - self.heard_at > HUSHED_FOR {
            (self.turn_had_at, self.knocks, self.head_back_at) = (LONG_AGO, 0, now);
        }
        (self.heard_at, self.unheard_turns) = (now, 0);
        if frame.role == Role::Head {
            self.floor.hear_caller(now, caller_name(&frame));
        } else if frame.role == Role::Child && frame.is_first && !is_on_our_net {
            self.floor.hear_turn(now, frame.net, frame.net_initial);
            if is_of_unknown_round {
                self.floor.presume_call(frame.net, frame.net_initial, self.name());
            }
        }
        if let Some(call) = &frame.call {
            self.floor.note_roll_call(now, caller_name(&frame), call.question.is_some() && !is_on_our_net);
            self.floor.hear_call(now, caller_name(&frame), call.next, self.name(), self.random.random());
            // A caller that does not know of this head leaves it no pause, so the head takes its last door. Several may want to.
            let is_passed_over = skips(caller_name(&frame), call.next, self.name());
            let odds = if self.floor.is_first_after(caller_name(&frame), self.name()) { 7 } else { 2 };
            if self.role == Role::Head && is_passed_over && (is_ours || self.random.random_ratio(odds, 8)) {
                self.floor.take_at(until - self.timing.door() - 2 * self.timing.delay);
            }
            // Whoever has cut in, the rest of the last round is void. But no one takes turns from a replaced head, and one that
            // can't hear its successor calls into every round.
            if is_ours || !is_on_our_net {
                self.turn = None;
            }
            if is_ours && self.role != Role::Head {
                self.follow(now, frame.from, call);
            }
        }
        match self.role {
            Role::Head if is_ours && frame.call.is_none() => self.hear_station(now, &frame, bytes.len()),
            Role::Standby
                if is_ours
                    && frame.role == Role::Child
                    && (frame.is_lost || self.is_covering || self.stands_in(now)) =>
            {
                self.hear_station(now, &frame, bytes.len())
            }
            _ if frame.role == Role::Child && is_heeded && !self.shares_station(&frame) => self.roll.remove(frame.from),
            _ => {}
        }
        if is_ours && frame.call.is_none() {
            self.hear_listener(&frame);
        }
        // A relay that seems replaced may bring the proof that it is not.
        let is_for_us =
            |to: Option<NodeId>| is_on_our_net && frame.role != self.role && to.is_none_or(|to| to == self.me);
        let letters: Vec<_> = frame.letters.iter().filter(|(letter, _)| is_for_us(letter.to)).cloned().collect();
        let letters = letters.into_iter().filter_map(|(letter, part)| self.parts.add(now, frame.from, letter, part));
        let is_from_child = frame.role == Role::Child;
        is_of_incident.then_some(Heard { from: frame.from, letters: letters.collect(), is_from_child, has_restarted })
    }

    pub(super) fn move_to(&mut self, net: NodeId) {
        (self.net, self.turn_had_at, self.knocks, self.rounds_without_head) = (net, LONG_AGO, 0, 0);
        (self.head_start, self.beside_at, self.unanswered) = (None, LONG_AGO, Unanswered::default());
    }
}
