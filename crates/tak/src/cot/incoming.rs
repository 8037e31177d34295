//! What a handset can say.

use echelon_api::Position;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq)]
pub struct Incoming {
    /// By the handset's clock.
    pub time: Option<Timestamp>,
    pub uid: Option<String>,
    pub sender: Option<Sender>,
    /// Whether it says that it is of an exercise or a simulation.
    pub is_exercise: bool,
    /// Empty only for what an app sends by itself, and expects nothing of.
    pub messages: Vec<Message>,
}

/// Who an event says that it is from.
#[derive(Debug, Clone, PartialEq)]
pub struct Sender {
    pub uid: String,
    pub callsign: Option<String>,
    pub evidence: Evidence,
}

/// How well an event shows that its sender is the handset itself, from worst to best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    /// It made a marker, which anyone may pass on, or is named in an exercise, which may have made it up.
    Maker,
    /// It wrote a chat or an alert, or reported a friendly unit that is not anyone's marker.
    Author,
    Ping,
    /// It reported itself, with the details that only an app's own report has.
    App,
}

#[derive(Debug, PartialEq)]
pub enum Message {
    Ping,
    /// The report counts if it is of the handset itself, and otherwise the item does.
    Unit(Report, Item),
    Alert(Alert),
    /// With its own uid, and then those that it links to. One of them should be an alert's.
    Cancel(Vec<String>),
    /// `room` is the uid of the one that it is for, in a direct chat.
    Chat {
        room: String,
        text: String,
    },
    Item(Item),
    /// Anything of an exercise but an emergency, its cancel or a ping.
    Exercise,
    Unreadable,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Report {
    pub uid: String,
    pub position: Result<Position, NoPosition>,
    pub error_m: Option<f64>,
    pub source: Source,
    pub start: Option<Timestamp>,
    pub stale: Option<Timestamp>,
    pub battery_pct: Option<f64>,
    pub has_remarks: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum NoPosition {
    NoFix,
    /// By its own account it may be far off.
    Rough,
    Unreadable,
}

/// Where a report's point comes from.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Source {
    Receiver,
    /// A receiver, but marked as a person's estimate. Some handsets always say so. Others begin to when they lose the fix.
    ReceiverEstimate,
    Hand,
    /// It is simulated or predicted, or the handset has not been placed.
    Nowhere,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// The same for each of a handset's alerts. It may be a phone number.
    pub uid: String,
    pub what: String,
    pub callsign: Option<String>,
    pub remarks: String,
    pub position: Option<Position>,
    #[serde(default)]
    pub error_m: Option<f64>,
    /// Whether its point may be far off. Its remarks then begin by saying so.
    #[serde(default)]
    pub is_rough: bool,
    /// Whether any of it could not be read.
    pub is_damaged: bool,
}

/// Anything on the map that is not the handset.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub uid: String,
    pub class: ItemClass,
    /// Its Cursor-on-Target type.
    pub kind: String,
    pub name: Option<String>,
    pub remarks: String,
    pub position: Option<Position>,
    pub is_damaged: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum ItemClass {
    /// A request to evacuate a casualty.
    Casevac,
    /// A point that a person placed.
    Marker,
    /// A drawing, route, file, deletion, sensor's track or anything else.
    Other,
}
