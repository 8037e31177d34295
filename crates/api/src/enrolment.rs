//! Changes to the roster of a running incident. Only `ic` makes them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Capabilities;

/// What is left out is taken from the radio that last had the name.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDevice {
    pub device: String,
    pub crew: Option<String>,
    /// Such as `engine` or `drone`.
    pub kind: Option<String>,
    pub capabilities: Option<Capabilities>,
    /// Take the name from the radio that has it, and shut that one out.
    #[serde(default)]
    pub replace: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Enrolled {
    pub device: String,
    pub crew: String,
    /// Whether another radio had the name.
    pub replaced: bool,
    /// A secret: the text of the new radio's `node.key`.
    pub key: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub device: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Revoked {
    pub device: String,
}
