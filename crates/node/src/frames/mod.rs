//! Frames: what goes in each, their sending, and the items in those that come.

mod compose;
mod fill;
mod gifts;
mod introductions;
mod nets;
mod receive;
mod records;
mod repeaters;
mod send;
mod sessions;
mod summons;

pub use receive::Items;

use std::collections::VecDeque;

use echelon_crdt::Time;
use echelon_incident::Incident;

use crate::Output;
use crate::counters::Counters;
use crate::disk::Saver;
use crate::peer::schedule::Sent;
use crate::peer::{Peers, Sessions};
use crate::presence::Presence;
use crate::replica::Replica;
use crate::sync::Replicator;
use echelon_incident::NodeId;

/// All that the sending and taking apart of frames may touch. It reads records, and never changes one.
pub struct Framing<'a> {
    pub endpoint: &'a mut Sessions,
    pub peers: &'a mut Peers,
    pub counters: &'a mut Counters,
    pub outputs: &'a mut VecDeque<Output>,
    pub replica: &'a Replica,
    pub saver: &'a Saver,
    pub replicator: &'a Replicator,
    pub presence: &'a Presence,
    pub incident: &'a Incident,
    pub me: NodeId,
    pub is_device: bool,
    pub now: Time,
}
