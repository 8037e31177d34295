//! An Echelon node as a state machine with no IO, clock or randomness of its own.
//!
//! [`Node`] hands each input to the part that owns it, runs the parts in order, and passes each one's changes to the others.
//! A part may call those below it in this list, and never those above. `docs/dev/architecture.md` says what each owns.
//!
//! - `views`: clients' reads.
//! - `writer`: clients' writes, and a device's inbox and card.
//! - `leading`: a leader's calls on a relay.
//! - `client`: the names and errors that those two share.
//! - `frames`: what goes in a frame, and its sending.
//! - `sync`: the replicator, which merges records and works out what each neighbour is owed.
//! - `presence`: which devices have lately had a path to this node.
//! - `recovery`: what this start has caught up with, and whom it has heard.
//! - `router`: neighbours, and the way up.
//! - `peer`: the table of neighbours, and each link's state: what waits, when it sends, and how far it has compared.
//! - `disk`: what is saved, and where.
//! - `change`: what one part tells the others.
//! - `wire`: what crosses a link.
//! - `telemetry`: the compact, newest-first way in which readings cross a link.
//! - `replica`: what the node knows, and what follows from it.
//! - `signing` and `coding`: what is signed, and how numbers and text are coded.
//! - `counters`, `period` and `io`: what the node counts, how its timers stretch on a net, and what passes between it and its driver.

mod change;
mod client;
mod coding;
mod counters;
mod disk;
mod frames;
mod io;
mod leading;
mod node;
mod peer;
mod period;
mod presence;
mod recovery;
mod replica;
mod router;
mod signing;
mod sync;
mod telemetry;
mod views;
#[doc(hidden)]
pub mod wire;
mod writer;

pub use disk::{Conversion, LONG_READS_AT_START, convert_catalogue, mend_salvaged};
pub use echelon_link::Envelope;
pub use io::*;
pub use node::Node;
pub use replica::{Breach, Checked, Invariant};
pub use views::page_bytes;

/// For the benchmark of comparisons.
#[doc(hidden)]
pub mod resync {
    pub use crate::peer::Key;
    pub use crate::peer::comparison::probe::{PROBES_MAX, Probe, within};
    pub use crate::replica::{Interest, Replica};
    pub use crate::sync::shared::{Record, shared};
}

/// For the benchmark that makes the disks of a season.
#[doc(hidden)]
pub mod rows {
    pub use crate::disk::record::{Fact, Head, Noted, Wording};
    pub use crate::disk::{FORMAT_VERSION, Meta, Row, Table, put, put_clearing, put_mayday};
    pub use crate::replica::Call;
}
