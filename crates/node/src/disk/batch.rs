//! What one fsync carries, and what follows once it is done.

use std::collections::BTreeSet;
use std::sync::Arc;

use echelon_api::Reply;
use echelon_crdt::{Card, Clearing, CommandId, Entry, EventId, IdSet, Sample, Span, Time};
use echelon_incident::{Amendment, TreeChange};

use super::schema::{CardParts, InboxLine, Ledger, Logged, Row};
use super::shown::HeldReply;
use crate::telemetry::Update;
use crate::{RequestId, Write};

/// What a saved write does to the replica, or to the writer's own state. The saver only carries it.
pub enum Effect {
    Track(Update),
    /// It follows the track of its event.
    Fix(echelon_crdt::GivenFix),
    Critical(EventId, Sample),
    Mayday(EventId, Sample),
    Clearing(EventId, Clearing),
    /// With the parts that were written.
    Card(Card, CardParts),
    /// A reassignment has decided the crew. It was issued then.
    Reassigned(CommandId, Span),
    Command(CommandId, Entry),
    /// Its first targets.
    Listed(CommandId, IdSet),
    Receipt(CommandId, u8),
    /// With whether it is "unable", and its reason.
    Answer(CommandId, bool, String, echelon_crdt::Detail),
    Account(CommandId, Arc<echelon_crdt::Account>),
    /// A person has said so. The card follows.
    Shift(echelon_crdt::Shift),
    Message(echelon_crdt::Message),
    Inbox(InboxLine),
    Amendment(Arc<Amendment>),
    TreeChange(Arc<TreeChange>),
}

/// The node's own part of a batch.
#[derive(Default)]
pub struct OwnWrites {
    pub ledger: Ledger,
    pub writes: Vec<Write>,
    pub effects: Vec<Effect>,
    pub acknowledgments: Vec<(RequestId, Reply)>,
    /// Whether the rest of the replica and the meta record must be saved with it.
    pub needs_meta: bool,
    pub card_written: CardParts,
    /// For the meta record.
    pub unsettled: CardParts,
}

#[derive(Default)]
pub struct Batch {
    pub ledger: Ledger,
    pub effects: Vec<Effect>,
    pub acknowledgments: Vec<(RequestId, Reply)>,
    /// How many of the unsaved critical events it has.
    pub criticals: usize,
    /// How many of the inbox entries that are shown unsaved it has. Its others are among its effects.
    pub lines: usize,
    pub lines_due: Option<Time>,
    /// Taken from the saver, and given back if the batch fails.
    pub rows: BTreeSet<Row>,
    pub history: Vec<Logged>,
    pub replies: Vec<HeldReply>,
    /// Whether a store would spend its reserve on it.
    pub is_vital: bool,
    pub ticks_out: u32,
}
