//! A picture that may be old says so, and names whom it lacks, for as long as that lasts.

use echelon_api::{CommandsQuery, Doubt, MaydaysQuery, Reply, Request, Stale, UnitQuery};
use echelon_incident::Settings;
use echelon_radio::LinkOverride;
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

/// As each kind of read of the unit gives it.
#[track_caller]
fn unheard(cluster: &mut Cluster, node: &str, name: &str) -> Vec<String> {
    let query = CommandsQuery { unit: Some(name.to_owned()), ..CommandsQuery::default() };
    let maydays = MaydaysQuery { unit: Some(name.to_owned()), ..MaydaysQuery::default() };
    let reads = [
        Request::Roster(unit(name)),
        Request::Summary(unit(name)),
        Request::Commands(query),
        Request::Maydays(maydays),
    ];
    let all = reads.map(|read| match cluster.call(node, read) {
        Ok(Reply::Roster(reply)) => (reply.stale, reply.unheard),
        Ok(Reply::Summary(reply)) => (reply.stale, reply.unheard),
        Ok(Reply::Commands(reply)) => (reply.stale, reply.unheard),
        Ok(Reply::Maydays(reply)) => (reply.stale, reply.unheard),
        other => panic!("{other:?}"),
    });
    assert!(all.iter().all(|(stale, names)| *stale != names.is_empty() && *names == all[0].1), "{all:?}");
    all[0].1.clone()
}

#[test]
fn no_timeout_makes_an_old_disk_current() {
    for (node, fence, lacked) in [("ic", "d1", "d1"), ("d1", "d1", "ic"), (CREW, CREW, STRIKE)] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let old = cluster.snapshot(node);
        cluster.cut(fence);
        cluster.restart(node, old);
        cluster.run_for(HOUR);
        assert!(cluster.at(node).is_ready());
        assert_eq!(unheard(&mut cluster, node, node), [lacked]);
        cluster.heal();
        cluster.expect("it is current", |cluster| unheard(cluster, node, node).is_empty());
    }
}

#[test]
fn only_the_reads_that_cover_a_silent_unit_are_stale_and_its_name_is_passed_on() {
    let mut cluster = Cluster::ready("2x1x2x1", 2);
    cluster.run_for(10 * SECOND);
    cluster.cut(CREW);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(unheard(&mut cluster, "ic", "ic"), [""; 0], "the strike team has all that its crew had given it");
    ["ic", "d1", STRIKE].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(MINUTE);
    for unit in ["ic", "d1", CREW] {
        assert_eq!(unheard(&mut cluster, "ic", unit), [CREW]);
    }
    for unit in ["d2", "d1-s1-c2"] {
        assert_eq!(unheard(&mut cluster, "ic", unit), [""; 0]);
    }
}

#[test]
fn a_parent_that_has_not_heard_from_above_passes_that_on() {
    let mut cluster = Cluster::ready("1x1x1x1", 3);
    cluster.cut("d1");
    ["d1", STRIKE, CREW, DEVICE].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).status().unheard, ["ic"]);
}

#[test]
fn a_dead_relay_counts_as_heard_once_all_its_children_are() {
    for (dead, parent, child) in [("d1", "ic", "d1-s2"), (STRIKE, "d1", "d1-s1-c2"), (CREW, STRIKE, MATE)] {
        let mut cluster = Cluster::ready("2x2x2x2", 4);
        cluster.kill(dead);
        cluster.cut(child);
        cluster.restart(parent, StartDisk::Empty);
        cluster.run_for(2 * MINUTE);
        assert_eq!(unheard(&mut cluster, parent, parent), [dead]);
        cluster.heal();
        cluster.expect("it is current", |cluster| unheard(cluster, parent, parent).is_empty());
    }
}

