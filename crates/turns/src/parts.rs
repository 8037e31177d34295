//! A letter that is too long for a frame goes as parts of a fountain code (RaptorQ, RFC 6330). Any parts will do, if there are as
//! many as the letter is long, so one stream of them serves stations that have each lost different frames.

use echelon_incident::NodeId;
use raptorq::{Decoder, Encoder, EncodingPacket, ObjectTransmissionInformation, PayloadId};

use crate::frame::{Letter, Part, check};

/// No letter should be longer than so many parts. Stations drop one that is twice as long.
pub const PARTS_MAX: usize = 16;

fn coding(letter_bytes: usize, part_bytes: usize) -> ObjectTransmissionInformation {
    ObjectTransmissionInformation::new(letter_bytes as u64, part_bytes as u16, 1, 1, 1)
}

/// How many parts must go for a station to get `needed` of them, but for this risk.
pub(crate) fn enough(needed: usize, loss: f64, risk: f64) -> usize {
    // The chances of having got 0, 1 and so on.
    let mut short = vec![0.0; needed];
    short[0] = 1.0;
    let is_enough = |_: &usize| {
        for got in (0..needed).rev() {
            short[got] = short[got] * loss + got.checked_sub(1).map_or(0.0, |fewer| short[fewer] * (1.0 - loss));
        }
        short.iter().sum::<f64>() <= risk
    };
    let most = 2 * needed + 6;
    (1..most).find(is_enough).unwrap_or(most)
}

/// So many parts in all, in lots of as many as the letter needs. No two are alike.
pub(crate) fn cut(letter: &Letter, part_bytes_max: usize, parts: usize) -> Vec<Vec<(Letter, Option<Part>)>> {
    let (of, length) = (check(&letter.bytes), letter.bytes.len());
    let count = length.div_ceil(part_bytes_max);
    let encoder = Encoder::new(&letter.bytes, coding(length, length.div_ceil(count)));
    let part = |packet: &EncodingPacket| {
        let part = Part { of, index: packet.payload_id().encoding_symbol_id() as u8, length: length as u16 };
        (Letter { to: letter.to, bytes: packet.data().to_vec() }, Some(part))
    };
    let packets = encoder.get_encoded_packets((parts - count) as u32);
    packets.chunks(count).map(|copy| copy.iter().map(part).collect()).collect()
}

/// The parts that have come of the last few long letters.
#[derive(Default)]
pub(crate) struct Parts(Vec<(NodeId, Part, Vec<u8>)>);

impl Parts {
    /// Returns the letter once it is whole.
    pub fn add(&mut self, from: NodeId, letter: Letter, part: Option<Part>) -> Option<Letter> {
        let Some(part) = part else { return Some(letter) };
        let (length, part_bytes) = (usize::from(part.length), letter.bytes.len());
        if !(part_bytes + 1..=2 * PARTS_MAX * part_bytes).contains(&length) {
            return None;
        }
        self.0.retain(|held| (held.0, held.1) != (from, part));
        self.0.drain(..self.0.len().saturating_sub(2 * PARTS_MAX));
        self.0.push((from, part, letter.bytes));
        let belongs = |(sender, other, bytes): &(NodeId, Part, Vec<u8>)| {
            (*sender, other.of, other.length, bytes.len()) == (from, part.of, part.length, part_bytes)
        };
        if self.0.iter().filter(|held| belongs(held)).count() * part_bytes < length {
            return None;
        }
        let mut decoder = Decoder::new(coding(length, part_bytes));
        let bytes = self.0.iter().filter(|held| belongs(held)).find_map(|(_, part, bytes)| {
            decoder.decode(EncodingPacket::new(PayloadId::new(0, part.index.into()), bytes.clone()))
        })?;
        self.0.retain(|held| !belongs(held));
        self.0.shrink_to_fit();
        Some(Letter { to: letter.to, bytes })
    }
}
