//! Neither an outage that a link can't notice nor a brief visit keeps a device present for longer than is promised.

use echelon_radio::LinkOverride;
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, Micros, SECOND};

use echelon_suites::*;

#[track_caller]
fn assert_gone_a_minute_after(cluster: &mut Cluster, last_answer: Micros, case: &str) {
    cluster.run_for(last_answer + MINUTE - cluster.now());
    let is_shown = |cluster: &mut Cluster| [STRIKE, "ic"].iter().any(|node| cluster.at(node).member(DEVICE).present);
    assert!(!cluster.run_until(MINUTE, is_shown), "{case}");
}

#[test]
fn a_one_way_outage_on_a_lossy_link_adds_nothing_to_the_minute() {
    for (seed, loss) in (1..).zip([0.6, 0.9, 0.95].repeat(3)) {
        for direction in [CutDirection::Up, CutDirection::Down] {
            let mut cluster = Cluster::ready("1x1x1x1", seed);
            cluster.change_uplink(DEVICE, LinkOverride { loss: Some(loss), ..LinkOverride::default() });
            cluster.run_for(2 * MINUTE);
            assert!(cluster.run_until(10 * MINUTE, |cluster| cluster.at("ic").member(DEVICE).present));
            cluster.cut_uplink(DEVICE, direction);
            let cut = cluster.now();
            assert_gone_a_minute_after(&mut cluster, cut, &format!("seed {seed}, {direction:?}"));
        }
    }
}

#[test]
fn the_briefest_visit_inside_a_cut_counts_from_the_visit() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let away = cluster.cut(DEVICE);
        cluster.run_for(2 * MINUTE);
        let ridge = cluster.cut(CREW);
        cluster.run_for(SECOND);
        cluster.mend(away);
        cluster.expect("the crew has its answer", |cluster| cluster.at(CREW).member(DEVICE).present);
        cluster.cut(DEVICE);
        let left = cluster.now();
        let is_shown = cluster.run_until(seed * 4 * SECOND, |cluster| cluster.at(STRIKE).member(DEVICE).present);
        assert!(!is_shown, "seed {seed}: no answer can have crossed the cut");
        cluster.mend(ridge);
        assert_gone_a_minute_after(&mut cluster, left, &format!("seed {seed}"));
    }
}
