//! Range coding, in which a value costs as many bits as it is unlikely, fractions included.
//!
//! Both ends must work out the very same chances. So floats meet only `+ - * /` and `sqrt`, here and in each predictor:
//! IEEE 754 fixes those results on every machine, as it doesn't those of `exp` or `powi`.

use std::borrow::Borrow;
use std::num::NonZeroU16;

use constriction::backends::ReadWords;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::queue::{RangeDecoder, RangeEncoder};
use constriction::stream::{Decode, Encode};
use constriction::{Pos, Queue};

use super::Malformed;

const PRECISION: usize = 15;
const CERTAIN: u32 = 1 << PRECISION;
/// Magnitudes fall in two buckets for each doubling.
const BUCKETS: u32 = 2 * u32::BITS;
const RAW_BITS_AT_ONCE: u32 = 12;

pub type Coded<T> = Result<T, Malformed>;

/// How large a number is expected to be.
#[derive(Debug, Clone, Copy)]
pub struct Spread {
    /// Its mean magnitude.
    pub typical: f32,
    /// The chance that `typical` is no guide at all.
    pub doubt: f32,
}

impl Spread {
    pub const fn roughly(typical: f32) -> Self {
        Self { typical, doubt: 0.5 }
    }

    /// For a number that is counted in grains. Rounding to them makes some errors, however steady it is.
    pub fn over(self, grain: i32) -> Self {
        if grain == 1 { self } else { Self { typical: self.typical / grain as f32 + 0.2, ..self } }
    }

    /// A bell with a long tail, so that a bad guess costs a few bits for each doubling and no more.
    fn chance_below(self, magnitude: u32) -> f32 {
        let size = (magnitude as f32 - 0.5).max(0.0) / self.typical;
        let square = size * size;
        let bell = 1.0 / (1.0 + 0.5 * size + 0.7 * square + 0.4 * square * square);
        let tail = 1.0 / (1.0 + size).sqrt();
        1.0 - ((1.0 - self.doubt) * bell + self.doubt * tail)
    }
}

/// The least magnitude in a bucket, and how many bits tell those in it apart.
fn bucket(index: u32) -> (u32, u32) {
    if index < 4 { (index, 0) } else { ((2 + index % 2) << (index / 2 - 1), index / 2 - 1) }
}

/// How often a flag has been unset and set, starting from a guess.
#[derive(Debug, Clone, Copy)]
pub struct Odds([f32; 2]);

impl Odds {
    pub const EVEN: Self = Self([0.5, 0.5]);
    pub const SELDOM: Self = Self([1.5, 0.4]);
    pub const LIKELY: Self = Self([0.2, 4.0]);
    pub const UNLIKELY: Self = Self([4.0, 0.2]);
}

/// A writer or a reader. Each method takes the value to write, which a reader ignores, and returns the value that
/// crossed. One function thus describes a format for both ends.
pub trait Channel {
    /// One of `count` symbols. `below` gives the chance of all the symbols before one.
    fn symbol(&mut self, count: u32, below: impl Fn(u32) -> f32, value: u32) -> Coded<u32>;

    fn flag(&mut self, odds: &mut Odds, value: bool) -> Coded<bool> {
        let [unset, set] = odds.0;
        let value = self.symbol(2, |_| unset / (unset + set), value.into())?;
        odds.0[value as usize] += 1.0;
        Ok(value == 1)
    }

    fn raw(&mut self, width: u32, value: u32) -> Coded<u32> {
        (0..width).step_by(RAW_BITS_AT_ONCE as usize).try_fold(0, |all, shift| {
            let count = 1 << RAW_BITS_AT_ONCE.min(width - shift);
            Ok(all | self.symbol(count, |part| part as f32 / count as f32, (value >> shift) % count)? << shift)
        })
    }

    fn unsigned(&mut self, spread: Spread, value: u32) -> Coded<u32> {
        let index = if value < 4 { value } else { 2 * value.ilog2() + (value >> (value.ilog2() - 1)) % 2 };
        let (least, width) = bucket(self.symbol(BUCKETS, |index| spread.chance_below(bucket(index).0), index)?);
        Ok(least + self.raw(width, value.wrapping_sub(least))?)
    }

    fn signed(&mut self, spread: Spread, value: i32) -> Coded<i32> {
        let magnitude = self.unsigned(spread, value.unsigned_abs())? as i32;
        let is_negative = magnitude != 0 && self.raw(1, (value < 0).into())? == 1;
        Ok(if is_negative { magnitude.wrapping_neg() } else { magnitude })
    }
}

/// Gives every symbol a share of `CERTAIN`, however unlikely it is.
struct Shares<F> {
    count: u32,
    below: F,
}

