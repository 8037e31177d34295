//! The bench's own tree, as it stands on the ground at one moment.
//!
//! Every node that a run will ever have gets its *slot* in advance: an id, a name and a tier, none of which changes. So
//! tables by id hold for the whole run, and only a unit's parent, and whether a node exists, depend on time. Slots go
//! breadth first by where each node is born, with the deputy right after `ic`. With no deputy and no additions they are the
//! ids that `init` gives. Otherwise a driver has to map them to the nodes' own, which it can do by name.
//!
//! Repeaters are no part of the tree. They are *stations* and *relays* but not nodes or units, and have the last slots.
//!
//! `ic` is three things, which the deputy sets apart:
//!
//! | | is |
//! | --- | --- |
//! | [`TOP`] | the unit that has everyone in it, and that an order to everyone names |
//! | [a post](Chart::is_post) | a node that commands the top: `ic`, or `ic2`, which has no one in it |
//! | [the post in charge](Chart::post_in_charge) | where measures are taken |

mod changes;
mod repeaters;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use echelon_incident::{NodeId, Shape, Tier, Tree};

pub use changes::{Addition, Groundwork, TreeChange};

pub const TOP: NodeId = NodeId::IC;
pub const DEPUTY_NAME: &str = "ic2";
const DEPUTY: NodeId = NodeId(1);

/// A copy is cheap, as it shares the slots.
#[derive(Debug, Clone)]
pub struct Chart {
    /// Every node but the deputy, under the unit in which it is born.
    births: Arc<Tree>,
    has_deputy: bool,
    repeaters: u32,
    /// For each node that is added, the highest unit of those that come with it.
    added: Arc<BTreeMap<NodeId, NodeId>>,
    /// Those that have yet to come, and those that have gone.
    absent: BTreeSet<NodeId>,
    /// The parents of the units that have moved.
    moved: BTreeMap<NodeId, NodeId>,
    /// For a moved unit that still has links to former parents: those, with the earliest first.
    old_parents: BTreeMap<NodeId, Vec<NodeId>>,
    /// The id and the code that a post has given to each added unit.
    numbers: BTreeMap<NodeId, (u32, Arc<str>)>,
}

/// A tree that stays as it was founded.
impl From<Tree> for Chart {
    fn from(tree: Tree) -> Self {
        let (added, absent, moved, old_parents, numbers) = Default::default();
        Self { births: Arc::new(tree), has_deputy: false, repeaters: 0, added, absent, moved, old_parents, numbers }
    }
}

/// The tree with one more unit, as the last child of `parent`.
fn grown(tree: &Tree, parent: NodeId, shape: &[u32]) -> Tree {
    #[derive(Clone)]
    enum Unit<'a> {
        Old(NodeId),
        New(&'a [u32]),
    }
    let mut queue = VecDeque::from([Unit::Old(TOP)]);
    Tree::from_fan_outs(|_| {
        let children: Vec<_> = match queue.pop_front().expect("each unit was queued by its parent") {
            Unit::Old(unit) => {
                tree.children(unit).map(Unit::Old).chain((unit == parent).then_some(Unit::New(shape))).collect()
            }
            Unit::New(shape) => vec![Unit::New(&shape[1..]); shape[0] as usize],
        };
        queue.extend(children.iter().cloned());
        children.len() as u32
    })
}

/// What is fixed for a whole run.
impl Chart {
    /// As a run begins, with a slot for each node of `additions`. Those may go under units that earlier ones add.
    pub fn new(shape: Shape, has_deputy: bool, additions: &[Addition]) -> Result<Self, String> {
        let (mut births, mut heads) = (Tree::from_shape(shape), BTreeSet::new());
        for addition in additions {
            births = grown(&births, addition.parent_in(&births)?, &addition.shape);
            let parent = births.find(&addition.parent).expect("a tree that grows keeps its names");
            heads.extend(births.children(parent).last().map(|unit| births.name(unit)));
        }
        let mut chart = Self::founded(births, has_deputy);
        let heads: BTreeSet<_> = heads.iter().filter_map(|name| chart.find(name)).collect();
        let head_of = |node| Some((node, chart.lineage(node).find(|above| heads.contains(above))?));
        chart.added = Arc::new(chart.nodes().filter_map(head_of).collect());
        chart.absent = chart.added.keys().copied().collect();
        Ok(chart)
    }

    /// The same for a tree that nothing is to be added to.
    pub fn founded(tree: Tree, has_deputy: bool) -> Self {
        let chart = Self { has_deputy, ..Self::from(tree) };
        // They have no process of their own.
        let absent = chart.units().filter(|&unit| chart.births.is_hosted(chart.born(unit))).collect();
        Self { absent, ..chart }
    }

