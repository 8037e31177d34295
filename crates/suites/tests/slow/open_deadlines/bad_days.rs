//! What is still late behind a backlog, a long history or a long detour. Each test is expected to fail.

use echelon_scenario::{CutDirection, Scenario};
use echelon_sim::{Cluster, Options, StartDisk, run};

use echelon_suites::*;

#[test]
fn an_emptied_post_is_ready_in_a_minute_after_many_teams_have_gone_home() {
    let mut cluster = Cluster::changing("1x1x1x2", false, &[], 1);
    let [after_few, after_many] = [0..4, 4..200].map(|teams| {
        for team in teams.map(|number| format!("Team {number}")) {
            cluster.call("ic", addition(&team, "d1")).unwrap();
            for crew in 0..5 {
                cluster.call("ic", addition(&format!("{team} crew {crew}"), &team)).unwrap();
            }
            cluster.call("ic", retirement(&team, true)).unwrap();
        }
        cluster.run_for(10 * MINUTE);
        cluster.restart("ic", StartDisk::Empty);
        cluster.run_until(MINUTE, |cluster| cluster.at("ic").is_ready())
    });
    assert!(after_few);
    assert!(after_many, "bug 2100");
}

/// Only the first team has its uplink, and one of its neighbours is cut off. So the ring can be gone round only one way.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug K30")]
fn open_devices_show_as_present_a_minute_after_their_ring_must_turn_round() {
    let [usual_way, other_way] = ["d1-s40", "d1-s2"].map(|hidden| {
        let mut cluster = Cluster::ready("1x40x1x1", 1);
        cluster.run_for(MINUTE);
        (2..=40).for_each(|team| _ = cluster.cut_uplink(&format!("d1-s{team}"), CutDirection::Both));
        cluster.cut(hidden);
        let hidden = format!("{hidden}-c1-u1");
        cluster.run_for(MINUTE / 2);
        [(); 8].map(|()| {
            cluster.run_for(MINUTE / 2);
            cluster.at("ic").roster("d1").members.iter().filter(|one| !one.present && one.device != hidden).count()
        })
    });
    assert_eq!([usual_way, other_way], [[0; 8]; 2], "bug K30");
}

/// Slow links stand in for full divisions. With no fault, positions here are 37 s old.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug K23")]
fn open_positions_are_under_a_minute_old_after_ic_and_a_division_were_dead_together() {
    let scenario = r#"
        shape = "2x2x5x10"
        duration_s = 130
        link = { kbps = 2.4 }
        load = { events_per_s = 0.2, critical_share = 0.02, moves_per_h = 0, commands_per_min = 0 }
        step = [{ at_s = 10, do = "kill", nodes = ["ic", "d1", "d1-s1"], for_s = 34 }]
    "#;
    for seed in 1..=5 {
        let report = run(&Scenario { seed, ..scenario.parse().unwrap() }, &Options::default()).unwrap();
        assert!(!report.has_lasting_wrong(), "seed {seed} is wrong, and not only late:\n{report}");
        let age_ms = report.position_age_ms.p99.unwrap();
        assert!(age_ms < 60_000.0, "bug K23, with seed {seed}: {age_ms} ms");
    }
}
