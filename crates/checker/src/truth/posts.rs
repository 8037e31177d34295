//! Where measures are taken: at `ic`, or at the deputy while `ic` is dead.

use std::sync::Arc;

use echelon_incident::NodeId;

use super::Truth;
use crate::chart::TOP;
use crate::facts::Read;
use crate::facts::shown::EventKey;
use crate::history::Micros;
use crate::spans::{NEVER, Spans};
use crate::time::SECOND;

/// How long after `ic` falls silent the deputy's picture must meet the usual targets.
const TAKES_OVER_IN: Micros = 30 * SECOND;

impl Truth<'_> {
    pub fn post_in_charge(&self, at: Micros) -> NodeId {
        self.tree.post_in_charge(self.facts.faults.of(TOP).dead.contains(at))
    }

    /// Whether the ages in a read's picture count in the measures.
    pub fn is_measured(&self, read: Read) -> bool {
        let has_taken_over = || self.facts.faults.of(TOP).dead.covers(read.at.saturating_sub(TAKES_OVER_IN), read.at);
        read.node == self.post_in_charge(read.at) && (read.node == TOP || has_taken_over())
    }

    /// Whether a read is on the deputy, before that is owed positions or presence.
    pub fn is_standing_by(&self, read: Read) -> bool {
        Some(read.node) == self.tree.deputy() && !self.is_measured(read)
    }

    /// Of each post's `path`, the time for which that post was in charge.
    pub fn while_in_charge(&self, path: impl Fn(NodeId) -> Arc<Spans>) -> Spans {
        let of_deputy = self.tree.deputy().map(|deputy| path(deputy).and(&self.facts.faults.of(TOP).dead));
        of_deputy.unwrap_or_default().or(&path(TOP))
    }

    /// When a node had a path to the post in charge.
    pub fn path_to_command(&self, node: NodeId) -> Spans {
        self.while_in_charge(|post| self.path(node, post))
    }

    /// When the post in charge had first shown a critical event.
    pub fn seen_in_command(&self, event: EventKey) -> Micros {
        let seen_at = |post| self.facts.shown.seen_at(post, event);
        let in_charge = |deputy| self.facts.faults.of(TOP).dead.within(seen_at(deputy), NEVER).first();
        self.tree.deputy().and_then(in_charge).unwrap_or(NEVER).min(seen_at(TOP))
    }
}
