//! Packs letters into the frames of one transmission.

use echelon_incident::NodeId;

use crate::frame::{Letter, Part};
use crate::parts::{cut, enough};
use crate::timing::RADIO_HEADER_BYTES;

/// The most that an address, a length and a part's numbering take.
const WRAPPING_BYTES_MAX: usize = 11;

pub(crate) type Packed = Vec<(Letter, Option<Part>)>;

/// The letters of one transmission.
#[derive(Debug)]
pub struct Load {
    /// The air that was granted, without any copies, and the room for letters in a frame.
    granted_bytes: usize,
    frame_room: usize,
    /// What each frame takes on the air beside its letters.
    overhead_bytes: usize,
    /// The frames with each letter's first copy, then those with second copies, and so on. Each has the room that is left.
    passes: Vec<Vec<(Packed, usize)>>,
}

/// The first frame that may take a letter, as those to one station stay in order.
fn first_open(frames: &[(Packed, usize)], to: Option<NodeId>) -> usize {
    frames.iter().rposition(|(packed, _)| packed.iter().any(|(letter, _)| letter.to == to)).unwrap_or(0)
}

impl Load {
    pub(crate) fn new(frames: usize, frame_bytes: usize, header_bytes: usize) -> Self {
        let (frame_room, overhead_bytes) =
            (frame_bytes.saturating_sub(header_bytes), header_bytes + RADIO_HEADER_BYTES);
        Self {
            granted_bytes: frames * (frame_room + overhead_bytes),
            frame_room,
            overhead_bytes,
            passes: vec![Vec::new()],
        }
    }

    /// For a modem that leaves the air of so many bytes dead between two frames.
    pub(crate) fn with_gaps(self, bytes: usize) -> Self {
        Self { granted_bytes: self.granted_bytes + bytes, overhead_bytes: self.overhead_bytes + bytes, ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.passes[0].is_empty()
    }

    fn used_bytes(&self) -> usize {
        self.bytes() + self.first_frames() * self.overhead_bytes
    }

    /// How many more full frames the grant has air for.
    pub fn frames_left(&self) -> usize {
        self.granted_bytes.saturating_sub(self.used_bytes()) / (self.frame_room + self.overhead_bytes)
    }

    /// For a caller, whose burst may always take so many frames more.
    pub fn make_room(&mut self, frames: usize) {
        self.granted_bytes = self.used_bytes() + frames * (self.frame_room + self.overhead_bytes);
    }

    /// The longest letter to this addressee that still fits in one frame.
    pub fn room(&self, to: Option<NodeId>) -> usize {
        let (frames, air) = (&self.passes[0], self.granted_bytes.saturating_sub(self.used_bytes()));
        let left = frames[first_open(frames, to)..].iter().map(|&(_, left)| left).max().unwrap_or(0);
        let room = left.min(air).max(self.frame_room.min(air.saturating_sub(self.overhead_bytes)));
        let room = room.saturating_sub(Letter { to, bytes: Vec::new() }.length(None));
        // From 128 on, its length takes another byte.
        room - usize::from(room >= 128)
    }

    /// The longest letter that fits if it is cut. It then needs every part to arrive.
    pub fn room_in_parts(&self, to: Option<NodeId>) -> usize {
        self.room(to).max(self.frames_left() * self.part_bytes())
    }

    /// The shortest turns have no room for a part.
    pub fn part_bytes(&self) -> usize {
        self.frame_room.saturating_sub(WRAPPING_BYTES_MAX)
    }

    /// Further copies go in frames of their own.
    pub fn add(&mut self, letter: Letter, copies: usize) {
        let frames = copies * self.frames_for(&letter);
        self.spread(letter, frames);
    }

    /// Adds as many copies or parts as leave each station this risk of missing the letter, if each frame has this chance of being lost.
    pub fn add_surely(&mut self, letter: Letter, loss: f64, risk: f64) {
        let frames = enough(self.frames_for(&letter), loss, risk);
        self.spread(letter, frames);
    }

    pub fn frames_for(&self, letter: &Letter) -> usize {
        if letter.length(None) > self.frame_room { letter.bytes.len().div_ceil(self.part_bytes()) } else { 1 }
    }

    fn spread(&mut self, letter: Letter, frames: usize) {
        let copies = match self.frames_for(&letter) {
            1 => vec![vec![(letter, None)]; frames],
            count => cut(&letter, self.part_bytes(), 0..frames).chunks(count).map(<[_]>::to_vec).collect(),
        };
        self.pack(copies);
    }

    /// The last of them follow every copy of the letters that are already here, as one of those may bring their key.
    pub(crate) fn add_parts(&mut self, parts: Packed) {
        self.pack(parts.chunks(parts.len().div_ceil(self.passes.len()).max(1)).map(<[_]>::to_vec).collect());
    }

    fn pack(&mut self, copies: Vec<Packed>) {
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
        2 * self.used_bytes() <= self.granted_bytes
    }

    /// With all copies and headers.
    pub fn air_bytes(&self) -> usize {
        self.passes.iter().flatten().map(|(_, left)| self.overhead_bytes + self.frame_room - left).sum()
    }

    /// How much of the granted frames is filled.
    pub fn bytes(&self) -> usize {
        self.passes[0].iter().map(|(_, left)| self.frame_room - left).sum()
    }

    pub(crate) fn into_frames(self) -> impl Iterator<Item = Packed> {
        self.passes.into_iter().flatten().map(|(packed, _)| packed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The caller chooses a turn's size, and knows nothing of the station's header.
    #[test]
    fn a_letter_that_is_said_to_fit_does_so_in_any_turn_behind_any_header() {
        for (frames, frame_bytes) in (0..=64).chain([172, 300]).flat_map(|bytes| [(0, bytes), (1, bytes), (3, bytes)]) {
            for (header_bytes, to) in (8..32).flat_map(|bytes| [(bytes, None), (bytes, Some(NodeId(1 << 24)))]) {
                let mut load = Load::new(frames, frame_bytes, header_bytes);
                let room = load.room_in_parts(to);
                if room > 0 {
                    load.add(Letter { to, bytes: vec![7; room] }, 1);
                }
                let length = |packed: Packed| packed.iter().map(|(letter, part)| letter.length(*part)).sum::<usize>();
                let lengths = Vec::from_iter(load.into_frames().map(length));
                assert!(lengths.len() <= frames && lengths.iter().all(|it| header_bytes + it <= frame_bytes));
            }
        }
    }
}
