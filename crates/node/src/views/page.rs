//! Keeps a reply to a size in bytes, whatever its entries hold. A slow client pins it in memory until it has read it.

use echelon_incident::Tier;
use serde::Serialize;

use super::View;

/// A device has 4 MiB in all. A division and `ic` have far more, and their clients read thousands of events a second.
const SMALL_NODE_BYTES: usize = 128 << 10;
const LARGE_NODE_BYTES: usize = 1 << 20;

/// The size at which a page ends on a node of this tier.
pub fn page_bytes(tier: Tier) -> usize {
    if tier <= Tier::Division { LARGE_NODE_BYTES } else { SMALL_NODE_BYTES }
}

/// The entry that fills it is still taken, so every page makes progress.
pub(super) struct Page<T> {
    entries: Vec<T>,
    entries_max: usize,
    room: usize,
}

/// Takes what is written off the room.
struct Tally<'a>(&'a mut usize);

impl std::io::Write for Tally<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        *self.0 = self.0.saturating_sub(bytes.len());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl<T: Serialize> Page<T> {
    pub fn push(&mut self, entry: T) {
        serde_json::to_writer(Tally(&mut self.room), &entry).expect("an entry serialises");
        self.entries.push(entry);
    }

    pub fn has_bytes(&self) -> bool {
        self.room > 0
    }

    pub fn has_room(&self) -> bool {
        self.has_bytes() && self.entries.len() < self.entries_max
    }

    pub fn into_entries(self) -> Vec<T> {
        self.entries
    }
}

impl View<'_> {
    pub(super) fn page<T>(&self, entries_max: usize) -> Page<T> {
        Page { entries: Vec::new(), entries_max, room: page_bytes(self.incident.tree.tier(self.me)) }
    }
}
