//! What a guest, or a node on a detour, shows of the units that it belongs to.

use super::{OTHER_DIVISION, OTHER_TEAM, join, reassign};
use echelon_crdt::Totals;
use echelon_node::wire::{Age, Item};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

#[test]
fn an_emptied_guest_of_another_division_is_not_given_the_order_of_a_crew_that_it_has_left() {
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("2x3x1x1", seed);
        join(&mut cluster, OTHER_TEAM);
        let (left, present) = (cluster.at(STRIKE).evacuate(CREW), cluster.at("d1-s2").evacuate(OTHER_TEAM));
        cluster.run_for(10 * SECOND);
        cluster.kill(DEVICE);
        cluster.walk(DEVICE, OTHER_DIVISION);
        cluster.start(DEVICE, StartDisk::Empty);
        cluster.expect_delivery(DEVICE, &present);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(DEVICE).entries_for(&left), []);
    }
}

/// The host's division has the order as a copy that stood by on the ring, and has never had the card.
#[test]
fn nor_while_its_host_is_cut_off() {
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("2x3x1x1", seed);
        join(&mut cluster, OTHER_TEAM);
        let (left, present) = (cluster.at(STRIKE).evacuate(CREW), cluster.at("d1-s2").evacuate(OTHER_TEAM));
        let [_, to_all] = [CREW, "ic"].map(|target| cluster.at("ic").evacuate(target));
        cluster.run_for(10 * SECOND);
        cluster.kill(DEVICE);
        cluster.walk(DEVICE, OTHER_DIVISION);
        let ridge = cluster.cut("d2");
        cluster.start(DEVICE, StartDisk::Empty);
        cluster.run_for(2 * MINUTE);
        assert_eq!(cluster.at(DEVICE).entries_for(&to_all).len(), 1);
        cluster.mend(ridge);
        cluster.expect_delivery(DEVICE, &present);
        cluster.run_for(MINUTE);
        assert_eq!((cluster.at(DEVICE).entries_for(&left), cluster.at(DEVICE).inbox().len()), (vec![], 2));
    }
}

#[test]
fn a_restarted_guest_is_reassigned_although_no_one_has_heard_its_division() {
    let mut cluster = Cluster::ready("2x1x1x1", 5);
    cluster.walk(DEVICE, OTHER_DIVISION);
    ["d1", STRIKE, CREW].into_iter().for_each(|node| cluster.kill(node));
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    cluster.restart(DEVICE, StartDisk::Kept);
    reassign(&mut cluster, OTHER_DIVISION);
}

#[test]
fn a_guest_of_another_division_comes_to_show_its_own_as_it_is() {
    for (seed, dead) in (1..).zip([None, Some("d1-s2-c2")]) {
        let mut cluster = Cluster::ready("2x2x2x1", seed);
        dead.into_iter().for_each(|crew| cluster.kill(crew));
        cluster.walk(DEVICE, OTHER_DIVISION);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.expect("a host", |cluster| cluster.at(DEVICE).status().stranger.is_some());
        cluster.run_for(MINUTE);
        let roster = cluster.at(DEVICE).roster("d1");
        assert!(!roster.stale && roster.members.iter().all(|member| member.present), "{roster:?}");
        let chain = cluster.at(DEVICE).status().chain;
        assert!(chain.iter().all(|unit| unit.in_reach), "{chain:?}");
    }
}

#[test]
fn a_summary_stays_fresh_wherever_the_detours_meet() {
    let cuts: [&[[&str; 2]]; 3] = [
        &[[STRIKE, "d1"], [CREW, STRIKE]],
        &[[CREW, STRIKE], [CREW, "d1-s1-c2"], ["d1-s1-c2", CREW], [DEVICE, CREW]],
        &[[STRIKE, "d1"], [DEVICE, CREW], [DEVICE, "d1-s1-c2"]],
    ];
    for (seed, cuts) in (1..).zip(cuts) {
        let mut cluster = Cluster::ready(if seed == 1 { "1x2x1x2" } else { "1x2x2x2" }, seed);
        cluster.sever(|lower, upper| cuts.contains(&[lower, upper]));
        if seed == 3 {
            cluster.bring_in_range(DEVICE, OTHER_TEAM);
        }
        cluster.run_for(MINUTE);
        cluster.at(MATE).emit(reading("wind_kph", 80.0));
        cluster.run_for(MINUTE);
        assert_eq!([CREW, STRIKE].map(|unit| cluster.at(DEVICE).summary(unit).events), [1, 1], "{cuts:?}");
    }
}

#[test]
fn a_division_that_restarts_while_ic_is_dead_names_only_ic_as_unheard() {
    let mut cluster = Cluster::ready("3x1x1x1", 6);
    cluster.kill("ic");
    cluster.run_for(MINUTE);
    let nodes = ["d2", "d2-s1", OTHER_DIVISION, "d2-s1-c1-u1"];
    nodes.into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(MINUTE);
    assert_eq!(nodes.map(|node| cluster.at(node).status().unheard), [["ic"]; 4]);
}

/// A summary that is given in a unit's place keeps its date while that unit has a backlog, and each hop blurs that date anew.
#[test]
fn a_summary_whose_date_stands_still_goes_on_changing_and_an_older_one_is_refused() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let mut crews = [CREW, "d1-s1-c2"].map(|name| Captured::take(&mut cluster, name));
    let stuck_at = cluster.now() + 40 * SECOND;
    cluster.run_for(2 * MINUTE);
    for (sender, events, earlier_s, shown) in
        [(0, 1, 0, 1), (0, 2, 1, 2), (0, 3, 0, 3), (0, 4, 5, 4), (0, 5, 30, 4), (1, 6, 10, 4)]
    {
        let totals = Totals { events, ..Totals::empty(&cluster.incident().settings.catalogue) };
        crews[sender].link(&mut cluster, DEVICE);
        for _ in 0..10 {
            let age = Some(Age::at_least((cluster.now() - stuck_at + earlier_s * SECOND) as i64));
            let (unit, totals) = (cluster.id(STRIKE), totals.clone());
            let summary = Item::Summary { unit, age, oldest: None, totals, members: 0, is_settled: true };
            crews[sender].say(&mut cluster, DEVICE, &[summary]);
        }
        assert_eq!(cluster.at(DEVICE).summary(STRIKE).events, shown, "bug 3601");
    }
}
