//! The one way in which a reply says what its node can't know.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Event;

/// Two histories look the same to the node, so it has taken the safe side. A client shows `text` whatever the `code` is.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
pub struct Doubt {
    /// Which doubt it is, for programs. A later release may have more.
    pub code: String,
    /// Whole sentences for a person: what is in doubt, and what to do.
    pub text: String,
    /// The devices, units or ids that it concerns, besides the reply or row that has it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
}

impl Doubt {
    /// The code on a range whose `worst` may be that of an earlier event.
    pub const WORST_IS_BOUND: &str = "worst_is_bound";
    /// The code on a picture in which some crews are empty only as far as the node knows. It names them.
    pub const MAYBE_MANNED: &str = "maybe_manned";
    /// The code on the status of a device whose alarm's program is missing, has failed or has hung.
    pub const ALARM_FAILING: &str = "alarm_failing";

    pub fn new(code: &str, text: impl Into<String>) -> Self {
        Self { code: code.to_owned(), text: text.into(), names: Vec::new() }
    }

    /// For a change that shuts a key out, and that no other machine has said it has saved.
    pub fn only_here(change: &str) -> Self {
        let text = format!(
            "CUT OFF: no division has confirmed {change}, so it may be on this post's disk alone. If that disk is lost first, make \
             the change again."
        );
        Self::new("only_here", text)
    }

    pub fn about(self, names: impl IntoIterator<Item = String>) -> Self {
        Self { names: names.into_iter().collect(), ..self }
    }
}

impl Event {
    pub fn is_worst_a_bound(&self) -> bool {
        self.doubts.iter().any(|doubt| doubt.code == Doubt::WORST_IS_BOUND)
    }
}
