//! Orders to a list and to an area, on five tiers of real processes.

mod common;

use common::{DEVICE, Incident};
use serde_json::{Value, json};

const MATE: &str = "d1-s1-c1-u2";
const NEIGHBOUR: &str = "d1-s1-c2-u1";
const UNLOCATED: &str = "d1-s1-c2-u2";

/// As a desktop GIS exports a layer on Windows: with a byte order mark and altitudes, as a set of one polygon, and clockwise.
fn export(ring: Value) -> String {
    let feature =
        json!({"type": "Feature", "properties": {}, "geometry": {"type": "MultiPolygon", "coordinates": [[ring]]}});
    format!("\u{feff}{:#}", json!({"type": "FeatureCollection", "name": "drainage", "features": [feature]}))
        .replace('\n', "\r\n")
}

#[test]
fn an_area_and_a_list_are_previewed_evacuated_and_confirmed() {
    let incident = Incident::whole();
    let [a, b, c, d] = [[-121.3, 39.4, 0.0], [-121.3, 39.6, 0.0], [-121.2, 39.6, 0.0], [-121.2, 39.4, 0.0]];
    let [area, bow_tie] = ["area.geojson", "bow-tie.geojson"].map(|name| incident.path(name));
    std::fs::write(&area, export(json!([a, b, c, d, a]))).unwrap();
    std::fs::write(&bow_tie, export(json!([a, c, b, d, a]))).unwrap();
    let (area, bow_tie) = (area.display(), bow_tie.display());
    for (device, lat) in [(DEVICE, 39.5), (MATE, 39.7), (NEIGHBOUR, 39.5)] {
        incident.ok(&format!("emit --node {device} --position {lat},-121.25"));
    }
    incident.until("positions", |map| map["features"].as_array().unwrap().len() == 3);

    let preview = incident.json(&format!("order evacuate ic --area {area} --preview"));
    assert_eq!((&preview["inside"], &preview["maybe_inside"]), (&json!([DEVICE, NEIGHBOUR]), &json!([UNLOCATED])));
    incident.refused(&format!("order evacuate ic --area {bow_tie}"), "crosses itself");
    assert_eq!(incident.json("orders")["commands"], json!([]));

    let shown = incident.ok(&format!("order evacuate d1-s1-c1 drainage --area {area} --wait"));
    for part in ["1 of 1", "1 more say that they are outside", &format!("not in d1-s1-c1 (1):\n{NEIGHBOUR}")] {
        assert!(shown.contains(part), "{shown}");
    }
    let shown = incident.ok(&format!("order notice d1-s1-c2 lunch --and {DEVICE} --wait"));
    assert!(shown.contains("3 of 3"), "{shown}");
    assert_eq!(incident.json(&format!("inbox {MATE}"))["entries"], json!([]));

    incident.ok(&format!("emit --node {MATE} --position 39.5,-121.25"));
    let inbox = incident.until(&format!("inbox {MATE}"), |inbox| inbox["entries"][0]["text"] == "drainage");
    assert_eq!(inbox["entries"][0]["area"]["coordinates"][0][2], json!(c[..2]));
}

#[test]
fn the_nearest_medics_are_listed_from_where_a_caller_was() {
    let incident = Incident::whole();
    for (device, lat) in [(DEVICE, 39.5), (MATE, 39.6), (NEIGHBOUR, 39.49)] {
        incident.ok(&format!("emit --node {device} --position {lat},-121.25"));
    }
    for medic in [MATE, NEIGHBOUR] {
        incident.ok(&format!("capabilities medic=1 --node {medic}"));
    }
    incident.until("nearest --position 39.5,-121.25", |found| found["devices"][0]["device"] == DEVICE);
    incident.until(&format!("nearest medic --to {DEVICE}"), |found| found["devices"][1]["device"] == MATE);
    let shown = incident.ok(&format!("nearest medic --to {DEVICE} --limit 1"));
    assert!([NEIGHBOUR, "1112 m", "180°"].iter().all(|part| shown.contains(part)) && !shown.contains(MATE), "{shown}");
    incident.until(&format!("positions --node {DEVICE}"), |map| map["features"][1]["properties"]["device"] == MATE);
}

#[test]
fn a_name_that_may_be_one_more_target_is_not_taken_for_an_orders_words() {
    let mut incident = Incident::new();
    incident.start("ic");
    for rest in [
        "d1-s1-c2",
        "d1-s1-c2-u1, and D1-s1-c2-u2",
        "--and d1-s1-c2-u1 d1-s1-c2-u2 leave now",
        "d1-s1-c2 leave now",
        "and d1-s1-c2 Go!",
    ] {
        incident.refused(&format!("order evacuate d1-s1-c1 {rest}"), "write --and");
    }
    for names in ["d1-s1-c2", "d1-s1-c2,d1-s1-c2-u1"] {
        let quoted = incident.command(&format!("order evacuate d1-s1-c1 {names}")).arg("Leave now").output().unwrap();
        assert_eq!(quoted.status.code(), Some(1));
    }
    let only_names = incident.command("order evacuate d1-s1-c1").arg("d1-s1-c2 d1-s1-c2-u1").output().unwrap();
    assert_eq!(only_names.status.code(), Some(1));
    let texts = ["d1-s1-c2.", "follow d1-s1-c2"];
    texts.iter().for_each(|text| _ = incident.ok(&format!("order evacuate d1-s1-c1 {text}")));
    let given = incident.json("orders --stale");
    assert_eq!(Vec::from_iter(given["commands"].as_array().unwrap().iter().map(|order| &order["text"])), texts);
}

