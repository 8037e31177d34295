//! A device that joins another strike team gets a new order without waiting for a comparison.

use crate::support::*;
use echelon_api::{CommandKind, EntryType, NewCommand};
use echelon_sim::{Cluster, MILLISECOND, SECOND};

const HOME: &str = "d1-s1-c2";
const AWAY: &str = "d2-s1-c1";

fn notice(target: &str) -> NewCommand {
    NewCommand { kind: CommandKind::Notice, ..evacuation(target) }
}

fn join(cluster: &mut Cluster, crew: &str) {
    cluster.walk(DEVICE, crew);
    cluster.call(DEVICE, place(crew)).unwrap();
}

/// Whether the device has an order within 2.5 s, if that is issued just as it joins a crew with much to catch up on.
fn is_ordered_at_once(cluster: &mut Cluster, crew: &str) -> bool {
    let team = &crew[..5];
    (0..40).for_each(|_| _ = cluster.at(team).issue(notice(team)));
    (0..4).for_each(|_| _ = cluster.at("ic").issue(notice(team)));
    cluster.run_for(MINUTE);
    join(cluster, crew);
    cluster.run_for(200 * MILLISECOND);
    let order = cluster.at("ic").evacuate("ic");
    cluster.run_for(2_500 * MILLISECOND);
    cluster.at(DEVICE).entries_for(&order) == [EntryType::Applied]
}

#[test]
fn another_crew_that_answers_first_does_not_draw_it_away() {
    let late = (1..=60).filter(|&seed| !is_ordered_at_once(&mut Cluster::ready("2x1x5x1", seed), AWAY));
    assert_eq!(late.collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn a_command_that_it_once_held_for_another_crew_holds_nothing_up_unless_it_is_cancelled() {
    for (seed, is_cancelled) in (1..=6).zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::ready("2x1x2x1", seed);
        let held = cluster.at("ic").issue(notice(HOME));
        cluster.run_for(10 * SECOND);
        join(&mut cluster, AWAY);
        cluster.run_for(10 * SECOND);
        if is_cancelled {
            cluster.call("ic", cancel(&held)).unwrap();
        }
        assert!(is_ordered_at_once(&mut cluster, HOME), "seed {seed}");
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(DEVICE).entries_for(&held).len(), usize::from(!is_cancelled), "seed {seed}");
    }
}
