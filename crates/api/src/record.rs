//! The record: who was told what, and when.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A line must pass every filter that is given. Lines about the record itself pass all but those of time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RecordQuery {
    /// This unit, and each unit and device that has ever been in it.
    pub unit: Option<String>,
    /// Each radio that has had this name.
    pub device: Option<String>,
    /// This order or mayday.
    pub id: Option<String>,
    /// From this time on, such as `2027-08-14T15:30Z`, `2027-08-14 08:30-07:00` or `2027-08-14`. Without an offset it is in UTC.
    pub from: Option<String>,
    /// Before this time. A date alone includes that whole day.
    pub to: Option<String>,
    /// The `next` of an earlier page of the same query.
    pub after: Option<String>,
    /// For `GET /v1/record`.
    pub format: Option<RecordFormat>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum RecordFormat {
    #[default]
    Csv,
    /// JSON Lines.
    #[serde(alias = "json")]
    Jsonl,
}

/// A filter may leave a page empty though more follow.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RecordPage {
    pub lines: Vec<RecordLine>,
    /// Null on the last page.
    pub next: Option<String>,
    /// The random name of the node's present start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RecordLine {
    /// The node's wall clock when it learned this, in UTC.
    pub time: String,
    pub what: Recorded,
    /// An order's or a mayday's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    /// Who gave the order or made the change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    /// The kind of an order, or the cause of a gap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<String>,
    /// The crew or parent that a move, a reassignment or an addition leads to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_s: Option<u32>,
    /// The random name of the node's start.
    pub start: String,
    /// Since that start, by a clock that never jumps.
    pub ms: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Recorded {
    Order,
    /// The polygon of the order before it.
    Area,
    /// The point that the evacuation before it is to make for.
    Zone,
    /// The order before it was given by this leader.
    OrderedBy,
    /// A post named the unit's leaders.
    Leaders,
    /// An evacuation's route was changed. The text is the id of the order that replaced it.
    Replaced,
    Outside,
    Targeted,
    MaybeTargeted,
    NotTargeted,
    Received,
    ShownUnsaved,
    Accepted,
    Unable,
    Safe,
    /// What came with an earlier `safe` line's answer.
    SafeDetails,
    SafeWithdrawn,
    Accounted,
    AccountRemoved,
    Overruled,
    Cancelled,
    CancellationReceived,
    Shown,
    CancellationShown,
    Mayday,
    Cleared,
    Message,
    Moved,
    Enrolled,
    Revoked,
    Released,
    UnitAdded,
    UnitMoved,
    UnitAddress,
    UnitRate,
    UnitRetired,
    RelayReplaced,
    RelayDistrusted,
    Voided,
    Contact,
    ContactLost,
    /// The wall clock has jumped.
    Clock,
    /// Lines are missing before this one, or may be.
    #[default]
    Gap,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Archiving {
    /// The caller has a copy of the lines before this time, which is over a day ago.
    pub to: String,
    /// It also has those from this time on. Only those over a day ahead count, which a wrong clock has dated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// The `start` of a page that was read before the copy began. Another start refuses, as it may have lines that the copy lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Archived {
    /// The time of the last line that this call has dropped, if any. Lines go in blocks, so some before `to` stay.
    pub through: Option<String>,
}