#[test]
fn a_current_picture_has_what_the_unit_held() {
    for seed in 1..=20 {
        let mut cluster = Cluster::ready("1x2x1x1", seed);
        cluster.cut(CREW);
        for _ in 0..30 {
            cluster.at(CREW).issue(notice(CREW));
        }
        ["ic", "d1", STRIKE].iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        cluster.run_for(MINUTE);
        cluster.heal();
        cluster.expect("it is current", |cluster| cluster.at("ic").status().unheard.is_empty());
        assert_eq!(cluster.at("ic").standing().len(), 30, "seed {seed}");
    }
}

#[test]
fn an_enrolment_that_may_be_asked_for_again_leaves_no_key_on_the_disk() {
    let mut cluster = Cluster::ready("1x1x1x1", 6);
    let request = Request::Enrol { device: newcomer("engine", CREW), key: Some("once".to_owned()) };
    let Ok(Reply::Enrolled(first)) = cluster.call("ic", request.clone()) else { panic!() };
    let has_key = |value: &Vec<u8>| value.windows(first.key.len()).any(|bytes| bytes == first.key.as_bytes());
    assert!(!cluster.disk("ic").values().any(has_key));
    cluster.restart("ic", StartDisk::Kept);
    assert_eq!(cluster.at("ic").refusal(request.clone()), echelon_api::ErrorCode::CatchingUp);
    cluster.expect("ic has heard all", |cluster| cluster.at("ic").status().unheard.is_empty());
    assert_eq!(cluster.call("ic", request), Ok(Reply::Enrolled(first)));
}

#[test]
fn a_child_on_a_detour_is_heard_only_once_its_records_have_come_round() {
    for (seed, (parent, child)) in (1..=12).zip([("ic", "d1"), ("d1", STRIKE), (STRIKE, CREW)].into_iter().cycle()) {
        let mut cluster = Cluster::ready("2x2x2x1", seed);
        cluster.run_for(10 * SECOND);
        let ridge = cluster.cut(child);
        for _ in 0..60 {
            cluster.at(child).issue(notice(child));
        }
        cluster.cut_uplink(child, CutDirection::Both);
        cluster.restart(parent, StartDisk::Empty);
        cluster.run_for(MINUTE);
        cluster.mend(ridge);
        cluster.expect("it is current", |cluster| cluster.at(parent).status().unheard.is_empty());
        assert_eq!(cluster.at(parent).standing().len(), 60, "seed {seed}");
    }
}

/// It takes some seconds to notice that its uplink has failed, while its children answer the restarted parent at once.
#[test]
fn a_relay_whose_children_go_round_it_is_not_taken_for_dead_while_it_finds_its_own_detour() {
    let cases = [("ic", "d1", [STRIKE, "d1-s2"]), ("d1", STRIKE, [CREW, "d1-s1-c2"]), (STRIKE, CREW, [DEVICE, MATE])];
    for (seed, (parent, relay, children)) in (1..=30).zip(cases.into_iter().cycle()) {
        let mut cluster = Cluster::ready("2x2x2x2", seed);
        children.iter().for_each(|child| _ = cluster.cut_uplink(child, CutDirection::Both));
        cluster.run_for(MINUTE);
        // A fade makes it more patient with that link.
        if seed % 4 == 0 {
            cluster.change_uplink(relay, LinkOverride { loss: Some(0.85), ..LinkOverride::default() });
            cluster.run_for(8 * SECOND);
        }
        cluster.cut_uplink(relay, CutDirection::Up);
        cluster.at(relay).issue(notice(relay));
        cluster.restart(parent, StartDisk::Kept);
        cluster.expect("it is ready", |cluster| cluster.at(parent).is_ready());
        cluster.expect("it is current", |cluster| unheard(cluster, parent, parent).is_empty());
        assert_eq!(cluster.at(parent).standing().len(), 1, "bug 942, seed {seed}");
    }
}

