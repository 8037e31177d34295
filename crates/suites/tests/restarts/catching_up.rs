//! A node that has lost its disk is not ready until it has what its neighbours hold, whatever interrupts it.

mod bad_days;

use echelon_api::{EntryType, ErrorCode, NewCommand, Request};
use echelon_radio::LinkOverride;
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, MILLISECOND, Micros, SECOND, StartDisk};
use echelon_suites::*;

const SHAPE: &str = "2x2x2x2";
const TIERS: [&str; 5] = ["ic", "d1", STRIKE, CREW, DEVICE];

/// Empties the node's disk, and interrupts its next start. Says whether it has all its commands back when it is ready.
fn is_whole_when_ready(node: &str, seed: u64, interrupt: impl Fn(&mut Cluster)) -> bool {
    let mut cluster = Cluster::ready(SHAPE, seed);
    for unit in ["ic", "d1", "d2", STRIKE, "d1-s2", CREW, "d1-s1-c2"] {
        (0..4).for_each(|_| _ = cluster.at(unit).evacuate(unit));
    }
    cluster.run_for(20 * SECOND);
    let held = cluster.at(node).standing();
    cluster.kill(node);
    cluster.run_for(14 * SECOND);
    cluster.start(node, StartDisk::Empty);
    interrupt(&mut cluster);
    cluster.expect("it is ready", |cluster| cluster.at(node).is_ready());
    let standing = cluster.at(node).standing();
    held.iter().all(|id| standing.contains(id))
}

/// Tries each tier with interruptions of several lengths, which begin at several moments of the start.
fn expect_whole_after(interrupt: fn(&mut Cluster, &str, Micros)) {
    let mut failed = Vec::new();
    for node in TIERS {
        for (seed, seconds) in (1..).zip([13, 14, 15, 16, 17, 18, 20, 30]) {
            let run = |cluster: &mut Cluster| {
                cluster.run_for(seed % 4 * 500 * MILLISECOND);
                interrupt(cluster, node, seconds * SECOND);
            };
            if !is_whole_when_ready(node, seed, run) {
                failed.push((node, seconds));
            }
        }
    }
    assert_eq!(failed, []);
}

/// Cuts the node from its parent, and each of its children from it.
fn cut_around(cluster: &mut Cluster, node: &str) {
    let tree = &cluster.incident().founding;
    let children: Vec<String> = tree.children(cluster.id(node)).map(|child| tree.name(child)).collect();
    children.iter().map(String::as_str).chain([node]).for_each(|name| _ = cluster.cut(name));
}

#[test]
#[ignore = "slow"]
fn an_outage_during_the_start_does_not_make_a_node_ready_early() {
    expect_whole_after(|cluster, node, span| {
        cut_around(cluster, node);
        cluster.run_for(span);
        cluster.heal();
    });
}

#[test]
#[ignore = "slow"]
fn a_pause_during_the_start_does_not_make_a_node_ready_early() {
    expect_whole_after(|cluster, node, span| {
        cluster.pause(node);
        cluster.run_for(span);
        cluster.resume(node);
    });
}

#[test]
fn a_child_that_stays_on_a_detour_does_not_keep_its_parent_catching_up() {
    let mut cluster = Cluster::ready(SHAPE, 1);
    let order = cluster.at(CREW).evacuate(CREW);
    cluster.change_uplink(CREW, LinkOverride { loss: Some(0.8), ..LinkOverride::default() });
    cluster.run_for(MINUTE);
    cluster.restart(STRIKE, StartDisk::Empty);
    cluster.expect("it is ready", |cluster| cluster.at(STRIKE).is_ready());
    assert_eq!(cluster.at(STRIKE).standing(), [order]);
}

#[test]
fn it_waits_for_the_last_piece_of_a_long_command() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        // So that no receipts follow the commands, whose text does not pack.
        cluster.kill(DEVICE);
        let text: String = (0..330).filter_map(|n| char::from_u32(0x4e00 + n * 7_919 % 20_000)).collect();
        (0..12).for_each(|_| _ = cluster.at("d1").issue(NewCommand { text: text.clone(), ..evacuation("d1") }));
        cluster.run_for(MINUTE);
        cluster.restart("ic", StartDisk::Empty);
        cluster.expect("it is ready", |cluster| cluster.at("ic").is_ready());
        assert_eq!(cluster.at("ic").standing().len(), 12, "seed {seed}");
    }
}

#[test]
fn an_order_from_between_a_lost_disk_and_a_restart_is_delivered_and_the_next_is_applied() {
    for (seed, issuer) in (1..).zip(["ic", "d1", STRIKE, CREW]) {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.at(issuer).issue(NewCommand { expires_s: Some(3), ..evacuation(issuer) });
        cluster.run_for(20 * SECOND);
        // It issues on an empty disk, and stops again before it has heard anyone.
        cluster.kill(issuer);
        cut_around(&mut cluster, issuer);
        cluster.start(issuer, StartDisk::Empty);
        cluster.run_for(SECOND);
        let order = cluster.at(issuer).evacuate(issuer);
        cluster.restart(issuer, StartDisk::Kept);
        cluster.heal();
        cluster.run_for(MINUTE);
        // The restart took its age.
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Repeat], "{issuer}");
        let next = cluster.at(issuer).evacuate(issuer);
        cluster.expect_delivery(DEVICE, &next);
        assert_eq!(cluster.at(DEVICE).entries_for(&next), [EntryType::Applied], "{issuer}");
    }
}

