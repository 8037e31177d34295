//! A cancellation reaches a radio that has left its issuer's unit, over any link that is up.

use echelon_api::EntryType;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

/// The radio has its unit's evacuation, and joins another crew. It stays in range of `heard` alone of those that it has left.
fn leave(seed: u64, issuer: &str, to: &str, heard: &str, is_cut_first: bool) -> (Cluster, String) {
    let mut cluster = Cluster::ready("2x2x2x1", seed);
    let id = cluster.at(issuer).evacuate(issuer);
    cluster.expect_delivery(DEVICE, &id);
    cluster.run_for(5 * SECOND);
    is_cut_first.then(|| cluster.cut(issuer));
    cluster.walk(DEVICE, to);
    cluster.bring_in_range(DEVICE, heard);
    cluster.call(DEVICE, place(to)).unwrap();
    cluster.run_for(2 * MINUTE);
    (!is_cut_first).then(|| cluster.cut(issuer));
    (cluster, id)
}

#[track_caller]
fn expect_cancellation(cluster: &mut Cluster, issuer: &str, id: &str, case: &str) {
    cluster.call(issuer, cancel(id)).unwrap();
    let is_told = |cluster: &mut Cluster| cluster.at(DEVICE).entries_for(id).contains(&EntryType::Cancelled);
    cluster.expect(&format!("the radio is told, {case}"), is_told);
    cluster.expect(&format!("it confirms, {case}"), |cluster| cluster.at(issuer).roll_call(id).pending.is_empty());
}

#[test]
fn a_cut_off_unit_s_cancellation_reaches_a_leaver_that_is_still_in_range() {
    let ways = [
        (CREW, "d1-s2-c1", CREW),
        (STRIKE, "d1-s2-c1", CREW),
        (STRIKE, "d2-s1-c1", "d1-s1-c2"),
        ("d1", "d2-s1-c1", CREW),
        ("d1", "d2-s1-c1", "d1-s2-c2"),
    ];
    for (seed, (issuer, to, heard)) in (1..).zip(ways) {
        for is_cut_first in [true, false] {
            let (mut cluster, id) = leave(seed, issuer, to, heard, is_cut_first);
            expect_cancellation(&mut cluster, issuer, &id, &format!("{issuer}, {to}, {heard}, {is_cut_first}"));
        }
    }
}

#[test]
fn it_reaches_a_leaver_that_has_restarted_since() {
    for is_wiped in [false, true] {
        let (mut cluster, id) = leave(1, STRIKE, "d1-s2-c1", CREW, false);
        cluster.restart(DEVICE, if is_wiped { StartDisk::Empty } else { StartDisk::Kept });
        cluster.run_for(MINUTE);
        expect_cancellation(&mut cluster, STRIKE, &id, &format!("wiped: {is_wiped}"));
    }
}

#[test]
fn the_leaver_keeps_that_link_no_longer_than_it_needs_it() {
    let has_link = |cluster: &mut Cluster| cluster.at(DEVICE).status().links.iter().any(|link| link.peer == CREW);
    let (mut cluster, id) = leave(1, STRIKE, "d2-s1-c1", CREW, false);
    assert!(!has_link(&mut cluster));
    cluster.expect("it finds the cut-off team", has_link);
    expect_cancellation(&mut cluster, STRIKE, &id, "behind the ridge");
    cluster.run_for(2 * MINUTE);
    assert!(!has_link(&mut cluster));

    let (mut cluster, _) = leave(1, STRIKE, "d2-s1-c1", CREW, true);
    assert!(has_link(&mut cluster));
    cluster.heal();
    cluster.expect("the healed team needs no link of its own", |cluster| !has_link(cluster));
}
