//! What a link has yet to be told of streams of commands. `sync/orders` has the rules.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Gap, IdSet, StreamId, Time};
use echelon_incident::NodeId;

#[derive(Default)]
pub struct GapsOwed {
    /// What each `Key::Gap` of one link stands for.
    pub owed: BTreeMap<StreamId, Gap>,
    /// The numbers for which the peer's questions have been answered with a gap once and twice, and when it last asked.
    pub told: BTreeMap<StreamId, ([IdSet; 2], Time)>,
}

/// On a link to an upstream, the streams that have strays.
#[derive(Default)]
pub struct Strays {
    pub unasked: BTreeSet<StreamId>,
    pub asked: BTreeSet<StreamId>,
    /// Whether we have looked for them since we have had the upstream's commands and roster. Until then, more may appear.
    pub is_surveyed: bool,
    /// The side for which we last looked before that.
    pub previewed_for: Vec<NodeId>,
    pub has_offered_criticals: bool,
    /// Whether maydays have been looked for since the last comparison of our present side, whose cards say who has left.
    pub has_offered_maydays: bool,
}

impl Strays {
    pub fn add(&mut self, stream: StreamId) {
        self.unasked.insert(stream);
    }

    /// Whether each that the upstream lacks has been queued for it.
    pub fn are_offered(&self, is_level: bool) -> bool {
        (self.is_surveyed || !is_level) && self.unasked.is_empty() && self.asked.is_empty()
    }

    pub fn awaits(&self, stream: StreamId) -> bool {
        self.unasked.contains(&stream) || self.asked.contains(&stream)
    }
}
