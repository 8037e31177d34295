//! What the checker returns.

use std::collections::BTreeMap;
use std::fmt;

use echelon_incident::Tier;
use serde::{Deserialize, Serialize};

/// The promises that a history of client calls can show.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    Critical,
    Telemetry,
    Delivered,
    OnceInOrder,
    CancelWins,
    TrueAcknowledgments,
    Converged,
    Exact,
    CountedOnce,
    TrueAge,
    CaughtUp,
}

impl Promise {
    pub const ALL: [Self; 12] = [
        Self::Saved,
        Self::Critical,
        Self::Telemetry,
        Self::Delivered,
        Self::OnceInOrder,
        Self::CancelWins,
        Self::TrueAcknowledgments,
        Self::Converged,
        Self::Exact,
        Self::CountedOnce,
        Self::TrueAge,
        Self::CaughtUp,
    ];
}

/// As in the JSON report.
impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub checked: u64,
    pub violations: u64,
    /// How many of the violations are only missed deadlines. The rest are wrong results.
    pub late: u64,
    /// How many of the wrong results are only of something that had yet to arrive when the history ended.
    #[serde(default)]
    pub unsettled: u64,
    /// The first few violations, the wrong ones before the late.
    pub examples: Vec<String>,
}

/// The inbox entries of the type `repeat`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeats {
    pub all: u64,
    /// Those that a device had every means to prove. Each is also a late violation of `once_in_order`.
    pub needless: u64,
}

/// Milliseconds. What never happened counts in `n` and `never`, and makes a quantile that it reaches `None`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub n: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
    pub never: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderSpreads {
    /// Of evacuations, until the alert or the entry.
    #[serde(default)]
    pub alerted_ms: Spread,
    pub applied_ms: Spread,
    pub confirmed_ms: Spread,
    pub last_confirmed_ms: Spread,
    pub late_applied_ms: Spread,
    #[serde(default)]
    pub late_confirmed_ms: Spread,
    /// From a person's answer until the issuer shows it.
    #[serde(default)]
    pub answered_ms: Spread,
    /// From a "safe" until the issuer also shows what came with it.
    #[serde(default)]
    pub detailed_ms: Spread,
    #[serde(default)]
    pub via: ViaSpreads,
}

/// Of those whose first path led over a bridge or through a crew-mate. Times count from the order, or from that path's start.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ViaSpreads {
    pub applied_ms: Spread,
    pub confirmed_ms: Spread,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Rejoin {
    pub first_order_ms: Spread,
    pub picture_ms: Spread,
    pub critical_ms: Spread,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct EventCounts {
    pub saved: u64,
    pub refused: u64,
    #[serde(flatten)]
    pub tiers: BTreeMap<Tier, Arrived>,
}

/// Events that some node of a tier showed whole, and those that it showed only within a coarsened range.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrived {
    pub whole: u64,
    pub coarsened: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct AirRate {
    pub up: f64,
    pub down: f64,
    /// By its radios on nets, with key-ups counted as bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent: Option<f64>,
}

/// Shares of the load's time, for the mean net.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct NetShares {
    pub busy: f64,
    pub collided: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    Up,
    Down,
}

/// A time when more waited at a node's uplink than it carries in 30 s, which put off the deadlines of what waited.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Extension {
    pub node: String,
    pub direction: Direction,
    pub peak_bytes: u64,
    pub from_s: f64,
    pub until_s: f64,
}

/// Serialises to the JSON report, and displays as the table.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Whether no promise was broken.
    pub ok: bool,
    pub promises: BTreeMap<Promise, Verdict>,
    pub repeats: Repeats,
    /// By label. `all` pools every command.
    pub orders: BTreeMap<String, OrderSpreads>,
    pub critical_ms: Spread,
    /// `critical_ms` of the events that had each label.
    pub labelled_critical_ms: BTreeMap<String, Spread>,
    /// As [`ViaSpreads`], until the post in charge shows the mayday.
    #[serde(default)]
    pub via_mayday_ms: Spread,
    /// From a mayday with no relay in range until each crew-mate that hears its caller lists it.
    #[serde(default)]
    pub mates_mayday_ms: Spread,
    pub position_age_ms: Spread,
    pub summary_age_ms: Spread,
    pub rejoin: Rejoin,
    pub events: EventCounts,
    /// The share of reachable devices' telemetry that their division showed whole.
    pub whole_telemetry: Option<f64>,
    pub extensions: Vec<Extension>,
    pub air_bytes_per_s: BTreeMap<Tier, AirRate>,
    /// By the tier of their heads.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub nets: BTreeMap<Tier, NetShares>,
    /// The largest node's peak.
    pub memory_kib: BTreeMap<Tier, u64>,
    /// The mean share of one core.
    pub cpu_percent: BTreeMap<Tier, f64>,
    /// What devices wrote to disk, for each event that they saved.
    pub flash_kib_per_event: Option<f64>,
}

impl Report {
    /// Whether any result was a safety fault.
    pub fn has_wrong(&self) -> bool {
        self.promises.values().any(|verdict| verdict.violations > verdict.late)
    }

    /// Whether any result was a safety fault that no wait could mend.
    pub fn has_lasting_wrong(&self) -> bool {
        self.promises.values().any(|verdict| verdict.violations > verdict.late + verdict.unsettled)
    }

    /// Whether any deadline was missed.
    pub fn has_late(&self) -> bool {
        self.promises.values().any(|verdict| verdict.late > 0)
    }
}
