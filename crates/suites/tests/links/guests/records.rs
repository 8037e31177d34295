//! The receipts, answers and events of a radio that the next crew serves are compared as a member's are.

use echelon_api::Answer;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const NEXT_CREW: &str = "d1-s1-c2";

fn on_a_detour(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("1x1x2x1", seed);
    cluster.kill(CREW);
    cluster.run_for(40 * SECOND);
    cluster
}

/// The radio answers while the team's relay is off, and the crew that serves it restarts before that is back.
fn answer_unable_during_restarts(cluster: &mut Cluster) -> String {
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect("every name", |cluster| cluster.at("ic").roll_call(&order).applied == 2);
    cluster.kill(STRIKE);
    cluster.call(DEVICE, answer(&order, Answer::Unable)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.restart(NEXT_CREW, StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    order
}

#[test]
fn an_answer_outlasts_restarts_on_its_detour() {
    let mut cluster = on_a_detour(1);
    let order = answer_unable_during_restarts(&mut cluster);
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.expect("the answer", |cluster| cluster.at("ic").roll_call(&order).unable == [DEVICE]);
}

#[test]
fn an_answer_that_only_its_host_holds_still_goes_up() {
    let mut cluster = on_a_detour(2);
    let order = answer_unable_during_restarts(&mut cluster);
    cluster.kill(DEVICE);
    cluster.run_for(30 * SECOND);
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.expect("the answer", |cluster| cluster.at("ic").roll_call(&order).unable == [DEVICE]);
}

#[test]
fn critical_events_that_a_full_disk_deferred_come_again_on_a_detour() {
    let mut cluster = on_a_detour(3);
    cluster.set_disk_full(STRIKE, true);
    (0..1_100).for_each(|_| _ = cluster.at(DEVICE).emit_critical("s"));
    cluster.run_for(2 * MINUTE);
    assert!(cluster.at(STRIKE).counter("criticals_deferred") > 0);
    cluster.set_disk_full(STRIKE, false);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").criticals().len(), 1_100);
}

#[test]
fn an_emptied_radio_on_a_detour_outranks_its_lost_starts_and_regains_its_events() {
    let mut cluster = Cluster::ready("1x1x2x1", 4);
    for _ in 0..2 {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(5 * SECOND);
        cluster.at(DEVICE).emit(fix(39.0));
    }
    let lost = cluster.at(DEVICE).emit_critical("before the loss");
    cluster.run_for(10 * SECOND);
    let above = [STRIKE, "d1", "ic"];
    [DEVICE, CREW].into_iter().chain(above).for_each(|node| cluster.kill(node));
    cluster.start(DEVICE, StartDisk::Empty);
    cluster.run_for(25 * SECOND);
    cluster.at(DEVICE).emit(fix(39.5));
    cluster.run_for(10 * SECOND);
    above.into_iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(MINUTE);
    assert_eq!(above.map(|node| cluster.at(node).latitude(DEVICE)), [Some(39.5); 3]);
    assert!(cluster.at(DEVICE).has_critical(&lost));
}
