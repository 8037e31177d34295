//! When one link sends, which class leads its next frame, and what each frame has carried. `frames` fills and sends them.

pub mod behind_cards;
mod copies;
mod deadlines;
pub mod overtaking;
mod shares;
pub mod turn;

use std::ops::Range;

use echelon_crdt::{CommandId, IdSet, Time, TrackId};
use echelon_incident::NodeId;

use super::{Class, Key, Outbox};
use crate::wire::Report;

/// What a frame carried, to be settled when its fate is known.
#[derive(Debug, Clone, PartialEq)]
pub enum Sent {
    Key(Class, Key),
    Receipts(Class, CommandId, u8, IdSet),
    Readings(Vec<NodeId>),
    Backfill(TrackId, Range<u32>),
    /// Boxed, as it would make every entry half as large again.
    Presence(Time, Box<Report>),
}

impl Sent {
    pub fn class(&self) -> Option<Class> {
        if let Self::Key(class, _) | Self::Receipts(class, ..) = self { Some(*class) } else { None }
    }
}

/// Among the urgent keys.
pub fn is_for_roll_call(key: Key) -> bool {
    matches!(key, Key::Receipts(..) | Key::Card(_))
}

pub fn has_urgent_cards(outbox: &Outbox) -> bool {
    outbox.has_any(Class::Urgent, |key| matches!(key, Key::Card(_)))
}
