//! Readings and summaries, as they reach the nodes above.

mod support;

use std::collections::BTreeSet;

use echelon_api::{Reply, Request};
use echelon_sim::{Cluster, SECOND, StartDisk};
use support::*;

#[test]
fn a_start_on_a_new_disk_is_later_than_a_lost_one_that_it_never_heard_of() {
    // Starts have random names, so a tie would go the right way for some seeds.
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.at(DEVICE).emit(fix(34.0));
        cluster.expect("ic has the first", |cluster| cluster.at("ic").position(DEVICE).is_some());
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, StartDisk::Empty);
        cluster.at(DEVICE).emit(fix(35.0));
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.heal();
        cluster.run_for(40 * SECOND);
        for node in [DEVICE, CREW, "ic"] {
            assert_eq!(cluster.at(node).position(DEVICE).unwrap().geometry.coordinates[1], 35.0, "{node}, seed {seed}");
        }
    }
}

#[test]
fn a_move_between_divisions_never_counts_a_reading_twice() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    cluster.at(DEVICE).emit(reading("water_l", 500.0));
    cluster.expect("ic has it", |cluster| cluster.at("ic").summary("ic").events == 1);
    for crew in ["d2-s1-c1", CREW, "d2-s1-c1"] {
        cluster.walk(DEVICE, crew);
        cluster.call(DEVICE, place(crew)).unwrap();
        let is_miscounted = |cluster: &mut Cluster| {
            let all = cluster.at("ic").summary("ic");
            (all.events, all.readings.get("water_l").map(|water| (water.count, water.sum))) != (1, Some((1, 500.0)))
        };
        assert!(!cluster.run_until(20 * SECOND, is_miscounted), "on the way to {crew}");
        assert_eq!(cluster.at("ic").summary(&crew[..2]).events, 1);
    }
}

#[test]
fn a_crowded_uplink_rounds_positions_and_makes_them_exact_once_quiet() {
    let mut cluster = Cluster::ready("1x8x7x10", 1);
    let devices: Vec<String> = cluster.names().into_iter().filter(|name| name.contains("-u")).collect();
    let ridge = cluster.cut("d1");
    for lat in [34.0, 34.00001, 34.00003] {
        devices.iter().for_each(|device| _ = cluster.begin_call(device, emit(fix(lat))));
        cluster.run_for(3 * SECOND);
    }
    cluster.mend(ridge);

    let mut shown = BTreeSet::new();
    cluster.expect("every position is exact", |cluster| {
        let Ok(Reply::Positions(positions)) = cluster.call("ic", Request::Positions(unit("ic"))) else { panic!() };
        let steps = positions.features.iter().map(|feature| (feature.geometry.coordinates[1] * 1e5).round() as i32);
        shown.extend(steps.clone());
        steps.filter(|&steps| steps == 3_400_003).count() == devices.len()
    });
    assert_eq!(shown, BTreeSet::from([3_400_003, 3_400_008]));
}
