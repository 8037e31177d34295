//! Who is safe from an evacuation, and who is not.

use std::collections::BTreeMap;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{MESSAGE_BYTES_MAX, Position, TARGETS_MAX};

/// The largest head count that one answer may give.
pub const PEOPLE_MAX: u32 = 10_000;

/// When and where an answer was given, and what its giver had seen. It may differ between the tries of one `Idempotency-Key`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Given {
    /// When it was given at the earliest, by the `uptime_ms` of the node's status. It is negative before the node started, and null
    /// if it is unknown.
    pub earliest_ms: Option<i64>,
    /// When it was given at the latest, if that is known to be before now.
    pub latest_ms: Option<i64>,
    /// Whether it is known to have waited, as any second try has. If not, it counts as new for 2 s from `earliest_ms`.
    pub waited: bool,
    /// Where it was given, which matters to a `safe` that has waited.
    pub position: Option<Position>,
    /// The order's `answer_mark`, as it was known before the answer was given.
    pub seen: Option<String>,
    /// The keys of the same giver's earlier answers, which may have been saved unknown to it.
    #[schemars(length(max = Given::FOLLOWS_MAX))]
    pub follows: Vec<String>,
}

impl Given {
    pub const FOLLOWS_MAX: usize = 16;

    /// By a status that was asked for when the answer was `least_age` old or more, and that came when it was `most_age` old or less.
    pub fn dated(uptime_ms: u64, least_age: Duration, most_age: Option<Duration>) -> Self {
        let before = |age: Duration| uptime_ms as i64 - age.as_millis() as i64;
        Self { earliest_ms: most_age.map(before), latest_ms: Some(before(least_age)), ..Self::default() }
    }
}

/// A unit's statement that some of an evacuation's targets are safe, as when their radios have died.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAccount {
    /// Devices that the order is for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schemars(length(max = TARGETS_MAX))]
    pub names: Vec<String>,
    /// Also every target of this kind that is under this unit. It is for a kind that no one carries, such as `drone`, so it
    /// leaves out any on which a person has answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<String>,
    /// How it is known, such as "by voice".
    #[serde(default)]
    #[schemars(length(max = MESSAGE_BYTES_MAX))]
    pub text: String,
    /// Takes back every account of them, whoever gave it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub remove: bool,
    /// Those whom its giver has seen to be unable, each with the reason that the roll call gave, or an empty one. With this, the
    /// account is refused as `overtaken` if it would cover any other `unable`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen_unable: Option<BTreeMap<String, String>>,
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
    /// Those of `devices` who had answered `unable`, with their reasons. The account covers that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unable: BTreeMap<String, String>,
    /// Those of the `kind` who are not in `devices`, as a person has answered on them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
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
