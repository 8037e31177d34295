//! A crew can hear a radio well before it has that radio's card.

use echelon_radio::LinkOverride;
use echelon_scenario::{Promise, Report, Scenario};
use echelon_sim::{Cluster, MILLISECOND, Micros, Options, SECOND, run};
use rayon::prelude::*;

use echelon_suites::*;

const NEWCOMER: &str = "d1-s2-c1-u1";

/// The newcomer falls silent as soon as its new crew shows their link as up. Returns when that was, unless its card had come.
fn hear_without_a_card(cluster: &mut Cluster) -> Option<Micros> {
    let ridge = cluster.cut(NEWCOMER);
    cluster.walk(NEWCOMER, CREW);
    cluster.at(NEWCOMER).call(place(CREW)).unwrap();
    cluster.mend(ridge);
    while !cluster.at(CREW).status().links.iter().any(|link| link.peer == NEWCOMER && link.up) {
        cluster.run_for(MILLISECOND);
    }
    let heard_by = cluster.now();
    cluster.pause(NEWCOMER);
    cluster.run_for(SECOND / 2);
    (cluster.at(CREW).summary(CREW).devices == 1).then_some(heard_by)
}

#[test]
fn no_whole_roll_call_lacks_a_newcomer_whose_link_was_up_by_its_date() {
    let mut judged = 0;
    for seed in 1..=12 {
        let mut cluster = Cluster::ready("1x2x1x1", seed);
        let earlier = cluster.at("ic").evacuate(CREW);
        cluster.run_for(MINUTE);
        let Some(heard_by) = hear_without_a_card(&mut cluster) else { continue };
        judged += 1;
        let ids = [earlier, cluster.at("ic").evacuate(CREW), cluster.at(CREW).evacuate(CREW)];
        cluster.expect_delivery(DEVICE, &ids[1]);
        cluster.expect("ic has the crew's order", |cluster| cluster.at("ic").standing().contains(&ids[2]));
        let reads = || ids.iter().flat_map(|id| ["ic", STRIKE, CREW].map(|node| (node, id)));
        while cluster.now() < heard_by + 15 * SECOND {
            for (node, id) in reads() {
                let (asked_at, roll) = (cluster.now(), cluster.at(node).roll_call(id));
                let is_dated_before = roll.targets_age_ms.is_some_and(|age| asked_at - age * MILLISECOND < heard_by);
                assert!(roll.partial.is_some() || is_dated_before, "bug 1700, seed {seed}, on {node}: {roll:?}");
            }
            cluster.run_for(SECOND / 5);
        }
        cluster.resume(NEWCOMER);
        for (node, id) in reads() {
            cluster.expect("both have confirmed", |cluster| {
                let roll = cluster.at(node).roll_call(id);
                roll.partial.is_none() && roll.applied == 2
            });
        }
    }
    assert!(judged > 0);
}

#[test]
fn a_radio_that_passes_a_crew_and_is_gone_leaves_no_roll_call_partial() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x2x1x1", seed);
        hear_without_a_card(&mut cluster);
        let id = cluster.at("ic").evacuate(CREW);
        cluster.expect("it is whole", |cluster| cluster.at("ic").roll_call(&id).partial.is_none());
    }
}

/// A whole crew walks behind a ridge. On its return, one report can say that all are present, and their cards take many frames.
#[test]
fn a_roll_call_doubts_each_radio_that_had_long_left_until_its_card_has_come() {
    for (issuer, slow) in [("ic", "d1"), ("d1-s2", "d1-s2"), ("d1", CREW)] {
        let mut cluster = Cluster::ready("1x2x1x40", 1);
        cluster.cut(CREW);
        for device in (1..=40).map(|n| format!("d1-s2-c1-u{n}")) {
            cluster.walk(&device, CREW);
            cluster.at(&device).call(place(CREW)).unwrap();
        }
        cluster.run_for(80 * SECOND);
        let id = cluster.at(issuer).evacuate("d1-s2");
        cluster.heal();
        cluster.change_uplink(slow, LinkOverride { kbps: Some(4.8), ..LinkOverride::default() });
        cluster.expect("all have left", |cluster| {
            let roll = cluster.at(issuer).roll_call(&id);
            let doubts = roll.command.doubts.into_iter().filter(|doubt| doubt.code == "maybe_moved");
            assert_eq!(Vec::from_iter(doubts.flat_map(|doubt| doubt.names)), roll.pending, "bug 1580, on {issuer}");
            roll.pending.is_empty()
        });
    }
}

