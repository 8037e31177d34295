//! A mayday follows only the source that raised it.

use echelon_api::*;
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};
use echelon_suites::*;

const NEIGHBOUR: &str = "d1-s1-c2-u1";
const HOLDERS: [&str; 7] = [DEVICE, MATE, NEIGHBOUR, CREW, STRIKE, "d1", "ic"];
const ENGINE: f64 = 41.0;

fn of_handset(event: NewEvent) -> NewEvent {
    NewEvent { source: Some("handset".into()), ..event }
}

fn call(lat: f64) -> NewEvent {
    NewEvent::mayday("Trapped".into(), fix(lat).position)
}

fn listed(cluster: &mut Cluster, node: &str) -> Vec<Mayday> {
    body_of!(Maydays)(cluster.call(node, Request::Maydays(MaydaysQuery::default())).unwrap()).maydays
}

fn drawn(cluster: &mut Cluster, node: &str) -> Vec<f64> {
    listed(cluster, node).iter().map(|mayday| mayday.last_position.unwrap().lat).collect()
}

/// The radio's own GPS reports all the while, and no node may draw a mayday there.
fn drive(cluster: &mut Cluster, span: Micros) {
    for _ in 0..span / SECOND {
        cluster.at(DEVICE).emit(fix(ENGINE));
        cluster.run_for(SECOND);
        HOLDERS.iter().for_each(|node| assert!(!drawn(cluster, node).contains(&ENGINE), "{node}"));
    }
}

fn assert_all_draw(cluster: &mut Cluster, lat: f64) {
    HOLDERS.iter().for_each(|node| assert_eq!(drawn(cluster, node), [lat], "{node}"));
}

#[test]
fn every_node_follows_the_handset_and_never_the_engine_whatever_restarts() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    drive(&mut cluster, 5 * SECOND);
    cluster.at(DEVICE).emit(of_handset(call(40.0)));
    let mut lat = 40.0;
    for (node, disk) in HOLDERS.into_iter().flat_map(|node| [(node, StartDisk::Kept), (node, StartDisk::Empty)]) {
        lat += 1.0 / 32.0;
        cluster.at(DEVICE).emit(of_handset(fix(lat)));
        drive(&mut cluster, 30 * SECOND);
        assert_all_draw(&mut cluster, lat);
        cluster.restart(node, disk);
        drive(&mut cluster, MINUTE);
        assert_all_draw(&mut cluster, lat);
    }
    assert_eq!(cluster.at("ic").position(DEVICE).unwrap().geometry.coordinates[1], ENGINE);
    for node in HOLDERS {
        assert!(listed(&mut cluster, node)[0].doubts.iter().any(|doubt| doubt.code == "maybe_with_radio"), "{node}");
    }
}

#[test]
fn the_caller_s_last_point_outlasts_a_restart_of_every_node() {
    let mut cluster = Cluster::ready("1x1x2x2", 2);
    cluster.at(DEVICE).emit(of_handset(call(40.0)));
    cluster.at(DEVICE).emit(of_handset(fix(40.5)));
    drive(&mut cluster, MINUTE);
    HOLDERS.iter().for_each(|node| cluster.kill(node));
    HOLDERS.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    drive(&mut cluster, 30 * SECOND);
    assert_all_draw(&mut cluster, 40.5);
}

#[test]
fn a_call_from_the_point_of_an_old_fix_does_not_make_that_new() {
    let mut cluster = Cluster::ready("1x1x2x2", 3);
    cluster.at(DEVICE).emit(of_handset(fix(40.0)));
    cluster.run_for(5 * MINUTE);
    cluster.at(DEVICE).emit(NewEvent { estimated: true, ..of_handset(call(40.0)) });
    cluster.run_for(30 * SECOND);
    for node in HOLDERS {
        let mayday = listed(&mut cluster, node).remove(0);
        assert!(mayday.age_ms < Some(60_000) && mayday.last_position_age_ms > Some(330_000), "{node}: {mayday:?}");
    }
    assert!(cluster.at("ic").position(DEVICE).unwrap().properties.age_ms > Some(330_000));
}

