//! An issuer that has lost its disk drops no name for a retirement.

use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

fn released(cluster: &mut Cluster, node: &str, id: &str) -> Vec<String> {
    cluster.at(node).roll_call(id).released.into_iter().map(|it| it.device).collect()
}

fn running() -> Cluster {
    let mut cluster = Cluster::changing("1x2x2x1", false, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster.cut(DEVICE);
    cluster
}

#[test]
fn a_pending_radio_whose_retirement_came_back_after_the_order_is_released_once_it_is_said_to_be_gone() {
    let mut cluster = running();
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.run_for(20 * SECOND);
    let ridge = cluster.cut("d1");
    cluster.restart("ic", StartDisk::Empty);
    let id = cluster.at("ic").evacuate("ic");
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
    cluster.call("ic", retirement(CREW, true)).unwrap();
    assert_eq!(released(&mut cluster, "ic", &id), [DEVICE]);
}

#[test]
fn an_issuer_that_restarts_before_it_has_ever_caught_up_names_those_who_were_retired_meanwhile() {
    let mut cluster = running();
    cluster.partition([&[STRIKE], &["ic", CREW, "d1-s1-c2"]]);
    cluster.restart(STRIKE, StartDisk::Empty);
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(10 * SECOND);
    cluster.kill(DEVICE);
    cluster.call("ic", retirement(CREW, true)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.restart(STRIKE, StartDisk::Kept);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!([STRIKE, "ic"].map(|node| released(&mut cluster, node, &id)), [[DEVICE]; 2]);
}
