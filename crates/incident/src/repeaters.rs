//! Repeaters: relays on an aircraft, a drone or a hilltop, which carry for whoever has lost the usual way up.
//!
//! A repeater is an added unit with an id of its own kind. Like the deputy it hangs beside the tree. The top is its parent and the
//! deputy its standby, so it dials each post, and it ranks after the last division. But it is no one's child and in no ring, so no
//! roll call, total or wait takes it in. No change can move it or put a named unit under it, and no order of its own counts.

use std::sync::Arc;

use crate::address::Addresses;
use crate::{Act, Authority, Credentials, IdSet, Incident, NodeId, SettingError, Topology, TreeChange};

/// Its tier as people know it, and the `kind` of its row in a roster.
pub const REPEATER: &str = "repeater";

/// One that an incident begins with.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct FirstRepeater {
    pub name: String,
    /// Where it is dialled.
    pub address: Option<Addresses>,
    /// The rate of its uplink.
    pub kbps: Option<f64>,
}

impl Topology {
    /// It goes by the id alone, as news of a repeater can overtake the change that adds it.
    pub fn is_repeater(&self, node: NodeId) -> bool {
        self.repeater_ids().contains(&node.0)
    }

    /// Those that this node knows of, but for the retired.
    pub fn repeaters(&self) -> IdSet {
        let first = self.changes().partition_point(|held| held.change.unit.0 < self.repeater_ids().start);
        let added = self.changes()[first..].iter().filter(|held| held.change.name().is_some());
        added.map(|held| held.change.unit).filter(|&unit| !self.is_retired(unit)).map(|unit| unit.0).collect()
    }

    /// What clients are told.
    pub fn tier_name(&self, node: NodeId) -> &'static str {
        if self.is_repeater(node) { REPEATER } else { self.tier(node).name() }
    }

    /// Whether a node's orders can count at all.
    pub fn may_issue(&self, node: NodeId) -> bool {
        self.is_unit(node) && !self.is_repeater(node)
    }
}

impl Incident {
    /// The same incident with one more repeater, and that one's credentials. It is added just as `ic` would add it, but every node
    /// knows of it from the first.
    pub fn founded_with_repeater(
        &self,
        authority: &Authority,
        name: &str,
        address: Option<String>,
    ) -> (Self, Credentials) {
        let (top, ic) = (self.tree.top(), authority.credentials(self.tree.top()));
        let unit = self.tree.free_repeater_id(top, 0).expect("a roster has fewer rows than there are ids");
        let (act, credentials) = ic.for_new_unit(unit, top, name, address);
        let incident = self.with_first_repeaters([Arc::new(TreeChange::sign(&self.tree, unit, act, &ic, &[]))]);
        let credentials = credentials.to_start_in(&incident.tree);
        (incident, credentials)
    }

    /// The same for each of these, in their order.
    pub fn founded_with_repeaters(&self, authority: &Authority, all: &[FirstRepeater]) -> Result<Self, SettingError> {
        all.iter().try_fold(self.clone(), |incident, FirstRepeater { name, address, kbps }| {
            let (incident, added) =
                incident.founded_with_repeater(authority, name, address.as_ref().map(Addresses::to_string));
            let (ic, rate) = (authority.credentials(self.tree.top()), kbps.map(Act::rate).transpose()?);
            let rate = rate.map(|rate| Arc::new(TreeChange::sign(&incident.tree, added.node, rate, &ic, &[])));
            Ok(incident.with_first_repeaters(rate))
        })
    }

    /// With the changes that a directory lists.
    pub fn with_first_repeaters(&self, changes: impl IntoIterator<Item = Arc<TreeChange>>) -> Self {
        let first_repeaters: Arc<[_]> = self.first_repeaters.iter().cloned().chain(changes).collect();
        Self { tree: self.tree.with_changes(first_repeaters.iter().cloned()), first_repeaters, ..self.clone() }
    }

