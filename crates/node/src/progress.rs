//! Catching up. Any start may be from an old or empty disk, so every start goes through it.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use crate::Node;
use crate::sync::Section;

/// How long after a start a node waits for a neighbour that it has not heard, before it counts it as out of reach.
const GRACE: Time = 15 * SECOND;

/// Each step, once reached, holds until the next start.
pub struct Progress {
    /// It has what the nodes above it hold of each section, or none is in reach. Only then does it answer the
    /// comparisons of those below, which take its word that they are up to date.
    pub informed: [bool; 2],
    /// It has what the nodes below it hold.
    pub gathered: bool,
    pub ready: bool,
    /// Whether any neighbour has brought it up to date.
    met_anyone: bool,
    /// On a device: it has learned its own receipts and cancellations from a neighbour, and may apply commands.
    pub may_apply: bool,
}

impl Progress {
    pub fn new(me: NodeId) -> Self {
        Self { informed: [me == NodeId::IC; 2], gathered: false, ready: false, met_anyone: false, may_apply: false }
    }

    pub fn can_answer(&self, section: Section) -> bool {
        self.informed.get(section as usize).is_none_or(|&informed| informed)
    }
}

impl Node {
    /// A comparison of one section with an upstream has ended. `root` is the top of what that upstream reaches.
    pub(crate) fn section_synced(&mut self, section: Section, root: Option<NodeId>) {
        if let Some(informed) = self.progress.informed.get_mut(section as usize) {
            *informed = true;
            self.progress.met_anyone = true;
        }
        if section == Section::Orders && self.is_device() && !self.progress.may_apply {
            // Short of `ic`, those who would remember this device may be out of reach.
            if !self.saver.meta.filled && root != Some(NodeId::IC) {
                self.doubt_own_disk();
            }
            self.progress.may_apply = true;
            self.settle_own_card();
            self.own.inbox_may_grow = true;
        }
        self.review_progress();
    }

    pub(crate) fn review_progress(&mut self) {
        if !self.progress.ready {
            self.advance_progress();
        }
        self.answer_held_probes();
    }

    fn advance_progress(&mut self) {
        let waited = self.now - self.started_at > GRACE;
        if waited && !self.peers.values().any(|peer| peer.is_upstream && peer.is_alive) {
            self.progress.informed = [true; 2];
        }
        let has_given = |id: NodeId| self.peers.get(&id).is_some_and(|peer| peer.has_given_all());
        self.progress.met_anyone |= self.peers.keys().any(|&id| has_given(id));
        let children = self.replica.children();
        let is_awaited = |id: NodeId| match self.peers.get(&id).filter(|peer| peer.is_alive) {
            Some(peer) => !has_given(id) && (peer.is_attached() || children.contains(id.0) && !waited),
            None => !waited,
        };
        let attached = self.peers.iter().filter(|(_, peer)| peer.is_attached() && peer.is_alive).map(|(&id, _)| id);
        if !self.progress.gathered && !children.iter().map(NodeId).chain(attached).any(is_awaited) {
            self.progress.gathered = true;
            self.route.is_stale = true;
        }

        let Progress { informed, gathered, met_anyone, .. } = self.progress;
        let has_summaries = self
            .replica
            .units_above()
            .all(|unit| self.replica.summaries.contains_key(&unit) || !self.replica.reach().contains(unit.0));
        if informed == [true; 2] && gathered && (has_summaries || waited) && (met_anyone || self.saver.meta.filled) {
            self.progress.ready = true;
            self.revisions.status += 1;
            if !std::mem::replace(&mut self.saver.meta.filled, true) {
                self.saver.save_soon(self.now);
            }
        }
    }
}
