//! The five-tier tree as `init` numbers it. Nodes see it only through a [`Topology`](crate::Topology).
//!
//! A device starts in its home crew and may join any other.
//!
//! After the tree's own ids come each crew's *spare* ids, for devices that are enrolled later. So any node can tell
//! where such a device belongs, and pass its records on, before the news of its enrolment has come.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Listing, Listings, Shape};

/// A node's place in a breadth-first walk of the tree, so all that is below a unit in one tier is a range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl NodeId {
    /// Command, as `init` numbers it.
    pub const IC: Self = Self(0);
    /// For the start of a range of ids.
    pub const MIN: Self = Self(0);
}

/// Ordered from the top down.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    Ic,
    Division,
    Strike,
    Crew,
    Device,
}

impl Tier {
    pub const ALL: [Self; 5] = [Self::Ic, Self::Division, Self::Strike, Self::Crew, Self::Device];

    pub fn name(self) -> &'static str {
        ["ic", "division", "strike", "crew", "device"][self as usize]
    }
}

/// The letter that starts each tier's part of a code, from divisions down.
const LETTERS: [char; 4] = ['d', 's', 'c', 'u'];
const SPARE_LETTER: char = 'x';

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tree {
    /// The first id of each tier, then the number of nodes.
    tier_starts: [u32; 6],
    /// Each unit's first child, then the number of nodes.
    first_child: Vec<u32>,
    /// Each unit's parent; `ic` is its own.
    parents: Vec<u32>,
    /// Without a roster, nodes are named by their codes.
    #[serde(skip)]
    listings: Option<Arc<Listings>>,
}

impl Tree {
    pub const SPARES_PER_CREW: u32 = 256;

    pub fn from_shape(shape: Shape) -> Self {
        Self::from_fan_outs(|tier| shape.fan_outs()[tier as usize])
    }

    /// An uneven tree: `fan_out` is asked for each unit's number of children, breadth first.
    pub fn from_fan_outs(mut fan_out: impl FnMut(Tier) -> u32) -> Self {
        let mut tree =
            Self { tier_starts: [0, 1, 0, 0, 0, 0], first_child: Vec::new(), parents: vec![0], listings: None };
        let mut next = 1;
        for tier in &Tier::ALL[..4] {
            let depth = *tier as usize;
            for unit in tree.tier_starts[depth]..tree.tier_starts[depth + 1] {
                tree.first_child.push(next);
                next += fan_out(*tier);
                if *tier != Tier::Crew {
                    tree.parents.resize(next as usize, unit);
                }
            }
            tree.tier_starts[depth + 2] = next;
        }
        tree.first_child.push(next);
        tree
    }

    pub fn with_listings(self, listings: Listings) -> Self {
        Self { listings: Some(Arc::new(listings)), ..self }
    }

    pub fn listings(&self) -> Option<&Listings> {
        self.listings.as_deref()
    }

