//! Links come and go, and a list that lacks an old mayday must say that it may.

use super::{critical, list};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

/// A moment of contact makes the caller present again for a minute, and is too short for its mayday. In half the runs its crew then restarts.
#[test]
fn a_list_is_partial_for_as_long_as_a_caller_that_still_has_its_mayday_shows_as_present() {
    let mut stranded = 0;
    for (seed, restarts) in (1..=12).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cluster = Cluster::ready("1x1x2x1", seed);
        cluster.cut(DEVICE);
        cluster.at(DEVICE).emit(critical("mayday", &garble(1_000, seed)));
        cluster.run_for(90 * SECOND);
        while !cluster.at(CREW).member(DEVICE).present {
            cluster.heal();
            cluster.run_for(SECOND / 4);
            cluster.cut(DEVICE);
            cluster.run_for(SECOND);
        }
        stranded += u32::from(list(&mut cluster, CREW).total == 0);
        for second in 0..70 {
            if second == 5 && restarts {
                cluster.restart(CREW, StartDisk::Kept);
            }
            for node in [CREW, STRIKE, "d1", "ic", "d1-s1-c2-u1"] {
                let shown = list(&mut cluster, node);
                assert!(
                    shown.total == 1 || (restarts && shown.stale) || shown.partial.is_some(),
                    "{node} after {second} s, seed {seed}"
                );
            }
            cluster.run_for(SECOND);
        }
        cluster.heal();
        cluster.expect("the list is whole again", |cluster| {
            let shown = list(cluster, "ic");
            shown.total == 1 && shown.partial.is_none()
        });
    }
    assert!(stranded > 0);
}

/// Bug 3340. The other crew of the team has had the caller's maydays all along.
#[test]
fn a_caller_that_turns_to_a_crew_that_has_its_maydays_makes_no_list_partial() {
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("1x1x2x2", seed);
        (0..3).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "Broken leg")));
        cluster.run_for(60 * SECOND);
        assert_eq!(list(&mut cluster, "d1-s1-c2-u1").total, 3);
        cluster.sever(|from, to| [from, to] == [DEVICE, CREW] || [from, to] == [CREW, DEVICE]);
        let is_behind = |cluster: &mut Cluster| {
            ["d1-s1-c2-u1", STRIKE, "ic"]
                .iter()
                .any(|node| list(cluster, node).partial.is_some_and(|it| !it.behind.is_empty()))
        };
        assert!(!cluster.run_until(60 * SECOND, is_behind), "seed {seed}");
        cluster.at(DEVICE).emit(critical("mayday", "Trapped"));
        cluster.expect("the next one comes by the other crew", |cluster| list(cluster, "ic").total == 4);
    }
}
