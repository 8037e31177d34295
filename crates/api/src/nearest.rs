//! The nearest help.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Partial, Position, Stale};

/// The most devices that may be asked for, and how many are given otherwise.
pub const NEAREST_MAX: u32 = 1_000;
pub const NEAREST_DEFAULT: u32 = 10;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NearestQuery {
    /// Without it, any device will do.
    pub capability: Option<String>,
    #[schemars(range(min = -90, max = 90))]
    pub lat: f64,
    #[schemars(range(min = -180, max = 180))]
    pub lon: f64,
    #[schemars(range(min = 1, max = NEAREST_MAX))]
    pub limit: Option<u32>,
    pub stale: Option<Stale>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Nearby {
    pub device: String,
    pub crew: String,
    pub present: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub off_shift: bool,
    /// In a straight line, to its last position.
    pub distance_m: u32,
    /// From the point to the device, clockwise from true north.
    pub bearing_deg: u16,
    pub position: Position,
    /// Of that position; null if this node can't know.
    pub age_ms: Option<u64>,
    /// Of the capability, if one was asked for.
    pub amount: Option<i64>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Nearest {
    /// The unit that was searched, which is the node itself or a device's crew. Someone outside it may be nearer.
    pub unit: String,
    /// Nearest first.
    pub devices: Vec<Nearby>,
    /// How many more have the capability, and no position that this node knows of.
    pub unlocated: u64,
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// It names the units that are out of reach. It has `whole_on` on a device that works directly for a higher unit, which searches
    /// only the others who do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
}
