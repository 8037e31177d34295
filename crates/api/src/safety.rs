//! Who is safe from an evacuation, and who is not.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{MESSAGE_BYTES_MAX, Position, TARGETS_MAX};

/// The largest head count that one answer may give.
pub const PEOPLE_MAX: u32 = 10_000;

/// A unit's statement that some of an evacuation's targets are safe, as when their radios have died.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAccount {
    /// Devices that the order is for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schemars(length(max = TARGETS_MAX))]
    pub names: Vec<String>,
    /// Also every target of this kind that is under this unit. It is for a kind that no one carries, such as `drone`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<String>,
    /// How it is known, such as "by voice".
    #[serde(default)]
    #[schemars(length(max = MESSAGE_BYTES_MAX))]
    pub text: String,
    /// Takes back every account of them, whoever gave it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub remove: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AccountSaved {
    pub id: String,
    pub by: String,
    pub devices: Vec<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removed: bool,
    /// Those of `devices` who have a mayday open. They count as accounted for only once it is cleared.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub maydays: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Accounted {
    pub device: String,
    /// The unit or leader who said so.
    pub by: String,
    pub text: String,
    /// Null if this node can't know.
    pub age_ms: Option<u64>,
}

/// The first of these that holds is given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum WhyNotSafe {
    Mayday,
    Unable,
    LacksOrder,
    /// Its radio is out of contact.
    Silent,
    /// Its last position is in the order's area.
    Inside,
    NoAnswer,
    /// It has accepted the order.
    OnTheWay,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct NotSafe {
    pub device: String,
    pub why: WhyNotSafe,
    /// Since its radio was last heard. Null while it is in contact, or if this node can't know.
    pub silent_ms: Option<u64>,
    /// This and the next two come with `last_seen=true`, where this node knows them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crew: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position_age_ms: Option<u64>,
}

/// The bare answer goes ahead, so the rest may be missing for up to a minute.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct SafeAnswer {
    pub device: String,
    pub text: String,
    pub people: Option<u32>,
    /// Where it was given. Null if the radio had no position from the minute before.
    pub position: Option<Position>,
    /// Null if this node can't know.
    pub age_ms: Option<u64>,
}
