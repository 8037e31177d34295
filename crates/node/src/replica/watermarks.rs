//! How up to date a peer's rows are. Their own times can't say, as a quiet device looks like one whose news is held up.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, Join, SECOND, Time};
use echelon_incident::NodeId;

/// A peer's that is older than this is left out of ours, which it would hold back.
const LAG_MAX: Time = 60 * SECOND;

/// All the readings and cards that these units held at this time have crossed the link.
#[derive(Debug, Clone)]
pub struct Watermark {
    pub units: IdSet,
    pub at: Time,
}

/// Those that a node has been told.
#[derive(Default)]
pub struct Watermarks {
    by_peer: BTreeMap<NodeId, Watermark>,
    /// The last ones of the units that a peer has stopped speaking for.
    stranded: Vec<Watermark>,
}

impl Watermarks {
    pub fn insert(&mut self, peer: NodeId, watermark: Watermark) {
        self.stranded.extend(self.by_peer.remove(&peer));
        self.stranded.retain_mut(|old| {
            old.units = old.units.minus(&watermark.units);
            !old.units.is_empty()
        });
        self.by_peer.insert(peer, watermark);
    }

    /// When the rows of a unit were last known to be whole.
    pub fn of(&self, unit: NodeId) -> Option<Time> {
        let all = self.by_peer.values().chain(&self.stranded);
        all.filter(|watermark| watermark.units.contains(unit.0)).map(|watermark| watermark.at).max()
    }

    /// The same for the rows of all these units together.
    pub fn of_all(&self, mut units: IdSet) -> Option<Time> {
        let mut all = Vec::from_iter(self.by_peer.values().chain(&self.stranded));
        all.sort_unstable_by_key(|watermark| watermark.at);
        all.into_iter().rev().find_map(|watermark| {
            units = units.minus(&watermark.units);
            units.is_empty().then_some(watermark.at)
        })
    }

    /// The one that this node has reached, for itself and for the units behind its live links.
    pub fn reached(&self, me: NodeId, now: Time, is_live: impl Fn(NodeId) -> bool) -> Watermark {
        let mut ours = Watermark { units: IdSet::of(me.0), at: now };
        for (_, theirs) in self.by_peer.iter().filter(|&(&peer, theirs)| is_live(peer) && now - theirs.at < LAG_MAX) {
            ours.units.join(&theirs.units);
            ours.at = ours.at.min(theirs.at);
        }
        ours
    }
}
