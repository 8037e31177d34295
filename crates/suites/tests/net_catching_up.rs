//! What must not hold up a node that is catching up on a net.

use echelon_api::NodeState;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

/// It leaves when it has often attached, and is not yet level. Its link then counts as alive for over 20 s.
#[test]
fn a_crews_start_does_not_wait_for_a_radio_that_has_gone_to_another_net() {
    let wait = |seed| {
        let mut cluster = Cluster::ready_on_nets("1x1x3x4", "tiers = ['crew', 'strike']\nkbps = 9.6", seed);
        cluster.restart(CREW, StartDisk::Empty);
        cluster.run_for(8 * SECOND);
        cluster.walk(DEVICE, "d1-s1-c2");
        cluster.call(DEVICE, place("d1-s1-c2")).unwrap();
        let left_at = cluster.now();
        cluster.expect("the crew is ready", |it| it.at(CREW).status().state == NodeState::Ready);
        (cluster.now() - left_at) / SECOND
    };
    let waits = Vec::from_iter((1..=40).map(wait));
    assert!(waits.iter().sum::<u64>() < 40 * 12, "{waits:?}");
}

/// A device saves what can wait after 30 s, and each crew-mate's word that it has saved the retirement is such a change.
#[test]
fn a_retired_radio_that_comes_back_confirms_without_waiting_for_a_routine_save() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready_on_nets("1x1x2x4", "tiers = ['crew', 'strike']", seed);
        let id = cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);
        cluster.cut(DEVICE);
        cluster.call("ic", retirement(CREW, false)).unwrap();
        cluster.run_for(30 * SECOND);
        cluster.heal();
        let is_released = |it: &mut Cluster| it.at("ic").roll_call(&id).released.iter().any(|it| it.device == DEVICE);
        assert!(cluster.run_until(25 * SECOND, is_released), "seed {seed}");
    }
}
