//! The relays that a unit has had. It keeps its id through them all, and gains a key with each.

use std::sync::Arc;

use ed25519_dalek::Signature;

use super::Topology;
use crate::{Act, NodeId, TreeChange, signature_digest};

impl Topology {
    /// The change that gave a unit its present relay, unless that is its first.
    pub fn last_replacement(&self, unit: NodeId) -> Option<&Arc<TreeChange>> {
        let is_safe = |change: &TreeChange| change.key().is_some_and(|key| self.kept_of(unit, key).next().is_none());
        self.changes_of(unit)
            .filter(|change| change.is_replacement())
            .max_by_key(|change| (is_safe(change), change.version()))
    }

    /// The keys that changes have given to a unit, with its present relay's first.
    pub(crate) fn keys_given(&self, unit: NodeId) -> impl Iterator<Item = &[u8; 32]> {
        let last = self.last_replacement(unit);
        let earlier = self.changes_of(unit).filter(move |&change| Some(change) != last);
        last.into_iter().chain(earlier).filter_map(|change| change.key())
    }

    /// For each post that has found this key stolen, the signatures that it knew of.
    fn kept_of(&self, unit: NodeId, stolen: &[u8; 32]) -> impl Iterator<Item = &[[u8; 12]]> {
        self.changes_of(unit).filter_map(move |change| match &change.act {
            Act::Distrust { key, kept } if key == stolen => Some(kept.as_slice()),
            _ => None,
        })
    }

    /// Whether a signature counts that this key of the unit has made.
    pub(crate) fn trusts(&self, unit: NodeId, key: &[u8; 32], signature: &Signature) -> bool {
        let mut lists = self.kept_of(unit, key).peekable();
        lists.peek().is_none() || lists.any(|kept| kept.binary_search(&signature_digest(signature)).is_ok())
    }

    pub fn was_robbed(&self, unit: NodeId) -> bool {
        self.changes_of(unit).any(|change| matches!(change.act, Act::Distrust { .. }))
    }
}
