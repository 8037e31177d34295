//! Who is whose parent, standby and ancestor. This is all that a node knows of the incident's shape.
//!
//! Three questions that have the same answer in most incidents are kept apart. The *top* is the unit that contains all others.
//! A *post* is a unit that may command all others. The *root* is the highest unit that a node reaches just now, which only its
//! router knows. Likewise `contains` says where a node is, and `may_command` who has authority over it.
//!
//! A topology is a value. The tree that the incident began with is shared, and each topology adds only what has changed since,
//! so the nodes of one process can each have their own.
//!
//! An id is only a name: it says nothing of a node's tier, place or rank. Sets of ids are short on the air because
//! `init` numbers neighbours consecutively, but nothing else may depend on that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::{DEPUTY_NAME, IdSet, Incident, Listing, NodeId, Tier, Tree};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Topology {
    founding: Arc<Tree>,
    /// The present parent of each unit that has another than it began with, from the top down.
    moved: BTreeMap<Rank, NodeId>,
    deputy_key: Option<[u8; 32]>,
}

/// The lower comes first in the chain of command. No two nodes have the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(Tier, NodeId);

const UNIT_TIERS: [Tier; 4] = [Tier::Ic, Tier::Division, Tier::Strike, Tier::Crew];

impl From<Arc<Tree>> for Topology {
    fn from(founding: Arc<Tree>) -> Self {
        Self { founding, moved: BTreeMap::new(), deputy_key: None }
    }
}

impl Incident {
    /// The same incident with another tree. All that is large stays shared.
    pub fn with_tree(&self, tree: Topology) -> Self {
        Self { tree, ..self.clone() }
    }
}

// How it changes.
impl Topology {
    /// With a unit, and all that is below it, under another parent. `None` unless that is a unit of the tier above it.
    pub fn with_move(&self, unit: NodeId, parent: NodeId) -> Option<Self> {
        let first = self.founding.parent(unit).filter(|_| self.is_unit(unit))?;
        let mut tree = (self.tier(parent) == self.tier(first)).then(|| self.clone())?;
        if parent == first {
            tree.moved.remove(&self.rank(unit));
        } else {
            tree.moved.insert(self.rank(unit), parent);
        }
        Some(tree)
    }

    /// With a second command post, whose signatures this key checks.
    pub fn with_deputy(&self, key: [u8; 32]) -> Self {
        Self { deputy_key: Some(key), ..self.clone() }
    }

    /// Corrects for moves the ids that `at_founding` gives of what is in a unit. A lower unit's move overrides a higher one's.
    fn gather(&self, unit: NodeId, at_founding: impl Fn(NodeId) -> Range<u32>) -> IdSet {
        let unit = self.place(unit);
        let mut ids = IdSet::from(at_founding(unit));
        for &Rank(_, moved) in self.moved.keys().filter(|Rank(tier, _)| *tier > self.tier(unit)) {
            if self.contains(unit, moved) {
                ids.insert_run(at_founding(moved));
            } else {
                ids.remove_run(at_founding(moved));
            }
        }
        ids
    }
}

// What a node is.
impl Topology {
    /// The unit that contains all others.
    pub fn top(&self) -> NodeId {
        NodeId::IC
    }

    pub fn is_top(&self, node: NodeId) -> bool {
        node == self.top()
    }

    /// The command posts, which may order anyone and change the roster.
    pub fn posts(&self) -> IdSet {
        self.chain_of_command(self.top()).map(|post| post.0).collect()
    }

    /// The id that is kept for the deputy, whether or not there is one.
    pub fn deputy_id(&self) -> NodeId {
        NodeId(self.founding.device_ids().end)
    }

    pub fn deputy_key(&self) -> Option<&[u8; 32]> {
        self.deputy_key.as_ref()
    }

    pub fn is_post(&self, node: NodeId) -> bool {
        self.is_top(node) || self.is_deputy(node)
    }

    pub fn is_unit(&self, node: NodeId) -> bool {
        self.founding.is_unit(node) || self.is_deputy(node)
    }

    pub fn is_crew(&self, node: NodeId) -> bool {
        self.founding.is_crew(node)
    }

    /// Whether a device has that id, or may be enrolled under it.
    pub fn is_device(&self, node: NodeId) -> bool {
        self.founding.is_device(node)
    }

    /// Whether it has been in the incident from the first, and so needs no enrolment.
    pub fn is_listed(&self, node: NodeId) -> bool {
        node.0 < self.founding.node_count() || self.is_deputy(node)
    }

    /// Whether the id is kept for a device that is enrolled later.
    pub fn is_spare(&self, node: NodeId) -> bool {
        self.founding.is_spare(node)
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.founding.has(node) || self.is_deputy(node)
    }

    pub fn tier(&self, node: NodeId) -> Tier {
        self.founding.tier(self.place(node))
    }

    pub fn rank(&self, node: NodeId) -> Rank {
        Rank(self.tier(node), node)
    }
}

