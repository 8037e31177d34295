//! What a unit sends in place of a welcome to a radio that it shuts out: a few bytes that tell it why.
//!
//! They go a piece for each hello, so that the unit keeps nothing for that radio. Only the radio can read them, but
//! nothing here proves who sent them. A summons and a protest go in the same pieces.

use serde::{Deserialize, Serialize};

use crate::packet::{Digest, digest};

/// Sealed, a piece is about as long as the hello that it answers, and fits the smallest packet.
const PIECE_BYTES: usize = 128;
/// Several units may each be sending a different reason.
const REASONS_MAX: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct Piece {
    of: Digest,
    index: u8,
    count: u8,
    bytes: Vec<u8>,
}

impl Piece {
    pub fn all_of(bytes: &[u8]) -> impl Iterator<Item = Self> {
        (0..=u8::MAX).zip(bytes.chunks(PIECE_BYTES)).filter_map(|(turn, _)| Self::cut(bytes, turn))
    }

    /// Successive turns give each piece. `None` if the reason is empty or far too long.
    pub fn cut(reason: &[u8], turn: u8) -> Option<Self> {
        let count = u8::try_from(reason.chunks(PIECE_BYTES).len()).ok()?;
        let index = turn.checked_rem(count)?;
        Some(Self { of: digest(reason), index, count, bytes: reason.chunks(PIECE_BYTES).nth(index.into())?.to_vec() })
    }
}

/// The reasons of which only some pieces have come, the oldest first.
#[derive(Default)]
pub struct Pieces(Vec<(Digest, Vec<Option<Vec<u8>>>)>);

impl Pieces {
    /// Returns the reason once it is whole.
    pub fn add(&mut self, Piece { of, index, count, bytes }: Piece) -> Option<Vec<u8>> {
        let known = self.0.iter().position(|(digest, pieces)| (*digest, pieces.len()) == (of, count.into()));
        let mut pieces = known.map_or_else(|| vec![None; count.into()], |at| self.0.remove(at).1);
        *pieces.get_mut(usize::from(index))? = Some(bytes);
        if pieces.iter().all(Option::is_some) {
            return Some(pieces.into_iter().flatten().flatten().collect());
        }
        if self.0.len() == REASONS_MAX {
            self.0.remove(0);
        }
        self.0.push((of, pieces));
        None
    }
}
