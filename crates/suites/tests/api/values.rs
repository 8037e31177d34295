//! Positions and readings that can't be true.

use echelon_api::{ErrorCode, EventClass, NewEvent, Position, Reply};
use echelon_incident::Settings;
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

/// The reasons for what was left out.
#[track_caller]
fn save(cluster: &mut Cluster, event: NewEvent) -> Vec<String> {
    match cluster.call(DEVICE, emit(event)) {
        Ok(Reply::Emitted(emitted)) => emitted.ignored,
        other => panic!("{other:?}"),
    }
}

fn at(lat: f64, lon: f64) -> Option<Position> {
    Some(Position { lat, lon })
}

fn latitude_at_command(cluster: &mut Cluster) -> f64 {
    cluster.run_for(30 * SECOND);
    cluster.at("ic").position(DEVICE).unwrap().geometry.coordinates[1]
}

#[test]
fn a_receiver_with_no_fix_neither_moves_a_device_nor_makes_its_position_look_fresh() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    save(&mut cluster, fix(34.0));
    cluster.run_for(100 * SECOND);
    for position in [at(0.0, 0.0), at(-0.0, 0.000_001)] {
        assert!(save(&mut cluster, NewEvent { position, ..reading("wind_kph", 9.0) })[0].contains("no fix"));
        save(&mut cluster, NewEvent { position, ..fix(0.0) });
    }
    assert_eq!(latitude_at_command(&mut cluster), 34.0);
    let shown = cluster.at("ic").position(DEVICE).unwrap().properties;
    assert!(shown.age_ms >= Some(130_000) && shown.readings["wind_kph"] == 9.0, "{shown:?}");

    assert!(save(&mut cluster, fix(0.0)).is_empty(), "the equator is a place");
    assert_eq!(latitude_at_command(&mut cluster), 0.0);
}

#[test]
fn a_reading_that_no_working_sensor_gives_is_left_out_and_the_rest_is_saved() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    save(&mut cluster, reading("humidity_pct", 0.0));
    let broken = [
        ("humidity_pct", -400.0),
        ("humidity_pct", 100.1),
        ("battery_pct", 255.0),
        ("water_l", -1.0),
        ("temperature_c", -127.0),
        ("wind_kph", 9_999.0),
        ("wind_deg", 361.0),
        ("altitude_m", 9_999_999.0),
    ];
    for (name, value) in broken {
        let alone = cluster.call(DEVICE, emit(reading(name, value))).unwrap_err();
        assert!(alone.code == ErrorCode::BadRequest && alone.message.contains(name), "{alone:?}");
        let ignored = save(&mut cluster, NewEvent { position: at(35.0, -112.0), ..reading(name, value) });
        assert!(ignored.len() == 1 && ignored[0].contains(name), "{ignored:?}");
    }
    assert_eq!(latitude_at_command(&mut cluster), 35.0);
    let readings = cluster.at("ic").summary("ic").readings;
    assert_eq!(Vec::from_iter(readings.iter().map(|(name, all)| (name.as_str(), all.sum))), [("humidity_pct", 0.0)]);
}

#[test]
fn an_incident_can_set_its_own_range() {
    let ranges = |json| Settings { ranges: serde_json::from_str(json).unwrap(), ..Settings::default() };
    let mut cluster = ready_with("1x1x1x1", ranges(r#"{"humidity_pct": [5, 105]}"#));
    assert!(save(&mut cluster, reading("humidity_pct", 103.0)).is_empty());
    assert_eq!(cluster.at(DEVICE).refusal(emit(reading("humidity_pct", 1.0))), ErrorCode::BadRequest);
    for mistake in [r#"{"humidity": [0, 100]}"#, r#"{"humidity_pct": [100, 0]}"#] {
        assert!(ranges(mistake).validate().unwrap_err().0.contains("range of humidity"));
    }
}

#[test]
fn no_position_or_reading_keeps_a_mayday_from_command() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    save(&mut cluster, fix(34.0));
    let positions = [at(0.0, 0.0), at(91.0, 181.0), at(f64::NAN, 1.0)];
    let readings = [("humidity_pct", -400.0), ("wind_kph", f64::INFINITY), ("mood", 1.0)];
    for (position, (name, value)) in positions.into_iter().zip(readings) {
        let readings = [(name.to_owned(), value), ("battery_pct".to_owned(), 7.0)].into();
        let mayday = NewEvent { readings, ..NewEvent::mayday("trapped".to_owned(), position) };
        assert_eq!(save(&mut cluster, mayday).len(), 2);
    }
    assert_eq!(latitude_at_command(&mut cluster), 34.0);
    let arrived = cluster.at("ic").page(EventClass::Critical, None).events;
    assert_eq!(arrived.len(), 3);
    assert!(arrived.iter().all(|event| event.position.is_none() && event.readings.keys().eq(["battery_pct"])));
}

/// As when the machine has slept between a client's last look at its clock and the node's read of the request.
#[test]
fn a_fix_that_was_measured_long_before_its_saving_has_no_age() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(MINUTE);
    for (lat, waited_ms, is_dated) in
        [(40.0, 0, true), (40.1, 20_000, false), (40.2, 900, true), (40.3, u64::MAX, false)]
    {
        let uptime_ms = Some(cluster.at(DEVICE).status().uptime_ms.saturating_sub(waited_ms));
        cluster.at(DEVICE).emit(NewEvent { uptime_ms, ..fix(lat) });
        cluster.run_for(MINUTE / 2);
        let shown = cluster.at("ic").position(DEVICE).unwrap();
        assert_eq!((shown.geometry.coordinates[1], shown.properties.age_ms.is_some()), (lat, is_dated));
    }
}
