//! What nodes answer.

use std::collections::BTreeMap;

use schemars::{JsonSchema, Schema, json_schema};
use serde::{Deserialize, Serialize};

use crate::{
    Answer, Area, Capabilities, Cleared, CommandKind, Doubt, Enrolled, EventClass, Maydays, NetStatus, Partial,
    Placement, Position, Readings, Revoked, Summaries, Tallies, Whereabouts,
};

/// The answer to a [`Request`](crate::Request). Over HTTP, the body is the value inside.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "a reply is moved a few times, and never stored in bulk")]
pub enum Reply {
    Status(Status),
    Emitted(Emitted),
    Events(Events),
    Capabilities(Capabilities),
    Placed(Placement),
    Roster(Roster),
    Positions(Positions),
    Summary(Summary),
    Issued(Issued),
    Cancelled(Command),
    Commands(Commands),
    RollCall(RollCall),
    Inbox(Inbox),
    Answered(Answered),
    Revisions(Revisions),
    Maydays(Maydays),
    Cleared(Cleared),
    Summaries(Summaries),
    Whereabouts(Whereabouts),
    Tallies(Tallies),
    Enrolled(Enrolled),
    Revoked(Revoked),
    Banned(crate::Ban),
    Bans(crate::Bans),
    UnitAdded(crate::UnitAdded),
    Unit(crate::Unit),
    UnitRetired(crate::UnitRetired),
    Units(crate::Units),
    Warranted(crate::Unit),
    Deeds(crate::Deeds),
    Preview(crate::Preview),
    Nearest(crate::Nearest),
    Duty(crate::Duty),
    Said(crate::Message),
    Messages(crate::Messages),
    Message(crate::Message),
    Record(crate::RecordPage),
    Archived(crate::Archived),
    Accounted(crate::AccountSaved),
    Health(crate::Health),
}

fn is_false(flag: &bool) -> bool {
    !flag
}

