//! Changes to the roster of a running incident. Only `ic` makes them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Capabilities, Doubt};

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

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Enrolled {
    pub device: String,
    pub crew: String,
    /// Whether another radio had the name.
    pub replaced: bool,
    /// A secret: the text of the new radio's `node.key`.
    pub key: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

impl Enrolled {
    /// For a repeat, from a node that has not heard these units since it started. It may be on an old disk.
    pub fn doubt_key(&mut self, unheard: Vec<String>) {
        let text = format!(
            "{} has not been heard since this node started. If this node has been restored from a backup, {} may have been \
             replaced or revoked since this key was made. The radio will then say that it is revoked.",
            unheard.join(", "),
            self.device
        );
        self.doubts.extend((!unheard.is_empty()).then(|| Doubt::new("key_may_be_dead", text).about(unheard)));
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub device: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Revoked {
    pub device: String,
    /// No other node has confirmed that it has the revocation, so it may be lost with this node's disk. It holds, and goes
    /// out once there is a link. Revoking again tells whether it has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_here: bool,
}
