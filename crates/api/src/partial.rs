//! How far a reply sees.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Why a reply may lack something, even if it is not `stale`. Only a reply that is neither shows that there is nothing more.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Partial {
    /// This node holds only a part of what was asked for. That unit holds it all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub whole_on: Option<String>,
    /// The units that could add to the reply, and to which this node has no path. Each stands for those behind it too.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub out_of_reach: Vec<String>,
    /// The nearest such units that are in reach, but from which more may yet come that an outage held back.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub behind: Vec<String>,
    /// How many of the devices that could add to it are out of contact. One whose link has just failed may still be `present`.
    pub absent: u64,
}

impl Partial {
    /// For a digest. Its own encoding leaves the empty ones out, and so can't tell one list from another.
    pub fn fields(&self) -> impl Serialize {
        let Self { whole_on, out_of_reach, behind, absent } = self;
        (whole_on, out_of_reach, behind, absent)
    }

    /// `None` if it gives no reason.
    pub fn if_any(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }
}
