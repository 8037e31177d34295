//! Each start of an issuer opens a stream. One that has nothing left goes whole, and the orders around it keep their order.

use echelon_api::NewCommand;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const STARTS: usize = 30;

/// Some orders stand for good, each from a start of its own. Many starts follow, whose orders overlap and expire, and then one more that stands.
fn after_many_starts(standing: usize) -> (Cluster, Vec<String>) {
    let mut cluster = Cluster::ready("1x1x1x2", 4);
    cluster.cut(MATE);
    let mut issue = |expires_s| {
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(MINUTE);
        let id = cluster.at("ic").issue(NewCommand { expires_s, ..notice("ic") });
        // Its age must have left the issuer before the next restart.
        cluster.run_for(10 * SECOND);
        id
    };
    let mut ids: Vec<String> = (0..standing).map(|_| issue(None)).collect();
    (0..STARTS).for_each(|_| _ = issue(Some(200)));
    ids.push(issue(None));
    cluster.run_for(2 * HOUR);
    (cluster, ids)
}

#[test]
fn the_ended_orders_of_many_starts_are_swept_from_between_those_that_stand() {
    let (mut cluster, ids) = after_many_starts(3);
    for node in ["ic", CREW, DEVICE] {
        assert_eq!(cluster.at(node).counter("held_commands"), ids.len() as u64, "{node}");
    }
}

/// With 20, no header names them all.
#[test]
fn a_radio_that_missed_them_all_applies_the_rest_in_order() {
    for standing in [3, 20] {
        let (mut cluster, mut ids) = after_many_starts(standing);
        ids.push(cluster.at("ic").evacuate("ic"));
        cluster.run_for(SECOND);
        cluster.heal();
        for device in [DEVICE, MATE] {
            cluster.expect_delivery(device, ids.last().unwrap());
            let entered = cluster.at(device).inbox().into_iter().map(|entry| entry.id);
            assert_eq!(entered.filter(|id| ids.contains(id)).collect::<Vec<_>>(), ids, "{device}");
            let doubts = Vec::from_iter(ids.iter().map(|id| cluster.at(device).doubt_of(id)));
            assert!(doubts.iter().all(Option::is_none), "{device}: {doubts:?}");
        }
    }
}
