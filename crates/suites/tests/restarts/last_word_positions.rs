//! A device's newest position is the one that is shown, whichever disk its start had.

use echelon_api::{EventClass, NewEvent, Reply, Request};
use echelon_radio::LinkOverride;
use echelon_scenario::{Promise, Scenario};
use echelon_sim::{Cluster, MILLISECOND, Options, SECOND, StartDisk, run};
use echelon_suites::*;

const OLD: f64 = 39.0;
const NEW: f64 = 40.0;

/// The device has reported the old position in each of these starts, and is out of reach.
fn after_starts(starts: u64) -> Cluster {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for _ in 0..starts {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.at(DEVICE).emit(fix(OLD));
    }
    assert!(cluster.run_until(5 * MINUTE, |cluster| cluster.at("ic").summary("ic").events == starts));
    cluster.cut(DEVICE);
    cluster
}

fn call_mayday(cluster: &mut Cluster) {
    cluster.at(DEVICE).emit(NewEvent { class: EventClass::Critical, kind: Some("mayday".to_owned()), ..fix(NEW) });
}

fn callers_latitude(cluster: &mut Cluster, node: &str) -> Option<f64> {
    let Ok(Reply::Maydays(list)) = cluster.call(node, Request::Maydays(Default::default())) else { panic!() };
    Some(list.maydays.first()?.last_position?.lat)
}

#[test]
fn the_units_put_a_start_on_an_empty_disk_last_though_the_device_is_lost_at_once() {
    let mut cluster = after_starts(3);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.run_for(SECOND);
    cluster.at(DEVICE).emit(fix(NEW));
    call_mayday(&mut cluster);
    cluster.heal();
    while cluster.at(CREW).summary(CREW).events < 5 || callers_latitude(&mut cluster, CREW).is_none() {
        cluster.run_for(MILLISECOND);
    }
    cluster.kill(DEVICE);
    cluster.run_for(MINUTE);
    for node in [CREW, STRIKE, "ic"] {
        assert_eq!((cluster.at(node).latitude(DEVICE), callers_latitude(&mut cluster, node)), (Some(NEW), Some(NEW)));
    }
}

#[test]
fn a_position_is_in_doubt_while_no_one_can_put_two_lost_disks_in_order() {
    let mut cluster = after_starts(3);
    cluster.restart(DEVICE, StartDisk::Empty);
    call_mayday(&mut cluster);
    // The radio and its crew forget how old that is, and neither has heard of the first disk.
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.heal();
    cluster.cut(CREW);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.run_for(3 * MINUTE);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.heal();
    cluster.run_for(3 * MINUTE);
    let codes = |cluster: &mut Cluster| {
        let Ok(Reply::Maydays(list)) = cluster.call("ic", Request::Maydays(Default::default())) else { panic!() };
        let doubts =
            [&cluster.at("ic").position(DEVICE).unwrap().properties.doubts[..], &list.maydays[0].doubts].concat();
        Vec::from_iter(doubts.into_iter().map(|doubt| doubt.code))
    };
    for _ in 0..2 {
        assert_eq!(cluster.at("ic").latitude(DEVICE), Some(OLD));
        assert_eq!(codes(&mut cluster), ["maybe_elsewhere"; 2]);
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(MINUTE);
    }
    cluster.at(DEVICE).emit(fix(NEW));
    cluster.run_for(MINUTE);
    assert_eq!((cluster.at("ic").latitude(DEVICE), codes(&mut cluster).len()), (Some(NEW), 0));
}

#[test]
fn a_mayday_from_an_empty_disk_is_never_shown_at_the_old_place() {
    let mut cluster = after_starts(3);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.run_for(SECOND);
    call_mayday(&mut cluster);
    cluster.heal();
    for _ in 0..3_000 {
        cluster.run_for(10 * MILLISECOND);
        assert_ne!(callers_latitude(&mut cluster, "ic"), Some(OLD));
    }
    assert_eq!(callers_latitude(&mut cluster, "ic"), Some(NEW));
}

