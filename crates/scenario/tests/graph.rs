//! Which links exist, and what faults and moves do to them.

use std::collections::BTreeMap;

use echelon_incident::{NodeId, Tree};
use echelon_radio::{LinkConditions, LinkOverride};
use echelon_scenario::{CutDirection, Fault, FaultId, LinkChange, LinkGraph, LinkState};

/// Knows the links only from the graph's changes, as a driver does.
struct Mirror {
    graph: LinkGraph,
    links: BTreeMap<(String, String), LinkState>,
}

impl Mirror {
    fn new(shape: &str, neighbours: bool) -> Self {
        let mut graph = LinkGraph::new(Tree::from_shape(shape.parse().unwrap()), neighbours, LinkConditions::default());
        let changes = graph.changes();
        let mut mirror = Self { graph, links: BTreeMap::new() };
        mirror.apply(changes);
        mirror
    }

    fn apply(&mut self, changes: Vec<LinkChange>) {
        let tree = self.graph.whereabouts().tree();
        for (ends, state) in changes {
            let ends = (tree.name(ends.lower), tree.name(ends.upper));
            let old = match state {
                Some(state) => self.links.insert(ends, state),
                None => self.links.remove(&ends),
            };
            assert_ne!(old, state, "a change changes something");
        }
    }

    fn id(&self, name: &str) -> NodeId {
        self.graph.whereabouts().tree().find(name).unwrap()
    }

    fn set(&mut self, node: &str, id: u64, fault: Option<Fault>) {
        match fault {
            Some(fault) => self.graph.begin(self.id(node), FaultId(id), fault),
            None => self.graph.end(self.id(node), FaultId(id)),
        }
        let changes = self.graph.changes();
        self.apply(changes);
    }

    fn walk(&mut self, device: &str, crew: &str) {
        let changes = self.graph.relocate(self.id(device), self.id(crew));
        self.apply(changes);
    }

    fn uppers(&self, node: &str) -> Vec<&str> {
        self.links.keys().filter(|(lower, _)| lower == node).map(|(_, upper)| upper.as_str()).collect()
    }

    fn cut(&self) -> Vec<String> {
        let cut = self.links.iter().filter(|(_, state)| state.cut_up && state.cut_down);
        cut.map(|((lower, upper), _)| format!("{lower} {upper}")).collect()
    }

    fn state(&self, lower: &str, upper: &str) -> LinkState {
        self.links[&(lower.to_owned(), upper.to_owned())]
    }
}

#[test]
fn nodes_have_uplinks_ring_links_and_standby_links() {
    let mirror = Mirror::new("2x3x2x1", true);
    assert_eq!(mirror.uppers("d1"), ["d2", "ic"]);
    assert_eq!(mirror.uppers("d2"), ["ic"], "a ring of two is one link");
    assert_eq!(mirror.uppers("d1-s3"), ["d1", "d1-s1", "d2"]);
    assert_eq!(mirror.uppers("d2-s3-c1"), ["d2-s1", "d2-s3", "d2-s3-c2"]);
    assert_eq!(mirror.uppers("d2-s3-c2-u1"), ["d2-s3-c1", "d2-s3-c2"]);
}

#[test]
fn without_neighbours_devices_still_reach_their_teams_crews() {
    let mirror = Mirror::new("2x3x2x1", false);
    assert_eq!(mirror.uppers("d1-s3"), ["d1"]);
    assert_eq!(mirror.uppers("d1-s1-c1-u1"), ["d1-s1-c1", "d1-s1-c2"]);
}

#[test]
fn cuts_part_their_units_from_each_other_and_overlap() {
    let mut mirror = Mirror::new("1x2x1x1", true);
    mirror.set("d1-s1", 1, Some(Fault::Cut {}));
    let one_team = ["d1-s1 d1", "d1-s1 d1-s2", "d1-s1-c1 d1-s2", "d1-s2-c1 d1-s1"];
    assert_eq!(mirror.cut(), one_team);
    mirror.set("d1-s2", 1, Some(Fault::Cut {}));
    assert_eq!(mirror.cut(), ["d1-s1 d1", "d1-s1 d1-s2", "d1-s1-c1 d1-s2", "d1-s2 d1", "d1-s2-c1 d1-s1"]);
    mirror.set("d1-s1", 2, Some(Fault::Cut {}));
    mirror.set("d1-s1", 1, None);
    mirror.set("d1-s2", 1, None);
    assert_eq!(mirror.cut(), one_team);
    mirror.set("d1-s1", 2, None);
    assert!(mirror.cut().is_empty());
}