/// Its carrier goes on counting the link as alive for some seconds.
#[test]
fn a_node_on_a_detour_that_fell_silent_just_before_the_start_is_not_heard() {
    let cases = [("ic", "d1", "d1-s2"), ("d1", STRIKE, "d1-s1-c2"), (STRIKE, CREW, MATE), ("d1", "d1", STRIKE)];
    for (parent, dead, child) in cases {
        let mut cluster = Cluster::ready("2x2x2x2", 8);
        cluster.kill(dead);
        cluster.run_for(MINUTE);
        cluster.cut(child);
        cluster.restart(parent, StartDisk::Kept);
        cluster.run_for(2 * MINUTE);
        assert_eq!(unheard(&mut cluster, parent, parent), [if parent == dead { child } else { dead }]);
        cluster.heal();
        cluster.expect("it is current", |cluster| unheard(cluster, parent, parent).is_empty());
    }
}

/// The upstream has no reason to send the later card, until it has been given the earlier.
#[test]
#[ignore = "slow"]
fn a_current_roster_lacks_the_visitors_that_its_parent_knows_to_have_gone_on() {
    for seed in 1..=10 {
        let mut cluster = Cluster::ready("3x1x1x30", seed);
        let go = |cluster: &mut Cluster, crew: &str| {
            for device in (1..=30).map(|number| format!("{CREW}-u{number}")) {
                cluster.walk(&device, crew);
                cluster.at(&device).call(place(crew)).unwrap();
            }
            cluster.run_for(30 * SECOND);
        };
        go(&mut cluster, "d3-s1-c1");
        cluster.cut("d3");
        cluster.restart("d3", StartDisk::Kept);
        go(&mut cluster, "d2-s1-c1");
        cluster.heal();
        let query = UnitQuery { stale: Some(Stale::Ok), ..unit("d3") };
        cluster.expect("it is current", |cluster| {
            let Ok(Reply::Roster(roster)) = cluster.call("d3", Request::Roster(query.clone())) else { panic!() };
            assert!(roster.stale || roster.members.iter().all(|member| member.device.starts_with("d3")), "seed {seed}");
            !roster.stale
        });
    }
}

#[test]
fn a_current_device_lists_no_mayday_of_a_visitor_that_has_gone_on() {
    let (mut cluster, host) = (Cluster::ready("3x1x1x1", 11), "d3-s1-c1-u1");
    cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    for crew in ["d3-s1-c1", "d2-s1-c1"] {
        cluster.walk(DEVICE, crew);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.run_for(MINUTE);
        if crew.starts_with("d3") {
            assert_eq!(list(&mut cluster, host).total, 1);
            cluster.kill(host);
        }
    }
    cluster.start(host, StartDisk::Kept);
    cluster.expect("it is current", |cluster| !list(cluster, host).stale);
    assert_eq!(list(&mut cluster, host).total, 0);
}

#[test]
fn a_device_on_a_detour_keeps_a_mate_that_only_its_own_crew_knows_of() {
    let (mate, settings) = ("d1-s1-c2-u1", Settings { neighbours: false, ..Settings::default() });
    let mut cluster = ready_with("1x1x2x1", settings);
    cluster.cut_uplink(CREW, CutDirection::Both);
    let ridge = cluster.cut(CREW);
    cluster.walk(mate, CREW);
    cluster.at(mate).call(place(CREW)).unwrap();
    let has_mate = |cluster: &mut Cluster| match cluster.call(DEVICE, Request::Roster(unit(CREW))) {
        Ok(Reply::Roster(roster)) => roster.members.iter().any(|member| member.device == mate),
        other => panic!("{other:?}"),
    };
    cluster.expect("its new mate is listed", has_mate);
    cluster.kill(mate);
    cluster.mend(ridge);
    assert!(!cluster.run_until(5 * MINUTE, |cluster| !has_mate(cluster)));
}

#[test]
fn a_comparison_that_has_had_to_wait_does_not_put_off_the_next() {
    let mut cluster = Cluster::ready("1x1x1x1", 9);
    cluster.cut(STRIKE);
    [STRIKE, CREW].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.run_for(20 * SECOND);
    let rounds = |cluster: &mut Cluster| cluster.at(CREW).counter("resync_rounds");
    let before = rounds(&mut cluster);
    cluster.run_for(35 * SECOND);
    assert!(rounds(&mut cluster) > before);
}

