//! What is wrong with a unit's radios, for the check before a shift.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// These also go on the air by their place, so a new one goes last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// A device that has not been heard in the last minute, or a relay to which there is no path.
    Absent,
    /// Its program has another wire format, by its own account.
    WireFormat,
    Modem,
    Alarm,
    DiskFailing,
    DiskFilling,
    PoorLink,
    LowBattery,
    NoFix,
    /// A unit with more faults below it than it passes up.
    Unlisted,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Fault {
    /// A device, or a unit whose relay has the fault.
    pub name: String,
    /// The unit that it is in. A command post has none.
    pub unit: Option<String>,
    pub fault: FaultKind,
    /// For a person. Show it whatever `fault` is.
    pub text: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Health {
    pub unit: String,
    /// How many devices were checked.
    pub devices: u64,
    /// By kind, and then by name.
    pub faults: Vec<Fault>,
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
}
