//! Which slot each node's own id stands for. The two differ once a run has a deputy or an addition.

use std::collections::BTreeMap;

use echelon_incident::NodeId;

use crate::Chart;

#[derive(Debug, Clone)]
pub struct Ids {
    /// The slot of each id that `init` gives to the tree. Both go breadth first, so these ascend.
    founders: Vec<NodeId>,
    /// The slot of each id that a key has brought since.
    later: BTreeMap<NodeId, NodeId>,
}

impl Ids {
    pub fn new(chart: &Chart) -> Self {
        let is_founder = |&slot: &NodeId| chart.added_with(slot).is_none() && chart.deputy() != Some(slot);
        Self { founders: chart.nodes().filter(is_founder).collect(), later: BTreeMap::new() }
    }

    /// The node in this slot has been given a key with this id.
    pub fn learn(&mut self, id: NodeId, slot: NodeId) {
        self.later.insert(id, slot);
    }

    pub fn slot(&self, id: NodeId) -> Option<NodeId> {
        self.founders.get(id.0 as usize).or_else(|| self.later.get(&id)).copied()
    }

    /// The id that `init` gave to the node in this slot, or else the lowest that it has been given.
    pub fn id(&self, slot: NodeId) -> Option<NodeId> {
        let founding = self.founders.binary_search(&slot).ok().map(|id| NodeId(id as u32));
        founding.or_else(|| self.later.iter().find(|&(_, &other)| other == slot).map(|(&id, _)| id))
    }
}

#[cfg(test)]
mod tests {
    use echelon_incident::Tree;

    use super::*;
    use crate::Addition;

    #[test]
    fn a_founder_keeps_its_name_whatever_is_added() {
        let shape = "2x2x2x2".parse().unwrap();
        let additions = [("d1", vec![2, 1]), ("ic", vec![1, 1, 1]), ("d1-s1", vec![3])];
        let additions = additions.map(|(parent, shape)| Addition { parent: parent.to_owned(), shape });
        let (tree, chart) = (Tree::from_shape(shape), Chart::new(shape, true, &additions).unwrap());
        let ids = Ids::new(&chart);
        for slot in chart.nodes() {
            assert_eq!(ids.id(slot), tree.find(&chart.name(slot)));
        }
        assert!(tree.nodes().all(|id| ids.slot(id) == chart.find(&tree.name(id))));
    }
}
