//! Release 0.2's reassignments name no earlier move, and ask no device whether it has moved.

use echelon_crdt::{Action, Header, StreamId};
use echelon_sim::{Cluster, StartDisk};

use echelon_suites::*;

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

const OTHER_CREW: &str = "d1-s1-c2";

/// Gives `ic`'s order too.
fn in_doubt() -> (Cluster, String) {
    let (mut cluster, to) = (Cluster::ready("1x1x2x1", 1), OTHER_CREW);
    reassign_as_release_0_2(&mut cluster, STRIKE, CREW, CREW);
    cluster.kill(DEVICE);
    reassign_as_release_0_2(&mut cluster, "ic", "d1", to);
    let order = cluster.at("ic").standing().into_iter().find(|id| id.starts_with("ic.")).unwrap();
    let units = ["ic", "d1", STRIKE, CREW, to];
    units.iter().for_each(|unit| cluster.kill(unit));
    units.iter().chain([&DEVICE]).for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&order).len(), 1);
    (cluster, order)
}

#[test]
fn an_old_reassignment_is_pending_while_its_radio_asks_its_holder() {
    for crew in [OTHER_CREW, CREW] {
        let (mut cluster, order) = in_doubt();
        assert_eq!(cluster.at(DEVICE).status().maybe_crew.as_deref(), Some(OTHER_CREW));
        assert_eq!(cluster.at("ic").roll_call(&order).pending, [DEVICE]);

        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("ic").roll_call(&order).pending, [DEVICE]);
        cluster.call(DEVICE, place(crew)).unwrap();
        cluster.run_for(MINUTE);
        let call = cluster.at("ic").roll_call(&order);
        assert_eq!((call.pending.len(), call.left.len()), (0, usize::from(crew == CREW)), "{crew}");
    }
}