#[test]
fn a_start_that_has_ended_unheard_is_put_after_any_number_of_lost_ones() {
    for (lost, later) in [(3, 1), (100, 1), (40, 30)] {
        let mut cluster = after_starts(lost);
        cluster.restart(DEVICE, StartDisk::Empty);
        call_mayday(&mut cluster);
        for _ in 0..later {
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.run_for(SECOND);
        }
        cluster.heal();
        cluster.run_for(90 * SECOND);
        for node in [DEVICE, CREW, "ic"] {
            let shown = (cluster.at(node).latitude(DEVICE), callers_latitude(&mut cluster, node));
            assert_eq!(shown, (Some(NEW), Some(NEW)), "on {node}, after {lost} starts");
        }
    }
}

/// A caller on an empty disk reports from behind paused crews, and then falls silent. Three draws in eight showed the fault.
#[test]
#[ignore = "slow"]
fn a_mayday_that_was_held_up_does_not_pin_its_caller_to_an_earlier_place() {
    let scenario: Scenario = include_str!("../../../../scenarios/once-failed/1103038.toml").parse().unwrap();
    for seed in 1..=8 {
        let report = run(&Scenario { seed, ..scenario.clone() }, &Options::default()).unwrap();
        let examples = &report.promises[&Promise::Critical].examples;
        assert_eq!(examples.iter().find(|example| example.contains("as last at")), None, "seed {seed}");
    }
}

/// Bug 2302. Only the call gets through, with no age and no track.
#[test]
fn a_caller_is_not_shown_at_another_disks_position_without_a_doubt() {
    let mut cluster = after_starts(1);
    cluster.heal();
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.run_for(10 * SECOND);
    cluster.at(DEVICE).emit(fix(OLD));
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Empty);
    call_mayday(&mut cluster);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.heal();
    while callers_latitude(&mut cluster, CREW).is_none() {
        cluster.run_for(MILLISECOND);
    }
    cluster.cut(DEVICE);
    cluster.kill(DEVICE);
    cluster.run_for(MINUTE);
    for node in [CREW, STRIKE, "ic"] {
        let Ok(Reply::Maydays(list)) = cluster.call(node, Request::Maydays(Default::default())) else { panic!() };
        let is_in_doubt = list.maydays[0].doubts.iter().any(|doubt| doubt.code == "maybe_elsewhere");
        assert!(is_in_doubt || callers_latitude(&mut cluster, node) == Some(NEW), "{node}");
    }
}

fn lose_disk_and_then_radio(loss: f64, delay: u64) {
    let mut cluster = after_starts(3);
    cluster.heal();
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.at(DEVICE).emit(fix(OLD));
    run_until_crew_counts(&mut cluster, 4);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Empty);
    call_mayday(&mut cluster);
    // Clocks may drift by more than the time between the two.
    cluster.run_for(2 * MINUTE + delay);
    cluster.heal();
    cluster.change_uplink(DEVICE, LinkOverride { loss: Some(loss), ..LinkOverride::default() });
    run_until_crew_counts(&mut cluster, 5);
    cluster.kill(DEVICE);
    cluster.run_for(MINUTE);
    for node in [CREW, STRIKE, "ic"] {
        assert_eq!(cluster.at(node).latitude(DEVICE), Some(NEW), "{node} shows the old place");
        assert_ne!(callers_latitude(&mut cluster, node), Some(OLD), "{node}");
    }
}

/// Bug 2301. No age can tell these two starts apart.
#[test]
fn the_start_that_a_crew_is_talking_to_is_the_last_however_soon_it_followed_the_one_before() {
    lose_disk_and_then_radio(0.0, 0);
}

/// Bug 2301. The handshake names the start, so no frame has to.
#[test]
fn that_start_is_the_last_though_its_first_frame_is_lost() {
    (0..60_u32)
        .for_each(|draw| lose_disk_and_then_radio(0.3 + f64::from(draw) / 200.0, u64::from(draw) * 100 * MILLISECOND));
}

fn run_until_crew_counts(cluster: &mut Cluster, events: u64) {
    while cluster.at(CREW).summary(CREW).events < events {
        cluster.run_for(MILLISECOND);
    }
}
