//! How up to date a peer's rows are. Their own times can't say, as a quiet device looks like one whose news is held up.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, Join, SECOND, Time};
use echelon_incident::NodeId;

use super::Replica;

/// How long a node may take to notice that it has lost a path.
const NOTICED_WITHIN: Time = 75 * SECOND;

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
    /// When each post last went out of reach.
    posts_lost_at: BTreeMap<NodeId, Time>,
}

impl Replica {
    /// Before these units become all that are in reach.
    pub(super) fn note_lost_posts(&mut self, reach: &IdSet) {
        let lost = self.tree().posts().intersection(&self.reach).minus(reach);
        self.watermarks.posts_lost_at.extend(lost.iter().map(|post| (NodeId(post), self.reviewed_at)));
    }

    /// Until when this node has another post's changes to the tree. A post has the other's watermark. Any other node goes by the date of
    /// the incident's summary, which comes down behind those changes. Either post may have given that, so it says nothing of a lost one.
    pub fn last_word_of(&self, post: NodeId, caught_up: &IdSet) -> Option<Time> {
        let top = self.tree().top();
        let summarised = self.summaries.get(&top).and_then(|summary| summary.at).filter(|_| self.me != top);
        let by_summary = match self.reach.contains(post.0) && caught_up.contains(post.0) {
            true => summarised,
            false => summarised.min(self.watermarks.posts_lost_at.get(&post).map(|at| at - NOTICED_WITHIN)),
        };
        by_summary.max(self.watermarks.of(post))
    }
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

    /// The same by a neighbour's own report.
    pub fn own_of(&self, peer: NodeId) -> Option<Time> {
        self.by_peer.get(&peer).map(|watermark| watermark.at)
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
