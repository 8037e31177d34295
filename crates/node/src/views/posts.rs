//! What a node says of the two command posts, where there is a deputy.

use echelon_api::{Doubt, Partial, Superior};
use echelon_incident::NodeId;

use super::View;

impl View<'_> {
    pub(super) fn posts(&self) -> Vec<Superior> {
        let tree = &self.incident.tree;
        let post = |id: u32| Superior { unit: self.name(NodeId(id)), in_reach: self.replica.reach().contains(id) };
        tree.posts().iter().filter(|_| tree.deputy().is_some()).map(post).collect()
    }

    /// On the deputy, which gets events through `ic` and may have lost some with it.
    pub(super) fn sight_of_events(&self) -> Option<Partial> {
        let tree = &self.incident.tree;
        let ic = tree.is_deputy(self.me).then(|| vec![self.name(tree.top())])?;
        if self.peers.live_upstreams().next().is_none() {
            return Some(Partial { out_of_reach: ic, ..Partial::default() });
        }
        let has_compared = self.progress.late_copies.has_compared && self.progress.caught_up.contains(tree.top().0);
        (!has_compared || self.progress.late_copies.for_deputy).then(|| Partial { behind: ic, ..Partial::default() })
    }

    /// On a post that has no path to the other. One that is still starting has had no time to find it.
    pub(super) fn doubt_of_other_post(&self) -> Option<Doubt> {
        let is_silent = |post: &NodeId| self.progress.ready && !self.replica.reach().contains(post.0);
        let name = self.name(self.incident.tree.other_post(self.me).filter(is_silent)?);
        let text = format!(
            "{name} is silent. If it is only cut off, it may be giving orders that this post can't see. This post can order \
             everyone whom it reaches."
        );
        Some(Doubt::new("post_silent", text).about([name]))
    }
}
