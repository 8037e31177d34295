//! Packs letters into the frames of one transmission.

use echelon_incident::NodeId;

use crate::frame::{Letter, Part};
use crate::parts::cut;

/// The most that an address, a length and a part's numbering take.
const WRAPPING_BYTES_MAX: usize = 11;
/// The radio's header and our own.
const FRAME_OVERHEAD_BYTES: usize = 37;

pub(crate) type Packed = Vec<(Letter, Option<Part>)>;

/// The letters of one transmission.
#[derive(Debug)]
pub struct Load {
    /// How many frames were granted, and the room for letters in each.
    frames_max: usize,
    frame_room: usize,
    /// The frames with each letter's first copy, then those with second copies, and so on. Each has the room that is left.
    passes: Vec<Vec<(Packed, usize)>>,
}

/// The first frame that may take a letter, as those to one station stay in order.
fn first_open(frames: &[(Packed, usize)], to: Option<NodeId>) -> usize {
    frames.iter().rposition(|(packed, _)| packed.iter().any(|(letter, _)| letter.to == to)).unwrap_or(0)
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
        let frames = &self.passes[0];
        let left = frames[first_open(frames, to)..].iter().map(|&(_, left)| left).max().unwrap_or(0);
        let room = if self.frames_left() > 0 { self.frame_room } else { left };
        let room = room.saturating_sub(Letter { to, bytes: Vec::new() }.length(None));
        // From 128 on, its length takes another byte.
        room - usize::from(room >= 128)
    }

    /// The longest letter that fits if it is cut. It then needs every part to arrive.
    pub fn room_in_parts(&self, to: Option<NodeId>) -> usize {
        self.room(to).max(self.frames_left() * self.part_bytes())
    }

    pub fn part_bytes(&self) -> usize {
        self.frame_room - WRAPPING_BYTES_MAX
    }

    /// Further copies go in frames of their own, as far as the transmission has room for them.
    pub fn add(&mut self, letter: Letter, copies: usize) {
        let copies = match letter.length(None) > self.frame_room {
            true => cut(&letter, self.part_bytes(), copies),
            false => vec![vec![(letter, None)]; copies],
        };
        self.passes.resize(self.passes.len().max(copies.len()), Vec::new());
        for (frames, parts) in self.passes.iter_mut().zip(copies) {
            for (letter, part) in parts {
                let length = letter.length(part);
                let first = first_open(frames, letter.to);
                match frames[first..].iter_mut().find(|(_, left)| *left >= length) {
                    Some((packed, left)) => {
                        packed.push((letter, part));
                        *left -= length;
                    }
                    None => frames.push((vec![(letter, part)], self.frame_room.saturating_sub(length))),
                }
            }
        }
    }

    pub(crate) fn first_frames(&self) -> usize {
        self.passes[0].len()
    }

    /// Whether a station's turn is long enough for a second copy of all that it has.
    pub fn fits_twice(&self) -> bool {
        2 * self.bytes() + FRAME_OVERHEAD_BYTES <= self.frame_room || (self.first_frames() == 1 && self.frames_max > 1)
    }

    /// With all copies.
    pub(crate) fn frames(&self) -> usize {
        self.passes.iter().map(Vec::len).sum()
    }

    pub(crate) fn has_parts(&self) -> bool {
        self.passes[0].iter().flat_map(|(packed, _)| packed).any(|(_, part)| part.is_some())
    }

    /// How much of the granted frames is filled.
    pub(crate) fn bytes(&self) -> usize {
        self.passes[0].iter().map(|(_, left)| self.frame_room - left).sum()
    }

    pub(crate) fn into_frames(self) -> impl Iterator<Item = Packed> {
        self.passes.into_iter().flatten().map(|(packed, _)| packed)
    }
}
