//! What a node says of the two command posts, where there is a deputy.

use echelon_api::{Doubt, Superior};
use echelon_incident::NodeId;

use super::View;

impl View<'_> {
    pub(super) fn posts(&self) -> Vec<Superior> {
        let tree = &self.incident.tree;
        let post = |id: u32| Superior { unit: self.name(NodeId(id)), in_reach: self.replica.reach().contains(id) };
        tree.posts().iter().filter(|_| tree.deputy().is_some()).map(post).collect()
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
