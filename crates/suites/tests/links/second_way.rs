//! A roll call does not wait for a detour, which takes a quarter of a minute.

use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

const STRANGER: &str = "d3-s1-c1-u1";

fn settled(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("3x2x2x2", seed);
    cluster.run_for(30 * SECOND);
    cluster
}

/// No one in its last crew hears of it.
fn join(cluster: &mut Cluster, device: &str, crew: &str) {
    let ridge = cluster.cut(device);
    cluster.walk(device, crew);
    cluster.at(device).call(place(crew)).unwrap();
    cluster.mend(ridge);
}

fn is_in_crew(cluster: &mut Cluster, reader: &str, device: &str) -> bool {
    cluster.at(reader).roster(CREW).members.iter().any(|it| it.device == device)
}

type Failure = (&'static str, fn(&mut Cluster));

const FAILURES: [Failure; 4] = [
    ("a failed uplink", |cluster| _ = cluster.cut_uplink("d1", CutDirection::Both)),
    ("an uplink that fails upward", |cluster| _ = cluster.cut_uplink("d1", CutDirection::Up)),
    ("a dead division", |cluster| cluster.kill("d1")),
    ("a dead team", |cluster| cluster.kill(STRIKE)),
];

#[test]
fn a_roll_call_is_whole_in_seconds_past_any_one_failure_though_a_radio_has_changed_crews() {
    for (seed, (failure, fail)) in (1..=8).zip(FAILURES.into_iter().cycle()) {
        let mut cluster = settled(seed);
        join(&mut cluster, STRANGER, CREW);
        cluster.expect("ic has heard of the move", |cluster| is_in_crew(cluster, "ic", STRANGER));
        cluster.run_for(15 * SECOND);
        fail(&mut cluster);
        let id = cluster.at("ic").evacuate("d1");
        let is_whole = |cluster: &mut Cluster| {
            let roll = cluster.at("ic").roll_call(&id);
            roll.applied == 9 && roll.partial.is_none()
        };
        let was_whole = cluster.run_until(4 * SECOND, is_whole);
        assert!(was_whole, "{failure}, seed {seed}: {:?}", cluster.at("ic").roll_call(&id));
    }
}

#[test]
fn receipts_go_back_the_way_that_their_order_came_when_the_next_division_s_uplink_has_failed_too() {
    let mut cluster = settled(1);
    ["d1", "d2"].into_iter().for_each(|division| _ = cluster.cut_uplink(division, CutDirection::Both));
    let id = cluster.at("ic").evacuate("ic");
    assert!(cluster.run_until(4 * SECOND, |cluster| cluster.at("ic").roll_call(&id).pending.is_empty()));
}

/// One that comes home looks like one that never left, to a division that has neither of its cards.
#[test]
fn a_crew_s_receipt_that_goes_round_makes_no_roll_call_whole_without_its_newcomer() {
    for (seed, newcomer) in (1..=4).zip([STRANGER, DEVICE].into_iter().cycle()) {
        let mut cluster = settled(seed);
        if newcomer == DEVICE {
            join(&mut cluster, DEVICE, "d3-s1-c1");
            cluster.expect("ic has heard of the move", |cluster| !is_in_crew(cluster, "ic", DEVICE));
            cluster.expect("so has its crew", |cluster| !is_in_crew(cluster, CREW, DEVICE));
        }
        cluster.cut_uplink("d1", CutDirection::Up);
        join(&mut cluster, newcomer, CREW);
        cluster.expect("its crew has its card", |cluster| is_in_crew(cluster, CREW, newcomer));
        cluster.pause(newcomer);
        assert!(!is_in_crew(&mut cluster, "ic", newcomer), "the detour has come too soon, seed {seed}");
        let id = cluster.at("ic").evacuate("d1");
        cluster.expect("it is whole", |cluster| cluster.at("ic").roll_call(&id).partial.is_none());
        assert_eq!(cluster.at("ic").roll_call(&id).pending, [newcomer], "seed {seed}");
    }
}

/// Bug 1690. Each relay used to keep them for some seconds, in case the radio that is off should answer too.
#[test]
fn the_receipts_of_an_evacuation_that_comes_late_wait_for_no_others() {
    let mut waited = 0;
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        cluster.run_for(30 * SECOND);
        let ridge = cluster.cut(CREW);
        let id = cluster.at("ic").evacuate("ic");
        cluster.run_for(9 * SECOND);
        cluster.pause(MATE);
        cluster.mend(ridge);
        cluster.expect_delivery(DEVICE, &id);
        let applied_at = cluster.now();
        cluster.expect("ic has the receipt", |cluster| cluster.at("ic").roll_call(&id).applied == 1);
        waited += cluster.now() - applied_at;
    }
    assert!(waited < 4 * 2 * SECOND, "{waited} us in all");
}
