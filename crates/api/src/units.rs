//! The tree of units, and changes to it. Only a command post makes them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Doubt;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUnit {
    pub unit: String,
    pub parent: Option<String>,
    /// `strike` or `crew`, for one that works directly for a higher unit. By default it is of the tier below its parent's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tier: Option<String>,
    /// It is a relay for an aircraft, a drone or a hilltop, with no members. It takes no parent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeater: bool,
    /// Where its relay is dialled, such as `192.0.2.7:17000`. Several have commas between them.
    pub address: Option<String>,
    /// The rate of its uplink, if that is not the radios'.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kbps: Option<f64>,
    /// The unit exists, and is to have a new relay in place of its present one. It takes no parent.
    #[serde(default)]
    pub replace: bool,
    /// With `replace`: of what its earlier relays have signed, only what this post knows of is to count. The unit may then be retired.
    #[serde(default)]
    pub stolen: bool,
    /// With `stolen`: the reply waits about 5 s for a division to save the change, and has the doubt `only_here` if none has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub confirm: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnitAdded {
    pub unit: String,
    pub tier: String,
    pub parent: String,
    /// A secret: the text of the new relay's `node.key`.
    pub key: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

/// What is left out stays as it is.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct UnitChange {
    /// A unit of the same tier as its present parent.
    pub parent: Option<String>,
    /// That parent may be of any higher tier, as the unit is to work directly for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub direct: bool,
    /// Where its relay is dialled from now on.
    pub address: Option<String>,
    /// The rate of its uplink from now on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kbps: Option<f64>,
    /// All the radios, up to four, whose holders may give its orders from now on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaders: Option<Vec<String>>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// Its radios are switched off already, so no evacuation is to wait for them.
    #[serde(default)]
    pub gone: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnitRetired {
    pub unit: String,
    /// The unit, and those that were below it.
    pub units: Vec<String>,
    /// The devices that it takes. Any other that turns out to be there stays on the roster.
    pub devices: Vec<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Unit {
    pub name: String,
    /// `ic`, `division`, `strike`, `crew` or `repeater`.
    pub tier: String,
    /// Null for a command post.
    pub parent: Option<String>,
    /// For a unit that was added, the code that the ids of its orders start with. It serves as a name too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<String>,
    /// If its first relay has been replaced, the start of the public key of each that may serve now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// Where it is dialled, if a post has said so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// The rate of its uplink, if it has one of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kbps: Option<f64>,
    /// The radios whose holders may give its orders.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaders: Vec<String>,
    /// Until it is known to have saved its move, the other parents whose evacuations bind it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_under: Vec<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Units {
    /// From the top down. Those that are retired are left out.
    pub units: Vec<Unit>,
    /// For each retired crew that may still be on the ground, the radios that are awaited. The key names that crew alone,
    /// even if its name has been given again.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub lingering: std::collections::BTreeMap<String, Vec<String>>,
    /// Whether this node may lack changes that were made before it started.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}
