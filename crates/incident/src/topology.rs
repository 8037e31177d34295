//! Who is whose parent, standby and ancestor. This is all that a node knows of the incident's shape.
//!
//! Three questions that have the same answer in most incidents are kept apart. The *top* is the unit that contains all others.
//! A *post* is a unit that may command all others. The *root* is the highest unit that a node reaches just now, which only its
//! router knows. Likewise `contains` says where a node is, and `may_command` who has authority over it.
//!
//! A topology is a value. The tree that the incident began with is shared, and each topology adds only what has changed since,
//! so the nodes of one process can each have their own.
//!
//! An id is only a name: it says nothing of a node's place or rank. Sets of ids are short on the air because neighbours are
//! numbered consecutively, but nothing outside this module may depend on that.

mod berths;
mod changes;
mod departures;
mod following;
mod gone;
mod hosting;
mod ids;
mod overlay;
mod pool;
mod relays;
mod rulings;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use following::Addressed;
pub use overlay::Held;
use overlay::{Overlay, among};

use crate::{DEPUTY_NAME, IdSet, Incident, Listing, NodeId, PublicKeys, Tier, Tree};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Topology {
    founding: Arc<Tree>,
    overlay: Arc<Overlay>,
    void: Arc<Vec<Held>>,
    /// `None` for a tree that is of no incident, in which no change is void.
    keys: Option<Arc<PublicKeys>>,
    pool: Arc<pool::Pool>,
    deputy_key: Option<[u8; 32]>,
}

/// The lower comes first in the chain of command. No two nodes have the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(Tier, NodeId);

impl Tier {
    pub fn above(self) -> Option<Self> {
        Self::ALL.into_iter().find(|above| above.below() == Some(self))
    }

    pub fn below(self) -> Option<Self> {
        Self::ALL.get(self as usize + 1).copied()
    }
}

impl From<Arc<Tree>> for Topology {
    fn from(founding: Arc<Tree>) -> Self {
        let (overlay, void, pool) = Default::default();
        Self { founding, overlay, void, keys: None, pool, deputy_key: None }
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
    /// With a second command post, whose signatures this key checks.
    pub fn with_deputy(&self, key: [u8; 32]) -> Self {
        Self { deputy_key: Some(key), ..self.clone() }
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
        self.founding.deputy_id()
    }

    /// `None` until there is one.
    pub fn deputy(&self) -> Option<NodeId> {
        (self.deputy_key.is_some() || self.overlay.adds_deputy).then(|| self.deputy_id())
    }

    /// That of a deputy which the incident began with.
    pub fn deputy_key(&self) -> Option<&[u8; 32]> {
        self.deputy_key.as_ref()
    }

    pub fn is_post(&self, node: NodeId) -> bool {
        self.is_top(node) || self.is_deputy(node)
    }

    pub fn is_unit(&self, node: NodeId) -> bool {
        self.founding.is_unit(node) || self.is_deputy(node) || self.is_added(node)
    }

    pub fn is_crew(&self, node: NodeId) -> bool {
        self.tier(node) == Tier::Crew
    }

    /// Whether a device has that id, or may be enrolled under it.
    pub fn is_device(&self, node: NodeId) -> bool {
        self.founding.is_device(node) || self.added_device_ids().contains(&node.0)
    }

    /// Whether it needs no enrolment, as it is a unit or has been in the incident from the first.
    pub fn is_listed(&self, node: NodeId) -> bool {
        node.0 < self.founding.node_count() || self.is_unit(node)
    }

    /// Whether the id is kept for a device that is enrolled later.
    pub fn is_spare(&self, node: NodeId) -> bool {
        self.founding.is_spare(node) || self.added_device_ids().contains(&node.0)
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.is_device(node) || self.is_unit(node)
    }

    pub fn tier(&self, node: NodeId) -> Tier {
        match self.founding.tier(node) {
            Tier::Device if self.is_deputy(node) => Tier::Ic,
            Tier::Device => self.added_tier(node).unwrap_or(Tier::Device),
            tier => tier,
        }
    }

    pub fn rank(&self, node: NodeId) -> Rank {
        Rank(self.tier(node), node)
    }
}

// What is above and beside it.
impl Topology {
    /// A unit's parent, or a device's home crew. An added unit counts as under the top until the news of it has come.
    pub fn parent(&self, node: NodeId) -> Option<NodeId> {
        match among(&self.overlay.parents, node.0..node.0.saturating_add(1)).next() {
            None if self.founding.has(node) => self.founding.parent(node),
            None => self.added_home(node).or(Some(self.top())),
            parent => parent,
        }
    }

