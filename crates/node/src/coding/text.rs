//! The words of events and commands. Each letter is predicted from what followed the same few letters in a page of
//! radio traffic, and earlier in the text itself. Text that is not made of words takes seven or eight bits a byte.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use super::{Channel, Coded, Malformed, Odds, Spread};

/// Part of the wire format: both ends must have the same.
const PRIMER: &str = include_str!("primer.txt");
/// The most letters of context.
const DEPTH: usize = 5;
/// How many sightings of a context it takes to count for as much as all the shorter ones.
const DOUBT: f32 = 3.0;
const SYMBOLS: usize = 128;

/// Some text in small letters, with the places that follow each character.
#[derive(Default)]
struct Corpus {
    bytes: Vec<u8>,
    after: BTreeMap<u8, Vec<u16>>,
}

impl Corpus {
    fn push(&mut self, byte: u8) {
        if let Some(&last) = self.bytes.last() {
            self.after.entry(last).or_default().push(self.bytes.len() as u16);
        }
        self.bytes.push(byte);
    }

    /// Each byte that has followed the end of `context`, with how many letters of it matched.
    fn followers<'a>(&'a self, context: &'a [u8]) -> impl Iterator<Item = (usize, u8)> + 'a {
        let places = context.last().and_then(|last| self.after.get(last)).into_iter().flatten();
        let (wanted, depth_max) = (ending(context), DEPTH.min(context.len()));
        places.map(move |&place| {
            let (before, rest) = self.bytes.split_at(place.into());
            let matched = (ending(before) ^ wanted).trailing_zeros() as usize / 8;
            (matched.min(depth_max).min(before.len()), rest[0])
        })
    }
}