    /// Those of the first relay of a repeater that the incident began with.
    pub fn repeater_credentials(&self, authority: &Authority, repeater: NodeId) -> Option<Credentials> {
        let name = self.first_repeaters.iter().filter(|change| change.unit == repeater).find_map(|it| it.name())?;
        let top = self.tree.top();
        Some(authority.credentials(top).for_new_unit(repeater, top, name, None).1.to_start_in(&self.tree))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Settings, Tier, Tree};

    fn incidents() -> (Authority, Incident, Incident, Credentials) {
        let (authority, tree) = (Authority::from_seed([1; 32]), Tree::from_shape("2x2x2x2".parse().unwrap()));
        let without = Incident::new(tree, Settings::default(), &authority).unwrap().founded_with_deputy(&authority);
        let (with, credentials) = without.founded_with_repeater(&authority, "Air Attack", None);
        (authority, without, with, credentials)
    }

    #[test]
    fn a_repeater_dials_each_post_and_changes_no_other_units_place() {
        let (authority, without, with, credentials) = incidents();
        let (tree, repeater, top) = (&with.tree, credentials.node, with.tree.top());
        assert_eq!((tree.repeaters(), tree.name(repeater)), (IdSet::of(repeater.0), "Air Attack".to_owned()));
        assert_eq!((tree.code(repeater).as_str(), tree.find_code("nr1")), ("nr1", Some(repeater)));
        assert_eq!(tree.parent(repeater), Some(top));
        assert_eq!(Vec::from_iter(tree.spare_neighbours(repeater)), [tree.deputy_id()]);
        assert!(tree.are_units(&tree.repeaters()) && !tree.is_device(repeater) && tree.listed_in(repeater).is_empty());
        assert_eq!(tree.units_in(top), without.tree.units_in(top));
        assert!(with.founding.units().all(|unit| tree.spare_neighbours(unit).eq(without.tree.spare_neighbours(unit))));
        assert!(with.owns(&credentials) && without.owns(&credentials) && with.fingerprint() == without.fingerprint());
        assert_eq!(with.repeater_credentials(&authority, repeater).unwrap().to_text(), credentials.to_text());
    }

    #[test]
    fn no_change_moves_a_repeater_or_puts_anyone_in_it_but_its_own_berth() {
        let (authority, _, Incident { tree, .. }, credentials) = incidents();
        let (repeater, ic, team) = (credentials.node, authority.credentials(tree.top()), tree.find("d1-s1").unwrap());
        let holds = |unit, act| TreeChange::sign(&tree, unit, act, &ic, &[]).is_well_formed(&tree);
        let new = tree.free_unit_id(tree.top(), Tier::Strike, 0).unwrap();
        assert!(!holds(team, tree.act_to_move(team, repeater)) && !holds(new, Act::add_hosted(repeater)));
        assert!(!holds(new, ic.for_new_unit(new, repeater, "New", None).0));
        assert!(!holds(repeater, tree.act_to_move(repeater, tree.top())) && !holds(repeater, Act::Leaders(Vec::new())));
        assert!(holds(repeater, Act::Address("192.0.2.7:17000".to_owned())));
        let berth = TreeChange::berth(&tree, repeater, &credentials.signing_key());
        assert!(berth.iter().all(|change| change.is_well_formed(&tree)));
        let hosting = tree.with_changes(berth.into_iter().map(Arc::new));
        assert!(hosting.berth_of(repeater).is_some() && hosting.units_in(tree.top()) == tree.units_in(tree.top()));
    }

    #[test]
    fn no_one_waits_for_a_retired_repeater_and_no_directory_brings_it_back() {
        let (authority, _, Incident { tree, .. }, Credentials { node: repeater, .. }) = incidents();
        let act = tree.act_to_retire(IdSet::of(repeater.0), IdSet::default(), false);
        let retirement = Arc::new(TreeChange::sign(&tree, repeater, act, &authority.credentials(tree.top()), &[]));
        let tree = tree.with_changes([retirement.clone()]);
        assert!(retirement.is_well_formed(&tree) && tree.repeaters().is_empty() && tree.leaving().is_empty());
        assert!(tree.changes().iter().all(|held| !tree.is_spent(&held.change)));
    }
}
