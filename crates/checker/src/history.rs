//! The history of a run: what clients asked and saw, and what was done to the nodes. It holds no verdicts.
//!
//! A history is a sequence of [`Record`]s in time order, the first of them a [`Header`]. In a file, each is one line
//! of JSON. Times are microseconds on the clients' own clock, from any origin before the first record.
//!
//! # Writes
//!
//! Record [`Entry::Call`] before a write is sent, and [`Entry::Return`] when it ends. Don't retry a write. Give
//! commands distinct texts where their length allows: one whose outcome is unknown is recognised by its text.
//! No two messages of one sender may have the same text.
//! Enrolments and revocations may name only the devices of the header's shape, and each of those must have a running
//! radio again by the heal.
//!
//! # Changes to the tree
//!
//! The header has every unit that the run may add. Record [`Entry::TreeCall`] before a post is asked for a change, and
//! [`Entry::TreeReturn`] when that ends. Such a call may be sent again under one idempotency key, and is then still one call.
//! Record what follows for radios and links as [`Entry::Groundwork`]. A new relay is a kill, and a start on
//! [`Disk::NewRadio`]. The one that was stolen goes by its unit's name with [`STOLEN_SUFFIX`], in writes alone.
//!
//! # Reads
//!
//! Record one [`Entry::Read`] when a read is answered. Reads without an answer, and long-polls that come back empty
//! after waiting, may be left out. The checker judges every read that it is given, and needs these:
//!
//! | when | where | read |
//! | --- | --- | --- |
//! | from `Load` to `Check` | every device | a standing long-poll on the inbox |
//! | from `Load` to `Check` | each post | a standing long-poll on critical events |
//! | from each issue, and each cancellation, until no one is pending, it expires, or `Check` | its issuer | a standing long-poll on the roll call, with `names` |
//! | every 200 ms | each division | its own summary |
//! | every second | the post in charge | each division's summary |
//! | every 5 s | the post in charge and a few random nodes | positions, roster, summary and commands of the default unit; maydays, on a crew those of its strike team |
//! | just before a start | the node's parent and child units | roster, commands and maydays |
//! | from a start until its status names no one as unheard | the node | status, commands and maydays, often; then the roster |
//! | from a call that moves a unit until it has saved that | the unit | status, often |
//! | if the tree changes, every 5 s and after `Check` | the nodes that are read then | units |
//! | from each message until all have it, or `Check` | its sender | that message, often. When its receipt changes for the better, all messages on those who should then have it |
//! | if there are messages, with each list of commands | the same node | all messages |
//! | after a move, and after a `reassign` enters the inbox | the device | status |
//! | every 500 ms, for 30 s after a cut ends | the post in charge | positions and roster of the unit that was cut off |
//! | while a bridge lasts or a device strays, often | those nodes, and devices below them | status; on a stray, maydays. On `ic`, its last order's roll call with `last_seen` |
//! | if the telemetry cap may be reached | each division | a standing poll on telemetry, so that whole events are counted before they are folded |
//! | after `Check` | the deputy | status, roster, commands and maydays; roll calls as on any unit |
//! | after `Check` | every other node | status; roster, positions, commands and maydays of the default unit; the summary of that unit and of each above it; all events, from no cursor until `more` is false; on a device, the whole inbox |
//! | after `Check` | every unit | the summary of each child unit; the roster of its division; the roll call, with `names`, of each command that it issued, and of each standing one whose reach lies within it; on a crew, its strike team's maydays |
//! | last of all | each post, division and device | the record, from no cursor until `next` is null. It may be filtered by a unit |
//!
//! After a node starts again, its polls of the inbox and events begin again with no cursor, which shows what
//! survived. Record nothing from a standing poll after `Check`. A poll may rest between replies, at the cost of that
//! much precision in the measures.
//!
//! # Faults
//!
//! Record a fault before it takes effect, by a second at most, and its end after it has ended, except for `Started` and `Resumed`, which
//! come before any reply that they make possible. At first every node runs and every link is up. The checker works out
//! which links exist from the tree, the devices' moves and [`Entry::Stays`]. [`Entry::Link`] speaks of a pair of nodes
//! whether or not they have a link just then, so when a device moves, record which of its new links are down.

use std::collections::BTreeMap;

use echelon_api::{ApiError, Command, Partial, Reply, Request};
use echelon_incident::{Catalogue, Duplex, Shape, Tier};
use serde::{Deserialize, Serialize};

