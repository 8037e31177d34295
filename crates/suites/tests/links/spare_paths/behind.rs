//! A copy of a track that has missed an update is brought up to date, though its device says no more.

use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

/// The device hears only another crew, so its own gets its reports from above. The units on the detour keep their copies from the first time.
#[test]
fn a_crew_on_its_second_detour_gets_the_report_that_its_dead_uplink_lost() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x2x3x1", seed);
        cluster.sever(|one, other| one == DEVICE && other != "d1-s1-c3");
        cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.at(DEVICE).emit(fix(39.1));
        cluster.expect("the first report", |cluster| cluster.at(CREW).latitude(DEVICE) == Some(39.1));
        cluster.cut_uplink(CREW, CutDirection::Both);
        cluster.run_for(30 * SECOND);
        cluster.heal();
        cluster.run_for(15 * SECOND);

        cluster.cut_uplink(CREW, CutDirection::Both);
        cluster.at(DEVICE).emit(fix(39.2));
        cluster.expect("the second report", |cluster| cluster.at(CREW).latitude(DEVICE) == Some(39.2));
        assert_eq!(list(&mut cluster, CREW).maydays[0].last_position.map(|last| last.lat), Some(39.2), "seed {seed}");
        assert_eq!(cluster.at(CREW).summary(CREW).events, 3, "seed {seed}");
    }
}

#[test]
fn tracks_that_a_link_keeps_up_with_never_differ_in_its_comparisons() {
    let mut cluster = Cluster::ready("1x1x2x5", 1);
    let devices: Vec<String> = cluster.names().into_iter().filter(|name| name.contains("-u")).collect();
    let mut repairs_after = |seconds: u32| {
        for step in 0..2 * seconds {
            devices.iter().for_each(|device| _ = cluster.at(device).emit(fix(39.0 + f64::from(step) / 1e4)));
            cluster.run_for(SECOND / 2);
        }
        ["ic", "d1", STRIKE, CREW].map(|node| cluster.at(node).counter("resync_records"))
    };
    assert_eq!(repairs_after(60), repairs_after(200));
}
