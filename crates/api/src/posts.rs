//! Command posts. Only a *warrant*, which the holder of `authority.key` signs, adds, replaces or revokes one.

use std::cmp::Reverse;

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
    /// The `next` of the page before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
}

/// A page of what one relay of a post has signed, as far as this node holds it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Deeds {
    pub post: String,
    /// The relay's. The first has 0.
    pub serial: u32,
    /// Those of unknown age, and then the others by `age_ms` from the oldest on.
    pub deeds: Vec<Deed>,
    pub stale: bool,
    pub unheard: Vec<String>,
    /// While there are more pages. The ages on all of them are as of the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
}

impl Deeds {
    /// Joins all the pages, each of which `read` gives.
    pub fn read_whole<E>(back: u32, mut read: impl FnMut(DeedsQuery) -> Result<Self, E>) -> Result<Self, E> {
        let mut whole = read(DeedsQuery { back, after: None })?;
        while whole.next.is_some() {
            let page = read(DeedsQuery { back, after: whole.next })?;
            whole.deeds.extend(page.deeds);
            whole.next = page.next;
            if page.stale {
                (whole.stale, whole.unheard) = (true, page.unheard);
            }
        }
        Ok(whole.sorted())
    }

    #[must_use]
    pub fn sorted(mut self) -> Self {
        self.deeds.sort_by_key(|deed| (deed.age_ms.map(Reverse), Reverse(deed.min_age_ms)));
        self
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Deed {
    pub id: String,
    pub what: String,
    /// The most that it can be.
    pub age_ms: Option<u64>,
    /// The least. Two deeds whose ages overlap may have been made in either order.
    pub min_age_ms: u64,
    /// This post has had it for at least so long. Any more of its age is its signer's word.
    #[serde(default)]
    pub held_ms: u64,
    /// For a move that no other signer's has superseded, the unit and the parent that it had.
    pub moved: Option<[String; 2]>,
    /// For a move, the deed that it took the place of, if that is listed too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier: Option<String>,
    /// It only fills a tier, and gives no one a key or a name. Honest radios may have been put there since, so a revocation keeps it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub harmless: bool,
    /// A revocation has kept it, and no later one can void it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub kept: bool,
    /// What a revocation needs to keep it valid.
    pub record: String,
}

impl Deed {
    /// Even if a thief made this one, and gave it a false age.
    pub fn is_surely_before(&self, other: &Self) -> bool {
        other.age_ms.is_some_and(|age| self.held_ms > age)
    }

    /// That is true of an honest one.
    pub fn is_dated_before(&self, other: &Self) -> bool {
        other.age_ms.is_some_and(|age| self.min_age_ms > age)
    }
}