use crate::chart::{Addition, Groundwork, TreeChange};

/// A time or a span, in microseconds.
pub type Micros = u64;

/// After a unit's name: the relay that was stolen from it.
pub const STOLEN_SUFFIX: &str = "@old";
/// How long after a retirement its radios are switched off. The quiet period begins no sooner.
pub const RETIRED_RUN_FOR: Micros = 60_000_000;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub at_us: Micros,
    #[serde(flatten)]
    pub entry: Entry,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Header(Header),
    Phase(Phase),
    /// A write is about to be sent.
    Call {
        /// Unique among the writes of the run.
        id: u64,
        node: String,
        /// When the load wanted it sent. Measures count from here.
        due_us: Micros,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        label: Option<String>,
        /// The leader on whose radio it was made. `node` is then the relay that is to save it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        by: Option<String>,
        request: Request,
    },
    /// The write `id` has ended. One that never returns counts as [`Outcome::Unknown`].
    Return {
        id: u64,
        outcome: Outcome,
    },
    /// A post is about to be asked to change the tree.
    TreeCall {
        id: u64,
        node: String,
        change: TreeChange,
    },
    TreeReturn {
        id: u64,
        outcome: TreeOutcome,
    },
    Groundwork(Groundwork),
    /// A read was answered. It shows the node at some moment between `sent_us` and now.
    Read {
        node: String,
        sent_us: Micros,
        request: Request,
        outcome: Outcome,
    },
    /// The short form in which [`Writer`](crate::Writer) stores a `Read` of a roll call. Clients needn't make it.
    RollCall(RollCallChange),
    Killed {
        node: String,
    },
    Started {
        node: String,
        disk: Disk,
    },
    Paused {
        node: String,
    },
    Resumed {
        node: String,
    },
    /// The node's writes fail from now on, or work again.
    DiskFull {
        node: String,
        full: bool,
    },
    /// Reads of the node's disk fail from now on, or work again. One failed read excuses nothing, and has no record.
    DiskUnreadable {
        node: String,
        failing: bool,
    },
    /// The node's wall clock is off by this much from now on. Only the times in its record depend on it.
    Clock {
        node: String,
        offset_s: i64,
    },
    /// Packets from one node to another are all lost from now on, or pass again.
    Link {
        from: String,
        to: String,
        up: bool,
    },
    /// From now on the device has links to this crew's strike team too, whichever crew it joins. With no crew, that ends.
    Stays {
        node: String,
        beside: Option<String>,
    },
    /// From now on these units have a radio on the channel of the node's uplink, beside its parent and that one's standby. Any
    /// of them may serve it, but no promise rests on that.
    Overhears {
        node: String,
        #[serde(alias = "crews")]
        units: Vec<String>,
    },
    /// From now on the two hear each other, whatever is recorded of their link. Or that ends. One is a relay or a repeater.
    Bridge {
        between: [String; 2],
        up: bool,
    },
    /// From now on the device hears these other devices on its net's channel.
    Mates {
        node: String,
        mates: Vec<String>,
    },
    /// From now on the device is out of range of its net's head and standby, or back. Record those links as down too.
    Strays {
        node: String,
        astray: bool,
    },
    /// Packets from one node to another meet these conditions from now on, while that direction is up.
    Conditions {
        from: String,
        to: String,
        link: LinkConditions,
    },
    /// What a node used. At most one for each node, at any time before the end.
    Usage(Usage),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub shape: Shape,
    /// Whether `ic2` exists.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deputy: bool,
    /// How many there are. Each has a link to each post.
    #[serde(default)]
    pub repeaters: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub additions: Vec<Addition>,
    /// Whether ring and standby links exist.
    pub neighbours: bool,
    pub link: LinkConditions,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nets: Option<Nets>,
    pub catalogue: Catalogue,
    pub telemetry_cap_kib: u32,
    pub seed: u64,
    #[serde(default)]
    pub clocks: Clocks,
}

/// Nets take the place of their children's links. Record a pair that no path of a net joins as a link that is down, and
/// record the conditions of the others.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Nets {
    /// Each unit of these runs a net.
    pub tiers: Vec<Tier>,
    /// A net with no fault. Its rate leaves out the key-ups.
    pub link: LinkConditions,
}

impl Header {
    pub fn runs_net(&self, tier: Tier) -> bool {
        self.nets.as_ref().is_some_and(|nets| nets.tiers.contains(&tier))
    }
}