    pub fn listing(&self, node: NodeId) -> Option<Listing<'_>> {
        self.listings()?.get(node)
    }

    pub fn node_count(&self) -> u32 {
        self.tier_starts[5]
    }

    pub fn unit_count(&self) -> u32 {
        self.tier_starts[4]
    }

    pub fn device_count(&self) -> u32 {
        self.node_count() - self.unit_count()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.node_count()).map(NodeId)
    }

    pub fn units(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.unit_count()).map(NodeId)
    }

    /// Whether the id is a node's, or a spare one.
    pub fn has(&self, node: NodeId) -> bool {
        node.0 < self.device_ids().end
    }

    /// Every id that a device can have, the spare ones too.
    pub fn device_ids(&self) -> Range<u32> {
        self.unit_count()..self.first_spare(self.unit_count())
    }

    pub fn is_spare(&self, node: NodeId) -> bool {
        node.0 >= self.node_count() && self.has(node)
    }

    /// The spare ids of the crews in a unit.
    pub fn spare_ids(&self, unit: NodeId) -> Range<u32> {
        let crews = self.ids_below(unit, Tier::Crew);
        if crews.is_empty() { crews } else { self.first_spare(crews.start)..self.first_spare(crews.end) }
    }

    fn first_spare(&self, crew: u32) -> u32 {
        self.node_count() + (crew - self.tier_starts[3]) * Self::SPARES_PER_CREW
    }

    pub fn is_unit(&self, node: NodeId) -> bool {
        node.0 < self.unit_count()
    }

    pub fn is_device(&self, node: NodeId) -> bool {
        self.has(node) && !self.is_unit(node)
    }

    pub fn is_crew(&self, node: NodeId) -> bool {
        self.tier(node) == Tier::Crew
    }

    pub fn tier(&self, node: NodeId) -> Tier {
        Tier::ALL[self.tier_starts[1..5].iter().filter(|&&start| node.0 >= start).count()]
    }

    /// A unit's parent, or a device's home crew.
    pub fn parent(&self, node: NodeId) -> Option<NodeId> {
        match self.parents.get(node.0 as usize) {
            Some(_) if node == NodeId::IC => None,
            Some(&parent) => Some(NodeId(parent)),
            None if node.0 >= self.node_count() => {
                Some(NodeId(self.tier_starts[3] + (node.0 - self.node_count()) / Self::SPARES_PER_CREW))
            }
            None => Some(NodeId(self.first_child.partition_point(|&first| first <= node.0) as u32 - 1)),
        }
    }

    /// The node itself, then each unit above it up to `ic`. For a device, from its home crew.
    pub fn lineage(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::successors(Some(node), |&node| self.parent(node))
    }

    /// The node of `tier` in this node's lineage.
    pub fn ancestor(&self, node: NodeId, tier: Tier) -> Option<NodeId> {
        self.lineage(node).find(|&above| self.tier(above) == tier)
    }

    /// Whether `node` is `unit` or below it. For a device, by its home crew.
    pub fn contains(&self, unit: NodeId, node: NodeId) -> bool {
        self.lineage(node).take_while(|&above| above >= unit).any(|above| above == unit)
    }

    /// The ids of a unit's child units, or of a crew's home devices.
    pub fn child_ids(&self, unit: NodeId) -> Range<u32> {
        match self.first_child.get(unit.0 as usize..unit.0 as usize + 2) {
            Some(&[first, end]) => first..end,
            _ => 0..0,
        }
    }

    pub fn children(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        self.child_ids(unit).map(NodeId)
    }

    /// The ids of all nodes of `tier` in `node`, itself included. Devices go by their home crews.
    pub fn ids_below(&self, node: NodeId, tier: Tier) -> Range<u32> {
        if tier < self.tier(node) {
            return 0..0;
        }
        (self.tier(node) as usize..tier as usize)
            .fold(node.0..node.0 + 1, |ids, _| self.first_child[ids.start as usize]..self.first_child[ids.end as usize])
    }

    pub fn below(&self, node: NodeId, tier: Tier) -> impl Iterator<Item = NodeId> + use<> {
        self.ids_below(node, tier).map(NodeId)
    }

    /// The next unit under the same parent, round the ring. An only child has none.
    pub fn ring_next(&self, unit: NodeId) -> Option<NodeId> {
        let ring = self.child_ids(self.parent(unit).filter(|_| self.is_unit(unit))?);
        (ring.len() > 1).then(|| NodeId(if unit.0 + 1 == ring.end { ring.start } else { unit.0 + 1 }))
    }

    /// For a crew or strike team, the next unit in its parent's ring.
    pub fn standby(&self, unit: NodeId) -> Option<NodeId> {
        self.ring_next(self.parent(unit).filter(|_| self.is_unit(unit))?)
    }

    /// The units that a unit dials besides its parent. In a ring of two each is the other's next, and the first dials.
    pub fn spare_neighbours(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let ring = self.ring_next(unit).filter(|&next| unit < next || self.ring_next(next) != Some(unit));
        ring.into_iter().chain(self.standby(unit))
    }

    /// A hosted unit has its host's.
    pub fn name(&self, node: NodeId) -> String {
        self.listing(self.host_of(node)).map_or_else(|| self.code(node), |listing| listing.name.to_owned())
    }

    /// A roster's names are found whatever their case and spacing. Its codes are not: `d2` could be another's name.
    pub fn find(&self, name: &str) -> Option<NodeId> {
        match self.listings() {
            Some(listings) => listings.find(name).filter(|&node| !self.is_hosted(node)),
            None => self.find_code(name).filter(|&node| !self.is_spare(node)),
        }
    }

    /// A node's place, such as `d1-s2-c3`. Ids are made from it, as it needs no escaping in a URL or a shell.
    pub fn code(&self, node: NodeId) -> String {
        let mut code = String::with_capacity(16);
        if node == NodeId::IC {
            code += "ic"
        } else if node == self.deputy_id() {
            code += crate::DEPUTY_NAME
        } else {
            self.append_code(&mut code, node)
        }
        code
    }

    fn append_code(&self, code: &mut String, node: NodeId) {
        let Some(parent) = self.parent(node) else { return };
        if parent != NodeId::IC {
            self.append_code(code, parent);
            code.push('-');
        }
        let (letter, first) = if self.is_spare(node) {
            (SPARE_LETTER, self.first_spare(parent.0))
        } else {
            (LETTERS[self.tier(parent) as usize], self.child_ids(parent).start)
        };
        code.push(letter);
        code.push_str(itoa::Buffer::new().format(node.0 - first + 1));
    }

    pub fn find_code(&self, code: &str) -> Option<NodeId> {
        if code == "ic" {
            return Some(NodeId::IC);
        }
        code.split('-').try_fold(NodeId::IC, |unit, part| {
            let (digits, mut ids) = match part.strip_prefix(SPARE_LETTER).filter(|_| self.is_crew(unit)) {
                Some(digits) => (digits, self.spare_ids(unit)),
                None => (part.strip_prefix(*LETTERS.get(self.tier(unit) as usize)?)?, self.child_ids(unit)),
            };
            let number: usize = digits.parse().ok().filter(|_| !digits.starts_with(['0', '+']))?;
            ids.nth(number - 1).map(NodeId)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tree(shape: &str) -> Tree {
        Tree::from_shape(shape.parse().unwrap())
    }

    #[test]
    fn the_full_incident_has_44821_nodes_and_each_is_found_by_its_name() {
        let tree = tree("20x40x5x10");
        assert_eq!(tree.node_count(), 44_821);
        assert!(tree.nodes().all(|node| tree.find(&tree.name(node)) == Some(node)));
        for unknown in ["", "d0", "d21", "d01", "d1-c1", "d1-s1-c1-u1-u1", "ic-d1"] {
            assert_eq!(tree.find(unknown), None, "{unknown}");
        }
    }

    #[test]
    fn rings_wrap_and_standby_follows_the_parents_ring() {
        let tree = tree("1x3x2x2");
        let id = |name| tree.find(name).unwrap();
        assert_eq!(tree.ring_next(id("d1-s3")), Some(id("d1-s1")));
        assert_eq!(tree.ring_next(id("d1")), None);
        assert_eq!(tree.standby(id("d1-s1-c2")), Some(id("d1-s2")));
        assert_eq!(tree.standby(id("d1-s1")), None);
    }

    #[test]
    fn uneven_units_hold_exactly_their_descendants() {
        let mut sizes = [1, 3, 2].into_iter().cycle();
        let tree = Tree::from_fan_outs(|_| sizes.next().unwrap());
        for unit in tree.units() {
            let inside = tree.nodes().filter(|&node| tree.is_device(node) && tree.contains(unit, node));
            assert!(inside.eq(tree.below(unit, Tier::Device)));
        }
    }

    #[test]
    fn each_spare_id_is_a_device_of_one_crew() {
        let tree = tree("2x2x3x2");
        let spares = tree.spare_ids(NodeId::IC);
        assert_eq!(spares, tree.node_count()..tree.device_ids().end);
        for (unit, spare) in tree.units().flat_map(|unit| spares.clone().map(move |id| (unit, NodeId(id)))) {
            assert!(tree.is_device(spare) && tree.is_crew(tree.parent(spare).unwrap()));
            assert_eq!(tree.contains(unit, spare), tree.spare_ids(unit).contains(&spare.0));
        }
        assert_eq!(tree.code(NodeId(spares.end - 1)), "d2-s2-c3-x256");
        assert_eq!((tree.find_code("d2-s2-c3-x256"), tree.find("d2-s2-c3-x256")), (Some(NodeId(spares.end - 1)), None));
        assert!(!tree.has(NodeId(spares.end)));
    }
}