    /// Whether every unit in a node's lineage is known.
    pub fn is_placed(&self, node: NodeId) -> bool {
        self.is_as_founded(node) || self.lineage(node).count() > self.tier(node) as usize
    }

    fn is_as_founded(&self, node: NodeId) -> bool {
        self.overlay.parents.is_empty() && self.founding.has(node)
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
        if self.is_as_founded(node) {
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
    ///
    /// A retired unit is no one's next. One that is moved keeps its old place until it has saved the move, as its links do.
    /// A hosted unit is in no ring. Whoever stands by for its host does so for it, unless it is a crew. Nor is a repeater in one.
    pub fn ring_next(&self, unit: NodeId) -> Option<NodeId> {
        if self.is_post(unit) {
            return self.deputy().filter(|&deputy| deputy != unit);
        }
        if self.is_hosted(unit) {
            return self.ring_next(self.host_of(unit)).filter(|_| !self.is_crew(unit));
        }
        let parent = self.parent_on_ground(unit).filter(|_| self.is_unit(unit) && !self.is_repeater(unit))?;
        let mut ring = self.child_set(parent);
        for &(moved, from) in &self.overlay.in_transit {
            if from == parent { _ = ring.insert(moved.0) } else { ring.remove(moved.0) }
        }
        let ring = ring.minus(self.retired());
        let named = || ring.iter().filter(|&other| !self.is_hosted(NodeId(other)));
        let next = named().find(|&other| other > unit.0).or_else(|| named().next());
        next.map(NodeId).filter(|&next| next != unit)
    }

    /// The unit that stands by for this one's parent.
    pub fn standby(&self, unit: NodeId) -> Option<NodeId> {
        self.ring_next(self.parent(unit).filter(|_| self.is_unit(unit) && !self.is_post(unit))?)
    }

    /// The units that a unit dials besides its parent. In a ring of two each is the other's next, and the first dials.
    /// A hosted unit has none, but for the deputy's division, which has the deputy.
    pub fn spare_neighbours(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let ring = self.ring_next(unit).filter(|&next| unit < next || self.ring_next(next) != Some(unit));
        let host = self.host_of(unit);
        let spares = ring.filter(|_| !self.is_post(unit)).into_iter().chain(self.standby(unit));
        spares.filter(move |&spare| host == unit || host == spare)
    }
}

// What is below it.
impl Topology {
    /// A unit's child units, or a crew's home devices.
    pub fn children(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        self.child_set(unit).iter().map(NodeId).collect::<Vec<_>>().into_iter()
    }

    pub fn child_set(&self, unit: NodeId) -> IdSet {
        if self.is_unit(unit) { self.children_of(&IdSet::of(self.place(unit).0)) } else { IdSet::default() }
    }

    /// For units of one tier.
    fn children_of(&self, units: &IdSet) -> IdSet {
        let Self { founding, overlay, .. } = self;
        let ids = |unit| founding.child_ids(NodeId(unit));
        let founders = units.runs_meeting(0..founding.unit_count());
        let mut children: IdSet = founders.map(|run| ids(run.start).start..ids(run.end - 1).end).collect();
        if !overlay.parents.is_empty() {
            let mut placed =
                Vec::from_iter(units.runs().flat_map(|run| among(&overlay.children, run)).map(|child| child.0));
            placed.sort_unstable();
            children = IdSet::union([children.minus(&overlay.placed), placed.into_iter().collect()]);
        }
        children
    }

    /// The unit and all the units below it, the retired too. Neither post is below the other.
    pub fn units_in(&self, unit: NodeId) -> IdSet {
        let below = (self.tier(unit) as usize + 1..Tier::Device as usize).map(|tier| Tier::ALL[tier]);
        let own = self.is_unit(unit).then(|| IdSet::of(unit.0));
        IdSet::union(own.into_iter().chain(below.map(|tier| self.units_of_tier(unit, tier))))
    }

    /// The units of one tier among those.
    pub fn units_of_tier(&self, unit: NodeId, tier: Tier) -> IdSet {
        let (unit, depth) = (self.place(unit), (tier as usize).checked_sub(self.tier(unit) as usize));
        if self.is_as_founded(unit) || (self.is_top(unit) && tier == Tier::Device) {
            return self.founding.ids_below(unit, tier).into();
        }
        depth.map(|depth| (0..depth).fold(IdSet::of(unit.0), |units, _| self.children_of(&units))).unwrap_or_default()
    }

    /// The listed devices whose home crews are in the unit.
    pub fn listed_in(&self, unit: NodeId) -> IdSet {
        self.units_of_tier(unit, Tier::Device)
    }

    /// The ids that the unit's crews keep for devices that are enrolled later.
    pub fn spares_in(&self, unit: NodeId) -> IdSet {
        if self.is_post(unit) {
            return [self.founding.spare_ids(self.top()), self.added_device_ids()].into_iter().collect();
        }
        self.units_of_tier(unit, Tier::Crew).runs().map(|crews| self.spares_of(crews)).collect()
    }

    /// Every id that a device can have.
    pub fn devices(&self) -> IdSet {
        [self.founding.device_ids(), self.added_device_ids()].into_iter().collect()
    }

    pub fn are_units(&self, ids: &IdSet) -> bool {
        let units =
            || [0..self.founding.unit_count(), self.added_unit_ids(), self.repeater_ids()].into_iter().collect();
        ids.is_within(0..self.founding.unit_count())
            || ids.minus(&IdSet::of(self.deputy_id().0)).minus(&units()).is_empty()
    }

    pub fn are_devices(&self, ids: &IdSet) -> bool {
        ids.is_within(self.founding.device_ids()) || ids.minus(&self.devices()).is_empty()
    }

    pub fn are_nodes(&self, ids: &IdSet) -> bool {
        self.are_units(&ids.minus(&self.devices()))
    }
}

// What it is called.
impl Topology {
    /// A hosted unit has its host's.
    pub fn listing(&self, node: NodeId) -> Option<Listing<'_>> {
        let node = self.host_of(node);
        if self.is_added(node) {
            let name = self.changes_of(node).find_map(|change| change.name())?;
            return Some(Listing { name, kind: "", capabilities: Default::default() });
        }
        self.founding.listing(node)
    }

    /// An enrolled device has only its code here.
    pub fn name(&self, node: NodeId) -> String {
        self.listing(node).map_or_else(|| self.code(self.host_of(node)), |listing| listing.name.to_owned())
    }

    /// A founder or the deputy, by its name.
    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.founding.find(name).or_else(|| self.deputy().filter(|_| name.eq_ignore_ascii_case(DEPUTY_NAME)))
    }

    /// A name for ids, such as `d1-s2-c3`, that needs no escaping in a URL or a shell. No move changes it.
    pub fn code(&self, node: NodeId) -> String {
        self.added_code(node).unwrap_or_else(|| self.founding.code(node))
    }

    pub fn find_code(&self, code: &str) -> Option<NodeId> {
        if code == DEPUTY_NAME {
            self.deputy()
        } else {
            self.founding.find_code(code).or_else(|| self.find_added_code(code))
        }
    }
}
