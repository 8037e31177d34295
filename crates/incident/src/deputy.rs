//! The second command post, `ic2`. It has `ic`'s authority and view, but an id, a key and streams of its own.
//!
//! It hangs beside the tree. `ic` is its parent, so it sends up to `ic` while it can, and is the root when it can't. But it is
//! no one's child and in no ring, and what is below `ic` is below it too. It is `ic`'s standby, so every division dials it.

use crate::{Authority, IdSet, Incident, NodeId, Topology, Tree};

/// Its name, and its code.
pub const DEPUTY_NAME: &str = "ic2";

impl Incident {
    /// The same incident, with a deputy whose key follows from the authority as any founder's does.
    pub fn founded_with_deputy(&self, authority: &Authority) -> Self {
        let key = authority.credentials(self.tree.deputy_id()).signing_key().verifying_key();
        self.with_tree(self.tree.with_deputy(key.to_bytes()))
    }
}

impl Tree {
    /// The id that is kept for the deputy, whether or not there is one.
    pub fn deputy_id(&self) -> NodeId {
        NodeId(self.device_ids().end)
    }
}

impl Topology {
    /// It goes by the id alone, as news of a deputy can overtake the change that adds it.
    pub fn is_deputy(&self, node: NodeId) -> bool {
        self.deputy_id() == node
    }

    /// The unit whose devices a node answers for. That is the top for the deputy, and any other node itself.
    pub fn place(&self, node: NodeId) -> NodeId {
        if self.is_deputy(node) { self.top() } else { node }
    }

    /// For a post, the other one.
    pub fn other_post(&self, post: NodeId) -> Option<NodeId> {
        if self.is_top(post) { self.deputy() } else { self.is_deputy(post).then(|| self.top()) }
    }

    /// The ids that a post may give out. Two posts have half each, as they may not hear each other.
    pub fn share_of(&self, post: NodeId, ids: &IdSet) -> IdSet {
        let count = (ids.len() / self.posts().len()) as usize;
        ids.iter().skip(if self.is_deputy(post) { count } else { 0 }).take(count).collect()
    }

    /// The node itself, and then all that may command it.
    pub fn chain_of_command(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        self.lineage(node).chain(self.deputy().filter(|&deputy| deputy != node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amendment, Edit, Settings};

    fn incidents() -> (Authority, Incident, Incident) {
        let (authority, tree) = (Authority::from_seed([1; 32]), Tree::from_shape("2x2x2x2".parse().unwrap()));
        let without = Incident::new(tree, Settings::default(), &authority).unwrap();
        let with = without.founded_with_deputy(&authority);
        (authority, without, with)
    }

    #[test]
    fn the_deputy_stands_by_for_the_top_and_has_all_below_it() {
        let (_, without, with) = incidents();
        let (tree, id) = (&with.tree, |name| with.tree.find(name).unwrap());
        let (ic, ic2, d1) = (id("ic"), id("ic2"), id("d1"));
        assert_eq!((without.tree.find("ic2"), without.fingerprint()), (None, with.fingerprint()));
        assert!(tree.rank(ic) < tree.rank(ic2) && tree.rank(ic2) < tree.rank(d1));
        assert_eq!(
            (tree.standby(d1), tree.parent(ic2), tree.spare_neighbours(ic2).next()),
            (Some(ic2), Some(ic), None)
        );
        assert_eq!(tree.spare_neighbours(ic).next(), None);
        assert_eq!((tree.listed_in(ic2), tree.child_set(ic2)), (tree.listed_in(ic), without.tree.child_set(ic)));
        assert_eq!(tree.units_in(ic2).minus(&tree.units_in(ic)), IdSet::of(ic2.0));
        assert!(tree.contains(ic2, ic) && tree.contains(ic, ic2) && tree.contains(ic2, d1) && !tree.contains(d1, ic2));
        assert!(tree.are_units(&tree.posts()) && !tree.is_device(ic2));
    }

    #[test]
    fn its_key_counts_only_where_there_is_a_deputy() {
        let (authority, without, with) = incidents();
        let deputy = authority.credentials(with.tree.deputy_id());
        let revocation = Amendment::sign(Edit::Revoke(with.tree.find("d1-s1-c1-u1").unwrap()), &deputy);
        assert!(with.owns(&deputy) && revocation.is_genuine(&with));
        assert!(!without.owns(&deputy) && !revocation.is_genuine(&without));
    }
}
