//! A map from nodes to small records, which it keeps serialised.
//!
//! Every node holds a card for each device of its division, and seldom looks at one. A card takes 10 B here, and about
//! 80 B in a `BTreeMap`.

use std::marker::PhantomData;
use std::ops::Range;

use echelon_incident::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A block is copied when it changes, so it is kept small.
const BLOCK_IDS: u32 = 32;

/// The records of neighbouring ids, one after another. An id without a record takes no bytes.
#[derive(Debug, Clone, Default)]
struct Block {
    first: u32,
    ends: [u32; BLOCK_IDS as usize],
    bytes: Box<[u8]>,
}

impl Block {
    fn span(&self, id: u32) -> Range<usize> {
        let place = (id - self.first) as usize;
        place.checked_sub(1).map_or(0, |before| self.ends[before] as usize)..self.ends[place] as usize
    }

    fn get<T>(&self, id: u32) -> Option<Packed<'_, T>> {
        let bytes = &self.bytes[self.span(id)];
        (!bytes.is_empty()).then_some(Packed { id: NodeId(id), bytes, record: PhantomData })
    }

    fn hash(&self) -> u64 {
        let ends = xxh3_64_with_seed(self.ends.map(u32::to_le_bytes).as_flattened(), self.first.into());
        xxh3_64_with_seed(&self.bytes, ends)
    }

    fn set(&mut self, id: u32, bytes: &[u8]) {
        let old = self.span(id);
        self.bytes = [&self.bytes[..old.start], bytes, &self.bytes[old.end..]].concat().into();
        for end in &mut self.ends[(id - self.first) as usize..] {
            *end = *end - old.len() as u32 + bytes.len() as u32;
        }
    }
}

/// A record must serialise to one byte at least.
#[derive(Debug, Clone)]
pub struct PackedMap<T> {
    /// In order, and none empty.
    blocks: Vec<Block>,
    len: usize,
    record: PhantomData<T>,
}

/// One record, not yet decoded.
pub struct Packed<'a, T> {
    pub id: NodeId,
    bytes: &'a [u8],
    record: PhantomData<T>,
}

impl<T: DeserializeOwned> Packed<'_, T> {
    pub fn unpack(&self) -> T {
        postcard::from_bytes(self.bytes).expect("the map reads what it wrote")
    }

    /// Of the id and the record, and the same on every machine.
    pub fn fingerprint(&self) -> u64 {
        xxh3_64_with_seed(self.bytes, self.id.0.into())
    }
}

/// What [`PackedMap::sift`] has found in each block. It holds for one map and one test.
#[derive(Debug, Default)]
pub struct Sifted {
    /// A hash of the block's contents, and a bit for each record that passed.
    blocks: Vec<(u64, u32)>,
}

impl<T> Default for PackedMap<T> {
    fn default() -> Self {
        Self { blocks: Vec::new(), len: 0, record: PhantomData }
    }
}

impl<T: Serialize + DeserializeOwned> PackedMap<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The place of the id's block, or where it would go.
    fn find(&self, id: NodeId) -> Result<usize, usize> {
        self.blocks.binary_search_by_key(&(id.0 / BLOCK_IDS), |block| block.first / BLOCK_IDS)
    }

    pub fn get(&self, id: &NodeId) -> Option<T> {
        Some(self.blocks[self.find(*id).ok()?].get(id.0)?.unpack())
    }

    /// In the order of the ids.
    pub fn range(&self, ids: Range<NodeId>) -> impl Iterator<Item = Packed<'_, T>> {
        let (Ok(from) | Err(from)) = self.find(ids.start);
        self.blocks[from..].iter().take_while(move |block| block.first < ids.end.0).flat_map(move |block| {
            let within = block.first.max(ids.start.0)..block.first.saturating_add(BLOCK_IDS).min(ids.end.0);
            within.filter_map(|id| block.get(id))
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, T)> {
        self.range(NodeId(0)..NodeId(u32::MAX)).map(|entry| (entry.id, entry.unpack()))
    }

    /// The records that pass a test. It tests only the blocks whose bytes differ from those that `sifted` last saw.
    pub fn sift(&self, sifted: &mut Sifted, passes: impl Fn(NodeId, &T) -> bool) -> Vec<(NodeId, T)> {
        sifted.blocks.resize(self.blocks.len(), (0, 0));
        let mut found = Vec::new();
        for (block, known) in self.blocks.iter().zip(&mut sifted.blocks) {
            let records = |places: u32| {
                let places = (0..BLOCK_IDS).filter(move |place| places >> place & 1 == 1);
                places.filter_map(|place| block.get::<T>(block.first + place)).map(|it| (it.id, it.unpack()))
            };
            let hash = block.hash();
            if known.0 != hash {
                let passed = records(u32::MAX).filter(|(id, record)| passes(*id, record));
                *known = (hash, passed.map(|(id, _)| 1 << (id.0 - block.first)).sum());
            }
            found.extend(records(known.1));
        }
        found
    }

    /// `None` removes the record.
    pub fn set(&mut self, id: NodeId, record: Option<&T>) {
        let serialise = |record| postcard::to_extend(record, SmallVec::<[u8; 64]>::new()).expect("records serialise");
        let place = self.find(id).unwrap_or_else(|place| {
            if self.blocks.len() == self.blocks.capacity() {
                self.blocks.reserve_exact(self.blocks.len() / 8 + 1);
            }
            self.blocks.insert(place, Block { first: id.0 - id.0 % BLOCK_IDS, ..Block::default() });
            place
        });
        let block = &mut self.blocks[place];
        self.len = self.len + usize::from(record.is_some()) - usize::from(!block.span(id.0).is_empty());
        block.set(id.0, &record.map(serialise).unwrap_or_default());
        if block.bytes.is_empty() {
            self.blocks.remove(place);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_behaves_as_an_ordered_map(
            writes in vec((0..100u32, proptest::option::of(vec(any::<u8>(), 0..200))), 0..200),
            ids in (0..110u32, 0..110u32),
        ) {
            let (mut map, mut model) = (PackedMap::default(), BTreeMap::new());
            let (mut sifted, passes) = (Sifted::default(), |id: NodeId, it: &Vec<u8>| it.len() % 3 == id.0 as usize % 3);
            for (id, record) in writes {
                map.set(NodeId(id), record.as_ref());
                match record {
                    Some(record) => model.insert(NodeId(id), record),
                    None => model.remove(&NodeId(id)),
                };
                let passed = model.clone().into_iter().filter(|(id, record)| passes(*id, record));
                prop_assert_eq!(map.sift(&mut sifted, passes), Vec::from_iter(passed));
            }
            let ids = NodeId(ids.0)..NodeId(ids.1);
            prop_assert_eq!(map.len(), model.len());
            prop_assert_eq!(map.get(&ids.start), model.get(&ids.start).cloned());
            prop_assert!(map.iter().eq(model.clone()));
            let within = model.into_iter().filter(|(id, _)| ids.contains(id));
            prop_assert!(map.range(ids.clone()).map(|entry| (entry.id, entry.unpack())).eq(within));
        }
    }
}
