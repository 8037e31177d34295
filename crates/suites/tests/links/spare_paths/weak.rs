//! A radio with a weak transmitter hears its crew well, and is barely heard by it.

use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, Micros, SECOND};
use echelon_suites::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The way up to its crew must be cut. This hands over 3% of what is sent there.
fn run_weakly(cluster: &mut Cluster, random: &mut ChaCha8Rng, span: Micros) {
    let (ends, step) = ((cluster.id(DEVICE), cluster.id(CREW)), SECOND / 20);
    for _ in 0..span / step {
        for sent in cluster.capture(|cluster| cluster.run_for(step)) {
            if (sent.from, sent.to) == ends && random.random_bool(0.03) {
                cluster.inject(sent.from, sent.to, sent.bytes);
            }
        }
    }
}

/// How many seconds a long mayday takes to `ic`, once the radio has been weak for a minute or two.
fn seconds_to_command(cluster: &mut Cluster, seed: u64, good_crew: &str) -> u64 {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    cluster.sever(|one, other| one == DEVICE && ![CREW, good_crew].contains(&other));
    cluster.bring_in_range(DEVICE, good_crew);
    cluster.cut_uplink(DEVICE, CutDirection::Up);
    for _ in 0..random.random_range(60..120) {
        cluster.at(DEVICE).emit(fix(39.0));
        run_weakly(cluster, &mut random, SECOND);
    }
    cluster.at(DEVICE).emit(critical("mayday", &garble(1_000, seed)));
    let has_come = |_: &u64| {
        run_weakly(cluster, &mut random, SECOND);
        list(cluster, "ic").total == 1
    };
    (1..120).find(has_come).expect("it comes within two minutes")
}

/// Over the weak link alone, most of them take over 10 s.
#[test]
fn it_sends_through_any_crew_that_is_in_good_range() {
    for (shape, good_crew) in [("1x1x3x1", "d1-s1-c3"), ("1x2x1x1", "d1-s2-c1"), ("2x1x1x1", "d2-s1-c1")] {
        let mut waits =
            Vec::from_iter((0..16).map(|seed| seconds_to_command(&mut Cluster::ready(shape, seed), seed, good_crew)));
        waits.sort_unstable();
        assert!(waits[15] <= 10, "through {good_crew}: {waits:?}");
    }
}

#[test]
fn it_leaves_the_other_team_once_its_own_crew_hears_it_again() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    seconds_to_command(&mut cluster, 1, "d1-s2-c1");
    cluster.heal();
    cluster
        .expect("only its own crew", |cluster| cluster.at(DEVICE).status().links.iter().all(|link| link.peer == CREW));
}
