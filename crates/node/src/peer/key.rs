//! Links queue the names of records, never their bytes. A record is read when the radio is free, so a value that
//! changed while it waited costs nothing, and no outage makes a queue longer than the node's view.

use echelon_crdt::{CommandId, EventId, MessageId, StreamId, TrackId};
use echelon_incident::{AmendmentId, DepartureKey, NodeId, TreeChangeId};

pub use crate::replica::Part;

/// Within a class, keys go in this order. Commands thus go in each issuer's order, the highest issuer first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Advert,
    Remark(u32),
    /// That `ic` has this mayday.
    Confirmation(EventId),
    Summary(NodeId),
    Watermark,
    TreeChange(TreeChangeId),
    /// Who has saved that change.
    TreeSaved(TreeChangeId),
    Departure(DepartureKey),
    Amendment(AmendmentId),
    /// It goes ahead of a card, so that a move brings no mayday into view that is over.
    Clearing(EventId),
    Card(NodeId),
    Sweep(StreamId),
    /// What the peer has yet to be told of a stream's commands for others.
    Gap(StreamId),
    /// The ages of a stream's commands, and whether we ask for the peer's.
    Dates(StreamId, bool),
    /// The ages that one item had no room for, from this command on.
    LaterDates(CommandId),
    Command(CommandId, Part),
    /// One rung of a command's receipts.
    Receipts(CommandId, u8),
    /// A device's last answer to a command, if that was not its first.
    Answer(CommandId, NodeId),
    /// The same record, where that is a plain "safe" and adds only details to a rung.
    Details(CommandId, NodeId),
    Account(CommandId, echelon_crdt::AccountId),
    Critical(EventId),
    /// No flood of these holds up a critical event.
    Message(MessageId),
    MessageReceipts(MessageId),
    /// That a message need be passed on no more.
    MessageClosed(MessageId),
    /// An open one, with its event.
    Mayday(EventId),
    /// The ages of a block of a track's open maydays, and whether we ask for the peer's.
    MaydayAges(EventId, bool),
    /// Where a device that has one open is now.
    MaydayFix(echelon_crdt::Caller),
    /// The faults of equipment on our side.
    Faults,
    /// A page of who is reached through whom.
    Vias(u32),
    AskForMates,
    /// Where the rest of the peer's crew are now.
    Mates,
    /// All of a device's clearings, or one share of them. It is never queued as such.
    Cleared(NodeId, Option<u8>),
    /// Which of a track's critical events we hold, and whether that is in answer to the peer's own list.
    Holdings(TrackId, bool),
    Track(TrackId),
    /// The track of an earlier start, which may be on disk alone.
    Start(TrackId),
    /// All of a device's earlier tracks, or with `true` their holdings. It is never queued as such.
    Past(NodeId, bool),
}

impl Key {
    /// Whether it can wait, as a newer one is sure to follow or nothing depends on it.
    pub fn is_periodic(self) -> bool {
        matches!(self, Self::Summary(_) | Self::Watermark | Self::Vias(_))
    }

    pub fn event(self) -> Option<EventId> {
        if let Self::Critical(id) | Self::Mayday(id) = self { Some(id) } else { None }
    }

    /// The classes that it can be queued in.
    pub fn classes(self) -> &'static [Class] {
        match self {
            Self::Remark(_) => &Class::ALL,
            Self::Command(..) => &[Class::Orders, Class::Roster, Class::Archive, Class::Backfill],
            Self::Gap(_) => &[Class::Orders, Class::Roster],
            Self::Receipts(..) | Self::Answer(..) | Self::Account(..) => {
                &[Class::Urgent, Class::Roster, Class::Archive]
            }
            Self::Details(..) => &[Class::Roster, Class::Repair],
            Self::Amendment(_) | Self::Card(_) => &[Class::Urgent, Class::Roster, Class::Archive],
            Self::Clearing(_) => &[Class::Urgent, Class::Roster],
            Self::Critical(..) => &[Class::Urgent, Class::Repair],
            Self::TreeChange(_) | Self::TreeSaved(_) | Self::Departure(_) => {
                &[Class::Roster, Class::Repair, Class::Archive]
            }
            Self::Message(_) => &[Class::Urgent, Class::Roster, Class::Repair],
            Self::Mayday(_) => &[Class::Maydays],
            Self::Start(_) => &[Class::Archive],
            _ => &[Class::Roster],
        }
    }
}

/// In order of priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Commands on their way down.
    Orders,
    Maydays,
    /// Receipts on their way to the issuer, and other critical events.
    Urgent,
    /// Adverts, resync, cards, summaries, and what else the ancestors need of commands and receipts.
    Roster,
    /// Critical events that a resync found missing, an outage held back, or a device sends in a flood.
    Repair,
    Readings,
    /// The ancestors' copies of commands and receipts that have reached all who wait for them, earlier starts, and the records of those who have gone home.
    Archive,
    Backfill,
}

impl Class {
    pub const ALL: [Self; 8] = [
        Self::Orders,
        Self::Maydays,
        Self::Urgent,
        Self::Roster,
        Self::Repair,
        Self::Readings,
        Self::Archive,
        Self::Backfill,
    ];
}
