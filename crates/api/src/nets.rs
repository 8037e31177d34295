//! What a node's status says of its radios on shared channels.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Status;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct NetStatus {
    /// Whose net it is: `parent`, `own` or `standby`.
    pub role: String,
    /// The unit that heads the net on which this radio belongs.
    pub head: String,
    /// What the roster calls that net's channel.
    pub channel: Option<String>,
    /// The neighbours whose links on this radio are up.
    pub heard: Vec<String>,
    /// Of its modem, if one is given.
    pub address: Option<String>,
    /// Whether that modem is open.
    pub connected: bool,
    /// The share of the last 10 s or so that went to frames which this radio sent or got. Lost frames and voice take more.
    pub busy: f64,
}

impl Status {
    /// The channel that a device's radio belongs on, if it is now in this crew.
    pub fn channel_in(&self, crew: &str) -> Option<&str> {
        self.nets.iter().find(|net| net.head == crew)?.channel.as_deref()
    }
}
