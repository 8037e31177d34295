//! Catching up. Any start may be from an old or empty disk, so every start goes through it.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::sync::{Arrival, Section};

/// How long after a start a node waits for a neighbour that it has not heard, before it counts it as out of reach.
const GRACE: Time = 15 * SECOND;

/// How far those below a node can take its word.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Whether it has the orders, and the roster, of the nodes above it, or none is in reach.
    informed: [bool; 2],
    /// Whether it would remember a device that had run before: it started on a disk with a past, or has caught up
    /// with `ic` or with a node that did.
    pub is_anchored: bool,
}

impl Standing {
    pub fn can_answer(self, section: Section) -> bool {
        self.informed.get(section as usize).is_none_or(|&informed| informed)
    }
}

/// Each step, once reached, holds until the next start.
pub struct Progress {
    pub standing: Standing,
    /// It has what the nodes below it hold.
    pub gathered: bool,
    pub ready: bool,
    /// Whether any neighbour has brought it up to date.
    met_anyone: bool,
    /// On a device: it has learned its own receipts and cancellations from a neighbour, and may apply commands.
    pub may_apply: bool,
    pub arrival: Option<Arrival>,
}

impl Progress {
    pub fn new(me: NodeId, is_filled: bool) -> Self {
        let standing = Standing { informed: [me == NodeId::IC; 2], is_anchored: me == NodeId::IC || is_filled };
        Self { standing, gathered: false, ready: false, met_anyone: false, may_apply: false, arrival: None }
    }
}

impl Node {
    /// A comparison of one section with an upstream has ended.
    pub(crate) fn section_synced(&mut self, section: Section, id: NodeId, upstream: Standing) {
        let mut standing = self.progress.standing;
        if let Some(informed) = standing.informed.get_mut(section as usize) {
            *informed = true;
            self.progress.met_anyone = true;
        }
        standing.is_anchored |= section == Section::Orders && upstream.is_anchored;
        self.set_standing(standing);
        self.own.inbox_may_grow |= self.progress.arrival.take_if(|_| section == Section::Orders).is_some();
        if section == Section::Orders && self.is_device() {
            if let Some(inquiry) = &mut self.own.inquiry {
                inquiry.compared(self.now, upstream.is_anchored.then_some(id));
            }
            self.progress.may_apply = true;
            self.settle_own_card();
            self.own.inbox_may_grow = true;
        }
        if section == Section::History {
            self.survey_stray_criticals(id);
        }
        self.review_progress();
    }

    pub(crate) fn is_level_with_upstream(&self) -> bool {
        self.peers.live_upstreams().any(|(_, peer)| peer.exchange.as_ref().is_some_and(|with| with.resync.is_level))
    }

    fn set_standing(&mut self, standing: Standing) {
        self.route.is_stale |= std::mem::replace(&mut self.progress.standing, standing) != standing;
    }

    pub(crate) fn review_progress(&mut self) {
        self.drive_inquiry();
        if self.progress.ready {
            return;
        }
        let waited = self.now - self.started_at > GRACE;
        if waited && self.peers.live_upstreams().next().is_none() {
            self.set_standing(Standing { informed: [true; 2], ..self.progress.standing });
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

        let Progress { standing, gathered, met_anyone, .. } = self.progress;
        let has_summaries = self
            .replica
            .units_above()
            .all(|unit| self.replica.summaries.contains_key(&unit) || !self.replica.reach().contains(unit.0));
        if standing.informed == [true; 2]
            && gathered
            && (has_summaries || waited)
            && (met_anyone || self.saver.meta.filled)
        {
            self.progress.ready = true;
            self.revisions.status += 1;
            self.recall_uncounted_criticals();
            if !std::mem::replace(&mut self.saver.meta.filled, true) {
                self.saver.save_soon(self.now);
            }
        }
    }
}
