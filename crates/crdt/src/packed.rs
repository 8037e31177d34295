//! A map from nodes to small records, which it keeps serialised.
//!
//! Every node holds a card for each device of its division, and seldom looks at one. A card takes 9 B here, and about
//! 80 B in a `BTreeMap`.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;

use echelon_incident::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

/// A block is searched from its start and copied when it changes, so it is kept small.
const BLOCK_IDS: u32 = 32;

/// An entry is its id's place in the block, the length of its record, and the record.
type Head = (u8, usize);

#[derive(Debug, Clone)]
pub struct PackedMap<T> {
    /// By first id. Each holds its entries in order, and none is empty.
    blocks: BTreeMap<u32, Box<[u8]>>,
    len: usize,
    record: PhantomData<T>,
}

/// One record, not yet decoded.
pub struct Packed<'a, T> {
    pub id: NodeId,
    bytes: &'a [u8],
    /// Of the whole entry, in its block.
    span: Range<usize>,
    record: PhantomData<T>,
}

impl<T: DeserializeOwned> Packed<'_, T> {
    pub fn unpack(&self) -> T {
        postcard::from_bytes(self.bytes).expect("the map reads what it wrote")
    }

    /// Of the id and the record, and the same on every machine.
    pub fn fingerprint(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(self.bytes, self.id.0.into())
    }
}

fn block_of(id: NodeId) -> u32 {
    id.0 - id.0 % BLOCK_IDS
}

fn entries<T>(first: u32, block: &[u8]) -> impl Iterator<Item = Packed<'_, T>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let ((place, length), rest): (Head, _) = postcard::take_from_bytes(&block[start..]).ok()?;
        let span = start..block.len() - rest.len() + length;
        start = span.end;
        Some(Packed { id: NodeId(first + u32::from(place)), bytes: &rest[..length], span, record: PhantomData })
    })
}

impl<T> Default for PackedMap<T> {
    fn default() -> Self {
        Self { blocks: BTreeMap::new(), len: 0, record: PhantomData }
    }
}

impl<T: Serialize + DeserializeOwned> PackedMap<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, id: &NodeId) -> Option<T> {
        let first = block_of(*id);
        entries(first, self.blocks.get(&first)?).find(|entry| entry.id == *id).map(|entry| entry.unpack())
    }

    /// In the order of the ids.
    pub fn range(&self, ids: Range<NodeId>) -> impl Iterator<Item = Packed<'_, T>> {
        let blocks = self.blocks.range(block_of(ids.start)..).take_while(move |&(&first, _)| first < ids.end.0);
        blocks.flat_map(|(&first, block)| entries(first, block)).filter(move |entry| ids.contains(&entry.id))
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, T)> {
        self.blocks.iter().flat_map(|(&first, block)| entries(first, block)).map(|entry| (entry.id, entry.unpack()))
    }

    /// `None` removes the record.
    pub fn set(&mut self, id: NodeId, record: Option<&T>) {
        let first = block_of(id);
        let block = self.blocks.entry(first).or_default();
        let old = match entries::<T>(first, block).find(|entry| entry.id >= id) {
            Some(entry) if entry.id == id => entry.span,
            Some(entry) => entry.span.start..entry.span.start,
            None => block.len()..block.len(),
        };
        let [head, bytes] = record.map_or_else(Default::default, |record| {
            let bytes = serialise(record);
            [serialise::<Head>(&((id.0 - first) as u8, bytes.len())), bytes]
        });
        self.len = self.len + usize::from(record.is_some()) - usize::from(!old.is_empty());
        *block = [&block[..old.start], &head, &bytes, &block[old.end..]].concat().into();
        if block.is_empty() {
            self.blocks.remove(&first);
        }
    }
}

fn serialise<T: Serialize>(value: &T) -> SmallVec<[u8; 64]> {
    postcard::to_extend(value, SmallVec::new()).expect("records serialise")
}

#[cfg(test)]
mod tests {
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
            for (id, record) in writes {
                map.set(NodeId(id), record.as_ref());
                match record {
                    Some(record) => model.insert(NodeId(id), record),
                    None => model.remove(&NodeId(id)),
                };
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
