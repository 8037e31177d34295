//! Finds what two neighbours hold differently, and queues what each lacks.

mod refusals;
mod repair;
mod resync;
pub mod shared;

use echelon_incident::NodeId;

use crate::peer::Key;

#[derive(Default)]
pub struct Comparisons {
    /// Until the next tick, the clearings that were last listed from the disk, with their device and digest.
    listed_clearings: Option<((NodeId, u64), Vec<Key>)>,
    /// How many records had been refused when the tree last changed.
    refusals_before_tree: u64,
}

impl Comparisons {
    pub(super) fn tick(&mut self) {
        self.listed_clearings = None;
    }
}
