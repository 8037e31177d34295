//! A crew that lacks the news of a revocation must serve the radio, whose holder may be honest and in danger.

use std::collections::BTreeMap;

use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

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
fn what_an_emptied_crew_takes_from_a_revoked_radio_is_marked_once_the_news_is_back() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let others = cluster.at(MATE).emit_critical("spot fire");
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
    for node in [CREW, "ic"] {
        let marks =
            BTreeMap::from_iter(cluster.at(node).criticals().into_iter().map(|event| (event.id, event.revoked)));
        assert_eq!(marks, BTreeMap::from([(others.clone(), false), (event.clone(), true)]), "{node}");
    }
}