#[test]
fn an_area_in_another_datum_is_refused() {
    let mut incident = Incident::new();
    incident.start("ic");
    for (crs, is_taken) in [("urn:ogc:def:crs:EPSG::4267", false), ("urn:ogc:def:crs:OGC:1.3:CRS84", true)] {
        let crs = format!(r#""crs": {{"type": "name", "properties": {{"name": "{crs}"}}}}"#);
        let area = format!(
            r#"{{"type": "Polygon", {crs}, "coordinates": [[[-121, 39], [-120.9, 39], [-121, 39.1], [-121, 39]]]}}"#
        );
        std::fs::write(incident.path("area.json"), area).unwrap();
        let ran = incident.run("order evacuate ic --area area.json");
        assert_eq!((ran.code == Some(0), ran.err.contains("WGS 84")), (is_taken, !is_taken), "{}", ran.err);
    }
}

#[test]
fn nothing_that_narrows_an_order_widens_it_by_being_null_empty_or_misspelt() {
    let incident = Incident::whole();
    incident.until("status", |status| status["state"] == "ready");
    let ring = json!([[-121.3, 39.4], [-121.3, 39.6], [-121.2, 39.6], [-121.3, 39.4]]);
    let area = json!({"type": "Polygon", "coordinates": [ring]});
    for (mut order, cause) in [
        (json!({"target": "ic", "area": null}), "the area is null"),
        (json!({"target": "ic", "area": {}}), "area"),
        (json!({"target": "ic", "area": ""}), "area"),
        (json!({"target": "ic", "area": {"type": "FeatureCollection", "features": []}}), "no polygon"),
        (json!({"target": "ic", "areas": area}), "unknown field"),
        (json!({"target": "ic", "targets": []}), "`targets` is empty"),
        (json!({"target": "ic", "targets": null}), "targets"),
        (json!({"area": area, "targets": []}), "`targets` is empty"),
        (json!({"area": area, "target": ""}), "`target` is empty"),
        (json!({"area": area, "target": null}), "target"),
        (json!({"area": area, "target": " "}), "knows no unit"),
        (json!({"area": area, "taget": "d1"}), "unknown field"),
        (json!({"targets": [""]}), "knows no unit"),
    ] {
        order["kind"] = json!("evacuate");
        for path in ["/v1/commands", "/v1/commands/preview"] {
            let mut reply = incident.http("ic", &format!("POST {path}"), &[], &order.to_string());
            let text = reply.body_mut().read_to_string().unwrap();
            assert!(reply.status().is_client_error() && text.contains(cause), "{order} gave {text}");
        }
    }
    let file = incident.path("area.geojson");
    std::fs::write(&file, area.to_string()).unwrap();
    let file = file.to_str().unwrap();
    for rest in [&["", "--area", file][..], &["ic", "--area", ""], &["", "--and", "d1"], &["d1", "--and", ""], &[""]] {
        assert!(!incident.command("order evacuate").args(rest).output().unwrap().status.success(), "{rest:?}");
    }
    assert_eq!(incident.json("orders --stale")["commands"], json!([]));
}

#[test]
fn a_message_or_a_clearing_that_names_nothing_is_refused() {
    let incident = Incident::lone_device();
    incident.ok(&format!("mayday Trapped --node {DEVICE}"));
    for to in [json!(null), json!(""), json!([])] {
        let message = json!({"to": to, "text": "Wind shift"}).to_string();
        assert!(incident.http(DEVICE, "POST /v1/messages", &[], &message).status().is_client_error(), "{to}");
    }
    for verb in ["say", "clear"] {
        let ran = incident.command(verb).args(["", "All is well", "--node", DEVICE]).output().unwrap();
        assert!(!ran.status.success(), "{verb}");
    }
    assert_eq!(incident.json(&format!("maydays --node {DEVICE}"))["total"], 1);
    assert_eq!(incident.json(&format!("messages --node {DEVICE}"))["messages"], json!([]));
}

#[test]
fn a_published_zone_in_several_parts_is_covered_by_one_outline() {
    let incident = Incident::whole();
    let ring = |lat: f64| {
        let point = |place: u32| {
            let (turn, reach) =
                (std::f64::consts::TAU * f64::from(place) / 900.0, 0.004 + 0.0001 * f64::from(place % 3));
            [-120.9 + 1.3 * reach * turn.cos(), lat + reach * turn.sin()]
        };
        [Vec::from_iter((0..900).chain([0]).map(point))]
    };
    let zone = json!({"type": "MultiPolygon", "coordinates": [ring(39.1), ring(39.12)]});
    std::fs::write(incident.path("zone.geojson"), zone.to_string()).unwrap();
    let places = [
        ("c1-u1", "39.0962,-120.9"),
        ("c1-u2", "39.1238,-120.9"),
        ("c2-u1", "39.11,-120.905"),
        ("c2-u2", "39.128,-120.9"),
    ];
    for (device, place) in places {
        incident.ok(&format!("emit --node d1-s1-{device} --position {place}"));
    }
    let ran = incident.run("order evacuate ic Leave. --area zone.geojson --wait --json");
    assert!(ran.err.contains("1800 points in 2 parts") && ran.err.contains("% larger"), "{}", ran.err);
    let call: serde_json::Value = serde_json::from_str(&ran.out).unwrap();
    let call = incident.until(&format!("orders {}", call["id"].as_str().unwrap()), |call| call["pending"] == json!([]));
    assert_eq!((&call["applied"], &call["outside"]), (&json!(2), &json!(2)));

    std::fs::write(incident.path("zone.kml"), "<?xml version='1.0'?>\n<kml><Placemark/></kml>").unwrap();
    incident.refused("order evacuate ic --area zone.kml", "it is KML");
}
