//! A crew that lacks the news of a revocation must serve the radio, whose holder may be honest and in danger.

use echelon_sim::{Cluster, SECOND, StartDisk};

use crate::maydays::{critical, list};
use crate::support::*;

#[test]
fn what_a_radio_saves_behind_a_ridge_arrives_though_it_was_given_up_for_lost_meanwhile() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(CREW);
    revoke(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    let event = cluster.at(DEVICE).emit_critical("spot fire");
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.run_for(20 * SECOND);
    cluster.heal();
    cluster.run_for(MINUTE);
    for node in [CREW, STRIKE, "d1", "ic"] {
        assert!([&event, &mayday].iter().all(|id| cluster.at(node).has_critical(id)), "{node}");
        assert!(list(&mut cluster, node).maydays[0].revoked);
    }
}

#[test]
#[should_panic(expected = "bug K37")]
fn open_an_emptied_crew_passes_on_nothing_from_a_radio_that_was_revoked() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill(DEVICE);
    revoke(&mut cluster, DEVICE);
    cluster.expect("the crew has the news", |cluster| cluster.at(CREW).counter("held_amendments") == 1);
    cluster.cut(CREW);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.start(DEVICE, StartDisk::Kept);
    let event = cluster.at(DEVICE).emit_critical("false alarm");
    cluster.run_for(2 * MINUTE);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert!(!cluster.at("ic").has_critical(&event), "bug K37");
}
