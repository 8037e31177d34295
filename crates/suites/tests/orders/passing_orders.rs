//! Bug N9: an evacuation does not wait for the bodies of earlier commands that are for others.

use echelon_api::{EntryType, NewCommand};
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

fn behind_notices(count: u64, seed: u64) -> (Cluster, Vec<String>) {
    let mut cluster = Cluster::ready("1x2x1x2", seed);
    let issue = |number| cluster.at("ic").issue(NewCommand { text: long_text(number, 1_000), ..notice(DEVICE) });
    let notices = (0..count).map(issue).collect();
    (cluster, notices)
}

/// The goal is 1.5 s. The rest is room for a run of losses.
#[test]
fn an_evacuation_passes_long_notices_for_another_team_or_a_crew_mate() {
    for (target, radio) in [("d1-s2", "d1-s2-c1-u1"), ("ic", MATE)] {
        for seed in 1..=8 {
            let (mut cluster, _) = behind_notices(100, seed);
            let id = cluster.at("ic").evacuate(target);
            assert!(
                cluster.run_until(10 * SECOND, |cluster| !cluster.at(radio).entries_for(&id).is_empty()),
                "{target}, seed {seed}"
            );
        }
    }
}

#[test]
fn the_radio_that_they_are_for_still_applies_all_in_their_order() {
    let (mut cluster, mut orders) = behind_notices(20, 1);
    orders.push(cluster.at("ic").evacuate("ic"));
    cluster.expect_delivery(DEVICE, &orders[20]);
    let applied = cluster.at(DEVICE).inbox().into_iter().filter(|entry| entry.entry_type == EntryType::Applied);
    assert_eq!(Vec::from_iter(applied.map(|entry| entry.id)), orders);
}
