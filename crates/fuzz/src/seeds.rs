//! Sound inputs for the fuzzer to start from, as it would not guess a line of JSON or a key.

use std::sync::Arc;

use echelon_incident::{Act, IdSet, NodeId, Part, Retirees, TreeChange};
use echelon_node::wire::Item;

use crate::calls::SOUND_CALLS;
use crate::past::PAST;
use crate::radio::encode;

pub type Target = fn(&[u8]);

/// Each target that has any, with its name.
pub fn seeds() -> [(&'static str, Target, Vec<Vec<u8>>); 3] {
    let calls = (0..3).flat_map(|node| SOUND_CALLS.map(|call| [&[node], call.as_bytes(), b"\n"].concat()));
    [("calls", crate::calls, calls.collect()), ("texts", crate::texts, texts()), ("wire", crate::wire, tree_changes())]
}

fn texts() -> Vec<Vec<u8>> {
    let poll = r#"{"class":"POLL","tpv":[{"device":"a","mode":3,"status":1,"time":"2026-08-14T12:00:01.5Z","lat":39.7,"lon":-121.5}]}"#;
    let polls = format!("{poll}\n{}\n", poll.replace("01.5", "02.5"));
    let samples: [(u8, &[u8]); 10] = [
        (0, b"\xc0\0a\xdb\xdc\xc0"),
        (1, polls.as_bytes()),
        (2, b"d1.example.org:17000"),
        (2, b"[fe80::1%2]:17000"),
        (2, b"kiss+tcp://modem.example:8001/"),
        (2, b"kiss:///dev/ttyUSB0?baud=9600"),
        (2, b"gpsd://[::1]:2947"),
        (3, b"division,strike team,crew,device,channel,address,medic\nA,S1,C1,Ana,7,192.0.2.1,x\n,,,Bo,,,\nA,,E4,Cy,8,,2\n"),
        (4, br#"{"type":"FeatureCollection","features":[{"type":"Feature","id":1,"geometry":{"type":"GeometryCollection","geometries":[{"type":"MultiPolygon","coordinates":[[[[0,0,1],[1,0],[1,1]]]]},{"type":"Point","coordinates":[1,2]}]}}]}"#),
        (5, &tiles()),
    ];
    samples.map(|(reader, text)| [&[reader], text].concat()).into()
}

fn tiles() -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().expect("a file can be made");
    let tables = "PRAGMA page_size = 512;
        CREATE TABLE metadata (name, value);
        CREATE TABLE tiles (zoom_level, tile_column, tile_row, tile_data);
        INSERT INTO metadata VALUES ('format', 'png'), ('attribution', 'a survey');
        INSERT INTO tiles VALUES (0, 0, 0, x'89');";
    rusqlite::Connection::open(&file).and_then(|tiles| tiles.execute_batch(tables)).expect("the disk has room");
    std::fs::read(file).expect("it was just written")
}

/// One of each kind, from each node's first neighbour.
fn tree_changes() -> Vec<Vec<u8>> {
    let [device, unit, by] = [0, 1, 2].map(|choice| PAST.choose(choice).0);
    let key = PAST.credentials[unit.0 as usize].signing_key().verifying_key().to_bytes();
    let (parent, devices) = (NodeId(1), IdSet::of(device.0));
    let bound = serde_json::from_value(serde_json::json!({"formers": 1, "crews": [(unit, parent)], "left": []}))
        .expect("it is one");
    let acts = [
        Act::Add { parent, name: "new".into(), key, address: Some("a.example:1".into()) },
        Act::Move { parent, formers: vec![NodeId(2)], bound },
        Act::Address("192.0.2.1:1".into()),
        Act::Rate { bits_per_s: 256_000 },
        Act::ListGone { units: IdSet::of(unit.0), devices: IdSet::of(device.0) },
        Act::Retire(Box::new(Retirees { units: IdSet::of(unit.0), devices, ..Retirees::default() })),
        Act::Replace { key, salt: [0; 8], after_theft: true },
        Act::Distrust { key, kept: vec![[0; 12]], part: Part::WHOLE },
        Act::Claim { key },
    ];
    let frames = acts.map(|act| {
        let change = Arc::new(TreeChange { unit, by, act, seen: Vec::new(), signature: [0; 64].into() });
        encode(&Item::TreeChange { change, age: None })
    });
    (0..3)
        .flat_map(|node| frames.iter().map(move |frame| [&[node, 0, 0, frame.len() as u8], &frame[..]].concat()))
        .collect()
}
