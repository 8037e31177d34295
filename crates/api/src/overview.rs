//! Reads that give a display all that it shows of a large unit in a few calls.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Command, Doubt, Partial, Summary};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Summaries {
    /// The unit's, then those of the units directly below it.
    pub summaries: Vec<Summary>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnitRow {
    pub name: String,
    pub tier: String,
    /// Its parent's place in the list, which comes before its own. Null for the first.
    pub parent: Option<u32>,
}

/// The same place in each list belongs to one device.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct DeviceColumns {
    pub name: Vec<String>,
    /// Its crew's place in `units`.
    pub crew: Vec<u32>,
    pub present: Vec<bool>,
    /// Null if it has never reported a position.
    pub lat: Vec<Option<f64>>,
    pub lon: Vec<Option<f64>>,
    /// Of the position; null if there is none, or this node can't know.
    pub age_ms: Vec<Option<u64>>,
    /// Empty if the roster gives it none.
    #[serde(default)]
    pub kind: Vec<String>,
    /// Not a column, but the places of those who are off shift.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub off_shift: Vec<u32>,
}

/// A unit's tree, its roster and its positions.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Whereabouts {
    /// The unit, and all units below it.
    pub units: Vec<UnitRow>,
    pub devices: DeviceColumns,
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// A command with the counts of its roll call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Tally {
    #[serde(flatten)]
    pub command: Command,
    /// Since it was issued; null if this node can't know.
    pub age_ms: Option<u64>,
    /// Whether its place is a guess: it stands, and may be older than a standing one of its issuer that is listed as older.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unordered: bool,
    /// As it was issued with; null if it stands until it is cancelled.
    pub expires_s: Option<u32>,
    /// If it is a notice that clears a mayday, that mayday's id.
    pub clears: Option<String>,
    pub applied: u64,
    pub accepted: u64,
    pub unable: u64,
    /// This and the next two are for an evacuation, as in its roll call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safe: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accounted: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_safe: Option<u64>,
    /// On a device, that it has taken back its holder's `safe`, as it has since moved inside the order's area.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withdrawn: bool,
    pub pending: u64,
    pub left: u64,
    /// For an area, how many say that they are outside it. They are in no other count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outside: Option<u64>,
    /// How many of its targets have been revoked. They count as applied or left too.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub released: u64,
    /// How many devices may have been targets, and have moved away. They are in no other count.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub maybe_left: u64,
    /// How many have joined its target, perhaps after it expired. They are in no other count.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub maybe_targets: u64,
    /// On a device that has answered, a number that rises by 2 each time that its holder answers again. It also rises when the
    /// device overrules the answer of a lost disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer_version: Option<u32>,
    /// On a device that has answered this order or another of its routes, a text that changes with each answer. An answer's `given`
    /// takes it as `seen`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer_mark: Option<String>,
    /// As in a roll call.
    #[serde(default)]
    pub targets_age_ms: Option<u64>,
    /// Why the counts may not be those of the whole roll call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Tallies {
    /// 200 at most: standing evacuations, standing reassignments, then all others, each newest first. One issuer's are in its own order.
    /// If they don't all fit, each kind and state keeps its newest.
    pub tallies: Vec<Tally>,
    /// On a unit that has been moved, the evacuations of its former chains that it holds as standing, and no longer lists. It
    /// may never hear of their ends.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<Command>,
    /// On a device, the time since this start was last told to go on or off shift. Like an `answer_version`, it lets a client
    /// tell whether a word that has waited is still its holder's last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duty_age_ms: Option<u64>,
    /// On a device, a number that changes whenever it is told to go on or off shift. It outlasts a restart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duty_version: Option<u32>,
    /// How many `tallies` there are without their limit.
    pub total: u64,
    /// How many of those stand.
    #[serde(default)]
    pub standing: u64,
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// Why it may lack something, even if it is not stale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}
