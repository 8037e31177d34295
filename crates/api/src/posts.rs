//! Command posts. Only a *warrant*, which the holder of `authority.key` signs, adds, replaces or revokes one.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Warrant {
    /// As `echelon post` makes it. It holds no secret.
    pub warrant: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DeedsQuery {
    /// Which of the post's relays: 0 is the present one, and 1 the one before it.
    #[serde(default)]
    pub back: u32,
}

/// All that one relay of a post has signed, as far as this node holds it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Deeds {
    pub post: String,
    /// The relay's. The first has 0.
    pub serial: u32,
    /// Those of unknown age, and then the others by `age_ms` from the oldest on.
    pub deeds: Vec<Deed>,
    pub stale: bool,
    pub unheard: Vec<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Deed {
    pub id: String,
    pub what: String,
    /// The most that it can be.
    pub age_ms: Option<u64>,
    /// The least. Two deeds whose ages overlap may have been made in either order.
    pub min_age_ms: u64,
    /// For a move, the unit and the parent that it had.
    pub moved: Option<[String; 2]>,
    /// What a revocation needs to keep it valid.
    pub record: String,
}

impl Deed {
    pub fn is_surely_before(&self, other: &Self) -> bool {
        other.age_ms.is_some_and(|age| self.min_age_ms > age)
    }
}