/// Each has started since the order, so it must show the cancellation, with the order's words, before it confirms it.
fn move_into_a_cancelled_order_on_nets(shape: &str, cancel_share: f64, duration_s: u32, seed: u64) -> Report {
    let (radios, moved_s) = ("nodes = ['d2-s1-c1-u1', 'd2-s1-c2-u1', 'd2-s1-c3-u1']", duration_s - 2);
    let text = format!(
        "shape = '{shape}'
        duration_s = {duration_s}
        seed = {seed}
        load = {{ commands_per_min = 10, cancel_share = {cancel_share}, moves_per_h = 0 }}
        net = {{ tiers = ['crew', 'strike'] }}
        step = [
            {{ at_s = 1, do = 'command', kind = 'notice', nodes = 'd1-s1', cancel_after_s = 5 }},
            {{ at_s = 8, do = 'kill', {radios}, for_s = 1 }},
            {{ at_s = {moved_s}, do = 'move', {radios}, to = 'd1-s1-c1' }},
        ]"
    );
    run(&text.parse::<Scenario>().unwrap(), &Options::default()).unwrap()
}

#[test]
#[ignore = "slow"]
fn radios_that_join_the_target_of_a_cancelled_order_on_a_net_confirm_that_in_a_minute() {
    for seed in 1..=6 {
        let report = move_into_a_cancelled_order_on_nets("2x1x3x5", 0.0, 130, seed);
        assert!(!report.has_lasting_wrong(), "seed {seed}: {report}");
        let mut others = report.promises.iter().filter(|(promise, _)| **promise != Promise::CaughtUp);
        assert!(others.all(|(_, it)| it.examples.is_empty()), "bug 820, seed {seed}: {report}");
    }
}

/// The seeds in which a radio is not current in time. Any that has a wrong result fails in another way.
fn seeds_with_a_late_mover(shape: &str, cancel_share: f64, duration_s: u32) -> Vec<u64> {
    let is_late = |&seed: &u64| {
        let report = move_into_a_cancelled_order_on_nets(shape, cancel_share, duration_s, seed);
        assert!(!report.has_lasting_wrong(), "{shape}, seed {seed}: {report}");
        !report.promises[&Promise::CaughtUp].examples.is_empty()
    };
    (1..=20).into_par_iter().filter(is_late).collect()
}

#[test]
#[ignore = "slow"]
fn radios_that_move_to_another_division_on_nets_are_current_in_a_minute() {
    assert_eq!(seeds_with_a_late_mover("2x1x3x5", 0.0, 130), [0; 0], "bug 1703");
}

#[test]
#[ignore = "slow"]
fn radios_that_move_to_a_division_with_many_orders_on_nets_are_current_in_a_minute() {
    assert_eq!(seeds_with_a_late_mover("2x2x3x5", 0.3, 200), [0; 0], "bug 3360");
}

#[test]
fn a_newcomer_that_falls_silent_after_its_first_frame_is_named() {
    for seed in 1..=200 {
        let mut cluster = Cluster::ready("1x2x1x1", seed);
        hear_without_a_card(&mut cluster);
        let id = cluster.at("ic").evacuate(CREW);
        cluster.expect("it is whole", |cluster| cluster.at("ic").roll_call(&id).partial.is_none());
        let roll = cluster.at("ic").roll_call(&id);
        assert_eq!(
            [roll.pending, roll.maybe_left].concat().iter().filter(|it| *it == NEWCOMER).count(),
            1,
            "bug 1700, seed {seed}"
        );
    }
}

/// It has long had a session with each crew of its team, so no hello tells of this move.
#[test]
fn a_radio_that_changes_crews_within_its_team_and_falls_silent_after_one_frame_is_named() {
    let mover = "d1-s1-c2-u1";
    for seed in 1..=60 {
        let mut cluster = Cluster::ready("1x1x2x1", seed);
        cluster.run_for(20 * SECOND);
        let ridge = cluster.cut(mover);
        let is_up = |cluster: &mut Cluster| cluster.at(CREW).status().links.iter().any(|it| it.peer == mover && it.up);
        cluster.run_for(2 * MINUTE);
        assert!(!is_up(&mut cluster));
        cluster.at(mover).call(place(CREW)).unwrap();
        cluster.mend(ridge);
        while !is_up(&mut cluster) {
            cluster.run_for(MILLISECOND);
        }
        cluster.pause(mover);
        let id = cluster.at("ic").evacuate(CREW);
        cluster.expect("it is whole", |cluster| cluster.at("ic").roll_call(&id).partial.is_none());
        let roll = cluster.at("ic").roll_call(&id);
        assert!([roll.pending, roll.maybe_left].concat().iter().any(|it| it == mover), "seed {seed}");
    }
}
