//! A rateless invertible Bloom lookup table over 64-bit hashes, after Yang, Gilad and Alizadeh (2024).
//!
//! Symbol `i` sums each member with a chance of `1 / (1 + i / 2)`. One side's symbols less the other's leave the
//! difference, and a symbol with one member left gives that member away.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use echelon_crdt::fingerprint;

/// A sum and a check. No count is needed, as the decoder can tell its own members.
pub const SYMBOL_BYTES: usize = 8 + 4;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Symbol(u64, u32);

impl Symbol {
    fn of(member: u64) -> Self {
        Self(member, fingerprint(&member) as u32)
    }

    fn toggle(&mut self, other: Self) {
        *self = Self(self.0 ^ other.0, self.1 ^ other.1);
    }
}

/// The next symbol after `index` that a member is in.
fn next_index(member: u64, index: usize) -> usize {
    let uniform = (fingerprint(&(member, index)) as f64 + 1.0) / u64::MAX as f64;
    let gap = (index as f64 + 1.5) * (uniform.sqrt().recip() - 1.0);
    index.saturating_add((gap.ceil() as usize).max(1))
}

#[derive(Default)]
pub struct Encoder {
    /// Each member, by the next symbol that it is in.
    upcoming: BinaryHeap<Reverse<(usize, u64)>>,
    index: usize,
}

impl Encoder {
    pub fn of(members: BTreeSet<u64>) -> Self {
        Self { upcoming: members.into_iter().map(|member| Reverse((0, member))).collect(), index: 0 }
    }

    pub fn next_symbol(&mut self) -> Symbol {
        let mut symbol = Symbol::default();
        while let Some(&Reverse((index, member))) = self.upcoming.peek().filter(|next| next.0.0 == self.index) {
            symbol.toggle(Symbol::of(member));
            self.upcoming.pop();
            self.upcoming.push(Reverse((next_index(member, index), member)));
        }
        self.index += 1;
        symbol
    }
}

pub struct Decoder {
    /// Our own members, and those found so far.
    known: Encoder,
    symbols: Vec<Symbol>,
    pub found: BTreeSet<u64>,
}

impl Decoder {
    pub fn against(members: BTreeSet<u64>) -> Self {
        Self { known: Encoder::of(members), symbols: Vec::new(), found: BTreeSet::new() }
    }

    /// Returns whether the whole difference has been found.
    pub fn take(&mut self, mut symbol: Symbol) -> bool {
        symbol.toggle(self.known.next_symbol());
        self.symbols.push(symbol);
        let mut changed = vec![self.symbols.len() - 1];
        while let Some(at) = changed.pop() {
            let member = self.symbols[at].0;
            if self.symbols[at] != Symbol::of(member) || !self.found.insert(member) {
                continue;
            }
            let mut index = 0;
            while let Some(symbol) = self.symbols.get_mut(index) {
                symbol.toggle(Symbol::of(member));
                changed.push(index);
                index = next_index(member, index);
            }
            self.known.upcoming.push(Reverse((index, member)));
        }
        self.symbols[0] == Symbol::default()
    }
}
