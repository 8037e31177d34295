//! An event's words. Plain text is coded by how common each letter is, and any other takes its eight bits a byte.

use super::Malformed;
use super::entropy::{Channel, Coded, Odds, Spread};

/// Small letters and the space, from the commonest in English.
const COMMON: &[u8] = b" etaoinsrhldcumfpgwybvk";

/// For each ASCII character, the weight of all before it.
const BEFORE: [u16; 129] = {
    let mut weights = [1; 128];
    let mut byte = b'!';
    while byte <= b'~' {
        weights[byte as usize] =
            if byte.is_ascii_alphanumeric() || matches!(byte, b',' | b'-' | b'.') { 12 } else { 3 };
        byte += 1;
    }
    let mut rank = 0;
    while rank < COMMON.len() {
        weights[COMMON[rank] as usize] = 1_400 / (rank as u16 + 3);
        rank += 1;
    }
    let (mut before, mut index) = ([0; 129], 0);
    while index < 128 {
        before[index + 1] = before[index] + weights[index];
        index += 1;
    }
    before
};

fn chance_below(byte: u32) -> f32 {
    f32::from(BEFORE[byte as usize]) / f32::from(BEFORE[128])
}

pub fn code(channel: &mut impl Channel, bytes_max: usize, text: Option<&str>) -> Coded<Option<String>> {
    let length = channel.unsigned(Spread::roughly(12.0), text.map_or(0, |text| text.len() as u32 + 1))?;
    let Some(length) = (length as usize).checked_sub(1) else { return Ok(None) };
    if length > bytes_max {
        return Err(Malformed);
    }
    let text = text.unwrap_or_default();
    let small = text.bytes().filter(|byte| COMMON.contains(byte)).count();
    let is_plain = channel.flag(&mut { Odds::EVEN }, text.is_ascii() && 3 * small > text.len())?;
    let byte = |index| {
        let byte = text.as_bytes().get(index).map_or(0, |&byte| u32::from(byte));
        Ok(if is_plain { channel.symbol(128, chance_below, byte) } else { channel.raw(8, byte) }? as u8)
    };
    String::from_utf8((0..length).map(byte).collect::<Coded<_>>()?).map(Some).map_err(|_| Malformed)
}