/// Adds the `type` that serde writes into a tagged struct, which schemars leaves out.
pub(crate) fn tagged(name: &'static str) -> impl FnMut(&mut Schema) {
    move |schema| {
        let tag = json_schema!({"properties": {"type": {"const": name}}, "required": ["type"]});
        schema.insert("allOf".into(), vec![tag].into());
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    CatchingUp,
    Ready,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub node: String,
    pub tier: String,
    pub parent: Option<String>,
    pub state: NodeState,
    /// Since the node started, with any time that its machine has slept.
    #[serde(default)]
    pub uptime_ms: u64,
    /// Covers the incident's keys, its tree and its catalogue. Only nodes that have the same one can link.
    #[serde(default)]
    pub fingerprint: String,
    /// The units above this node, from its parent to `ic`. With a deputy, `ic` counts as in reach here if either post is.
    #[serde(default)]
    pub chain: Vec<Superior>,
    /// With a deputy, both command posts. One that is out of reach is silent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub posts: Vec<Superior>,
    pub links: Vec<LinkStatus>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nets: Vec<NetStatus>,
    pub counters: BTreeMap<String, u64>,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// An alarm: the devices, at or below this node, whose identity runs on two radios at once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub clashes: Vec<String>,
    /// Whether this radio has been revoked or replaced. No one hears it, so it takes no writes.
    #[serde(default, skip_serializing_if = "is_false")]
    pub revoked: bool,
    /// Whether the disk has stalled, or refuses even maydays. Orders are shown all the same, but none is confirmed.
    #[serde(default, skip_serializing_if = "is_false")]
    pub cannot_save: bool,
    /// The mate, repeater or other unit's relay through which it reaches those above it, while it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub via: Option<String>,
    /// On a device that hears no crew of its own strike team, the crew that it is served through.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stranger: Option<String>,
    /// On a device that can't tell which of two moves came last, the crew that it has not taken. A placement settles it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maybe_crew: Option<String>,
    /// Likewise, the capabilities that it has not taken. Setting them settles it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maybe_capabilities: Option<Capabilities>,
    /// The units that a device's holder leads, the highest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leads: Vec<String>,
    /// The last writes that it has asked their relays for in this start, the newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub requests: Vec<crate::LeaderRequest>,
    /// Whether a device's holder has gone off shift.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub off_shift: bool,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Superior {
    pub unit: String,
    /// Whether this node has a path to it now.
    pub in_reach: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct LinkStatus {
    pub peer: String,
    pub up: bool,
    /// `parent`, `child` or `spare`, or `post` for the link between the two command posts.
    pub role: String,
    /// Since the peer was last heard.
    pub silent_ms: Option<u64>,
    pub rtt_ms: Option<u64>,
    /// The share of recent frames lost towards the peer.
    pub loss_out: f64,
    /// The share of recent frames lost from the peer.
    pub loss_in: f64,
    /// What was sent over the last 10 s or so, headers included.
    #[serde(default)]
    pub kbps_out: f64,
    /// What arrived in that time.
    #[serde(default)]
    pub kbps_in: f64,
    /// Air bytes, headers included.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// Each start of a device opens one log for each class. Numbers count from 1 in each log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Emitted {
    pub id: String,
    pub log: String,
    pub number: u64,
    /// Why each value that can't be true was left out of the event.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignored: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    pub id: String,
    pub origin: String,
    pub class: EventClass,
    pub log: String,
    pub first: u64,
    pub last: u64,
    /// Whether this is one event exactly as it was saved. Otherwise it is coarsened, and may be rounded.
    pub whole: bool,
    /// Of event `last`; null if this node can't know.
    pub age_ms: Option<u64>,
    pub position: Option<Position>,
    /// If coarsened, the newest of each as of `last`.
    pub readings: Readings,
    /// If coarsened, the worst gust and the lowest humidity of the events folded away, or worse.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub worst: Readings,
    pub kind: Option<String>,
    pub text: Option<String>,
    /// Its radio has been revoked or replaced, before or after it saved this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub revoked: bool,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Events {
    pub events: Vec<Event>,
    pub next: String,
    /// Whether the node holds more to look through after `next`. A page may be empty and still have more.
    pub more: bool,
    /// Whether `after` was of entries that this disk never had, so that the page starts earlier and may repeat some.
    #[serde(default, skip_serializing_if = "is_false")]
    pub rewound: bool,
    /// On the deputy, while it may lack critical events that have reached `ic`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Member {
    pub device: String,
    pub crew: String,
    pub present: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub off_shift: bool,
    /// For a radio that was enrolled, the code that the ids of its events start with. Its replacement has another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub radio: Option<String>,
    /// As the roster or its enrolment gave it, such as `engine`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<String>,
    pub capabilities: Capabilities,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Roster {
    pub unit: String,
    /// Covers the members, their crews, presence and capabilities.
    pub digest: String,
    pub members: Vec<Member>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// On a device that works directly for `ic`, which lists no one in a division.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

/// A GeoJSON feature collection.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "type", rename = "FeatureCollection")]
#[schemars(transform = tagged("FeatureCollection"))]
pub struct Positions {
    pub features: Vec<Feature>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "type")]
#[schemars(transform = tagged("Feature"))]
pub struct Feature {
    pub geometry: Point,
    pub properties: Sighting,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "type")]
#[schemars(transform = tagged("Point"))]
pub struct Point {
    /// Longitude, then latitude.
    pub coordinates: [f64; 2],
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Sighting {
    pub device: String,
    /// Of the position; null if this node can't know.
    pub age_ms: Option<u64>,
    pub readings: Readings,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub off_shift: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ReadingSummary {
    pub count: u64,
    pub sum: f64,
    pub min: f64,
    pub max: f64,
}

/// Totals of zero, and readings that no member has, are left out.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Summary {
    pub unit: String,
    pub age_ms: Option<u64>,
    pub oldest_ms: Option<u64>,
    pub devices: u64,
    pub present: u64,
    /// Over all members, present or not.
    pub capabilities: Capabilities,
    pub events: u64,
    pub readings: BTreeMap<String, ReadingSummary>,
    pub roster_digest: String,
    /// Covers the standing commands whose target is this unit, a unit below it, or a device in it.
    pub commands_digest: String,
    #[serde(default, skip_serializing_if = "is_false")]
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Issued {
    pub id: String,
    pub issuer: String,
    /// How many devices it is for, as far as the issuer knows. Only a repeat of a call to an earlier release lacks it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub devices: Option<u64>,
    /// For an area: those that the issuer last saw there, and that the order is not for, as they are not in its target.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub others_inside: Option<Vec<String>>,
    /// For a replacement: the other routes of that evacuation, which it does not name and which still stand.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rivals: Vec<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum CommandState {
    Standing,
    Cancelled,
    Expired,
    /// An evacuation whose route has been changed.
    Replaced,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unmoved {
    /// Another move holds, whether or not this one had moved the device first.
    Overruled,
    /// The device can't tell yet whether another move came later.
    Undecided,
    /// Its issuer did not list this device in the target.
    NotForIt,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Command {
    pub id: String,
    pub issuer: String,
    /// The leader who gave it, through the issuer's relay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    pub kind: CommandKind,
    /// With `target_names`, it is the issuer's own unit, and the order is for those alone.
    pub target: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub target_names: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub area: Option<Area>,
    /// The point to make for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<Position>,
    /// Every earlier order of this evacuation. The one that began it is first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<String>,
    /// The latest orders that replace it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_by: Vec<String>,
    /// The other routes of this evacuation that stand.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rivals: Vec<String>,
    pub text: String,
    pub to: Option<String>,
    pub state: CommandState,
    /// On a device, that a standing order is not for it now, as it is outside the `area` or not among the `target_names`.
    #[serde(default, skip_serializing_if = "is_false")]
    pub spared: bool,
    /// On a device, why it is not in the crew that a standing reassignment leads to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unmoved: Option<Unmoved>,
    /// For a person, what its state does not say: what `unmoved` means, or that a cancelled reassignment moves no one back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Commands {
    /// The unit whose commands these are. A device that works directly for a higher unit gives its own name.
    #[serde(default)]
    pub unit: String,
    /// Each issuer's are together, oldest first.
    pub commands: Vec<Command>,
    /// The standing ones whose place is a guess: each may be older than a standing one of its issuer that is listed before it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unordered: Vec<String>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// Why it may lack something, even if it is not stale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

/// `targets` is `applied` plus `pending` plus `left`. Those who answered count as applied too, unless a `reassign` has
/// not moved them: they are then pending while in doubt, and have left if another move holds. Once the command is
/// cancelled, `pending` is every target that has yet to save the cancellation, and `left` is empty.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct RollCall {
    #[serde(flatten)]
    pub command: Command,
    pub targets: u64,
    /// It names everyone whom a crew of the target had heard join by this long ago. Word of a later one may be on its way.
    /// Null if it is stale or partial, or if this node knows only that it holds as of the issue or the cancellation.
    #[serde(default)]
    pub targets_age_ms: Option<u64>,
    pub applied: u64,
    pub accepted: u64,
    pub unable: Vec<String>,
    /// For an evacuation, how many say that they are safe. Each target is counted here, or is in one of the next two lists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safe: Option<u64>,
    /// Those whom a unit or its leader says are safe.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accounted: Option<Vec<crate::Accounted>>,
    /// In the order of `why`, and then of the names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_safe: Option<Vec<crate::NotSafe>>,
    /// By name, the reason that came with each last answer that has one.
    #[serde(default)]
    pub reasons: BTreeMap<String, String>,
    /// Of the devices that the other lists name, those that are off shift. They stay in those lists, and in every count.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub off_shift: Vec<String>,
    pub pending: Vec<String>,
    pub left: Vec<String>,
    /// For an area: how many of the target's devices say that they are outside it, and are still heard. They are not in `targets`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outside: Option<u64>,
    /// The targets that have since been revoked, and not replaced. Each still counts as applied or left, and is never pending.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub released: Vec<Released>,
    /// Those of `pending` and `left` whose radios showed the order while their disks failed, and so have not confirmed it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shown_unsaved: Vec<String>,
    /// On a post: those who have confirmed that a reassignment moved them, and whose moves have yet to reach its roster.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moving: Vec<String>,
    /// Devices that have left the target, and may not have been in it while the order stood. They are not in `targets`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub maybe_left: Vec<String>,
    /// Devices that have joined the target, perhaps after the order expired. They are not in `targets`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub maybe_targets: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub applied_names: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_names: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safe_answers: Option<Vec<crate::SafeAnswer>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outside_names: Option<Vec<String>>,
    /// For each of `outside_names`, the age of the last position that this node has. Null if it has none, or can't know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outside_age_ms: Option<Vec<Option<u64>>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_seen: Option<Box<LastSeen>>,
    /// Each mate, repeater or other unit's relay through which some of the targets are reached now, with their names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub via: BTreeMap<String, Vec<String>>,
    pub next: String,
    #[serde(default, skip_serializing_if = "is_false")]
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// Why it may lack something, even if it is not stale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
}

/// What is known of a target that has left the roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Released {
    pub device: String,
    /// Whether it had confirmed the order.
    pub had_order: bool,
    /// Its holder's last answer.
    pub reply: Option<Answer>,
    /// Whether it had saved the order's cancellation.
    #[serde(default, skip_serializing_if = "is_false")]
    pub had_cancellation: bool,
    /// It was outside the order's area when it was released, and is no longer heard. It is not among the targets.
    #[serde(default, skip_serializing_if = "is_false")]
    pub was_outside: bool,
}

/// But for `crews`, each list has a place for every name in `unable`, then in `left`, then in `pending`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct LastSeen {
    /// A name may come more than once.
    pub crews: Vec<String>,
    /// Its crew's place in `crews`. Null for a device that is not below this node, of which the rest says nothing.
    pub crew: Vec<Option<u32>>,
    pub present: Vec<bool>,
    /// Null if it has never reported a position.
    pub lat: Vec<Option<f64>>,
    pub lon: Vec<Option<f64>>,
    /// Of the position; null if there is none, or this node can't know.
    pub age_ms: Vec<Option<u64>>,
    /// The mate, repeater or other unit's relay through which it is reached now. It is left out while no target has one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub via: Vec<Option<String>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum EntryType {
    Applied,
    Repeat,
    Cancelled,
    /// Only among the inbox's `alerts`.
    Alert,
}

/// What a device could not prove of a command.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum RepeatReason {
    /// That it is new: it may have been issued before this start, and any start may be from an old disk.
    BeforeStart,
    /// That it comes in its issuer's order.
    OrderUnknown,
    /// That it has not expired.
    AgeUnknown,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct InboxEntry {
    #[serde(rename = "type")]
    pub entry_type: EntryType,
    /// Why it is a repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<RepeatReason>,
    pub id: String,
    pub issuer: String,
    /// The leader who gave it, through the issuer's relay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    pub kind: CommandKind,
    pub text: String,
    pub to: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub area: Option<Area>,
    /// The point to make for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<Position>,
    /// Every earlier order of this evacuation. The one that began it is first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<String>,
    /// What the node can't know of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

/// A cursor that this disk never gave out (it was replaced or restored) reads from the last entry that both share.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Inbox {
    pub entries: Vec<InboxEntry>,
    /// The evacuations that bind the device now, and whose entries wait for earlier commands. It does not depend on `after`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub alerts: Vec<InboxEntry>,
    pub next: String,
    /// Whether `after` was of entries that this disk never had, so that the page starts earlier and may repeat some.
    #[serde(default, skip_serializing_if = "is_false")]
    pub rewound: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Answered {
    pub id: String,
    pub reply: Answer,
    /// The order's `answer_mark` just after this answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer_mark: Option<String>,
    /// For a person, if the order no longer stands.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
}

impl Answered {
    pub fn new(id: String, reply: Answer) -> Self {
        Self { id, reply, answer_mark: None, note: None }
    }
}

/// Each number grows when that part of the picture changes. They start again when `boot` changes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Revisions {
    pub boot: String,
    pub status: u64,
    pub roster: u64,
    /// Positions and readings, and with them the summaries.
    pub readings: u64,
    pub commands: u64,
    pub roll_calls: u64,
    pub events: u64,
    pub inbox: u64,
    #[serde(default)]
    pub maydays: u64,
    /// Their receipts too.
    #[serde(default)]
    pub messages: u64,
    pub next: String,
}

/// A function that takes the body out of a [`Reply`] of this variant, and panics on any other.
#[macro_export]
macro_rules! body_of {
    ($variant:ident) => {
        |reply| match reply {
            $crate::Reply::$variant(body) => body,
            _ => unreachable!("each request has one kind of reply"),
        }
    };
}
