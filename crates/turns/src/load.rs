//! Packs letters into the frames of one transmission, and puts together those that took several.

use echelon_incident::NodeId;

use crate::frame::{Letter, Part, check};

/// The most that an address, a length and a part's numbering take.
const WRAPPING_BYTES_MAX: usize = 10;

type Packed = Vec<(Letter, Option<Part>)>;

/// The letters of one transmission.
#[derive(Debug)]
pub struct Load {
    /// How many frames were granted, and the room for letters in each.
    frames_max: usize,
    frame_room: usize,
    /// The frames with each letter's first copy, then those with second copies, and so on. Each has the room that is left.
    passes: Vec<Vec<(Packed, usize)>>,
}

impl Load {
    pub(crate) fn new(frames_max: usize, frame_room: usize) -> Self {
        Self { frames_max, frame_room, passes: vec![Vec::new()] }
    }

    pub fn is_empty(&self) -> bool {
        self.passes[0].is_empty()
    }

    /// How many of the granted frames have nothing in them yet.
    pub fn frames_left(&self) -> usize {
        self.frames_max.saturating_sub(self.passes[0].len())
    }

    /// For a caller, whose burst may always take one frame more for what must go.
    pub fn make_room(&mut self) {
        self.frames_max = self.frames_max.max(self.passes[0].len() + 1);
    }

    /// The longest letter to this addressee that still fits in one frame.
    pub fn room(&self, to: Option<NodeId>) -> usize {
        let left = self.passes[0].iter().map(|&(_, left)| left).max().unwrap_or(0);
        let room = if self.frames_left() > 0 { self.frame_room } else { left };
        let room = room.saturating_sub(Letter { to, bytes: Vec::new() }.length(None));
        // From 128 on, its length takes another byte.
        room - usize::from(room >= 128)
    }

    /// The longest letter that fits if it is cut. It then needs every part to arrive.
    pub fn room_in_parts(&self, to: Option<NodeId>) -> usize {
        self.room(to).max(self.frames_left() * self.part_bytes())
    }

    fn part_bytes(&self) -> usize {
        self.frame_room - WRAPPING_BYTES_MAX
    }

    /// Further copies go in frames of their own, as far as the transmission has room for them.
    pub fn add(&mut self, letter: Letter, copies: usize) {
        let mut parts = vec![(letter.clone(), None)];
        if letter.length(None) > self.frame_room {
            let (of, chunks) = (check(&letter.bytes), letter.bytes.chunks(self.part_bytes()));
            let count = chunks.len() as u8;
            let part = |(index, bytes): (u8, &[u8])| {
                (Letter { to: letter.to, bytes: bytes.to_vec() }, Some(Part { of, index, count }))
            };
            parts = (0..).zip(chunks).map(part).collect();
        }
        self.passes.resize(self.passes.len().max(copies), Vec::new());
        for frames in &mut self.passes[..copies] {
            for (letter, part) in parts.iter().cloned() {
                let length = letter.length(part);
                // Letters to one station stay in order.
                let first = frames.iter().rposition(|(packed, _)| packed.iter().any(|(it, _)| it.to == letter.to));
                match frames[first.unwrap_or(0)..].iter_mut().find(|(_, left)| *left >= length) {
                    Some((packed, left)) => {
                        packed.push((letter, part));
                        *left -= length;
                    }
                    None => frames.push((vec![(letter, part)], self.frame_room.saturating_sub(length))),
                }
            }
        }
    }

    /// How much of the granted frames is filled.
    pub(crate) fn bytes(&self) -> usize {
        self.passes[0].iter().map(|(_, left)| self.frame_room - left).sum()
    }

    pub(crate) fn into_frames(self) -> impl Iterator<Item = Packed> {
        self.passes.into_iter().flatten().map(|(packed, _)| packed)
    }
}

/// The parts that have come of the last few long letters.
#[derive(Default)]
pub(crate) struct Parts(Vec<(NodeId, Part, Vec<u8>)>);

impl Parts {
    const HELD_MAX: usize = 16;

    /// Returns the letter once it is whole.
    pub fn add(&mut self, from: NodeId, letter: Letter, part: Option<Part>) -> Option<Letter> {
        let Some(part) = part else { return Some(letter) };
        self.0.retain(|held| (held.0, held.1) != (from, part));
        if self.0.len() == Self::HELD_MAX {
            self.0.remove(0);
        }
        self.0.push((from, part, letter.bytes));
        let find = |index| self.0.iter().find(|held| (held.0, held.1) == (from, Part { index, ..part }));
        let all: Vec<&[u8]> = (0..part.count).map(|index| Some(&find(index)?.2[..])).collect::<Option<_>>()?;
        let bytes = all.concat();
        self.0.retain(|held| (held.0, held.1.of) != (from, part.of));
        Some(Letter { to: letter.to, bytes })
    }
}
