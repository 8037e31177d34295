//! The nearest help, and a device's view of its crew-mates.

use echelon_api::{ErrorCode, Nearest, NearestQuery, NewEvent, Position, Request, body_of};
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

fn query(capability: &str) -> NearestQuery {
    NearestQuery { capability: Some(capability.to_owned()), lat: 40.0, lon: -112.0, ..NearestQuery::default() }
}

fn medics(cluster: &mut Cluster, node: &str, limit: u32) -> Nearest {
    let request = Request::Nearest(NearestQuery { limit: Some(limit), ..query("medic") });
    body_of!(Nearest)(cluster.call(node, request).unwrap())
}

#[test]
fn medics_come_nearest_first_with_distance_bearing_contact_and_age() {
    let mut cluster = Cluster::ready("1x1x2x3", 1);
    let [west, far, unlocated] = ["d1-s1-c2-u1", "d1-s1-c2-u2", "d1-s1-c2-u3"];
    for (device, lat, lon) in
        [(DEVICE, 40.0, -112.0), (MATE, 40.01, -112.0), (west, 40.0, -112.01), (far, 41.0, -112.0)]
    {
        cluster.at(device).emit(NewEvent { position: Some(Position { lat, lon }), ..fix(0.0) });
    }
    for (device, amount) in [(DEVICE, 0), (MATE, 2), (west, 1), (far, 1), (unlocated, 1)] {
        cluster.call(device, Request::SetCapabilities([("medic".to_owned(), amount)].into())).unwrap();
    }
    cluster.run_for(20 * SECOND);
    cluster.kill(west);
    cluster.run_for(70 * SECOND);
    let found = medics(&mut cluster, "ic", 2);
    let rows = found.devices.iter().map(|it| (&*it.device, it.distance_m, it.bearing_deg, it.present, it.amount));
    assert_eq!(Vec::from_iter(rows), [(west, 852, 270, false, Some(1)), (MATE, 1_112, 0, true, Some(2))]);
    assert!(matches!((found.devices[0].age_ms, found.unlocated), (Some(90_000..95_000), 1)), "{found:?}");
    let in_crew = medics(&mut cluster, DEVICE, 5);
    assert_eq!((&*in_crew.unit, in_crew.devices.len(), &*in_crew.devices[0].device), (CREW, 1, MATE));
    for bad in [
        query("surgeon"),
        NearestQuery { lat: f64::NAN, ..query("medic") },
        NearestQuery { limit: Some(0), ..query("medic") },
    ] {
        assert_eq!(cluster.at("ic").refusal(Request::Nearest(bad)), ErrorCode::BadRequest);
    }
}

#[test]
fn a_device_shows_its_crew_mates_with_their_true_ages_and_no_one_else() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    [MATE, "d1-s1-c2-u1"].into_iter().for_each(|device| _ = cluster.at(device).emit(fix(40.5)));
    cluster.run_for(20 * SECOND);
    assert_eq!([MATE, "d1-s1-c2-u1"].map(|device| cluster.at(DEVICE).latitude(device)), [Some(40.5), None]);
    cluster.cut(DEVICE);
    cluster.at(MATE).emit(fix(40.6));
    cluster.run_for(MINUTE);
    let old = cluster.at(DEVICE).position(MATE).unwrap();
    assert!(matches!((old.geometry.coordinates[1], old.properties.age_ms), (40.5, Some(80_000..90_000))), "{old:?}");
    cluster.heal();
    cluster.expect("it has the new one", |cluster| cluster.at(DEVICE).latitude(MATE) == Some(40.6));
    cluster.walk(MATE, "d1-s1-c2");
    cluster.call(MATE, place("d1-s1-c2")).unwrap();
    cluster.expect("it drops one who has left", |cluster| cluster.at(DEVICE).latitude(MATE).is_none());
}

#[test]
fn watching_nine_mates_all_the_time_takes_under_a_seventh_of_a_devices_air() {
    let bytes_per_s = |is_watched: bool| {
        let mut cluster = Cluster::ready("1x1x2x10", 1);
        cluster.run_for(MINUTE);
        let (began, before) = (cluster.now(), cluster.air_bytes(DEVICE).iter().sum::<u64>());
        for second in 1..=200 {
            (1..=10)
                .for_each(|n| _ = cluster.begin_call(&format!("{CREW}-u{n}"), emit(fix(40.0 + f64::from(n) / 500.0))));
            if is_watched {
                cluster.begin_call(DEVICE, Request::Positions(Default::default()));
            }
            cluster.run_for(began + second * SECOND - cluster.now());
        }
        (cluster.air_bytes(DEVICE).iter().sum::<u64>() - before) / 200
    };
    let [alone, watched] = [false, true].map(bytes_per_s);
    println!("{alone} B/s, and {watched} while it is watched");
    assert!((alone + 1..alone + 400 / 7).contains(&watched));
}

/// Bug 2226.
#[test]
fn a_crew_mate_whose_fixes_have_no_age_still_moves() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    for (latitude, uptime_ms) in [(40.5, None), (40.6, Some(0))] {
        cluster.run_for(MINUTE);
        cluster.at(MATE).emit(echelon_api::NewEvent { uptime_ms, ..fix(latitude) });
        cluster.expect("it is shown there", |cluster| cluster.at(DEVICE).latitude(MATE) == Some(latitude));
    }
}
