//! While a record names a change that a node lacks, no reply that it bears on is current.

use echelon_incident::{NodeId, TreeChange};
use echelon_node::wire::Item;
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

/// Bug 2034. A radio carries the moves in, so that their order is certain.
#[test]
fn no_division_is_current_while_a_teams_move_has_overtaken_that_of_its_crew() {
    let mut cluster = Cluster::changing("3x2x2x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    let (mut tree, post) = (cluster.incident().tree.clone(), cluster.authority().credentials(NodeId::IC));
    let [of_crew, of_team] = [(CREW, "d1-s2"), (STRIKE, "d2")].map(|(unit, parent)| {
        cluster.relink(unit, parent);
        let act = tree.act_to_move(cluster.id(unit), cluster.id(parent));
        let change = std::sync::Arc::new(TreeChange::sign(&tree, cluster.id(unit), act, &post, &[]));
        tree = tree.with_changes([change.clone()]);
        Item::TreeChange { change, age: Some(Default::default()) }
    });
    let mut carrier = Captured::take(&mut cluster, "d3-s1-c1-u1");
    for news in [of_team, of_crew] {
        carrier.link(&mut cluster, "d3-s1-c1");
        carrier.say(&mut cluster, "d3-s1-c1", &[news]);
        cluster.run_for(MINUTE);
        let has_both = parent_at(&mut cluster, "ic", CREW).unwrap() == "d1-s2";
        for (division, devices) in [("d1", 3), ("d2", 5)] {
            let summary = cluster.at(division).summary(division);
            assert_eq!((!summary.stale).then_some(summary.devices), has_both.then_some(devices), "{division}");
        }
        assert!(!cluster.at("d3").summary("d3").stale);
    }
}