/// How far the history's times may be from those that the nodes keep. On one machine they are the same.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// The most that two clients' clocks differ by.
    pub error_us: Micros,
    /// The most that a node's clock runs slow by, in millionths.
    pub drift_ppm: u64,
}

/// What decides a link's goodput.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LinkConditions {
    pub kbps: f64,
    pub loss: f64,
    pub corrupt: f64,
    pub duplex: Duplex,
}

impl Default for LinkConditions {
    fn default() -> Self {
        Self { kbps: 20.0, loss: 0.3, corrupt: 0.0, duplex: Duplex::Full }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Every node is ready, and the load starts.
    Load,
    /// The load has stopped. Record it after the ends of the faults.
    Heal,
    /// The quiet period is over (see [`Checker::quiet_until_us`](crate::Checker::quiet_until_us)). Reads sent from now
    /// on are final.
    Check,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "nearly every outcome is a reply")]
pub enum Outcome {
    Reply(Reply),
    Refused(ApiError),
    /// It certainly never reached the node, as when the node was not running.
    NotSent,
    /// No answer came. A write may or may not have happened.
    Unknown,
}

/// As an [`Outcome`], for a change to the tree.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TreeOutcome {
    Saved {
        /// Each unit and device that a retirement lists.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        retired: Vec<String>,
    },
    Refused(ApiError),
    NotSent,
    Unknown,
}

/// What a node starts from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    Kept,
    Empty,
    /// A copy that holds all that was saved before `as_of_us`, and perhaps a little more.
    Old {
        as_of_us: Micros,
    },
    /// The empty disk of the radio to which `ic` has just given this device's name. The history goes on using that
    /// name. The old radio was killed before the enrolment, and never runs again. A unit's new relay starts so too.
    NewRadio,
}

/// A roll call, with each list of names given as its difference from the last one that this node gave for the command.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RollCallChange {
    pub node: String,
    pub sent_us: Micros,
    pub command: Command,
    pub targets: u64,
    pub applied: u64,
    pub accepted: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outside: Option<u64>,
    /// If it says who is safe.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safe: Option<u64>,
    /// The answers of those whom it adds to [`RollList::Detailed`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub details: Vec<echelon_api::SafeAnswer>,
    /// Whether the reply named those who applied and accepted. If not, those two lists have no changes.
    pub named: bool,
    pub stale: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub targets_age_ms: Option<u64>,
    /// All of them, if the read asked where people were last seen.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub via: Option<BTreeMap<String, Vec<String>>>,
    pub changes: Vec<ListChange>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListChange {
    pub list: RollList,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RollList {
    Applied,
    Accepted,
    Unable,
    Pending,
    Left,
    Released,
    /// Those of `released` that have `had_order`, and each `reply`.
    ReleasedWithOrder,
    ReleasedAccepted,
    ReleasedUnable,
    /// Those of `released` that have `was_outside`. They are under `Outside` too, and in no other list.
    ReleasedOutside,
    Safe,
    /// Those of the safe whose head counts have come.
    Detailed,
    Accounted,
    NotSafe,
    /// `maybe_left` and `maybe_targets`.
    Maybe,
    Outside,
}

impl RollList {
    pub const COUNT: usize = Self::Outside as usize + 1;

    pub fn is_of_safety(self) -> bool {
        matches!(self, Self::Safe | Self::Detailed | Self::Accounted | Self::NotSafe)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub node: String,
    /// The span over which the bytes and the CPU time were counted.
    pub over_us: Micros,
    /// Air bytes that it sent on its upward links and on its link to the next in its ring.
    pub air_up_bytes: u64,
    /// Air bytes sent to it on the same links.
    pub air_down_bytes: u64,
    /// If it has a radio on a net.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub net: Option<NetUsage>,
    /// Peak private memory. This and what follows come only from real processes.
    pub memory_kib: Option<u64>,
    pub cpu_us: Option<Micros>,
    /// Bytes that it made the disk write.
    pub write_bytes: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetUsage {
    /// What its radios sent, with key-ups counted as bytes.
    pub sent_bytes: u64,
    /// The net that it heads.
    pub own: Option<ChannelUsage>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelUsage {
    /// While some radio was sending.
    pub busy_us: Micros,
    /// While two were, with no ridge between them.
    pub collided_us: Micros,
}
