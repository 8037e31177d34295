//! The hosted units that a host adds by itself, to serve a radio that reaches no crew.
//!
//! They have no devices, and their ids follow from the host's. So a captured relay gains nothing by signing them, and they stay
//! valid after its theft. A post's addition of the same id takes their place.

use ed25519_dalek::SigningKey;

use super::Topology;
use crate::{Act, NodeId, Tier, TreeChange};

/// How many ids each may have. At the end of a season, about one in twelve is taken.
const CHOICES: usize = 4;
/// It marks such an addition. It is the curve's neutral point, under which no signature holds.
const KEY: [u8; 32] = {
    let mut key = [0; 32];
    key[0] = 1;
    key
};

impl Topology {
    /// Its last hosted crew, whoever has added that.
    pub fn berth_of(&self, host: NodeId) -> Option<NodeId> {
        self.hosted_by(host).into_iter().rfind(|&unit| self.is_crew(unit))
    }

    pub(super) fn berth_ids(&self, above: NodeId) -> impl Iterator<Item = NodeId> {
        let tier = self.tier(above).below().filter(|&tier| tier <= Tier::Crew);
        tier.into_iter().flat_map(move |tier| self.hosted_ids(above, tier).take(CHOICES))
    }

    /// Whether the berth of `above` may have this unit under this parent. It goes by ids alone.
    pub(crate) fn fits_berth(&self, above: NodeId, unit: NodeId, parent: NodeId) -> bool {
        self.berth_ids(above).any(|id| (id, self.place(above)) == (unit, parent) || self.fits_berth(id, unit, parent))
    }
}

impl TreeChange {
    /// The additions that give a host a crew, unless it has one.
    pub fn berth(tree: &Topology, host: NodeId, relay: &SigningKey) -> Vec<Self> {
        let (mut above, mut additions) = (host, Vec::new());
        while !tree.is_hosted(host)
            && tree.berth_of(host).is_none()
            && let Some(unit) = tree.berth_ids(above).find(|&id| tree.is_unused(id) || tree.host_of(id) == host)
        {
            let act = Act::Add { parent: tree.place(above), name: String::new(), key: KEY, address: None };
            let unsigned = Self { unit, by: host, act, seen: Vec::new(), signature: [0; 64].into() };
            additions.extend(tree.is_unused(unit).then(|| unsigned.signed_with(relay, &[])));
            above = unit;
        }
        additions
    }

    pub fn adds_to_berth(&self) -> bool {
        matches!(&self.act, Act::Add { name, key: KEY, address: None, .. } if name.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Authority, IdSet, Incident, Settings, Tree};

    /// With the additions of the first division's berth.
    fn incident() -> (Authority, Incident, Vec<Arc<TreeChange>>) {
        let (authority, tree) = (Authority::from_seed([1; 32]), Tree::from_shape("2x1x1x1".parse().unwrap()));
        let incident = Incident::new(tree, Settings::default(), &authority).unwrap();
        let host = incident.tree.find("d1").unwrap();
        let berth = TreeChange::berth(&incident.tree, host, &authority.credentials(host).signing_key());
        (authority, incident, berth.into_iter().map(Arc::new).collect())
    }

    #[test]
    fn a_relay_can_add_its_own_berth_and_no_other_unit() {
        let (authority, incident, berth) = incident();
        let (team, d2) = (&*berth[0], incident.tree.find("d2").unwrap());
        let holds = |signer, change: TreeChange| {
            let change = change.signed_with(&authority.credentials(signer).signing_key(), &[]);
            change.is_well_formed(&incident.tree) && change.is_genuine(&incident)
        };
        let add = |parent, name: &str| Act::Add { parent, name: name.to_owned(), key: KEY, address: None };
        assert!(berth.iter().all(|change| holds(team.by, TreeChange::clone(change))));
        assert!(!holds(d2, team.clone()));
        assert!(!holds(team.by, TreeChange { unit: NodeId(team.unit.0 + 1), ..team.clone() }));
        assert!(!holds(team.by, TreeChange { act: add(d2, ""), ..team.clone() }));
        assert!(!holds(team.by, TreeChange { act: add(team.by, "Named"), ..team.clone() }));
    }

    #[test]
    fn a_berth_gives_way_to_a_post_that_had_not_heard_of_it() {
        let (authority, Incident { tree, .. }, berth) = incident();
        let (post, host, crew) = (authority.credentials(NodeId::IC), berth[0].by, berth[1].unit);
        let after = |unit, act| {
            let change = Arc::new(TreeChange::sign(&tree, unit, act, &post, &[]));
            let merged = tree.with_changes(berth.clone()).with_changes([change.clone()]);
            assert_eq!(merged, tree.with_changes([change]).with_changes(berth.clone()));
            merged
        };
        assert_eq!(tree.with_changes(berth.clone()).berth_of(host), Some(crew));
        assert!(!after(crew, post.for_new_unit(crew, tree.find("d2-s1").unwrap(), "New", None).0).is_hosted(crew));
        let retired = after(host, tree.act_to_retire(tree.units_in(host), IdSet::default(), false));
        assert!(retired.is_retired(crew) && !retired.leaving().contains(crew.0));
    }
}
