//! Requests and replies as they cross the air. They are the API's own JSON, so a new field needs nothing here.

use echelon_api::{ApiError, ErrorCode, Reply, Request, grow_ages};
use echelon_crdt::{IdSet, MILLISECOND, Time};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::SetbackMark;
use super::folding::Folded;
use crate::client::Outcome;
use crate::wire::{Item, Lane};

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

/// What goes beside a request, and is no part of what makes a repeat the same.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Aside {
    /// For an account, what had been read of its order.
    pub mark: Option<SetbackMark>,
    /// For a cancellation, the other routes that its caller saw standing.
    pub rivals: Option<Vec<String>>,
    /// For a roll call, the radios whose names are to be spelled out.
    pub unnamed: Option<IdSet>,
}

/// The field that has an [`Aside`], if there is any.
const ASIDE: &str = "+";

#[derive(Serialize, Deserialize)]
pub struct Told {
    pub outcome: Outcome<Reply>,
    /// For a roll call. It was taken before the reply was made, so it stands for nothing that the reply lacks.
    pub mark: Option<SetbackMark>,
    /// A roll call's people, which its lists then lack.
    pub folded: Option<Folded>,
}

impl From<Outcome<Reply>> for Told {
    fn from(outcome: Outcome<Reply>) -> Self {
        Self { outcome, mark: None, folded: None }
    }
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

pub fn pack_request(request: &Request, aside: &Aside) -> Vec<u8> {
    let mut value = serde_json::to_value(request).expect("a request serialises");
    if *aside != Aside::default() {
        value[ASIDE] = serde_json::to_value(aside).expect("it has no maps");
    }
    each_object(&mut value, &|fields| fields.retain(|_, value| !value.is_null()));
    let shorten = |json: String, (byte, phrase): (u8, &str)| json.replace(phrase, &char::from(byte).to_string());
    (0..).zip(PHRASES).fold(value.to_string(), shorten).into_bytes()
}

pub fn unpack_request(bytes: &[u8]) -> Option<(Request, Aside)> {
    let parts = bytes.chunks(1).map(|byte| PHRASES.get(usize::from(byte[0])).map_or(byte, |phrase| phrase.as_bytes()));
    let mut value: Value = serde_json::from_slice(&Vec::from_iter(parts).concat()).ok()?;
    let aside = value.as_object_mut()?.remove(ASIDE).map_or(Ok(Aside::default()), serde_json::from_value).ok()?;
    Some((serde_json::from_value(value).ok()?, aside))
}

pub fn lane_of(request: &Request) -> Lane {
    match request {
        Request::Issue { .. } | Request::Cancel { .. } => Lane::Orders,
        Request::Account { .. } => Lane::Accounts,
        _ => Lane::Reads,
    }
}

/// The idempotency key of a write.
pub fn key_of(request: &mut Request) -> Option<&mut Option<String>> {
    match request {
        Request::Issue { key, .. } | Request::Cancel { key, .. } | Request::Account { key, .. } => Some(key),
        _ => None,
    }
}

pub fn deflate(told: &Told) -> Vec<u8> {
    let mut value = serde_json::to_value(told).expect("a reply serialises");
    each_object(&mut value, &|fields| fields.retain(|_, value| !value.is_null()));
    miniz_oxide::deflate::compress_to_vec(value.to_string().as_bytes(), COMPRESSION_LEVEL)
}

pub fn pack_outcome(told: &Told) -> Vec<u8> {
    let message = "the reply is too long to cross the air; read it on the relay";
    let bytes = Some(deflate(told)).filter(|bytes| bytes.len() <= OUTCOME_BYTES_MAX);
    bytes.unwrap_or_else(|| deflate(&Err(ApiError::new(ErrorCode::TooLarge, message)).into()))
}

/// Each age in it grows by the time that it may have been on the way.
pub fn unpack_outcome(bytes: &[u8], on_the_way: Time) -> Option<Told> {
    let json = miniz_oxide::inflate::decompress_to_vec_with_limit(bytes, INFLATED_BYTES_MAX).ok()?;
    let mut value = serde_json::from_slice(&json).ok()?;
    grow_ages(&mut value, (on_the_way.max(0) as u64).div_ceil(MILLISECOND as u64));
    serde_json::from_value(value).ok()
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
        assert!(pack_request(&order(""), &Aside::default()).len() <= 20);
    }

    #[test]
    fn any_text_comes_back_as_it_was() {
        let controls = String::from_iter((0..=32).map(char::from));
        for request in PHRASES.into_iter().chain([controls.as_str(), "Évacuez \\"]).map(order) {
            assert_eq!(unpack_request(&pack_request(&request, &Aside::default())), Some((request, Aside::default())));
        }
    }
}
