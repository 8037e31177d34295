//! A client that writes whatever the input does.

use echelon_api::{Request, Retirement};
use serde_json::from_slice;

use crate::bench::{call_everything, start};
use crate::past::PAST;

/// Calls that are taken in this order: the message by a device, and the rest by `ic`. The first byte of each says which it is.
pub const SOUND_CALLS: [&str; 10] = [
    r#"o{"kind":"evacuate","area":{"type":"Polygon","coordinates":[[[-113,33],[-111,33],[-111,35],[-113,35],[-113,33]],[[-112,34],[-112.1,34],[-112,34.1]]]}}"#,
    r#"o{"kind":"evacuate","targets":["d1-s1-c1-u1","d1-s1-c2"],"text":"go"}"#,
    r#"p{"kind":"evacuate","area":{"type":"Feature","geometry":{"type":"MultiPolygon","coordinates":[[[[0,0],[1,0],[1,89]]]]}}}"#,
    r#"s{"to":"ic","text":"hold the line"}"#,
    r#"a{"unit":"d1-s2","parent":"d1","address":"relay.example:17000"}"#,
    r#"a{"unit":"d1-s2-c1","parent":"d1-s2"}"#,
    r#"c["d1-s1-c2",{"parent":"d1-s2"}]"#,
    r#"c["d1-s2",{"address":"[fd00::2]:1"}]"#,
    r#"e{"device":"late","crew":"d1-s1-c1"}"#,
    r#"r["d1-s2-c1",true]"#,
];

pub fn request(line: &[u8]) -> Option<Request> {
    let ((kind, body), key) = (line.split_first()?, None);
    let request = match kind {
        b'o' => from_slice(body).map(|command| Request::Issue { command, key }),
        b'p' => from_slice(body).map(Request::Preview),
        b's' => from_slice(body).map(|message| Request::Say { message, key }),
        b'a' => from_slice(body).map(|unit| Request::AddUnit { unit, key }),
        b'c' => from_slice(body).map(|(name, change)| Request::ChangeUnit { name, change, key }),
        b'r' => from_slice(body).map(|(name, gone)| Request::RetireUnit { name, retirement: Retirement { gone }, key }),
        b'e' => from_slice(body).map(|device| Request::Enrol { device, key }),
        _ => return None,
    };
    request.ok()
}

/// The first byte chooses a node, and each line is a call. Afterwards the node must answer its clients, and start again from
/// what it has saved.
pub fn calls(input: &[u8]) {
    let Some((&choice, input)) = input.split_first() else { return };
    let requests = Vec::from_iter(input.split(|&byte| byte == b'\n').filter_map(request));
    if requests.is_empty() {
        return;
    }
    let (id, image) = PAST.choose(choice);
    let mut solo = start(*id, image.clone(), 1).expect("the disk is sound");
    for (number, request) in (100..).zip(requests) {
        solo.node.handle_request(solo.now, number, request);
        solo.drain();
    }
    call_everything(&mut solo);
    start(*id, solo.image(), 2).expect("the node refused a disk that it wrote itself");
}