#[test]
fn a_device_walks_out_of_its_teams_cut_but_takes_its_own_along() {
    let mut mirror = Mirror::new("1x2x1x1", false);
    mirror.set("d1-s1", 1, Some(Fault::Cut {}));
    mirror.walk("d1-s1-c1-u1", "d1-s2-c1");
    assert_eq!(mirror.uppers("d1-s1-c1-u1"), ["d1-s2-c1"]);
    assert_eq!(mirror.cut(), ["d1-s1 d1"]);
    mirror.set("d1-s1-c1-u1", 2, Some(Fault::Cut {}));
    mirror.walk("d1-s1-c1-u1", "d1-s1-c1");
    assert_eq!(mirror.cut(), ["d1-s1 d1", "d1-s1-c1-u1 d1-s1-c1"]);
}

#[test]
fn faults_of_an_uplink_add_up_and_follow_the_device() {
    let (mut mirror, device) = (Mirror::new("1x1x2x1", true), "d1-s1-c1-u1");
    mirror.set(device, 1, Some(Fault::CutUplink { direction: CutDirection::Up }));
    mirror.set(device, 2, Some(Fault::Link(LinkOverride { kbps: Some(2.0), ..Default::default() })));
    mirror.set(device, 3, Some(Fault::Link(LinkOverride { loss: Some(0.9), ..Default::default() })));
    let whole = LinkState::whole(LinkConditions::default());
    let faulty =
        LinkState { conditions: LinkConditions { kbps: 2.0, loss: 0.9, ..whole.conditions }, cut_up: true, ..whole };
    assert_eq!([mirror.state(device, "d1-s1-c1"), mirror.state(device, "d1-s1-c2")], [faulty, whole]);
    mirror.walk(device, "d1-s1-c2");
    assert_eq!([mirror.state(device, "d1-s1-c1"), mirror.state(device, "d1-s1-c2")], [whole, faulty]);
}

#[test]
fn a_device_that_stays_hears_only_its_old_team_and_shares_its_ridges() {
    let (mut mirror, device) = (Mirror::new("1x2x1x1", false), "d1-s1-c1-u1");
    let is_cut = |mirror: &Mirror| ["d1-s1-c1", "d1-s2-c1"].map(|crew| mirror.state(device, crew).cut_up);
    mirror.set(device, 1, Some(Fault::Stay {}));
    mirror.walk(device, "d1-s2-c1");
    assert_eq!(is_cut(&mirror), [false, true]);
    mirror.set("d1-s1", 2, Some(Fault::Cut {}));
    assert_eq!(is_cut(&mirror), [false, true]);
    mirror.set(device, 3, Some(Fault::Cut {}));
    assert_eq!(is_cut(&mirror), [true, true]);
    mirror.set(device, 3, None);
    mirror.set(device, 1, None);
    assert_eq!(mirror.uppers(device), ["d1-s2-c1"]);
    assert!(!mirror.state(device, "d1-s2-c1").cut_up);
}

#[test]
fn a_partition_goes_by_the_nearest_listed_ancestor_and_others_reach_both_sides() {
    let mut mirror = Mirror::new("1x2x2x1", true);
    let side = |side| Some(Fault::Side { partition: 3, side });
    mirror.set("d1-s1", 1, side(0));
    assert_eq!(mirror.cut(), [""; 0]);
    mirror.set("d1-s1-c2", 2, side(1));
    assert_eq!(mirror.cut(), ["d1-s1-c1 d1-s1-c2", "d1-s1-c1-u1 d1-s1-c2", "d1-s1-c2 d1-s1", "d1-s1-c2-u1 d1-s1-c1"]);
    mirror.set("d1-s2", 3, Some(Fault::Side { partition: 4, side: 1 }));
    assert_eq!(mirror.cut().len(), 4);
    mirror.set("d1-s1", 1, None);
    assert_eq!(mirror.cut(), [""; 0]);
}