fn is_current(cluster: &mut Cluster, node: &str) -> bool {
    cluster.at(node).is_ready() && cluster.at(node).status().unheard.is_empty()
}

/// Each takes several round trips of two seconds to compare, and the next has come by then.
#[test]
fn a_crew_becomes_ready_though_newcomers_never_stop() {
    let mut cluster = Cluster::ready("1x2x1x20", 1);
    let movers: Vec<String> = (1..=20).map(|number| format!("d1-s2-c1-u{number}")).collect();
    cluster.restart(CREW, StartDisk::Kept);
    for mover in &movers {
        cluster.walk(mover, CREW);
        cluster.at(mover).call(place(CREW)).unwrap();
        cluster.change_uplink(mover, LinkOverride { delay_ms: Some(1_000.0), ..LinkOverride::default() });
        cluster.run_for(5 * SECOND / 2);
    }
    assert!(is_current(&mut cluster, CREW));
}

#[test]
fn a_start_catches_up_on_a_detour_though_its_parent_keeps_coming_and_going() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    for node in ["d1", "d2"] {
        cluster.change_uplink(node, LinkOverride { delay_ms: Some(400.0), ..LinkOverride::default() });
    }
    cluster.kill("d1");
    (0..150).for_each(|_| _ = cluster.at("ic").issue(notice("ic")));
    cluster.run_for(MINUTE);
    cluster.start("d1", StartDisk::Empty);
    for _ in 0..4 {
        let cut = cluster.cut_uplink("d1", CutDirection::Both);
        cluster.run_for(12 * SECOND);
        cluster.mend(cut);
        cluster.run_for(3 * SECOND);
    }
    assert!(is_current(&mut cluster, "d1"));
}

#[test]
fn the_first_summary_of_a_start_waits_at_no_hop() {
    for seed in 1..=5 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        for node in ["d1", STRIKE, CREW, DEVICE] {
            cluster.change_uplink(node, LinkOverride { loss: Some(0.0), ..LinkOverride::default() });
        }
        cluster.kill("ic");
        cluster.at(DEVICE).emit(fix(39.0));
        cluster.run_for(MINUTE);
        cluster.start("ic", StartDisk::Kept);
        cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
        assert!(cluster.run_until(2 * SECOND, |cluster| cluster.at(DEVICE).summary("ic").events == 1), "seed {seed}");
    }
}

/// Its own teams and its parent have given it all that it had lost.
#[test]
fn a_unit_does_not_wait_for_a_neighbour_that_turns_to_it_long_after_its_start() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let slow = LinkOverride { kbps: Some(8.0), ..LinkOverride::default() };
    (0..400).for_each(|_| _ = cluster.at("d2").issue(notice("d2")));
    (0..150).for_each(|_| _ = cluster.at("ic").issue(notice("ic")));
    cluster.run_for(5 * MINUTE);
    cluster.change_uplink("d1", slow);
    cluster.restart("d1", StartDisk::Empty);
    cluster.run_for(5 * SECOND);
    cluster.cut_uplink("d2", CutDirection::Both);
    let is_ready = cluster.run_until(5 * MINUTE, |cluster| cluster.at("d1").is_ready());
    assert!(is_ready && cluster.at("d1").counter("held_commands") < 550, "it waited for all of the other's commands");
}

#[test]
fn a_card_goes_up_though_the_link_has_faded_the_other_way() {
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.run_for(MINUTE);
        cluster.cut_uplink(DEVICE, CutDirection::Down);
        // The first is never acknowledged, so the link counts as silent before the second.
        for medic in [1, 2] {
            cluster.at(DEVICE).call(Request::SetCapabilities([("medic".to_owned(), medic)].into())).unwrap();
            cluster.run_for(4 * SECOND);
        }
        assert_eq!(cluster.at(CREW).member(DEVICE).capabilities["medic"], 2, "seed {seed}");
    }
}

/// A crew starts cut off on an empty disk. Its newcomer has a mayday open, which it is asked to clear, and is to get an order.
#[test]
fn a_crew_that_is_catching_up_or_stale_does_not_deny_that_a_radio_is_its_own() {
    let (mut cluster, newcomer) = (Cluster::ready("1x1x2x1", 1), "d1-s1-c2-u1");
    cluster.call(newcomer, place(CREW)).unwrap();
    let id = cluster.at(newcomer).emit(critical("mayday", "trapped"));
    cluster.expect("its crew lists it", |cluster| list(cluster, CREW).total == 1);
    cluster.cut(CREW);
    [DEVICE, newcomer].into_iter().for_each(|device| cluster.kill(device));
    cluster.restart(CREW, StartDisk::Empty);
    let writes = [issue(evacuation(newcomer)), Request::ClearMayday { id, clearing: Default::default(), key: None }];
    for is_ready in [false, true] {
        cluster.expect("it is ready", |cluster| cluster.at(CREW).is_ready() == is_ready);
        assert_eq!(writes.clone().map(|write| cluster.at(CREW).refusal(write)), [ErrorCode::CatchingUp; 2]);
        assert_eq!(cluster.at(CREW).refusal(issue(evacuation(STRIKE))), ErrorCode::Forbidden);
    }
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(writes.clone().map(|write| cluster.at("d1-s1-c2").refusal(write)), [ErrorCode::Forbidden; 2]);
    writes.into_iter().for_each(|write| _ = cluster.call(CREW, write).unwrap());
}
