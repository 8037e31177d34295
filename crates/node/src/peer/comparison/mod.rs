//! One link's part in a comparison. It knows nothing of the node around it: `sync/comparison` lends it the records, and acts on what it finds.

pub mod machine;
mod owed_cards;
pub mod probe;
pub mod sections;
mod stall;

use super::Key;

/// Fewer cost less to send than to search for.
pub const MANY_CARDS: usize = 48;

#[derive(Debug, Clone, Copy)]
pub struct Record {
    /// Related records lie together. Two may share a place.
    pub place: u64,
    pub hash: u64,
    pub key: Key,
}
