//! A round of a roll call. Its call has a question, and each of its turns that is shorter than a frame is a *slot* for an answer.
//! The owner says whom it awaits. The only other turns are for stations that have something urgent, or are overdue.

use echelon_incident::{NodeId, Role};

use super::{Access, Grant};
use crate::frame::{Frame, Letter};
use crate::timing::{RADIO_HEADER_BYTES, Size};
use crate::{MILLISECOND, SECOND, Time};

/// A round's turns take no longer than this, so that a frame can say when it ends. It has room for about 30 slots.
const TURNS_FOR: Time = 1_700 * MILLISECOND;
/// What a call takes without its turns, and what each of those adds at most.
const CALL_BYTES: usize = 64;
const TURN_BYTES: usize = 4;
/// A second copy costs far less than another round. With so few stations, a third does too.
const FEW_ANSWERS: usize = 5;
const FEW_WHOLE_TURNS: usize = 5;
pub(super) const COPIES_MAX: usize = 3;
/// A flood of maydays must not hide who has an order.
const URGENT_TURNS_MAX: usize = 2;
const OVERDUE_TURNS_MAX: usize = 2;

/// A head needs about this long after its start to open its sessions. It allows a little longer than its standby does.
const COVERED_FOR: Time = 10 * SECOND;
const AWAITS_COVER_FOR: Time = 13 * SECOND;

/// What a station is given in a roll call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Seat {
    /// A slot for an answer of so many bytes.
    Answer(usize),
    /// A whole turn, for one that must first open its session.
    Whole,
}

/// The call that is to end a burst.
pub(super) struct Asking {
    pub question: Vec<u8>,
    pub turns: Vec<(NodeId, Size)>,
}

impl Access {
    /// How long this radio takes for what takes a second at 20 kbps.
    pub fn second(&self) -> Time {
        self.timing.scaled(SECOND)
    }

    /// The stations that this caller gives turns to, and that seem to be there.
    pub fn present(&self) -> impl Iterator<Item = NodeId> {
        self.roll.all_present()
    }

    /// Whether this caller's latest burst is for a roll call.
    pub fn is_calling_roll(&self) -> bool {
        self.asking.is_some()
    }

    /// Whether other nets' callers are likely to have a fresh order too, and to be waiting for the channel.
    pub fn shares_channel(&self) -> bool {
        self.callers_beside() > 0
    }

    /// Whether this caller's round should hold only what is urgent, as another net on the channel is in the middle of a roll call.
    pub fn gives_way(&self, now: Time) -> bool {
        self.floor.is_roll_being_called(now)
    }

    /// Callers that share a channel get an order at the same moment, so only one of them may. That is the one whose round it is,
    /// or a standby that covers for its head.
    pub(super) fn may_cut_in(&self) -> bool {
        let now = self.polled_at;
        let is_our_round = now + self.timing.door() < self.round_until;
        let is_covered = self.role == Role::Head && now - self.head_started_at < self.timing.scaled(AWAITS_COVER_FOR);
        !is_covered && (is_our_round || !self.shares_channel())
    }

    /// Whether this standby's head has started so lately that it may lack sessions which the standby has.
    pub fn may_cover(&self, now: Time) -> bool {
        self.role == Role::Standby && now - self.head_started_at < self.timing.scaled(COVERED_FOR)
    }

    /// Has such a standby call these stations too, until its next roll call is over.
    pub fn cover(&mut self, stations: impl Iterator<Item = NodeId>) {
        self.is_covering = true;
        stations.for_each(|station| self.roll.add(station));
    }

    pub(super) fn urgent_turns(&self, size: Size) -> Vec<(NodeId, Size)> {
        self.roll.urgent().into_iter().take(URGENT_TURNS_MAX).map(|station| (station, size)).collect()
    }

    /// Makes a roll call of the round that this burst begins. Returns the stations that it has room for, and about how long it takes.
    pub fn call_roll(&mut self, grant: &Grant, question: Vec<u8>, seats: Vec<(NodeId, Seat)>) -> (Vec<NodeId>, Time) {
        let (timing, gap) = (self.timing, self.roll.gap(true));
        let urgent = Vec::from_iter(self.urgent_turns(Size::FRAME).into_iter().map(|(station, _)| station));
        let copies = if seats.len() <= FEW_ANSWERS { COPIES_MAX } else { 2 };
        // Two frames hold a hello or a mayday twice.
        let wholes = urgent.len() + seats.iter().filter(|&&(_, seat)| seat == Seat::Whole).count();
        let whole = Size(Size::FRAME.0 + u8::from(wholes <= FEW_WHOLE_TURNS));
        // A round that follows an order is long enough as it is.
        let mut overdue = self.roll.overdue(self.polled_at, self.floor.callers());
        let has_whole_turn = |&station: &NodeId| urgent.contains(&station) || seats.contains(&(station, Seat::Whole));
        overdue.retain(|station| !(grant.is_order || seats.is_empty() || has_whole_turn(station)));
        overdue.truncate(OVERDUE_TURNS_MAX);
        let late = |station| (station, Size(Size::FRAME.0 + u8::from(self.roll.misses(station) > Some(0))));
        let size = |(station, seat): (NodeId, Seat)| {
            let Seat::Answer(bytes) = seat else { return (station, whole) };
            let letters = vec![(Letter { to: None, bytes: vec![0; bytes] }, None)];
            let frame = Frame { from: station, initial: self.roll.initial(station), letters, ..self.frame() };
            let each = frame.length().max(Frame::BYTES_MIN) + RADIO_HEADER_BYTES + timing.between_bytes();
            let bytes = copies * each - RADIO_HEADER_BYTES - timing.between_bytes();
            (station, (0..Size::FRAME.0).map(Size).find(|&it| timing.frames(it).1 >= bytes).unwrap_or(Size::FRAME))
        };
        let seats = seats.into_iter().filter(|(id, _)| !(urgent.contains(id) || overdue.contains(id)));
        let mut others = Vec::from_iter(seats.map(size).chain(overdue.iter().copied().map(late)));
        // Many short slots must not wait for a few hellos.
        others.sort_by_key(|&(station, size)| (size >= Size::FRAME, station));
        let mut took = 0;
        let fits = |&(_, size): &(NodeId, Size)| {
            let has_room = took < timing.scaled(TURNS_FOR);
            took += if has_room { timing.turn(size) + gap } else { 0 };
            has_room
        };
        let all = urgent.iter().map(|&station| (station, whole)).chain(others);
        let turns = Vec::from_iter(all.take((timing.frame_bytes - CALL_BYTES) / TURN_BYTES).take_while(fits));
        let seated = turns.iter().map(|&(station, _)| station).collect();
        self.asking = Some(Asking { question, turns });
        let calling = timing.transmission([CALL_BYTES / 2; 3].into_iter()) + timing.door() + 2 * timing.delay;
        (seated, took + calling + timing.air(grant.load.air_bytes()))
    }
}
