//! Where an evacuation still misses a crew that was moved, or follows one too far. Each test is expected to fail.

use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

fn settled(shape: &str, has_deputy: bool, seed: u64) -> Cluster {
    let mut cluster = Cluster::changing(shape, has_deputy, &[], seed);
    cluster.run_for(20 * SECOND);
    cluster
}

fn move_unit(cluster: &mut Cluster, post: &str, unit: &str, parent: &str) {
    cluster.call(post, transfer(unit, parent)).unwrap();
    cluster.relink(unit, parent);
    cluster.run_for(30 * SECOND);
}

#[test]
#[should_panic(expected = "bug 2840")]
fn open_a_burnt_issuers_evacuation_is_not_whole_without_the_crew_that_was_moved_out() {
    let mut cluster = settled("2x2x2x1", false, 1);
    cluster.partition([&[STRIKE, "d1-s1-c2"], &["ic", CREW]]);
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(20 * SECOND);
    move_unit(&mut cluster, "ic", CREW, "d1-s2");
    cluster.kill(STRIKE);
    cluster.heal();
    cluster.run_for(MINUTE);
    move_unit(&mut cluster, "ic", "d1-s1-c2", "d1-s2");
    cluster.call("ic", retirement(STRIKE, true)).unwrap();
    cluster.run_for(MINUTE);
    let roll = cluster.at("ic").roll_call(&id);
    let is_named = [roll.pending, roll.left, roll.maybe_left].concat().contains(&DEVICE.into());
    assert!(is_named || roll.partial.is_some() || !cluster.at(DEVICE).entries_for(&id).is_empty(), "bug 2840");
}

#[test]
#[should_panic(expected = "bug 2841")]
fn open_a_crew_that_is_moved_on_from_a_moved_team_stays_pending() {
    for seed in 1..=40 {
        let mut cluster = settled("2x3x1x1", true, seed);
        for post in ["ic", "ic2"] {
            cluster.call(post, enrolment(newcomer(&format!("Sent by {post}"), CREW))).unwrap();
        }
        cluster.run_for(30 * SECOND);
        cluster.partition([&["d1", "d1-s2"], &["ic", "ic2", STRIKE, "d1-s3"]]);
        cluster.run_for(3 * SECOND);
        let id = cluster.at("d1").evacuate(STRIKE);
        cluster.run_for(5 * SECOND);
        move_unit(&mut cluster, "ic2", STRIKE, "d2");
        for team in ["d1-s3", "d1-s2"] {
            cluster.call("ic", transfer(CREW, team)).unwrap();
            cluster.relink(CREW, team);
            cluster.run_for(2 * SECOND);
        }
        cluster.run_for(15 * SECOND);
        cluster.heal();
        let is_wrong = |cluster: &mut Cluster| {
            let roll = cluster.at("d1").roll_call(&id);
            roll.partial.is_none() && !roll.stale && !roll.left.is_empty()
        };
        assert!(!cluster.run_until(MINUTE, is_wrong), "bug 2841, seed {seed}");
    }
}

#[test]
fn an_old_evacuation_spares_a_crew_that_had_left_before_it() {
    let mut cluster = settled("2x2x1x1", false, 1);
    move_unit(&mut cluster, "ic", CREW, "d2-s1");
    cluster.run_for(MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(10 * SECOND);
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    cluster.cut("d1");
    ["d2-s2", "d2-s1"].iter().for_each(|team| move_unit(&mut cluster, "ic", CREW, team));
    assert!(cluster.at(DEVICE).entries_for(&id).is_empty());
    cluster.heal();
    cluster.run_for(MINUTE);
    assert!(cluster.at(DEVICE).entries_for(&id).is_empty(), "bug 2842");
}
