//! A list of rows of integers, in few bits.
//!
//! One device's events differ little from those around them. So each block of rows keeps the least value of each
//! column, and for each row only as many bits as the largest difference from that needs.

const BLOCK_ROWS: usize = 32;
const WORD_BITS: usize = u64::BITS as usize;

#[derive(Debug, Clone)]
struct Block<const N: usize> {
    least: [i64; N],
    /// In bits.
    widths: [u8; N],
    /// Row after row, from the lowest bit.
    words: Box<[u64]>,
}

impl<const N: usize> Block<N> {
    fn new(rows: &[[i64; N]]) -> Self {
        let column = |place: usize| rows.iter().map(move |row| row[place]);
        let least: [i64; N] = std::array::from_fn(|place| column(place).min().unwrap_or(0));
        let widths: [u8; N] = std::array::from_fn(|place| {
            let largest = column(place).map(|value| value.abs_diff(least[place])).max().unwrap_or(0);
            (u64::BITS - largest.leading_zeros()) as u8
        });
        let mut words = vec![0; (rows.len() * row_bits(&widths)).div_ceil(WORD_BITS)];
        let mut start = 0;
        for row in rows {
            for place in (0..N).filter(|&place| widths[place] > 0) {
                let bits = u128::from(row[place].abs_diff(least[place])) << (start % WORD_BITS);
                let halves = [bits as u64, (bits >> WORD_BITS) as u64];
                words[start / WORD_BITS..].iter_mut().zip(halves).for_each(|(word, half)| *word |= half);
                start += usize::from(widths[place]);
            }
        }
        Self { least, widths, words: words.into() }
    }

    #[inline]
    fn row(&self, index: usize) -> [i64; N] {
        let word = |place: usize| u128::from(self.words.get(place).copied().unwrap_or(0));
        let mut start = index * row_bits(&self.widths);
        std::array::from_fn(|place| {
            let both = word(start / WORD_BITS) | word(start / WORD_BITS + 1) << WORD_BITS;
            let difference = both >> (start % WORD_BITS) & ((1 << self.widths[place]) - 1);
            start += usize::from(self.widths[place]);
            self.least[place].wrapping_add_unsigned(difference as u64)
        })
    }
}

fn row_bits(widths: &[u8]) -> usize {
    widths.iter().copied().map(usize::from).sum()
}

#[derive(Debug, Clone, Default)]
pub struct Rows<const N: usize> {
    blocks: Vec<Block<N>>,
    /// The newest, which are the likeliest to change.
    open: Vec<[i64; N]>,
}

impl<const N: usize> Rows<N> {
    pub fn len(&self) -> usize {
        self.blocks.len() * BLOCK_ROWS + self.open.len()
    }

    pub fn push(&mut self, row: [i64; N]) {
        if self.open.len() == BLOCK_ROWS {
            if self.blocks.len() == self.blocks.capacity() {
                // Doubling would waste much over 40,000 devices.
                self.blocks.reserve_exact(self.blocks.len() / 8 + 2);
            }
            self.blocks.push(Block::new(&self.open));
            self.open.clear();
        }
        self.open.push(row);
    }

    #[inline]
    pub fn get(&self, index: usize) -> [i64; N] {
        match self.blocks.get(index / BLOCK_ROWS) {
            Some(block) => block.row(index % BLOCK_ROWS),
            None => self.open[index - self.blocks.len() * BLOCK_ROWS],
        }
    }

    pub fn set(&mut self, index: usize, row: [i64; N]) {
        let sealed = self.blocks.len() * BLOCK_ROWS;
        match self.blocks.get_mut(index / BLOCK_ROWS) {
            Some(block) => {
                let mut rows: [_; BLOCK_ROWS] = std::array::from_fn(|index| block.row(index));
                rows[index % BLOCK_ROWS] = row;
                *block = Block::new(&rows);
            }
            None => self.open[index - sealed] = row,
        }
    }

    /// How many rows have a first column below `bound`. That column must never fall.
    pub fn count_below(&self, bound: i64) -> usize {
        if self.open.first().is_some_and(|row| row[0] < bound) {
            return self.blocks.len() * BLOCK_ROWS + self.open.partition_point(|row| row[0] < bound);
        }
        let Some(place) = self.blocks.partition_point(|block| block.least[0] < bound).checked_sub(1) else { return 0 };
        let indices: [usize; BLOCK_ROWS] = std::array::from_fn(|index| index);
        place * BLOCK_ROWS + indices.partition_point(|&index| self.blocks[place].row(index)[0] < bound)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn rows_behave_as_a_vector(
            mut model in vec((0..50i64, any::<i64>(), -3..3i64).prop_map(|(a, b, c)| [a, b, 7, c]), 1..150),
            (changed, value) in (any::<Index>(), any::<i64>()),
        ) {
            model.sort_unstable();
            let mut rows = Rows::default();
            model.iter().for_each(|&row| rows.push(row));
            let changed = changed.index(model.len());
            model[changed][3] = value;
            rows.set(changed, model[changed]);
            prop_assert_eq!(&(0..rows.len()).map(|index| rows.get(index)).collect::<Vec<_>>(), &model);
            for bound in 0..=50 {
                prop_assert_eq!(rows.count_below(bound), model.partition_point(|row| row[0] < bound));
            }
        }
    }
}
