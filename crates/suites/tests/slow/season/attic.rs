//! Old starts, and radios that have gone home, leave memory and the tables that a start reads. No client can tell.

use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

fn rows_in(cluster: &Cluster, node: &str, table: u8) -> usize {
    cluster.disk(node).keys().filter(|key| key[0] == table).count()
}

fn work_shifts(cluster: &mut Cluster, device: &str, count: usize) {
    for shift in 0..count {
        cluster.restart(device, StartDisk::Kept);
        cluster.at(device).emit(fix(30.0 + shift as f64));
        cluster.at(device).emit_critical("Spot fire");
        cluster.run_for(15 * SECOND);
    }
}

#[test]
fn a_devices_old_starts_still_count_once_after_restarts_late_news_and_lost_disks() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let assert_counted = |cluster: &mut Cluster, shifts: usize| {
        cluster.run_for(12 * MINUTE);
        for node in ["ic", "d1", CREW] {
            assert_eq!([b'T', b't'].map(|table| rows_in(cluster, node, table)), [2, shifts - 1], "{node}");
            cluster.restart(node, StartDisk::Kept);
            cluster.run_for(MINUTE);
            assert_eq!(cluster.at(node).summary(CREW).events, 2 * shifts as u64 + 1, "{node}");
            assert_eq!(cluster.at(node).criticals().len(), shifts);
            assert_eq!(cluster.at(node).position(DEVICE).unwrap().properties.readings["wind_kph"], 40.0);
        }
    };
    cluster.at(DEVICE).emit(reading("wind_kph", 40.0));
    work_shifts(&mut cluster, DEVICE, 20);
    assert_counted(&mut cluster, 20);

    // The refill of an empty disk brings every old start back into its neighbours' memories.
    let old = cluster.snapshot("ic");
    work_shifts(&mut cluster, DEVICE, 3);
    cluster.restart("d1", StartDisk::Empty);
    cluster.run_for(MINUTE);
    cluster.restart("ic", old);
    assert_counted(&mut cluster, 23);
    assert_eq!(cluster.at("ic").latitude(DEVICE), Some(32.0));
}

#[test]
fn a_radio_that_has_gone_home_leaves_memory_and_keeps_its_name_and_events_through_a_lost_disk() {
    let (crew, radio) = ("d1-s1-c2", "d1-s1-c2-u1");
    let mut cluster = Cluster::changing("1x1x1x1", false, &[(STRIKE, "1")], 1);
    cluster.arrive(crew);
    for (node, request) in [(crew, addition(crew, STRIKE)), (radio, enrolment(newcomer(radio, crew)))] {
        let key = key_from(&mut cluster, "ic", request);
        cluster.start_new(node, &key);
    }
    cluster.run_for(MINUTE);
    work_shifts(&mut cluster, radio, 12);
    cluster.switch_off(crew);
    cluster.call("ic", retirement(crew, true)).unwrap();

    for disk in [StartDisk::Kept, StartDisk::Empty, StartDisk::Kept] {
        cluster.restart("ic", disk);
        cluster.run_for(25 * MINUTE);
        for node in ["ic", "d1", DEVICE] {
            assert_eq!(["held_amendments", "held_tracks"].map(|name| cluster.at(node).counter(name)), [0, 1], "{node}");
        }
        let events = cluster.at("ic").criticals();
        assert!(events.len() == 12 && events.iter().all(|event| event.origin == radio), "{events:?}");
    }

    // What stands for its records compares as they would.
    cluster.restart("ic", StartDisk::Kept);
    cluster.restart("d1", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert!(!cluster.at("ic").roster("ic").stale);
    assert_eq!(["ic", "d1"].map(|node| cluster.at(node).counter("held_tracks")), [1, 1]);
    let repairs = |cluster: &mut Cluster| ["ic", "d1", STRIKE].map(|node| cluster.at(node).counter("resync_records"));
    let after_the_start = repairs(&mut cluster);
    cluster.run_for(60 * MINUTE);
    assert_eq!(repairs(&mut cluster), after_the_start);
}

#[test]
#[should_panic(expected = "bug 216")]
fn open_an_emptied_radio_fetches_no_more_after_many_have_gone_home() {
    let mut cluster = Cluster::changing("1x2x1x1", false, &[], 1);
    let [early, late] = [0..1, 1..20].map(|crews| {
        for crew in crews.map(|number| format!("Crew {number}")) {
            cluster.call("ic", addition(&crew, "d1-s2")).unwrap();
            for seat in 0..10 {
                cluster.call("ic", enrolment(newcomer(&format!("{crew}-{seat}"), &crew))).unwrap();
            }
            cluster.call("ic", retirement(&crew, true)).unwrap();
        }
        cluster.run_for(2 * HOUR);
        let [_, before] = cluster.air_bytes(DEVICE);
        cluster.restart(DEVICE, StartDisk::Empty);
        assert!(cluster.run_until(10 * MINUTE, |cluster| cluster.at(DEVICE).is_ready()));
        cluster.air_bytes(DEVICE)[1] - before
    });
    assert!(late < 2 * early, "bug 216: {early} bytes, and then {late}");
}