// What is above and beside it.
impl Topology {
    /// A unit's parent, or a device's home crew.
    pub fn parent(&self, node: NodeId) -> Option<NodeId> {
        if self.is_deputy(node) {
            return Some(self.top());
        }
        let moved = if self.moved.is_empty() { None } else { self.moved.get(&self.rank(node)) };
        moved.copied().or_else(|| self.founding.parent(node))
    }

    /// The node itself, then each unit above it. For a device, from its home crew.
    pub fn lineage(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::successors(Some(node), |&node| self.parent(node))
    }

    /// The node of `tier` in this node's lineage.
    pub fn ancestor(&self, node: NodeId, tier: Tier) -> Option<NodeId> {
        self.lineage(node).find(|&above| self.tier(above) == tier)
    }

    /// The strike team that a unit is in, or else the unit itself.
    pub fn team_of(&self, unit: NodeId) -> NodeId {
        self.ancestor(unit, Tier::Strike).unwrap_or(unit)
    }

    /// The division that a unit is in, or else the unit itself.
    pub fn division_of(&self, unit: NodeId) -> NodeId {
        self.ancestor(unit, Tier::Division).unwrap_or(unit)
    }

    /// Whether `node` is `unit` or below it. For a device, by its home crew. Each post contains the other.
    pub fn contains(&self, unit: NodeId, node: NodeId) -> bool {
        let (unit, node) = (self.place(unit), self.place(node));
        if self.moved.is_empty() {
            self.founding.contains(unit, node)
        } else {
            self.lineage(node).any(|above| above == unit)
        }
    }

    /// Whether `unit` may give orders to `node`, and cancel those that `node` gave.
    pub fn may_command(&self, unit: NodeId, node: NodeId) -> bool {
        self.is_post(unit) || self.contains(unit, node)
    }

    /// The next unit under the same parent, round the ring. An only child has none, and the top's is the deputy.
    pub fn ring_next(&self, unit: NodeId) -> Option<NodeId> {
        if self.is_post(unit) {
            return self.deputy().filter(|&deputy| deputy != unit);
        }
        let ring = self.child_set(self.parent(unit).filter(|_| self.is_unit(unit))?);
        let next = ring.iter().find(|&other| other > unit.0).or_else(|| ring.iter().next());
        next.map(NodeId).filter(|&next| next != unit)
    }

    /// The unit that stands by for this one's parent.
    pub fn standby(&self, unit: NodeId) -> Option<NodeId> {
        self.ring_next(self.parent(unit).filter(|_| self.is_unit(unit) && !self.is_post(unit))?)
    }

    /// The units that a unit dials besides its parent. In a ring of two each is the other's next, and the first dials.
    pub fn spare_neighbours(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let ring = self.ring_next(unit).filter(|&next| unit < next || self.ring_next(next) != Some(unit));
        ring.filter(|_| !self.is_post(unit)).into_iter().chain(self.standby(unit))
    }
}

// What is below it.
impl Topology {
    /// A unit's child units, or a crew's home devices.
    pub fn children(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        self.child_set(unit).iter().map(NodeId).collect::<Vec<_>>().into_iter()
    }

    pub fn child_set(&self, unit: NodeId) -> IdSet {
        let Some(&tier) = Tier::ALL.get(self.tier(unit) as usize + 1) else { return IdSet::default() };
        self.gather(unit, |unit| self.founding.ids_below(unit, tier))
    }

    /// The unit and all the units below it. Neither post is below the other.
    pub fn units_in(&self, unit: NodeId) -> IdSet {
        if self.is_deputy(unit) {
            return IdSet::union([self.units_in(self.top()).minus(&self.posts()), IdSet::of(unit.0)]);
        }
        if self.moved.is_empty() {
            return UNIT_TIERS.iter().map(|&tier| self.founding.ids_below(unit, tier)).collect();
        }
        IdSet::union(UNIT_TIERS.map(|tier| self.units_of_tier(unit, tier)))
    }

    /// The units of one tier among those.
    pub fn units_of_tier(&self, unit: NodeId, tier: Tier) -> IdSet {
        self.gather(unit, |unit| self.founding.ids_below(unit, tier))
    }

    /// The listed devices whose home crews are in the unit.
    pub fn listed_in(&self, unit: NodeId) -> IdSet {
        self.gather(unit, |unit| self.founding.ids_below(unit, Tier::Device))
    }

    /// The ids that the unit's crews keep for devices that are enrolled later.
    pub fn spares_in(&self, unit: NodeId) -> IdSet {
        self.gather(unit, |unit| self.founding.spare_ids(unit))
    }

    /// Every id that a device can have.
    pub fn devices(&self) -> IdSet {
        self.founding.device_ids().into()
    }

    pub fn are_units(&self, ids: &IdSet) -> bool {
        self.are_founders_or_deputy(ids, 0..self.founding.unit_count())
    }

    pub fn are_devices(&self, ids: &IdSet) -> bool {
        ids.is_within(self.founding.device_ids())
    }

    pub fn are_nodes(&self, ids: &IdSet) -> bool {
        self.are_founders_or_deputy(ids, 0..self.founding.device_ids().end)
    }

