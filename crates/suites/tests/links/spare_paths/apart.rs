//! While a mayday is open, a radio joins the parts of its strike team that only it can hear.

use echelon_api::{Mayday, NewEvent};
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

const BRIDGE: &str = "d1-s1-c2-u1";

/// The first crew and its radio are behind a ridge. A radio of the next crew still has its link to that relay.
fn behind_a_ridge(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("1x1x3x1", seed);
    cluster.cut(CREW);
    cluster.bring_in_range(BRIDGE, CREW);
    cluster.run_for((seed * 7) * SECOND);
    cluster
}

fn call_from(cluster: &mut Cluster, device: &str, lat: f64) -> String {
    cluster.at(device).emit(NewEvent { position: fix(lat).position, ..critical("mayday", "trapped") })
}

fn only_call(cluster: &mut Cluster, node: &str) -> Option<Mayday> {
    list(cluster, node).maydays.pop()
}

fn last_lat(cluster: &mut Cluster, node: &str) -> Option<f64> {
    Some(only_call(cluster, node)?.last_position?.lat)
}

#[test]
fn a_team_mate_in_range_lists_a_cut_off_crew_s_mayday_follows_its_caller_and_takes_it_to_command() {
    for seed in 0..8 {
        let mut cluster = Cluster::ready("1x1x3x1", seed);
        cluster.at(DEVICE).emit(fix(39.0));
        cluster.expect("the position before", |cluster| cluster.at("ic").latitude(DEVICE).is_some());
        cluster.cut(CREW);
        cluster.bring_in_range(BRIDGE, CREW);
        cluster.run_for(seed * 7 * SECOND);
        call_from(&mut cluster, DEVICE, 39.1);
        cluster.expect("all have it", |cluster| {
            [BRIDGE, "d1-s1-c3-u1", "ic"].into_iter().all(|node| last_lat(cluster, node) == Some(39.1))
        });
        cluster.at(DEVICE).emit(fix(39.2));
        cluster.expect("the radio in range follows", |cluster| last_lat(cluster, BRIDGE) == Some(39.2));
        // No signature covers a later position, so it goes no further.
        let at_ic = only_call(&mut cluster, "ic").unwrap();
        assert_eq!((at_ic.last_position.unwrap().lat, at_ic.last_position_age_ms), (39.1, None), "seed {seed}");
    }
}

#[test]
fn a_clearing_crosses_either_way_and_the_radio_then_stops_sending_to_the_lone_crew() {
    for (seed, clearer) in (1..).zip([DEVICE, CREW, "ic"]) {
        let mut cluster = behind_a_ridge(seed);
        let id = call_from(&mut cluster, DEVICE, 39.1);
        cluster.expect("ic has it", |cluster| list(cluster, "ic").total == 1);
        clear(&mut cluster, clearer, &id);
        cluster
            .expect(clearer, |cluster| [DEVICE, CREW, BRIDGE, "ic"].iter().all(|node| list(cluster, node).total == 0));
        cluster.expect("they are apart again", |cluster| {
            list(cluster, BRIDGE).partial.is_some_and(|partial| partial.out_of_reach == [CREW])
        });
    }
}

#[test]
fn a_cut_off_crew_lists_a_mayday_from_a_caller_that_it_cannot_hear() {
    for seed in 0..4 {
        let mut cluster = behind_a_ridge(seed);
        call_from(&mut cluster, "d1-s1-c3-u1", 39.3);
        cluster.expect("it has crossed the ridge", |cluster| last_lat(cluster, DEVICE) == Some(39.3));
    }
}

#[test]
fn a_mayday_does_not_wait_for_the_parts_to_settle_if_they_have_long_been_apart() {
    let is_quick = |&seed: &u64| {
        let mut cluster = behind_a_ridge(seed);
        call_from(&mut cluster, BRIDGE, 39.3);
        cluster.run_until(9 * SECOND, |cluster| list(cluster, DEVICE).total == 1)
    };
    // That wait is 10 s. A spare link's losses can add as much now and then.
    assert!((6..16).filter(is_quick).count() >= 8);
}