    fn slot(&self, born: NodeId) -> NodeId {
        NodeId(born.0 + u32::from(self.has_deputy && born != TOP))
    }

    /// Both posts give the top, and so does a repeater.
    fn born(&self, slot: NodeId) -> NodeId {
        if self.is_repeater(slot) {
            return TOP;
        }
        NodeId(slot.0 - u32::from(self.has_deputy && slot != TOP))
    }

    fn slots(&self, born: Range<u32>) -> Range<u32> {
        self.slot(NodeId(born.start)).0..self.slot(NodeId(born.end)).0
    }

    pub fn node_count(&self) -> u32 {
        self.births.node_count() + u32::from(self.has_deputy)
    }

    /// Units come before devices.
    pub fn unit_count(&self) -> u32 {
        self.births.unit_count() + u32::from(self.has_deputy)
    }

    /// Every slot, whether or not its node exists. So do the next three.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.node_count()).map(NodeId)
    }

    pub fn units(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.unit_count()).map(NodeId)
    }

    pub fn devices(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.ids(Tier::Device).map(NodeId)
    }

    pub fn ids(&self, tier: Tier) -> Range<u32> {
        self.slots(self.births.ids_below(TOP, tier))
    }

    /// A repeater stands as high as a division.
    pub fn tier(&self, node: NodeId) -> Tier {
        if self.is_repeater(node) { Tier::Division } else { self.births.tier(self.born(node)) }
    }

    pub fn is_unit(&self, node: NodeId) -> bool {
        node.0 < self.unit_count()
    }

    pub fn is_device(&self, node: NodeId) -> bool {
        !self.is_unit(node) && !self.is_repeater(node)
    }

    pub fn is_crew(&self, node: NodeId) -> bool {
        self.tier(node) == Tier::Crew
    }

    pub fn is_post(&self, node: NodeId) -> bool {
        self.tier(node) == Tier::Ic
    }

    pub fn deputy(&self) -> Option<NodeId> {
        self.has_deputy.then_some(DEPUTY)
    }

    pub fn posts(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.ids(Tier::Ic).map(NodeId)
    }

    pub fn post_in_charge(&self, ic_is_dead: bool) -> NodeId {
        self.deputy().filter(|_| ic_is_dead).unwrap_or(TOP)
    }

    /// What a node commands, and what its reads are about by default: itself, or the top if it is a post.
    pub fn scope(&self, node: NodeId) -> NodeId {
        if self.deputy() == Some(node) { TOP } else { node }
    }

    /// Whether its nodes have a roster's names and capabilities.
    pub fn is_listed(&self) -> bool {
        self.births.listings().is_some()
    }

    pub fn name(&self, node: NodeId) -> String {
        match self.repeater_name(node) {
            Some(name) => name,
            None if self.deputy() == Some(node) => DEPUTY_NAME.to_owned(),
            None => self.births.name(self.born(node)),
        }
    }

    /// An added unit is found by its code too, as a node may hear of it before it has its name.
    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.births
            .find(name)
            .map(|born| self.slot(born))
            .or(self.deputy().filter(|_| name == DEPUTY_NAME))
            .or_else(|| self.repeaters().find(|&repeater| self.name(repeater) == name))
            .or_else(|| self.added_by_code(name))
    }

    /// The crew in which the radio of this code was enrolled, if it is the code of an enrolled radio.
    pub fn crew_of_code(&self, code: &str) -> Option<NodeId> {
        if let Some(radio) = self.births.find_code(code) {
            return self.births.parent(radio).filter(|_| self.births.is_spare(radio)).map(|crew| self.slot(crew));
        }
        self.added_by_code(code.split_once("-x")?.0).filter(|&crew| self.is_crew(crew))
    }

    pub fn added_by_code(&self, code: &str) -> Option<NodeId> {
        self.numbers.iter().find(|(_, (_, given))| **given == *code).map(|(&unit, _)| unit)
    }

    /// The unit in which a node is born. A post has none.
    pub fn home(&self, node: NodeId) -> Option<NodeId> {
        self.births.parent(self.born(node)).map(|home| self.slot(home))
    }

    /// The slots of those that are born in a unit.
    pub fn natives(&self, unit: NodeId) -> impl DoubleEndedIterator<Item = NodeId> + use<> {
        let born = if self.deputy() == Some(unit) || self.is_repeater(unit) {
            0..0
        } else {
            self.births.child_ids(self.born(unit))
        };
        self.slots(born).map(NodeId)
    }

    /// The unit whose addition brings this node. `None` for one that is there from the start.
    pub fn added_with(&self, node: NodeId) -> Option<NodeId> {
        self.added.get(&node).copied()
    }

    /// All that a unit's addition brings, from the top down.
    pub fn newcomers(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        self.added.iter().filter(move |&(_, &head)| head == unit).map(|(&node, _)| node)
    }
}