#[test]
fn nor_does_a_call_that_names_no_source() {
    for age_ms in [8_000, 30_000] {
        let mut cluster = Cluster::ready("1x1x2x2", 3);
        cluster.run_for(MINUTE);
        let uptime_ms = Some(cluster.at(DEVICE).status().uptime_ms - age_ms);
        cluster.at(DEVICE).emit(NewEvent { uptime_ms, ..call(40.0) });
        for elapsed_ms in (0..30_000).step_by(500) {
            for (node, mayday) in HOLDERS.iter().filter_map(|node| Some((node, listed(&mut cluster, node).pop()?))) {
                let is_true = mayday.last_position_age_ms.is_none_or(|shown| shown >= age_ms + elapsed_ms);
                assert!(is_true && mayday.age_ms < Some(elapsed_ms + 5_000), "bug 3326, {node}: {mayday:?}");
            }
            cluster.run_for(SECOND / 2);
        }
        assert_all_draw(&mut cluster, 40.0);
        cluster.at(DEVICE).emit(fix(40.5));
        cluster.run_for(30 * SECOND);
        assert_all_draw(&mut cluster, 40.5);
    }
}

#[test]
fn a_handset_does_not_move_the_mayday_of_a_radio_that_has_its_own_gps() {
    let mut cluster = Cluster::ready("1x1x2x2", 4);
    cluster.at(DEVICE).emit(fix(40.0));
    cluster.at(DEVICE).emit(call(40.0));
    cluster.at(DEVICE).emit(of_handset(call(40.5)));
    for _ in 0..30 {
        cluster.at(DEVICE).emit(fix(40.0));
        cluster.at(DEVICE).emit(of_handset(fix(40.75)));
        cluster.run_for(SECOND);
    }
    HOLDERS.iter().for_each(|node| assert_eq!(drawn(&mut cluster, node), [40.75, 40.0], "{node}"));
}

/// The bytes of each second, both ways, on the link of a radio that walks.
fn air_of(name: fn(NewEvent) -> NewEvent, has_called: bool) -> u64 {
    let mut cluster = Cluster::ready("1x1x1x1", 5);
    if has_called {
        cluster.at(DEVICE).emit(name(call(40.0)));
    }
    cluster.run_for(MINUTE);
    let before: u64 = cluster.air_bytes(DEVICE).iter().sum();
    for step in 0..300 {
        cluster.at(DEVICE).emit(name(fix(40.0 + f64::from(step) * 1e-5)));
        cluster.run_for(SECOND);
    }
    (cluster.air_bytes(DEVICE).iter().sum::<u64>() - before) / 300
}

#[test]
fn a_source_takes_no_air_until_a_mayday_follows_it() {
    let [plain, named, followed] = [air_of(|it| it, false), air_of(of_handset, false), air_of(of_handset, true)];
    println!("{plain} B/s with no source, {named} with one, and {followed} while a mayday follows it");
    assert_eq!(named, plain);
    assert!(followed < plain + 60, "{followed} B/s against {plain}");
}

#[test]
fn the_maydays_of_a_caller_whom_an_earlier_release_found_apart_from_the_radio_stay_with_the_caller() {
    let mut cluster = Cluster::ready("1x1x2x2", 6);
    for ending in ["", " Radio is elsewhere. Is at 40.50000, -120.20000 [not followed]."] {
        cluster.at(DEVICE).emit(NewEvent::mayday(format!("911 Alert from Saw{ending} (TAK 9177ceb1)"), None));
    }
    cluster.run_for(10 * SECOND);
    drive(&mut cluster, 30 * SECOND);
    HOLDERS.iter().for_each(|node| assert_eq!(drawn(&mut cluster, node), [40.5; 2], "{node}"));
}

#[test]
fn the_deputy_follows_the_handset_too() {
    for is_link_of_posts_cut in [false, true] {
        let mut cluster = Cluster::changing("1x1x2x2", true, &[], 7);
        if is_link_of_posts_cut {
            cluster.cut_uplink("ic2", CutDirection::Both);
        }
        cluster.at(DEVICE).emit(of_handset(call(40.0)));
        for lat in [40.25, 40.5] {
            drive(&mut cluster, 30 * SECOND);
            cluster.at(DEVICE).emit(of_handset(fix(lat)));
            drive(&mut cluster, 30 * SECOND);
            assert_eq!(drawn(&mut cluster, "ic2"), [lat]);
        }
    }
}

#[test]
fn a_radio_on_an_old_disk_learns_where_its_caller_was_last() {
    let mut cluster = Cluster::ready("1x1x2x2", 8);
    cluster.at(DEVICE).emit(of_handset(call(40.0)));
    drive(&mut cluster, 30 * SECOND);
    let old = cluster.snapshot(DEVICE);
    cluster.at(DEVICE).emit(of_handset(fix(40.5)));
    drive(&mut cluster, 30 * SECOND);
    cluster.restart(DEVICE, old);
    drive(&mut cluster, MINUTE);
    assert_eq!(drawn(&mut cluster, "ic"), [40.5]);
    assert_eq!(drawn(&mut cluster, DEVICE), [40.5], "the radio's own list");
}
