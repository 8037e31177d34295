//! Requests and replies as they cross the air. They are the API's own JSON, so a new field needs nothing here.

use echelon_api::{ApiError, ErrorCode, Reply, Request, grow_ages};
use echelon_crdt::{MILLISECOND, Time};
use serde_json::Value;

use super::SetbackMark;
use crate::client::Outcome;
use crate::wire::Item;

/// It leaves room for the path and the signature.
const OUTCOME_BYTES_MAX: usize = Item::BYTES_MAX - 1_024;
const INFLATED_BYTES_MAX: usize = 8 << 20;
const COMPRESSION_LEVEL: u8 = 6;
/// In a request, each goes as one byte, which is its place here. JSON has no byte below 32. On a net, this saves an order over a second.
const PHRASES: [&str; 12] = [
    r#"{"issue":{"command":{"#,
    r#"{"cancel":{"id":""#,
    r#"{"account":{"account":{"#,
    r#""expires_s":"#,
    r#""kind":"evacuate","#,
    r#""kind":"notice","#,
    r#""replaces":[""#,
    r#""target":""#,
    r#""targets":[""#,
    r#""text":""#,
    r#""zone":{"lat":"#,
    r#","lon":"#,
];

/// The field that has a [`SetbackMark`], beside a request or an outcome.
const MARK: &str = "mark";

fn marked(mut value: Value, mark: Option<SetbackMark>) -> Value {
    mark.into_iter().for_each(|mark| value[MARK] = mark.into());
    value
}

fn take_mark(value: &mut Value) -> Option<SetbackMark> {
    value.as_object_mut()?.remove(MARK)?.as_u64()
}

/// Calls `visit` on each object, from the outside in.
fn each_object(value: &mut Value, visit: &impl Fn(&mut serde_json::Map<String, Value>)) {
    match value {
        Value::Object(fields) => {
            visit(fields);
            fields.values_mut().for_each(|value| each_object(value, visit));
        }
        Value::Array(all) => all.iter_mut().for_each(|value| each_object(value, visit)),
        _ => {}
    }
}

pub fn pack_request(request: &Request, mark: Option<SetbackMark>) -> Vec<u8> {
    let mut value = marked(serde_json::to_value(request).expect("a request serialises"), mark);
    each_object(&mut value, &|fields| fields.retain(|_, value| !value.is_null()));
    let shorten = |json: String, (byte, phrase): (u8, &str)| json.replace(phrase, &char::from(byte).to_string());
    (0..).zip(PHRASES).fold(value.to_string(), shorten).into_bytes()
}

pub fn unpack_request(bytes: &[u8]) -> Option<(Request, Option<SetbackMark>)> {
    let parts = bytes.chunks(1).map(|byte| PHRASES.get(usize::from(byte[0])).map_or(byte, |phrase| phrase.as_bytes()));
    let mut value = serde_json::from_slice(&Vec::from_iter(parts).concat()).ok()?;
    let mark = take_mark(&mut value);
    Some((serde_json::from_value(value).ok()?, mark))
}

/// The idempotency key of a write.
pub fn key_of(request: &mut Request) -> Option<&mut Option<String>> {
    match request {
        Request::Issue { key, .. } | Request::Cancel { key, .. } | Request::Account { key, .. } => Some(key),
        _ => None,
    }
}

pub fn pack_outcome(outcome: &Outcome<Reply>, mark: Option<SetbackMark>) -> Vec<u8> {
    let json = match mark.filter(|_| outcome.is_ok()) {
        None => serde_json::to_vec(outcome),
        mark => serde_json::to_value(outcome).and_then(|value| serde_json::to_vec(&marked(value, mark))),
    };
    let json = json.expect("a reply serialises");
    let bytes = miniz_oxide::deflate::compress_to_vec(&json, COMPRESSION_LEVEL);
    if bytes.len() <= OUTCOME_BYTES_MAX {
        return bytes;
    }
    let message = "the reply is too long to cross the air; leave out `names` and `last_seen`, or read it on the relay";
    pack_outcome(&Err(ApiError::new(ErrorCode::TooLarge, message)), None)
}

/// Each age in it grows by the time that it may have been on the way.
pub fn unpack_outcome(bytes: &[u8], on_the_way: Time) -> Option<(Outcome<Reply>, Option<SetbackMark>)> {
    let json = miniz_oxide::inflate::decompress_to_vec_with_limit(bytes, INFLATED_BYTES_MAX).ok()?;
    let mut value = serde_json::from_slice(&json).ok()?;
    let mark = take_mark(&mut value);
    grow_ages(&mut value, (on_the_way.max(0) as u64).div_ceil(MILLISECOND as u64));
    Some((serde_json::from_value(value).ok()?, mark))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn order(text: &str) -> Request {
        let command = json!({"kind": "evacuate", "target": "d1", "text": text, "expires_s": 600});
        serde_json::from_value(json!({"issue": {"command": command}})).unwrap()
    }

    #[test]
    fn an_order_takes_little_more_than_its_words() {
        assert!(pack_request(&order(""), None).len() <= 20);
    }

    #[test]
    fn any_text_comes_back_as_it_was() {
        let controls = String::from_iter((0..=32).map(char::from));
        for request in PHRASES.into_iter().chain([controls.as_str(), "Évacuez \\"]).map(order) {
            assert_eq!(unpack_request(&pack_request(&request, None)), Some((request, None)));
        }
    }
}
