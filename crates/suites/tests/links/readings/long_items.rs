//! Readings and summaries that are too long for a frame, as a full catalogue makes them.

use echelon_api::{EventClass, NewEvent};
use echelon_incident::{ReadingKind, Settings, Worst};
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SENSORS: usize = 25;

fn with_full_catalogue(shape: &str) -> Cluster {
    let mut settings = Settings::default();
    let sensor = |index| ReadingKind { name: format!("sensor_{index}"), resolution: 1.0, worst: Worst::Highest };
    settings.catalogue.readings.extend((0..SENSORS).map(sensor));
    ready_with(shape, settings)
}

fn wild_readings(random: &mut ChaCha8Rng) -> NewEvent {
    let mut value = || f64::from(random.random_range(-999_999_999..999_999_999));
    let mut readings: std::collections::BTreeMap<_, _> =
        (0..SENSORS).map(|index| (format!("sensor_{index}"), value())).collect();
    for name in ["battery_pct", "water_l", "temperature_c", "humidity_pct", "wind_kph", "wind_deg", "altitude_m"] {
        readings.insert(name.to_owned(), value().rem_euclid(100.0));
    }
    NewEvent { readings, ..fix(39.0) }
}

#[test]
fn late_frames_garble_no_readings() {
    let (mut cluster, mut random) = (with_full_catalogue("1x1x1x8"), ChaCha8Rng::seed_from_u64(1));
    let devices: Vec<String> = cluster.names().into_iter().filter(|name| name.contains("-u")).collect();
    for device in &devices {
        cluster.change_uplink(device, LinkOverride { jitter_ms: Some(3_000.0), ..LinkOverride::default() });
    }
    let mut saved = std::collections::BTreeMap::new();
    for number in 1..=300 {
        for device in &devices {
            let event = wild_readings(&mut random);
            saved.insert((device.clone(), number), event.readings.clone());
            cluster.at(device).emit(event);
        }
        cluster.run_for(SECOND);
    }
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(CREW).counter("items_malformed"), 0);
    assert_eq!(cluster.at(CREW).summary(CREW).events, saved.len() as u64);
    for event in cluster.at(CREW).page(EventClass::Telemetry, None).events {
        assert_eq!(Some(&event.readings), saved.get(&(event.origin, event.last)));
    }
}

#[test]
fn a_stream_of_long_summaries_holds_up_no_comparison() {
    let (mut cluster, mut random) = (with_full_catalogue("1x1x1x2"), ChaCha8Rng::seed_from_u64(2));
    cluster.change_uplink("d1", LinkOverride { delay_ms: Some(600.0), ..LinkOverride::default() });
    [DEVICE, MATE].into_iter().for_each(|device| _ = cluster.at(device).emit(wild_readings(&mut random)));
    cluster.run_for(30 * SECOND);
    cluster.restart("ic", StartDisk::Kept);
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    cluster.at(DEVICE).emit(wild_readings(&mut random));
    cluster
        .expect("ic has the readings", |cluster| cluster.at("ic").page(EventClass::Telemetry, None).events.len() == 3);
    assert!(!cluster.at("ic").summary("ic").stale);
}
