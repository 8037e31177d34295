//! Release 0.2's reassignments name no earlier move, and ask no device whether it has moved.

use echelon_crdt::{Action, Header, StreamId};
use echelon_sim::{Cluster, StartDisk};

use crate::support::*;

/// Speaks for a unit as that release did, while the unit is stopped. Its order has the age of one from before an upgrade.
fn reassign_as_release_0_2(cluster: &mut Cluster, unit: &str, via: &str, to: &str) {
    let mut old = Captured::take(cluster, unit);
    old.link(cluster, via);
    let id = StreamId { issuer: old.id(), epoch: 1, incarnation: [2; 4] }.command(1);
    let header = Header { target: cluster.id(DEVICE), expires_s: None, after: [].into() };
    let body = old.body(id, &header, Action::ReassignUnlisted { to: cluster.id(to), moves: 0 }, "Go");
    old.say(cluster, via, &[command_item(id, header, body)]);
    cluster.start(unit, StartDisk::Kept);
    cluster.run_for(MINUTE);
}

#[test]
#[should_panic(expected = "bug 275")]
fn open_an_old_reassignment_is_not_applied_by_a_radio_that_stays_in_doubt() {
    let (mut cluster, to) = (Cluster::ready("1x1x2x1", 1), "d1-s1-c2");
    reassign_as_release_0_2(&mut cluster, STRIKE, CREW, CREW);
    cluster.kill(DEVICE);
    reassign_as_release_0_2(&mut cluster, "ic", "d1", to);
    let order = cluster.at("ic").standing().into_iter().find(|id| id.starts_with("ic.")).unwrap();
    let units = ["ic", "d1", STRIKE, CREW, to];
    units.iter().for_each(|unit| cluster.kill(unit));
    units.iter().chain([&DEVICE]).for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&order).len(), 1);
    let has_moved = cluster.at("ic").member(DEVICE).crew == to;
    assert!(has_moved || cluster.at("ic").roll_call(&order).pending == [DEVICE], "bug 275");
}
