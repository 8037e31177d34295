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
/// A call lists the first two slots of an escort under ids with this bit, which no node has.
const ESCORT: u32 = 1 << 22;

/// The three slots that stand for a stray's turn: the mate repeats the caller, the stray speaks, and the mate repeats the stray.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Escort {
    pub mate: NodeId,
    pub stray: NodeId,
    pub down: Size,
    pub out: Size,
    pub up: Size,
}

impl Escort {
    /// The last is when the caller hears the stray, so it is listed as any station's turn is.
    pub fn to_turns(self) -> [(NodeId, Size); 3] {
        let Self { mate, stray, down, out, up } = self;
        [(NodeId(mate.0 | ESCORT), down), (NodeId(stray.0 | ESCORT), out), (stray, up)]
    }

    /// The one that these turns begin with.
    pub fn read(turns: &[(NodeId, Size)]) -> Option<Self> {
        let &[(mate, down), (marked, out), (stray, up)] = turns.first_chunk()?;
        (mate.0 & ESCORT != 0 && marked.0 == stray.0 | ESCORT).then_some(Self {
            mate: NodeId(mate.0 ^ ESCORT),
            stray,
            down,
            out,
            up,
        })
    }
}

pub(crate) struct Errand {
    pub mate: NodeId,
    /// When the stray was last heard.
    heard_at: Time,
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
            let errand = self.all.entry(stray).or_insert(Errand { mate, heard_at: now, letters: Vec::new() });
            (errand.mate, errand.heard_at) = (mate, now);
        }
        has_room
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
