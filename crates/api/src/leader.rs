//! What a leader's radio has asked its unit's relay to do.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Evacuate,
    Notice,
    Cancel,
    Account,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestState {
    /// The relay has saved it.
    Given,
    /// It has not left the radio, or the relay has refused it.
    NotSent,
    /// It has left the radio, and no reply says what became of it.
    Unknown,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LeaderRequest {
    pub id: String,
    pub unit: String,
    pub kind: RequestKind,
    /// For a cancellation, the id of its order.
    pub text: String,
    pub state: RequestState,
    /// Whether the radio is still sending it, so that it may yet be given.
    pub trying: bool,
    /// Once it is given, the order that it made or was about.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<String>,
    /// Why the relay refused it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    pub age_ms: u64,
}

/// For a reply that is shown later than it was made: each age in it grows by that much.
pub fn grow_ages(reply: &mut Value, extra_ms: u64) {
    fn grow(value: &mut Value, is_age: bool, extra_ms: u64) {
        match value {
            Value::Object(fields) => fields.iter_mut().for_each(|(name, value)| {
                grow(value, name.ends_with("age_ms") || name == "silent_ms", extra_ms);
            }),
            Value::Array(all) => all.iter_mut().for_each(|value| grow(value, is_age, extra_ms)),
            age if is_age => age.as_u64().into_iter().for_each(|ms| *age = ms.saturating_add(extra_ms).into()),
            _ => {}
        }
    }
    grow(reply, false, extra_ms);
}
