//! The text of events and commands. Each letter is predicted from what followed the same few letters in a page of
//! radio traffic, and earlier in the text itself. Text that is not made of words takes seven or eight bits a byte.

use std::sync::LazyLock;

use super::{Channel, Coded, Malformed, Odds, Spread};

/// Part of the wire format: both ends must have the same.
const PRIMER: &str = include_str!("primer.txt");
/// The most letters of context.
const DEPTH: usize = 5;
/// How many sightings of a context it takes to count for as much as all the shorter ones.
const DOUBT: f32 = 3.0;
const SYMBOLS: usize = 128;

/// The primer in small letters, arranged so that all that has followed one context lies together.
struct Primer {
    bytes: Vec<u8>,
    /// Every place in `bytes`, in the order of what comes before it, read backwards.
    places: Vec<u16>,
    /// The byte at each of `places`.
    followers: Vec<u8>,
    /// The chance of each character with no context.
    chances: [f32; SYMBOLS],
}

static KNOWN: LazyLock<Primer> = LazyLock::new(|| {
    let bytes = PRIMER.replace('\n', " ").to_ascii_lowercase().into_bytes();
    let mut places: Vec<u16> = (0..bytes.len() as u16).collect();
    let context = |place: u16| bytes[..place.into()].iter().rev().take(DEPTH);
    places.sort_unstable_by(|&one, &other| context(one).cmp(context(other)));
    let followers = places.iter().map(|&place| bytes[usize::from(place)]).collect();
    let mut counts = std::array::from_fn(|byte| match byte as u8 {
        b'A'..=b'Z' => 0.0,
        b'0'..=b'9' => 12.0,
        b' '..=b'~' => 3.0,
        _ => 0.2,
    });
    bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1.0);
    let total: f32 = counts.iter().sum();
    Primer { bytes, places, followers, chances: counts.map(|count| count / total) }
});

/// How often each character has followed one context.
#[derive(Clone, Copy)]
struct Sightings {
    counts: [u16; SYMBOLS],
    total: usize,
}

impl Sightings {
    fn add(&mut self, followers: &[u8]) {
        followers.iter().for_each(|&byte| self.counts[usize::from(byte)] += 1);
        self.total += followers.len();
    }
}

/// What has followed the last letter of `text`, its last two and so on, in the primer and in `text` itself.
fn sightings(text: &[u8]) -> [Sightings; DEPTH] {
    let mut sightings = [Sightings { counts: [0; SYMBOLS], total: 0 }; DEPTH];
    let Primer { bytes, places, followers, .. } = &*KNOWN;
    let mut matches = 0..places.len();
    for (back, (seen, wanted)) in sightings.iter_mut().zip(text.iter().rev()).enumerate() {
        let letter = |place: u16| bytes[..place.into()].iter().nth_back(back);
        let places = &places[matches.clone()];
        matches.end = matches.start + places.partition_point(|&place| letter(place) <= Some(wanted));
        matches.start += places.partition_point(|&place| letter(place) < Some(wanted));
        seen.add(&followers[matches.clone()]);
    }
    let Some((last, earlier)) = text.split_last() else { return sightings };
    for (end, _) in earlier.iter().enumerate().filter(|&(_, byte)| byte == last) {
        let same = text[..=end].iter().rev().zip(text.iter().rev()).take_while(|(then, now)| then == now);
        sightings.iter_mut().zip(same).for_each(|(seen, _)| seen.add(&[text[end + 1]]));
    }
    sightings
}

/// For each character, the chance that the next after `text` is below it.
fn predict(text: &[u8]) -> [f32; SYMBOLS] {
    let mut chances = KNOWN.chances;
    for seen in sightings(text).iter().take_while(|seen| seen.total > 0) {
        let doubt = DOUBT + seen.total as f32 / 8.0;
        let scale = 1.0 / (seen.total as f32 + doubt);
        chances
            .iter_mut()
            .zip(&seen.counts)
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
    let (mut seen, mut bytes) = (b". ".to_vec(), Vec::<u8>::new());
    // Inside a word after a small letter and after a capital, and at the start of a word and of a sentence.
    let mut capitals = [Odds::UNLIKELY, Odds::SELDOM, Odds::SELDOM, Odds::LIKELY];
    for index in 0..length {
        let (byte, below) = (text.get(index).copied().unwrap_or_default(), predict(&seen));
        let small =
            channel.symbol(SYMBOLS as u32, |byte| below[byte as usize], byte.to_ascii_lowercase().into())? as u8;
        let place = match bytes.last() {
            Some(last) if last.is_ascii_alphabetic() => usize::from(last.is_ascii_uppercase()),
            _ => 2 + usize::from(seen.ends_with(b". ")),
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
        fn the_sightings_are_those_of_a_plain_search(start in 0..super::PRIMER.len(), length in 0..9usize, lead in "[ aet.]{0,60}") {
            let primer = &super::KNOWN.bytes;
            let text: Vec<u8> = lead.bytes().chain(primer[start..].iter().copied().take(length)).collect();
            for (seen, depth) in super::sightings(&text).iter().zip(1..) {
                let mut counts = [0; super::SYMBOLS];
                let runs = primer.windows(depth + 1).chain(text.windows(depth + 1));
                runs.filter(|run| text.ends_with(&run[..depth])).for_each(|run| counts[usize::from(run[depth])] += 1);
                prop_assert_eq!((seen.counts, seen.total), (counts, counts.iter().sum::<u16>().into()));
            }
        }

        #[test]
        fn any_text_comes_back_the_same(text in "[ a-eA-E.]{0,1000}|[\\x00-\\x7f et]{0,200}|.{0,200}") {
            prop_assert!(size(&text) <= 2 * text.len() + 6);
        }
    }
}