/// The last eight bytes, the very last lowest, so that two endings are compared at once.
fn ending(bytes: &[u8]) -> u64 {
    match bytes.last_chunk() {
        Some(&last) => u64::from_be_bytes(last),
        None => bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// The primer, and the chance of each character with no context.
static KNOWN: LazyLock<(Corpus, [f32; SYMBOLS])> = LazyLock::new(|| {
    let mut corpus = Corpus::default();
    let mut counts = std::array::from_fn(|byte| match byte as u8 {
        b'A'..=b'Z' => 0.0,
        b'0'..=b'9' => 12.0,
        b' '..=b'~' => 3.0,
        _ => 0.2,
    });
    for byte in PRIMER.bytes().map(|byte| if byte == b'\n' { b' ' } else { byte.to_ascii_lowercase() }) {
        corpus.push(byte);
        counts[usize::from(byte)] += 1.0;
    }
    let total: f32 = counts.iter().sum();
    (corpus, counts.map(|count| count / total))
});

/// For each character, the chance that the next is below it.
fn predict(text: &Corpus) -> [f32; SYMBOLS] {
    let (primer, mut chances) = (&KNOWN.0, KNOWN.1);
    let mut counts = [[0u16; SYMBOLS]; DEPTH];
    let followers = primer.followers(&text.bytes).chain(text.followers(&text.bytes));
    followers.for_each(|(depth, byte)| counts[depth - 1][usize::from(byte)] += 1);
    // What matches a longer context also matches every shorter one.
    for depth in (1..DEPTH).rev() {
        let longer = counts[depth];
        counts[depth - 1].iter_mut().zip(longer).for_each(|(count, more)| *count += more);
    }
    let totals = counts.each_ref().map(|counts| counts.iter().sum::<u16>());
    for (counts, total) in counts.iter().zip(totals).take_while(|&(_, total)| total > 0) {
        let doubt = DOUBT + f32::from(total) / 8.0;
        let scale = 1.0 / (f32::from(total) + doubt);
        chances
            .iter_mut()
            .zip(counts)
            .for_each(|(chance, &count)| *chance = (f32::from(count) + doubt * *chance) * scale);
    }
    // A running sum never falls, however it rounds. If it could, some character might have no share of the code.
    let mut sum = 0.0f32;
    chances.map(|chance| {
        let below = sum.min(1.0);
        sum += chance;
        below
    })
}

/// Whether a letter is a capital is told apart from which letter it is.
fn code_words(channel: &mut impl Channel, length: usize, text: &[u8]) -> Coded<Vec<u8>> {
    let (mut seen, mut bytes) = (Corpus::default(), Vec::<u8>::new());
    b". ".iter().for_each(|&byte| seen.push(byte));
    // Inside a word after a small letter and after a capital, and at the start of a word and of a sentence.
    let mut capitals = [Odds::UNLIKELY, Odds::SELDOM, Odds::SELDOM, Odds::LIKELY];
    for index in 0..length {
        let (byte, below) = (text.get(index).copied().unwrap_or_default(), predict(&seen));
        let small =
            channel.symbol(SYMBOLS as u32, |byte| below[byte as usize], byte.to_ascii_lowercase().into())? as u8;
        let place = match bytes.last() {
            Some(last) if last.is_ascii_alphabetic() => usize::from(last.is_ascii_uppercase()),
            _ => 2 + usize::from(seen.bytes.ends_with(b". ")),
        };
        let is_capital = small.is_ascii_lowercase() && channel.flag(&mut capitals[place], byte != small)?;
        bytes.push(if is_capital { small.to_ascii_uppercase() } else { small });
        seen.push(small);
    }
    Ok(bytes)
}

pub fn code(channel: &mut impl Channel, bytes_max: usize, text: Option<&str>) -> Coded<Option<String>> {
    let length = channel.unsigned(Spread::roughly(24.0), text.map_or(0, |text| text.len() as u32 + 1))?;
    let Some(length) = (length as usize).checked_sub(1) else { return Ok(None) };
    if length > bytes_max {
        return Err(Malformed);
    }
    let text = text.unwrap_or_default();
    let common = text.bytes().filter(|byte| b" etaoinsrhl".contains(&byte.to_ascii_lowercase())).count();
    let is_ascii = channel.flag(&mut { Odds::LIKELY }, text.is_ascii())?;
    let bytes = if is_ascii && channel.flag(&mut { Odds::LIKELY }, 5 * common > 2 * length)? {
        code_words(channel, length, text.as_bytes())?
    } else {
        let byte = |index| text.as_bytes().get(index).map_or(0, |&byte| u32::from(byte));
        let width = if is_ascii { 7 } else { 8 };
        (0..length).map(|index| Ok(channel.raw(width, byte(index))? as u8)).collect::<Coded<_>>()?
    };
    String::from_utf8(bytes).map(Some).map_err(|_| Malformed)
}

/// For `#[serde(with)]` on a command's text.
pub mod packed {
    use std::cell::RefCell;

    use echelon_api::TEXT_BYTES_MAX;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    use crate::coding::{Reader, Writer};

    thread_local! {
        /// An order goes out on every link at once, and comes in several times. Each way, the last result is kept.
        static PACKED: RefCell<Option<(String, Vec<u8>)>> = const { RefCell::new(None) };
        static UNPACKED: RefCell<Option<(Vec<u8>, Option<String>)>> = const { RefCell::new(None) };
    }

    pub fn serialize<S: Serializer>(text: &str, serializer: S) -> Result<S::Ok, S::Error> {
        PACKED.with_borrow_mut(|last| {
            last.take_if(|(last, _)| last != text);
            let (_, bytes) = last.get_or_insert_with(|| {
                let mut writer = Writer::default();
                super::code(&mut writer, usize::MAX, Some(text)).expect("any text can be written");
                (text.to_owned(), writer.into_bytes())
            });
            bytes.serialize(serializer)
        })
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
        let bytes = Vec::<u8>::deserialize(deserializer)?;
        UNPACKED.with_borrow_mut(|last| {
            last.take_if(|(last, _)| *last != bytes);
            let (_, text) = last.get_or_insert_with(|| {
                let text = Reader::new(&bytes).and_then(|mut reader| super::code(&mut reader, TEXT_BYTES_MAX, None));
                (bytes, text.ok().flatten())
            });
            text.clone().ok_or_else(|| de::Error::custom("not a packed text"))
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde::{Deserialize, Serialize};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Text(#[serde(with = "super::packed")] String);

    fn size(text: &str) -> usize {
        let bytes = postcard::to_stdvec(&Text(text.to_owned())).unwrap();
        assert_eq!(postcard::from_bytes::<Text>(&bytes).unwrap().0, text);
        bytes.len()
    }

    #[test]
    fn words_shrink_in_either_case() {
        for text in ["Abandon the west spur, rally at Pump Rock", "ABANDON THE WEST SPUR, RALLY AT PUMP ROCK"] {
            assert!(size(text) <= text.len() * 2 / 3, "{text}: {}", size(text));
        }
    }

    proptest! {
        #[test]
        fn any_text_comes_back_the_same(text in "[ a-eA-E.]{0,1000}|[\\x00-\\x7f et]{0,200}|.{0,200}") {
            prop_assert!(size(&text) <= 2 * text.len() + 6);
        }
    }
}
