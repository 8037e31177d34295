//! What the roster says of each node. Every node holds all of it, as any device may walk into its division, but
//! reads only a small part. So it is kept in compressed blocks, each unpacked when it is first needed.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Catalogue, NodeId, name};

const BLOCK_NODES: usize = 128;
const COMPRESSION_LEVEL: u8 = 9;

/// Amounts by place in the catalogue.
pub type Amounts = SmallVec<[(u8, i32); 2]>;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing<'a> {
    pub name: &'a str,
    /// Such as `engine` or `drone`. It may be empty.
    pub kind: &'a str,
    /// These count until the device itself says otherwise.
    pub capabilities: Amounts,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listings {
    /// A short hash of each node's folded name, so that a search unpacks hardly any other block.
    tags: Vec<[u8; 2]>,
    blocks: Vec<Block>,
    /// The last place in the catalogue that any listing uses.
    last_capability: Option<u8>,
}

#[derive(Debug, Eq, Serialize, Deserialize)]
struct Block {
    packed: Box<[u8]>,
    #[serde(skip)]
    unpacked: OnceLock<Unpacked>,
}

impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        self.packed == other.packed
    }
}

#[derive(Debug, PartialEq, Eq)]
struct Unpacked {
    bytes: Box<[u8]>,
    starts: Box<[u32]>,
}

fn tag(folded: &str) -> [u8; 2] {
    let [first, second, ..] = *blake3::hash(folded.as_bytes()).as_bytes();
    [first, second]
}

impl Block {
    fn pack(listings: &[Listing<'_>]) -> Self {
        let append = |bytes, listing| postcard::to_extend(listing, bytes).expect("a listing serialises");
        let bytes = listings.iter().fold(Vec::new(), append);
        let packed = miniz_oxide::deflate::compress_to_vec(&bytes, COMPRESSION_LEVEL).into();
        Self { packed, unpacked: OnceLock::new() }
    }

    /// Blocks are read from a file whose hash has been checked.
    fn unpack(&self) -> Unpacked {
        let bytes = miniz_oxide::inflate::decompress_to_vec(&self.packed).expect("a block is as it was packed");
        let (mut starts, mut rest) = (Vec::new(), bytes.as_slice());
        while let Ok((_, after)) = postcard::take_from_bytes::<Listing<'_>>(rest) {
            starts.push((bytes.len() - rest.len()) as u32);
            rest = after;
        }
        Unpacked { bytes: bytes.into(), starts: starts.into() }
    }
}

impl Listings {
    /// One for each node, in the order of their ids.
    pub(crate) fn new(listings: &[Listing<'_>]) -> Self {
        Self {
            tags: listings.iter().map(|listing| tag(&name::fold(listing.name))).collect(),
            blocks: listings.chunks(BLOCK_NODES).map(Block::pack).collect(),
            last_capability: listings.iter().flat_map(|listing| &listing.capabilities).map(|&(place, _)| place).max(),
        }
    }

    pub fn fit(&self, catalogue: &Catalogue) -> bool {
        self.places_used() <= catalogue.capabilities.len()
    }

    /// How many of the catalogue's first capabilities they depend on.
    pub fn places_used(&self) -> usize {
        self.last_capability.map_or(0, |place| usize::from(place) + 1)
    }

    pub(crate) fn get(&self, node: NodeId) -> Option<Listing<'_>> {
        let block = self.blocks.get(node.0 as usize / BLOCK_NODES)?;
        let Unpacked { bytes, starts } = block.unpacked.get_or_init(|| block.unpack());
        postcard::from_bytes(&bytes[*starts.get(node.0 as usize % BLOCK_NODES)? as usize..]).ok()
    }

    pub(crate) fn find(&self, name: &str) -> Option<NodeId> {
        let folded = name::fold(name);
        let wanted = tag(&folded);
        let mut candidates = self.tags.iter().zip(0..).filter(|&(&tag, _)| tag == wanted).map(|(_, id)| NodeId(id));
        candidates.find(|&node| self.get(node).is_some_and(|listing| name::fold(listing.name) == folded))
    }
}
