//! A radio that has a path is not served, as it stays with a caller that is of no use to it.

use echelon_radio::LinkOverride;
use echelon_scenario::{CutDirection, FaultId};

use super::*;

/// The radio hears only the repeater `r1`, which has served it and has lost its uplink. Gives the cut that keeps its mate away.
fn with_a_cut_off_repeater(seed: u64) -> (Cluster, FaultId) {
    let scenario = "shape = '1x1x1x2'\nrepeaters = 2\nneighbours = false\nnet = { tiers = ['crew'], hidden = 0.0 }";
    let mut cluster = Cluster::ready_as(scenario, seed);
    let away = cluster.cut(MATE);
    cluster.stray(DEVICE);
    cluster.bridge(DEVICE, "r1");
    cluster.expect("the repeater serves it", |it| it.at(DEVICE).status().via.as_deref() == Some("r1"));
    cluster.run_for(15 * SECOND);
    cluster.sever(|lower, upper| [lower, upper] == ["r1", "ic"]);
    cluster.run_for(30 * SECOND);
    (cluster, away)
}

#[test]
#[should_panic(expected = "bug 6500")]
fn open_a_radio_leaves_a_cut_off_repeater_for_one_that_leads_to_a_post() {
    for seed in SEEDS {
        let (mut cluster, _) = with_a_cut_off_repeater(seed);
        cluster.bridge(DEVICE, "r2");
        assert!(is_served(&mut cluster, DEVICE), "bug 6500, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 6500")]
fn open_a_radio_leaves_a_cut_off_repeater_for_a_mate_that_hears_its_relay() {
    for seed in SEEDS {
        let (mut cluster, away) = with_a_cut_off_repeater(seed);
        cluster.mend(away);
        cluster.expect_service(MATE);
        assert!(is_served(&mut cluster, DEVICE), "bug 6500, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 6500")]
fn open_a_radio_that_its_relay_does_not_hear_turns_to_its_mates_on_a_slow_net() {
    for seed in SEEDS {
        let mut cluster = lone_crew(10, "kbps = 3.5", seed);
        cluster.cut_uplink(DEVICE, CutDirection::Up);
        cluster.run_for(100 * SECOND);
        assert!(is_served(&mut cluster, DEVICE), "bug 6500, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 6500")]
fn open_a_mate_takes_up_a_stray_while_the_standby_serves_the_crew() {
    for seed in SEEDS {
        let mut cluster = Cluster::ready_on_nets("1x1x2x2", "tiers = ['crew']\nhidden = 0.0", seed);
        cluster.kill(CREW);
        cluster.run_for(45 * SECOND);
        cluster.stray(DEVICE);
        cluster.run_for(45 * SECOND);
        let order = cluster.at("ic").evacuate("ic");
        cluster.expect_delivery(DEVICE, &order);
        cluster.call(DEVICE, answer(&order, Answer::Unable)).unwrap();
        let has_answer = |it: &mut Cluster| it.at("ic").roll_call(&order).unable == [DEVICE];
        assert!(holds_within_a_minute(&mut cluster, has_answer), "bug 6500, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 6500")]
fn open_a_radio_at_the_edge_of_its_relays_range_is_served_through_its_mates() {
    for seed in SEEDS {
        let mut cluster = lone_crew(3, "", seed);
        cluster.change_uplink(DEVICE, LinkOverride { loss: Some(0.93), ..LinkOverride::default() });
        for _ in 0..10 {
            cluster.run_for(40 * SECOND);
            assert!(is_served(&mut cluster, DEVICE), "bug 6500, seed {seed}");
        }
    }
}

/// About one seed in five is late.
#[test]
#[should_panic(expected = "bug 5031")]
fn open_a_mayday_reaches_a_mate_in_a_minute_when_the_relay_hears_none_of_the_crew() {
    for seed in 1..=100 {
        let mut cluster = lone_crew(3, "", seed);
        cluster.run_for(MINUTE);
        [DEVICE, MATE, THIRD].into_iter().for_each(|radio| _ = cluster.cut_uplink(radio, CutDirection::Up));
        let mayday = call_mayday(&mut cluster, DEVICE, "trapped");
        let mates_have_it = |it: &mut Cluster| [MATE, THIRD].iter().all(|mate| lists_mayday(it, mate, &mayday));
        assert!(holds_within_a_minute(&mut cluster, mates_have_it), "bug 5031, seed {seed}");
    }
}