    fn are_founders_or_deputy(&self, ids: &IdSet, founders: Range<u32>) -> bool {
        ids.is_within(founders.clone()) || ids.minus(&self.posts()).is_within(founders)
    }
}

// What it is called.
impl Topology {
    pub fn listing(&self, node: NodeId) -> Option<Listing<'_>> {
        self.founding.listing(node)
    }

    /// A listed node, by its name.
    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.founding.find(name).or_else(|| self.deputy().filter(|_| name.eq_ignore_ascii_case(DEPUTY_NAME)))
    }

    /// A name for ids, such as `d1-s2-c3`, that needs no escaping in a URL or a shell. No move changes it.
    pub fn code(&self, node: NodeId) -> String {
        if self.is_deputy(node) { DEPUTY_NAME.to_owned() } else { self.founding.code(node) }
    }

    pub fn find_code(&self, code: &str) -> Option<NodeId> {
        if code == DEPUTY_NAME { self.deputy() } else { self.founding.find_code(code) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sets are worked out from the numbering, and `parent` is what they must agree with.
    fn assert_sets_agree_with_parents(tree: &Topology) {
        let founding = &tree.founding;
        let all = || (0..founding.device_ids().end).map(NodeId);
        for unit in founding.units() {
            let inside = |is_wanted: &dyn Fn(NodeId) -> bool| -> IdSet {
                let below = all().filter(|&node| tree.lineage(node).any(|above| above == unit));
                below.filter(|&node| is_wanted(node)).map(|node| node.0).collect()
            };
            assert_eq!(tree.units_in(unit), inside(&|node| tree.is_unit(node)));
            assert_eq!(tree.units_of_tier(unit, Tier::Crew), inside(&|node| tree.is_crew(node)));
            assert_eq!(tree.listed_in(unit), inside(&|node| tree.is_device(node) && tree.is_listed(node)));
            assert_eq!(tree.spares_in(unit), inside(&|node| !tree.is_listed(node)));
            assert_eq!(tree.child_set(unit), inside(&|node| tree.is_listed(node) && tree.parent(node) == Some(unit)));
            let ring = std::iter::successors(tree.ring_next(unit), |&last| tree.ring_next(last));
            let others = tree.parent(unit).map(|parent| tree.child_set(parent).minus(&IdSet::of(unit.0)));
            let passed: IdSet = ring.take_while(|&other| other != unit).map(|other| other.0).collect();
            assert_eq!(passed, others.unwrap_or_default());
            assert!(tree.lineage(unit).map(|above| tree.rank(above)).is_sorted_by(|lower, higher| lower > higher));
        }
        let units = tree.units_in(tree.top());
        assert!(tree.are_units(&units) && !tree.are_devices(&units) && !tree.are_units(&tree.devices()));
        assert!(tree.are_nodes(&tree.devices()) && !tree.are_nodes(&IdSet::of(founding.device_ids().end)));
    }

    fn uneven() -> Topology {
        let mut sizes = [2, 3, 1].into_iter().cycle();
        Arc::new(Tree::from_fan_outs(|_| sizes.next().unwrap())).into()
    }

    #[test]
    fn every_set_agrees_with_the_parents_after_any_moves() {
        let mut tree = uneven();
        assert_sets_agree_with_parents(&tree);
        let units = tree.founding.unit_count();
        // Strides that are prime to the number of units mix the tiers, and leave some units empty.
        let pairs = (0..units * units).map(|turn| (NodeId(turn * 7 % units), NodeId(turn * 11 / units % units)));
        for (unit, parent) in pairs {
            let Some(moved) = tree.with_move(unit, parent) else { continue };
            assert_eq!((moved.parent(unit), moved.code(unit)), (Some(parent), tree.code(unit)));
            tree = moved;
            assert_sets_agree_with_parents(&tree);
        }
        assert!(tree.moved.len() > 3);
    }

    #[test]
    fn a_unit_moves_only_within_its_tier_and_a_move_back_leaves_no_trace() {
        let tree = uneven();
        let id = |name| tree.find(name).unwrap();
        for (unit, parent) in [("ic", "ic"), ("d1-s1", "ic"), ("d1-s1", "d1-s2"), ("d1-s1-c1-u1", "d1-s1-c2")] {
            assert_eq!(tree.with_move(id(unit), id(parent)), None, "{unit} under {parent}");
        }
        let moved = tree.with_move(id("d1-s1"), id("d2")).unwrap();
        assert!(moved.may_command(id("d2"), id("d1-s1-c1")) && !moved.may_command(id("d1"), id("d1-s1-c1")));
        assert_eq!(moved.with_move(id("d1-s1"), id("d1")), Some(tree));
    }

    #[test]
    fn at_first_the_rings_are_those_that_the_links_are_laid_by() {
        let tree = uneven();
        for node in tree.founding.nodes() {
            assert!(tree.spare_neighbours(node).eq(tree.founding.spare_neighbours(node)));
        }
    }
}
