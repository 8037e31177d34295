//! Which units open a link to a given one.

use std::collections::BTreeSet;

use crate::{Incident, NodeId, Role};

impl Incident {
    /// The units in other processes that the tree tells to dial this one over a private link.
    pub fn callers_of(&self, unit: NodeId) -> BTreeSet<NodeId> {
        let Self { tree, settings, .. } = self;
        if !tree.is_unit(unit) {
            return BTreeSet::new();
        }
        let ring = tree.parent(unit).into_iter().flat_map(|parent| tree.children(parent));
        let heads = ring.filter(|&other| tree.ring_next(other) == Some(unit)).chain([unit]);
        let below = |head| if tree.is_crew(head) { Vec::new() } else { tree.named_children(head) };
        let near = heads.flat_map(|head| below(head).into_iter().chain([head]));
        let has_spares = settings.neighbours || tree.is_post(unit);
        let calls = |&other: &NodeId| {
            let parent = tree.parent(other);
            let is_direct = parent.is_some_and(|parent| tree.is_hosted(parent));
            (parent == Some(unit) || (has_spares && tree.spare_neighbours(other).any(|spare| spare == unit)))
                && (!tree.is_retired(other) || tree.leaving().contains(other.0))
                && (is_direct || !settings.allows_radio(tree.tier(other), Role::Child))
        };
        near.filter(calls).chain(tree.deputy().filter(|_| tree.is_top(unit))).collect()
    }
}
