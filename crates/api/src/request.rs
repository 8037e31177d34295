//! What clients ask.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Area, Ban, Clearing, MaydaysQuery, NewDevice, NewUnit, Retirement, Revocation, UnitChange};

use crate::{KIND_BYTES_MAX, PAGE_EVENTS_MAX, TARGETS_MAX, TEXT_BYTES_MAX, WAIT_S_MAX};

/// One call. `key` is the `Idempotency-Key` header. Disks keep hashes of keyed calls, so a new variant goes last.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// `GET /v1/status`
    Status,
    /// `POST /v1/events`
    Emit { event: NewEvent, key: Option<String> },
    /// `GET /v1/events`
    Events(EventsQuery),
    /// `PUT /v1/capabilities`
    SetCapabilities(Capabilities),
    /// `PUT /v1/placement`
    Place(Placement),
    /// `GET /v1/roster`
    Roster(UnitQuery),
    /// `GET /v1/positions`
    Positions(UnitQuery),
    /// `GET /v1/summary`
    Summary(UnitQuery),
    /// `POST /v1/commands`
    Issue { command: NewCommand, key: Option<String> },
    /// `POST /v1/commands/{id}/cancel`
    Cancel { id: String, key: Option<String> },
    /// `GET /v1/commands`
    Commands(CommandsQuery),
    /// `GET /v1/commands/{id}`
    RollCall { id: String, query: RollCallQuery },
    /// `GET /v1/inbox`
    Inbox(CursorQuery),
    /// `POST /v1/commands/{id}/reply`
    Answer { id: String, answer: NewAnswer, key: Option<String> },
    /// What drives `GET /v1/stream`: how often each part of the node's picture has changed.
    Revisions(CursorQuery),
    /// `GET /v1/maydays`
    Maydays(MaydaysQuery),
    /// `POST /v1/maydays/{id}/clear`
    ClearMayday { id: String, clearing: Clearing, key: Option<String> },
    /// `GET /v1/summaries`
    Summaries(UnitQuery),
    /// `GET /v1/whereabouts`
    Whereabouts(UnitQuery),
    /// `GET /v1/tallies`
    Tallies(CommandsQuery),
    /// `POST /v1/enrolments`
    Enrol { device: NewDevice, key: Option<String> },
    /// `POST /v1/revocations`
    Revoke { revocation: Revocation, key: Option<String> },
    /// `POST /v1/bans`
    Ban(Ban),
    /// `GET /v1/bans`
    Bans,
    /// `POST /v1/units`
    AddUnit { unit: NewUnit, key: Option<String> },
    /// `PUT /v1/units/{name}`
    ChangeUnit { name: String, change: UnitChange, key: Option<String> },
    /// `DELETE /v1/units/{name}`
    RetireUnit { name: String, retirement: Retirement, key: Option<String> },
    /// `GET /v1/units`
    Units,
    /// `POST /v1/warrants`
    Warrant(crate::Warrant),
    /// `GET /v1/units/{name}/deeds`
    Deeds { name: String, query: crate::DeedsQuery },
    /// `GET /v1/record/lines`
    Record(crate::RecordQuery),
    /// `POST /v1/commands/preview`
    Preview(NewCommand),
    /// `POST /v1/messages`
    Say { message: crate::NewMessage, key: Option<String> },
    /// `GET /v1/messages`
    Messages(CursorQuery),
    /// `GET /v1/messages/{id}`
    Message { id: String },
    /// `GET /v1/nearest`
    Nearest(crate::NearestQuery),
    /// `DELETE /v1/record`
    Archive(crate::Archiving),
    /// `PUT /v1/duty`
    SetDuty(Duty),
    /// `POST /v1/commands/{id}/accounted`
    Account { id: String, account: crate::NewAccount, key: Option<String> },
    /// `GET /v1/health`
    Health(UnitQuery),
}

pub type Capabilities = BTreeMap<String, i64>;
pub type Readings = BTreeMap<String, f64>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum EventClass {
    Telemetry,
    Critical,
}

/// Degrees, kept to 0.00001.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Position {
    #[schemars(range(min = -90, max = 90))]
    pub lat: f64,
    #[schemars(range(min = -180, max = 180))]
    pub lon: f64,
}

/// JSON has no number that differs from itself.
impl Eq for Position {}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewEvent {
    pub class: EventClass,
    pub position: Option<Position>,
    /// How far out the position may be, in metres. An order to an area spares the device only beyond that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error_m: Option<f64>,
    /// Whether the position was placed by hand, or may not be a receiver's. It can then bind the device to an area, but not spare it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub estimated: bool,
    /// Any name for what gives the position, if that may be apart from the radio, as a handset may. A mayday that has one follows
    /// only the positions with the same name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// When it was measured at the earliest, by the `uptime_ms` of the node's status, or 0 if that is unknown. The position's
    /// age is unknown unless this is within 10 s of its saving. Without it, it counts as new. A critical event is dated by its saving.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uptime_ms: Option<u64>,
    /// When it was measured at the latest, if that is not `uptime_ms`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_uptime_ms: Option<u64>,
    #[serde(default)]
    pub readings: Readings,
    #[schemars(length(max = KIND_BYTES_MAX))]
    pub kind: Option<String>,
    #[schemars(length(max = TEXT_BYTES_MAX))]
    pub text: Option<String>,
}

impl NewEvent {
    /// Why the position of a named source is left out, while the radio's own mayday follows the radio's own fixes.
    pub const POSITION_IS_KEPT: &str = "the radio has a mayday open at a position of its own";

