//! A device that joins another strike team gets a new order without waiting for a comparison.

use echelon_api::{CommandKind, EntryType, NewCommand};
use echelon_sim::{Cluster, MILLISECOND, SECOND};
use echelon_suites::*;

const HOME: &str = "d1-s1-c2";
const AWAY: &str = "d2-s1-c1";

fn notice(target: &str) -> NewCommand {
    NewCommand { kind: CommandKind::Notice, ..evacuation(target) }
}

fn join(cluster: &mut Cluster, crew: &str) {
    cluster.walk(DEVICE, crew);
    cluster.call(DEVICE, place(crew)).unwrap();
}

#[test]
fn it_turns_to_another_crew_only_once_its_own_has_had_time_to_answer() {
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("2x1x5x1", seed);
        cluster.pause(AWAY);
        join(&mut cluster, AWAY);
        let reaches_ic = |cluster: &mut Cluster| cluster.at(DEVICE).status().chain.last().unwrap().in_reach;
        cluster.run_for(1_900 * MILLISECOND);
        assert!(!reaches_ic(&mut cluster), "seed {seed}");
        assert!(cluster.run_until(10 * SECOND, reaches_ic), "seed {seed}");
    }
}

#[test]
fn a_command_that_it_once_held_for_another_crew_holds_up_no_order_and_is_not_applied_if_cancelled() {
    for (seed, is_cancelled) in (1..=6).zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::ready("2x1x2x1", seed);
        let held = cluster.at("ic").issue(notice(HOME));
        cluster.run_for(10 * SECOND);
        join(&mut cluster, AWAY);
        cluster.run_for(10 * SECOND);
        if is_cancelled {
            cluster.call("ic", cancel(&held)).unwrap();
        }
        // So that the comparison takes seconds.
        (0..40).for_each(|_| _ = cluster.at(STRIKE).issue(notice(STRIKE)));
        cluster.run_for(MINUTE);
        join(&mut cluster, HOME);
        let order = cluster.at("ic").evacuate("ic");
        cluster.run_for(2_500 * MILLISECOND);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Applied], "seed {seed}");
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(DEVICE).entries_for(&held).len(), usize::from(!is_cancelled), "seed {seed}");
    }
}

#[test]
fn a_move_does_not_bring_a_unit_the_cancellations_that_it_holds_anyway() {
    let mut cluster = Cluster::ready("2x1x1x1", 3);
    let ids: Vec<String> = (0..100).map(|_| cluster.at("ic").issue(notice("ic"))).collect();
    cluster.run_for(MINUTE);
    ids.iter().for_each(|id| _ = cluster.at("ic").call(cancel(id)).unwrap());
    cluster.run_for(2 * MINUTE);
    let sent = |cluster: &mut Cluster| cluster.air_bytes("d2")[1];
    let before = sent(&mut cluster);
    cluster.walk(DEVICE, "d2-s1-c1");
    cluster.at(DEVICE).call(place("d2-s1-c1")).unwrap();
    cluster.run_for(30 * SECOND);
    let bytes = sent(&mut cluster) - before;
    assert!(bytes < 8_000, "{bytes} B came down");
}
