//! The certificates that this node's TAK gateway must shut out.

use std::collections::BTreeSet;

use echelon_api::{Bans, Doubt};
use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use super::View;

const UNCHECKED: &str = "This node has heard no unit since it started, so it may lack bans that its disk has lost. \
    Count no certificate as good until it has.";
const UNCONFIRMED: &str = "Since it started, this node has not heard some units, which may hold a ban that the others have lost. \
    A certificate that is not listed may yet be revoked.";

impl View<'_> {
    pub(super) fn bans(&self) -> Bans {
        let amendments = &self.replica.amendments;
        let bans = amendments.with_replaced(self.me).flat_map(|node| amendments.bans_by(node));
        let certificates: BTreeSet<_> = bans.map(|(_, ban)| hex::encode(ban.fingerprint)).collect();
        let tree = &self.incident.tree;
        let units = IdSet::union([tree.units_in(tree.top()), tree.posts()]);
        let elsewhere = || units.iter().map(NodeId).filter(|&unit| !tree.share_a_machine(unit, self.me));
        // A post that serves every radio itself has no one to hear.
        let has_heard_any =
            elsewhere().any(|unit| self.progress.heard.has(unit)) || elsewhere().all(|unit| tree.is_retired(unit));
        let doubt = match self.unheard(self.me) {
            _ if !has_heard_any => Some(Doubt::new("bans_unchecked", UNCHECKED)),
            unheard if unheard.is_empty() => None,
            unheard => Some(Doubt::new("bans_unconfirmed", UNCONFIRMED).about(unheard)),
        };
        Bans {
            certificates: Vec::from_iter(certificates),
            doubts: doubt.into_iter().chain(self.doubts_of_store()).collect(),
        }
    }
}
