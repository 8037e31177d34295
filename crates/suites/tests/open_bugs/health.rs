//! What a node says of its equipment misleads.

use super::*;

/// The daemon lists a disk under `health` by this flag.
#[test]
#[should_panic(expected = "bug 6520")]
fn open_a_radio_knows_that_it_cannot_save_once_its_disk_has_refused_every_position_for_a_minute() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(fix(40.0));
    cluster.set_disk_full(DEVICE, true);
    for _ in 0..60 {
        cluster.call(DEVICE, emit(fix(40.0))).expect_err("the disk takes nothing");
        cluster.run_for(SECOND);
    }
    assert!(cluster.at(DEVICE).status().cannot_save, "bug 6520");
}

#[test]
#[should_panic(expected = "bug 6520")]
fn open_health_names_a_repeater_that_is_not_heard() {
    let mut cluster = Cluster::ready_as("shape = '1x1x1x1'\nrepeaters = 1", 1);
    cluster.kill("r1");
    cluster.run_for(MINUTE);
    let is_named = |it: &mut Cluster| {
        let health = it.call("ic", Request::Health(UnitQuery::default())).map(body_of!(Health)).unwrap();
        health.faults.iter().any(|fault| fault.name == "r1")
    };
    assert!(holds_within_a_minute(&mut cluster, is_named), "bug 6520");
}

#[test]
#[should_panic(expected = "bug 6514")]
fn open_the_last_reading_of_a_sensor_that_has_stopped_does_not_pass_for_fresh() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(NewEvent { position: fix(40.0).position, ..reading("wind_kph", 5.0) });
    let shown = |cluster: &mut Cluster| cluster.at("ic").position(DEVICE).map(|feature| feature.properties);
    cluster.expect("ic has the wind", |it| shown(it).is_some_and(|row| row.readings.contains_key("wind_kph")));
    for _ in 0..600 {
        cluster.at(DEVICE).emit(fix(40.0));
        cluster.run_for(SECOND);
    }
    let row = shown(&mut cluster).unwrap();
    let is_fresh = row.age_ms.is_some_and(|age_ms| age_ms < 60_000);
    assert!(!(is_fresh && row.readings.contains_key("wind_kph")), "bug 6514: {row:?}");
}

#[test]
#[should_panic(expected = "bug 4151")]
fn open_no_radio_says_that_it_is_reached_through_a_dead_repeater_that_it_never_used() {
    for seed in SEEDS {
        let mut cluster = Cluster::ready_as("shape = '1x1x1x1'\ndeputy = true\nrepeaters = 1", seed);
        cluster.run_for(30 * SECOND);
        cluster.kill("ic");
        cluster.run_for(9 * SECOND);
        cluster.kill("r1");
        let names_it = |it: &mut Cluster| it.at(DEVICE).status().via.as_deref() == Some("r1");
        assert!(!holds_within_a_minute(&mut cluster, names_it), "bug 4151, seed {seed}");
    }
}
