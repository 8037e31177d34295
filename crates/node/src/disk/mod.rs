//! What is saved, and where.
//!
//! A node's own writes take effect only after their fsync. Others' records can be fetched again, so they are saved
//! lazily. Events and old entries of the inbox are read from the disk, and are not kept in memory. What a disk refuses or stalls on is
//! shown from memory, and only receipts wait for it.

mod attic;
mod batch;
mod catalogue;
mod commands;
mod conversion;
mod criticals;
mod history;
mod inbox;
mod layouts;
mod lines;
mod maydays;
mod messages;
pub mod old;
mod open_revocation;
mod priority;
mod rebuilding;
mod receipts;
pub mod record;
mod salvage;
mod saver;
mod saving;
mod schema;
mod shown;
pub mod sound;
#[cfg(test)]
mod tests;
mod tokens;
mod tracks;
mod unsaved;

pub use attic::{AllTracks, Attic, LONG_READS_AT_START, PastRow};
use batch::Batch;
pub use batch::{Effect, OwnWrites};
pub use catalogue::check_catalogue;
pub use commands::CommandRow;
pub use conversion::{Conversion, convert_catalogue};
pub use inbox::Unread;
use maydays::write_mayday;
pub use maydays::{put_clearing, put_mayday, read_maydays};
pub use messages::{MessageRow, put_message, read_messages};
pub(crate) use old::plain_events::may_be_plain;
pub use open_revocation::OpenRevocation;
pub use saver::Saver;
pub use saving::Saving;
pub use schema::{
    CardParts, Counts, FORMAT_VERSION, InboxLine, Ledger, LineKind, Logged, Meta, Questions, Row, Table, get, put,
    put_receipts,
};
pub use shown::Shown;
pub use tracks::{TrackRow, put_track};

pub use salvage::mend_salvaged;
