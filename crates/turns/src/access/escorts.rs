//! A caller's part in reaching a *stray*, which hears none of its frames. The stray is a station like any other, and each of its turns
//! becomes an [`Escort`] by the crew-mate that last brought news of it.
//!
//! The mate repeats the letters of the stray's own session. So it can withhold them, as a jammer could, and do nothing more.

use echelon_incident::{NodeId, Role};

use super::{Access, Heard};
use crate::Time;
use crate::errands::{Escort, pack};
use crate::frame::{Call, Frame, Via};
use crate::load::Packed;
use crate::roll::Reply;
use crate::timing::{RADIO_HEADER_BYTES, Size};

/// A frame must be able to say when its round ends. Strays for which that leaves no time go first in the next.
const ROUND_STEPS_MAX: Time = 235;
const ESCORTS_MAX: usize = 3;
/// A letter of a roll call that is longer than this holds an order.
const ACKNOWLEDGMENT_BYTES_MAX: usize = 40;
const CARRIED_ANSWER_BYTES: usize = 3 * 22 + 2 * RADIO_HEADER_BYTES;
pub(super) const ORDER_COPIES: usize = 4;
pub(super) const USUAL_COPIES: usize = 2;

impl Access {
    /// The crew-mate through which this caller reaches a station, or this station its caller. It rests on frames that anyone could send.
    pub fn carrier_of(&self, station: NodeId) -> Option<NodeId> {
        match self.role {
            Role::Child => self.straying.carrier(self.polled_at).filter(|_| station == self.me),
            _ => self.roll.misses(station).and(self.errands.get(station)).map(|errand| errand.mate),
        }
    }

    /// Whether a stray's mate holds as much for it as an escort should take.
    pub fn is_mate_laden(&self, station: NodeId) -> bool {
        self.errands.get(station).is_some_and(|errand| 2 * errand.held_bytes() > self.timing.frame_bytes)
    }

    /// For a frame to or from a stray. Gives it back if this station is to take it as though no mate lay between.
    pub(super) fn hear_carried(&mut self, now: Time, frame: Frame, via: Via, is_heeded: bool) -> Result<Frame, Heard> {
        let mut heard = Heard { from: via.mate, letters: Vec::new(), is_from_child: false, has_restarted: false };
        match (self.role, frame.role, via.is_repeat) {
            _ if !is_heeded => {}
            (Role::Child, Role::Child, false) if via.mate == frame.from => return Err(self.hear_huddle(now, frame)),
            _ if frame.net != self.net || via.mate == frame.from => {}
            (Role::Child, Role::Child, false) if via.mate == self.me => self.take_for_caller(now, frame),
            (Role::Child, Role::Head | Role::Standby, true) if self.is_astray() => {
                if self.note_escort(now, &frame, via.mate) {
                    return Ok(frame);
                }
                // Another stray's mate repeats the same orders.
                let shared = frame.letters.into_iter().filter(|(letter, _)| letter.to.is_none());
                heard.letters.extend(shared.filter_map(|(letter, part)| self.parts.add(now, frame.from, letter, part)));
                heard.from = frame.from;
            }
            (Role::Head | Role::Standby, Role::Child, true) if self.errands.begin(now, frame.from, via.mate) => {
                return Ok(Frame { wish: frame.wish.min(Size::FRAME), call: None, ..frame });
            }
            // No mate has been of use, and the standby hears it.
            (Role::Standby, Role::Child, false) if frame.is_lost => {
                return Ok(Frame { via: None, call: None, ..frame });
            }
            (Role::Head | Role::Standby, Role::Child, false) => self.errands.note_heard(frame.from),
            (Role::Standby, Role::Head, true) => self.head_heard_at = now,
            _ => {}
        }
        self.unheard_turns = 0;
        Err(heard)
    }

    /// For the frames of a burst, as they go to the radio.
    pub(super) fn note_for_mates(&mut self, now: Time, frames: &[Packed]) {
        frames.iter().for_each(|letters| self.errands.collect(now, self.me, letters));
        for stray in Vec::from_iter(self.errands.strays().filter(|&stray| self.is_mate_laden(stray))) {
            self.roll.expect(stray, Reply::Acknowledgment);
        }
    }

    /// Puts an escort in place of each stray's turn. Those go last, so that they hold up no one else.
    pub(super) fn add_escorts(&mut self, now: Time, turns: Vec<(NodeId, Size)>) -> Vec<(NodeId, Size)> {
        let (timing, gap) = (self.timing, self.roll.gap(self.is_calling_roll()));
        let (strays, mut turns): (Vec<_>, Vec<_>) = turns.into_iter().partition(|it| self.carrier_of(it.0).is_some());
        for (place, (stray, size)) in strays.into_iter().take(ESCORTS_MAX).enumerate() {
            let taken: Time = turns.iter().map(|&(_, size)| timing.turn(size) + gap).sum();
            let is_answer = self.is_calling_roll() && size < Size::FRAME;
            let up = if is_answer { self.for_carried_answer(size) } else { self.twice(size.min(Size::FRAME)) };
            if place > 0 && taken + 2 * timing.turn(up) + timing.turn(Size::MAX) > ROUND_STEPS_MAX * timing.step() {
                break;
            }
            let mate = self.carrier_of(stray).expect("it is a stray");
            let down = self.slot_down(now, stray, mate, up);
            // The mate must have heard the last copy before it begins. Whole frames seldom fill their slot.
            let out = if up < Size::FRAME { self.slot_for(timing.turn(up) + timing.delay - gap) } else { up };
            let is_heard = self.errands.begin_escort(stray);
            turns.extend(Escort { mate, stray, down, out, up, is_heard }.to_turns());
        }
        turns
    }

    /// The slot for two copies of a turn.
    pub(super) fn twice(&self, size: Size) -> Size {
        self.timing.size_for(self.timing.frames(size).1, true)
    }

    /// It has two hops to cross, so it has room for three copies, each of which names the mate.
    fn for_carried_answer(&self, size: Size) -> Size {
        let bytes = (self.timing.frames(size).1 + RADIO_HEADER_BYTES / 2).max(CARRIED_ANSWER_BYTES);
        self.timing.size_for(bytes, false).min(Size(Size::FRAME.0 - 1))
    }

    fn slot_down(&mut self, now: Time, stray: NodeId, mate: NodeId, up: Size) -> Size {
        let question = self.asking.as_ref().map(|asking| asking.question.clone());
        let letters = self.errands.take(stray, question.as_ref().map(|_| self.called_at + 1).filter(|&at| at <= now));
        let has_order = question.is_some() && letters.iter().any(|it| it.bytes.len() > ACKNOWLEDGMENT_BYTES_MAX);
        let call = Call { lead_ms: 1 << 13, question, turns: vec![(stray, up)], ..Call::default() };
        let heading = Frame { via: Some(Via { mate, is_repeat: true }), call: Some(call), ..self.frame() };
        let frames = pack(&self.timing, &heading, &letters, if has_order { ORDER_COPIES } else { USUAL_COPIES });
        self.slot_for(self.length_of(&frames) + self.timing.delay)
    }

    fn slot_for(&self, length: Time) -> Size {
        (0..Size::MAX.0).map(Size).find(|&size| self.timing.turn(size) >= length).unwrap_or(Size::MAX)
    }
}
