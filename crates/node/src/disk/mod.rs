//! What is saved, and where.

mod batch;
mod saver;
mod schema;
pub mod sound;

pub use batch::{Effect, OwnWrites};
pub use saver::Saver;
pub use schema::{Counts, FORMAT_VERSION, InboxLine, Ledger, Logged, Meta, Row, Table, get, put};
