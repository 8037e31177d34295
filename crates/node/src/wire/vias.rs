//! Who is reached through whom, where that is not the node above it.

use std::collections::BTreeMap;

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Topology};
use serde::{Deserialize, Serialize};

/// For each carrier, the nodes whose next hop up it is. Those who are below them go unnamed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vias(BTreeMap<NodeId, IdSet>);

/// Which page of a report an item has, and which version of that page. The first page's takes no more bytes than its version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition(u64);

impl Edition {
    /// They have room for the largest incident, though each of its devices had a mate and another crew's relay.
    const PAGES_MAX: u32 = 8_192;

    pub fn new(page: u32, version: u32) -> Self {
        Self(u64::from(page) << u32::BITS | u64::from(version))
    }

    pub fn page(self) -> u32 {
        (self.0 >> u32::BITS) as u32
    }

    pub fn version(self) -> u32 {
        self.0 as u32
    }

    pub fn fits(self) -> bool {
        self.page() < Self::PAGES_MAX
    }
}

impl Vias {
    /// On a page. It is room for over twenty carriers.
    const BYTES_MAX: usize = 180;
    /// Its id, and its count of runs.
    const CARRIER_BYTES: usize = 5;
    /// Of one carrier on a page, as each is looked at in turn.
    const NODES_MAX: u64 = 2_000;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, carrier: NodeId, node: NodeId) {
        self.0.entry(carrier).or_default().insert(node.0);
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(&carrier, nodes)| _ = self.0.entry(carrier).or_default().insert_all(nodes));
    }

    /// All that have a carrier.
    pub fn nodes(&self) -> IdSet {
        IdSet::union(self.0.values())
    }

    pub fn runs(&self) -> usize {
        self.0.values().map(|nodes| nodes.runs().len()).sum()
    }

    pub fn select(&self, is_wanted: impl Fn(NodeId) -> bool) -> Self {
        let wanted = |nodes: &IdSet| nodes.iter().filter(|&node| is_wanted(NodeId(node))).collect();
        Self::of(self.0.iter().map(|(&carrier, nodes)| (carrier, wanted(nodes))))
    }

    fn of(all: impl Iterator<Item = (NodeId, IdSet)>) -> Self {
        Self(all.filter(|(_, nodes)| !nodes.is_empty()).collect())
    }

    /// Splits a report into pages, and no fewer than it had before. What still holds stays on its page, so that a change costs one.
    pub fn into_pages<'a>(mut self, before: impl Iterator<Item = &'a Self>) -> Vec<Self> {
        let mut pages = Vec::new();
        for old in before {
            let kept = old.0.iter().filter_map(|(id, nodes)| Some((*id, nodes.intersection(self.0.get(id)?))));
            let mut room = Self::BYTES_MAX;
            let page = Self::of(kept).fitting_beside(&Self::default(), &mut room);
            self.remove_all(&page);
            pages.push((page, room));
        }
        for place in 0.. {
            if self.is_empty() {
                break;
            }
            pages.extend((place == pages.len()).then(|| (Self::default(), Self::BYTES_MAX)));
            let (page, room) = &mut pages[place];
            let more = self.fitting_beside(page, room);
            self.remove_all(&more);
            page.add_all(&more);
        }
        pages.into_iter().map(|(page, _)| page).collect()
    }

    /// Repeaters have the highest ids, and then mates, so they go first.
    fn fitting_beside(&self, page: &Self, room: &mut usize) -> Self {
        Self::of(self.0.iter().rev().map_while(|(&carrier, nodes)| {
            *room = room.checked_sub(Self::CARRIER_BYTES)?;
            let most = Self::NODES_MAX - page.0.get(&carrier).map_or(0, IdSet::len);
            Some((carrier, IdSet::from_iter(nodes.iter().take(most as usize)).fitting(room)))
        }))
    }

    fn remove_all(&mut self, other: &Self) {
        for (carrier, nodes) in &other.0 {
            let rest = self.0.remove(carrier).map(|all| all.minus(nodes)).filter(|rest| !rest.is_empty());
            self.0.extend(rest.map(|rest| (*carrier, rest)));
        }
    }

    pub fn carrier_of_unit(&self, unit: NodeId) -> Option<NodeId> {
        self.0.iter().rfind(|(_, nodes)| nodes.contains(unit.0)).map(|(&carrier, _)| carrier)
    }

    /// Each node's. A stray's mate is nearer than the relay that hears that mate.
    pub fn carriers(&self, tree: &Topology) -> BTreeMap<NodeId, NodeId> {
        let (mates, relays): (Vec<_>, Vec<_>) = self.0.iter().partition(|&(&carrier, _)| tree.is_device(carrier));
        let all = relays.into_iter().chain(mates);
        all.flat_map(|(&carrier, nodes)| nodes.iter().map(move |node| (NodeId(node), carrier))).collect()
    }

    /// Of the carriers on one way up, from the nearest: a mate, or else a repeater, or else the nearest.
    pub fn foremost(tree: &Topology, carriers: impl IntoIterator<Item = NodeId>) -> Option<NodeId> {
        carriers.into_iter().min_by_key(|&carrier| (!tree.is_device(carrier), !tree.is_repeater(carrier)))
    }

    pub fn fits(&self, tree: &Topology) -> bool {
        self.0.len() + self.runs() <= Self::BYTES_MAX
            && self
                .0
                .iter()
                .all(|(&carrier, nodes)| tree.has(carrier) && tree.are_nodes(nodes) && nodes.len() <= Self::NODES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn strays(crews: impl Iterator<Item = u32>) -> Vias {
        let mut all = Vias::default();
        crews.for_each(|crew| all.add(NodeId(40_000 + 10 * crew), NodeId(40_001 + 10 * crew)));
        all
    }

    #[test]
    fn pages_hold_all_of_a_report_and_a_change_alters_one() {
        let mut report = strays(0..400);
        (0..5_000).for_each(|node| report.add(NodeId(3), NodeId(node)));
        let pages = report.clone().into_pages([].iter());
        let mut joined = Vias::default();
        for page in &pages {
            assert!(postcard::to_stdvec(page).unwrap().len() <= Vias::BYTES_MAX + 1);
            assert!(page.0.values().all(|nodes| nodes.len() <= Vias::NODES_MAX));
            joined.add_all(page);
        }
        assert_eq!(joined, report);

        let changed = |report: Vias| report.into_pages(pages.iter()).iter().zip(&pages).filter(|(a, b)| a != b).count();
        assert_eq!(changed(report.clone()), 0);
        report.remove_all(&strays(399..400));
        assert_eq!(changed(report), 1);
        assert!(Vias::default().into_pages(pages.iter()).iter().all(Vias::is_empty));
    }
}
