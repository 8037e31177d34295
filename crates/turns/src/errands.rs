//! What a crew-mate holds for the strays that it carries. Their caller keeps the same account, so it knows how long a slot that takes.

use std::collections::BTreeMap;

use echelon_incident::NodeId;

use crate::frame::{Frame, Letter};
use crate::load::{Load, Packed};
use crate::parts::Parts;
use crate::timing::{Size, Timing};
use crate::{SECOND, Time};

/// Anyone can claim to be a stray.
const ERRANDS_MAX: usize = 32;
/// No slot takes more, so older letters are dropped.
const HELD_BYTES_MAX: usize = 600;
/// One that is still astray has had several turns in this time.
const LAPSES_AFTER: Time = 60 * SECOND;
const HEARD_IN_A_ROW: u32 = 2;
/// A call lists the first two slots of an escort under ids with these bits flipped. No node's id has the highest of them.
const ESCORT: u32 = u32::MAX << 22;

/// The three slots that stand for a stray's turn: the mate repeats the caller, the stray speaks, and the mate repeats the stray.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Escort {
    pub mate: NodeId,
    pub stray: NodeId,
    pub down: Size,
    pub out: Size,
    pub up: Size,
    /// Whether the caller has been hearing the stray's own frames. The second slot is then listed under the mate's id too.
    pub is_heard: bool,
}

impl Escort {
    /// The last is when the caller hears the stray, so it is listed as any station's turn is.
    pub fn to_turns(self) -> [(NodeId, Size); 3] {
        let Self { mate, stray, down, out, up, is_heard } = self;
        let second = if is_heard { mate } else { stray };
        [(NodeId(mate.0 ^ ESCORT), down), (NodeId(second.0 ^ ESCORT), out), (stray, up)]
    }

    /// The one that these turns begin with.
    pub fn read(turns: &[(NodeId, Size)]) -> Option<Self> {
        let &[(first, down), (second, out), (stray, up)] = turns.first_chunk()?;
        let is_heard = second == first;
        (first.0.cast_signed() < 0 && (is_heard || second.0 == stray.0 ^ ESCORT)).then_some(Self {
            mate: NodeId(first.0 ^ ESCORT),
            stray,
            down,
            out,
            up,
            is_heard,
        })
    }
}

pub(crate) struct Errand {
    pub mate: NodeId,
    /// When the stray was last heard.
    heard_at: Time,
    /// On a caller, in how many of the last escorts it has heard the stray itself, one bit for each.
    heard_in: u8,
    /// The caller's, since the last escort.
    letters: Vec<Letter>,
}

impl Errand {
    pub fn held_bytes(&self) -> usize {
        self.letters.iter().map(|letter| letter.bytes.len()).sum()
    }
}

#[derive(Default)]
pub(crate) struct Errands {
    all: BTreeMap<NodeId, Errand>,
    parts: Parts,
    /// The caller's last, and when it came.
    broadcast: Option<(Time, Letter)>,
}

impl Errands {
    pub fn get(&self, stray: NodeId) -> Option<&Errand> {
        self.all.get(&stray)
    }

    pub fn strays(&self) -> impl Iterator<Item = NodeId> {
        self.all.keys().copied()
    }

    /// Returns false if there is no room for another.
    pub fn begin(&mut self, now: Time, stray: NodeId, mate: NodeId) -> bool {
        let has_room = self.all.len() < ERRANDS_MAX || self.all.contains_key(&stray);
        if has_room {
            let errand =
                self.all.entry(stray).or_insert(Errand { mate, heard_at: now, heard_in: 0, letters: Vec::new() });
            (errand.mate, errand.heard_at) = (mate, now);
        }
        has_room
    }

    pub fn note_heard(&mut self, stray: NodeId) {
        self.all.entry(stray).and_modify(|errand| errand.heard_in |= 1);
    }

    /// For each escort. Returns whether the stray itself has been heard after each of the last few, which no freak of range would do.
    pub fn begin_escort(&mut self, stray: NodeId) -> bool {
        self.all.get_mut(&stray).is_some_and(|errand| {
            let is_heard = errand.heard_in.trailing_ones() >= HEARD_IN_A_ROW;
            errand.heard_in <<= 1;
            is_heard
        })
    }

    pub fn end(&mut self, stray: NodeId) {
        self.all.remove(&stray);
    }

    /// For the letters of each of a caller's frames.
    pub fn collect(&mut self, now: Time, caller: NodeId, letters: &Packed) {
        self.all.retain(|_, errand| now - errand.heard_at < LAPSES_AFTER);
        if self.all.is_empty() {
            return *self = Self::default();
        }
        let wanted = letters.iter().filter(|(letter, _)| letter.to.is_none_or(|to| self.all.contains_key(&to)));
        for (letter, part) in Vec::from_iter(wanted.cloned()) {
            let Some(letter) = self.parts.add(now, caller, letter, part) else { continue };
            match letter.to.and_then(|to| self.all.get_mut(&to)) {
                Some(errand) if errand.letters.contains(&letter) => {}
                Some(errand) => {
                    errand.letters.push(letter);
                    while errand.held_bytes() > HELD_BYTES_MAX {
                        errand.letters.remove(0);
                    }
                }
                None => self.broadcast = Some((now, letter)),
            }
        }
    }

    /// What an escort takes to a stray. Only the orders of a roll call are broadcast to one, and those came no earlier than `asked_since`.
    pub fn take(&mut self, stray: NodeId, asked_since: Option<Time>) -> Vec<Letter> {
        let own = self.all.get_mut(&stray).map(|errand| std::mem::take(&mut errand.letters)).unwrap_or_default();
        let shared = self.broadcast.iter().filter(|(at, _)| asked_since.is_some_and(|since| *at >= since));
        own.into_iter().chain(shared.map(|(_, letter)| letter.clone())).collect()
    }
}

/// So many copies of these letters and of the call in `heading`.
pub(crate) fn pack(timing: &Timing, heading: &Frame, letters: &[Letter], copies: usize) -> Vec<Frame> {
    let mut load = Load::new(0, timing.frame_bytes, Frame { call: None, ..heading.clone() }.length());
    letters.iter().for_each(|letter| load.add(letter.clone(), copies));
    let with_call = |letters| {
        let frame = Frame { letters, ..heading.clone() };
        if frame.length() <= timing.frame_bytes { frame } else { Frame { call: None, ..frame } }
    };
    let mut frames = Vec::from_iter(load.into_frames().map(with_call));
    let calls = frames.iter().filter(|frame| frame.call.is_some()).count();
    frames.extend((calls..copies.min(2)).filter(|_| heading.call.is_some()).map(|_| heading.clone()));
    frames
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The devices of added crews have ids of up to 27 bits.
    #[test]
    fn a_call_can_list_an_escort_of_any_two_devices() {
        let ids = [7, 8, (1 << 22) + 7, (1 << 23) + 7, (3 << 22) + 9, (1 << 26) + 7].map(NodeId);
        for (mate, stray) in ids.iter().flat_map(|&mate| ids.map(|stray| (mate, stray))).filter(|(a, b)| a != b) {
            for is_heard in [false, true] {
                let escort = Escort { mate, stray, down: Size(1), out: Size(2), up: Size(3), is_heard };
                let read = Escort::read(&escort.to_turns()).map(|it| (it.mate, it.stray, it.is_heard));
                assert_eq!(read, Some((mate, stray, is_heard)));
            }
            assert!(Escort::read(&[mate, stray, stray].map(|id| (id, Size(1)))).is_none());
        }
    }
}