/// What depends on time. A device counts as in its home crew.
impl Chart {
    pub fn exists(&self, node: NodeId) -> bool {
        !self.absent.contains(&node)
    }

    /// One that does not exist has the parent that it will have, or had last.
    pub fn parent(&self, node: NodeId) -> Option<NodeId> {
        self.moved.get(&node).copied().or_else(|| self.home(node))
    }

    /// The former parents that a moved unit still has links to, with the earliest first.
    pub fn old_parents(&self, unit: NodeId) -> &[NodeId] {
        self.old_parents.get(&unit).map_or(&[], Vec::as_slice)
    }

    /// The node itself, then each unit above it.
    pub fn lineage(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::successors(Some(node), |&node| self.parent(node))
    }

    pub fn ancestor(&self, node: NodeId, tier: Tier) -> Option<NodeId> {
        self.lineage(node).find(|&above| self.tier(above) == tier)
    }

    /// Whether `node` is `unit` or below it.
    pub fn contains(&self, unit: NodeId, node: NodeId) -> bool {
        self.lineage(node).any(|above| above == unit)
    }

    /// Whether `unit` may command `node`. Each post may command the other.
    pub fn commands(&self, unit: NodeId, node: NodeId) -> bool {
        self.is_post(unit) || self.contains(unit, node)
    }

    /// Those that exist, in order of id.
    pub fn children(&self, unit: NodeId) -> Vec<NodeId> {
        let stayed = self.natives(unit).filter(|child| !self.moved.contains_key(child));
        let come = self.moved.iter().filter(|&(_, &parent)| parent == unit).map(|(&child, _)| child);
        let mut children: Vec<_> = stayed.chain(come).filter(|&child| self.exists(child)).collect();
        children.sort_unstable();
        children
    }

    /// The nodes of `tier` that exist in the [scope](Self::scope) of `node`, itself included, in order of id.
    pub fn below(&self, node: NodeId, tier: Tier) -> Vec<NodeId> {
        let born = self.slots(self.births.ids_below(self.born(node), tier));
        let ids = if self.moved.is_empty() { born } else { self.ids(tier) };
        ids.map(NodeId).filter(|&other| self.exists(other) && self.commands(node, other)).collect()
    }

    /// The next unit with the same parent, round the ring. An only child has none. The deputy is the next of `ic`.
    pub fn ring_next(&self, unit: NodeId) -> Option<NodeId> {
        if unit == TOP {
            return self.deputy();
        }
        let mut ring = self.children(self.parent(unit).filter(|_| self.is_unit(unit) && self.exists(unit))?);
        ring.retain(|&other| other != unit);
        ring.into_iter().min_by_key(|&other| (self.ring_place(other) < self.ring_place(unit), self.ring_place(other)))
    }

    /// A ring goes by the nodes' own ids, and those of added units come after all the founders'.
    fn ring_place(&self, unit: NodeId) -> (Option<u32>, NodeId) {
        (self.added_with(unit).map(|_| self.numbers.get(&unit).map_or(u32::MAX, |number| number.0)), unit)
    }

    /// The next unit in its parent's ring.
    pub fn standby(&self, unit: NodeId) -> Option<NodeId> {
        self.ring_next(self.parent(unit).filter(|_| self.is_unit(unit))?)
    }

    /// The far end of each link of which this unit is the lower end. Without `neighbours` there are no ring or standby
    /// links, except those to the deputy.
    pub fn uppers(&self, unit: NodeId, neighbours: bool) -> Vec<NodeId> {
        if self.is_repeater(unit) {
            return self.posts().collect();
        }
        if self.is_post(unit) || !self.exists(unit) {
            return Vec::from_iter((self.deputy() == Some(unit)).then_some(TOP));
        }
        // In a ring of two each is the other's next, and the first dials.
        let is_first = |next| self.ring_place(unit) < self.ring_place(next);
        let ring = self.ring_next(unit).filter(|&next| is_first(next) || self.ring_next(next) != Some(unit));
        let spare = ring.into_iter().chain(self.standby(unit)).filter(|&other| neighbours || self.is_post(other));
        let mut uppers: Vec<_> = self.parent(unit).into_iter().chain(spare).collect();
        for old in self.old_parents(unit) {
            uppers.extend((!uppers.contains(old)).then_some(old));
        }
        uppers.retain(|&upper| self.exists(upper));
        uppers
    }

    /// The crews that a device in this crew has links to.
    pub fn team(&self, crew: NodeId) -> Vec<NodeId> {
        self.children(self.parent(crew).expect("a crew has a strike team"))
    }
}

#[cfg(test)]
mod tests;