    /// One that says nothing.
    pub fn new(class: EventClass) -> Self {
        Self {
            class,
            position: None,
            error_m: None,
            estimated: false,
            source: None,
            uptime_ms: None,
            latest_uptime_ms: None,
            readings: Readings::new(),
            kind: None,
            text: None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    pub crew: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Duty {
    /// False for off shift. Such a device still gets orders, and is awaited like any other.
    pub on: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum CommandKind {
    Evacuate,
    Reassign,
    Notice,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCommand {
    pub kind: CommandKind,
    /// With an `area`, it is the issuer by default.
    #[serde(default, skip_serializing_if = "String::is_empty", deserialize_with = "given_target")]
    #[schemars(length(min = 1))]
    pub target: String,
    /// Units and devices, in place of `target`.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "given_targets")]
    #[schemars(length(min = 1, max = TARGETS_MAX))]
    pub targets: Vec<String>,
    /// It then binds only those of the target's devices that are in this, or can't tell.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "given_area")]
    #[schemars(with = "Area")]
    pub area: Option<Area>,
    /// For an evacuation, the order whose route it changes, or several rival routes of one evacuation. It is then for those whom
    /// that order binds, and takes no `target`, `targets` or `area`.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "given_replaces")]
    #[schemars(with = "OneOrMore")]
    pub replaces: Vec<String>,
    /// For an evacuation, the point to make for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<Position>,
    #[serde(default)]
    #[schemars(length(max = TEXT_BYTES_MAX))]
    pub text: String,
    /// The crew to join, for `reassign`.
    pub to: Option<String>,
    /// Without it, the command stands until cancelled.
    #[schemars(range(min = 1, max = u32::MAX))]
    pub expires_s: Option<u32>,
}

/// Leaving out a field that narrows an order widens that order. So a null or empty one, as from a lookup that found
/// nothing, must not pass for one that was left out.
fn given<T: Default + PartialEq, E: serde::de::Error>(value: T, fault: &str) -> Result<T, E> {
    let refusal = || E::custom(format!("{fault}, so no order was given; fill it in, or leave the field out"));
    if value == T::default() { Err(refusal()) } else { Ok(value) }
}

fn given_target<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    given(String::deserialize(from)?, "`target` is empty")
}

fn given_targets<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    given(Vec::deserialize(from)?, "`targets` is empty")
}

fn given_area<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Area>, D::Error> {
    given(Option::deserialize(from)?, "the area is null")
}

#[derive(Deserialize, JsonSchema)]
#[serde(untagged, expecting = "`replaces` must be an order's id, or a list of them")]
enum OneOrMore {
    One(String),
    More(Vec<String>),
}

fn given_replaces<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    match OneOrMore::deserialize(from)? {
        OneOrMore::One(id) => given(id, "`replaces` is empty").map(|id| vec![id]),
        OneOrMore::More(ids) => given(ids, "`replaces` is empty"),
    }
}

impl NewCommand {
    /// One that stands until it is cancelled.
    pub fn new(kind: CommandKind, target: impl Into<String>, text: impl Into<String>) -> Self {
        let (target, text) = (target.into(), text.into());
        Self {
            kind,
            target,
            targets: Vec::new(),
            area: None,
            replaces: Vec::new(),
            zone: None,
            text,
            to: None,
            expires_s: None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Answer {
    Accepted,
    Unable,
    /// For an evacuation. It implies `accepted`.
    Safe,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAnswer {
    pub reply: Answer,
    /// Why, or where. It replaces any earlier answer's reason.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(length(max = crate::MESSAGE_BYTES_MAX))]
    pub text: Option<String>,
    /// With `safe`, how many people are there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(range(min = 1, max = crate::PEOPLE_MAX))]
    pub people: Option<u32>,
    /// With this, the answer is refused as `overtaken` if it would undo what was said later. Without it, it counts as new.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given: Option<crate::Given>,
}

impl From<Answer> for NewAnswer {
    fn from(reply: Answer) -> Self {
        Self { reply, text: None, people: None, given: None }
    }
}

/// `stale=ok`: answer with what the node has, even while it is catching up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Stale {
    Ok,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct UnitQuery {
    /// By default the node itself, or a device's crew.
    pub unit: Option<String>,
    pub stale: Option<Stale>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum StateFilter {
    #[default]
    Standing,
    All,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CommandsQuery {
    pub unit: Option<String>,
    pub state: Option<StateFilter>,
    pub stale: Option<Stale>,
}

/// Entries come in the order in which this node learned them.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EventsQuery {
    pub class: Option<EventClass>,
    pub origin: Option<String>,
    /// The `next` of an earlier reply to the same query.
    pub after: Option<String>,
    /// Seconds to hold the read while there is nothing to return.
    #[schemars(range(min = 0, max = WAIT_S_MAX))]
    pub wait: Option<f64>,
    /// About the most entries to return; 1,000 by default, and 10,000 at most.
    #[schemars(range(min = 1, max = PAGE_EVENTS_MAX))]
    pub limit: Option<u32>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CursorQuery {
    pub after: Option<String>,
    #[schemars(range(min = 0, max = WAIT_S_MAX))]
    pub wait: Option<f64>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RollCallQuery {
    /// Seconds to hold the read until the roll call differs from that of `after`. Without `after`, until
    /// it next changes, unless no one is pending.
    #[schemars(range(min = 0, max = WAIT_S_MAX))]
    pub wait: Option<f64>,
    pub after: Option<String>,
    /// Also list those who applied, accepted and are safe.
    pub names: Option<bool>,
    /// Also say where the unable, left, pending and not safe were last seen.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_seen: Option<bool>,
    /// On a leader's radio: give the radio's own part, and don't ask the relay for the unit's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own: Option<bool>,
    /// On a leader's radio, if the roll call has the doubt `abridged`: the name from which it gives positions, ages and words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// With `false`, an evacuation's roll call leaves out who is safe and who is not, and no read waits for a change in that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safety: Option<bool>,
    pub stale: Option<Stale>,
}
