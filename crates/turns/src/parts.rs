//! A letter that is too long for a frame goes as parts of a fountain code (RaptorQ, RFC 6330). Any parts will do, if there are as
//! many as the letter is long, so one stream of them serves stations that have each lost different frames.

use std::collections::VecDeque;
use std::ops::Range;

use echelon_incident::NodeId;
use raptorq::{Decoder, Encoder, EncodingPacket, ObjectTransmissionInformation, PayloadId};

use crate::Time;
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

/// The parts with these numbers. No two are alike, and the first are the letter itself.
pub(crate) fn cut(letter: &Letter, part_bytes_max: usize, numbers: Range<usize>) -> Vec<(Letter, Option<Part>)> {
    let (of, length) = (check(&letter.bytes), letter.bytes.len());
    let count = length.div_ceil(part_bytes_max);
    let encoder = Encoder::new(&letter.bytes, coding(length, length.div_ceil(count)));
    let part = |packet: &EncodingPacket| {
        let part = Part { of, index: packet.payload_id().encoding_symbol_id() as u8, length: length as u16 };
        (Letter { to: letter.to, bytes: packet.data().to_vec() }, Some(part))
    };
    encoder.get_encoded_packets(numbers.end.saturating_sub(count) as u32)[numbers].iter().map(part).collect()
}

/// How many more parts of a broadcast a station needs. On the air it is a part with no bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Lack {
    pub of: [u8; 2],
    pub parts: u8,
}

impl Lack {
    pub const BYTES: usize = 6;

    pub fn write(self) -> (Letter, Option<Part>) {
        (Letter { to: None, bytes: Vec::new() }, Some(Part { of: self.of, index: self.parts, length: 0 }))
    }

    pub fn read((letter, part): &(Letter, Option<Part>)) -> Option<Self> {
        part.filter(|_| letter.bytes.is_empty()).map(|part| Self { of: part.of, parts: part.index })
    }
}

/// A long letter of which some parts have come.
struct Partial {
    /// Its sender, its check, its length and that of a part.
    name: (NodeId, [u8; 2], usize, usize),
    /// Empty once it is whole, so that the parts which others still need are let go by.
    parts: Vec<(u8, Vec<u8>)>,
    /// In how many more turns the sender is to be told what it lacks.
    tellings: u8,
    /// When its first part came.
    began_at: Time,
}

/// The last few long letters, the latest last.
#[derive(Default)]
pub(crate) struct Parts(VecDeque<Partial>);

impl Parts {
    /// Room for a caller's transfers, and for the short broadcasts between their parts.
    const LETTERS_MAX: usize = 12;
    const HELD_MAX: usize = 3 * PARTS_MAX;
    /// A station can't tell whether a broadcast is for it, so it soon stops asking.
    const TELLINGS: u8 = 4;

    /// Returns the letter once it is whole.
    pub fn add(&mut self, now: Time, from: NodeId, letter: Letter, part: Option<Part>) -> Option<Letter> {
        let Some(part) = part else { return Some(letter) };
        let (length, part_bytes) = (usize::from(part.length), letter.bytes.len());
        if !(part_bytes + 1..=2 * PARTS_MAX * part_bytes).contains(&length) {
            return None;
        }
        let name = (from, part.of, length, part_bytes);
        let known = self.0.iter().position(|it| it.name == name);
        if known.is_some_and(|at| self.0[at].parts.is_empty()) {
            return None;
        }
        let (mut parts, began_at) =
            known.and_then(|at| self.0.remove(at)).map_or((Vec::new(), now), |it| (it.parts, it.began_at));
        parts.retain(|&(index, _)| index != part.index);
        parts.push((part.index, letter.bytes));
        let bytes = (parts.len() * part_bytes >= length).then(|| decode(&parts, length)).flatten();
        let (parts, tellings) = if bytes.is_some() { (Vec::new(), 0) } else { (parts, Self::TELLINGS) };
        // A letter to one station may be sent afresh, and must then be read again.
        if bytes.is_none() || letter.to.is_none() {
            self.0.push_back(Partial { name, parts, tellings: tellings * u8::from(letter.to.is_none()), began_at });
        }
        while self.0.len() > Self::LETTERS_MAX || self.0.iter().map(|it| it.parts.len()).sum::<usize>() > Self::HELD_MAX
        {
            self.0.pop_front();
        }
        Some(Letter { to: letter.to, bytes: bytes? })
    }

    /// When the first part came of a broadcast that has just become whole.
    pub fn began_at(&self, from: NodeId, bytes: &[u8]) -> Option<Time> {
        let is_it = |&&Partial { name: (sender, of, length, _), .. }: &&Partial| {
            (sender, length) == (from, bytes.len()) && of == check(bytes)
        };
        Some(self.0.iter().rfind(is_it)?.began_at)
    }

    /// For a turn that has room for so many.
    pub fn tell(&mut self, caller: NodeId, most: usize) -> Vec<Lack> {
        let lack = |Partial { name: (_, of, length, part_bytes), parts, tellings, .. }: &mut Partial| {
            *tellings -= 1;
            Lack { of: *of, parts: length.div_ceil(*part_bytes).saturating_sub(parts.len()).max(1) as u8 }
        };
        self.0.iter_mut().rev().filter(|it| it.name.0 == caller && it.tellings > 0).take(most).map(lack).collect()
    }
}

fn decode(parts: &[(u8, Vec<u8>)], length: usize) -> Option<Vec<u8>> {
    let mut decoder = Decoder::new(coding(length, parts[0].1.len()));
    let packet =
        |(index, bytes): &(u8, Vec<u8>)| EncodingPacket::new(PayloadId::new(0, (*index).into()), bytes.clone());
    parts.iter().find_map(|part| decoder.decode(packet(part)))
}
