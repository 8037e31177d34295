//! A text from one node to a unit above it. It is not an order.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The longest text of a message, or of an answer's reason, in bytes of UTF-8.
pub const MESSAGE_BYTES_MAX: usize = 200;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMessage {
    /// A unit above this node. From a device to its crew, its strike team or the unit that it works directly for, it also goes to each
    /// device there.
    pub to: String,
    #[schemars(length(min = 1, max = MESSAGE_BYTES_MAX))]
    pub text: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Message {
    pub id: String,
    pub from: String,
    pub to: String,
    pub text: String,
    /// Null if this node can't know.
    pub age_ms: Option<u64>,
    /// Whether the node of `to` has saved it. Only the sender and the units above it know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub received: Option<bool>,
    /// Likewise, if it goes to each device of `to`: those there now that have yet to save it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending: Option<Vec<String>>,
    /// Whether it goes to the devices that work directly for `to`, and not to all of its units. A device's message to `ic` goes to no
    /// division.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub direct_only: bool,
    /// Whether `pending` may lack some, as this node's roster of `to` is stale, `to` is in another division, or it is `partial`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
    /// The crews of `to` that may have a newcomer of whom this node has not heard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<crate::Partial>,
}

impl Message {
    /// Whether all whom it is for are known to have it.
    pub fn is_delivered(&self) -> bool {
        self.received == Some(true) && self.pending.as_ref().is_none_or(Vec::is_empty) && !self.stale
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Messages {
    /// In the order in which this node learned them.
    pub messages: Vec<Message>,
    pub next: String,
    /// Whether the node holds more after `next`. A page may be empty and still have more.
    pub more: bool,
    /// Whether `after` was of messages that this disk never had, so that the page starts at the oldest.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rewound: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<crate::Doubt>,
}
