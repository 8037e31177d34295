//! What one part tells the others. A part never calls up to another: it says what has changed, and the node passes that
//! to each part that has a `note` before it takes its next input. Some changes go down too, to a part that the sender is
//! not lent. A `note` ignores what it doesn't name, so a new variant does nothing until one names it.

use std::collections::VecDeque;
use std::sync::Arc;

use echelon_crdt::{Card, CommandId, Entry, IdSet, StreamId, Sweep};
use echelon_incident::{Amendment, Departure, NodeId, Topology, TreeChange};

use crate::replica::Interest;
use crate::wire::Section;

pub type Changes = VecDeque<Change>;

pub enum Change {
    // From the replicator, of the roster.
    /// A device's crew or capabilities.
    Card,
    /// A device has moved, or been enrolled. A move is a `Card` as well.
    Placed(NodeId),
    /// An enrolment or a revocation that is new here.
    Amendment(Arc<Amendment>),
    /// A post's order has shut this radio out, ahead of the amendment.
    Barred(NodeId),
    /// What was kept from clients for want of a radio's name may now be shown.
    NameWaitEnded,
    /// Two radios have been found to share an identity, or no longer do.
    Clashes,

    // From the replicator, of the tree.
    /// A change is new here, or a unit is now known to have saved its move.
    Tree(Box<Reshaping>),
    /// A departure is new here. If its move is in force, a `Tree` has come just before.
    Departure(Arc<Departure>),
    /// More nodes are known to have saved their retirement, or a superseded address or rate has come.
    RetirementSaved,
    /// Some retired units of other divisions are known no longer.
    TreeForgotten,

    // From the replicator, of events.
    /// A track, a summary or a caller's position.
    Readings,
    /// A mayday has been opened or cleared.
    Maydays,
    /// A card says something new of its device's shift.
    Duty,
    /// A message, or one of its receipts.
    Messages,

    // From the replicator, of commands.
    /// Any part of one is new here, or it has expired.
    Command,
    /// This node has given it.
    Issued(CommandId),
    /// Some command is no longer hearsay.
    Vouched,
    /// More devices stand on this rung of some command's receipts.
    Receipts { rung: u8 },
    /// More of a stream's numbers are known to be for others.
    Gap,
    /// Some command no longer waits for a closer date.
    DateWaitEnded,
    /// These earlier commands can't be fetched.
    OutOfReach {
        stream: StreamId,
        numbers: IdSet,
        /// Whether their issuer says that it has lost them with a disk.
        is_lost: bool,
    },
    /// A sweep has been merged. With the commands that it has removed.
    Swept(Arc<Sweep>, Vec<(CommandId, Option<Entry>)>),

    // From the replicator, of this device.
    /// It has changed crew. With the commands that bound it in its old crew.
    OwnMove { from: NodeId, bound_before: Vec<CommandId> },
    /// A neighbour has remembered something that this disk did not.
    DiskWasOld(Forgotten),
    /// This neighbour has brought a card that is said to be its own, and that no unit has checked.
    Reminded(Box<Card>, NodeId),

    // From the replicator, of links.
    /// A comparison of one section with this upstream has ended.
    Compared(Section, NodeId),
    /// A link is level, or more of our word may be said on it. Presence sends it too, at a session's first report.
    Level,
    /// A spare link is worth watching.
    Watched,

    // From the router.
    /// A link or the path to a unit above has come or gone, or a device has another host. The node sends it too, at a
    /// session's first frame.
    Link,
    /// This neighbour has become an upstream.
    Upstream(NodeId),
    /// This neighbour sends up through us, and for other units than before.
    Side(NodeId),
    /// Some may have come back in reach through this neighbour. With the side that it is known to have been served for.
    Reached(NodeId, Box<Interest>),
    /// This neighbour has shown two starts that run at once.
    Twin(NodeId),

    // From presence.
    /// A device has become present or absent.
    Presence,

    // From recovery.
    /// What neighbours may be told of our catching up, or of devices on detours. Clients see none of it.
    Readiness,
    /// More units have been heard since the start.
    Heard,
    /// The node has caught up, and answers reads. It comes once in each start.
    Ready,
    /// A guest of another division has had time for its own card to come.
    OwnCardKnown,

    // From the saver.
    /// How many lines the inbox and the logs of events have gained.
    Saved { inbox: u64, events: u64 },
    DiskRefused {
        /// Whether critical events wait, which are now shown from memory.
        has_criticals: bool,
    },
}

pub struct Reshaping {
    pub before: Topology,
    pub change: Arc<TreeChange>,
    /// Whether the change was surely made after this node's start.
    pub is_fresh: bool,
}

/// What of its own a device's disk had lost.
pub enum Forgotten {
    Card,
    Receipt(CommandId),
    Events,
}
