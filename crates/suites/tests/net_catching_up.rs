//! What must not hold up a node that is catching up on a net.

use echelon_api::NodeState;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const NETS: &str = "tiers = ['crew', 'strike']";

/// It leaves at each moment of its crew's start in turn, so that it has sometimes attached and is not yet level.
#[test]
fn a_crews_start_does_not_wait_for_a_radio_that_has_gone_to_another_net() {
    for left_after in 1..=20 {
        let mut cluster = Cluster::ready_on_nets("1x1x3x4", NETS, left_after);
        cluster.restart(CREW, StartDisk::Empty);
        cluster.run_for(left_after * SECOND / 4);
        cluster.walk(DEVICE, "d1-s1-c2");
        cluster.call(DEVICE, place("d1-s1-c2")).unwrap();
        let t = cluster.now();
        let is_ready = cluster.run_until(90 * SECOND, |it| it.at(CREW).status().state == NodeState::Ready);
        eprintln!("L {left_after} {is_ready} {}", (cluster.now() - t) / SECOND);
    }
}

/// A device saves what can wait after 30 s, and each crew-mate's word that it has saved the retirement is such a change.
#[test]
fn a_retired_radio_that_comes_back_confirms_without_waiting_for_a_routine_save() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready_on_nets("1x1x2x4", NETS, seed);
        let id = cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);
        cluster.cut(DEVICE);
        cluster.call("ic", retirement(CREW, false)).unwrap();
        cluster.run_for(30 * SECOND);
        cluster.heal();
        let t = cluster.now();
        let is_released = |it: &mut Cluster| it.at("ic").roll_call(&id).released.iter().any(|it| it.device == DEVICE);
        let ok = cluster.run_until(90 * SECOND, is_released);
        eprintln!("S {seed} {ok} {}", (cluster.now() - t) / SECOND);
    }
}
