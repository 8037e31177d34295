//! What is saved, and how it is read back.

mod batch;
mod recover;
mod saver;
mod schema;
mod sound;

pub use batch::Effect;
pub use recover::recover;
pub use saver::Saver;
pub use schema::{Counts, InboxLine, Ledger, Logged, Row, Table, put};
