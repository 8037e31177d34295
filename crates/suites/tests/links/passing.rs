//! No backlog on a link holds up an evacuation.

use echelon_api::EntryType;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

/// They take a link about 20 s.
const BACKLOG: usize = 250;

fn settled(shape: &str) -> Cluster {
    let mut cluster = Cluster::ready(shape, 1);
    cluster.run_for(20 * SECOND);
    cluster
}

fn give_notices(cluster: &mut Cluster) -> Vec<String> {
    (0..BACKLOG).map(|_| cluster.at("ic").issue(notice("ic"))).collect()
}

#[track_caller]
fn expect_applied_soon(cluster: &mut Cluster) {
    let id = cluster.at("ic").evacuate("ic");
    assert!(cluster.run_until(3 * SECOND, |cluster| cluster.at(DEVICE).entries_for(&id) == [EntryType::Applied]));
}

#[test]
fn an_evacuation_waits_for_no_cancellations_even_of_notices_that_have_yet_to_come() {
    for have_come in [true, false] {
        let mut cluster = settled("1x1x1x1");
        let notices = give_notices(&mut cluster);
        cluster.expect_delivery(DEVICE, &notices[if have_come { BACKLOG - 1 } else { 0 }]);
        notices.iter().for_each(|id| _ = cluster.at("ic").call(cancel(id)).unwrap());
        expect_applied_soon(&mut cluster);
    }
}

#[test]
fn an_evacuation_passes_the_notices_that_an_emptied_division_is_catching_up_on() {
    let mut cluster = settled("1x1x1x1");
    let notices = give_notices(&mut cluster);
    cluster.expect_delivery(DEVICE, &notices[BACKLOG - 1]);
    cluster.restart("d1", echelon_sim::StartDisk::Empty);
    cluster.run_for(6 * SECOND);
    expect_applied_soon(&mut cluster);
}
