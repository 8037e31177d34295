//! What the roster says of each node. Every node holds all of it, as any device may walk into its division, but
//! reads only a small part. So it is kept in compressed blocks, each unpacked when it is first needed.

use std::sync::{LazyLock, OnceLock};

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

#[derive(Debug, Eq, Serialize, Deserialize)]
pub struct Listings {
    /// A short hash of each node's name in small letters, so that a search unpacks hardly any other block.
    tags: Vec<Tag>,
    /// The same of its folded name, where that is another. It is made by the first search that the tags can't answer.
    #[serde(skip)]
    folded_tags: OnceLock<Vec<(Tag, NodeId)>>,
    blocks: Vec<Block>,
    /// The last place in the catalogue that any listing uses.
    last_capability: Option<u8>,
}

impl PartialEq for Listings {
    fn eq(&self, other: &Self) -> bool {
        self.blocks == other.blocks
    }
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

type Tag = [u8; 2];

fn tag(name: &str) -> Tag {
    let [first, second, ..] = *blake3::hash(name.as_bytes()).as_bytes();
    [first, second]
}

impl Unpacked {
    fn get(&self, index: usize) -> Option<Listing<'_>> {
        postcard::from_bytes(&self.bytes[*self.starts.get(index)? as usize..]).ok()
    }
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
            tags: listings.iter().map(|listing| tag(&name::lower(listing.name))).collect(),
            folded_tags: OnceLock::new(),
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
        block.unpacked.get_or_init(|| block.unpack()).get(node.0 as usize % BLOCK_NODES)
    }

    /// It unpacks no block for nearly any node that has a name.
    pub(crate) fn is_nameless(&self, node: NodeId) -> bool {
        static NAMELESS: LazyLock<Tag> = LazyLock::new(|| tag(""));
        self.tags.get(node.0 as usize) == Some(&*NAMELESS) && self.get(node).is_some_and(|it| it.name.is_empty())
    }

    pub(crate) fn find(&self, name: &str) -> Option<NodeId> {
        let lower = name::lower(name);
        let exact = self.tagged(tag(&lower), self.saved_tags()).find(|(_, other)| name::lower(other) == lower);
        exact.map(|(node, _)| node).or_else(|| {
            let folded_tags = self.folded_tags.get_or_init(|| self.tag_folded_names());
            let tags = self.saved_tags().chain(folded_tags.iter().copied());
            name::matching(name, self.tagged(tag(&name::fold(name)), tags)).pop()
        })
    }

    fn saved_tags(&self) -> impl Iterator<Item = (Tag, NodeId)> {
        self.tags.iter().copied().zip((0..).map(NodeId))
    }

    fn tagged(&self, wanted: Tag, tags: impl Iterator<Item = (Tag, NodeId)>) -> impl Iterator<Item = (NodeId, &str)> {
        tags.filter(move |&(tag, _)| tag == wanted).filter_map(|(_, node)| Some((node, self.get(node)?.name)))
    }

    /// It keeps no block unpacked.
    fn tag_folded_names(&self) -> Vec<(Tag, NodeId)> {
        let (mut tags, mut saved) = (Vec::new(), self.saved_tags());
        for block in self.blocks.iter().map(Block::unpack) {
            let listings = (0..).map_while(|index| block.get(index)).zip(&mut saved);
            for (listing, (saved, node)) in listings.filter(|(listing, _)| !listing.name.is_ascii()) {
                let folded = tag(&name::fold(listing.name));
                tags.extend((folded != saved).then_some((folded, node)));
            }
        }
        tags
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_found_in_any_case_and_two_of_an_earlier_release_each_by_its_own_letters() {
        let others = (0..300).map(|number| format!("Αετος {number}"));
        let names = Vec::from_iter(others.chain(["Große 3", "Grosse 3", "Fuß", "Gruss"].map(String::from)));
        let listings = Listings::new(&Vec::from_iter(names.iter().map(|name| Listing { name, ..Listing::default() })));
        let wanted = ["ΑΕΤΟΣ 0", "ΑΕΤΟΣ 299", "große 3", "GROSSE 3", "FUSS", "Gruß", "Fus"];
        let found = wanted.map(|name| listings.find(name).map(|node| node.0));
        assert_eq!(found, [Some(0), Some(299), Some(300), Some(301), Some(302), Some(303), None]);
    }

    /// These are the tags that `ab17874` gives them.
    #[test]
    fn a_directory_has_its_released_tags() {
        let listings = Listings::new(&["Große 3", "ΑΕΤΟΣ", "İzmir"].map(|name| Listing { name, ..Listing::default() }));
        assert_eq!(listings.tags, ["große 3", "αετοσ", "i\u{307}zmir"].map(tag));
    }
}
