//! Which host runs which nodes, when an incident is spread over several.

use std::sync::Arc;

use echelon_checker::chart::Chart;
use echelon_incident::{NodeId, Tier, Tree};

/// A host's place in the list of hosts.
pub type HostId = u16;

/// The deal of all nodes, as one host sees it.
#[derive(Debug, Clone)]
pub struct Share {
    host: HostId,
    hosts: HostId,
    /// By node id.
    owners: Arc<[HostId]>,
}

impl Share {
    /// One host runs every node.
    pub fn whole(tree: &Tree) -> Self {
        Self::deal(tree, 1, 0)
    }

    /// The same, with those that are added later.
    pub fn whole_chart(chart: &Chart) -> Self {
        Self { host: 0, hosts: 1, owners: chart.stations().map(|_| 0).collect() }
    }

    /// For an incident with no deputy.
    pub fn deal(tree: &Tree, hosts: HostId, host: HostId) -> Self {
        Self::deal_chart(&tree.clone().into(), hosts, host)
    }

    /// `ic` has the first host to itself, as its clients read the whole incident. A deputy has the second, which it
    /// shares only if there is no third. The others take equal runs of crews with their devices. A strike team's node
    /// sits half the list away from its crews and its division, so that every unit's uplink crosses machines.
    pub fn deal_chart(tree: &Chart, hosts: HostId, host: HostId) -> Self {
        assert!(host < hosts, "a host is one of the list");
        let first = (tree.posts().count() as HostId).min(hosts - 1);
        let (others, crews) = (u64::from(hosts - first), tree.ids(Tier::Crew));
        let owner = |node| {
            if let Some(post) = tree.posts().position(|post| post == node) {
                return first.min(post as HostId);
            }
            let crew = tree.ancestor(node, Tier::Crew).or_else(|| tree.below(node, Tier::Crew).into_iter().min());
            let place = u64::from(crew.map_or(0, |crew| crew.0 - crews.start)) * others / crews.len() as u64;
            let shift = if tree.tier(node) == Tier::Strike { others / 2 } else { 0 };
            first + ((place + shift) % others) as HostId
        };
        Self { host, hosts, owners: tree.nodes().map(owner).collect() }
    }

    pub fn host(&self) -> HostId {
        self.host
    }

    pub fn is_whole(&self) -> bool {
        self.hosts == 1
    }

    pub fn owner(&self, node: NodeId) -> HostId {
        self.owners[node.0 as usize]
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.owner(node) == self.host
    }

    /// The number of nodes on all hosts together.
    pub fn incident_nodes(&self) -> u32 {
        self.owners.len() as u32
    }

    /// This host's nodes, in order of id.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let share = self.clone();
        (0..self.incident_nodes()).map(NodeId).filter(move |&node| share.has(node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_get_even_shares_and_every_units_uplink_crosses_machines() {
        let tree = Tree::from_shape("20x40x5x10".parse().unwrap());
        for hosts in [5, 100, 101, 1000] {
            let share = Share::deal(&tree, hosts, 0);
            assert!(share.nodes().eq([NodeId::IC]));
            for node in tree.nodes().skip(1) {
                let crosses = share.owner(node) != share.owner(tree.parent(node).unwrap());
                assert_eq!(crosses, tree.is_unit(node), "{} on {hosts} hosts", tree.name(node));
            }
            let mut sizes = vec![0; hosts.into()];
            tree.nodes().for_each(|node| sizes[usize::from(share.owner(node))] += 1);
            let (least, most) = (sizes[1..].iter().min().unwrap(), sizes.iter().max().unwrap());
            assert!(most - least <= 14, "{least} to {most} nodes on {hosts} hosts");
        }
    }

    #[test]
    fn a_deputy_never_shares_the_machine_of_ic() {
        let tree = Chart::founded(Tree::from_shape("2x2x2x2".parse().unwrap()), true);
        for hosts in 2..=10 {
            assert!(Share::deal_chart(&tree, hosts, 0).nodes().eq([NodeId::IC]));
            let second = Share::deal_chart(&tree, hosts, 1);
            assert!(second.has(tree.deputy().unwrap()));
            assert_eq!(second.nodes().count() == 1, hosts > 2);
        }
    }
}
