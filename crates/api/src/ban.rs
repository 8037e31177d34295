//! The certificates that a node's TAK gateway has revoked. Other nodes keep them too, so that no restore lets a handset in again.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Doubt;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Ban {
    /// Its fingerprint, as 32 hexadecimal digits.
    pub certificate: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Bans {
    /// The fingerprints that this node has banned, or a radio that it replaces.
    pub certificates: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}