impl<F: Fn(u32) -> f32> Shares<F> {
    fn start(&self, symbol: u32) -> u16 {
        let start = match symbol {
            0 => 0,
            _ if symbol == self.count => CERTAIN,
            _ => symbol + ((self.below)(symbol) * (CERTAIN - self.count) as f32) as u32,
        };
        start as u16
    }
}

impl<F> EntropyModel<PRECISION> for Shares<F> {
    type Symbol = u32;
    type Probability = u16;
}

impl<F: Fn(u32) -> f32> EncoderModel<PRECISION> for Shares<F> {
    fn left_cumulative_and_probability(&self, symbol: impl Borrow<u32>) -> Option<(u16, NonZeroU16)> {
        let start = self.start(*symbol.borrow());
        Some((start, NonZeroU16::new(self.start(symbol.borrow() + 1) - start)?))
    }
}

impl<F: Fn(u32) -> f32> DecoderModel<PRECISION> for Shares<F> {
    fn quantile_function(&self, quantile: u16) -> (u32, u16, NonZeroU16) {
        let (mut low, mut high) = ((0, 0), (self.count, CERTAIN as u16));
        while high.0 - low.0 > 1 {
            let middle = u32::midpoint(low.0, high.0);
            let start = self.start(middle);
            *if start <= quantile { &mut low } else { &mut high } = (middle, start);
        }
        (low.0, low.1, NonZeroU16::new(high.1 - low.1).expect("the quantile lies between them"))
    }
}

#[derive(Clone, Default)]
pub struct Writer(RangeEncoder<u16, u64>);

impl Writer {
    /// It grows by whole words, and by one at most for each symbol.
    pub const WORD_BYTES: usize = size_of::<u16>();

    /// The most that `into_bytes` would give.
    pub fn size(&self) -> usize {
        Self::WORD_BYTES * (self.0.pos().0 + 1)
    }

    pub fn into_bytes(self) -> Vec<u8> {
        let size = self.size();
        // The coder may seal with a further word of zeros, which the reader's padding stands in for.
        self.0.iter_compressed().flat_map(u16::to_be_bytes).take(size).collect()
    }
}

impl Channel for Writer {
    fn symbol(&mut self, count: u32, below: impl Fn(u32) -> f32, value: u32) -> Coded<u32> {
        self.0.encode_symbol(value, Shares { count, below }).expect("every symbol has a share");
        Ok(value)
    }
}

/// The words of an item, and then zeros for as far as a decoder reads ahead.
struct Words<'a> {
    pairs: std::slice::Iter<'a, [u8; 2]>,
    padding: u8,
}

impl ReadWords<u16, Queue> for Words<'_> {
    type ReadError = Malformed;

    fn read(&mut self) -> Coded<Option<u16>> {
        let pair = self.pairs.next();
        self.padding = self.padding.checked_sub(pair.is_none().into()).ok_or(Malformed)?;
        Ok(Some(pair.map_or(0, |&pair| u16::from_be_bytes(pair))))
    }
}

pub struct Reader<'a>(RangeDecoder<u16, u64, Words<'a>>);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Coded<Self> {
        RangeDecoder::with_backend(Words { pairs: bytes.as_chunks().0.iter(), padding: 3 }).map(Self)
    }
}

impl Channel for Reader<'_> {
    fn symbol(&mut self, count: u32, below: impl Fn(u32) -> f32, _: u32) -> Coded<u32> {
        self.0.decode_symbol(Shares { count, below }).map_err(|_| Malformed)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Spreads are learned from other nodes' numbers, so they may be anything.
        #[test]
        fn any_number_crosses_under_any_spread(
            typical in prop_oneof![0.0..100f32, any::<u32>().prop_map(|it| it as f32), Just(0.0), Just(f32::INFINITY)],
            doubt in 0.0..=1f32,
        ) {
            let (spread, mut writer) = (Spread { typical, doubt }, Writer::default());
            let values = || (0..BUCKETS).map(|index| bucket(index).0).chain([u32::MAX]);
            values().for_each(|value| _ = writer.unsigned(spread, value).unwrap());
            let bytes = writer.into_bytes();
            let mut reader = Reader::new(&bytes).unwrap();
            prop_assert!(values().all(|value| reader.unsigned(spread, 0).ok() == Some(value)));
        }

        #[test]
        fn a_symbol_adds_one_word_at_most(symbols in proptest::collection::vec((0.0..=1f32, 0..2u32), 1..200)) {
            let mut writer = Writer::default();
            for (chance, value) in symbols {
                let before = writer.size();
                writer.symbol(2, |_| chance.powi(8), value).unwrap();
                prop_assert!(writer.size() <= before + Writer::WORD_BYTES);
                prop_assert_eq!(writer.clone().into_bytes().len(), writer.size());
            }
        }
    }
}