#[test]
fn a_device_soon_gives_up_a_part_of_a_card_that_everyone_else_has_lost() {
    let mut cluster = Cluster::ready("1x1x2x2", 10);
    let ridge = cluster.cut(CREW);
    let old = [CREW, MATE].map(|node| (node, cluster.snapshot(node)));
    cluster.at(MATE).call(Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    old.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
    cluster.mend(ridge);
    cluster.at(MATE).call(place("d1-s1-c2")).unwrap();
    cluster.run_for(MINUTE);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    let [ours, theirs] = [DEVICE, CREW].map(|node| cluster.call(node, Request::Roster(unit(STRIKE))));
    let (Ok(Reply::Roster(ours)), Ok(Reply::Roster(theirs))) = (ours, theirs) else { panic!() };
    assert_eq!(ours.digest, theirs.digest);
}

#[test]
fn a_cut_off_device_that_is_ahead_of_its_crew_compares_no_more_often() {
    let mut cluster = Cluster::ready("1x1x1x2", 12);
    cluster.at(MATE).call(Request::SetCapabilities([("sawyer".to_owned(), 1)].into())).unwrap();
    cluster.run_for(MINUTE);
    cluster.cut(CREW);
    let old = [CREW, MATE].map(|node| (node, cluster.snapshot(node)));
    cluster.at(MATE).call(Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
    cluster.run_for(MINUTE);
    old.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
    cluster.run_for(MINUTE);
    let before = cluster.at(DEVICE).counter("resync_rounds");
    cluster.run_for(4 * MINUTE);
    assert!(cluster.at(DEVICE).counter("resync_rounds") - before <= 7);
}

#[test]
fn a_standby_does_not_vouch_for_units_that_it_heard_long_ago_and_no_longer_reaches() {
    let mut cluster = Cluster::ready("2x1x1x1", 40);
    ["ic", "d2"].iter().for_each(|node| cluster.kill(node));
    cluster.restart("d2-s1", StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    let status = cluster.at("d2-s1").status();
    assert!(status.links.iter().any(|link| link.peer == "d1" && link.up));
    assert_eq!(status.unheard, ["d2"]);
}

#[test]
fn a_picture_that_lacks_a_newcomer_to_an_emptied_and_cut_off_crew_names_that_crew() {
    let (newcomer, away) = ("d2-s1-c1-u1", "d2-s1-c1");
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    cluster.at(DEVICE).call(place(away)).unwrap();
    cluster.walk(DEVICE, away);
    cluster.run_for(MINUTE);
    let ridge = cluster.cut(CREW);
    cluster.walk(newcomer, CREW);
    cluster.at(newcomer).call(place(CREW)).unwrap();
    cluster.run_for(2 * MINUTE);
    cluster.restart(STRIKE, StartDisk::Kept);
    cluster.expect("the team is current", |cluster| {
        cluster.at(STRIKE).is_ready() && cluster.at(STRIKE).status().unheard.is_empty()
    });

    let is_sure = |cluster: &mut Cluster| {
        let reads = [STRIKE, "d1", "ic"].map(|node| [Request::Roster, Request::Summary].map(|read| (node, read)));
        let doubted = reads.into_iter().flatten().filter(|(node, read)| {
            let (devices, doubts) = match cluster.call(node, read(unit(STRIKE))) {
                Ok(Reply::Roster(roster)) => (roster.members.len() as u64, roster.doubts),
                Ok(Reply::Summary(summary)) => (summary.devices, summary.doubts),
                other => panic!("{other:?}"),
            };
            let is_named = doubts.iter().any(|doubt| doubt.code == Doubt::MAYBE_MANNED && doubt.names == [CREW]);
            assert!(devices == 1 || is_named, "{node} says that the team is empty");
            is_named
        });
        doubted.count() == 0
    };
    assert!(!cluster.run_until(10 * SECOND, is_sure));
    cluster.mend(ridge);
    cluster.expect("the doubt ends", is_sure);
}
